"""A log that lost its majority goes on from a survivor, and the status says how (P1, P3)."""

import contextlib
import re
import subprocess
import time
import urllib.error
from pathlib import Path

import pytest

import raw_kafka
from cluster import WEIR, http, pause_all, wait_until, weir
from kits.old_disks import LOGS_ALONE, first_acknowledgement, holds_within, status_of, troubles_of
from kits.single_links import relays_between
from survivors import HOLE, assert_is_not_given_up, assert_keeps, follow_the_advice, plan_that_names_nobody, replace_disks, revival_command, revive
from traffic import Topic, value_of

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
MEDIUM_LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}
QUICK = {"log.capacity": "96MiB", "seal.interval": "300ms", "tuning.chore_interval": "200ms"}


def assert_goes_on_past_a_hole(topic):
    before = {partition: set(offsets) for partition, offsets in topic.acknowledged.items()}
    topic.write(400)
    for partition in topic.partitions:
        assert min(set(topic.acknowledged[partition]) - before[partition]) >= HOLE
    topic.check(dense=False)


def test_two_of_three_disks_are_lost_and_the_third_keeps_every_record(start_cluster):
    cluster = start_cluster(settings=MEDIUM_LOGS_ALONE)
    topic = Topic(cluster, partitions=6)
    topic.write(3000)
    topic.commit("readers", 100)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    replace_disks(*lost)

    assert len(follow_the_advice(survivor)) == 1 + len(survivor.status()["shards"])
    assert_keeps(topic, topic.acknowledged)
    assert topic.committed("readers") == 100
    assert_goes_on_past_a_hole(topic)
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: not status["troubles"], "all to be well")


def test_to_put_the_old_disks_back_as_the_status_advises_loses_nothing(start_cluster):
    cluster = start_cluster(settings=MEDIUM_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    *lost, survivor = cluster.brokers
    survivor.kill()
    topic.write(1000)
    for broker in lost:
        broker.kill()
        broker.data_dir.rename(f"{broker.data_dir}-old")
    for broker in cluster.brokers:
        broker.restart()
    cluster.wait_for_trouble("the catalog lost its majority: put the old disks back")
    everything = ["revive", "--catalog", "--shard=0,1,2", f"--admin={survivor.admin}"]
    assert weir(*everything, "--dry-run").count("gives up") == 4
    assert "nothing was changed" in weir(*everything, succeeds=False)

    for broker in lost:
        broker.kill()
        broker.wipe()
        Path(f"{broker.data_dir}-old").rename(broker.data_dir)
        broker.restart()
    topic.write(1000)
    topic.check()


@pytest.mark.parametrize("brokers, lost, are_replaced", [(5, 2, True), (9, 3, True), (6, 3, False)])
def test_losing_the_catalogs_voters_costs_no_shard_that_kept_its_majority_a_record(
    start_cluster, brokers, lost, are_replaced
):
    cluster = start_cluster(brokers=brokers, settings=MEDIUM_LOGS_ALONE)
    cluster.wait_in_sync()
    # So that not even the topic is in the bucket.
    cluster.bucket.kill()
    status = cluster.status()
    lost = set(status["catalog"]["replicas"][:lost])
    spared = next(shard for shard in status["shards"] if len(lost & set(shard["replicas"])) < 2)
    topic = Topic(cluster, partitions=2 * brokers)
    topic.keep_to_shard(spared)
    topic.write(6000)

    for id in lost:
        cluster.brokers[id].kill()
    if are_replaced:
        replace_disks(*(cluster.brokers[id] for id in lost))
    cluster.bucket.restart()
    commands = follow_the_advice(cluster.brokers[-1])
    assert commands[0] == "revive --catalog" and f"revive --shard {spared['id']}" not in commands

    topic.write(400)
    topic.check()
    Topic(cluster, "newer", partitions=brokers).write(400)


def test_a_survivor_that_lacks_seals_is_brought_up_to_the_archive_first(start_cluster):
    cluster = start_cluster(settings=QUICK)
    older = Topic(cluster, "older")
    older.write(1000)
    *lost, survivor = cluster.brokers
    survivor.kill()
    newer = Topic(cluster, "newer")
    for topic in older, newer:
        topic.write(2000)
    cluster.wait_sealed()
    replace_disks(*lost)
    survivor.restart()
    cluster.status()

    follow_the_advice(survivor)
    for topic in older, newer:
        topic.check()
        assert_goes_on_past_a_hole(topic)
    cluster.wait_sealed()
    assert cluster.verify()["records"] == older.count() + newer.count()


@pytest.mark.parametrize("how", ["with their disks", "from a pause"])
def test_voters_that_were_given_up_come_back_and_reuse_no_offset(start_cluster, how):
    cluster = start_cluster(shards=1, settings=MEDIUM_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    assert topic.read() == topic.acknowledged
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    kept = {partition: dict(offsets) for partition, offsets in topic.acknowledged.items()}
    survivor.kill()
    topic.write(400)
    for broker in lost:
        broker.kill() if how == "with their disks" else broker.pause()
    survivor.restart()

    cluster.bootstrap = survivor.kafka
    wait_until(cluster.statuses, "the survivor to start")
    advice = "the catalog needs broker 0, 1: start or reconnect each on its own disk"
    wait_until(lambda: advice in str(survivor.status()["troubles"]), "the advice to wait")
    follow_the_advice(survivor)
    assert_keeps(topic, kept)

    for broker in lost:
        broker.restart() if how == "with their disks" else broker.resume()
    has_grown = lambda status: all(len(it["in_sync"]) == 3 for it in [status["catalog"], *status["shards"]])
    cluster.wait_for_all(has_grown, "the old voters to join the new logs")
    assert_goes_on_past_a_hole(topic)
    survivor.kill()
    cluster.bootstrap = lost[0].kafka
    assert_goes_on_past_a_hole(topic)


def test_a_shards_revival_waits_out_an_election_of_the_catalog(start_cluster):
    """The runbook revives shards straight after the catalog, whose survivor may just then be handing on its lead."""
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    *others, survivor = cluster.brokers
    replace_disks(*others)
    wait_until(lambda: "revive --catalog --dry-run" in troubles_of(survivor), "the advice, once both are heard")
    revive(survivor, "--catalog")
    wait_until(lambda: "revive --shard 0 --dry-run" in troubles_of(survivor), "the shard's advice")
    wait_until(lambda: len(survivor.status()["catalog"]["in_sync"]) == 3, "the catalog's other voters")

    command = [WEIR, *revival_command(survivor, "--shard=0")]
    pause_all(others)
    wait_until(lambda: survivor.status()["catalog"]["leader"] is None, "the catalog to lose its leader")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as revival:
        with contextlib.suppress(subprocess.TimeoutExpired):
            revival.wait(1)
        for broker in others:
            broker.resume()
        said, _ = revival.communicate(timeout=120)
    assert revival.returncode == 0 and "serves again" in said, said


# --- `weir revive` must not give up a copy that was there when the operator decided (P1).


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


# --- Replicas that were given up acknowledge nothing once they can know it (P1).
#
# "Never lose data that was confirmed as saved." docs/disasters.md: "A lost broker may come back
# later, even with its old disk."

SERIAL = 1 << 40


def assert_is_kept_if_acknowledged(topic, offset, said):
    if offset is not None:
        found = topic.read(seconds=30)[topic.partitions[0]]
        assert SERIAL in found.values(), f"acknowledged at offset {offset}, and gone. It had said: {said}"


def offer(brokers, topic):
    value = value_of(SERIAL, topic.record_size)
    return first_acknowledgement(brokers, topic.name, topic.partitions[0], value, seconds=10)


def test_voters_that_read_of_the_revival_in_the_bucket_take_no_record(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    for broker in lost:
        broker.kill()
    follow_the_advice(survivor)

    # Their zone gets its power back just while the survivor is being restarted.
    survivor.kill()
    for broker in lost:
        broker.restart()
    holds_within(15, lambda: "was revived" in troubles_of(lost[0]))
    said, offset = troubles_of(lost[0]), offer(lost, topic)

    survivor.restart()
    wait_until(lambda: (status_of(lost[0]) or {}).get("catalog_incarnation"), "them to meet")
    has_grown = lambda it: all(len(log["in_sync"]) == 3 for log in [it["catalog"], *it["shards"]])
    cluster.wait_for_all(has_grown, "the old voters to join the new logs")
    assert_is_kept_if_acknowledged(topic, offset, said)


def test_replicas_that_reach_a_broker_which_knows_of_the_revival_take_no_record(start_cluster):
    cluster = start_cluster(brokers=5, shards=5, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = [cluster.brokers[id] for id in status["catalog"]["replicas"]]
    lost = [broker for broker in cluster.brokers if broker not in voters]
    shard = next(it for it in status["shards"] if {broker.id for broker in lost} < set(it["replicas"]))
    topic = Topic(cluster, partitions=10)
    topic.keep_to_shard(shard)
    topic.write(100)
    for broker in lost:
        broker.kill()

    leaderless = lambda: [it["id"] for it in voters[0].status()["shards"] if it["leader"] is None]
    wait_until(lambda: shard["id"] in leaderless(), "the shard to stop")
    revive(voters[0], f"--shard={shard['id']}")
    topic.write(100)

    # They return while the catalog has no leader. They reach every broker that is up.
    *away, witness = voters
    for broker in away:
        broker.kill()
    for broker in lost:
        broker.restart()
    wait_until(lambda: all(b["up"] for b in witness.status()["brokers"] if b["id"] == lost[0].id), "it")
    offset = offer(lost, topic)
    said = troubles_of(lost[0])

    for broker in away:
        broker.restart()
    is_current = lambda it: it["shards"] and it["shards"][shard["id"]]["incarnation"] == 1
    cluster.wait_for_all(is_current, "every broker to hear of the revival")
    wait_until(lambda: not leaderless(), "every shard to have a leader")
    assert_is_kept_if_acknowledged(topic, offset, said)


SETTINGS = {"log.capacity": "96MiB", "seal.interval": "1s", "balance.partitions": "false"}


def send_to_each(brokers, topic, seconds):
    """Returns the serials that one of them has acknowledged."""
    acknowledged, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        for broker in brokers:
            serial = next(topic.serials)
            batch = raw_kafka.batch(raw_kafka.record(value_of(serial, topic.record_size)))
            with contextlib.suppress(OSError):
                if raw_kafka.produce(broker, topic.name, topic.partitions[0], batch) == 0:
                    acknowledged.append(serial)
        time.sleep(0.05)
    return acknowledged


@pytest.mark.parametrize("catalog", ["has none"])
def test_replicas_that_come_back_to_a_revived_shard_take_no_record(start_cluster, catalog):
    """Replicas that were given up for lost, and come back within reach of the rest, acknowledge nothing that is then lost (P1)."""
    cluster = start_cluster(brokers=6, shards=2, settings=SETTINGS)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = status["catalog"]["replicas"]
    shard = min(status["shards"], key=lambda it: len(set(voters) & set(it["replicas"])))
    given_up = [cluster.brokers[id] for id in shard["replicas"] if id not in voters][:2]
    asked, *others = (cluster.brokers[id] for id in voters)
    topic = Topic(cluster, partitions=2, record_size=100)
    topic.keep_to_shard(shard)
    topic.write(100)
    time.sleep(2)

    for broker in given_up:
        broker.kill()
    wait_until(lambda: f"revive --shard {shard['id']}" in str(asked.status()["troubles"]), "the advice")
    revive(asked, f"--shard={shard['id']}")
    topic.write(100)

    # Nothing is cut off: they hear every broker that is up, and those all know of the revival.
    away = others if catalog == "has none" else []
    for broker in away:
        broker.kill()
    wait_until(lambda: not away or asked.status()["catalog"]["leader"] is None, "the catalog to stop")
    time.sleep(2)
    for broker in given_up:
        broker.restart()
    acknowledged = send_to_each(given_up, topic, seconds=10)
    for broker in away:
        broker.restart()
    cluster.wait_in_sync()
    time.sleep(5)

    lost = set(acknowledged) - set(topic.read(seconds=30)[topic.partitions[0]].values())
    assert not lost, f"{len(lost)} of the {len(acknowledged)} records that they acknowledged are gone"
