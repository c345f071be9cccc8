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
from kits.hostile_user import SETTINGS, Secured, ask
from kits.previous_release import PREVIOUS, needs_previous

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
            ask(link, kafka.frame(CREATE_ACLS, 1, raw_groups.array([acl])))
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
            answer = ask(link, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0"))
            assert answer[-5:] == bytes(5), "the user was not deleted"
        time.sleep(10)

        delete = kafka.frame(DELETE_TOPICS, 1, raw_groups.array([kafka.string(topic)]) + struct.pack(">i", 5000))
        for request in [delete, give_itself_a_password()]:
            with contextlib.suppress(OSError), cluster.logged_in(stale.kafka, leaver) as link:
                link.settimeout(5)
                ask(link, request)

        with cluster.logged_in(healthy.kafka, cluster.login("admin", cluster.admin_password)) as link:
            has_topic = topic.encode() in ask(link, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))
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
        answer = ask(as_admin, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0"))
        assert answer[-5:] == bytes(5), "the user was not deleted"

        with contextlib.suppress(OSError):
            opened[stale.id].settimeout(10)
            names = raw_groups.array([kafka.string(topic)])
            ask(opened[stale.id], kafka.frame(DELETE_TOPICS, 1, names + struct.pack(">i", 5000)))
        has_topic = topic.encode() in ask(as_admin, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1)))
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
                ask(link, set_password)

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
            wait_until(lambda: ask(as_admin, let_it_alter_the_cluster)[12:14] == bytes(2), "the ACL to be added")
            for _ in range(30):
                wait_until(lambda: ask(as_admin, set_password)[-5:] == bytes(5), "the user to be added")
                with wait_until(lambda: try_to_log_in(leaver), "the user to log in") as link:
                    setting = pool.submit(keep_setting_it, link)
                    time.sleep(0.02)
                    is_deleted = ask(as_admin, delete)[-5:] == bytes(5)
                    setting.result()
                if link := try_to_log_in(leaver):
                    link.close()
                    assert not is_deleted, "a deleted user is back"
