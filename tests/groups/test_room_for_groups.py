"""Groups that nobody uses go, and the rest stay within what the log can hold."""

import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import TopicPartition

import raw_groups as groups
import raw_kafka as kafka
from cluster import SMALL_LOG, WEIR, wait_until, weir
from group_attacks import ATTACKS
from kits import any_request as wire
from raw_kafka import string
from traffic import MB, Topic

QUICK = {"log.capacity": "64MiB", "tuning.chore_interval": "300ms", "seal.interval": "1s"}


def commit(link, group, topic, offsets):
    return groups.commit_errors(topic.name, groups.ask(link, groups.commit(group, topic.name, offsets)))


def wait_for_groups(broker, names):
    wait_until(lambda: groups.names(broker.kafka) == names, f"just {names} to be left", 60)


def test_a_group_goes_when_it_has_neither_members_nor_offsets(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=2)
    topic.write(20)
    with kafka.connect(broker.kafka) as link:
        me = groups.joined(groups.ask(link, groups.join("passing")))
        groups.ask(link, groups.sync("passing", me))
        assert commit(link, "overtaken", topic, [(0, 4, "")]) == [0]
        assert commit(link, "half", topic, [(0, 4, ""), (1, 4, "")]) == [0, 0]
        assert commit(link, "level", topic, [(0, 5, "")]) == [0]
        wait_for_groups(broker, {"passing", "overtaken", "half", "level"})
        groups.ask(link, groups.leave("passing", me))
    wait_for_groups(broker, {"overtaken", "half", "level"})

    admin = topic.admin()
    for deleted in admin.delete_records([TopicPartition(topic.name, 0, 5)]).values():
        deleted.result()
    time.sleep(2)  # Several passes over the groups.
    offsets = {("overtaken", 0): 4, ("half", 0): 4, ("half", 1): 4, ("level", 0): 5}
    for (group, partition), offset in offsets.items():
        assert groups.committed(broker.kafka, group, topic.name, partition) == offset
    (shard,) = cluster.status()["shards"]
    assert 0 < shard["group_bytes"] < shard["group_bytes_limit"]

    admin.delete_topics([topic.name])[topic.name].result()
    wait_for_groups(broker, set())
    cluster.wait_for_all(lambda status: status["shards"][0]["group_bytes"] == 0, "the room to be free")


def test_an_operator_may_have_idle_groups_expire_and_they_stay_gone(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK | {"groups.retention": "2s"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(20)
    with kafka.connect(broker.kafka) as link:
        me = groups.joined(groups.ask(link, groups.join("attended")))
        groups.ask(link, groups.sync("attended", me))
        assert commit(link, "idle", topic, [(0, 4, "")]) == [0]
    wait_for_groups(broker, {"attended"})

    # The log has the decision, so it does not depend on the setting.
    broker.kill()
    broker.command = [*broker.command, "--set=groups.retention=1year"]
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: broker.status()["brokers"][0]["up"], "the broker to be back")
    topic.write(1)
    wait_for_groups(broker, {"attended"})


def test_commits_cannot_outgrow_a_small_log_and_the_status_says_when_groups_are_full(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"log.capacity": "16MiB"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=16)
    heavy = [(partition, 0, "m" * 4096) for partition in range(16)]

    def is_taken(link, group):
        def answer():
            errors = commit(link, group, topic, heavy)
            return groups.RETRIABLE.isdisjoint(errors) and errors

        return groups.GROUP_MAX_SIZE_REACHED not in wait_until(answer, "room in the log", 60)

    with kafka.connect(broker.kafka) as link:
        names = (f"hog-{number}" for number in itertools.count())
        taken = list(itertools.takewhile(lambda name: is_taken(link, name), names))
        assert taken and is_taken(link, taken[0])
    cluster.wait_for_trouble("new groups are refused; delete those that are unused")

    topic.write(20_000)
    cluster.wait_sealed()
    assert broker.disk_bytes() <= 16 << 20
    assert max(file.stat().st_size for file in cluster.bucket.files("*.checkpoint")) < (16 << 20) / 24

    admin = topic.admin()
    for deleted in admin.delete_consumer_groups(taken).values():
        deleted.result()
    cluster.wait_for_all(lambda status: "new groups" not in json.dumps(status), "the trouble to end")


def start_a_consumer(address, group):
    """The code that a classic member ends up with. It leaves again."""

    def attempt():
        with wire.Link(wire.coordinator(address, group)) as link:
            protocols = [{"Name": "range", "Metadata": b""}]
            join = {"SessionTimeoutMs": 10_000, "ProtocolType": "consumer", "Protocols": protocols}
            answer = link.ask("JoinGroup", 3, GroupId=group, **join)
            me = {"GroupId": group, "MemberId": answer["MemberId"]}
            if answer["ErrorCode"] == 0:
                answer = link.ask("SyncGroup", 2, GenerationId=answer["GenerationId"], **me)
                link.ask("LeaveGroup", 2, **me)
        return answer["ErrorCode"] not in wire.RETRIABLE and [answer["ErrorCode"]]

    return wait_until(attempt, "a member to be answered")[0]


def test_added_shards_take_no_room_from_the_groups_that_are_there(start_cluster):
    """Shards are added to a cluster whose groups are well within their limit. Its groups must go on."""
    cluster = start_cluster(brokers=3, shards=1, settings={"log.capacity": "256MiB"})
    address = cluster.leader().kafka
    wire.create_topic(address, "scans", 1000)
    offsets = [{"Name": "scans", "Partitions": [{"PartitionIndex": index} for index in range(1000)]}]

    def commit(group):
        answer = wire.ask(wire.coordinator(address, group), "OffsetCommit", 8, GroupId=group, Topics=offsets)
        codes = {it["ErrorCode"] for it in answer["Topics"][0]["Partitions"]}
        return codes not in ({14}, {16}) and codes  # The coordinator is changing.

    for number in range(75):
        assert wait_until(lambda group=f"service-{number}": commit(group), "a commit to be answered") == {0}
    assert start_a_consumer(address, "service-0") == 0
    time.sleep(2)
    assert "groups are at" not in str(cluster.status()["troubles"])

    # It may refuse.
    subprocess.run([WEIR, "add-shards", "--total=3", f"--dir={cluster.dir}"], check=False)
    time.sleep(3)
    code = start_a_consumer(address, "service-0")
    assert code == 0, f"a consumer of an old group cannot start again: {cluster.status()['troubles']}"


# --- Whatever one client asks of a coordinator, the broker stays small and the others are served.

INCONSISTENT_PROTOCOL, UNKNOWN_MEMBER, INVALID_REQUEST = 23, 25, 42


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.flood
def test_others_are_served_beside_an_attack_on_a_group(start_cluster, attack):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,), topic, stop = cluster.brokers, Topic(cluster), threading.Event()
    topic.write(100)
    topic.commit("auditors", 1)
    before = broker.peak_memory()

    with ThreadPoolExecutor() as pool:
        arguments = lambda: kafka.connect(broker.kafka), stop, "theirs", topic.name
        attacker = pool.submit(ATTACKS[attack], *arguments)
        try:
            for offset in range(2, 10):
                stop.wait(0.5)
                topic.write(100)
                topic.commit("auditors", offset)
                assert "auditors" in wait_until(lambda: groups.names(broker.kafka), "a list", 30)
        finally:
            stop.set()
        assert attacker.result() > 0

    topic.check()
    assert broker.peak_memory() - before < 250 * MB
    assert "panicked" not in cluster.logs(lines=10_000)


def test_what_a_coordinator_would_keep_or_walk_through_is_bounded(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)

    def error(request, at=8):
        return int.from_bytes(kafka.exchange(cluster.bootstrap, request)[at : at + 2], "big")

    offered = groups.joined(kafka.exchange(cluster.bootstrap, groups.join("theirs", version=4))).member
    leavers = groups.array([string("") + string("nobody")] * 65_000)
    errors = [
        error(groups.flexible_join("theirs", "x" + offered), at=9),
        error(groups.flexible_join("others", "", "van", "x" * 40_000), at=9),
        error(kafka.frame(groups.LEAVE, 3, string("theirs") + leavers)),
    ]
    assert errors == [UNKNOWN_MEMBER, INCONSISTENT_PROTOCOL, INVALID_REQUEST]


def test_a_classic_group_without_room_for_a_new_topic_reads_on_and_takes_it_in_later(start_cluster):
    cluster = start_cluster(brokers=1, shards=8, settings=QUICK | {"log.capacity": "16MiB", "topics.auto_create": "false"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    with topic.consumer("billing", **{"auto.offset.reset": "earliest"}) as consumer:
        consumer.subscribe([topic.name])

        def has(partitions):
            consumer.poll(0.1)
            return len(consumer.assignment()) == partitions

        wait_until(lambda: has(1), "its assignment", 60)
        Topic(cluster, partitions=1000, name="ballast")
        hogs = [f"hog-{number}" for number in range(64)]
        with kafka.connect(broker.kafka) as link:
            for partition, hog in itertools.product(range(40), hogs):
                groups.ask(link, groups.commit(hog, "ballast", [(partition, 0, "m" * 1000 * bool(partition))]))
        wire.create_topic(broker.kafka, "wide", 3000)
        consumer.subscribe([topic.name, "wide"])
        wait_until(lambda: has(1) and "has no room for new topics" in json.dumps(cluster.status()), "its former partition", 60)
        topic.write(1)
        wait_until(lambda: (it := consumer.poll(0.1)) is not None and not it.error(), "the record", 60)

        admin = topic.admin()
        admin.delete_topics(["ballast"])["ballast"].result()
        weir("topic", "purge", "ballast", f"--dir={cluster.dir}")
        wait_until(lambda: has(3001), "the new topic", 60)
