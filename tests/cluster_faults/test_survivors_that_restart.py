"""`weir revive` must not give up a copy that was there when the operator decided (P1)."""

import re
import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from kits.late_commands import relays_between
from kits.old_disks import LOGS_ALONE, troubles_of
from survivors import replace_disks
from traffic import Topic


def wait_for_a_plain_command_to_do(asked, survivor, which):
    """Returns the command that the status advises."""
    advice = f"go on from broker {survivor.id}'s copy: `weir (revive {which}.*?) --dry-run`"
    command = wait_until(lambda: re.search(advice, troubles_of(asked)), "the advice")[1]
    assert "needs  " not in weir("revive", *which.split(), "--dry-run", f"--admin={asked.admin}")
    return command.split()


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
    assert ran.returncode == 1 and f"--gone {survivor.id}" in ran.stderr

    # Advice that was read while it was down does no harm once it is back.
    survivor.restart()
    wait_until(lambda: is_advised(survivor.id), "it to be heard")
    assert f"unsealed records on broker {survivor.id}" in weir(*revive, f"--gone={survivor.id}", "--accept-data-loss")


def test_the_catalog_is_not_revived_from_a_lesser_copy_while_its_best_survivor_restarts(start_cluster):
    cluster = start_cluster(brokers=4, shards=1, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    *lost, best = (cluster.brokers[it] for it in cluster.status()["catalog"]["replicas"])
    lesser = next(it for it in cluster.brokers if it not in [*lost, best])
    lesser.kill()
    Topic(cluster, partitions=1)
    best.kill()
    replace_disks(*lost)
    lesser.restart()
    wait_until(lambda: f"the catalog needs broker {best.id}:" in troubles_of(lesser), "the advice")
    revive = ["revive", "--catalog", f"--admin={lesser.admin}"]
    assert "was not revived" in weir(*revive, "--accept-data-loss", succeeds=False)

    # Nor is it enough to name another.
    assert f"needs     --gone {best.id}," in weir(*revive, f"--gone={lost[0].id}", "--dry-run")
    assert "needs  " not in weir(*revive, f"--gone={best.id}", "--dry-run")


def test_a_shard_whose_every_machine_is_gone_is_revived_as_the_status_advises(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    shard = next(it for it in status["shards"] if len(voters & set(it["replicas"])) < 2)
    asked = cluster.brokers[min(voters - set(shard["replicas"]))]
    for id in shard["replicas"]:
        cluster.brokers[id].kill()

    gone = ",".join(map(str, sorted(shard["replicas"])))
    advice = f"`weir (revive --shard {shard['id']} --gone {gone}) --dry-run`"

    def advised():
        return asked.status()["catalog"]["leader"] not in [None, *shard["replicas"]] and re.search(advice, troubles_of(asked))

    command = wait_until(advised, "the advice")[1].split()
    assert "serves again" in weir(*command, "--accept-data-loss", f"--admin={asked.admin}")


@pytest.mark.parametrize("brokers", [3, 4])
def test_a_survivor_is_not_given_up_if_a_lost_voter_returns_just_as_it_goes_down(start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    cluster.wait_in_sync()
    lost, best, behind = replicas = [cluster.brokers[id] for id in sorted(cluster.status()["shards"][0]["replicas"])]
    # A broker without a replica hears it all. The voter that returns has heard nothing.
    witnesses = [it for it in cluster.brokers if it not in replicas]
    behind.kill()
    topic.write(100)
    lost.kill()
    for broker in best, *witnesses:
        wait_for_a_plain_command_to_do(broker, best, "--shard 0")
    best.kill()
    behind.restart()
    asked = [behind, *witnesses][-1]
    advice = f"shard 0 needs broker {lost.id}, {best.id}:[^`]*go on from broker {behind.id}'s copy"
    wait_until(lambda: re.search(advice, troubles_of(asked)), "it to be missed")
    dry_run = weir("revive", "--shard=0", "--dry-run", f"--admin={asked.admin}")
    assert f"needs     --gone {lost.id},{best.id}," in dry_run, "the best survivor would be given up"


def advised_or_plain(reason):
    gives_it_up = pytest.RaisesExc(AssertionError, match="^the best survivor would be given up")
    plain = pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=gives_it_up, reason=reason))
    return pytest.mark.parametrize("is_as_advised", [True, plain], ids=["as_advised", "plain"])


@advised_or_plain("the voter that returns looks like a sole survivor that was started after the others were lost")
def test_nor_is_the_catalogs_if_a_lost_voter_returns_just_then(start_cluster, is_as_advised):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    lost, best, behind = cluster.brokers
    cluster.wait_in_sync()
    cluster.bucket.set_faults(down=True)
    behind.kill()
    wait_until(lambda: best.status()["catalog"]["leader"] in (lost.id, best.id), "a leader")
    weir("topic", "create", "kept-by-the-survivor", f"--bootstrap={best.kafka}")
    lost.kill()
    advised = wait_for_a_plain_command_to_do(best, best, "--catalog")
    best.kill()
    cluster.bucket.set_faults()
    behind.restart()
    advice = f"catalog needs broker {lost.id}, {best.id}:[^`]*go on from broker {behind.id}'s copy"
    wait_until(lambda: re.search(advice, troubles_of(behind)), "it to be missed")
    command = advised if is_as_advised else ["revive", "--catalog"]
    dry_run = weir(*command, "--dry-run", f"--admin={behind.admin}")
    assert f"needs     --gone {lost.id},{best.id}," in dry_run, "the best survivor would be given up"


def test_nor_is_a_shards_if_it_has_only_just_fallen_silent(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = status["catalog"]["replicas"]
    shard = next(it for it in status["shards"] if not set(it["replicas"]) & set(voters))
    asked, id = cluster.brokers[voters[0]], shard["id"]
    emptied, best, behind = (cluster.brokers[it] for it in shard["replicas"])
    topic = Topic(cluster, partitions=2)
    topic.keep_to_shard(shard)
    behind.kill()
    topic.write(100)
    replace_disks(emptied)

    def is_advised(survivor):
        return f"broker {survivor.id}'s copy: `weir revive --shard {id} " in troubles_of(asked)

    wait_until(lambda: is_advised(best), "the advice")
    best.pause()
    try:
        behind.restart()
        wait_until(lambda: is_advised(behind), "it to be missed")
        dry_run = weir("revive", f"--shard={id}", "--dry-run", f"--admin={asked.admin}")
    finally:
        best.resume()
    assert "needs     --gone" in dry_run, "the best survivor would be given up"


@advised_or_plain("to a voter that was cut off, the others look as if they were lost together")
def test_nor_is_a_shards_at_a_voter_that_was_only_cut_off(start_cluster, ports, is_as_advised):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=1)
        best, lost, behind = (cluster.brokers[id] for id in cluster.status()["shards"][0]["replicas"])
        with network.cut(way for it in (best, lost) for way in [(it.id, behind.id), (behind.id, it.id)]):
            topic.write(100)
            lost.kill()
            advised = wait_for_a_plain_command_to_do(best, best, "--shard 0")
            assert f"add       {' '.join(advised[3:])}," in weir("revive", "--shard=0", "--dry-run", f"--admin={best.admin}")
            best.kill()
            advice = f"shard 0 needs broker [^`]*go on from broker {behind.id}'s copy"
            wait_until(lambda: re.search(advice, troubles_of(behind)), "both to be missed")
            command = advised if is_as_advised else ["revive", "--shard=0"]
            dry_run = weir(*command, "--dry-run", f"--admin={behind.admin}")
    assert "needs     --gone" in dry_run, "the best survivor would be given up"
