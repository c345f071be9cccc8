"""Libraries manage topics, and are told at once of the settings that Weir will not honour."""

import contextlib
import re

import pytest
from confluent_kafka import KafkaError, KafkaException, Producer
from confluent_kafka.admin import ConfigResource, NewTopic

import raw_kafka
from cluster import wait_until
from stock import CLIENTS, LIBRDKAFKA, each_client
from topic import PARTITIONS, Topic, check_read_once


@each_client(able_to="admin")
def test_a_topic_deleted_and_created_again_is_a_new_topic(absent_topic, client):
    topic = absent_topic
    for count in 100, 40:
        topic.start(client, "create", partitions=PARTITIONS).finish()
        topic.wait_for_partitions(PARTITIONS)
        # The second time, neither the old records nor the group's old offsets may show.
        stored = topic.produce(client, count=count)
        consumer = topic.start(client, "consume")
        check_read_once(stored, consumer)
        consumer.finish()
        topic.wait_committed(stored)

        topic.start(client, "delete").finish()
        topic.wait_for_partitions(0)
        topic.given.clear()
        topic.acks.clear()


def test_a_topic_that_one_request_describes_twice_is_not_created(absent_topic):
    name, observer = absent_topic.name, absent_topic.observer
    refusal = observer.admin.create_topics([NewTopic(name, 1), NewTopic(name, 2)])[name].exception()
    assert refusal.args[0].code() == KafkaError.INVALID_REQUEST
    assert not observer.leaders(name)


def test_a_development_cluster_creates_a_topic_on_first_use(absent_topic):
    assert absent_topic.produce(LIBRDKAFKA)


@pytest.mark.weir_only
@pytest.mark.parametrize(
    "name, value",
    [
        ("min.insync.replicas", "3"),
        ("compression.type", "brotli"),
        ("segment.bytes", "1"),
        ("unclean.leader.election.enable", "true"),
    ],
)
def test_a_setting_that_would_not_be_honoured_is_refused_by_name(absent_topic, name, value):
    with pytest.raises(KafkaException) as refusal:
        absent_topic.create(**{name: value})
    assert refusal.value.args[0].code() == KafkaError.INVALID_CONFIG
    assert name in refusal.value.args[0].str()
    assert not absent_topic.observer.leaders(absent_topic.name)


def deliver(topic, value):
    """Sends one record that claims to be from 1970. Returns the error and the delivered record."""
    reports = []
    producer = Producer({"bootstrap.servers": topic.bootstrap})
    fields = {"key": "k", "headers": {"origin": "test"}, "timestamp": 1}
    producer.produce(topic.name, value, on_delivery=lambda *report: reports.append(report), **fields)
    producer.flush()
    return reports[0]


def test_a_batch_over_max_message_bytes_is_refused(absent_topic):
    # Retention could otherwise take a record from 1970 before it is read back.
    topic = absent_topic.create(**{"max.message.bytes": "2000", "retention.ms": "-1"})
    assert deliver(topic, "x" * 3000)[0].code() == KafkaError.MSG_SIZE_TOO_LARGE
    assert deliver(topic, "x" * 1000)[0] is None
    assert [len(record.value) for record in topic.observer.stored(topic.name)[0]] == [1000]


def test_a_compacted_topic_refuses_a_record_without_a_key(absent_topic):
    topic, errors = absent_topic.create(**{"cleanup.policy": "compact"}), []
    producer = Producer({"bootstrap.servers": topic.bootstrap})
    for key in [None, "", "k"]:
        producer.produce(topic.name, "v", key, partition=0, on_delivery=lambda e, _: errors.append(e and e.code()))
        producer.flush()
    assert errors == [KafkaError.INVALID_RECORD, None, None]


@pytest.mark.weir_only
def test_every_broker_knows_a_topic_once_its_creation_is_answered(absent_topic):
    addresses, admin = absent_topic.bootstrap.split(","), absent_topic.observer.admin
    for number in range(20):
        name = f"{absent_topic.name}-{number}"
        admin.create_topics([NewTopic(name, 1)])[name].result()
        for address in addresses:
            with raw_kafka.connect(address) as connection, connection.makefile("rb") as answers:
                # Metadata v0 for every topic, which creates none.
                connection.sendall(raw_kafka.frame(3, 0, bytes(4)))
                assert raw_kafka.string(name) in raw_kafka.receive(answers)


def test_log_append_time_replaces_the_producers_time(absent_topic):
    topic = absent_topic.create(**{"message.timestamp.type": "LogAppendTime"})
    _, delivered = deliver(topic, "x")
    [record], _ = topic.observer.stored(topic.name)
    assert record.timestamp > topic.epoch
    assert record.timestamp == delivered.timestamp()[1]


@pytest.mark.filterwarnings("ignore:alter_configs")
def test_the_older_way_to_alter_settings_replaces_them_all(absent_topic):
    topic = absent_topic.create(**{"retention.bytes": "1000000"})
    admin = topic.observer.admin
    resource = ConfigResource("topic", topic.name, set_config={"retention.ms": "86400000"})
    admin.alter_configs([resource])[resource].result()

    def retention():
        settings = admin.describe_configs([resource])[resource].result()
        return settings["retention.ms"].value, settings["retention.bytes"].value

    wait_until(lambda: retention() == ("86400000", "-1"), "the new settings")


# For each mode, what the error must say, and the clients that have a call for it.
LEFT_OUT = {
    "transact": ("transaction", "java confluent-kafka kafka-python aiokafka franz-go sarama kafka-go kafkajs"),
    "share": ("share.?group", "java confluent-kafka franz-go"),
    "reassign": ("reassign", "java kafka-python sarama kafka-go kafkajs"),
    "elect": ("elect", "java confluent-kafka kafka-python sarama kafka-go"),
    "old_format": ("message.?format", "kcat kafka-python franz-go sarama"),
    "old_fetch": ("message.?format", "sarama"),
}
CALLS_FOR_WHAT_IS_LEFT_OUT = [
    pytest.param(client, mode, words, id=f"{mode}-{client.name}")
    for mode, (words, names) in LEFT_OUT.items()
    for client in CLIENTS
    if client.name in names.split()
]


@pytest.mark.weir_only
@pytest.mark.parametrize("client, mode, words", CALLS_FOR_WHAT_IS_LEFT_OUT)
def test_what_is_left_out_is_refused_by_name(topic, start_cluster, tmp_path, client, mode, words):
    """What Weir leaves out reaches each client's user as an error that names it: no `EOF`, and no silence."""
    with contextlib.ExitStack() as stack, open(tmp_path / "said", "w") as said:
        if mode == "transact":
            cluster = start_cluster("--set=producers.transactions=false", brokers=1, shards=1)
            topic = stack.enter_context(Topic(cluster.bootstrap).create())
        assert topic.start(client, mode, stderr=said).exit_code() != 0
    # Lines of a stack trace are indented, and name the call whatever the error was.
    lines = (tmp_path / "said").read_text().lower().splitlines()
    print(said := "\n".join(line for line in lines if not line.startswith((" ", "\t"))))
    assert re.search(words, said)
    assert not re.search(r"timeout(?!_ms)|timed out|\beof\b|disconnect", said)
