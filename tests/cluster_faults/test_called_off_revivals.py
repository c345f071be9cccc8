"""What is acknowledged after a revival seems to have been called off is kept (P1).

Once `weir revive` has succeeded, the cluster must serve. Until then it may refuse. "Nothing was given up" must be true.
"""

import re
import subprocess
import threading
import time

import pytest

from cluster import wait_until
from kits.late_commands import PATIENCE, QUICK, Operator, WayToTheBucket, finish, pause, relays_between, settle, within
from test_interrupted_revivals import stall, status_of  # noqa: F401

from survivors import revival_command
# Nothing is sealed during a test, but for what a new leader finds.
SETTINGS = QUICK | {"seal.interval": "10m"}


def has_succeeded(command):
    """Within 30 s. It may also fail, or go on waiting."""
    return within(30, lambda: command.poll() is not None) and command.returncode == 0


def check_what_it_said(command, incarnation):
    has_succeeded(command)
    command.kill()
    assert incarnation == 0 or "Nothing was given up" not in command.stdout.read(), "it said that nothing was given up, and yet revived"


def succeeds(command):
    try:
        return finish(command, 30)[0] == 0
    except subprocess.TimeoutExpired:
        return False


class Scene:
    """Six brokers, and a shard none of whose replicas votes in the catalog. Two of those replicas go down."""

    def __init__(self, cluster):
        settle(cluster)
        self.cluster, status = cluster, cluster.status()
        self.must_serve, self.acknowledged = True, {}
        self.head = cluster.brokers[status["catalog"]["leader"]]
        self.voters = [cluster.brokers[id] for id in status["catalog"]["replicas"] if id != self.head.id]
        shard = next(it for it in status["shards"] if not set(it["replicas"]) & set(status["catalog"]["replicas"]))
        self.id = shard["id"]
        self.survivor, self.returning, self.other = (cluster.brokers[id] for id in shard["replicas"])
        self.operator = Operator(self.survivor)
        self.operator.run("topic create scans --partitions 2")
        partitions = self.operator.json("topic describe scans")["partitions"]
        self.partition = next(it["partition"] for it in partitions if set(it["replicas"]) == set(shard["replicas"]))

    def shard(self):
        return self.survivor.status()["shards"][self.id]

    def write(self, word):
        is_taken = succeeds(self.operator.begin(f"produce scans --partition {self.partition}", f"{word}\n" * 100))
        assert is_taken or not self.must_serve, "the shard takes no records"
        if is_taken:
            self.acknowledged[word] = 100
        return is_taken

    def lose_the_majority(self):
        self.returning.kill()
        self.other.kill()
        wait_until(lambda: f"revive --shard {self.id}" in str(self.survivor.status()["troubles"]), "the advice")

    def begin_the_revival(self):
        command = self.operator.begin(" ".join(revival_command(self.operator.broker, f"--shard={self.id}")))
        wait_until(lambda: re.search("is reviving|cannot revive", str(self.survivor.status()["troubles"])), "the revival to begin")
        time.sleep(0.5)
        return command

    def call_it_off(self, command):
        self.returning.restart()
        self.command, self.must_serve = command, has_succeeded(command)

    def assert_kept(self):
        within(5, lambda: self.shard()["incarnation"] > 0)
        for broker in self.returning, self.other:
            if not broker.pid:
                broker.restart()
        self.cluster.wait_in_sync()
        self.must_serve, wanted = True, self.acknowledged
        self.write("healed")
        found = self.operator.run(f"consume scans --partition {self.partition}").split()
        assert {word: found.count(word) for word in wanted} == wanted, f"the shard is in incarnation {self.shard()['incarnation']}"
        check_what_it_said(self.command, self.shard()["incarnation"])


@pytest.mark.parametrize("replica", ["is_down_again"])
def test_a_shards_revival_does_not_go_on_from_what_it_read_before_the_shard_had_a_leader(start_cluster, replica):
    scene = Scene(start_cluster(brokers=6, shards=2, settings=SETTINGS))
    scene.write("before")
    scene.lose_the_majority()
    pause(scene.cluster.bucket)  # So the survivor's upload takes a while.
    scene.call_it_off(scene.begin_the_revival())

    scene.write("after")  # On the survivor's disk too, since it is half of the majority.
    if replica == "is_down_again":
        scene.returning.kill()
        wait_until(lambda: scene.shard()["leader"] is None, "the shard to lose its leader")
    scene.cluster.bucket.resume()
    scene.assert_kept()


@pytest.mark.parametrize("fate", ["arrives_late"])
def test_a_revive_command_that_a_link_holds_up_does_not_end_a_shard_that_serves(start_cluster, ports, fate):
    cluster = start_cluster(brokers=6, shards=2, settings=SETTINGS)
    with relays_between(cluster, ports) as network:
        scene = Scene(cluster)
        scene.lose_the_majority()
        with network.cut([(scene.survivor.id, scene.head.id)]):
            scene.call_it_off(scene.begin_the_revival())
            scene.other.restart()
            # The lead moves meanwhile. Were the records there by then, they would be sealed, and the command rejected.
            time.sleep(PATIENCE + 2)
            scene.write("after")
            if fate == "control":
                network.reset(scene.survivor.id)
                time.sleep(0.2)
        scene.assert_kept()


def test_replicas_that_return_to_a_closed_shard_call_its_revival_off(stall, start_cluster, tmp_path):  # noqa: F811
    scene = Scene(start_cluster(brokers=6, shards=2, settings=SETTINGS))
    survivor, away = scene.survivor, [scene.returning, scene.other]
    leader = lambda: scene.head.status()["shards"][scene.id]["leader"]
    survivor.kill()
    wait_until(lambda: leader() in [it.id for it in away], "another leader")
    scene.operator = Operator(scene.head)
    scene.write("missed")
    for broker in away:
        broker.kill()
    survivor.restart()
    wait_until(lambda: f"from broker {survivor.id}'s copy" in str(scene.head.status()["troubles"]), "the advice")
    wait_until(lambda: (status_of(survivor) or {}).get("shards"), "the survivor's catalog")
    time.sleep(1)

    # The last step waits until the closure is on the survivor's disk.
    stall(survivor)
    scene.command = scene.begin_the_revival()
    within(3, lambda: "has closed it" in str(survivor.status()["troubles"]))
    for broker in away:
        broker.restart()
    within(20, lambda: leader() is not None)
    (tmp_path / f"stall-{survivor.pid}").unlink()
    scene.assert_kept()


@pytest.mark.parametrize("revival", ["is_begun"])
def test_the_catalogs_revival_does_not_drop_what_was_acknowledged_after_it_had_a_leader(start_cluster, revival):
    cluster = start_cluster(shards=1, settings=QUICK)
    with WayToTheBucket(cluster) as way:
        survivor, *others = cluster.brokers
        operator = Operator(survivor)
        operator.run("topic create scans --set retention.ms=1000")
        time.sleep(2)

        # The archive's PUTs are slow. They land in the order in which they were sent.
        held, is_over, turn = [], threading.Event(), threading.Condition()

        def hold(request):
            if is_over.is_set() or not re.match(rb"PUT \S*/archive/slots/", request):
                return way.deliver(request)
            with turn:
                held.append(me := object())
                turn.wait_for(lambda: is_over.is_set() and held[0] is me)
                answer = way.deliver(request)
                held.pop(0)
                turn.notify_all()
            return answer

        for broker in others:
            broker.kill()
        wait_until(lambda: "revive --catalog" in str(survivor.status()["troubles"]), "the advice")
        way.handle = hold
        if revival == "is_begun":
            command = operator.begin(" ".join(revival_command(survivor, "--catalog")))
            wait_until(lambda: held, "the revival's claim to be on its way")
        for broker in others:
            broker.restart()
        if must_serve := revival == "control" or has_succeeded(command):
            cluster.wait_in_sync()

        change = "topic alter scans --set retention.ms=-1"
        if is_changed := within(30, lambda: succeeds((operator if must_serve else Operator(others[0])).begin(change))):
            operator.write("scans", 100)
        with turn:
            is_over.set()
            turn.notify_all()
        if not is_changed:
            assert not must_serve, "the catalog takes no change"
            cluster.wait_in_sync()
            operator.run(change)
            operator.write("scans", 100)

        within(15, lambda: operator.count("scans") < 100)
        assert {"retention.ms": operator.retention("scans"), "records": operator.count("scans")} == {"retention.ms": -1, "records": 100}
        if revival == "is_begun":
            check_what_it_said(command, survivor.status()["catalog_incarnation"])
