"""Nothing is acknowledged before a majority has synced it (P1), on the real write path.

A killed process keeps its page cache, so the other tests would pass without a single sync. Here the
brokers run on volatile_disk.c, which loses what was not synced, and can hold up one chosen write.
"""

import contextlib
import errno
import fcntl
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from confluent_kafka.admin import NewTopic

import raw_kafka
from cluster import wait_until, weir
from kits.file_systems import (
    LOGS_ALONE,
    Drives,
    FaultyDisks,
    acknowledged_at,
    cluster_on,
    forget_if_ended,
    run,
    said_by,
    troubles_of,
)
from kits.late_commands import sleep_until
from kits.old_disks import holds_within, reboot
from kits.topics import create
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LARGE_LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}
MARKER = "Qz7-kV2_xJ9.mW4-hB8_tN5"


class Disks:
    def __init__(self, folder):
        self.folder = folder

    def hold(self, brokers):
        """Their next write that has the marker in it will not return."""
        for broker in brokers:
            (self.folder / f"hold-{broker.pid}").write_text(MARKER)

    def are_holding(self, brokers):
        return all((self.folder / f"held-{broker.pid}").exists() for broker in brokers)

    def release(self):
        for hold in self.folder.glob("hold-*"):
            hold.unlink()


@pytest.fixture
def disks(tmp_path, monkeypatch):
    source, library = Path(__file__).with_name("volatile_disk.c"), tmp_path / "volatile_disk.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("VOLATILE_DISK", str(tmp_path))
    return Disks(tmp_path)


def produce(topic):
    producer, errors = topic.producer(), []
    producer.produce(topic.name, MARKER, partition=0, on_delivery=lambda e, _: errors.append(e))
    producer.flush(120)
    assert errors == [None]


def commit(topic):
    topic.commit(MARKER, 5)


def create_a_topic(topic):
    create(topic.admin(), NewTopic(MARKER, 1))


@pytest.mark.parametrize("change", [produce, commit, create_a_topic])
@pytest.mark.parametrize("held", ["the only disk", "both followers", "the leader and a follower"])
def test_nothing_is_acknowledged_before_a_majority_of_writes_has_returned(
    disks, start_cluster, held, change
):
    cluster = start_cluster(brokers=1 if held == "the only disk" else 3, shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_in_sync()
    status = cluster.status()
    log = status["catalog"] if change is create_a_topic else status["shards"][0]
    leader = cluster.brokers[log["leader"]]
    followers = [broker for broker in cluster.brokers if broker is not leader]
    majority = followers if held == "both followers" else [leader, *followers[:1]]

    disks.hold(majority)
    with ThreadPoolExecutor() as threads:
        try:
            answer = threads.submit(change, topic)
            wait_until(lambda: disks.are_holding(majority), "the write to reach the disks")
            assert not wait([answer], timeout=2).done, f"it was answered: {answer.result()}"
        finally:
            disks.release()
        answer.result()


def test_a_busy_broker_whose_disk_stalls_goes_on_answering(disks, start_cluster):
    """Whichever of its threads is making the write: that depends on how quick the disk has been."""
    cluster = start_cluster(brokers=3, shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    cluster.wait_in_sync()
    with topic.writing(per_second=100):
        disks.hold([stalled := cluster.leader()])
        try:
            produce(Topic(cluster, "marked", partitions=1))
            wait_until(lambda: disks.are_holding([stalled]), "the write to reach the disk")
            wait_until(lambda: "not finished a write" in str(stalled.status()["troubles"]), "it to tell of its disk")
            topic.wait_for_progress()
        finally:
            disks.release()
    cluster.wait_in_sync()
    topic.check()


@pytest.mark.parametrize("brokers", [1, 3])
def test_what_was_acknowledged_outlives_the_disks_caches(disks, start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(5000)
    topic.commit("auditors", 70)

    # This shows that the log's writes do go through the volatile cache.
    disks.hold(cluster.brokers)
    with raw_kafka.connect(cluster.leader().kafka) as connection:
        last = raw_kafka.batch(raw_kafka.record(MARKER.encode()))
        connection.sendall(raw_kafka.produce_frame(topic.name, 0, last))
        wait_until(lambda: disks.are_holding(cluster.brokers), "the write to reach the disks")
        for broker in cluster.brokers:
            broker.kill()
    cluster.lose_marks(*cluster.brokers)
    for broker in cluster.brokers:
        broker.restart()

    cluster.wait_in_sync()
    topic.check()
    assert topic.committed("auditors") == 70


def segments_hold(broker, text):
    return any(text in it.read_bytes() for it in broker.data_dir.rglob("segment-*"))


def test_a_single_broker_notices_damage_to_any_write_but_its_last(disks, monkeypatch, start_cluster):
    """It has no peer from which to get back a write that it took for torn."""
    monkeypatch.setenv("VOLATILE_DISK_US", "20000")
    cluster = start_cluster(brokers=1, shards=1, settings=LARGE_LOGS_ALONE | {"log.compress": "false"})
    (broker,), topic, later = cluster.brokers, Topic(cluster, partitions=1), b"Yt3-overtakes_5Lp"
    topic.write(100)

    disks.hold([broker])
    with ThreadPoolExecutor() as threads:
        try:
            answers = [threads.submit(acknowledged_at, broker, topic.name, MARKER.encode())]
            wait_until(lambda: disks.are_holding([broker]), "the write to reach the disk")
            answers.append(threads.submit(acknowledged_at, broker, topic.name, later))
            holds_within(1, lambda: segments_hold(broker, later))
        finally:
            disks.release()
        # No further write may show that these two were durable.
        assert [it.result() for it in answers] == [100, 101]
        broker.kill()
    cluster.lose_marks(broker)
    for file in broker.data_dir.glob("segment-*"):
        if (at := file.read_bytes().find(MARKER.encode())) >= 0:
            with open(file, "r+b") as opened:
                os.pwrite(opened.fileno(), b"?", at)

    broker.restart()

    def names_the_damage():
        assert acknowledged_at(broker, topic.name, b"a probe") is None, "it has dropped acknowledged records in silence"
        return "damaged in entry" in str(troubles_of(broker))

    wait_until(names_the_damage, "it to name the damage")


def cut_the_power(cluster, drives, seed):
    processes = [cluster.bucket, *cluster.brokers]
    drives.cut(lambda: [it.pid for it in processes])
    wait_until(lambda: not any(it.running() for it in processes), "every process to end")
    forget_if_ended(*processes)
    drives.power_on(seed)
    reboot(cluster, *cluster.brokers)
    for process in processes:
        process.restart()
    cluster.wait_in_sync()


def test_power_cuts_among_slow_writes_lose_nothing(disks, monkeypatch, tmp_path):
    monkeypatch.setenv("VOLATILE_DISK_US", "25000")
    with (
        Drives(tmp_path, "ext4", 4) as drives,
        cluster_on(tmp_path, drives.disks[:3], bucket=drives.disks[3], shards=1, settings=LOGS_ALONE) as cluster,
    ):
        topic = Topic(cluster.start(), partitions=1)
        with topic.writing(per_second=500, **{"linger.ms": 0}):
            for seed in range(3):
                topic.wait_for_progress()
                cut_the_power(cluster, drives, seed)
        topic.check()


def test_what_is_acknowledged_in_the_last_moment_outlives_a_power_cut(tmp_path):
    """The power of every broker and of the bucket is cut at once, and their drives lose what was not flushed (P1)."""
    with (
        Drives(tmp_path, "ext4", 4) as drives,
        cluster_on(tmp_path, drives.disks[:3], bucket=drives.disks[3], shards=1, settings=LOGS_ALONE) as cluster,
    ):
        topic = Topic(cluster.start(), partitions=1)
        last_words = [
            lambda: topic.write(700),
            lambda: topic.commit("readers", 4),
            lambda: weir("topic", "create", "routes", f"--dir={cluster.dir}"),
        ]
        for seed, say in enumerate(last_words):
            topic.write(700)
            say()
            cut_the_power(cluster, drives, seed)
        topic.check()
        assert topic.committed("readers") == 4
        assert "routes" in topic.admin().list_topics(timeout=30).topics


# --- A write that fails is never acknowledged. Its broker ends or waits, and comes back with all (P1, P8).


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
