"""upgrades.md: "A cluster of that commit or any later one can go straight to this one."

b7e932d6 is later than the oldest supported commit. scripts/test builds it.
"""

import os
import subprocess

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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="! slot . of the archive"),
    reason="what a command does was changed within a cluster version",
)
def test_its_bucket_is_read_by_this_version(old_cluster):
    """upgrades.md: whatever was once written to a bucket is read by every later version."""
    cluster, _ = old_cluster
    for binary in (LATER, WEIR):
        verify = subprocess.run([binary, "verify", f"--dir={cluster.dir}"], capture_output=True)
        assert verify.returncode == 0, f"{binary}: {verify.stdout} {verify.stderr}"
    weir("restore", "--dry-run", f"--config={cluster.dir / 'broker-0.toml'}")
