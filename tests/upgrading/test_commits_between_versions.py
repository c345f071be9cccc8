"""A cluster of a commit from while a cluster version was being filled: read, and never mixed with.

b7e932d6 is such a commit of version 2. scripts/test builds it.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import WEIR, weir
from traffic import Topic

COMMIT, LATER = "b7e932d6", os.environ.get("WEIR_LATER_BIN")
pytestmark = pytest.mark.skipif(not LATER, reason=f"it needs a build of {COMMIT}")
SETTINGS = {"log.capacity": "128MiB", "seal.interval": "1s"}


@pytest.fixture
def old_cluster(start_cluster):
    cluster = start_cluster(brokers=6, shards=12, binary=LATER, settings=SETTINGS)
    topic = Topic(cluster, partitions=12)
    topic.write(1200)
    cluster.wait_sealed()
    return cluster, topic


def test_its_bucket_is_read_by_this_version(old_cluster):
    """upgrades.md: whatever was once written to a bucket is read by every later version."""
    cluster, _ = old_cluster
    for binary in (LATER, WEIR):
        verify = subprocess.run([binary, "verify", f"--dir={cluster.dir}"], capture_output=True)
        assert verify.returncode == 0, f"{binary}: {verify.stdout} {verify.stderr}"
    weir("restore", "--dry-run", f"--config={cluster.dir / 'broker-0.toml'}")


def test_it_is_upgraded_all_at_once_and_not_broker_by_broker(old_cluster):
    cluster, topic = old_cluster
    placement = lambda broker: [sorted(shard["replicas"]) for shard in broker.status()["shards"]]
    before, first = placement(cluster.brokers[0]), cluster.brokers[5]

    first.kill(signal.SIGTERM)
    first.command[0] = WEIR
    first.restart()
    assert first.child.wait(60) == 1
    last_words = Path(first.log).read_text().splitlines()[-1]
    assert COMMIT in last_words and "not supported" in last_words
    first.pid = None

    for broker in cluster.brokers[:5]:
        broker.kill()
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    assert all(placement(broker) == before for broker in cluster.brokers)
    weir("upgrade", "finish", f"--admin={first.admin}")
    topic.write(120)
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["problems"] == []
