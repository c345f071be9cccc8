"""Partitions change shards under load, by hand and by themselves, and no client can tell."""

import itertools
import random
import time

from cluster import wait_until
from load import TOPIC, checked_load, leader_epoch, operate, shards_of, verify


def move(cluster, partition, to, *flags):
    operate(cluster, "move", f"--topic={TOPIC}", f"--partition={partition}", f"--to={to}", *flags)


def test_a_partition_goes_round_the_shards_and_its_leader_epoch_only_rises(start_cluster):
    cluster = start_cluster(brokers=3, shards=3)
    with checked_load(cluster, seconds=10) as bench:
        epochs = [leader_epoch(cluster.brokers[0])]
        while bench.poll() is None or len(epochs) < 5:
            to = (shards_of(cluster)[0] + 1) % 3
            move(cluster, 0, to)
            assert shards_of(cluster)[0] == to
            epochs.append(leader_epoch(cluster.brokers[0]))
            time.sleep(0.5)
    assert all(earlier < later for earlier, later in itertools.pairwise(epochs)), epochs
    verify(cluster)


def test_moves_survive_a_crash_at_any_moment(start_cluster):
    cluster, dice = start_cluster(brokers=3, shards=3), random.Random(7)
    # Slow enough for a crash to land between the steps.
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 60})
    with checked_load(cluster, seconds=25) as bench:
        while bench.poll() is None:
            partition = dice.randrange(12)
            to = (shards_of(cluster)[partition] + dice.randint(1, 2)) % 3
            move(cluster, partition, to, "--no-wait")
            time.sleep(dice.uniform(0, 0.3))
            victim = dice.choice(cluster.brokers)
            victim.kill()
            victim.restart()
            cluster.wait_in_sync()
            cluster.wait_for_all(lambda status: status["caught_up"], "the restart")
            # The restarted broker's copy of the catalog may at first be from before the move.
            has_moved = lambda: all(shards_of(cluster, it)[partition] == to for it in range(3))
            wait_until(has_moved, "every broker to have the partition on its new shard")
            cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    verify(cluster)


def test_with_the_bucket_down_a_move_waits_in_plain_sight_and_can_be_cancelled(start_cluster):
    cluster = start_cluster(brokers=3, shards=3)
    with checked_load(cluster, seconds=6):
        before = shards_of(cluster)
        cluster.bucket.set_faults(down=True)
        for partition in (0, 1):
            move(cluster, partition, (before[partition] + 1) % 3, "--no-wait")
        assert f"partition {TOPIC}/0 moves from shard {before[0]}" in operate(cluster, "status")
        operate(cluster, "move", f"--topic={TOPIC}", "--partition=1", "--cancel")
    # Every record was acknowledged and read meanwhile.
    cluster.bucket.set_faults()
    cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    assert shards_of(cluster) == [(before[0] + 1) % 3, *before[1:]]


def test_partitions_move_by_themselves_until_the_load_is_even_and_then_stay(start_cluster):
    settings = {"balance.after": "3s", "balance.above": "10kB"}
    # One broker leads two of the four shards, and so starts with 1.5 times the mean.
    cluster = start_cluster(brokers=3, shards=4, settings=settings)

    def most_led():
        leaders = [shard["replicas"][0] for shard in cluster.status()["shards"]]
        return max(sum(leaders[on] == it.id for on in shards_of(cluster)) for it in cluster.brokers)

    with checked_load(cluster, seconds=30, partitions=48):
        wait_until(lambda: most_led() <= 1.3 * 16 and not cluster.status()["moves"], "an even load")
        time.sleep(10)
        settled = shards_of(cluster)
    assert shards_of(cluster) == settled
