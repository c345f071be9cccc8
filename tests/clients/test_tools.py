"""Apache Kafka's own command-line tools work unchanged."""

import json
import re

import pytest

from cluster import wait_until, weir
from stock import LIBRDKAFKA
from topic import PARTITIONS, Topic, check_read_once, tool


def get_offsets(topic, time):
    printed = tool(topic, f"get-offsets --topic TOPIC --time {time}")
    return {int(p): int(o) for p, o in re.findall(rf"^{topic.name}:(\d+):(\d+)$", printed, re.M)}


def ends(stored):
    return {record.partition: record.offset + 1 for record in stored}


def consume_and_leave(topic, stored):
    consumer = topic.start(LIBRDKAFKA, "consume")
    check_read_once(stored, consumer)
    consumer.finish()
    topic.wait_committed(stored)


def test_topics_creates_lists_describes_grows_and_deletes(absent_topic):
    topic = absent_topic
    create = "topics --create --topic TOPIC --partitions 2 --config retention.ms=86400000"
    tool(topic, create)
    topic.wait_for_partitions(2)
    assert "already exists" in tool(topic, create, succeeds=False)
    assert topic.name in tool(topic, "topics --list").split()

    tool(topic, "topics --alter --topic TOPIC --partitions 5")
    topic.wait_for_partitions(5)
    tool(topic, "topics --alter --topic TOPIC --partitions 3", succeeds=False)
    described = tool(topic, "topics --describe --topic TOPIC")
    assert re.search(r"PartitionCount: 5\s+ReplicationFactor: 3.*retention.ms=86400000", described)
    assert len(re.findall(r"Leader: \d\s+Replicas: \d,\d,\d\s+Isr: \d", described)) == 5
    assert len(ends(topic.produce(LIBRDKAFKA))) == 5

    tool(topic, "topics --delete --topic TOPIC")
    topic.wait_for_partitions(0)
    assert "does not exist" in tool(topic, "topics --describe --topic TOPIC", succeeds=False)


def test_configs_sets_describes_and_removes(topic):
    def described():
        return re.findall(r"^\s+(\S+=\S+) sensitive", tool(topic, "configs --topic TOPIC --describe"), re.M)

    tool(topic, "configs --topic TOPIC --alter --add-config retention.ms=86400000,retention.bytes=999999")
    wait_until(lambda: {"retention.bytes=999999", "retention.ms=86400000"} <= set(described()), "both")
    tool(topic, "configs --topic TOPIC --alter --delete-config retention.bytes")
    wait_until(lambda: "retention.bytes=999999" not in described(), "the default")
    everything = tool(topic, "configs --topic TOPIC --describe --all")
    assert "retention.ms=86400000" in everything and "cleanup.policy=delete" in everything


@pytest.mark.weir_only
def test_log_dirs_gives_the_size_of_what_was_written(topic):
    topic.produce(LIBRDKAFKA)
    written = sum(len(record["value"].encode()) for record in topic.given.values())

    def sizes_of_copies():
        said = re.search(r"^\{.*", tool(topic, "log-dirs --describe --topic-list TOPIC"), re.MULTILINE)[0]
        return [sum(it["size"] for it in broker["logDirs"][0]["partitions"]) for broker in json.loads(said)["brokers"]]

    wait_until(lambda: all(written < size < 2 * written for size in sizes_of_copies()), "the sizes")


@pytest.mark.weir_only
def test_tools_are_told_why_a_deadline_for_compaction_is_refused(start_cluster):
    topic = Topic(start_cluster("--set=tuning.newest_version=6", brokers=1, shards=1).bootstrap).create()
    for line in (
        "topics --create --topic TOPIC-compact --config cleanup.policy=compact --config max.compaction.lag.ms=1000",
        "configs --topic TOPIC --alter --add-config cleanup.policy=compact,max.compaction.lag.ms=1000",
    ):
        assert "until `weir upgrade finish`" in tool(topic, line, succeeds=False)


@pytest.mark.weir_only
def test_transactions_are_off_by_default_only_until_the_upgrade_is_finished(start_cluster):
    cluster = start_cluster("--set=tuning.newest_version=6", brokers=1, shards=1)
    (broker,) = cluster.brokers
    broker.kill()
    broker.command.append("--set=tuning.newest_version=7")
    broker.restart()
    cluster.wait_in_sync()
    line = "producer-perf --topic TOPIC --num-records 1 --record-size 1 --throughput -1 --transactional-id t"
    with Topic(cluster.bootstrap).create() as topic:
        assert "transactions are off at this broker" in tool(topic, line, succeeds=False)
        weir("upgrade", "finish", f"--admin={broker.admin}")
        assert "1 records sent" in tool(topic, line)


@pytest.mark.parametrize("assignor, kind", [(None, "Classic"), ("uniform", "Consumer")])
def test_consumer_groups_lists_describes_with_lag_and_deletes(topic, assignor, kind):
    read = topic.produce(LIBRDKAFKA)
    member = topic.start(LIBRDKAFKA, "consume", assignor=assignor)
    topic.wait_committed(read)
    # The tool asks each broker for its own groups, so it misses one whose coordinator changes meanwhile.
    is_listed = lambda: re.search(rf"{topic.group}\s+{kind}\s+Stable", tool(topic, f"consumer-groups --list --state --type {kind}"))
    epochs = topic.observer.epochs(topic.name)
    assert is_listed() or (topic.observer.epochs(topic.name) != epochs and is_listed())
    in_use = tool(topic, "consumer-groups --delete-offsets --group GROUP --topic TOPIC", succeeds=None)
    assert "actively subscribed" in in_use
    members = tool(topic, "consumer-groups --describe --group GROUP --members")
    assert re.search(rf"/127.0.0.1\s+rdkafka\s+{PARTITIONS}", members)
    assert "not empty" in tool(topic, "consumer-groups --delete --group GROUP", succeeds=None)
    member.finish()

    written = ends(topic.produce(LIBRDKAFKA))
    described = tool(topic, "consumer-groups --describe --group GROUP")
    rows = re.findall(rf" {topic.name} +(\d+) +(\d+) +(\d+) +(\d+) ", described)
    lags = [(p, offset, written[p], written[p] - offset) for p, offset in ends(read).items()]
    assert sorted(tuple(map(int, row)) for row in rows) == lags

    tool(topic, "consumer-groups --delete --group GROUP")
    assert topic.group not in tool(topic, "consumer-groups --list").split()
    assert topic.committed() == {}


def test_consumer_groups_skips_ahead_and_replays_by_deleting_offsets(topic):
    consume_and_leave(topic, topic.produce(LIBRDKAFKA))
    stored = topic.produce(LIBRDKAFKA)
    tool(topic, "consumer-groups --reset-offsets --group GROUP --topic TOPIC --to-latest --execute")
    assert topic.committed() == ends(stored)
    tool(topic, "consumer-groups --delete-offsets --group GROUP --topic TOPIC")
    assert topic.committed() == {}
    consume_and_leave(topic, stored)


@pytest.mark.weir_only
def test_consumer_groups_cannot_move_an_offset_backward(topic):
    stored = topic.produce(LIBRDKAFKA)
    consume_and_leave(topic, stored)
    rewind = "consumer-groups --reset-offsets --group GROUP --topic TOPIC --to-earliest --execute"
    assert "PolicyViolation" in tool(topic, rewind, succeeds=None)  # It exits with 0 regardless.
    assert topic.committed() == ends(stored)


def check_get_offsets(topic, stored):
    assert get_offsets(topic, "earliest") == dict.fromkeys(range(PARTITIONS), 0)
    assert get_offsets(topic, "latest") == ends(stored)
    by_time = sorted(stored, key=lambda record: record.timestamp)
    assert get_offsets(topic, "max-timestamp") == {r.partition: r.offset for r in by_time}
    middle = by_time[len(by_time) // 2].timestamp
    firsts = {r.partition: r.offset for r in reversed(stored) if r.timestamp >= middle}
    assert get_offsets(topic, middle) == firsts
    assert get_offsets(topic, by_time[-1].timestamp + 1) == {}


def test_get_offsets_finds_ends_and_times(topic):
    check_get_offsets(topic, topic.produce(LIBRDKAFKA, rounds=3, codec="zstd"))


@pytest.mark.weir_only
def test_get_offsets_finds_ends_and_times_in_sealed_history(shared_cluster, topic):
    stored = topic.produce(LIBRDKAFKA, rounds=3, codec="zstd")
    shared_cluster.wait_sealed()
    check_get_offsets(topic, stored)


def test_delete_records_moves_the_start_of_a_partition(topic, tmp_path):
    def delete_before(offset):
        plan = {"version": 1, "partitions": [{"topic": topic.name, "partition": 0, "offset": offset}]}
        (tmp_path / "plan.json").write_text(json.dumps(plan))
        return tool(topic, f"delete-records --offset-json-file {tmp_path}/plan.json")

    stored = topic.produce(LIBRDKAFKA)
    assert "low_watermark: 7" in delete_before(7)
    assert "OffsetOutOfRange" in delete_before(1000)
    assert get_offsets(topic, "earliest")[0] == get_offsets(topic, 1)[0] == 7
    kept = [record for record in stored if record.partition != 0 or record.offset >= 7]
    check_read_once(kept, topic.start(LIBRDKAFKA, "consume"))


def test_the_console_consumer_reads_what_the_console_producer_wrote(topic):
    lines = [f"parcel {number}" for number in range(100)]
    tool(topic, "console-producer --topic TOPIC", stdin="\n".join(lines) + "\n")
    printed = tool(topic, "console-consumer --topic TOPIC --from-beginning --max-messages 100")
    assert sorted(re.findall(r"^parcel .*", printed, re.M)) == sorted(lines)


def test_the_performance_tools_move_every_record(topic):
    sent = tool(topic, "producer-perf --topic TOPIC --num-records 50000 --record-size 200 --throughput -1")
    assert "50000 records sent" in sent
    assert sum(get_offsets(topic, "latest").values()) == 50000
    read = tool(topic, "consumer-perf --topic TOPIC --num-records 50000 --timeout 120000")
    assert ", 50000, " in read
