"""One connection that sips at many sealed partitions must not stop everybody else's reads of history."""

import threading
import time

from cluster import SMALL_LOG
from kits import record_requests as wire

# A few more extents of 1 MB than the default `cold.memory` has room for. They are zeros, and take little disk.
PARTITIONS = 560
WATCHED_FOR = 40


def test_one_slow_reader_does_not_keep_all_of_cold_memory(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "theirs", PARTITIONS)
    wire.create_topic(address, "ours", 2)
    writer = wire.Connection(address)
    small, large = wire.batch(wire.record(b"a scan")), wire.batch(wire.record(bytes(1_000_000)))
    for partition in [("theirs", index) for index in range(PARTITIONS)] + [("ours", 0), ("ours", 1)]:
        writer.send_produce([(*partition, small), (*partition, large)])
        assert not any(result.error for result in writer.receive_produce())
    cluster.wait_sealed()
    time.sleep(2)  # What was sealed leaves the leader's memory.

    def seconds_to_read(partition):
        reader, began = wire.Connection(address), time.monotonic()
        while time.monotonic() - began < WATCHED_FOR:
            if reader.fetch("ours", partition, 0, wait=500).records:
                return time.monotonic() - began

    assert seconds_to_read(0) is not None, "the test itself has not worked"

    # It takes the small first batch of each extent, and asks for that again every two seconds.
    sipper, held, asked_at = wire.Connection(address), [], time.monotonic()

    def ask_again():
        nonlocal asked_at
        if time.monotonic() - asked_at > 2:
            sipper.fetch_many([("theirs", index, 0, 100) for index in held], wait=0)
            asked_at = time.monotonic()

    for index in range(PARTITIONS):
        if not sipper.fetch("theirs", index, 0, most=100, wait=3000).records:
            break
        held.append(index)
        ask_again()

    stop = threading.Event()

    def keep_asking():
        while not stop.wait(0.1):
            ask_again()

    thread = threading.Thread(target=keep_asking)
    thread.start()
    try:
        took = seconds_to_read(1)
    finally:
        stop.set()
        thread.join()
    print(f"it held {len(held)} extents; once it had gone, the read took {seconds_to_read(1)} s")
    assert took is not None, f"another consumer got nothing from the bucket in {WATCHED_FOR} s"
