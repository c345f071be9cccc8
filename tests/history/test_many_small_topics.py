"""However many topics a range has, and whatever their retention, it takes few requests to seal it."""

import time
from collections import Counter

import pytest
from confluent_kafka.admin import NewTopic

from traffic import Topic

TOPICS, DAY_MS, INTERVAL_S = 2000, 86_400_000, 2


@pytest.mark.parametrize("retentions", [1, TOPICS])
def test_thousands_of_small_topics_do_not_take_a_put_each(start_cluster, retentions):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB", "seal.interval": f"{INTERVAL_S}s"})
    scans = Topic(cluster, partitions=1)
    admin, producer = scans.admin(), scans.producer()
    topics = [NewTopic(f"retries-{n}", 1, config={"retention.ms": DAY_MS + n % retentions}) for n in range(TOPICS)]
    for created in admin.create_topics(topics, request_timeout=100).values():
        created.result()
    for topic in topics:
        producer.produce(topic.topic, b"scan", partition=0)
    scans.settle(producer)
    cluster.wait_sealed()

    # The second round is sent all at once, since the producer knows the topics by now.
    before, began = set(cluster.bucket.files()), time.monotonic()
    for topic in topics:
        producer.produce(topic.topic, b"scan", partition=0)
    scans.settle(producer)
    # The bound is for each range, and on a busy machine even this round outlasts one.
    ranges = 1 + (time.monotonic() - began) // INTERVAL_S
    cluster.wait_sealed()
    new = set(cluster.bucket.files()) - before
    assert len(new) < ranges * TOPICS / 2
    assert max(Counter(it.stem for it in new).values()) < TOPICS / 3
    assert cluster.verify()["records"] == 2 * TOPICS
