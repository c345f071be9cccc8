"""Damaged checkpoints of the catalog are repaired from a peer (P1), whichever build restored the cluster."""

import os
import time

import pytest

from cluster import WEIR, wait_until, weir
from kits.late_commands import relays_between
from kits.old_disks import QUICK_SEALS, holds_within, kill_at_once, reboot, spoil_the_catalogs_checkpoint, status_of
from kits.old_disks import troubles_of
from survivors import follow_the_advice, replace_disks
from traffic import Topic

PREVIOUS = os.environ.get("WEIR_PREVIOUS_BIN")
pytestmark = pytest.mark.skipif(not PREVIOUS, reason="this checkout lacks the earlier commits")


def revived_and_restored(cluster):
    """By the earlier build. The brokers are then of this one."""
    Topic(cluster).write(100)
    cluster.wait_sealed()
    voters = [cluster.brokers[id] for id in cluster.status()["catalog"]["replicas"]]
    replace_disks(*voters[: len(voters) // 2 + 1])
    follow_the_advice(voters[-1])
    cluster.wait_in_sync()
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.wipe()
    weir("restore", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", executable=PREVIOUS)
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: len(status["catalog"]["in_sync"]) == len(voters), "all the voters")
    return cluster


def assert_is_repaired(cluster, damaged):
    status, sound = cluster.status(), next(it for it in cluster.brokers if it not in damaged)
    cluster_id, voters = status["cluster"], len(status["catalog"]["replicas"])
    kill_at_once(*cluster.brokers)
    for broker in damaged:
        spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    for broker in cluster.brokers:
        broker.restart()

    def is_whole():
        return (status := status_of(sound)) and len(status["catalog"]["in_sync"]) == voters

    assert holds_within(15, is_whole), f"one disk has a good copy, and yet: {sound.status()['troubles']}"


def test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored(start_cluster):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS))
    assert_is_repaired(cluster, damaged=cluster.brokers[:2])


BEFORE_VERSION_4 = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^one disk has a good copy"),
    reason="before cluster version 4, only a shared shard shows that a disk is not from before the restore",
)


@pytest.mark.parametrize("version", [pytest.param(3, marks=BEFORE_VERSION_4), 4])
def test_so_are_those_of_voters_that_share_no_shard_with_a_whole_copy(start_cluster, version):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, brokers=7, shards=1, settings=QUICK_SEALS))
    if version == 4:
        weir("resume", f"--admin={cluster.brokers[0].admin}")
        weir("upgrade", "finish", f"--admin={cluster.brokers[0].admin}")
        cluster.wait_for_all(lambda status: status["cluster_version"] == 4, "the upgrade")
        cluster.wait_in_sync()
    status = cluster.status()
    holders, voters = status["shards"][0]["replicas"], status["catalog"]["replicas"]
    assert len(voters) == 5 and set(holders) < set(voters), status
    assert_is_repaired(cluster, damaged=[cluster.brokers[id] for id in holders])


def test_one_such_voter_does_not_hold_up_the_others_after_a_power_cut(start_cluster):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, brokers=7, shards=1, settings=QUICK_SEALS))
    status = cluster.status()
    damaged = min(set(status["catalog"]["replicas"]) - set(status["shards"][0]["replicas"]))
    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    spoil_the_catalogs_checkpoint(cluster.brokers[damaged].data_dir, status["cluster"])
    for broker in cluster.brokers:
        broker.restart()

    def is_whole():
        return (status := status_of(cluster.brokers[damaged])) and len(status["catalog"]["in_sync"]) == 5

    assert holds_within(40, is_whole), "the others wait for its answer"


def test_nor_does_it_for_long_if_it_alone_cannot_hear_another_voter(start_cluster, ports):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, brokers=7, shards=1, settings=QUICK_SEALS))
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        holders, voters = status["shards"][0]["replicas"], status["catalog"]["replicas"]
        damaged, unheard = sorted(set(voters) - set(holders))
        kill_at_once(*cluster.brokers)
        reboot(cluster, *cluster.brokers)
        spoil_the_catalogs_checkpoint(cluster.brokers[damaged].data_dir, status["cluster"])

        def has_a_leader():
            return (status := status_of(cluster.brokers[holders[0]])) and status["catalog"]["leader"] is not None

        with network.cut([(damaged, unheard), (unheard, damaged)]):
            for broker in cluster.brokers:
                broker.restart()
            assert holds_within(100, has_a_leader), "the others wait for its answer"


def test_a_peer_that_has_no_log_does_not_make_a_voter_drop_its_own(start_cluster):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS))
    (damaged, emptied, whole), cluster_id = cluster.brokers, cluster.status()["cluster"]
    kill_at_once(*cluster.brokers)
    emptied.wipe()
    for broker in whole, emptied:
        broker.restart()
    # The empty broker learns of the catalog's incarnation, but there is no leader to copy from.
    wait_until(lambda: "the catalog needs broker" in troubles_of(emptied), "it to hear the whole copy")
    whole.kill()
    spoil_the_catalogs_checkpoint(damaged.data_dir, cluster_id)
    damaged.restart()
    time.sleep(7)
    whole.restart()

    def is_whole():
        return (status := status_of(whole)) and len(status["catalog"]["in_sync"]) == 3

    assert holds_within(40, is_whole), f"the log that could be repaired was dropped: {troubles_of(whole)}"


@pytest.mark.parametrize("fate", ["comes_late", "is_gone"])
def test_voters_keep_their_logs_while_the_whole_copy_that_shares_their_shard_is_down(start_cluster, fate):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, brokers=7, shards=1, settings=QUICK_SEALS))
    status = cluster.status()
    holders, voters = status["shards"][0]["replicas"], status["catalog"]["replicas"]
    late, *damaged, whole = (cluster.brokers[id] for id in sorted(voters, key=lambda id: id not in holders))
    kill_at_once(*cluster.brokers)
    for broker in damaged:
        spoil_the_catalogs_checkpoint(broker.data_dir, status["cluster"])
    for broker in cluster.brokers:
        if broker is not late:
            broker.restart()
    wait_until(lambda: f"the catalog needs broker {late.id}" in troubles_of(whole), "the advice")
    if fate == "comes_late":
        time.sleep(7)
        late.restart()
    else:
        weir("revive", "--catalog", f"--gone={late.id}", "--accept-data-loss", f"--admin={whole.admin}")

    def are_back():
        # A revival chooses its voters anew, and only those are listed as in sync.
        if (status := status_of(whole)) and len(status["catalog"]["in_sync"]) == len(voters):
            return {it.id for it in damaged} <= {it["id"] for it in status["brokers"] if it["ready"]}

    assert holds_within(40, are_back), f"logs that could be repaired were dropped: {troubles_of(whole)}"
