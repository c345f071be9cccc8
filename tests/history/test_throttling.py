"""Sealing makes progress under any throttle, and sends no object twice."""

import contextlib
import threading
import time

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


@contextlib.contextmanager
def steady_load(topics):
    """At most 50 records a second to each topic."""
    producer, stop = topics[0].producer(), threading.Event()

    def run():
        due = time.monotonic()
        while not stop.wait(max(0, due - time.monotonic())):
            for topic in topics:
                topic.send(producer, 6)
            producer.poll(0)
            due += 6 / 50

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_a_backlog_halves_when_the_bucket_has_three_tenths_of_its_requests_to_spare(start_cluster):
    """The promise is for 30 s and two minutes. This is that at half the scale."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "1GiB", "seal.size": "4MiB"})
    topics = [Topic(cluster, f"topic-{n}", partitions=3) for n in range(40)]
    load_bytes_per_s = len(topics) * 50 * topics[0].record_size

    def figures():
        unsealed = [shard["unsealed_bytes"] for shard in cluster.status()["shards"]]
        return None not in unsealed and unsealed

    def backlog():
        return sum(wait_until(figures, "every shard to have a leader", seconds=10))

    with steady_load(topics):
        before = cluster.bucket.stats()
        wait_until(lambda: cluster.bucket.stats()["put_bytes"] > 12 << 20, "some ranges")
        used = {name: count - before[name] for name, count in cluster.bucket.stats().items()}
        requests_per_byte = (used["puts"] + used["gets"] + used["lists"]) / used["put_bytes"]
        cluster.bucket.set_faults(down=True)
        time.sleep(15)
        cluster.bucket.set_faults(requests_per_s=1.3 * requests_per_byte * load_bytes_per_s)
        half, began = backlog() / 2, time.monotonic()
        while backlog() > half:
            assert time.monotonic() - began < 60, f"{backlog()} bytes are left of {2 * half}"
            time.sleep(0.5)
