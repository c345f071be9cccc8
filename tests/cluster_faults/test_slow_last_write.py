"""A stop that is given up leaves things as a crash would: the broker then needs only a majority (P9)."""

import signal
import time

import pytest

from kits.file_systems import LOGS_ALONE, FaultyDisks, last_words, takes_a_record, troubles_of
from traffic import Topic


def make_idle(cluster):
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    assert cluster.leader().id == cluster.status()["catalog"]["leader"] == 0
    # An idle log writes once more after a second.
    time.sleep(4)
    return topic


def check_that_a_majority_is_enough(cluster, topic):
    _, missing, stopped = cluster.brokers
    said = last_words(cluster, stopped, 1)
    missing.kill()
    stopped.restart()
    up = [broker for broker in cluster.brokers if broker.pid]
    assert takes_a_record(up, topic.name, 20), f"it said {said}\nand now {troubles_of(stopped)}"


@pytest.mark.parametrize("how", [signal.SIGTERM])
def test_a_stop_whose_last_write_is_slow_keeps_the_mark_or_leaves_a_proof(
    start_cluster, tmp_path, monkeypatch, how
):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, stopped = make_idle(cluster), cluster.brokers[2]
    disks.switch("hold", stopped).touch()
    stopped.kill(how)
    check_that_a_majority_is_enough(cluster, topic)
