"""Revivals that are interrupted or called off.

A survivor that crashes in the middle of `weir revive --catalog` still has its copy, and can be asked again (P1).
"""

import contextlib
import re
import subprocess
import threading
import time

import pytest
from confluent_kafka.admin import NewTopic

from cluster import ROOT, WEIR, wait_until, weir
from kits.late_commands import PATIENCE, QUICK, Operator, finish, pause, tap_the_bucket, within
from kits.old_disks import QUICK_SEALS, holds_within, status_of, troubles_of
from kits.single_links import relays_between, settle
from survivors import assert_keeps, replace_disks, revival_command
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}


@pytest.fixture
def stall(tmp_path, monkeypatch):
    """`stall(broker)` keeps that process's next write from ending."""
    library = tmp_path / "slow_disk.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, ROOT / "scripts/slow_disk.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("BAD_DISKS", str(tmp_path))
    return lambda broker: (tmp_path / f"stall-{broker.pid}").touch()


def advised(broker):
    troubles = (status_of(broker) or {}).get("troubles", [])
    found = re.search("`weir (revive .*?) --dry-run`", "\n".join(troubles))
    with contextlib.suppress(AssertionError):  # The log may have found a leader since.
        return found and [WEIR, *revival_command(broker, *found[1].split()[1:])]


def is_mended_by_the_advice(broker, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        status = status_of(broker)
        if status and all(log["leader"] is not None for log in [status["catalog"], *status["shards"]]):
            return True
        if command := advised(broker):
            subprocess.run(command, capture_output=True, timeout=90)
        time.sleep(0.5)
    return False


@pytest.mark.parametrize("crashes", [2])
def test_a_survivor_that_crashes_while_it_revives_the_catalog_can_revive_it_again(stall, start_cluster, crashes):
    cluster = start_cluster(settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=6)
    topic.write(3000)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    replace_disks(*lost)
    command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
    assert "--catalog" in command

    if crashes:
        # It dies in the write that begins the revived catalog. Its disk keeps all that it had.
        stall(survivor)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            time.sleep(5)
            revival.kill()
    for _ in range(crashes):
        survivor.kill()
        survivor.restart()
        time.sleep(4)

    if not is_mended_by_the_advice(survivor, seconds=30):
        tries = [[], [f"--from={survivor.id}"]]
        said = [subprocess.run([*command, *more], capture_output=True, text=True, timeout=90) for more in tries]
        said = [ran.stderr.strip() for ran in said]
        troubles = survivor.status()["troubles"]
        pytest.fail(f"the survivor's disk is whole, and the status leads nowhere: {troubles}\nweir revive says: {said}")
    assert_keeps(topic, topic.acknowledged)


def test_a_survivor_that_is_lost_before_anybody_has_copied_its_catalog_costs_no_record(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster)
        topic.write(1000)
        cluster.wait_in_sync()
        *others, survivor = cluster.brokers

        # The others hear of the revival, but cannot ask for a copy.
        with network.cut([(it.id, survivor.id) for it in others]):
            command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
                wait_until(lambda: survivor.status()["catalog_incarnation"], "the revival")
                revival.kill()
            within(10, lambda: all("catalog: it has no log" in str(it.status()["troubles"]) for it in others))
            for broker in cluster.brokers:
                broker.kill()
        survivor.wipe()
        for broker in cluster.brokers:
            broker.restart()
        assert is_mended_by_the_advice(others[0], seconds=15), "two of the shard's disks are whole, and no catalog is left"
        assert_keeps(topic, topic.acknowledged)


@pytest.mark.parametrize("how", ["it is called off"])
def test_voters_that_come_back_to_a_revival_that_did_not_finish_seal_again(stall, start_cluster, how):
    cluster = start_cluster(settings={"log.capacity": "96MiB", "seal.interval": "500ms"})
    topic = Topic(cluster, partitions=6)
    topic.write(1000)
    time.sleep(2)
    cluster.wait_sealed()
    *away, survivor = cluster.brokers
    for broker in away:
        broker.kill()
    command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
    assert "--catalog" in command

    if how == "the survivor crashes":
        stall(survivor)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            time.sleep(5)
            revival.kill()
        survivor.kill()
        survivor.restart()
    elif how == "it is called off":
        # The bucket is slow. `weir revive` says: "to call that off, restart it".
        segments = len(cluster.bucket.files("slots/*"))
        cluster.bucket.set_faults(latency_ms={"p50": 1500, "p99": 2000})
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            wait_until(lambda: len(cluster.bucket.files("slots/*")) > segments, "the claim")
            survivor.kill()
            revival.kill()
        cluster.bucket.set_faults()
        survivor.restart()

    # The status advises this first, since it loses nothing.
    for broker in away:
        broker.restart()
    wait_until(lambda: (status_of(survivor) or {}).get("catalog", {}).get("leader") is not None, "a leader")
    assert is_mended_by_the_advice(survivor, seconds=30)
    topic.write(1000)
    time.sleep(2)

    def is_sealed():
        if command := advised(survivor):
            subprocess.run(command, capture_output=True, timeout=90)
        return all(shard["unsealed_bytes"] == 0 for shard in survivor.status()["shards"])

    with contextlib.suppress(AssertionError):
        wait_until(is_sealed, "sealing", seconds=40)
    if not is_sealed():
        said = subprocess.run(command, capture_output=True, text=True, timeout=90).stderr.strip()
        troubles = survivor.status()["troubles"]
        pytest.fail(f"every broker, disk and the bucket are well, and nothing is sealed: {troubles}\nweir revive says: {said}")


# --- What is acknowledged after a revival seems to have been called off is kept (P1).
#
# Once `weir revive` has succeeded, the cluster must serve. Until then it may refuse. "Nothing was given up" must be true.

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


def test_replicas_that_return_to_a_closed_shard_call_its_revival_off(stall, start_cluster, tmp_path):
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
    with tap_the_bucket(cluster) as way:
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


def archive(cluster):
    return [file for file in cluster.bucket.files("*") if "slots" in str(file)]


def test_the_catalog_works_when_its_voters_return_during_a_revival(start_cluster):
    """A revival of the catalog that is called off must leave a catalog that works (P8).

    "If the log finds a leader meanwhile, its revival is called off", and "to call that off, restart it".
    The bucket "may be slow, fail, lose replies, store late" (promises.md, What is assumed).
    """
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster)
    topic.write(200)
    cluster.wait_in_sync()
    cluster.wait_sealed()
    *away, survivor = cluster.brokers
    for broker in away:
        broker.kill()
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice to revive")

    # The bucket has a bad minute: it fails each PUT, and stores it all the same.
    before = len(archive(cluster))
    cluster.bucket.set_faults(late_put_rate=1.0)
    command = [WEIR, *revival_command(survivor, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as revive:
        holds_within(20, lambda: len(archive(cluster)) > before)
        # Meanwhile the operator gets the two machines back, which is the first thing advised.
        for broker in away:
            broker.restart()
        print(revive.communicate(timeout=90)[0].decode())
    holds_within(30, lambda: "reviv" not in troubles_of(survivor).replace("was revived", ""))
    cluster.bucket.set_faults()
    cluster.wait_in_sync()

    # Every broker is up on its own disk, and the bucket is well.
    topic.write(200)
    is_sealed = lambda: all(it["unsealed_bytes"] == 0 for it in cluster.status()["shards"])
    sealed = holds_within(30, is_sealed)
    admin = topic.admin()
    created = admin.create_topics([NewTopic("newer", 1)], request_timeout=10)["newer"]
    again = subprocess.run([*command], capture_output=True, text=True).stderr if not sealed else ""
    assert sealed and not created.exception(), (
        f"sealed: {bool(sealed)}; CreateTopics: {created.exception()}; weir revive: {again}\n"
        + weir("status", f"--dir={cluster.dir}")
    )
