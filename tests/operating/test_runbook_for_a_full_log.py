"""The runbook for a full log works as written."""

import os
import signal
import subprocess

import pytest

import raw_kafka as kafka
from cluster import WEIR, wait_until
from kits.slow_links import fill_log, is_whole, settle
from traffic import Topic


@pytest.mark.parametrize("faults", [{"down": True}, {"put_mb_per_s": 0.05}], ids=["down", "slow"])
def test_the_runbook_for_a_full_log_buys_time(start_cluster, faults):
    """docs/operations.md: raise `log.capacity`, and restart the brokers one at a time, with `weir status --wait` between."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    settle(cluster)
    cluster.bucket.set_faults(down=True)
    fill_log(cluster, topic.name, leaving=100_000)
    cluster.wait_for_trouble("producers are held back")
    cluster.bucket.set_faults(**faults)

    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.command.append("--set=log.capacity=256MiB")
        broker.restart()
        wait_until(lambda: is_whole(broker), "every log to have a leader, and all its replicas in sync")
        gate = [WEIR, "status", "--wait", "--timeout=40s", f"--admin={broker.admin}"]
        waited = subprocess.run(gate, capture_output=True, text=True)
        assert waited.returncode == 0, f"it is safe to go on after broker {broker.id}, and yet:\n{waited.stdout}"
    assert kafka.produce(cluster.leader(), topic.name, 0, kafka.batch(kafka.record(os.urandom(500_000)))) == 0
