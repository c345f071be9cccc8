"""Replicas and voters, as a cluster grows and shrinks.

A cluster has a single broker, or three and more. `weir grow` makes the first kind into the second.
"""

import itertools
import json
import re
import signal
import time

import pytest

from cluster import WEIR, Cluster, http, wait_until, weir
from kits.founding_by_hand import Site
from kits.old_disks import LOGS_ALONE, QUICK_SEALS, grow, image_of, join, put_back, reboot, troubles_of, wait_until_whole
from kits.operating import comes_true, operate
from kits.previous_release import PREVIOUS, needs_previous
from relay import Tap
from traffic import Topic


def grow_command(cluster):
    return ["grow", f"--config={cluster.dir / 'broker-0.toml'}"]


@pytest.mark.parametrize("settings", [LOGS_ALONE, QUICK_SEALS], ids=["unsealed", "sealed"])
def test_a_single_broker_grows_with_all_that_it_had_and_leaves_no_hole(start_cluster, settings):
    cluster = start_cluster(brokers=1, shards=2, settings=settings)
    topic = Topic(cluster)
    topic.write(1000)
    topic.commit("billing", 100)
    # One idempotent producer writes from before the stop until after the growth.
    with topic.writing(per_second=200):
        topic.wait_for_progress()
        grow(cluster)
        topic.wait_for_progress()
    cluster.wait_for_all(lambda it: it["generation"] == 1 and not it["troubles"], "all to be well")

    first = cluster.brokers[0]
    first.kill()
    first.wipe()
    topic.write(1000)
    topic.check()
    assert topic.committed("billing") == 100


def test_a_cluster_that_has_grown_is_restored_from_its_bucket(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK_SEALS)
    topic = Topic(cluster)
    topic.write(1000)
    brokers = [*cluster.brokers, *grow(cluster)]
    topic.write(1000)
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    topic.check()


@pytest.mark.parametrize("version", [6, 7])
def test_a_broker_that_tries_to_join_a_single_one_is_told_to_grow_it(start_cluster, version):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE | {"tuning.newest_version": version})
    first, second = cluster.brokers[0], join(cluster)
    for broker in first, second:
        wait_until(lambda: "broker 1 cannot join" in troubles_of(broker), "the status to say why it waits")
        assert "weir grow" in troubles_of(broker)
    assert len(first.status()["brokers"]) == 1 and not second.status()["shards"]
    second.kill()
    wait_until(lambda: not troubles_of(first), "all to be well")


def test_brokers_that_were_started_too_early_join_once_the_single_one_has_grown(start_cluster):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE)
    first, *others = cluster.brokers[0], join(cluster), join(cluster)
    wait_until(lambda: all("weir grow" in troubles_of(it) for it in others), "them to be turned away")
    first.kill(signal.SIGTERM)
    weir(*grow_command(cluster))
    first.restart()
    wait_until_whole(*cluster.brokers)


@pytest.mark.parametrize("disk", ["has crashed", "is from an earlier stop", "is from before the growth"])
def test_a_disk_that_may_lack_records_is_not_grown(start_cluster, tmp_path, disk):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster)
    topic.write(100)
    first.kill(signal.SIGTERM)
    image = image_of(first, tmp_path / "image")
    if disk == "is from before the growth":
        weir(*grow_command(cluster))
        join(cluster), join(cluster)
    first.restart()
    topic.write(100)
    first.kill(signal.SIGKILL if disk == "has crashed" else signal.SIGTERM)
    if disk != "has crashed":
        reboot(cluster, first)
        put_back(first, image)
    said = weir(*grow_command(cluster), succeeds=False)
    assert ("generation 1" if disk == "is from before the growth" else "`weir restore`") in said


@pytest.mark.parametrize(
    "step, meanwhile",
    [*itertools.product(["-taken", "archive/slots/"], ["nothing runs", "the broker is started"]), ("archive/slots/", "it is vouched for")],
)
def test_a_growth_that_is_killed_after_a_claim_is_finished_by_running_it_again(tmp_path, step, meanwhile):
    with Site(tmp_path) as site:
        topic = Topic(site.found(brokers=1))
        topic.write(1000)
        site.wait_sealed()
        site.brokers[0].kill(signal.SIGTERM)

        def kill(_, line):
            if is_claim := line.startswith("PUT") and step in line:
                site.commands[-1].kill()
            return is_claim

        with Tap(site.bucket.url, after=kill) as tap:
            assert site.begin("grow", tap.flag).wait(120) == -signal.SIGKILL
        if meanwhile == "the broker is started":
            first = site.brokers[0]
            first.restart()
            if step == "-taken":
                topic.write(100)
            else:
                wait_until(lambda: "run `weir grow` again" in troubles_of(first), "the status to name the cure")
                assert not re.search("an empty one|restored", troubles_of(first))
            first.kill(signal.SIGTERM)
        if meanwhile == "it is vouched for":
            first = site.brokers[0]
            site.bucket.set_faults(down=True)
            first.restart()
            wait_until(lambda: "only the bucket can tell" in troubles_of(first), "it to miss the bucket")
            assert "run `weir grow` again" in weir("vouch", site.admin(), succeeds=False)
            first.kill(signal.SIGTERM)
            site.bucket.set_faults()
        assert json.loads(site.run("grow", "--json").splitlines()[-1])["generation"] == 1
        site.start()
        topic.write(1000)
        topic.check()


def test_weir_dev_grows_a_single_broker_that_was_stopped_cleanly(start_cluster):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.stop()
    three = ["dev", f"--dir={cluster.dir}", f"--port={cluster.port}", "--brokers=3"]
    assert "--brokers 1" in weir(*three, succeeds=False)

    cluster.start()
    cluster.dev.terminate()
    cluster.dev.wait()
    cluster.brokers, cluster.bucket = [], None
    with Cluster(cluster.dir, brokers=3) as grown:
        topic.cluster = grown.start()
        assert all(len(it["in_sync"]) == 3 for it in grown.status()["shards"])
        topic.write(1000)
        topic.check()


def test_no_command_makes_a_cluster_of_two(tmp_path):
    assert "cannot have 2 brokers" in weir("dev", "--brokers=2", f"--dir={tmp_path / 'dev'}", succeeds=False)
    with Site(tmp_path / "site", brokers=1) as site:
        two = [f"--config={site.dir / 'broker-0.toml'}", "--brokers=2"]
        assert "cannot have 2 brokers" in weir("found", *two, succeeds=False)
        site.found().brokers[0].kill(signal.SIGTERM)
        assert "3 brokers or more" in weir("grow", *two, succeeds=False)
        site.lose_every_disk()
        for how in "--dry-run", "--accept-data-loss":
            assert "cannot have 2 brokers" in weir("restore", how, *two, succeeds=False)


@needs_previous
def test_a_single_broker_of_the_previous_release_grows_before_its_upgrade_is_finished(start_cluster):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE, binary=PREVIOUS)
    (first,), topic = cluster.brokers, Topic(cluster)
    topic.write(1000)
    first.command[0] = cluster.binary = WEIR
    grow(cluster)
    topic.write(1000)
    assert "from version 6 to 8" in weir("upgrade", "finish", f"--dir={cluster.dir}")
    topic.write(1000)
    topic.check()


# --- The number of the catalog's voters, as a cluster shrinks.

SMALL = {"log.capacity": "64MiB"}


def test_a_cluster_that_has_shrunk_still_survives_the_loss_of_a_zone(start_cluster):
    """promises.md: the catalog "has three voters, or five from seven brokers"."""
    cluster = start_cluster("--racks=3", brokers=7, shards=4, settings=SMALL)
    operate(cluster.brokers[1], "status", "--wait")
    for leaving in (6, 5, 4):
        assert "retired" in operate(cluster.brokers[1], "drain", f"--broker={leaving}")
        cluster.brokers[leaving].kill()
    # Brokers 0 and 3 are in rack-0, 1 in rack-1 and 2 in rack-2.
    comes_true(lambda: len(cluster.status()["catalog"]["replicas"]) == 3, 20)
    before = operate(cluster.brokers[1], "status", "--wait")
    assert "All is well" in before

    cluster.brokers[0].kill()
    cluster.brokers[3].kill()
    time.sleep(3)
    is_led = lambda log: log["leader"] in (1, 2)
    wait_until(lambda: all(map(is_led, cluster.status()["shards"])), "every shard to carry on")
    assert comes_true(lambda: is_led(cluster.status()["catalog"]), 30), (
        f"one zone of three took the catalog with it\n{before}\n{operate(cluster.brokers[1], 'status')}"
    )


def test_the_dead_brokers_of_a_lost_zone_can_be_drained(start_cluster):
    """operations.md: "To remove one for good, even a dead one, drain it"."""
    cluster = start_cluster("--racks=3", brokers=7, settings=SMALL | {"repair.after": "3s"})
    operate(cluster.brokers[1], "status", "--wait")
    zone = [it["id"] for it in cluster.status()["brokers"] if it["rack"] == "rack-0"]
    assert zone == [0, 3, 6]
    for dead in zone:
        cluster.brokers[dead].kill()

    def shards_are_rebuilt(status):
        return status["catalog"]["leader"] is not None and all(
            set(shard["in_sync"]) == set(shard["replicas"]) == set(shard["members"])
            for shard in status["shards"]
        )

    cluster.wait_for_all(shards_are_rebuilt, "every shard to have three live replicas again")
    for dead in zone:
        assert "Accepted" in operate(cluster.brokers[1], "drain", f"--broker={dead}", "--no-wait")

    is_done = comes_true(lambda: len(cluster.status()["brokers"]) == 4, 60)
    assert is_done, "the drains never end:\n" + operate(cluster.brokers[1], "status")


# --- No partition is given to a shard that takes no writes (R6, M4).


def lose(cluster, *brokers):
    cluster.wait_in_sync()
    for broker in brokers:
        broker.kill()
    lost = {it.id for it in brokers}
    cluster.wait_for_all(lambda seen: {it["id"] for it in seen["brokers"] if not it["up"]} == lost, "them to be missed")
    cluster.wait_for_all(lambda seen: seen["catalog"]["leader"] not in {None, *lost}, "the catalog's leader")


def test_no_shard_is_added_while_one_broker_of_three_is_down(start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK_SEALS)
    lose(cluster, cluster.brokers[2])
    assert "needs 3 brokers" in weir("add-shards", "--total=6", f"--admin={cluster.brokers[0].admin}", succeeds=False)
    assert len(cluster.status()["shards"]) == 3


def test_no_partition_is_moved_to_a_shard_without_a_majority(start_cluster):
    cluster = start_cluster(brokers=5, shards=5, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=5)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    asked = cluster.brokers[min(voters)]
    survives = {it["id"]: len(voters & set(it["replicas"])) > 1 for it in status["shards"]}
    shards = json.loads(http(f"{asked.admin}/v1/topics/{topic.name}/shards?current"))
    partition = next(index for index, shard in enumerate(shards) if survives[shard])
    target = next(shard for shard in survives if not survives[shard])
    lose(cluster, *(it for it in cluster.brokers if it.id not in voters))
    cluster.wait_for_all(lambda seen: seen["shards"][target]["leader"] is None, "its leader to step down")

    said = weir("move", f"--topic={topic.name}", f"--partition={partition}", f"--to={target}", "--no-wait", f"--admin={asked.admin}", succeeds=False)
    assert f"shard {target} lacks a leader" in said
    weir("produce", topic.name, f"-p{partition}", f"--bootstrap={asked.kafka}", input="a scan")


class TwoOfFive:
    """Five brokers and five shards. The two brokers without a vote in the catalog are the majority of the `doomed` shards."""

    def __init__(self, start_cluster):
        self.cluster = start_cluster(brokers=5, shards=5, settings=QUICK_SEALS)
        self.cluster.wait_in_sync()
        status = self.cluster.status()
        voters = set(status["catalog"]["replicas"])
        self.asked = self.cluster.brokers[min(voters)]
        self.two = [it for it in self.cluster.brokers if it.id not in voters]
        self.sound = [it["id"] for it in status["shards"] if len(voters & set(it["replicas"])) > 1]
        self.doomed = [it["id"] for it in status["shards"] if it["id"] not in self.sound]

    def shards_of(self, topic):
        return json.loads(http(f"{self.asked.admin}/v1/topics/{topic}/shards?current"))


def move(broker, topic, partition, to, *flags):
    weir("move", f"--topic={topic.name}", f"--partition={partition}", f"--to={to}", f"--admin={broker.admin}", *flags)


def test_a_move_whose_target_loses_its_majority_is_called_off_and_holds_up_no_other(start_cluster):
    site = TwoOfFive(start_cluster)
    topic = Topic(site.cluster, partitions=10)
    topic.write(100)
    source, target = site.sound[:2]
    first, second = (index for index, shard in enumerate(site.shards_of(topic.name)) if shard == source)
    site.cluster.bucket.pause()
    move(site.asked, topic, first, site.doomed[0], "--no-wait")
    lose(site.cluster, *site.two)
    site.cluster.wait_for_all(lambda seen: seen["shards"][site.doomed[0]]["leader"] is None, "its leader to step down")
    site.cluster.bucket.resume()

    move(site.asked, topic, second, target, "--no-wait")
    assert comes_true(lambda: not site.asked.status()["moves"], 60)
    shards = site.shards_of(topic.name)
    assert (shards[first], shards[second]) == (source, target)


def test_a_cluster_that_has_grown_moves_a_partition_while_one_broker_is_down(start_cluster):
    cluster = start_cluster(brokers=1, shards=2, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    first, (_, last) = cluster.brokers[0], grow(cluster)
    topic.write(100)
    last.kill()
    wait_until(lambda: all(len(it["in_sync"]) == 2 for it in first.status()["shards"]), "it to be missed")
    move(first, topic, 0, 1)
    topic.check()


def test_new_partitions_go_to_no_shard_that_has_lost_its_majority(start_cluster):
    site = TwoOfFive(start_cluster)
    lose(site.cluster, *site.two)
    for command, partitions in ("create", 5), ("alter", 10):
        weir("topic", command, "scans", f"-p{partitions}", f"--bootstrap={site.asked.kafka}")
        assert set(site.shards_of("scans")) == set(site.sound)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="waited 25 s for a whole cluster"),
    reason="the second keeps the generation that it learned from the first",
)
def test_a_cluster_grows_though_two_new_brokers_were_started_too_early(tmp_path):
    with Site(tmp_path) as site:
        single, first, second = site.found(brokers=1).brokers
        Topic(site).write(8)
        first.restart()
        time.sleep(3)
        single.kill(signal.SIGTERM)
        second.restart()
        time.sleep(2)
        site.run("grow")
        single.restart()
        site.wait_whole(25)
