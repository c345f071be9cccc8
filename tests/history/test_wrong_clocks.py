"""One machine's clock must not delete what the other brokers know to be young (P1, P2)."""

import subprocess
import time

import pytest

from cluster import ROOT
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "200ms"}
DAY = 86_400


class Clocks:
    def __init__(self, folder):
        self.folder = folder

    def shift(self, broker, seconds):
        draft = self.folder / "draft"
        draft.write_text(str(seconds))
        draft.rename(self.folder / f"shift-{broker.pid}")


@pytest.fixture
def clocks(tmp_path, monkeypatch):
    source, library = ROOT / "tests/kits/shifted_clock.c", tmp_path / "shifted_clock.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("SHIFTED_CLOCK", str(tmp_path))
    return Clocks(tmp_path)


def assert_nothing_is_lost(cluster, topic):
    kept = sum(end - start for start, end in map(topic.bounds, topic.partitions))
    said = f"{len(cluster.bucket.files())} data objects, troubles: {cluster.status()['troubles']}"
    assert kept == topic.count(), f"seconds old, with an hour of retention; {said}"
    topic.check()


@pytest.mark.parametrize("whose", ["a follower's (control)", "the catalog leader's"])
def test_one_clock_that_is_far_ahead_for_a_moment_expires_nothing(clocks, start_cluster, whose):
    cluster = start_cluster(shards=3, settings=QUICK)
    topic = Topic(cluster, partitions=6, config={"retention.ms": "3600000"})
    topic.write(6000)
    cluster.wait_sealed()
    # A partition is looked at again after a thousandth of its retention: two hours at 90 days.
    time.sleep(5)

    leader = cluster.status()["catalog"]["leader"]
    wrong = cluster.brokers[(leader + 1) % 3 if "control" in whose else leader]
    clocks.shift(wrong, DAY)
    time.sleep(2)
    clocks.shift(wrong, 0)
    time.sleep(3)

    assert_nothing_is_lost(cluster, topic)


def test_one_clock_that_is_far_behind_does_not_get_new_records_deleted(clocks, start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK)
    config = {"retention.ms": "3600000", "message.timestamp.type": "LogAppendTime"}
    topic = Topic(cluster, partitions=6, config=config)
    cluster.wait_in_sync()

    status = cluster.status()
    others = {shard["leader"] for shard in status["shards"]} - {status["catalog"]["leader"]}
    wrong = cluster.brokers[min(others)]
    clocks.shift(wrong, -DAY)
    topic.write(6000)
    # The bucket refuses requests that are signed so far off, so they are sealed only now.
    clocks.shift(wrong, 0)
    cluster.wait_sealed()
    time.sleep(3)

    assert_nothing_is_lost(cluster, topic)


def test_a_lone_broker_doubts_a_jump_of_its_own_clock(clocks, start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    config = {"retention.ms": "3600000", "message.timestamp.type": "LogAppendTime"}
    topic = Topic(cluster, config=config)
    clocks.shift(cluster.brokers[0], -DAY)
    topic.write(1000)
    clocks.shift(cluster.brokers[0], 0)
    cluster.wait_sealed()
    time.sleep(5)
    clocks.shift(cluster.brokers[0], DAY)
    time.sleep(2)
    clocks.shift(cluster.brokers[0], 0)

    assert_nothing_is_lost(cluster, topic)


def test_the_status_names_a_clock_that_is_far_from_the_others(clocks, start_cluster):
    cluster = start_cluster(settings=QUICK)
    clocks.shift(cluster.brokers[1], -300)
    cluster.wait_for_trouble("its time of day is 5 min behind the other brokers'")


def test_a_clock_that_is_behind_gets_no_record_blamed_for_being_ahead(clocks, start_cluster):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster, config={"retention.ms": "3600000"})
    topic.write(100)
    cluster.wait_sealed()
    cluster.wait_in_sync()
    leader = cluster.status()["catalog"]["leader"]
    cluster.brokers[(leader + 1) % 3].kill()
    clocks.shift(cluster.brokers[(leader + 2) % 3], -DAY)

    # This takes five seconds, and so many turns of retention.
    cluster.wait_for_trouble("its time of day is")

    assert not [it for it in cluster.status()["troubles"] if "hours ahead" in it]
