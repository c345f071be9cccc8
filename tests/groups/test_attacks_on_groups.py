"""Whatever one client asks of a coordinator, the broker stays small and the others are served."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import raw_groups as groups
import raw_kafka as kafka
from cluster import SMALL_LOG, wait_until
from group_attacks import ATTACKS
from raw_kafka import string
from traffic import MB, Topic

INCONSISTENT_PROTOCOL, UNKNOWN_MEMBER, INVALID_REQUEST = 23, 25, 42


@pytest.mark.parametrize("attack", ATTACKS)
def test_others_are_served_beside_an_attack_on_a_group(start_cluster, attack):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,), topic, stop = cluster.brokers, Topic(cluster), threading.Event()
    topic.write(100)
    topic.commit("auditors", 1)
    before = broker.peak_memory()

    with ThreadPoolExecutor() as pool:
        arguments = lambda: kafka.connect(broker.kafka), stop, "theirs", topic.name
        attacker = pool.submit(ATTACKS[attack], *arguments)
        try:
            for offset in range(2, 10):
                stop.wait(0.5)
                topic.write(100)
                topic.commit("auditors", offset)
                assert "auditors" in wait_until(lambda: groups.names(broker.kafka), "a list", 30)
        finally:
            stop.set()
        assert attacker.result() > 0

    topic.check()
    assert broker.peak_memory() - before < 250 * MB
    assert "panicked" not in cluster.logs(lines=10_000)


def test_what_a_coordinator_would_keep_or_walk_through_is_bounded(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)

    def error(request, at=8):
        return int.from_bytes(kafka.exchange(cluster.bootstrap, request)[at : at + 2], "big")

    offered = groups.joined(kafka.exchange(cluster.bootstrap, groups.join("theirs", version=4))).member
    leavers = groups.array([string("") + string("nobody")] * 65_000)
    errors = [
        error(groups.flexible_join("theirs", "x" + offered), at=9),
        error(groups.flexible_join("others", "", "van", "x" * 40_000), at=9),
        error(kafka.frame(groups.LEAVE, 3, string("theirs") + leavers)),
    ]
    assert errors == [UNKNOWN_MEMBER, INCONSISTENT_PROTOCOL, INVALID_REQUEST]
