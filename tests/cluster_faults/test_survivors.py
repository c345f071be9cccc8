"""A log that lost its majority goes on from a survivor, and the status says how (P1, P3)."""

from pathlib import Path

import pytest

from cluster import wait_until, weir
from survivors import HOLE, assert_keeps, follow_the_advice, replace_disks
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}
QUICK = {"log.capacity": "96MiB", "seal.interval": "300ms", "tuning.chore_interval": "200ms"}


def assert_goes_on_past_a_hole(topic):
    before = {partition: set(offsets) for partition, offsets in topic.acknowledged.items()}
    topic.write(400)
    for partition in topic.partitions:
        assert min(set(topic.acknowledged[partition]) - before[partition]) >= HOLE
    topic.check(dense=False)


def test_two_of_three_disks_are_lost_and_the_third_keeps_every_record(start_cluster):
    cluster = start_cluster(settings=LOGS_ALONE)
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
    cluster = start_cluster(settings=LOGS_ALONE)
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
    cluster = start_cluster(brokers=brokers, settings=LOGS_ALONE)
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
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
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
