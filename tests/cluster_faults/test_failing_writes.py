"""A write that fails is never acknowledged. Its broker ends or waits, and comes back with all (P1, P8)."""

import contextlib
import errno
import fcntl
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import raw_kafka
from cluster import wait_until
from kits.file_systems import LOGS_ALONE, Drives, FaultyDisks, cluster_on, forget_if_ended, holds_within, run, said_by
from kits.late_commands import sleep_until
from traffic import Topic


def acknowledges_a_record(brokers):
    """Within two seconds. A broker that waits for space may not answer at all."""
    with ThreadPoolExecutor() as threads:
        request = raw_kafka.produce_frame("probed", 0, raw_kafka.batch(raw_kafka.record(b"a probe")))

        def probe(broker):
            with contextlib.suppress(OSError), raw_kafka.connect(broker.kafka) as connection:
                connection.settimeout(2)
                connection.sendall(request)
                answer = raw_kafka.receive(connection.makefile("rb"))
                return answer and raw_kafka.produce_error("probed", answer) == 0

        return any(list(threads.map(probe, brokers)))


def wait_until_all_have_ended(cluster):
    wait_until(lambda: not any(it.running() for it in cluster.brokers), "the brokers to end", 20)
    forget_if_ended(*cluster.brokers)


@pytest.mark.parametrize("fault", ["writes_fail", "no_space"])
def test_a_write_that_fails_is_not_acknowledged(start_cluster, tmp_path, monkeypatch, fault):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    Topic(cluster, "probed", partitions=1)
    wait_until(lambda: acknowledges_a_record([broker]), "a record")
    topic.write(100)
    switch, failed = disks.switch(fault, broker), disks.switch("failed", broker)
    switch.touch()
    assert not acknowledges_a_record([broker])
    wait_until(failed.exists, "a write to fail")
    if fault == "writes_fail":
        wait_until_all_have_ended(cluster)
        said = said_by(cluster, broker)
        assert "could not be made durable" in said and "panicked" not in said
        broker.restart()
    assert broker.running()
    switch.unlink()
    topic.write(100)
    topic.check()


def shut_down(disk):
    """As the kernel does to a file system in which it has found an error. It writes nothing more."""
    folder = os.open(disk.path, os.O_RDONLY)
    shutdown, without_flushing = 0x8004587D, 2
    fcntl.ioctl(folder, shutdown, struct.pack("I", without_flushing))
    os.close(folder)


FAILURES = {
    "writes fail": lambda drives, id: drives.fail(id, write=errno.EIO),
    "flushes fail": lambda drives, id: drives.fail(id, flush=errno.EIO),
    "a thin volume is full": lambda drives, id: drives.fail(id, write=errno.ENOSPC),
    "it is shut down": lambda drives, id: shut_down(drives.disks[id]),
    "it turns read-only": lambda drives, id: run("mount", "-o", "remount,abort", drives.disks[id].path),
}


def test_drives_that_fail_all_at_once_lose_nothing(tmp_path):
    settings = {"log.capacity": "96MiB", "seal.interval": "1s"}
    with (
        Drives(tmp_path, "ext4", 3) as drives,
        cluster_on(tmp_path, drives.disks, shards=2, settings=settings) as cluster,
    ):
        cluster.start()
        topic, _ = Topic(cluster, partitions=4), Topic(cluster, "probed", partitions=1)
        with topic.writing(per_second=1000, **{"batch.size": 50_000}):
            for name, fail in FAILURES.items():
                wait_until(lambda: acknowledges_a_record(cluster.brokers), "a record")
                for id in range(3):
                    fail(drives, id)
                failed_at = time.monotonic()
                assert not acknowledges_a_record(cluster.brokers), f"acknowledged while {name}"
                sleep_until(failed_at + 1)
                acknowledged = topic.count()
                # Brokers that have ended acknowledge nothing more.
                holds_within(4, lambda: not any(it.running() for it in cluster.brokers))
                assert topic.count() == acknowledged, f"records were acknowledged while {name}"
                # A write that lacks space may wait for some. Any other failure ends the broker.
                if name != "a thin volume is full":
                    wait_until_all_have_ended(cluster)
                forget_if_ended(*cluster.brokers)
                # The cache of a drive that has failed is lost. The machines stay up, and so do their marks.
                drives.cut(lambda: [broker.pid for broker in cluster.brokers if broker.pid])
                for id in range(3):
                    drives.fail(id)
                wait_until_all_have_ended(cluster)
                drives.power_on(name)
                for broker in cluster.brokers:
                    broker.restart()
                topic.wait_for_progress()
                cluster.wait_in_sync()
        cluster.wait_sealed()
        cluster.wait_for_all(lambda status: not status["troubles"], "every trouble to end")
        topic.check()
