"""An object that a copy of the bucket lacks costs only its own records (docs/operations.md, Backups)."""

import time

import pytest

import raw_kafka as kafka
from cluster import wait_until, weir
from test_restore_from_a_copy import SETTINGS, new_producer, restore_without
from traffic import Topic


def test_clients_step_over_a_batch_that_is_missing_and_only_its_retry_is_stored(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    producer = wait_until(lambda: new_producer(broker), "a producer id")
    records = [kafka.record(topic.value_of(number, topic.record_size)) for number in range(3)]
    batches = [kafka.batch(record, sequence=(*producer, number)) for number, record in enumerate(records)]
    objects, times = [], []
    for number, batch in enumerate(batches):
        before = set(cluster.bucket.files())
        wait_until(lambda batch=batch: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
        objects.append(set(cluster.bucket.files()) - before)
        times.append(time.time())

    assert restore_without(cluster, lambda: objects[1]) < times[0]
    assert topic.bounds(0) == (0, 3)
    assert topic.read() == {0: {0: 0, 2: 2}}
    assert cluster.verify()["skipped"] == [{"topic": topic.name, "partition": 0, "first_offset": 1, "last_offset": 1}]

    weir("resume", f"--admin={broker.admin}")
    for batch in (batches[0], batches[2], batches[1]):
        wait_until(lambda batch=batch: kafka.produce(broker, topic.name, 0, batch) == 0, "its retry to be taken")
    assert list(topic.read()[0].values()) == [0, 2, 1], "only the batch that was missing is stored again"


@pytest.mark.parametrize("lacks_checkpoints", [False, True])
def test_a_producer_that_retries_in_order_has_no_batch_that_was_kept_stored_twice(start_cluster, lacks_checkpoints):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    producer = wait_until(lambda: new_producer(broker), "a producer id")

    def send(number):
        batch = kafka.batch(kafka.record(topic.value_of(number, topic.record_size)), sequence=(*producer, number))
        wait_until(lambda: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")

    objects = []
    for number in range(6):
        before = set(cluster.bucket.files())
        send(number)
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
        objects.append(set(cluster.bucket.files()) - before)

    late = objects[1] | objects[3] | objects[4]
    restore_without(cluster, lambda: [*late, *cluster.bucket.files("*.checkpoint")] if lacks_checkpoints else late)
    weir("resume", f"--admin={broker.admin}")
    for number in [*range(1, 6), *range(1, 8)]:
        send(number)
    assert list(topic.read()[0].values()) == [0, 2, 5, 1, 3, 4, 6, 7]


@pytest.mark.parametrize("lacks_checkpoints", [False, True])
def test_no_retry_is_acknowledged_ahead_of_that_of_a_lost_batch(start_cluster, lacks_checkpoints):
    """librdkafka would report the lost one as delivered too, and never send it again."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    producer = wait_until(lambda: new_producer(broker), "a producer id")

    def is_taken(number):
        batch = kafka.batch(kafka.record(topic.value_of(number, topic.record_size)), sequence=(*producer, number))
        return kafka.produce(broker, topic.name, 0, batch) == 0

    objects = []
    for number in range(5):
        before = set(cluster.bucket.files())
        wait_until(lambda number=number: is_taken(number), "the batch to be taken")
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
        objects.append(set(cluster.bucket.files()) - before)

    late = objects[1] | objects[3]
    restore_without(cluster, lambda: [*late, *cluster.bucket.files("*.checkpoint")] if lacks_checkpoints else late)
    weir("resume", f"--admin={broker.admin}")
    in_flight = list(range(6))

    def all_are_acknowledged():
        newest = max(filter(is_taken, in_flight), default=-1)
        in_flight[:] = [number for number in in_flight if number > newest]
        return not in_flight

    wait_until(all_are_acknowledged, "the retries to be taken")
    assert list(topic.read()[0].values()) == [0, 2, 4, 1, 3, 5]
