"""Nothing grows with a backlog unless it is counted, and nobody waits for the users who caused it.

Those that show a known issue need minutes and a quiet machine, so they run only with `--runxfail`.
"""

import contextlib
import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from kits import record_requests as wire

MIB = 1 << 20


def batch_of(value):
    return wire.batch(wire.record(value))


def write(cluster, parts, times):
    """A request that was refused in part is sent again whole."""
    while times:
        with contextlib.suppress(ConnectionError), wire.Connection(cluster.leader().kafka) as producer:
            while times:
                producer.send_produce(parts)
                if any(it.error for it in producer.receive_produce()):
                    break
                times -= 1


@contextlib.contextmanager
def running(count, work):
    """Each thread calls `work` with its number, and the event that ends it."""
    stop = threading.Event()
    with ThreadPoolExecutor(count) as threads:
        all_work = [threads.submit(work, number, stop) for number in range(count)]
        try:
            yield
        finally:
            stop.set()
    for it in all_work:
        it.result()


@pytest.mark.flood
def test_memory_does_not_grow_with_a_backlog_in_many_partitions(start_cluster):
    cluster = start_cluster(brokers=1, shards=3, settings={"memory": "256MiB", "log.capacity": "2GiB"})
    wire.create_topic(cluster.bootstrap, "vans", 10_000)
    cluster.bucket.set_faults(down=True)
    write(cluster, [("vans", it, batch_of(b"52.5200,13.4050")) for it in range(10_000)], times=1600)
    assert cluster.brokers[0].peak_memory() < 512 * MIB, "the broker is far beyond its memory"


@pytest.mark.xfail(strict=False, run=False, raises=pytest.RaisesExc(AssertionError, match="a container would kill it"))
def test_a_small_broker_drains_a_backlog_of_a_hundred_thousand_partitions_within_its_container(start_cluster):
    cluster = start_cluster(brokers=1, shards=3, settings={"memory": "384MiB", "log.capacity": "2GiB"})
    topics = [f"vans-{it}" for it in range(10)]
    for topic in topics:
        wire.create_topic(cluster.bootstrap, topic, 10_000)
    cluster.bucket.set_faults(down=True)
    for topic in topics * 16:
        write(cluster, [(topic, it, batch_of(b"52.5200,13.4050")) for it in range(10_000)], times=1)
    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert cluster.brokers[0].peak_memory() < 512 * MIB, "a container would kill it"


@pytest.mark.flood
def test_a_look_up_of_quiet_partitions_behind_a_backlog_deposes_nobody(start_cluster):
    def term():
        return max(it["shards"][0]["term"] or 0 for it in cluster.statuses())

    # Small ranges make as many of them as a large log holds.
    settings = {"seal.size": MIB, "seal.interval": "2s", "log.capacity": "1GiB", "log.compress": "true", "memory": "2GiB"}
    cluster = start_cluster(shards=1, settings=settings)
    for name, partitions in ("busy", 450), ("quiet", 2000):
        wire.create_topic(cluster.bootstrap, name, partitions)
    cluster.bucket.set_faults(down=True)
    write(cluster, [("busy", it, batch_of(b"x" * (MIB // 450))) for it in range(450)], times=1500)
    before = term()
    for _ in range(5):
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        asked = {TopicPartition("quiet", it): OffsetSpec.latest() for it in range(2000)}
        for answer in admin.list_offsets(asked, request_timeout=10).values():
            answer.exception()
        time.sleep(2)
    assert term() < before + 2, "leaders were deposed"


def test_a_tiny_user_goes_before_many_who_each_send_a_hundred_times_as_much(start_cluster):
    def send_like_java(number, stop):
        """Each offers a third of a megabyte a second, with five requests in flight."""
        parts, sent = [("scans", number % 12, batch_of(os.urandom(16_000)))], 0
        with wire.Connection(address, client_id=f"service-{number}") as producer:
            while not stop.wait(0.05):
                producer.send_produce(parts)
                if (sent := sent + 1) >= 5:
                    producer.receive_produce()

    cluster = start_cluster(brokers=1, shards=1, settings={"memory": "1GiB", "log.capacity": "256MiB"})
    address, waits = cluster.brokers[0].kafka, []
    wire.create_topic(address, "scans", 12)
    cluster.bucket.set_faults(put_mb_per_s=5)
    with running(60, send_like_java), wire.Connection(address, source="127.0.0.9", client_id="tiny") as tiny:
        cluster.wait_for_all(lambda seen: (seen["shards"][0]["unsealed_bytes"] or 0) > 130e6, "the log to fill")
        time.sleep(10)
        for _ in range(20):
            began = time.monotonic()
            tiny.produce("scans", 0, batch_of(b"x" * 200))
            waits.append(time.monotonic() - began)
            time.sleep(0.1)
    assert statistics.median(waits) < 0.2, "it waits as long as they do"
