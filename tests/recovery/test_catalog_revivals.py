"""A revival of the catalog costs the shards no record (P1).

A catalog whose checkpoint is damaged on every disk that is left costs no record (P1).

"Any number of replicas may be damaged at once, in entries or in checkpoints, as long as each entry
has a good copy on one of them." "The status advises nothing that loses a record which could have
been kept." The archive in the bucket has the whole catalog.
"""

import contextlib
import re
import shutil
import subprocess
import time

import pytest
from confluent_kafka.admin import NewPartitions

from cluster import SMALL_LOG, WEIR, pause_all, wait_until, weir
from kits.any_request import Link, ask
from kits.old_disks import LOGS_ALONE, QUICK_SEALS, holds_within, kill_at_once, spoil_the_catalogs_checkpoint, status_of, troubles_of
from survivors import HOLE, assert_keeps, replace_disks, revival_command, revive
from traffic import Topic


@pytest.mark.parametrize("brokers, wiped", [(3, 0), (1, 0)])
def test_the_shards_records_outlive_the_catalogs_checkpoint(start_cluster, brokers, wiped):
    cluster = start_cluster(brokers=brokers, shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.wait_in_sync()
    cluster_id, asked = cluster.status()["cluster"], cluster.brokers[-1]
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        if broker.id < wiped:
            broker.wipe()
        else:
            spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
        broker.restart()

    def revive(command):
        try:
            return weir(*revival_command(asked, *command.split()[1:]))
        except AssertionError as refusal:
            return str(refusal)

    def is_mended():
        if advised := re.search("`weir (revive .*?) --dry-run`", troubles_of(asked)):
            revive(advised[1])
        status = status_of(asked)
        logs = [status["catalog"], *status["shards"]] if status and status["caught_up"] else []
        return logs and all(log["leader"] is not None for log in logs)

    if not holds_within(20, is_mended):
        said = revive("revive --catalog")
        assert holds_within(10, is_mended), f"weir revive: {said}\nweir status: {troubles_of(asked)}"
    assert_keeps(topic, topic.acknowledged)


def test_a_disk_without_a_catalog_does_not_take_that_of_a_later_generation(start_cluster):
    """By that catalog it would drop the shard's log, which has the only copy of these records."""
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    Topic(cluster).write(100)
    cluster_id, broker = cluster.status()["cluster"], cluster.brokers[0]
    broker.kill()
    weir("restore", "--original", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={cluster.dir}/other")
    spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    broker.restart()
    wait_until(lambda: "weir revive --catalog" in troubles_of(broker), "the advice")
    command = [WEIR, *revival_command(broker, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        is_refused = holds_within(30, lambda: "another generation" in str(broker.status()["catalog"]))
        revival.kill()
    assert is_refused and broker.status()["generation"] == 0


@contextlib.contextmanager
def reviving(broker):
    wait_until(lambda: "weir revive --catalog" in troubles_of(broker), "the advice")
    command = [WEIR, *revival_command(broker, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        try:
            yield revival
        finally:
            revival.kill()


def is_led(broker):
    status = status_of(broker)
    return status and status["caught_up"] and status["catalog"]["leader"] is not None


def swap_the_bucket(bucket, folder):
    bucket.kill()
    aside = folder.with_name("aside")
    bucket.dir.rename(aside)
    folder.rename(bucket.dir)
    aside.rename(folder)
    bucket.restart()


@pytest.mark.parametrize("lacks", ["a topic", "seals"])
def test_a_catalog_is_not_revived_from_an_old_copy_of_the_bucket(start_cluster, tmp_path, lacks):
    """A broker without a catalog borrows the archive's for a revival. That costs no record either (P1).

    A survivor that has its own catalog refuses such a bucket too.
    """
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK_SEALS if lacks == "seals" else LOGS_ALONE)
    topic, broker = Topic(cluster), cluster.brokers[0]
    topic.write(100)
    cluster.bucket.pause()
    shutil.copytree(cluster.bucket.dir, tmp_path / "other")
    cluster.bucket.resume()
    if lacks == "a topic":
        topic = Topic(cluster, "newer")
        # Once its creation is archived, the shard learns so with its next assignment.
        time.sleep(2)
        Topic(cluster, "newest").write(1)
    for _ in range(3):
        topic.write(100)
        if lacks == "seals":
            cluster.wait_sealed()
    cluster_id = cluster.status()["cluster"]
    broker.kill()
    spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    swap_the_bucket(cluster.bucket, tmp_path / "other")
    broker.restart()

    with reviving(broker):
        wait_until(lambda: is_led(broker) or "old copy" in str(broker.status()["catalog"]), "a verdict")
        if is_led(broker):
            time.sleep(3)
        swap_the_bucket(cluster.bucket, tmp_path / "other")
        assert holds_within(30, lambda: is_led(broker)), troubles_of(broker)
    assert topic.name in topic.admin().list_topics(timeout=10).topics
    assert topic.read(seconds=30) == topic.acknowledged


# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
MEDIUM_LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}


def is_advised(broker, which):
    return f"`weir revive {which} " in str((status_of(broker) or {}).get("troubles"))


@pytest.mark.parametrize("bucket", ["fails before the archive has it"])
def test_a_shards_revival_that_is_lost_with_the_catalog_can_be_done_again(start_cluster, bucket):
    """A shard's survivor keeps its log until the shard's revival is archived, so a revived catalog costs it no record (P1)."""
    cluster = start_cluster(shards=1, settings=MEDIUM_LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(1000)
    cluster.wait_in_sync()
    time.sleep(2)
    absent, other, survivor = cluster.brokers
    # Or a new leader would cut the range, which is then sealed like any other.
    for broker in absent, other:
        broker.pause()
    replace_disks(absent, other)
    wait_until(lambda: is_advised(survivor, "--catalog"), "advice")
    revive(survivor, "--catalog")
    wait_until(lambda: len(survivor.status()["catalog"]["in_sync"]) == 3 and is_advised(survivor, "--shard 0"), "advice")
    time.sleep(3)

    # The shard is revived while one voter of the catalog is away, and the bucket is slow.
    absent.kill()
    cluster.bucket.set_faults(latency_ms={"p50": 1500, "p99": 1600})
    command = [WEIR, *revival_command(survivor, "--shard=0")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        wait_until(lambda: survivor.status()["shards"][0]["incarnation"] == 1, "the catalog to have the revival")
        if bucket != "stays up":
            cluster.bucket.kill()
        time.sleep(5)
        revival.kill()

    # The other two are given up for lost, but come back with their disks.
    for broker in other, survivor:
        broker.kill()
    if not cluster.bucket.pid:
        cluster.bucket.restart()
        time.sleep(1)
    cluster.bucket.set_faults()
    absent.restart()
    wait_until(lambda: is_advised(absent, "--catalog"), "advice")
    revive(absent, "--catalog")
    for broker in other, survivor:
        broker.restart()
    time.sleep(8)

    def has_a_leader():
        status = absent.status()
        if advised := re.search("`weir revive (--shard) (0) --dry-run`", str(status["troubles"])):
            print(revive(absent, *advised.groups()))
        return status["shards"][0]["leader"] is not None

    wait_until(has_a_leader, "the shard to have a leader", seconds=60)
    found = {offset % HOLE: serial for offset, serial in topic.read(seconds=20)[0].items()}
    assert len(found) == 1000, f"the survivor never lost its disk, and {1000 - len(found)} of its 1000 records are gone"
    assert found == topic.acknowledged[0]


# --- A partition that a shard gives back to a revived catalog keeps its records and its offsets (P1, P3).

SETTINGS = {"log.capacity": "96MiB", "seal.interval": "1s", "balance.partitions": "false"}


def revive_when_advised(asked, *which):
    advice = f"`weir revive {' '.join(which)} "
    wait_until(lambda: advice in str((status_of(asked) or {}).get("troubles")), advice)
    weir(*revival_command(asked, *which))


def wait_for_leaders(cluster, shards):
    def are_whole(status):
        logs = [status["catalog"], *(shard for shard in status["shards"] if shard["id"] in shards)]
        return len(logs) > len(shards) and all(len(log["in_sync"]) == 3 for log in logs)

    cluster.wait_for_all(are_whole, "the logs to be whole")


def lose_the_catalog_and_revive_it(cluster, survivor, meanwhile=lambda: None):
    """The survivor has missed the last commands, and so has the bucket. The others keep their disks and come back."""
    others = [broker for broker in cluster.brokers if broker is not survivor]
    for broker in others:
        broker.kill()
    cluster.bucket.set_faults()
    survivor.restart()
    revive_when_advised(survivor, "--catalog")
    meanwhile()
    for broker in others:
        broker.restart()


def assert_kept(topic):
    listed = lambda: topic.admin().list_topics(timeout=30).topics.get(topic.name)
    wait_until(lambda: (found := listed()) and len(found.partitions) == 2, "both partitions to be given back")
    time.sleep(3)
    for partition, found in topic.read(seconds=20).items():
        acknowledged = topic.acknowledged[partition]
        assert acknowledged
        missing = set(acknowledged.values()) - set(found.values())
        assert not missing, f"{len(missing)} of {len(acknowledged)} acknowledged records are gone; it spans {topic.bounds(partition)}"
    # Its records must also fit the catalog's history, or the shard never seals again.
    is_sealed = lambda: all(shard["unsealed_bytes"] == 0 for shard in topic.cluster.status()["shards"] if shard["leader"] is not None)
    wait_until(is_sealed, "the shard to seal", seconds=30)


@pytest.mark.parametrize("another_shard", ["still waits"])
def test_a_topic_keeps_its_records_through_a_second_revival_of_the_catalog(start_cluster, another_shard):
    cluster = start_cluster(brokers=3, shards=2, settings=SETTINGS)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    replace_disks(*lost)
    revive_when_advised(survivor, "--catalog")
    shards = [0, 1] if another_shard == "is revived too" else [0]
    for shard in shards:
        revive_when_advised(survivor, "--shard", str(shard))
    wait_for_leaders(cluster, shards)
    time.sleep(3)

    survivor.kill()
    cluster.bucket.set_faults(down=True)
    topic = Topic(cluster, partitions=2)
    leaders = lambda: [p for p, it in topic.admin().list_topics(topic.name, timeout=30).topics[topic.name].partitions.items() if it.leader >= 0]
    topic.partitions = wait_until(leaders, "a partition with a leader")
    topic.write(500)

    lose_the_catalog_and_revive_it(cluster, survivor)
    wait_for_leaders(cluster, shards)
    assert_kept(topic)


@pytest.mark.parametrize("upgrade", ["after the revival"])
def test_an_added_partition_keeps_its_records_through_a_revival_and_an_upgrade(start_cluster, upgrade):
    cluster = start_cluster("--set=tuning.newest_version=6", brokers=3, shards=1, settings=SETTINGS)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    time.sleep(2)
    cluster.wait_sealed()
    # After any earlier disaster, added partitions begin past a hole.
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore", "--set=tuning.newest_version=999")
    weir("resume", f"--dir={cluster.dir}")
    wait_for_leaders(cluster, [0])
    time.sleep(3)
    first, _, survivor = cluster.brokers
    assert first.status()["cluster_version"] == 6 and all(it["knows_version"] > 6 for it in first.status()["brokers"])

    survivor.kill()
    cluster.bucket.set_faults(down=True)
    admin = topic.admin()
    admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    topic.partitions, topic.acknowledged[1] = [1], {}
    topic.write(500)
    assert min(topic.acknowledged[1]) >= HOLE

    finish = lambda: upgrade == "after the revival" and weir("upgrade", "finish", f"--admin={survivor.admin}")
    lose_the_catalog_and_revive_it(cluster, survivor, finish)
    wait_for_leaders(cluster, [0])
    assert_kept(topic)


# --- A revival keeps the changes that its survivor has, even if that has crashed since (P1).

SCANS = {"ResourceType": 2, "ResourceName": "scans"}
KEEP_FOR_EVER = {"Resources": [SCANS | {"Configs": [{"Name": "retention.ms", "Value": "-1"}]}]}


def end_the_bucket(cluster):
    cluster.bucket.kill()
    cluster.wait_for_all(lambda status: not any(it["reaches_bucket"] for it in status["brokers"]), "the outage")


def leader_and_followers(cluster):
    cluster.wait_in_sync()
    (leader,) = wait_until(lambda: {cluster.status()["catalog"]["leader"]} - {None}, "a leader")
    return sorted(cluster.brokers, key=lambda it: it.id != leader)


def retention_after_a_crash_and_a_revival(cluster, survivor):
    kill_at_once(*(it for it in cluster.brokers if it.pid))
    survivor.restart()
    replace_disks(*(it for it in cluster.brokers if it is not survivor))
    cluster.bucket.restart()
    wait_until(lambda: is_advised(survivor, "--catalog"), "advice")
    revive(survivor, "--catalog")
    asked = [SCANS | {"ConfigurationKeys": ["retention.ms"]}]
    settings = lambda: ask(survivor.kafka, "DescribeConfigs", 4, Resources=asked)["Results"][0]["Configs"]
    wait_until(lambda: is_led(survivor), "the survivor to serve")
    survivor.let_its_port_open()
    return wait_until(settings, "the topic's settings")[0]["Value"]


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_a_revival_keeps_a_change_that_its_survivor_confirmed_just_before_a_crash(start_cluster, role):
    cluster = start_cluster(shards=1, settings=MEDIUM_LOGS_ALONE)
    topic = Topic(cluster, partitions=1, config={"retention.ms": "86400000"})
    producer = topic.producer()

    def write():
        topic.send(producer, 1)
        topic.settle(producer)

    end_the_bucket(cluster)
    leader, follower, absent = leader_and_followers(cluster)
    survivor = leader if role == "leader" else follower
    absent.kill()
    write()
    alter = lambda: ask(survivor.kafka, "IncrementalAlterConfigs", 1, **KEEP_FOR_EVER)["Responses"][0]
    wait_until(lambda: alter()["ErrorCode"] == 0, "the change to be confirmed")
    # This needs the survivor's disk. However slow that is, it has then done what it was asked before.
    write()
    assert retention_after_a_crash_and_a_revival(cluster, survivor) == "-1"


def test_a_revival_keeps_a_change_that_was_confirmed_after_its_survivor_stored_it_and_crashed(start_cluster):
    cluster = start_cluster(shards=1, settings=MEDIUM_LOGS_ALONE)
    Topic(cluster, partitions=1, config={"retention.ms": "86400000"})
    end_the_bucket(cluster)
    leader, survivor, other = leader_and_followers(cluster)
    with Link(leader.kafka) as link:
        pause_all([survivor, other])
        link.send("IncrementalAlterConfigs", 1, **KEEP_FOR_EVER)
        time.sleep(0.05)
        leader.pause()
        survivor.resume()
        time.sleep(0.1)
        survivor.kill()
        other.resume()
        leader.resume()
        assert link.receive()["Responses"][0]["ErrorCode"] == 0
    assert retention_after_a_crash_and_a_revival(cluster, survivor) == "-1"


def test_a_revived_catalog_that_has_lost_a_longer_retention_expires_nothing_until_it_is_resumed(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"seal.interval": "300ms", "tuning.chore_interval": "200ms"})
    topic = Topic(cluster, partitions=1, config={"retention.ms": "-1"})
    topic.write(10)
    cluster.wait_sealed()
    survivor, *lost = cluster.brokers
    replace_disks(*lost)
    wait_until(lambda: is_advised(survivor, "--catalog"), "advice")
    assert "run `weir resume --admin" in revive(survivor, "--catalog")
    wait_until(lambda: is_advised(survivor, "--shard"), "advice")
    revive(survivor, "--shard=0")
    cluster.wait_in_sync()
    cluster.wait_for_trouble("no record expires")

    def count():
        return sum(map(len, topic.read().values()))

    before = count()
    assert before >= 10
    assert "no record expires" in weir("resume", "--exactly-once-apps-stopped", f"--admin={survivor.admin}")
    # As if the revival had brought that back.
    weir("topic", "alter", topic.name, "--set=retention.ms=1", f"--bootstrap={cluster.bootstrap}")
    time.sleep(3)  # Nothing shows that a turn of retention has passed.
    assert count() == before
    weir("resume", f"--admin={survivor.admin}")
    wait_until(lambda: count() == 0, "the records to expire")


def test_the_target_of_a_move_in_doubt_is_advised_before_its_source(start_cluster):
    cluster = start_cluster(shards=2, settings={"log.capacity": "96MiB", "balance.partitions": "false"})
    topic, survivor = Topic(cluster, partitions=1), cluster.brokers[0]
    move = ["move", f"--topic={topic.name}", "--partition=0", f"--admin={survivor.admin}"]
    weir(*move, "--to=0")
    topic.write(10)
    cluster.wait_in_sync()
    cluster.bucket.kill()
    weir(*move, "--to=1", "--no-wait")
    time.sleep(1.5)
    replace_disks(*cluster.brokers[1:])
    cluster.bucket.restart()
    wait_until(lambda: is_advised(survivor, "--catalog"), "advice")
    revive(survivor, "--catalog")

    def both():
        shards = [it["log"]["Shard"][0] for it in survivor.status()["advice"] if it["log"] != "Catalog"]
        return len(shards) == 2 and shards

    assert wait_until(both, "advice for both shards") == [1, 0]
    assert "shard 1 may have taken a partition" in weir("revive", "--shard=0", "--dry-run", f"--admin={survivor.admin}")
    for shard in 1, 0:
        revive(survivor, f"--shard={shard}")
