"""`weir revive` must not give up a copy that was there when the operator decided (P1)."""

import re
import urllib.error

import pytest

from cluster import http, wait_until, weir
from kits.late_commands import relays_between
from kits.old_disks import LOGS_ALONE, troubles_of
from survivors import assert_is_not_given_up, plan_that_names_nobody, replace_disks, revival_command, revive
from traffic import Topic


def plan_on(survivor, which, asked):
    """Returns the command that the dry run prints, once the status names that survivor."""
    advice = f"go on from broker {survivor.id}'s copy: `weir revive {which} --dry-run`"
    wait_until(lambda: advice in troubles_of(asked), "the advice")
    return revival_command(asked, *which.split())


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
    which = f"--shard {shard['id']}"
    command = plan_on(survivor, which, witness)

    survivor.kill()
    wait_until(lambda: is_advised(None), "the survivor to be missed")
    assert_is_not_given_up(survivor, command, witness)

    # A plan that was made while it was down does no harm once it is back.
    from_nothing = revival_command(witness, *which.split())
    survivor.restart()
    wait_until(lambda: is_advised(survivor.id), "it to be heard")
    assert f"unsealed records on broker {survivor.id}" in weir(*from_nothing)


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
    assert "nothing was changed" in weir(*revive, "--accept-data-loss", succeeds=False)

    # Nor is it enough to name another.
    command = revival_command(lesser, "--catalog")
    assert_is_not_given_up(best, [word.replace(f"gone={best.id}", f"gone={lost[0].id}") for word in command], lesser)
    weir(*command, "--dry-run")

    # The survivor checks the plan itself, since a broker may go down after the command has looked.
    order = {"broker": lesser.id, "plan": plan_that_names_nobody(None, lesser)}
    with pytest.raises(urllib.error.HTTPError, match="409") as refusal:
        http(f"{lesser.admin}/v1/revive", "POST", order)
    assert f"broker {best.id} is down" in refusal.value.read().decode()


def test_a_shard_whose_every_machine_is_gone_is_revived_as_the_status_advises(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    shard = next(it for it in status["shards"] if len(voters & set(it["replicas"])) < 2)
    asked = cluster.brokers[min(voters - set(shard["replicas"]))]
    for id in shard["replicas"]:
        cluster.brokers[id].kill()

    gone = ", ".join(map(str, sorted(shard["replicas"])))
    advice = f"shard {shard['id']} needs broker {gone}:[^`]*`weir revive (--shard {shard['id']}) --dry-run`"

    def advised():
        return asked.status()["catalog"]["leader"] not in [None, *shard["replicas"]] and re.search(advice, troubles_of(asked))

    command = wait_until(advised, "the advice")[1].split()
    assert "serves again" in revive(asked, *command)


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
    command = plan_on(best, "--shard 0", [best, *witnesses][-1])
    best.kill()
    behind.restart()
    asked = [behind, *witnesses][-1]
    advice = f"shard 0 needs broker {lost.id}, {best.id}:[^`]*go on from broker {behind.id}'s copy"
    wait_until(lambda: re.search(advice, troubles_of(asked)), "it to be missed")
    assert_is_not_given_up(best, command, asked)


def test_the_catalogs_survivor_is_not_given_up_if_a_lost_voter_returns_just_as_it_goes_down(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    lost, best, behind = cluster.brokers
    cluster.wait_in_sync()
    cluster.bucket.set_faults(down=True)
    behind.kill()
    wait_until(lambda: best.status()["catalog"]["leader"] in (lost.id, best.id), "a leader")
    weir("topic", "create", "kept-by-the-survivor", f"--bootstrap={best.kafka}")
    lost.kill()
    command = plan_on(best, "--catalog", best)
    best.kill()
    cluster.bucket.set_faults()
    behind.restart()
    advice = f"catalog needs broker {lost.id}, {best.id}:[^`]*go on from broker {behind.id}'s copy"
    wait_until(lambda: re.search(advice, troubles_of(behind)), "it to be missed")
    assert_is_not_given_up(best, command, behind)


def test_a_shards_survivor_is_not_given_up_if_it_has_only_just_fallen_silent(start_cluster):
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

    command = plan_on(best, f"--shard {id}", asked)
    best.pause()
    try:
        behind.restart()
        wait_until(lambda: is_advised(behind), "it to be missed")
        assert_is_not_given_up(best, command, asked)
    finally:
        best.resume()


def test_a_shards_survivor_is_not_given_up_at_a_voter_that_was_only_cut_off(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=1)
        best, lost, behind = (cluster.brokers[id] for id in cluster.status()["shards"][0]["replicas"])
        with network.cut(way for it in (best, lost) for way in [(it.id, behind.id), (behind.id, it.id)]):
            topic.write(100)
            lost.kill()
            command = plan_on(best, "--shard 0", best)
            best.kill()
            advice = f"shard 0 needs broker [^`]*go on from broker {behind.id}'s copy"
            wait_until(lambda: re.search(advice, troubles_of(behind)), "both to be missed")
            assert_is_not_given_up(best, command, behind)


def test_one_command_from_a_broker_with_a_new_disk_revives_the_catalog_though_its_survivor_restarts(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_in_sync()
    asked, other, survivor = cluster.brokers
    replace_disks(asked, other)
    # A broker that has just started knows no more of the catalog than it will at its next start.
    survivor.kill()
    survivor.restart()
    command = plan_on(survivor, "--catalog", asked)
    survivor.kill()
    survivor.restart()
    assert "The catalog has a leader again" in weir(*command)
    assert re.search("needs no revival|is for incarnation 0", weir(*command, succeeds=False))
