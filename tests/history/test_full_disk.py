"""A disk that has less than `log.capacity` holds producers back, and stops no broker."""

import contextlib
import os
import re
import signal
import time

import pytest

import raw_kafka
from cluster import Cluster, http, wait_until, weir
from kits.file_systems import LOGS_ALONE, FileSystem, cluster_on, forget_if_ended, last_words, said_by, takes_a_record, troubles_of
from kits.old_disks import forget_if_ended as forget_ended_brokers
from kits.old_disks import holds_within
from small_disk import cluster_on_small_disk
from traffic import Topic

QUICK = {"seal.interval": "1s"}
SMALL_BATCHES = {"batch.size": 50_000}
PROBE = raw_kafka.batch(raw_kafka.record(bytes(100_000)))


def all_run(cluster):
    assert all(broker.running() for broker in cluster.brokers), "a broker has crashed"
    return True


def wait_until_refused(cluster):
    def is_refused():
        codes = [raw_kafka.produce(broker, "probed", 0, PROBE) for broker in cluster.brokers]
        assert set(codes) <= raw_kafka.RETRIABLE | {0, None}
        return raw_kafka.NOT_ENOUGH_REPLICAS in codes

    wait_until(lambda: all_run(cluster) and is_refused(), "producers to be refused")


def restart_all(cluster):
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    cluster.wait_for_all(lambda status: status["caught_up"], "every broker to serve again")


def free_disk_in_metrics(broker):
    return int(re.search(r"^weir_disk_free_bytes (\d+)", http(f"{broker.admin}/metrics"), re.M)[1])


def wait_until_all_is_well(cluster):
    cluster.wait_sealed()
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: not status["troubles"], "every trouble to end")


def test_brokers_that_share_a_small_disk_ride_out_an_outage_of_the_bucket(tmp_path):
    settings = QUICK | {"log.capacity": "256MiB"}
    with cluster_on_small_disk(tmp_path, 160, shards=2, settings=settings) as (cluster, disk):
        topic, _ = Topic(cluster, partitions=8), Topic(cluster, "probed")
        with topic.writing(per_second=10_000, at_most=70_000, **SMALL_BATCHES):
            cluster.bucket.set_faults(down=True)
            wait_until_refused(cluster)
            cluster.wait_for_trouble("disk: .* MiB free")
            topic.commit("readers", 1)
            restart_all(cluster)
            wait_until_refused(cluster)
            least_free = disk.free_bytes()
            cluster.bucket.set_faults()
            topic.wait_for_progress()
        wait_until_all_is_well(cluster)
        topic.check()
        wait_until(lambda: disk.free_bytes() > least_free, "the logs to give space back")


def test_a_disk_that_is_filled_all_at_once_stops_no_broker_and_no_sealing(tmp_path):
    settings = QUICK | {"log.capacity": "96MiB"}
    with cluster_on_small_disk(tmp_path, 320, shards=2, settings=settings) as (cluster, disk):
        topic, _ = Topic(cluster, partitions=8), Topic(cluster, "probed")
        with topic.writing(per_second=5000, at_most=100_000, **SMALL_BATCHES):
            cluster.bucket.set_faults(down=True)
            topic.wait_for_progress()
            disk.fill()
            wait_until_refused(cluster)
            # A log that looked at the disk while it was being filled may give segments back afterwards.
            with disk.kept_full():
                cluster.wait_for_trouble("disk: it has 0 MiB free")
                wait_until(lambda: free_disk_in_metrics(cluster.brokers[0]) == 0, "the metric")
            restart_all(cluster)

            # With the bucket back, more goes through than the logs can hold.
            cluster.bucket.set_faults()
            taken = topic.count()
            wait_until(lambda: topic.count() > taken + 25_000, "producers to go on")
        disk.unfill()
        wait_until_all_is_well(cluster)
        topic.check()
        weir("status", f"--dir={cluster.dir}")


def test_the_default_capacity_works_on_a_tiny_disk(tmp_path):
    settings = QUICK | {"log.capacity": "64GB"}
    with cluster_on_small_disk(tmp_path, 120, shards=1, settings=settings) as (cluster, _):
        topic = Topic(cluster, record_size=10_000)
        topic.write(8000)
        wait_until_all_is_well(cluster)
        topic.check()


@pytest.mark.parametrize("disk_was", ["full"])
def test_a_first_start_on_a_full_disk_leaves_no_lasting_harm(tmp_path, disk_was):
    """What a disk was like at a broker's first start must not harm the broker for good (P8)."""
    settings = {"log.capacity": "1GiB", "seal.interval": "1s"}
    with (
        FileSystem(tmp_path / "disk", "tmpfs", 2048) as disk,
        cluster_on(tmp_path, [disk], shards=1, settings=settings) as cluster,
    ):
        if disk_was == "full":
            disk.resize("128k")
            assert "free some space" in weir("dev", *cluster.flags, succeeds=False)
            disk.resize("2048m")
        cluster.wrapper = ["prlimit", "--nofile=4096"]
        cluster.start()
        (broker,) = cluster.brokers
        size = (broker.data_dir / "segment-00000").stat().st_size >> 10

        # An outage of the bucket, with a backlog of 300 MB.
        topic = Topic(cluster, partitions=4, record_size=10_000)
        cluster.bucket.set_faults(down=True)
        producer = topic.producer()
        for _ in range(3):
            topic.send(producer, 10_000)
            holds_within(50, lambda: producer.flush(1) == 0 or not broker.running())
            told = f"with segments of {size} KiB, after {topic.count() // 100} MB"
            assert broker.running(), f"{told}: {last_words(cluster, broker, 1)}"
            assert producer.flush(1) == 0, f"{told}: {troubles_of(broker)}"


@pytest.mark.parametrize("folder", ["full"])
def test_a_full_mark_dir_ends_no_broker(start_cluster, tmp_path, folder):
    """No broker exits by itself, but on a failed sync. One that can keep no mark runs without one."""
    with FileSystem(tmp_path / "shm", "tmpfs", 1) as shm:
        settings = {"log.capacity": "256MiB", "log.mark_dir": shm.path}
        cluster = start_cluster(brokers=1, shards=1, settings=settings)
        (broker,) = cluster.brokers
        try:
            if folder == "full":
                shm.fill()
            weir("add-shards", "--total=200", "--no-wait", f"--dir={cluster.dir}")
            holds_within(15, lambda: not broker.running())
            if not broker.running():
                said = [line for line in said_by(cluster, broker).splitlines() if "ERROR" in line]
                broker.restart()
                ends_again = holds_within(15, lambda: not broker.running())
                pytest.fail(f"{said}\nand at its next start: {ends_again and last_words(cluster, broker, 1)}")
        finally:
            forget_if_ended(broker)
            cluster.stop()


# A broker keeps half of these from its clients, as it keeps 2,048 of a larger limit.
OPEN_FILES = 1024


def test_a_log_whose_capacity_was_raised_fills_without_ending_a_broker(tmp_path):
    """Raising `log.capacity`, as the runbook for a full log says, must not end the brokers (P8).

    "The broker must push back on producers rather than truncate unsealed data or run out of disk."
    """
    settings = {"log.capacity": "32MiB", "seal.interval": "1s"}
    with Cluster(tmp_path / "weir", shards=1, settings=settings) as cluster:
        cluster.wrapper = ["prlimit", f"--nofile={OPEN_FILES}:{OPEN_FILES}"]
        cluster.start()
        topic = Topic(cluster, record_size=50_000)
        topic.write(100)
        cluster.bucket.set_faults(down=True)
        for broker in cluster.brokers:
            broker.kill(signal.SIGTERM)
            broker.command = [*broker.command, "--set=log.capacity=448MiB"]
            broker.restart()
            wait_until(cluster.statuses, "the broker to start")
            cluster.wait_in_sync()

        with contextlib.ExitStack() as clients:
            # Within what the brokers allow their clients.
            for broker in cluster.brokers:
                for _ in range(OPEN_FILES // 2 - 64):
                    link = clients.enter_context(raw_kafka.connect(broker.kafka))
                    link.sendall(raw_kafka.frame(18, 0, b""))
                    link.recv(4096)
            producer = topic.producer()
            topic.send(producer, 5600)
            until = time.monotonic() + 45
            while producer.flush(0.5) and time.monotonic() < until:
                if not all(broker.running() for broker in cluster.brokers):
                    break
            producer.purge()
        ended = [broker for broker in cluster.brokers if not broker.running()]
        forget_ended_brokers(*ended)
        last_words = [broker.log.read_text().splitlines()[-1] for broker in ended]
        assert not ended, f"{len(ended)} of 3 brokers ended: {last_words}"


# --- A full disk stops no broker, also after a restart, and with the bucket up no producer either (P8).


@pytest.mark.parametrize("kind", ["btrfs"])
def test_a_start_on_a_full_file_system_does_not_cost_the_mark(tmp_path, kind):
    """The broker crashes, is started while its disk is full, and again once there is room."""
    with (
        FileSystem(tmp_path / "full", kind.split()[0], 256) as full,
        FileSystem(tmp_path / "others", "tmpfs", 512) as others,
        cluster_on(tmp_path, [others, others, full], shards=1, settings=LOGS_ALONE) as cluster,
    ):
        cluster.start()
        _, missing, victim = cluster.brokers
        topic = Topic(cluster, partitions=1)
        # Enough for every segment to have been written once.
        topic.write(40_000, **{"batch.size": 50_000})
        cluster.wait_in_sync()
        victim.kill()
        full.fill()
        victim.restart()
        has_ended = holds_within(8, lambda: not victim.running())
        said = last_words(cluster, victim, 1)
        missing.kill()
        full.unfill()
        if has_ended:
            forget_if_ended(victim)
            victim.restart()
        up = [broker for broker in cluster.brokers if broker.pid]
        assert takes_a_record(up, topic.name, 20), f"it said {said}\nand now {troubles_of(victim)}"


@pytest.mark.parametrize("kind", ["ext3"])
def test_a_log_goes_on_in_its_own_space_where_there_is_no_fallocate(tmp_path, kind):
    """Ext3 has none, like NFS before 4.2. It does not copy on write."""
    settings = {"log.capacity": "256MiB", "seal.interval": "1s"}
    with (
        FileSystem(tmp_path / "disk", kind.split()[0], 400) as disk,
        cluster_on(tmp_path, [disk], shards=1, settings=settings) as cluster,
    ):
        cluster.start()
        topic = Topic(cluster, partitions=1)
        topic.write(100)
        disk.fill()
        producer = topic.producer(**{"batch.size": 50_000})
        topic.send(producer, 5000)
        left = producer.flush(30)
        troubles = troubles_of(cluster.brokers[0])
        disk.unfill()
        topic.settle(producer)
        topic.check()
        assert left == 0, f"{left} of 5,000 records waited for 30 s, until space was freed: {troubles}"


def test_a_leader_whose_disk_holds_over_half_of_the_log_gives_way_before_it_refuses(tmp_path):
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(FileSystem(tmp_path / f"disk-{id}", "tmpfs", size)) for id, size in enumerate([76, 200, 200])]
        cluster = stack.enter_context(cluster_on(tmp_path, disks, shards=1, settings={"log.capacity": "128MiB"}))
        cluster.start().wait_in_sync()
        topic = Topic(cluster, partitions=1)
        cluster.bucket.set_faults(down=True)
        # This is less than the 70% of the others' share from which producers are slowed.
        producer = topic.producer()
        for _ in range(224):
            producer.produce(topic.name, os.urandom(250_000))
            assert producer.flush(60) == 0, cluster.status()["troubles"]
        cluster.wait_for_all(lambda it: (it["shards"][0]["unsealed_bytes"] or 0) >= 56_000_000, "the log to have them all")
