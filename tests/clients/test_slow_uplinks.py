"""An idempotent librdkafka producer on a slow link loses nothing to a full log.

A partition lets a producer that it does not know begin at the lowest batch that it sees twice. A batch that is refused
for want of room is not seen, so the one behind it must be held back, however much later it comes. Were that one
stored, librdkafka would report the refused batch as delivered too.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import OFFSET_BEGINNING, KafkaError, TopicPartition

import raw_kafka as kafka
from kits.forgetting import FORGETFUL, forget_everybody
from kits.late_commands import within
from kits.settling import fill_log, restart_with
from relay import SlowUplink
from traffic import Topic

pytestmark = pytest.mark.weir_only

SETTINGS = {"log.capacity": "64MiB", "seal.interval": "1s"}


class Van:
    """A stock producer, with idempotence and otherwise its defaults."""

    def __init__(self, topic, number=0, **settings):
        self.topic, self.number, self.sent = topic, number, 0
        self.producer = topic.producer(**{"message.timeout.ms": 300_000} | settings)
        self.producer.list_topics(topic.name, timeout=30)
        self.delivered, self.failed = {}, []

    def send(self, size):
        key, self.sent = f"{self.number}/{self.sent}".encode(), self.sent + 1
        note = lambda error, message: self.failed.append(error) if error else self.delivered.update({key: message.offset()})
        self.producer.produce(self.topic.name, os.urandom(size), key, partition=0, on_delivery=note)

    def is_done(self):
        self.producer.poll(0)
        return len(self.producer) == 0


def stored_keys(topic):
    keys = []
    with topic.consumer(**{"enable.partition.eof": True}) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, OFFSET_BEGINNING)])
        while (message := consumer.poll(60)) and not message.error():
            keys += [message.key()] if message.key() else []
        assert message.error().code() == KafkaError._PARTITION_EOF
    return keys


def check_nothing_is_lost(topic, vans):
    assert within(120, lambda: all([van.is_done() for van in vans])), "some records got no answer"
    stored = stored_keys(topic)
    lost = {van.number: len(keys) for van in vans if (keys := van.delivered.keys() - set(stored))}
    delivered, failed = sum(len(van.delivered) for van in vans), [it for van in vans for it in van.failed]
    print(f"delivered {delivered}, failed {len(failed)} {failed[:1]}, stored {len(stored)}, lost by each van {lost}")
    assert not lost, f"{sum(lost.values())} of {delivered} records were reported as delivered, and are nowhere"
    assert not failed and len(stored) == delivered


@pytest.mark.parametrize("case", ["new_producer", "forgotten_producer"])
def test_a_batch_that_a_full_log_refused_is_not_overtaken(start_cluster, case):
    """The bucket is down. The log has room for the second batch, twice, and not for the first."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS | FORGETFUL)
    with SlowUplink(cluster.brokers[0].kafka) as link:
        restart_with(cluster, f"kafka.advertise={link.address}")
        topic, filler = Topic(cluster, partitions=1), Topic(cluster, "filler", partitions=1)
        van = Van(topic)
        if case in ["forgotten_producer", "control_known_producer"]:
            van.send(100)
            van.producer.flush(30)
        if case == "forgotten_producer":
            forget_everybody(cluster, topic.name)
        cluster.wait_sealed()
        cluster.bucket.set_faults(down=True)
        fill_log(cluster, filler.name, leaving=690_000)

        link.bytes_per_s = None if case == "control_quick_link" else 32_000
        van.send(760_000)
        time.sleep(1)
        van.send(290_000)
        within(20 if case == "control_quick_link" else 80, van.is_done)

        link.bytes_per_s = None
        cluster.bucket.set_faults()
        check_nothing_is_lost(topic, [van])


def test_a_refused_copy_of_a_stored_batch_holds_nothing_back(start_cluster):
    """The copy is from a connection that its producer has abandoned, so that batch never comes again."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, filler = Topic(cluster, partitions=1), Topic(cluster, "filler", partitions=1)
    first, second = (kafka.batch(kafka.record(os.urandom(size)), sequence=(7, 0, n)) for n, size in enumerate([760_000, 10]))
    assert kafka.produce(cluster.leader(), topic.name, 0, first) == 0
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    fill_log(cluster, filler.name, leaving=400_000)
    assert kafka.produce(cluster.leader(), topic.name, 0, first) == KafkaError.NOT_ENOUGH_REPLICAS

    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert within(20, lambda: kafka.produce(cluster.leader(), topic.name, 0, second) == 0), "it is still held back"


def test_a_batch_that_was_refused_with_a_copy_of_a_stored_one_still_holds_the_next_back(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, filler = Topic(cluster, partitions=1), Topic(cluster, "filler", partitions=1)
    sizes = enumerate([760_000, 760_000, 10])
    first, second, third = (kafka.batch(kafka.record(os.urandom(size)), sequence=(7, 0, n)) for n, size in sizes)
    leader = cluster.leader()

    def send(batch):
        return kafka.produce(leader, topic.name, 0, batch)

    assert send(first) == 0
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    fill_log(cluster, filler.name, leaving=400_000)
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(send, [first, second])) == [KafkaError.NOT_ENOUGH_REPLICAS] * 2
    assert send(third) == KafkaError.NOT_ENOUGH_REPLICAS

    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert within(20, lambda: send(second) == 0)
    assert send(third) == 0


def test_librdkafka_fails_a_batch_that_is_too_large_for_the_log_though_the_next_is_stored(start_cluster):
    cluster = start_cluster(brokers=1, shards=8, settings=SETTINGS)
    topic = Topic(cluster, partitions=1, config={"max.message.bytes": str(8 << 20)})
    van = Van(topic, **{"message.max.bytes": 8 << 20, "batch.num.messages": 1})
    for size in [8_000_000, 100, 100]:
        van.send(size)
    assert within(60, van.is_done)
    assert [it.code() for it in van.failed] == [KafkaError.MSG_SIZE_TOO_LARGE]
    assert stored_keys(topic) == list(van.delivered) == [b"0/1", b"0/2"]
