"""A user is deleted while it has a connection to a shard's leader that does not hear the catalog's."""

import contextlib
import struct
import time
from types import SimpleNamespace

import pytest

import raw_groups
import raw_kafka as kafka
from cluster import basic_login, http, wait_until
from kits.hostile_user import SETTINGS, Secured, ask
from kits.single_links import between, catalog_leader, relays_between, take_the_catalog_from, within

CREATE_ACLS, ALTER_CREDENTIALS = 30, 51
LOOK = ("DESCRIBE", "BROKER", "kafka-cluster")


def delete(as_admin, leaver):
    gone = b"".join(raw_groups.compact(leaver["user"].encode()) + bytes([it, 0]) for it in [1, 2])
    answer = ask(as_admin, kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0"))
    assert answer[-5:] == bytes(5), "the user was not deleted"


@pytest.fixture
def deleted(tmp_path, ports):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = cluster.start().create_topic(1)
        leaver = cluster.add_user(("ALL", "TOPIC", topic), ("ALL", "GROUP", "billing"), LOOK)
        # Each is restarted for the relays, and then runs this build.
        network = stack.enter_context(relays_between(cluster, ports))
        lagging = cluster.leader()
        take_the_catalog_from(cluster, lagging)
        current = catalog_leader(cluster)
        link = stack.enter_context(cluster.logged_in(lagging.kafka, leaver))
        commit = raw_groups.commit("billing", topic, [(0, 0, "")])
        assert within(20, lambda: raw_groups.commit_errors(topic, ask(link, commit)) == [0])
        as_admin = stack.enter_context(cluster.logged_in(current.kafka, cluster.login("admin", cluster.admin_password)))

        stack.enter_context(network.cut(between(lagging, [current])))
        delete(as_admin, leaver)
        # By then the third broker's heartbeats have told of it.
        time.sleep(1.5)
        yield SimpleNamespace(link=link, topic=topic, broker=lagging, login=leaver)


def answer_to(link, request):
    with contextlib.suppress(OSError):
        return ask(link, request)


def test_a_deleted_user_deletes_no_group_at_a_lagging_broker_and_is_soon_hung_up_on(deleted):
    answer = answer_to(deleted.link, kafka.frame(raw_groups.DELETE, 0, raw_groups.array([kafka.string("billing")])))
    assert not answer or answer[-2:] != bytes(2), "a deleted user has deleted a group"
    metadata = kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1))
    assert within(20, lambda: not answer_to(deleted.link, metadata)), "a deleted user is still answered"


def assert_writes_nothing(deleted):
    answer = answer_to(deleted.link, kafka.produce_frame(deleted.topic, 0, kafka.batch(kafka.record(b"late"))))
    error = struct.unpack_from(">h", answer, 16 + len(kafka.string(deleted.topic)))[0] if answer else None
    assert error != 0, "a deleted user's record was acknowledged"


def test_a_deleted_user_writes_nothing_once_a_lagging_broker_has_heard_of_newer_rules(deleted):
    assert_writes_nothing(deleted)


def test_a_deleted_user_cannot_read_the_status_page_of_a_lagging_broker(deleted):
    with pytest.raises(OSError, match="401"):
        http(f"{deleted.broker.admin}/", headers=basic_login(deleted.login["user"], deleted.login["password"]))
    assert deleted.broker.status()


def deny_reading(as_admin, users):
    any_topic, from_anywhere_to_read = b"\2" + kafka.string("*") + b"\3", kafka.string("*") + b"\3\2"
    acls = [any_topic + kafka.string(f"User:{it}") + from_anywhere_to_read for it in users]
    answer = ask(as_admin, kafka.frame(CREATE_ACLS, 1, raw_groups.array(acls)))
    assert [answer[at : at + 2] for at in range(12, len(answer), 4)] == [bytes(2)] * len(acls)


@pytest.mark.parametrize("others", [0, 1000], ids=["by_itself", "in_bulk"])
def test_a_lagging_broker_turns_away_only_the_deleted_user_while_the_catalog_has_no_leader(tmp_path, ports, others):
    miss_revocations(tmp_path, ports, [f"van-{number}" for number in range(others)])


HANGS_UP_ON_OTHERS = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="another user was hung up on"),
    reason="its broker is told who may have lost rights, and not which",
)


@pytest.mark.parametrize(
    "everybody_reads", [pytest.param(False, id="a new denial"), pytest.param(True, id="of what everybody was allowed", marks=HANGS_UP_ON_OTHERS)]
)
def test_a_missed_denial_to_everybody_stops_no_producer_that_it_does_not_concern(tmp_path, ports, everybody_reads):
    miss_revocations(tmp_path, ports, ["*"], everybody_reads=everybody_reads)


def miss_revocations(tmp_path, ports, denied, everybody_reads=False):
    with Secured(tmp_path, brokers=5, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = cluster.start().create_topic(1)
        if everybody_reads:
            with cluster.logged_in(cluster.brokers[0].kafka, cluster.login("admin", cluster.admin_password)) as link:
                acl = b"\2" + kafka.string(topic) + b"\3" + kafka.string("User:*") + kafka.string("*") + b"\3\3"
                assert ask(link, kafka.frame(CREATE_ACLS, 1, raw_groups.array([acl])))[12:14] == bytes(2)
        leaver, stayer = [cluster.add_user(("WRITE", "TOPIC", topic)) for _ in range(2)]
        network = stack.enter_context(relays_between(cluster, ports))
        voters = [cluster.brokers[it] for it in cluster.status()["catalog"]["replicas"]]
        lagging, informed = [it for it in cluster.brokers if it not in voters]
        leaving, staying = [stack.enter_context(cluster.logged_in(lagging.kafka, it)) for it in [leaver, stayer]]
        administrator = cluster.login("admin", cluster.admin_password)
        as_admin = stack.enter_context(cluster.logged_in(informed.kafka, administrator))

        stack.enter_context(network.cut(between(lagging, voters)))
        delete(as_admin, leaver)
        deny_reading(as_admin, denied)
        for voter in voters[1:]:
            voter.kill()
        wait_until(lambda: informed.status()["catalog"]["leader"] is None, "the catalog to lose its leader")
        wait_until(lambda: "newer users or ACLs" in str(lagging.status()["troubles"]), "it to hear of the deletion")

        produce = kafka.produce_frame(topic, 0, kafka.batch(kafka.record(b"a scan")))
        assert not answer_to(leaving, produce), "a deleted user is still answered"
        assert answer_to(staying, produce), "another user was hung up on"
