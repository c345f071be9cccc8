"""With a full log, "reads, elections and sealing carry on", also without the bucket."""

import time

import pytest

from kits.operating import comes_true, operate
from traffic import Topic


@pytest.mark.parametrize("repair_after", ["3s"])
def test_a_repair_costs_no_shard_its_leader_while_the_logs_are_full(start_cluster, repair_after):
    settings = {"log.capacity": "128MiB", "repair.after": repair_after}
    cluster = start_cluster(brokers=4, settings=settings)
    first, topic = cluster.brokers[0], Topic(cluster, partitions=4)
    topic.write(4)

    cluster.bucket.kill()
    producer = topic.producer()
    while min(shard["fullness"] for shard in first.status()["shards"]) < 0.85:
        if len(producer) < 3000:
            topic.send(producer, 1000)
        producer.poll(0.02)
    time.sleep(3)

    # Every shard keeps two of its three replicas.
    cluster.brokers[3].kill()
    time.sleep(20)
    are_led = lambda: all(shard["leader"] is not None for shard in first.status()["shards"])
    assert comes_true(are_led, 30), operate(first, "status")

    cluster.bucket.restart()
    topic.settle(producer)
    topic.check()
    is_repaired = lambda: all(3 not in shard["members"] for shard in first.status()["shards"])
    assert comes_true(is_repaired, 60), operate(first, "status")
