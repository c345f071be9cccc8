"""Offsets are dense but for a disaster's one wide hole (tests/PROMISES.md, A3 and L5)."""

import pytest

import raw_kafka as kafka
from cluster import wait_until
from test_restore_from_a_copy import SETTINGS, restore_without
from traffic import Topic


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="have a gap"),
    reason="the records after a missing object are kept at their offsets",
)
def test_the_records_that_a_restore_from_a_copy_keeps_have_dense_offsets(start_cluster):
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
    offsets = list(topic.read()[0])
    assert offsets == list(range(len(offsets))), f"the offsets {offsets} have a gap"
