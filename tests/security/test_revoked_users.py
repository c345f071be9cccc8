"""A user who has been deleted can change nothing any more, through whichever broker."""

import contextlib
import hashlib
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import admin

import raw_groups
import raw_kafka as kafka
from cluster import ROOT, WEIR, wait_until, weir
from kits.hostile_user import SETTINGS
from kits.hostile_user import ask as answer_or_none
from kits.old_disks import join, status_of, wait_until_whole
from kits.previous_release import PREVIOUS, needs_previous
from kits.settling import is_whole, settle
from raw_groups import array, ask, compact
from secured import Secured
from survivors import revive

DELETE_TOPICS, CREATE_ACLS, ALTER_CREDENTIALS = 20, 30, 51
MARKER = "held-up-by-this-name"


def drained(cluster, _):
    """It is retired, and has not been switched off yet."""
    weir("drain", "--broker=3", f"--dir={cluster.dir}")
    cluster.wait_for_trouble("retired")
    time.sleep(3)
    return cluster.brokers[3]


def with_a_stalled_disk(cluster, folder):
    status, client = cluster.status(), cluster.client()
    leaders = [status["catalog"]["leader"], status["shards"][0]["leader"]]
    broker = next(it for it in cluster.brokers if it.id not in leaders)
    (folder / f"hold-{broker.pid}").write_text(MARKER)
    client.create_topics([admin.NewTopic(MARKER, 1)])[MARKER].result()
    wait_until((folder / f"held-{broker.pid}").exists, "the write to be held")
    # The leader stops sending to it once so many entries are unanswered.
    with cluster.logged_in(cluster.brokers[leaders[0]].kafka, cluster.login("admin", cluster.admin_password)) as link:
        for number in range(1500):
            acl = b"\2" + kafka.string(f"t{number}") + b"\3" + kafka.string("User:x") + kafka.string("*") + b"\3\3"
            answer_or_none(link, kafka.frame(CREATE_ACLS, 1, raw_groups.array([acl])))
    return broker


@pytest.fixture
def disks(tmp_path, monkeypatch):
    source, library = ROOT / "tests/cluster_faults/volatile_disk.c", tmp_path / "volatile_disk.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("VOLATILE_DISK", str(tmp_path))
    return tmp_path


@pytest.mark.parametrize("make_stale", [drained, with_a_stalled_disk])
def test_a_deleted_user_deletes_no_topic_and_does_not_bring_itself_back(tmp_path, disks, make_stale):
    def give_itself_a_password():
        name, compact = leaver["user"].encode(), raw_groups.compact
        salted = hashlib.pbkdf2_hmac("sha256", b"back again", b"salt", 4096)
        new = compact(name) + struct.pack(">bi", 1, 4096) + compact(b"salt") + compact(salted) + b"\0"
        return kafka.frame(ALTER_CREDENTIALS, 0, b"\0\1" + compact(new, 1) + b"\0")

    with Secured(tmp_path, brokers=4, shards=1, **SETTINGS) as cluster:
        topic = cluster.start().create_topic(1)
        leaver = cluster.add_user(("DELETE", "TOPIC", topic), ("ALTER", "BROKER", "kafka-cluster"))
        stale = make_stale(cluster, disks)
        healthy = next(it for it in cluster.brokers if it is not stale)

        with cluster.logged_in(healthy.kafka, cluster.login("admin", cluster.admin_password)) as link:
            gone = b"".join(raw_groups.compact(leaver["user"].encode()) + bytes([it, 0]) for it in [1, 2])
            answer = answer_or_none(link, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0"))
            assert answer[-5:] == bytes(5), "the user was not deleted"
        time.sleep(10)

        delete = kafka.frame(DELETE_TOPICS, 1, raw_groups.array([kafka.string(topic)]) + struct.pack(">i", 5000))
        for request in [delete, give_itself_a_password()]:
            with contextlib.suppress(OSError), cluster.logged_in(stale.kafka, leaver) as link:
                link.settimeout(5)
                answer_or_none(link, request)

        with cluster.logged_in(healthy.kafka, cluster.login("admin", cluster.admin_password)) as link:
            has_topic = topic.encode() in answer_or_none(link, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))
        is_back = False
        with contextlib.suppress(OSError), cluster.logged_in(healthy.kafka, leaver | {"password": "back again"}):
            is_back = True
        for hold in disks.glob("hold-*"):
            hold.unlink()
        print(f"the topic is there: {has_topic}; the user is back: {is_back}")
        assert has_topic and not is_back, "a user acted ten seconds after its deletion was acknowledged"


def delete_through_an_open_connection(cluster, disks):
    with contextlib.ExitStack() as links:
        topic = cluster.create_topic(1)
        leaver = cluster.add_user(("DELETE", "TOPIC", topic))
        cluster.wait_in_sync()
        opened = {it.id: links.enter_context(cluster.logged_in(it.kafka, leaver)) for it in cluster.brokers}
        stale = with_a_stalled_disk(cluster, disks)
        healthy = next(it for it in cluster.brokers if it is not stale)
        as_admin = links.enter_context(cluster.logged_in(healthy.kafka, cluster.login("admin", cluster.admin_password)))
        gone = b"".join(raw_groups.compact(leaver["user"].encode()) + bytes([it, 0]) for it in [1, 2])
        answer = answer_or_none(as_admin, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0"))
        assert answer[-5:] == bytes(5), "the user was not deleted"

        with contextlib.suppress(OSError):
            opened[stale.id].settimeout(10)
            names = raw_groups.array([kafka.string(topic)])
            answer_or_none(opened[stale.id], kafka.frame(DELETE_TOPICS, 1, names + struct.pack(">i", 5000)))
        has_topic = topic.encode() in answer_or_none(as_admin, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))
        for hold in disks.glob("hold-*"):
            hold.unlink()
        assert has_topic, "a deleted user has deleted a topic"


def test_a_deleted_user_deletes_no_topic_on_a_connection_that_it_already_had(tmp_path, disks):
    with Secured(tmp_path, brokers=4, shards=1, **SETTINGS) as cluster:
        delete_through_an_open_connection(cluster.start(), disks)


@needs_previous
@pytest.mark.parametrize("brokers, upgraded", [(1, 1), (3, 3), (3, 1)], ids=["single", "all_upgraded", "old_leader"])
def test_a_user_that_keeps_setting_its_password_stays_deleted_before_an_upgrade_is_finished(tmp_path, brokers, upgraded):
    """The user and `admin` ask the last broker. The first leads the catalog, unless it is restarted."""
    compact, leaver = raw_groups.compact, {"user": "leaver", "password": "back again"}
    salted = hashlib.pbkdf2_hmac("sha256", b"back again", b"salt", 4096)
    new = compact(b"leaver") + struct.pack(">bi", 1, 4096) + compact(b"salt") + compact(salted) + b"\0"
    set_password = kafka.frame(ALTER_CREDENTIALS, 0, b"\0\1" + compact(new, 1) + b"\0")
    delete = kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + compact(compact(b"leaver") + b"\1\0", 1) + b"\1\0")
    acl = b"\4" + kafka.string("kafka-cluster") + b"\3" + kafka.string("User:leaver") + kafka.string("*") + b"\7\3"
    let_it_alter_the_cluster = kafka.frame(CREATE_ACLS, 1, raw_groups.array([acl]))

    def try_to_log_in(login):
        with contextlib.suppress(OSError):
            return cluster.logged_in(broker.kafka, login)

    def keep_setting_it(link):
        with contextlib.suppress(OSError):
            for _ in range(200):
                answer_or_none(link, set_password)

    with Secured(tmp_path, brokers=brokers, shards=1, **SETTINGS) as cluster, ThreadPoolExecutor() as pool:
        cluster.binary = PREVIOUS
        for broker in cluster.start().brokers[-upgraded:]:
            cluster.wait_in_sync()
            broker.kill()
            broker.command[0] = WEIR
            broker.restart()
        cluster.wait_in_sync()
        # Its port listens a moment after it is in sync.
        with wait_until(lambda: try_to_log_in(cluster.login("admin", cluster.admin_password)), "admin to log in") as as_admin:
            wait_until(lambda: answer_or_none(as_admin, let_it_alter_the_cluster)[12:14] == bytes(2), "the ACL to be added")
            for _ in range(30):
                wait_until(lambda: answer_or_none(as_admin, set_password)[-5:] == bytes(5), "the user to be added")
                with wait_until(lambda: try_to_log_in(leaver), "the user to log in") as link:
                    setting = pool.submit(keep_setting_it, link)
                    time.sleep(0.02)
                    is_deleted = answer_or_none(as_admin, delete)[-5:] == bytes(5)
                    setting.result()
                if link := try_to_log_in(leaver):
                    link.close()
                    assert not is_deleted, "a deleted user is back"


QUICK_SEALS = {"log.capacity": "512MiB", "seal.interval": "1s"}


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


def add_an_acl_for_somebody_else(cluster, broker, number):
    acl = b"\2" + kafka.string(f"t{number}") + b"\3" + kafka.string("User:other") + kafka.string("*") + b"\3\3"
    assert ask_as_admin(cluster, broker, kafka.frame(CREATE_ACLS, 1, array([acl])))[12:14] == b"\0\0"


def topics_at(link):
    return ask(link, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))


@pytest.mark.parametrize("lost", [1], ids=["one_change_is_lost"])
def test_a_user_who_is_deleted_after_a_revival_loses_its_connections(tmp_path, lost):
    """A revival of the catalog keeps no connection alive for a user who is then deleted.

    The revival takes the count of changes back by one, and the deletion brings it up to the same number.
    """
    with Secured(tmp_path, shards=1, **QUICK_SEALS) as cluster:
        topic = cluster.start().create_topic(1)
        leaver = cluster.add_user(("DELETE", "TOPIC", topic))
        settle(cluster)
        time.sleep(2)
        returning, other, survivor = cluster.brokers
        survivor.kill()
        cluster.bucket.set_faults(down=True)
        wait_until(lambda: returning.status()["catalog"]["leader"] in [0, 1], "the catalog to have a leader")
        for number in range(lost):
            add_an_acl_for_somebody_else(cluster, returning, number)
        with cluster.logged_in(returning.kafka, leaver) as link:
            assert topic.encode() in topics_at(link)
            returning.pause()
            other.kill()
            time.sleep(1)
            cluster.bucket.set_faults()
            survivor.restart()
            wait_until(lambda: (status_of(survivor) or {}).get("advice"), "the survivor's advice")
            wait_until(lambda: survivor.status()["shards"], "the survivor to have replayed its catalog")
            revive(survivor, "--catalog", "--shard=0", *cluster.secret_flags)
            other.restart()
            join(cluster).login = survivor.login
            wait_until_whole(survivor)
            assert delete_user(cluster, survivor, leaver)[0] == 0

            returning.resume()
            has_joined = lambda it: is_whole(it) and it.status()["catalog_incarnation"] == 1
            wait_until(lambda: all(map(has_joined, cluster.brokers)), "all to follow the revived catalog")
            time.sleep(5)
            with pytest.raises(ConnectionError):
                cluster.logged_in(returning.kafka, leaver)

            with contextlib.suppress(OSError):
                ask(link, kafka.frame(DELETE_TOPICS, 1, array([kafka.string(topic)]) + struct.pack(">i", 5000)))
        with cluster.logged_in(survivor.kafka, cluster.login("admin", cluster.admin_password)) as link:
            assert topic.encode() in topics_at(link), "a deleted user has deleted a topic, through a broker that is in sync"


# --- A user can be revoked, also while the bucket is down.

ALTER_CONFIGS = 33


def alter(topic, value):
    setting = kafka.string("flush.ms") + kafka.string(value)
    return kafka.frame(ALTER_CONFIGS, 0, array([b"\2" + kafka.string(topic) + array([setting])]) + b"\0")


@pytest.mark.parametrize("case", ["it_fills_the_backlog"])
def test_a_user_cannot_put_off_its_own_deletion_while_the_bucket_is_down(tmp_path, case):
    with Secured(tmp_path, shards=1, **QUICK_SEALS) as cluster:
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
