"""One request that the bucket never answers does not stop sealing in silence."""

import subprocess
import time

import pytest

from cluster import WEIR
from kits.slow_links import ForgetfulBucket, restart_with, within
from traffic import Topic

# Twice the time after which a GET, a LIST or a DELETE is given up.
PATIENCE = 60


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="all is said to be well"),
    reason="every PUT has the timeout of a full object",
)
@pytest.mark.parametrize("key", ["archive/slots/"])
def test_sealing_goes_on_after_an_unanswered_put_or_the_status_says_why_not(start_cluster, key):
    cluster = start_cluster(settings={"log.capacity": "512MiB", "seal.interval": "1s"})
    with ForgetfulBucket(cluster.bucket.url) as bucket:
        restart_with(cluster, f"bucket.endpoint=http://{bucket.address}")
        topic = Topic(cluster, partitions=6)
        topic.write(100)
        cluster.wait_sealed()
        time.sleep(1)

        bucket.swallow(f"PUT .*{key}")
        topic.write(600)
        time.sleep(1)
        is_sealed = within(PATIENCE, lambda: not any(it["unsealed_bytes"] for it in cluster.status()["shards"]))
        said = subprocess.run([WEIR, "status", "--check", f"--dir={cluster.dir}"], capture_output=True, text=True)
        print(bucket.swallowed, said.stdout)
        assert len(bucket.swallowed) == bool(key)
        assert is_sealed or said.returncode == 1, f"records have not been sealed for {PATIENCE} s, and all is said to be well"
