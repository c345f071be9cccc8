"""Offsets are dense but for the holes that a disaster leaves and names (tests/PROMISES.md, A3 and L5)."""

import raw_kafka as kafka
from cluster import wait_until
from test_restore_from_a_copy import SETTINGS, restore_without
from traffic import Topic


def test_the_records_that_a_restore_from_a_copy_keeps_are_dense_but_for_the_holes_that_it_names(start_cluster):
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
