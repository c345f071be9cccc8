"""A consumer with one busy partition and one that lags must get on in both.

Its fetches never wait, because the busy partition always has news. The control is the same consumer with a
lagging partition alone.
"""

import contextlib
import random
import threading
import time

import pytest
from kafka import KafkaConsumer, TopicPartition

from cluster import SMALL_LOG
from kits import record_requests as wire

NOISE = random.Random(0).randbytes(1 << 20)
WATCHED_FOR = 30
BUSY, LAGGING, CONTROL = range(3)


def write(connection, partitions, size):
    """One batch for each."""
    start = random.randrange(len(NOISE) - size)
    batch = wire.batch(wire.record(NOISE[start : start + size]))
    connection.send_produce([(*partition, batch) for partition in partitions])
    assert not any(result.error for result in connection.receive_produce())


@contextlib.contextmanager
def running(*jobs):
    stop = threading.Event()
    threads = [threading.Thread(target=job, args=[stop], daemon=True) for job in jobs]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        stop.set()
        [thread.join() for thread in threads]


def read(address, offsets):
    """A stock consumer, with its defaults. Returns how many records each partition gave."""
    consumer, until = KafkaConsumer(bootstrap_servers=address), time.monotonic() + WATCHED_FOR
    consumer.assign([TopicPartition("scans", partition) for partition in offsets])
    for partition, offset in offsets.items():
        consumer.seek(TopicPartition("scans", partition), offset)
    counts = dict.fromkeys(offsets, 0)
    while time.monotonic() < until:
        for partition, records in consumer.poll(200).items():
            counts[partition.partition] += len(records)
        time.sleep(0.02)  # It handles its records.
    consumer.close()
    return counts


def check_both_get_on(address, others):
    alone = {}

    def produce(stop):
        connection = wire.Connection(address)
        while not stop.wait(0.002):
            connection.produce("scans", BUSY, wire.batch(wire.record(b"a scan")))

    def control(stop):
        time.sleep(3)
        alone.update(read(address, {CONTROL: 0}))

    with running(produce, control, *others):
        time.sleep(3)
        end = wire.Connection(address).list_offset("scans", BUSY, -1).offset
        together = read(address, {BUSY: end, LAGGING: 0})

    busy, lagging, control = together[BUSY], together[LAGGING], alone[CONTROL]
    print(f"busy: {busy} records; lagging beside it: {lagging}; lagging by itself: {control}")
    assert busy > 0 and control >= 4, "the test itself has not worked"
    assert lagging >= control // 4, f"it got {lagging} records, and a consumer with no busy partition {control}"


@pytest.mark.parametrize("limit", ["a_slow_bucket", "cold.bandwidth"])
def test_a_sealed_partition_is_served_beside_a_busy_one_while_others_replay(start_cluster, limit):
    is_slow = limit == "a_slow_bucket"
    # With the slow bucket, every setting for cold reads is the default.
    settings = SMALL_LOG | {"seal.interval": "1s"} | ({} if is_slow else {"cold.bandwidth": "4MB"})
    replayers, rounds, size = (200, 25, 40_000) if is_slow else (8, 60, 600_000)
    cluster = start_cluster(brokers=1, shards=1, settings=settings)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "history", replayers)
    wire.create_topic(address, "scans", 3)
    connection = wire.Connection(address)
    for _ in range(rounds):
        write(connection, [("history", it) for it in range(replayers)] + [("scans", LAGGING), ("scans", CONTROL)], size)
        if is_slow:
            cluster.wait_sealed()  # So that each batch takes a GET.
    cluster.wait_sealed()
    time.sleep(2)  # What was sealed leaves the leader's memory.
    if is_slow:
        cluster.bucket.set_faults(latency_ms={"p50": 1900, "p99": 2000})

    def replay(partition):
        def run(stop):
            connection, offset = wire.Connection(address), 0
            while not stop.is_set():
                for batch in wire.batches(connection.fetch("history", partition, offset, wait=500).records):
                    offset = batch.base + batch.count

        return run

    check_both_get_on(address, map(replay, range(replayers)))
