"""However many topics a range has, and whatever their retention, it takes few requests to seal it."""

import pytest
from confluent_kafka.admin import NewTopic

from traffic import Topic

TOPICS, DAY_MS = 2000, 86_400_000


@pytest.mark.parametrize("retentions", [1, TOPICS])
def test_thousands_of_small_topics_do_not_take_a_put_each(start_cluster, retentions):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB", "seal.interval": "2s"})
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
    before = set(cluster.bucket.files())
    for topic in topics:
        producer.produce(topic.topic, b"scan", partition=0)
    scans.settle(producer)
    cluster.wait_sealed()
    assert len(set(cluster.bucket.files()) - before) < TOPICS / 2
    assert cluster.verify()["records"] == 2 * TOPICS
