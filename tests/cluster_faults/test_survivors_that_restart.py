"""`weir revive` must not give up a copy that was there when the operator decided (P1)."""

import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from kits.old_disks import LOGS_ALONE
from traffic import Topic


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="revived from nothing"),
    reason="it chooses among the brokers that are up at that instant, and only warns of the others",
)
def test_a_shard_is_not_revived_from_nothing_while_its_survivor_restarts(start_cluster):
    cluster = start_cluster(brokers=4, shards=4, settings=LOGS_ALONE)
    Topic(cluster, partitions=8).write(100)
    cluster.wait_in_sync()
    # The catalog keeps its majority, since one of the lost disks is not a voter's.
    voters = cluster.status()["catalog"]["replicas"]
    shard = next(it for it in cluster.status()["shards"] if not set(it["replicas"]) <= set(voters))
    survivor, *lost = (cluster.brokers[it] for it in sorted(shard["replicas"], key=lambda it: it not in voters))
    witness = next(it for it in cluster.brokers if it.id not in shard["replicas"])
    for broker in lost:
        broker.kill()
    for broker in lost:
        broker.wipe()
        broker.restart()

    def is_advised(source):
        status = witness.status()
        remedies = [it["last_resort"] for it in status["advice"] if it["log"] == {"Shard": [shard["id"], 0]}]
        can_lead = [it.id for it in cluster.brokers if it.running()]
        return status["catalog"]["leader"] in can_lead and {"Revive": {"from": source}} in remedies

    wait_until(lambda: is_advised(survivor.id) and set(voters) <= set(witness.status()["catalog"]["in_sync"]), "the advice")
    revive = ["revive", f"--shard={shard['id']}", f"--admin={witness.admin}"]
    assert f"unsealed records on broker {survivor.id}" in weir(*revive, "--dry-run")

    survivor.kill()
    wait_until(lambda: is_advised(None), "the survivor to be missed")
    ran = subprocess.run([WEIR, *revive, "--accept-data-loss"], capture_output=True, text=True, timeout=120)
    assert "serves again" not in ran.stdout, f"revived from nothing:\n{ran.stdout}"
