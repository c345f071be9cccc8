"""A member that has left, and was told so, must not hold up its group under the next coordinator."""

import signal
import time

import pytest
from confluent_kafka import Consumer

from cluster import wait_until
from traffic import Topic


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a leave is logged only when the rebalance ends, which may come first")
def test_a_classic_member_that_left_is_not_waited_for_by_the_next_coordinator(start_cluster):
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster)
    leaver, stayer = (Consumer(topic.client_settings(**{"group.id": "readers"})) for _ in range(2))

    def have(count, *members):
        for member in members:
            member.poll(0.02)
        return all(len(member.assignment()) == count for member in members)

    for member in (leaver, stayer):
        member.subscribe([topic.name])
    wait_until(lambda: have(2, leaver, stayer), "both to have partitions")
    coordinator = cluster.leader()
    leaver.close()
    left = time.monotonic()
    # As in a rolling restart. The other member hears of the rebalance at its next heartbeat, within 3 s.
    time.sleep(0.5)
    coordinator.kill(signal.SIGTERM)

    wait_until(lambda: have(4, stayer), "the other to take over")
    waited = time.monotonic() - left
    stayer.close()
    assert waited < 30, f"its partitions went unread for {waited:.0f} s, which is its whole session"
