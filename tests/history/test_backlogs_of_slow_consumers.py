"""A consumer that takes time over its records gets a backlog that lies only in the log.

It also has a busy partition, so its fetches never wait. The range that it asks for is read back, and makes way for
other readers' ranges before it returns.
"""

import contextlib
import os
import statistics
import struct
import threading
import time

import pytest
from kafka import KafkaConsumer, TopicPartition

import raw_kafka as kafka
from raw_groups import array, ask
from traffic import Topic

BUSY, LAGGING, OTHERS = range(3)
ROUNDS, WATCHED_FOR = 600, 30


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


def write(link, partition, size):
    answer = ask(link, kafka.produce_frame("scans", partition, kafka.batch(kafka.record(os.urandom(size)))))
    assert kafka.produce_error("scans", answer) == 0


def read(address, offsets):
    """A stock consumer that handles all it has fetched at once. Returns how many records each partition gave."""
    consumer, until = KafkaConsumer(bootstrap_servers=address, max_poll_records=10_000), time.monotonic() + WATCHED_FOR
    consumer.assign([TopicPartition("scans", partition) for partition in offsets])
    for partition, offset in offsets.items():
        consumer.seek(TopicPartition("scans", partition), offset)
    counts = dict.fromkeys(offsets, 0)
    while time.monotonic() < until:
        for partition, records in consumer.poll(1000).items():
            counts[partition.partition] += len(records)
        time.sleep(1.5)  # It handles its records.
    consumer.close()
    return counts


@contextlib.contextmanager
def a_backlog_that_others_read(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "1GiB", "memory": "128MiB"})
    address = cluster.brokers[0].kafka
    Topic(cluster, partitions=3)
    cluster.bucket.set_faults(down=True)
    with kafka.connect(address) as link:
        for _ in range(ROUNDS):
            write(link, LAGGING, 10_000)
            write(link, OTHERS, 500_000)

    def produce(stop):
        with kafka.connect(address) as link:
            while not stop.wait(0.001):
                write(link, BUSY, 100)

    def replay(offset):
        def run(stop, offset=offset):
            with kafka.connect(address) as link:
                while not stop.wait(0.05):
                    wanted = kafka.string("scans") + struct.pack(">iiqi", 1, OTHERS, offset % ROUNDS, 600_000)
                    answer = ask(link, kafka.frame(kafka.FETCH, 4, struct.pack(">iiiibi", -1, 500, 1, 1 << 20, 0, 1) + wanted))
                    offset += len(answer) > 1000

        return run

    with running(produce, *(replay(ROUNDS * it // 8) for it in range(8))):
        time.sleep(1)
        yield address


@pytest.mark.parametrize("busy", [True])
def test_a_slow_consumer_gets_a_backlog_that_is_read_back(start_cluster, busy):
    with a_backlog_that_others_read(start_cluster) as address:
        counts = read(address, ({BUSY: 0} if busy else {}) | {LAGGING: ROUNDS // 3})
    print(f"records from each partition: {counts}")
    assert not busy or counts[BUSY] > 0, "the test itself has not worked"
    assert counts[LAGGING] >= 100, f"it got {counts[LAGGING]} of the backlog's 400 records in {WATCHED_FOR} s"


def test_a_fetch_is_not_held_beyond_its_wait_for_a_backlog(start_cluster):
    with a_backlog_that_others_read(start_cluster) as address, kafka.connect(address) as alone, kafka.connect(address) as both:

        def seconds_for(link, offsets):
            wanted = kafka.string("scans") + array([struct.pack(">iqi", *it, 10_000) for it in offsets.items()])
            began = time.monotonic()
            ask(link, kafka.frame(kafka.FETCH, 4, struct.pack(">iiiibi", -1, 10, 1, 1 << 20, 0, 1) + wanted))
            return time.monotonic() - began

        def newest():
            """The offset of a record that is in memory."""
            answer = ask(alone, kafka.produce_frame("scans", BUSY, kafka.batch(kafka.record(b"new"))))
            return {BUSY: struct.unpack_from(">q", answer, 18 + len(kafka.string("scans")))[0]}

        excesses = []
        for _ in range(9):
            time.sleep(0.7)
            excesses.append(seconds_for(both, newest() | {LAGGING: ROUNDS // 3}) - seconds_for(alone, newest()))
    excess = statistics.median(excesses)
    assert excess < 0.03, f"a fetch that would wait 10 ms took {excess * 1000:.0f} ms more with the lagging partition than without"
