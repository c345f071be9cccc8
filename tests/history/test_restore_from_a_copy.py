"""docs/operations.md, Backups: "A restore from the copy has what had arrived there", although
"objects reach a copy in any order"."""

import subprocess

import pytest

from cluster import WEIR, weir
from traffic import Topic

# Nothing is deleted, so the copy also has every earlier checkpoint.
SETTINGS = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "1h"}
RESTORE = ["restore", "--accept-data-loss"]
# The cure may ask the operator for this as well.
FLAG = "--skip-missing"


def the_last_segment_but_one(bucket):
    return sorted(bucket.dir.glob("*/archive/slots/*"))[-2]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="nothing can be restored"),
    reason="a restore cannot stop at a gap in the archive",
)
@pytest.mark.parametrize("late", [the_last_segment_but_one])
def test_one_object_of_the_last_second_does_not_cost_all_earlier_history(start_cluster, late):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster)
    topic.write(4000)
    cluster.wait_sealed()
    earlier = {partition: dict(offsets) for partition, offsets in topic.acknowledged.items()}
    for _ in range(3):
        topic.write(40)
        cluster.wait_sealed()

    # The region is lost, and the copy lacks one small object of its last second.
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    late(cluster.bucket).unlink()
    cluster.bucket.restart()

    flags = [FLAG] if FLAG in weir("restore", "--help") else []
    command = [WEIR, *RESTORE, *flags, f"--config={cluster.dir}/broker-0.toml"]
    restored = subprocess.run(command, capture_output=True, text=True)
    assert restored.returncode == 0, f"nothing can be restored: {restored.stderr}"
    for broker in cluster.brokers:
        broker.restart()
    found = topic.read(seconds=30)
    served = sum(len(earlier[it].items() & found[it].items()) for it in earlier)
    assert served == 4000, f"all that these need has arrived: {cluster.status()['troubles']}"
