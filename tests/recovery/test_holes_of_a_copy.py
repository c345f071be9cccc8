"""An object that a copy of the bucket lacks costs only its own records (docs/operations.md, Backups)."""

import struct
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


def test_the_records_that_a_restore_from_a_copy_keeps_are_dense_but_for_the_holes_that_it_names(start_cluster):
    """Offsets are dense but for the holes that a disaster leaves and names (tests/PROMISES.md, A5 and L5)."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    objects = []
    for number in range(3):
        before = set(cluster.bucket.files())
        batch = kafka.batch(kafka.record(topic.value_of(number, topic.record_size)))
        wait_until(lambda batch=batch: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
        objects.append(set(cluster.bucket.files()) - before)

    restore_without(cluster, lambda: objects[1])
    assert list(topic.read()[0]) == [0, 2]
    assert cluster.verify()["skipped"] == [{"topic": topic.name, "partition": 0, "first_offset": 1, "last_offset": 1}]


def batch_from(seconds_ago, value, sequence):
    dated = int((time.time() - seconds_ago) * 1000)
    checked = struct.pack(">hiqqqhii", 0, 0, dated, dated, *sequence, 1) + kafka.record(value)
    return struct.pack(">q", 0) + kafka.sized(struct.pack(">ibI", -1, 2, kafka.crc32c(checked)) + checked)


def test_a_retry_is_stored_once_however_far_back_its_batch_lies_in_a_copy_with_no_checkpoint(start_cluster):
    """P3: "After a disaster, a retry of a batch that was kept gets its offset." Also if no checkpoint in the copy has it."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS | {"seal.interval": "20ms"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)

    def send(batch):
        wait_until(lambda: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")

    # A van that has been out of reach for an hour never hears the answer.
    late_scan = batch_from(3600, topic.value_of(0, topic.record_size), (7, 0, 0))
    send(late_scan)
    wait_until(lambda: cluster.verify()["records"] == 1, "its seal, in a range of its own")
    for number in range(1, 2000):
        send(batch_from(0, topic.value_of(number, topic.record_size), (8, 0, number - 1)))
        time.sleep(0.02)
        if len(cluster.bucket.files("*.data*")) > 70:
            break
    wait_until(lambda: cluster.verify()["records"] > number, "every record to be sealed")

    restore_without(cluster, lambda: cluster.bucket.files("*.checkpoint"))
    weir("resume", f"--admin={broker.admin}")
    send(late_scan)
    assert list(topic.read()[0].values()).count(0) == 1, "the retry was stored again"
