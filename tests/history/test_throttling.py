"""Sealing makes progress under any throttle, and sends no object twice."""

from cluster import wait_until
from traffic import Topic

SETTINGS = {"log.capacity": "256MiB", "seal.interval": "10s"}


def test_ranges_of_many_objects_are_sealed_through_a_tight_throttle(start_cluster):
    cluster = start_cluster(shards=3, settings=SETTINGS)
    topics = [Topic(cluster, f"topic-{n}", partitions=3) for n in range(40)]
    producer = topics[0].producer()
    cluster.bucket.set_faults(requests_per_s=8)
    for topic in topics:
        topic.send(producer, 30)
    topics[0].settle(producer)

    # Each shard's range is 41 objects. All three at once are far more than ten tries get through.
    cluster.wait_sealed()
    assert cluster.bucket.stats()["errors"] > 0, "nothing was throttled"
    cluster.bucket.set_faults()
    report = wait_until(cluster.verify, "the report")
    assert (report["records"], report["orphans"], report["pending"]) == (1200, 0, 0)
    assert cluster.bucket.stats()["put_bytes"] < 1.25 * 1200 * topics[0].record_size
