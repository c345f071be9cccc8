"""Java sends a deletion again by itself. That must not take the next topic of the name (P1)."""

import contextlib
import socket
import struct
import threading
import time

import pytest

from cluster import wait_until, weir
from kits import any_request as wire
from kits.late_commands import QUICK, Operator
from kits.single_links import catalog_leader, relays_between
from proxy import put_proxies_before, takes_connections
from raw_kafka import connect, frame, receive, sized, string
from stock import CLIENTS, JAVA_CLIENT
from topic import Topic

pytestmark = pytest.mark.weir_only

DELETE_TOPICS, DELETE_GROUPS = 20, 42
UNKNOWN_SERVER_ERROR = -1


@contextlib.contextmanager
def deleted_unheard_and_created_again(cluster, ports):
    """The broker that Java asks passes the deletion on, and hears nothing back."""
    # Clients take the first broker for the controller.
    asked, other = cluster.brokers[:2]
    proxies = put_proxies_before(cluster)
    with relays_between(cluster, ports) as network, Topic(",".join(it.address for it in proxies.values())) as topic:
        while (head := catalog_leader(cluster)) is asked:
            asked.kill()
            wait_until(lambda: other.status()["catalog"]["leader"] not in (None, asked.id), "another leader")
            asked.restart()
            cluster.wait_in_sync()
        operator, has_come, is_cut = Operator(head), threading.Event(), threading.Event()
        operator.run(f"topic create {topic.name}")

        def hold_the_deletion(api):
            if api == DELETE_TOPICS:
                has_come.set()
                is_cut.wait()

        proxies[asked].before_request = hold_the_deletion
        java = topic.start(JAVA_CLIENT, "delete")
        wait_until(has_come.is_set, "Java's deletion", 30)
        with network.cut([(head.id, asked.id)]):
            has_come.clear()
            is_cut.set()
            wait_until(lambda: topic.name not in operator.topics(), "the deletion to take effect", 20)
            operator.run(f"topic create {topic.name}")
            operator.write(topic.name, 100)
            yield asked, lambda: has_come.is_set() or java.process.poll() is not None
        java.exit_code()
        assert operator.count(topic.name) == 100


def test_java_does_not_repeat_a_deletion_whose_fate_its_broker_does_not_know(start_cluster, ports):
    with deleted_unheard_and_created_again(start_cluster(shards=1, settings=QUICK), ports) as (_, is_answered):
        wait_until(is_answered, "Java to give up, or to ask again")


def test_a_deletion_that_java_repeats_after_a_lost_connection_spares_the_next_topic(start_cluster, ports):
    with deleted_unheard_and_created_again(start_cluster(shards=1, settings=QUICK), ports) as (asked, _):
        asked.kill()


class LikeJava:
    """A connection that calls itself Java's."""

    SOFTWARE = b"apache-kafka-java"

    def __init__(self, broker):
        self.socket = connect(broker.kafka)
        self.answers = self.socket.makefile("rb")
        self.socket.sendall(self.greeting())
        receive(self.answers)

    @classmethod
    def greeting(cls):
        software = bytes([len(cls.SOFTWARE) + 1]) + cls.SOFTWARE + b"\x021"
        return sized(struct.pack(">hhi", 18, 3, 1) + string("raw") + b"\0" + software + b"\0")

    def begin_to_delete(self, topic="scans"):
        self.socket.sendall(frame(DELETE_TOPICS, 1, struct.pack(">i", 1) + string(topic) + struct.pack(">i", 20_000)))

    def delete(self):
        self.begin_to_delete()
        return int.from_bytes(receive(self.answers)[-2:], "big")

    def close(self):
        self.answers.close()
        self.socket.close()


class LikeFranzGo(LikeJava):
    SOFTWARE = b"kgo"


@pytest.fixture
def operator(start_cluster):
    operator = Operator(start_cluster(brokers=1, shards=1, settings=QUICK).brokers[0])
    operator.run("topic create scans")
    return operator


def repeat_after_a_silence(operator, seconds):
    """For all that the broker can see, the first answer is lost on its way."""
    with contextlib.closing(LikeJava(operator.broker)) as first:
        assert first.delete() == 0
        time.sleep(seconds)
    time.sleep(0.2)  # For half as long, its broker waits for a reset.
    operator.run("topic create scans")
    with contextlib.closing(LikeJava(operator.broker)) as second:
        assert second.delete() == 7 and "scans" in operator.topics(), "it is deleted again"
        assert second.delete() == 0, "whoever means the new topic asks again"


@pytest.mark.parametrize("silence", [2.5, 0], ids=["closed after a silence", "closed just after the answer"])
def test_a_deletion_is_refused_once_if_the_last_answer_may_not_have_arrived(operator, silence):
    repeat_after_a_silence(operator, silence)


def assert_that_a_repeat_is_refused(operator):
    operator.run("topic create scans")
    with contextlib.closing(LikeJava(operator.broker)) as again:
        assert again.delete() == 7 and "scans" in operator.topics(), "it is deleted again"


def test_a_repeated_topic_deletion_is_refused_if_the_client_sent_more_without_waiting_for_the_answer(operator):
    """As franz-go does with the calls of two goroutines. It hears neither answer."""
    operator.run("topic create routes")
    with contextlib.closing(LikeFranzGo(operator.broker)) as unheard:
        for topic in "scans", "routes":
            unheard.begin_to_delete(topic)
            wait_until(lambda: topic not in operator.topics(), "the deletion")
        assert_that_a_repeat_is_refused(operator)


def test_a_repeated_topic_deletion_is_refused_if_a_namesake_of_the_client_has_found_the_topic_gone(operator):
    """Each of Kafka's tools calls itself adminclient-1. One hangs, and its operator begins again with another."""
    with contextlib.closing(LikeJava(operator.broker)) as unheard:
        assert unheard.delete() == 0
        with contextlib.closing(LikeJava(operator.broker)) as namesake:
            assert namesake.delete() == 3
        assert_that_a_repeat_is_refused(operator)


def test_a_repeated_topic_deletion_is_refused_after_thousands_of_other_changes(operator):
    operator.run("topic create routes")
    setting = struct.pack(">i", 1) + string("retention.ms") + b"\0" + string("-1")
    change = frame(44, 0, struct.pack(">i", 1) + b"\2" + string("routes") + setting + b"\0")
    with contextlib.closing(LikeJava(operator.broker)) as unheard, contextlib.closing(LikeJava(operator.broker)) as other:
        assert unheard.delete() == 0
        for _ in range(4200):
            other.socket.sendall(change)
            receive(other.answers)
        assert_that_a_repeat_is_refused(operator)


def test_a_repeated_topic_deletion_is_refused_if_the_connection_broke_with_the_answer_unread(operator):
    with contextlib.closing(LikeJava(operator.broker)) as unheard:
        unheard.begin_to_delete()
        assert unheard.socket.recv(1, socket.MSG_PEEK)
    assert_that_a_repeat_is_refused(operator)


def test_a_repeated_topic_deletion_is_refused_if_the_name_was_in_use_again_when_the_connection_ended(operator):
    with contextlib.closing(LikeJava(operator.broker)) as unheard:
        assert unheard.delete() == 0
        operator.run("topic create scans")
    time.sleep(0.2)
    with contextlib.closing(LikeJava(operator.broker)) as again:
        assert again.delete() == 7 and "scans" in operator.topics()


def lose_javas_answers(start_cluster, what, client_id):
    ((broker, proxy),) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=QUICK)).items()
    operator, may_ask = Operator(broker), threading.Semaphore()
    with Topic(proxy.address) as topic:
        create = lambda: operator.run(f"topic create {topic.name}")
        if what == "topic":
            deletion, mode, make, is_there = DELETE_TOPICS, "delete", create, lambda: topic.name in operator.topics()
        else:
            create()
            deletion, mode = DELETE_GROUPS, "delete-group"
            make = lambda: wire.commit(broker.kafka, topic.group, topic.name, 0, 0)
            is_there = lambda: wire.committed(broker.kafka, topic.group, topic.name, 0) == 0
        make()
        proxy.edit = lambda request: request.replace(string("adminclient-1"), string(client_id))
        proxy.before_request = lambda api: api != deletion or may_ask.acquire()
        proxy.muted_api, proxy.mutes = deletion, True
        java = topic.start(JAVA_CLIENT, mode)
        # The deletion's answer is lost, and then that to its first repeat.
        for is_first in True, False:
            wait_until(lambda: proxy.muted, "the answer to be lost")
            proxy.hang_up()
            proxy.mutes = is_first
            time.sleep(0.3)
            if is_first:
                make()
            may_ask.release()
        java.exit_code()
        assert is_there(), "it is deleted again"
        may_ask.release()
        assert topic.start(JAVA_CLIENT, mode).exit_code() == 0 and not is_there(), "a new client is obeyed"


@pytest.mark.parametrize("what", ["topic", "group"])
def test_javas_own_repeats_are_refused_though_a_proxy_ends_each_connection_in_order(start_cluster, what):
    lose_javas_answers(start_cluster, what, "billing-admin")


LOOKS_LIKE_A_NEW_CLIENT = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="it is deleted again"),
    reason="its repeat is what a new client sends too; on a busy machine the end comes too late to count",
)


@LOOKS_LIKE_A_NEW_CLIENT
def test_repeated_deletions_are_refused_from_a_java_client_that_looks_like_one_of_kafkas_tools(start_cluster):
    lose_javas_answers(start_cluster, "topic", "adminclient-1")


@LOOKS_LIKE_A_NEW_CLIENT
def test_franz_gos_repeated_deletion_is_refused_if_the_connection_ended_just_after_the_answer(operator):
    with contextlib.closing(LikeFranzGo(operator.broker)) as first:
        assert first.delete() == 0
    time.sleep(0.2)
    operator.run("topic create scans")
    with contextlib.closing(LikeFranzGo(operator.broker)) as again:
        assert again.delete() == 7, "it is deleted again"


def test_a_topic_that_a_repeated_deletion_took_can_be_brought_back_whole(operator):
    with contextlib.closing(LikeFranzGo(operator.broker)) as client:
        assert client.delete() == 0
        operator.run("topic create scans")
        operator.write("scans", 100)
        wait_until(lambda: client.delete() == 0, "the repeat to be obeyed")
    operator.run("topic undelete scans")
    assert operator.count("scans") == 100


def test_clients_that_hear_their_answers_delete_one_name_again_and_again(operator):
    with contextlib.closing(LikeJava(operator.broker)) as client:
        for _ in range(5):
            assert client.delete() == 0
            operator.run("topic create scans")
    with Topic(operator.broker.kafka) as topic:
        for program in 2 * [it for it in CLIENTS if it.name in ("java", "franz-go", "sarama")]:
            operator.run(f"topic create {topic.name}")
            assert topic.start(program, "delete").exit_code() == 0
            assert topic.name not in operator.topics()


def test_a_deletion_of_a_group_that_java_repeats_spares_later_commits(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    ((broker, proxy),) = put_proxies_before(cluster).items()
    operator = Operator(broker)
    with Topic(proxy.address) as topic:
        operator.run(f"topic create {topic.name}")
        operator.write(topic.name, 100)
        commit = lambda offset: wire.commit(broker.kafka, topic.group, topic.name, 0, offset)
        committed = lambda: wire.committed(broker.kafka, topic.group, topic.name, 0)
        assert commit(100) == 0
        proxy.muted_api, proxy.mutes = DELETE_GROUPS, True
        java = topic.start(JAVA_CLIENT, "delete-group")
        wait_until(lambda: proxy.muted, "the answer to be lost")
        assert committed() == -1 and commit(40) == 0
        proxy.hang_up()
        java.exit_code()
        assert committed() == 40, "it is deleted again"
        for offset in 50, 60:
            assert topic.start(JAVA_CLIENT, "delete-group").exit_code() == 0, "whoever means it asks again"
            assert committed() == -1 and commit(offset) == 0


@pytest.mark.parametrize("api", ["DeleteGroups", "OffsetDelete"])
def test_a_repeated_deletion_of_a_group_or_its_offsets_spares_later_commits_after_a_restart(start_cluster, api):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    broker, operator = cluster.brokers[0], Operator(cluster.brokers[0])
    operator.run("topic create scans")
    operator.write("scans", 100)
    commit = lambda offset: wire.commit(broker.kafka, "billing", "scans", 0, offset)
    committed = lambda: wire.committed(broker.kafka, "billing", "scans", 0)

    def delete(link):
        link.socket.sendall(LikeJava.greeting())
        receive(link.stream)
        if api == "DeleteGroups":
            return link.ask(api, 1, GroupsNames=["billing"])["Results"][0]["ErrorCode"]
        return link.ask(api, 0, GroupId="billing", Topics=[{"Name": "scans", "Partitions": [{"PartitionIndex": 0}]}])["ErrorCode"]

    assert commit(100) == 0
    with wire.Link(broker.kafka) as unheard:
        assert delete(unheard) == 0
        broker.kill()
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: takes_connections(broker), "the broker to listen")
    assert commit(40) == 0
    with wire.Link(broker.kafka) as again:
        assert delete(again) == UNKNOWN_SERVER_ERROR and committed() == 40
        for offset in 50, 60:
            assert delete(again) == 0 and committed() == -1 and commit(offset) == 0


def like_java(broker):
    link = wire.Link(broker.kafka)
    link.socket.sendall(LikeJava.greeting())
    receive(link.stream)
    return link


@pytest.mark.parametrize("meanwhile", [["topic delete scans --yes", "topic create scans"], ["topic create routes"]], ids=["replaced", "created"])
def test_a_repeated_deletion_of_offsets_spares_later_commits_though_its_topics_have_changed(operator, meanwhile):
    address, topics = operator.broker.kafka, [{"Name": it, "Partitions": [{"PartitionIndex": 0}]} for it in ("scans", "routes")]
    delete = lambda link: link.ask("OffsetDelete", 0, GroupId="billing", Topics=topics)["ErrorCode"]
    assert wire.commit(address, "billing", "scans", 0, 0) == 0
    with like_java(operator.broker) as unheard, like_java(operator.broker) as again:
        assert delete(unheard) == 0
        for line in meanwhile:
            operator.run(line)
        operator.write("scans", 100)
        assert wire.commit(address, "billing", "scans", 0, 40) == 0
        assert (delete(again), wire.committed(address, "billing", "scans", 0)) == (UNKNOWN_SERVER_ERROR, 40)


def test_a_repeated_group_deletion_spares_later_commits_after_shards_were_added(operator):
    broker, groups = operator.broker, [f"billing-{number}" for number in range(12)]
    commit = lambda group, offset: wire.commit(broker.kafka, group, "scans", 0, offset)
    delete = lambda link: {it["ErrorCode"] for it in link.ask("DeleteGroups", 1, GroupsNames=groups)["Results"]}
    operator.write("scans", 100)
    assert {commit(group, 100) for group in groups} == {0}
    with like_java(broker) as unheard, like_java(broker) as again:
        assert delete(unheard) == {0}
        weir("add-shards", "--total=2", f"--admin={broker.admin}")
        time.sleep(1)  # The old shard passes names on once the new one has started.
        assert {commit(group, 40) for group in groups} == {0}
        delete(again)
        assert {wire.committed(broker.kafka, group, "scans", 0) for group in groups} == {40}


def test_a_repeated_group_deletion_is_refused_if_the_connection_ended_with_the_answer_on_its_way_to_the_socket(operator):
    """That takes microseconds. So the client hangs up ever nearer to the moment of the answer."""
    address, wait, until = operator.broker.kafka, 0.0003, time.monotonic() + 4
    while time.monotonic() < until:
        group = f"billing-{time.monotonic_ns()}"
        assert wire.commit(address, group, "scans", 0, 0) == 0
        with like_java(operator.broker) as first:
            first.send("DeleteGroups", 1, GroupsNames=[group])
            hangs_up_at = time.perf_counter() + wait
            while time.perf_counter() < hangs_up_at:
                pass
            first.socket.shutdown(socket.SHUT_WR)
            is_answered = first.socket.recv(100)
        wait *= 0.97 if is_answered else 1.03
        if not is_answered and wire.committed(address, group, "scans", 0) == -1:
            assert wire.commit(address, group, "scans", 0, 0) == 0
            with like_java(operator.broker) as again:
                assert again.ask("DeleteGroups", 1, GroupsNames=[group])["Results"][0]["ErrorCode"] == UNKNOWN_SERVER_ERROR


def test_a_repeated_topic_deletion_is_refused_if_the_connection_was_closed_in_order_and_then_reset(operator):
    """Java closes a socket for writing at once, and altogether when it next looks at its sockets."""
    with contextlib.closing(LikeJava(operator.broker)) as unheard:
        unheard.begin_to_delete()
        assert unheard.socket.recv(1, socket.MSG_PEEK)
        closed_at = time.monotonic()
        unheard.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.01)
    if time.monotonic() - closed_at > 0.09:
        pytest.skip("this machine is too busy to reset it within the 100 ms that a broker waits")
    time.sleep(0.2)
    assert_that_a_repeat_is_refused(operator)


def test_a_repeated_topic_deletion_is_refused_if_the_client_stood_still_between_its_close_and_its_reset(operator):
    with contextlib.closing(LikeJava(operator.broker)) as unheard:
        unheard.begin_to_delete()
        assert unheard.socket.recv(1, socket.MSG_PEEK)
        unheard.socket.shutdown(socket.SHUT_WR)
        time.sleep(1)
    assert_that_a_repeat_is_refused(operator)


@pytest.mark.parametrize("meanwhile", ["reordered", "created"])
def test_a_repeated_deletion_of_more_offsets_than_one_entry_takes_spares_later_commits(operator, meanwhile):
    operator.run("topic create routes --partitions 4095")
    address, sizes = operator.broker.kafka, {"parcels": 1, "routes": 4095, "scans": 1}
    topics = [{"Name": name, "Partitions": [{"PartitionIndex": it} for it in range(size)]} for name, size in sizes.items()]
    delete = lambda link, topics: link.ask("OffsetDelete", 0, GroupId="billing", Topics=topics)["ErrorCode"]
    if meanwhile == "reordered":
        operator.run("topic create parcels")
        topics.reverse()
    assert wire.commit(address, "billing", "scans", 0, 0) == 0
    with like_java(operator.broker) as unheard, like_java(operator.broker) as again:
        assert delete(unheard, topics) == 0 and wire.committed(address, "billing", "scans", 0) == -1
        if meanwhile == "reordered":
            topics.reverse()
        else:
            operator.run("topic create parcels")
        operator.write("scans", 100)
        assert wire.commit(address, "billing", "scans", 0, 40) == 0
        assert (delete(again, topics), wire.committed(address, "billing", "scans", 0)) == (UNKNOWN_SERVER_ERROR, 40)
        assert (delete(again, topics), wire.committed(address, "billing", "scans", 0)) == (0, -1)


def test_a_group_deletion_that_is_repeated_at_the_next_coordinator_spares_later_commits(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    operator = Operator(cluster.brokers[0])
    operator.run("topic create scans")
    operator.write("scans", 100)
    cluster.wait_in_sync()
    commit = lambda offset: wait_until(lambda: wire.commit(cluster.leader().kafka, "billing", "scans", 0, offset) == 0, "the commit")
    delete = lambda link: link.ask("DeleteGroups", 1, GroupsNames=["billing"])["Results"][0]["ErrorCode"]
    commit(100)
    with like_java(first := cluster.leader()) as unheard:
        assert delete(unheard) == 0
        first.kill()
    wait_until(lambda: cluster.leader() is not first, "another leader")
    commit(40)
    with like_java(cluster.leader()) as again:
        assert (delete(again), wire.committed(cluster.leader().kafka, "billing", "scans", 0)) == (UNKNOWN_SERVER_ERROR, 40)
