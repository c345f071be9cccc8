"""A shard's survivor keeps its log until the shard's revival is archived, so a revived catalog costs it no record (P1)."""

import contextlib
import re
import subprocess
import time

import pytest

from cluster import WEIR, wait_until
from survivors import HOLE, replace_disks, revival_command, revive
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}


def status_of(broker):
    with contextlib.suppress(OSError):
        return broker.status()


def is_advised(broker, which):
    return f"`weir revive {which} " in str((status_of(broker) or {}).get("troubles"))


@pytest.mark.parametrize("bucket", ["fails before the archive has it"])
def test_a_shards_revival_that_is_lost_with_the_catalog_can_be_done_again(start_cluster, bucket):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(1000)
    cluster.wait_in_sync()
    time.sleep(2)
    absent, other, survivor = cluster.brokers
    # Or a new leader would cut the range, which is then sealed like any other.
    for broker in absent, other:
        broker.pause()
    replace_disks(absent, other)
    wait_until(lambda: is_advised(survivor, "--catalog"), "advice")
    revive(survivor, "--catalog")
    wait_until(lambda: len(survivor.status()["catalog"]["in_sync"]) == 3 and is_advised(survivor, "--shard 0"), "advice")
    time.sleep(3)

    # The shard is revived while one voter of the catalog is away, and the bucket is slow.
    absent.kill()
    cluster.bucket.set_faults(latency_ms={"p50": 1500, "p99": 1600})
    command = [WEIR, *revival_command(survivor, "--shard=0")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        wait_until(lambda: survivor.status()["shards"][0]["incarnation"] == 1, "the catalog to have the revival")
        if bucket != "stays up":
            cluster.bucket.kill()
        time.sleep(5)
        revival.kill()

    # The other two are given up for lost, but come back with their disks.
    for broker in other, survivor:
        broker.kill()
    if not cluster.bucket.pid:
        cluster.bucket.restart()
        time.sleep(1)
    cluster.bucket.set_faults()
    absent.restart()
    wait_until(lambda: is_advised(absent, "--catalog"), "advice")
    revive(absent, "--catalog")
    for broker in other, survivor:
        broker.restart()
    time.sleep(8)

    def has_a_leader():
        status = absent.status()
        if advised := re.search("`weir revive (--shard) (0) --dry-run`", str(status["troubles"])):
            print(revive(absent, *advised.groups()))
        return status["shards"][0]["leader"] is not None

    wait_until(has_a_leader, "the shard to have a leader", seconds=60)
    found = {offset % HOLE: serial for offset, serial in topic.read(seconds=20)[0].items()}
    assert len(found) == 1000, f"the survivor never lost its disk, and {1000 - len(found)} of its 1000 records are gone"
    assert found == topic.acknowledged[0]
