"""While the bucket is down, a partition takes records until its log is full (P8)."""

import time

import pytest

import raw_kafka
from cluster import wait_until, weir
from traffic import Topic


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="^for 45 s, with every broker up"),
    reason="a hand-over waits for the archive; the test must catch it there",
)
def test_a_partition_that_was_being_moved_takes_records_while_the_bucket_is_down(start_cluster):
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB"})
    topic, probed = Topic(cluster, partitions=1), Topic(cluster, "probed", partitions=1)
    topic.write(100)
    # A slow bucket only widens the moment. It is the last PUT of every move.
    cluster.bucket.set_faults(latency_ms={"p50": 400, "p99": 401})
    move = ["move", f"--dir={cluster.dir}", f"--topic={topic.name}", "--partition=0"]
    for shard in (0, 1):
        if not cluster.status()["moves"]:
            weir(*move, f"--to={shard}", "--no-wait")
            time.sleep(0.2)
    deadline = time.monotonic() + 60
    while not any(it["handed_over"] for it in cluster.status()["moves"]):
        assert time.monotonic() < deadline, "the hand-over was never seen"
    cluster.bucket.kill()

    def codes(of):
        return [raw_kafka.probe(broker, of) for broker in cluster.brokers]

    wait_until(lambda: 0 in codes(probed), "another partition to take a record")
    deadline = time.monotonic() + 45
    while 0 not in (last := codes(topic)) and time.monotonic() < deadline:
        time.sleep(0.5)
    print(weir("status", f"--dir={cluster.dir}"))
    assert 0 in last, f"for 45 s, with every broker up and the logs empty, it was refused: {last}"

    cluster.bucket.restart()
    cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
