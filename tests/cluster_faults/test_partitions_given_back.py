"""A partition that a shard gives back to a revived catalog keeps its records and its offsets (P1, P3)."""

import contextlib
import time

import pytest
from confluent_kafka.admin import NewPartitions

from cluster import wait_until, weir
from survivors import HOLE, replace_disks, revival_command
from traffic import Topic

SETTINGS = {"log.capacity": "96MiB", "seal.interval": "1s", "balance.partitions": "false"}


def status_of(broker):
    with contextlib.suppress(OSError):
        return broker.status()


def revive(asked, *which):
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
    revive(survivor, "--catalog")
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
    revive(survivor, "--catalog")
    shards = [0, 1] if another_shard == "is revived too" else [0]
    for shard in shards:
        revive(survivor, "--shard", str(shard))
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
    cluster = start_cluster("--set=tuning.newest_version=4", brokers=3, shards=1, settings=SETTINGS)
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
    assert first.status()["cluster_version"] == 4 and all(it["knows_version"] > 4 for it in first.status()["brokers"])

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
