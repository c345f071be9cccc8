"""A user can be revoked, also while the bucket is down."""

import contextlib
import struct
import time

import pytest
from confluent_kafka import admin

import raw_kafka as kafka
from kits.slow_links import Secured
from raw_groups import array, ask, compact

DELETE_TOPICS, CREATE_ACLS, ALTER_CONFIGS, ALTER_CREDENTIALS = 20, 30, 33, 51
SETTINGS = {"log.capacity": "512MiB", "seal.interval": "1s"}


def ask_as_admin(cluster, broker, request):
    with cluster.logged_in(broker.kafka, cluster.login("admin", cluster.admin_password)) as link:
        return ask(link, request)


def delete_user(cluster, broker, login):
    """Returns the error code, and the rest of the answer."""
    name = compact(login["user"].encode())
    passwords = b"".join(name + bytes([mechanism, 0]) for mechanism in [1, 2])
    answer = ask_as_admin(cluster, broker, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + compact(passwords, 2) + b"\1\0"))
    result = answer[10 + len(name) :]
    return struct.unpack_from(">h", result)[0], result[2:]


def alter(topic, value):
    setting = kafka.string("flush.ms") + kafka.string(value)
    return kafka.frame(ALTER_CONFIGS, 0, array([b"\2" + kafka.string(topic) + array([setting])]) + b"\0")


@pytest.mark.parametrize("case", ["it_fills_the_backlog"])
def test_a_user_cannot_put_off_its_own_deletion_while_the_bucket_is_down(tmp_path, case):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
        client = cluster.start().client()
        client.create_topics([admin.NewTopic("t", 1)])["t"].result()
        thief = cluster.add_user(("ALTER_CONFIGS", "TOPIC", "t"), ("WRITE", "TOPIC", "t"))
        leader = cluster.leader()
        cluster.bucket.set_faults(down=True)

        began, changes = time.monotonic(), 0
        # Ever smaller changes, each until one is not answered. Spaces around a value are ignored.
        for padding in [3900, 400, 0] if case == "it_fills_the_backlog" else []:
            with cluster.logged_in(leader.kafka, thief) as link, contextlib.suppress(TimeoutError):
                link.settimeout(2)
                while ask(link, alter("t", str(changes % 2) + " " * padding))[12:14] == b"\0\0":
                    changes += 1
        print(f"it made {changes} changes in {time.monotonic() - began:.0f} s")

        code, message = delete_user(cluster, leader, thief)
        writes = False
        with contextlib.suppress(OSError), cluster.logged_in(leader.kafka, thief) as link:
            answer = ask(link, kafka.produce_frame("t", 0, kafka.batch(kafka.record(b"still here"))))
            writes = kafka.produce_error("t", answer) == 0
        assert code == 0 and not writes, f"its deletion got {code}, {message}; it still logs in and writes: {writes}"


def test_a_users_changes_on_small_logs_without_the_bucket_stop_neither_producers_nor_another_users_changes(tmp_path):
    with Secured(tmp_path, shards=1, **{"log.capacity": "16MiB"}) as cluster:
        topic = cluster.start().create_topic(1)
        thief, ops = [cluster.add_user(("ALL", "TOPIC", topic)) for _ in range(2)]
        cluster.wait_in_sync()
        cluster.bucket.set_faults(down=True)

        changes = 0
        with cluster.logged_in(cluster.leader().kafka, thief) as link, contextlib.suppress(TimeoutError):
            link.settimeout(4)
            while ask(link, alter(topic, str(changes % 2) + " " * 3900))[12:14] == b"\0\0":
                changes += 1
        troubles = str(cluster.status()["troubles"])
        assert "checkpoints take" not in troubles, f"after {changes} changes"

        leader = cluster.leader()
        with cluster.logged_in(leader.kafka, ops) as link:
            answer = ask(link, kafka.produce_frame(topic, 0, kafka.batch(kafka.record(b"a scan"))))
            assert kafka.produce_error(topic, answer) == 0
            assert ask(link, alter(topic, "2"))[12:14] == b"\0\0"
        assert delete_user(cluster, leader, thief)[0] == 0
