"""The cluster version: it rises only when every broker knows it, and then keeps older builds out.

`tuning.newest_version` makes this build act as one that knows only the previous version.
"""

import hashlib
import json
import re
import shutil
import signal
import subprocess
import time
from contextlib import closing

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

from cluster import SMALL_LOG, wait_until, weir
from kits.old_disks import holds_within, status_of, troubles_of
from kits.older_clusters import snapshots_in_the_archive
from survivors import follow_the_advice, replace_disks
from traffic import Topic

OLD_VERSION = 6
OLD = f"--set=tuning.newest_version={OLD_VERSION}"
NEW = "--set=tuning.newest_version=999"


def restart(broker, *flags):
    broker.kill(signal.SIGTERM)
    broker.command = [part for part in broker.command if "newest_version" not in part] + [*flags]
    broker.restart()
    weir("status", "--wait", "--check", f"--admin={broker.admin}")


def finish(cluster, **options):
    return weir("upgrade", "finish", f"--admin={cluster.brokers[0].admin}", "--json", **options)


def refusal_to_start(broker, *flags):
    ran = subprocess.run([*broker.command, *flags], capture_output=True, text=True, timeout=120)
    assert ran.returncode == 1
    return ran.stderr


def is_new(broker):
    return broker["knows_version"] > OLD_VERSION


def digest(folder):
    return {file.name: hashlib.sha256(file.read_bytes()).digest() for file in folder.iterdir()}


@pytest.fixture
def old_cluster(start_cluster):
    cluster = start_cluster(OLD, settings=SMALL_LOG)
    assert cluster.status()["cluster_version"] == OLD_VERSION
    return cluster


def test_a_new_cluster_is_at_the_newest_version_and_has_nothing_to_finish(shared_cluster):
    status = shared_cluster.status()
    (build,) = re.fullmatch(r"weir (\d+\.\d+\.\d+ \(.+\))\n", weir("--version")).groups()
    newest = status["cluster_version"]
    assert newest >= 1
    assert {(b["version"], b["knows_version"]) for b in status["brokers"]} == {(build, newest)}
    assert build in weir("status", f"--dir={shared_cluster.dir}")
    assert json.loads(finish(shared_cluster)) == {"from": newest, "to": newest}


def test_an_upgrade_is_finished_only_when_every_broker_knows_the_version(old_cluster):
    cluster, topic = old_cluster, Topic(old_cluster)
    first, second, last = cluster.brokers
    with topic.writing(per_second=200):
        restart(first, NEW)
        restart(second, NEW)
        assert "broker 2 runs a build that knows" in finish(cluster, succeeds=False)
        assert "waits for broker 2" in weir("status", f"--admin={first.admin}")

        restart(last, NEW)
        restart(second, OLD)
        cluster.wait_for_all(lambda seen: not is_new(seen["brokers"][1]), "the rollback")
        second.kill()
        assert "broker 1 runs a build that knows" in finish(cluster, succeeds=False)
        second.restart()
        restart(second, NEW)

        cluster.wait_for_all(lambda seen: is_new(seen["brokers"][1]), "the new build")
        assert cluster.status()["cluster_version"] == OLD_VERSION
        newest = json.loads(finish(cluster))["to"]
        assert newest > OLD_VERSION
        cluster.wait_for_all(lambda seen: seen["cluster_version"] == newest, "the new version")
        topic.wait_for_progress()
    topic.check()


def test_a_group_is_rewound_or_altered_only_once_the_upgrade_is_finished(old_cluster):
    def run(line, **options):
        return weir(*line.split(), f"--bootstrap={old_cluster.bootstrap}", **options)

    run("topic create scans --partitions 1")
    run("produce scans", input="a\nb\nc\n")
    run("group advance billing --topic scans --to end")
    changes = ["group rewind billing --to 1", "group alter billing --allow-rewind", "group alter --default --allow-rewind"]
    for change in changes:
        assert "weir upgrade finish" in run(change, succeeds=False)
    for broker in old_cluster.brokers:
        restart(broker, NEW)
    old_cluster.wait_for_all(lambda seen: all(map(is_new, seen["brokers"])), "the new build")
    finish(old_cluster)
    old_cluster.wait_for_all(lambda seen: seen["cluster_version"] > OLD_VERSION, "the new version")
    for change in changes:
        run(change)
    assert run("consume scans --group billing") == "b\nc\n"


def test_finishing_an_upgrade_makes_every_idle_shard_seal_and_the_archive_take_a_snapshot(start_cluster):
    cluster = start_cluster(OLD, shards=2, settings=SMALL_LOG | {"seal.interval": "1h", "tuning.chore_interval": "1s"})
    Topic(cluster, partitions=2)
    cluster.wait_in_sync()
    for broker in cluster.brokers:
        restart(broker, NEW)
    cluster.wait_for_all(lambda seen: all(map(is_new, seen["brokers"])), "them all")
    assert not snapshots_in_the_archive(cluster)

    finish(cluster)
    wait_until(lambda: snapshots_in_the_archive(cluster), "a snapshot")
    sealed = lambda: {re.search(r"-s(\d+)-", str(it.parent.name))[1] for it in cluster.bucket.files("*.checkpoint*")}
    wait_until(lambda: sealed() == {"0", "1"}, "a checkpoint of each shard")


def test_a_build_that_is_too_old_for_its_disk_or_cluster_says_so_and_changes_nothing(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "64MiB"})
    topic = Topic(cluster)
    topic.write(100)
    broker = cluster.brokers[2]
    broker.kill()

    before = digest(broker.data_dir)
    assert "has been used in cluster version" in refusal_to_start(broker, OLD)
    assert digest(broker.data_dir) == before

    broker.wipe()
    assert "start this broker on a newer build" in refusal_to_start(broker, OLD)
    assert is_new(cluster.status()["brokers"][2])

    broker.restart()
    cluster.wait_in_sync()
    topic.check()


def test_a_broker_that_missed_the_upgrade_cannot_be_rolled_back_once_it_has_heard(old_cluster):
    cluster = old_cluster
    for broker in cluster.brokers:
        restart(broker, NEW)
    cluster.wait_for_all(lambda seen: all(map(is_new, seen["brokers"])), "them all")
    absent = cluster.brokers[2]
    absent.kill()
    wait_until(lambda: cluster.status()["catalog"]["leader"] in (0, 1), "the catalog's leader")
    finish(cluster)

    assert "start this broker on a newer build" in refusal_to_start(absent, OLD)
    absent.restart()
    cluster.wait_in_sync()
    absent.kill()
    assert "has been used in cluster version" in refusal_to_start(absent, OLD)


def test_a_retired_broker_that_is_taken_back_serves_only_on_a_build_that_knows_the_version(start_cluster):
    cluster = start_cluster(brokers=4, shards=2, settings={**SMALL_LOG, "tuning.newest_version": OLD_VERSION})
    *staying, retired = cluster.brokers
    admin, topic = f"--admin={staying[0].admin}", Topic(cluster)
    weir("drain", f"--broker={retired.id}", admin)
    retired.kill(signal.SIGTERM)
    for broker in staying:
        restart(broker, NEW)
    wait_until(lambda: all(map(is_new, staying[0].status()["brokers"])), "the new builds")
    finish(cluster)

    weir("drain", f"--broker={retired.id}", "--undo", admin)
    assert "start this broker on a newer build" in refusal_to_start(retired, OLD)
    topic.write(100)
    retired.command.append(NEW)
    retired.restart()
    weir("status", "--wait", f"--admin={retired.admin}")
    topic.check()


def test_a_given_up_disk_of_a_newer_version_ends_no_broker_that_was_rolled_back(start_cluster, tmp_path):
    cluster = start_cluster(OLD, shards=1, settings=SMALL_LOG)
    returning, lost, survivor = cluster.brokers
    rolled_back = [list(it.command) + [OLD] for it in cluster.brokers]
    for broker in cluster.brokers:
        restart(broker, NEW)
    survivor.kill(signal.SIGTERM)
    cluster.bucket.set_faults(error_rate=1.0)
    finish(cluster)
    returning.kill()
    lost.kill()
    cluster.bucket.set_faults()
    shutil.copytree(returning.data_dir, tmp_path / "kept")
    upgraded = returning.command
    for broker, command in zip(cluster.brokers, rolled_back):
        broker.command = command
    survivor.restart()
    replace_disks(returning, lost)
    wait_until(lambda: status_of(survivor), "the survivor to start")
    follow_the_advice(survivor)

    returning.kill()
    returning.wipe()
    shutil.move(tmp_path / "kept", returning.data_dir)
    returning.command = upgraded
    returning.restart()
    has_ended = holds_within(10, lambda: not (lost.running() and survivor.running()))
    for broker in lost, survivor:
        broker.pid = broker.pid if broker.running() else None
    assert not has_ended
    wait_until(lambda: "does not know this disk's cluster version" in troubles_of(returning), "it to say why it is alone")


def test_a_revival_that_loses_nothing_just_after_the_upgrade_takes_no_group_back(start_cluster):
    settings = {"log.capacity": "256MiB", "seal.interval": "60s", "producers.transactions": "true"}
    cluster = start_cluster(OLD, shards=2, settings=settings)
    for broker in cluster.brokers:
        restart(broker, NEW)
    source, output = Topic(cluster, partitions=1), Topic(cluster, "copies", partitions=1)
    source.write(100)
    client = {"bootstrap.servers": cluster.bootstrap}
    producer = Producer(client | {"transactional.id": "copier"})
    producer.init_transactions(60)
    with closing(Consumer(client | {"group.id": "copiers"})) as consumer:
        for copied in range(1, 11):
            producer.begin_transaction()
            producer.produce(output.name, b"a copy")
            producer.send_offsets_to_transaction([TopicPartition(source.name, 0, copied)], consumer.consumer_group_metadata(), 60)
            producer.commit_transaction(60)
    finish(cluster)
    # The cluster is idle for long enough that every replica has all of it.
    time.sleep(5)
    cluster.wait_in_sync()

    survivor, *lost = cluster.brokers
    replace_disks(*lost)
    follow_the_advice(survivor)
    cluster.wait_in_sync()
    with closing(Consumer(client | {"group.id": "copiers"})) as consumer:
        (position,) = consumer.committed([TopicPartition(source.name, 0)], 60)
    assert position.offset == 10, f"the group went back to {position.offset}"


def test_the_status_names_the_topics_that_ask_for_compaction_and_still_keep_every_record(old_cluster):
    run = lambda line: weir(*line.split(), f"--dir={old_cluster.dir}")
    for name in "abcdef":
        run(f"topic create {name} --partitions 1 --set cleanup.policy=compact")
    run("topic create scans --partitions 1")
    for broker in old_cluster.brokers:
        restart(broker, NEW)
    old_cluster.wait_for_all(lambda seen: all(map(is_new, seen["brokers"])), "the new build")
    assert "compact" not in run("status")
    finish(old_cluster)
    wait_until(lambda: "max.compaction.lag.ms: a, b, c, d, e and 1 more." in run("status"), "the old topics", 30)
    assert "compacted topics hold" not in run("status")

    for name in "abcd":
        run(f"topic alter {name} --set max.compaction.lag.ms=60000")
    wait_until(lambda: "max.compaction.lag.ms: e, f.\n\nThe other compacted topics hold" in run("status"), "the rest", 30)
