"""A revival of the catalog keeps no connection alive for a user who is then deleted."""

import contextlib
import struct
import time

import pytest

import raw_kafka as kafka
from cluster import wait_until
from kits.old_disks import join, wait_until_whole
from raw_groups import array, ask, compact
from kits.slow_links import Secured, is_whole, settle, status_of

from survivors import revive
DELETE_TOPICS, CREATE_ACLS, ALTER_CREDENTIALS = 20, 30, 51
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


def add_an_acl_for_somebody_else(cluster, broker, number):
    acl = b"\2" + kafka.string(f"t{number}") + b"\3" + kafka.string("User:other") + kafka.string("*") + b"\3\3"
    assert ask_as_admin(cluster, broker, kafka.frame(CREATE_ACLS, 1, array([acl])))[12:14] == b"\0\0"


def topics_at(link):
    return ask(link, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))


@pytest.mark.parametrize("lost", [1], ids=["one_change_is_lost"])
def test_a_user_who_is_deleted_after_a_revival_loses_its_connections(tmp_path, lost):
    """The revival takes the count of changes back by one, and the deletion brings it up to the same number."""
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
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
