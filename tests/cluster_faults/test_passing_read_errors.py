"""Reads that fail for a while change no byte on a disk. The broker must not turn that into a loss (P1)."""

import itertools
import re
import time

import pytest

from kits.file_systems import LOGS_ALONE, FaultyDisks, forget_if_ended, holds_within, kill_at_once
from traffic import Topic


def check_that_a_quiet_topic_outlives(cluster, begin, end):
    """The busy shard fills segments, and is sealed. So the quiet one's records are moved along."""
    quiet, busy = Topic(cluster, "quiet", partitions=1), Topic(cluster, "busy", partitions=1)
    quiet.serials = itertools.count(1_000_000)
    quiet.write(10)
    cluster.wait_in_sync()
    begin()
    producer = busy.producer(**{"batch.size": 50_000})
    busy.send(producer, 8000)
    # A broker may also stop or refuse, and still keep the promise.
    producer.flush(15)
    time.sleep(1)
    # What an operator does about a disk that fails: stop, mend the path to it, and start again.
    forget_if_ended(*cluster.brokers)
    kill_at_once(*(broker for broker in cluster.brokers if broker.pid))
    end()

    record = quiet.value_of(1_000_003, quiet.record_size)[:100]
    files = [*cluster.dir.glob("broker-?/segment-*"), *cluster.bucket.files("*")]
    copies = [file.name for file in files if record in file.read_bytes()]
    for broker in cluster.brokers:
        broker.restart()
    found = holds_within(20, lambda: len(quiet.read(seconds=5)[0])) or 0
    damage = re.findall("the log is damaged log=.*", cluster.brokers[0].log.read_text())
    assert found == 10, f"{found} of 10 records; files that still have one: {copies}; {damage}"
    quiet.check()
    busy.settle(producer)
    busy.check()


@pytest.mark.parametrize("reads", ["fail"])
@pytest.mark.parametrize("brokers", [1, 3])
def test_reads_that_fail_for_a_while_destroy_nothing(start_cluster, tmp_path, monkeypatch, brokers, reads):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(brokers=brokers, shards=2, settings=LOGS_ALONE)
    switches = [disks.switch("reads_fail", broker) for broker in cluster.brokers if reads == "fail"]
    check_that_a_quiet_topic_outlives(
        cluster, lambda: [it.touch() for it in switches], lambda: [it.unlink() for it in switches]
    )
