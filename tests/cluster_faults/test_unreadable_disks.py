"""P8: "A shard with a majority and a bucket always drains". Here the leader's disk takes writes and fails
every read. Both followers have good copies."""

import time

import pytest

from cluster import wait_until
from kits.single_links import preload_faults
from traffic import Topic

# So little memory that a short outage leaves a backlog which is only on the disks.
SETTINGS = {"log.capacity": "512MiB", "memory": "256MiB", "seal.interval": "1s"}


@pytest.mark.parametrize("is_ill", [True])
def test_sealing_goes_on_though_a_leaders_disk_cannot_be_read(start_cluster, tmp_path, is_ill):
    cluster = start_cluster(shards=3, settings=SETTINGS)
    switches = preload_faults(cluster, tmp_path)
    topic = Topic(cluster, partitions=6)
    catalog = cluster.status()["catalog"]["leader"]
    ill, witness = cluster.brokers[(catalog + 1) % 3], cluster.brokers[catalog]

    cluster.bucket.pause()
    with topic.writing(per_second=8000):
        time.sleep(25)
    with topic.writing(per_second=200):
        if is_ill:
            (switches[ill.id] / "reads_fail").touch()
        cluster.bucket.resume()
        time.sleep(80)
        status = witness.status()
    ages = [(it["leader"], it["unsealed_ms"] and it["unsealed_ms"] // 1000) for it in status["shards"]]
    assert all(age is not None and age < 15 for _, age in ages), (
        f"broker {ill.id} cannot read its disk; 80 s after the bucket came back, each shard's leader and "
        f"the seconds for which it has sealed nothing: {ages}; {status['troubles']}"
    )


def test_a_disk_that_reads_nothing_does_not_flood_the_brokers_messages(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings={"log.scrub_rate": "32MiB"})
    switches = preload_faults(cluster, tmp_path)
    Topic(cluster).write(100)
    ill = cluster.brokers[(cluster.status()["catalog"]["leader"] + 1) % 3]
    said = lambda: (cluster.dir / f"restarted-{ill.id}.log").read_text()

    (switches[ill.id] / "reads_fail").touch()
    wait_until(lambda: "found damage in the log" in said(), "the scrubber to find it")
    time.sleep(5)
    assert 0 < said().count("sectors that cannot be read") < 50
