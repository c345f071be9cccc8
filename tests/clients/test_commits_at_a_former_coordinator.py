"""librdkafka should find the new coordinator when the former one refuses a commit."""

import contextlib
import time

import pytest
from confluent_kafka import Consumer, TopicPartition

from cluster import SMALL_LOG, wait_until, weir

pytestmark = pytest.mark.weir_only

# It is a race within the client, which few lose.
CONSUMERS = 60


@pytest.mark.parametrize("min_bytes", [1, 50_000])
def test_librdkafka_commits_soon_after_its_coordinator_has_handed_over(start_cluster, min_bytes):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    weir("topic", "create", "scans", "--partitions=1", f"--bootstrap={cluster.bootstrap}")
    weir("produce", "scans", f"--bootstrap={cluster.bootstrap}", input="scan\n" * 2)
    preferred = cluster.brokers[cluster.status()["shards"][0]["replicas"][0]]
    committed = set()

    def start(group):
        def on_commit(error, partitions):
            committed.update((group, it.offset) for it in partitions if not error and not it.error)

        settings = {"bootstrap.servers": cluster.bootstrap, "group.id": group, "on_commit": on_commit, "log_level": 0}
        settings |= {"enable.auto.commit": False, "fetch.min.bytes": min_bytes}
        consumer = stack.enter_context(contextlib.closing(Consumer(settings)))
        # Its question for the coordinator may then wait behind a fetch.
        consumer.assign([TopicPartition("scans", 0, 2)])
        return consumer

    def commit(offset, seconds):
        """Returns how many have not done so in that time."""
        for consumer in consumers:
            consumer.commit(offsets=[TopicPartition("scans", 0, offset)])
            consumer.poll(0.01)
        end = time.monotonic() + seconds
        while (left := CONSUMERS - sum(it == offset for _, it in committed)) and time.monotonic() < end:
            for consumer in consumers:
                consumer.poll(0.002)
        return left

    with contextlib.ExitStack() as stack:
        preferred.kill()
        cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, preferred.id), "another leader")
        consumers = [start(f"billing-{it}") for it in range(CONSUMERS)]
        assert commit(1, seconds=60) == 0
        preferred.restart()
        wait_until(lambda: cluster.leader() is preferred, "the lead to go back")
        time.sleep(1)
        left = commit(2, seconds=10)
        assert not left, f"{left} have not committed"
