"""A topic that is created again begins above every offset that its name has had, so no consumer skips any of it (T7)."""

import contextlib
import os
import signal

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

from cluster import SMALL_LOG, wait_until, weir
from kits import any_request, record_requests, settling
from kits.late_commands import Operator
from kits.restores import HOLE, QUICK, lose_every_disk_and_restore
from stock import CLIENTS, KAFKAJS, LIBRDKAFKA, NEW_PROTOCOL_CLIENTS, each_client
from test_groups import replace
from topic import PARTITIONS, Topic, check_read_once, records_of

pytestmark = pytest.mark.weir_only


def commit_everywhere(topic, offset):
    for partition in range(PARTITIONS):
        assert any_request.commit(topic.bootstrap.split(",")[0], topic.group, topic.name, partition, offset) == 0


@each_client()
def test_a_group_that_has_committed_its_old_positions_reads_all_of_the_new_topic(topic, client):
    """Most clients would go to the end if they were told that such a position is out of range."""
    topic.produce(LIBRDKAFKA)
    replace(topic)
    stored = topic.produce(LIBRDKAFKA, count=400)
    commit_everywhere(topic, 7)
    check_read_once(stored, topic.start(client, "consume", default_reset=True))
    topic.wait_committed(stored)


def members(assignor, clients):
    return [pytest.param(it, assignor, id=f"{it.name}-{assignor or 'classic'}") for it in clients if it.has("recreated_topics")]


def running_member(topic, client, assignor, **job):
    """On its own `auto.offset.reset`, it has read and committed all of the old topic."""
    old = topic.produce(LIBRDKAFKA)
    commit_everywhere(topic, 0)
    member = topic.start(client, "consume", assignor=assignor, default_reset=True, **job)
    check_read_once(old, member)
    topic.wait_committed(old)
    return member, old


@pytest.fixture
def lone_topic(start_cluster):
    """KafkaJS joins again once for each broker that fails a fetch, and so fails its own commits. Java would create a missing topic."""
    with Topic(start_cluster(brokers=1, settings=SMALL_LOG | {"topics.auto_create": "false"}).bootstrap) as topic:
        yield topic.create()


def run_through_a_recreation(topic, client, assignor):
    """Returns what a member has read, and what was written."""
    member, old = running_member(topic, client, assignor)
    os.killpg(member.process.pid, signal.SIGSTOP)
    replace(topic)
    topic.produce(LIBRDKAFKA, count=400)
    os.killpg(member.process.pid, signal.SIGCONT)
    topic.wait_committed(topic.check_stored(LIBRDKAFKA))
    new = topic.produce(LIBRDKAFKA)
    topic.wait_committed(new)
    return sorted(records_of(member)), sorted(old + new)


@pytest.mark.parametrize("client, assignor", members(None, CLIENTS) + members("uniform", NEW_PROTOCOL_CLIENTS))
def test_a_member_that_runs_through_a_recreation_reads_each_record_once(request, client, assignor):
    topic = request.getfixturevalue("lone_topic" if client is KAFKAJS else "topic")
    read, written = run_through_a_recreation(topic, client, assignor)
    assert read == written


def test_kafkajs_skips_nothing_in_a_recreation_though_several_brokers_fail_its_fetches(topic):
    """It can repeat a batch, whose commit has crossed one of its own joins."""
    read, written = run_through_a_recreation(topic, KAFKAJS, None)
    assert sorted(set(read)) == written


@pytest.mark.parametrize("by_pattern", [False, True], ids=["name", "pattern"])
@pytest.mark.parametrize("client, assignor", members("uniform", NEW_PROTOCOL_CLIENTS))
def test_a_member_that_has_given_up_the_old_topic_begins_at_the_start_of_the_new(lone_topic, client, assignor, by_pattern):
    topic = lone_topic
    member, old = running_member(topic, client, assignor, pattern=f"^{topic.name}$" if by_pattern else None)
    topic.observer.admin.delete_topics([topic.name])[topic.name].result()
    wait_until(lambda: member.events("revoked"), "the member to give up the old topic")
    os.killpg(member.process.pid, signal.SIGSTOP)
    topic.given, topic.acks = {}, []
    new = topic.create().produce(LIBRDKAFKA, count=400)
    os.killpg(member.process.pid, signal.SIGCONT)
    check_read_once(old + new, member)


def test_a_consumer_that_assigns_itself_partitions_reads_all_of_the_new_topic(topic):
    def has_read(stored):
        read.update(it.key().decode() for it in consumer.consume(1000, 0.1) if not it.error())
        return {it.key for it in stored} <= read

    read = set()
    with contextlib.closing(Consumer({"bootstrap.servers": topic.bootstrap, "group.id": topic.group})) as consumer:
        old = topic.produce(LIBRDKAFKA)
        consumer.assign([TopicPartition(topic.name, it, 0) for it in range(PARTITIONS)])
        wait_until(lambda: has_read(old), "the old topic")
        replace(topic)
        new = topic.produce(LIBRDKAFKA, count=400)
        wait_until(lambda: has_read(new), "the new topic")


def starts(operator):
    return [it["start"] for it in operator.json("topic describe scans")["partitions"]]


def take_away(operator, line):
    """Over a slow or dead bucket, a change that is made may be answered with a timeout."""
    command = operator.begin(line)
    said = command.stdout.read()
    assert command.wait() == 0 or "may be in force" in said, said


def with_100_scans(cluster):
    operator = Operator(cluster.brokers[0])
    operator.run("topic create scans --partitions 1")
    operator.write("scans", 100)
    return operator


@pytest.mark.parametrize("latency_ms", [1, 2000])
def test_every_partition_begins_right_after_the_highest_end_that_its_name_has_had(start_cluster, latency_ms):
    cluster = start_cluster(settings=SMALL_LOG)
    operator = with_100_scans(cluster)
    cluster.bucket.set_faults(latency_ms={"p50": latency_ms, "p99": latency_ms})
    take_away(operator, "topic delete scans")
    take_away(operator, "topic purge scans")
    operator.run("topic create scans --partitions 2")
    operator.run("topic alter scans --partitions 3")
    assert starts(operator) == [100] * 3
    weir("produce", "scans", "--partition=2", f"--bootstrap={cluster.bootstrap}", input="a\nb\n")
    take_away(operator, "topic delete scans")
    operator.run("topic create scans --partitions 1")
    assert starts(operator) == [102]
    operator.write("scans", 1, "new")
    assert operator.read("scans") == ["new-0"]
    cluster.bucket.set_faults()
    cluster.wait_sealed()
    cluster.verify()


def test_one_setting_makes_it_begin_at_0_as_on_kafka(start_cluster):
    operator = with_100_scans(start_cluster(brokers=1, settings=SMALL_LOG | {"topics.reuse_offsets": "true"}))
    operator.run("topic delete scans")
    operator.run("topic create scans --partitions 1")
    assert starts(operator) == [0]


def test_a_restore_that_has_lost_the_deletion_too_reuses_no_offset_of_the_namesake(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator = with_100_scans(cluster)
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    take_away(operator, "topic delete scans")
    operator.run("topic create scans --partitions 2")
    assert starts(operator) == [100, 100]
    operator.write("scans", 50, "lost")
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    operator = Operator(cluster.brokers[0])
    operator.run("topic alter scans --partitions 2")
    assert all(it["end"] >= HOLE for it in operator.json("topic describe scans")["partitions"])
    assert operator.count("scans") == 100


@pytest.mark.parametrize("next_topic", ["create scans --partitions 1", "undelete scans"])
def test_a_restore_that_has_lost_a_namesake_reuses_none_of_its_offsets(start_cluster, next_topic):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator = with_100_scans(cluster)
    for line in "topic delete scans", "topic create scans --partitions 1", "topic delete scans":
        operator.run(line)
    operator.run("topic create later")
    operator.write("later", 1)
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    operator.run("topic create scans --partitions 1")
    operator.write("scans", 50, "lost")
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    operator = Operator(cluster.brokers[0])
    assert "scans" not in operator.topics()
    operator.run(f"topic {next_topic}")
    operator.write("scans", 1, "new")
    assert operator.json("topic describe scans")["partitions"][0]["end"] > 100 + HOLE
    assert operator.read("scans") == ["new-0"]


def test_a_topic_that_was_deleted_before_the_upgrade_is_not_followed_at_its_offsets(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"tuning.newest_version": "6"})
    operator = with_100_scans(cluster)
    for line in "topic delete scans", "topic create scans --partitions 1":
        operator.run(line)
    assert starts(operator) == [0]
    operator.run("topic delete scans")
    (broker,) = cluster.brokers
    broker.kill()
    broker.command.append("--set=tuning.newest_version=7")
    broker.restart()
    cluster.wait_in_sync()
    weir("upgrade", "finish", f"--dir={cluster.dir}")
    operator.run("topic create scans --partitions 1")
    assert starts(operator)[0] >= 100


def test_a_running_librdkafka_writes_to_a_topic_whose_namesake_came_back_under_another_name(start_cluster):
    def unwritten(seconds):
        left = {0, 1}
        for index in range(2):
            producer.produce("scans", "a scan", partition=index, on_delivery=lambda error, it: error or left.discard(it.partition()))
        producer.flush(seconds)
        producer.purge()
        return left

    cluster = start_cluster(settings=SMALL_LOG | {"topics.auto_create": "false"})
    # This leaves one shard with a higher term than the others.
    restarted = cluster.leader(0)
    restarted.kill(signal.SIGTERM)
    restarted.restart()
    settling.settle(cluster)
    record_requests.create_topic(cluster.bootstrap, "scans", 2)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    assert not unwritten(120)
    weir("topic", "delete", "scans", f"--dir={cluster.dir}")
    weir("topic", "undelete", "scans", "--as=old-scans", f"--dir={cluster.dir}")
    record_requests.create_topic(cluster.bootstrap, "scans", 2)
    assert not unwritten(20), "it cannot write to the new topic"
