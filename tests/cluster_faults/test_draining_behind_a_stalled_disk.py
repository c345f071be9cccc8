"""A stalled disk may cost time, but ends no broker (P8)."""

import os
import signal
import time

import pytest

import raw_kafka
from cluster import pause_all, wait_until
from kits.file_systems import FaultyDisks, acknowledged_at, forget_if_ended, holds_within, said_by
from traffic import Topic

MARKER = "Qz7-kV2_xJ9.mW4-hB8_tN5"


@pytest.mark.parametrize("tail", ["is replaced"])
def test_a_follower_that_drains_behind_a_stalled_disk_stays_up(start_cluster, tmp_path, monkeypatch, tail):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(shards=2, settings={"log.capacity": "16MiB", "seal.interval": "1h"})
    topic, backlog = Topic(cluster, partitions=1), Topic(cluster, "backlog", partitions=1)
    topic.write(10)
    is_used = lambda: [it["id"] for it in cluster.status()["shards"] if it["unsealed_bytes"]]
    (shard,) = wait_until(is_used, "the records to be counted")
    # The other shard's backlog leaves the logs little room that they own.
    cluster.bucket.set_faults(down=True)
    for _ in range(30):
        backlog.write(100, **{"batch.size": 10_000})
    assert len(is_used()) == 2
    time.sleep(5)
    cluster.wait_in_sync()
    old = cluster.leader(shard)
    others = [broker for broker in cluster.brokers if broker is not old]

    # The old leader alone writes an entry, which the next leader's first will replace.
    with raw_kafka.connect(old.kafka) as connection:
        pause_all(others)
        time.sleep(0.05)
        if tail == "is replaced":
            lost = raw_kafka.batch(raw_kafka.record(b"never committed"))
            connection.sendall(raw_kafka.produce_frame(topic.name, 0, lost))
        time.sleep(0.1)
        old.pause()
    for broker in others:
        broker.kill()
    for broker in others:
        broker.restart()

    def write(value):
        is_taken = lambda: any(acknowledged_at(it, topic.name, value) is not None for it in others)
        wait_until(is_taken, "a new leader")

    write(MARKER.encode())
    for _ in range(60):
        write(os.urandom(5000))
    new = cluster.leader(shard)

    # It is sent more than it has room for, its disk stalls in that write, and the new leader dies.
    hold, held = disks.switch("hold", old), disks.switch("held", old)
    hold.write_text(MARKER)
    old.resume()
    until = time.monotonic() + 30
    while not held.exists():
        assert time.monotonic() < until, "the write did not reach the disk"
        time.sleep(0.001)
    os.kill(new.pid, signal.SIGSTOP)
    new.kill()

    holds_within(10, lambda: not old.running())
    is_up = old.running()
    hold.unlink()
    forget_if_ended(old)
    said = said_by(cluster, old)
    assert "so this replica seals what it holds" in said, "it never began to drain"
    assert is_up, said[said.find("panicked") :][:130]
