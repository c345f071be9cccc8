"""A van's retry is no duplicate on a shard that carries its ninth of the fleet. No broker fails, and every
setting that bears on it is the default, the client's too.

40,000 vans send 80,000 records a second, one to a request (workloads/fleet.toml). Keyed by parcel or not at
all, nearly each goes to a partition that has forgotten its van: 8,900 new pairs a second on each of nine shards.
"""

import itertools
import threading
import time

import pytest
from confluent_kafka import Producer
from kafka.record import MemoryRecords

from cluster import wait_until
from kits import record_requests as wire
from proxy import put_proxies_before

VANS, PARTITIONS, PAIRS_PER_S, BOUND = 40_000, 444, 8_900, 500_000


@pytest.mark.weir_only
def test_a_retry_after_one_lost_answer_is_stored_once_at_the_fleets_scale(start_cluster):
    # The smallest log that leaves `tuning.max_producers` at its default.
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "2GiB"})
    (broker,) = cluster.brokers
    wire.create_topic(broker.kafka, "scans", PARTITIONS)
    (proxy,) = put_proxies_before(cluster).values()
    connection, rounds, record = wire.Connection(broker.kafka), itertools.count(), wire.record(b"a scan")

    def send_a_round():
        """One more van has written to every partition."""
        batch = wire.batch(record, sequence=(10**9 + next(rounds) % VANS, 0, 0))
        connection.send_produce([("scans", partition, batch) for partition in range(PARTITIONS)])
        connection.receive_produce()

    for _ in range(BOUND // PARTITIONS):
        send_a_round()
    stop = threading.Event()

    def fleet():
        due = time.monotonic()
        while not stop.wait(max(0, (due := due + PARTITIONS / PAIRS_PER_S) - time.monotonic())):
            send_a_round()

    thread = threading.Thread(target=fleet)
    thread.start()
    try:
        van, outcomes = Producer({"bootstrap.servers": proxy.address, "enable.idempotence": True}), []
        # The van drives into a tunnel just as its answer is on the way.
        proxy.mutes = True
        van.produce("scans", b"our scan", partition=0, on_delivery=lambda *outcome: outcomes.append(outcome))
        wait_until(lambda: proxy.muted, "its answer to be lost")
        proxy.mutes, lost_at = False, time.monotonic()
        assert van.flush(100) == 0 and outcomes[0][0] is None
    finally:
        stop.set()
        thread.join()

    offsets, offset, end = [], 0, 1
    while offset < end:
        fetched = connection.fetch("scans", 0, offset, wait=500)
        end, batches = fetched.end, MemoryRecords(fetched.records)
        while (batch := batches.next_batch()) is not None:
            offsets += [it.offset for it in batch if it.value == b"our scan"]
            offset = batch.base_offset + 1
    print(f"the client retried after {time.monotonic() - lost_at:.0f} s, and was told offset {outcomes[0][1].offset()}")
    assert len(offsets) == 1, f"the record is stored at {offsets}"
