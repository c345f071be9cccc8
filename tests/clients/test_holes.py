"""After a restore, every client reads up to the hole, waits in it, and goes on past it."""

import time

import pytest

from cluster import wait_until, weir
from stock import LIBRDKAFKA, each_client
from topic import Topic, check_read_once, records_of


def restore_and_resume(cluster):
    cluster.wait_sealed()
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)


@pytest.mark.weir_only
@each_client()
def test_a_consumer_crosses_the_hole_that_a_restore_leaves(start_cluster, client):
    cluster = start_cluster(settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap) as absent:
        topic = absent.create()
        sealed = topic.produce(LIBRDKAFKA)
        restore_and_resume(cluster)

        consumer = topic.start(client, "consume")
        check_read_once(sealed, consumer)
        time.sleep(2)  # So that it fetches with nothing after the hole.
        assert not topic.send(topic.start(LIBRDKAFKA, "produce"), topic.new_records(100))

        def keys():
            return sorted(record.key for record in records_of(consumer))

        wait_until(lambda: len(keys()) >= len(topic.given), "the records after the hole")
        assert keys() == sorted(topic.given)
        assert sum(record.offset >= 1 << 32 for record in records_of(consumer)) == 100
