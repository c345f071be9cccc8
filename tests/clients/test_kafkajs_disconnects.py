"""KafkaJS replaces its fetchers when a broker comes back, and must not be disconnected just then."""

import time

import pytest

from cluster import SMALL_LOG
from stock import KAFKAJS, LIBRDKAFKA
from topic import Topic, wait_to_read


@pytest.mark.weir_only
def test_a_kafkajs_consumer_exits_just_after_a_broker_has_come_back(start_cluster):
    def all_are_back(status):
        return all(shard["leader"] == shard["replicas"][0] for shard in status["shards"])

    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap).create() as topic:
        cluster.brokers[2].kill()
        stored = topic.produce(LIBRDKAFKA)
        consumer = topic.start(KAFKAJS, "consume")
        wait_to_read(stored, consumer)
        cluster.brokers[2].restart()
        cluster.wait_for_all(all_are_back, "each shard to be led by its preferred broker")
        time.sleep(0.5)  # Within the long poll of the fetcher whose partitions have stayed.
        consumer.finish()
        topic.wait_committed(stored)
