"""docs/history.md: "Where records must be erased by a date, rely on `retention.ms` as it was set
when they were written"."""

import time

import pytest
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import wait_until
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "500ms", "tuning.chore_interval": "200ms"}


@pytest.mark.parametrize("larger", [8, 100], ids=["among ten topics", "among a hundred topics"])
def test_records_leave_the_bucket_by_their_own_retention(start_cluster, larger):
    erase_beside_a_neighbour(start_cluster, "-1", larger=larger)


def erase_beside_a_neighbour(start_cluster, neighbour_keeps, larger=8):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    names = [*(f"large-{number}" for number in range(larger)), "neighbour", "private"]
    *large, neighbour, private = (Topic(cluster, it, 1, config={"retention.ms": "8000"}) for it in names)
    producer = private.producer()
    for topic in [*large, neighbour, private]:
        producer.list_topics(topic.name)
    for topic in large:
        topic.send(producer, 10)
    neighbour.send(producer, 1)
    producer.produce(private.name, b"ERASE-ME", partition=0)
    private.settle(producer)
    cluster.wait_sealed()
    holders = lambda: [it.name for it in cluster.bucket.files() if b"ERASE-ME" in it.read_bytes()]
    assert holders()

    entry = ConfigEntry("retention.ms", neighbour_keeps, incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", neighbour.name, incremental_configs=[entry])
    admin = neighbour.admin()
    admin.incremental_alter_configs([resource])[resource].result()

    wait_until(lambda: private.bounds(0) == (1, 1), "the record to expire")
    time.sleep(10)
    assert not holders(), "this topic's retention was never changed"
