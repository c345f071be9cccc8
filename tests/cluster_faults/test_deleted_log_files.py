"""A log whose files are deleted under a running broker is put back (P1)."""

import time

import pytest

from cluster import weir
from kits.file_systems import LOGS_ALONE, FaultyDisks, forget_if_ended, holds_within, kill_at_once, troubles_of
from traffic import Topic


def empty(broker):
    for file in broker.data_dir.iterdir():
        file.unlink()


@pytest.mark.parametrize("while_it", ["runs"])
def test_disks_that_are_emptied_in_turn_lose_nothing(start_cluster, while_it):
    """One at a time, and the next only once the status says that all is well and in sync."""
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    for broker in cluster.brokers:
        if while_it != "runs":
            broker.kill()
        empty(broker)
        topic.write(100)
        # The scrubber reads the whole log many times over.
        time.sleep(5)
        forget_if_ended(broker)
        if not broker.pid:
            broker.restart()
        assert "All is well" in weir("status", "--wait", "--timeout=60s", f"--dir={cluster.dir}")
        cluster.wait_in_sync()
    topic.write(600)

    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.restart()
    found = holds_within(20, lambda: len(topic.read(seconds=5)[0]))
    assert found == topic.count(), f"{found or 0} of {topic.count()}: {troubles_of(cluster.brokers[0])}"
    topic.check()


def test_files_that_are_deleted_on_every_broker_at_once_are_put_back(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    for broker in cluster.brokers:
        empty(broker)
    topic.write(100)
    cluster.wait_in_sync()

    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.restart()
    topic.check()


@pytest.mark.parametrize("capacity", ["64MiB", "256MiB"])
def test_files_that_are_deleted_while_reads_fail_are_put_back_whole(
    start_cluster, tmp_path, monkeypatch, capacity
):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(brokers=1, shards=1, settings={**LOGS_ALONE, "log.capacity": capacity})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    reads_fail = disks.switch("reads_fail", broker)
    reads_fail.touch()
    empty(broker)
    assert holds_within(30, lambda: any(broker.data_dir.glob("segment-*")))
    time.sleep(1)
    reads_fail.unlink()
    assert broker.running()
    topic.write(100)

    broker.kill()
    broker.restart()
    assert holds_within(20, lambda: len(topic.read(seconds=5)[0])) == 200
    topic.check()
