"""P3 for a partition that moves before cluster version 4, whose catalog drops a move's producers in a disaster."""

import contextlib
import json

import pytest

import raw_kafka
from cluster import http, wait_until, weir
from survivors import replace_disks
from test_retries_after_a_move import offset_of
from traffic import Topic

SETTINGS = {"log.capacity": "96MiB", "seal.interval": "1s", "balance.partitions": "false"}
BATCHES = [raw_kafka.batch(raw_kafka.record(b"scan %d" % n), sequence=(7, 0, n)) for n in range(2)]


def move_a_partition(start_cluster, target_is_lost, settings=SETTINGS):
    """Returns once it is handed over, with the target's id, and a broker that has no copy of the target."""
    cluster = start_cluster("--set=tuning.newest_version=3", brokers=6, shards=2, settings=settings)
    cluster.wait_in_sync()
    status = cluster.status()
    assert status["cluster_version"] == 3
    voters = set(status["catalog"]["replicas"])
    target, source = sorted(status["shards"], key=lambda shard: len(voters & set(shard["replicas"])))
    lost = sorted(set(target["replicas"]) - set(source["replicas"]), key=lambda id: id in voters)[:2]
    assert len(lost) == 2 and len(voters - set(lost)) >= 2, status
    asked, topic = next(it for it in cluster.brokers if it.id not in target["replicas"]), Topic(cluster, partitions=1)

    def shard():
        with contextlib.suppress(OSError):
            return json.loads(http(f"{asked.admin}/v1/topics/{topic.name}/shards"))[0]

    def move(to, *flags):
        weir("move", f"--topic={topic.name}", "--partition=0", f"--to={to['id']}", f"--admin={asked.admin}", *flags)

    # The target has a checkpoint from before the producer's batches.
    wait_until(lambda: shard() is not None, "that broker to know the topic")
    for to in target, source:
        if shard() != to["id"]:
            move(to)
    assert [offset_of(cluster, topic, batch) for batch in BATCHES] == [0, 1]

    if target_is_lost:
        cluster.bucket.set_faults(down=True)
        move(target, "--no-wait")
        replace_disks(*(cluster.brokers[id] for id in lost))
        cluster.bucket.set_faults()
        wait_until(lambda: shard() == target["id"], "the hand-over")
        wait_until(lambda: f"revive --shard {target['id']}" in str(asked.status()["troubles"]), "the advice")
    else:
        move(target)
        cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    return cluster, topic, target["id"], asked


def restore(cluster):
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)


@pytest.mark.parametrize("revived_from", ["its survivor", "the bucket alone"])
def test_a_retry_is_stored_once_if_the_new_shard_is_revived_before_version_4(start_cluster, revived_from):
    cluster, topic, target, asked = move_a_partition(start_cluster, target_is_lost=True)
    flags = [f"--from={asked.id}"] * (revived_from == "the bucket alone")
    weir("revive", f"--shard={target}", *flags, "--accept-data-loss", f"--admin={asked.admin}")
    assert offset_of(cluster, topic, BATCHES[1]) == 1, "the retry was stored again"


def test_so_is_it_if_the_cluster_is_restored_after_that_move(start_cluster):
    cluster, topic, _, _ = move_a_partition(start_cluster, False, SETTINGS | {"seal.interval": "1h"})
    restore(cluster)
    assert offset_of(cluster, topic, BATCHES[1]) == 1, "the retry was stored again"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the retry was stored again"),
    reason="before version 4, a restore's claim drops the move, and with it the only copy of its producers",
)
def test_so_is_it_if_the_cluster_is_restored_in_the_middle_of_that_move(start_cluster):
    cluster, topic, _, _ = move_a_partition(start_cluster, target_is_lost=True)
    restore(cluster)
    assert offset_of(cluster, topic, BATCHES[1]) == 1, "the retry was stored again"
