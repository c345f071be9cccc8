"""A fetch that waits for `fetch.min.bytes` gives each partition's records from the offset that it asked for (P4)."""

import os
import time

from cluster import SMALL_LOG, wait_until
from kits.record_requests import Connection, batch, batches, create_topic, record

MIB = 1 << 20


def write(cluster, topic, count, size):
    def is_written():
        with Connection(cluster.leader().kafka) as connection:
            connection.send_produce([(topic, 0, batch(record(os.urandom(size)))) for _ in range(count)])
            return not any(it.error for it in connection.receive_produce())

    wait_until(is_written, "the records to be acknowledged")


def test_a_fetch_skips_no_sealed_record_when_another_partition_takes_its_room(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "3s"})
    for name in "live", "old":
        create_topic(cluster.bootstrap, name)
    for count in 90, 60:
        write(cluster, "old", count, 10_000)
        time.sleep(0.5)
        cluster.wait_sealed()
    time.sleep(2)
    cluster.bucket.set_faults(latency_ms={"p50": 1000, "p99": 1001})

    with Connection(cluster.leader().kafka) as connection:
        connection.send_fetch([("live", 0, 0, MIB), ("old", 0, 0, MIB)], wait=5000, min_bytes=MIB, max_bytes=MIB)
        time.sleep(1.6)  # The first range has come, and the second is on its way.
        write(cluster, "live", 1, 200_000)
        offsets = []

        def has_read_all():
            # A partition that has found no room is left out, and must then begin where it was.
            old = connection.receive_fetch()[2].get(("old", 0))
            offsets.extend(it.base for it in (batches(old.records) if old else []))
            assert offsets == list(range(len(offsets)))
            if len(offsets) < 150:
                connection.send_fetch([("live", 0, 1, MIB), ("old", 0, len(offsets), MIB)], wait=5000, min_bytes=MIB, max_bytes=MIB)
            return len(offsets) >= 150

        wait_until(has_read_all, "every sealed record")
