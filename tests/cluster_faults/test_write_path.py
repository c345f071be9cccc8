"""Nothing is acknowledged before a majority has synced it (P1), on the real write path.

A killed process keeps its page cache, so the other tests would pass without a single sync. Here the
brokers run on volatile_disk.c, which loses what was not synced, and can hold up one chosen write.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from confluent_kafka.admin import NewTopic

import raw_kafka
from cluster import wait_until
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}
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
    admin = topic.admin()
    admin.create_topics([NewTopic(MARKER, 1)])[MARKER].result()


@pytest.mark.parametrize("change", [produce, commit, create_a_topic])
@pytest.mark.parametrize("held", ["the only disk", "both followers", "the leader and a follower"])
def test_nothing_is_acknowledged_before_a_majority_of_writes_has_returned(
    disks, start_cluster, held, change
):
    cluster = start_cluster(brokers=1 if held == "the only disk" else 3, shards=1, settings=LOGS_ALONE)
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


@pytest.mark.parametrize("brokers", [1, 3])
def test_what_was_acknowledged_outlives_the_disks_caches(disks, start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=LOGS_ALONE)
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
