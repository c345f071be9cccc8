"""One request that the bucket never answers does not stop sealing in silence (C2, I1), or a majority from serving (H3)."""

import signal
import subprocess
import time

import pytest

from cluster import WEIR
from kits.slow_links import ForgetfulBucket, restart_with, status_of, troubles_of, within
from traffic import Topic

# Twice the time after which a GET, a LIST or a DELETE is given up.
PATIENCE = 60


@pytest.mark.parametrize("key", ["archive/slots/", "data-", None], ids=["to_the_archive", "of_records", "control_none"])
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
        is_sealed = within(PATIENCE, lambda: all(it["unsealed_bytes"] == 0 for it in cluster.status()["shards"]))
        said = subprocess.run([WEIR, "status", "--check", f"--dir={cluster.dir}"], capture_output=True, text=True)
        print(bucket.swallowed, said.stdout)
        assert len(bucket.swallowed) == bool(key)
        assert is_sealed or said.returncode == 1, f"records have not been sealed for {PATIENCE} s, and all is said to be well"


@pytest.mark.parametrize("key", ["-taken", None], ids=["its_claim", "control_none"])
def test_a_clean_restart_needs_only_a_majority_after_an_unanswered_put(start_cluster, key):
    cluster = start_cluster(settings={"log.capacity": "512MiB"})
    with ForgetfulBucket(cluster.bucket.url) as bucket:
        restart_with(cluster, f"bucket.endpoint=http://{bucket.address}")
        witness, restarted, down = cluster.brokers
        down.kill()
        time.sleep(2)
        bucket.swallow(f"PUT .*{key}")
        restarted.kill(signal.SIGTERM)
        restarted.restart()

        def serves():
            status = status_of(restarted)
            return status and status["caught_up"] and all(it["leader"] is not None for it in status["shards"])

        assert within(PATIENCE, serves), f"no log has had a leader for {PATIENCE} s: {troubles_of(witness)}"
