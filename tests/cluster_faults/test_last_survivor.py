"""A log that was revived on fewer than three brokers takes no write, and its old disk overrules nobody (P1, P9)."""

import signal
import time

import pytest
from confluent_kafka.admin import NewTopic

from cluster import wait_until, weir
from kits import any_request as wire
from kits.old_disks import LOGS_ALONE, first_acknowledgement, holds_within, image_of, is_whole, join, kill_at_once
from kits.old_disks import put_back, reboot, troubles_of, wait_until_whole
from survivors import HOLE, assert_keeps, follow_the_advice
from traffic import Topic

COORDINATOR_NOT_AVAILABLE = 15


def revive_on_the_last_disk(start_cluster, settings=LOGS_ALONE):
    cluster = start_cluster(shards=1, settings=settings)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    topic.commit("billing", 10)
    first, *lost = cluster.brokers
    # So that the survivor is one of the two disks that have everything.
    lost[0].kill()
    topic.write(1)
    lost[1].kill()
    for broker in lost:
        broker.wipe()
    follow_the_advice(first)
    assert_keeps(topic, topic.acknowledged)
    return cluster, topic


@pytest.mark.parametrize("up", [1, 2])
def test_a_revived_cluster_serves_reads_and_takes_no_write_until_it_has_three_voters(start_cluster, up):
    cluster, topic = revive_on_the_last_disk(start_cluster)
    first = cluster.brokers[0]
    for broker in cluster.brokers[1:up]:
        broker.restart()
    for log in "the catalog", "shard 0":
        said = f"{log} has {up} of its 3 replicas, so it takes no writes; start {3 - up} more"
        wait_until(lambda: said in troubles_of(first), f"the status to say {said!r}")

    assert first_acknowledgement(cluster.brokers[:up], topic.name, 0, b"on too few disks", seconds=1) is None
    offsets = [{"Name": topic.name, "Partitions": [{"PartitionIndex": 0, "CommittedOffset": 20}]}]
    answer = wire.ask(cluster.leader().kafka, "OffsetCommit", 8, GroupId="billing", Topics=offsets)
    assert answer["Topics"][0]["Partitions"][0]["ErrorCode"] == COORDINATOR_NOT_AVAILABLE
    admin = topic.admin()
    assert admin.create_topics([NewTopic("newer", 1)], request_timeout=5, operation_timeout=2)["newer"].exception()
    assert topic.committed("billing") == 10
    with topic.consumer("billing") as member:
        member.subscribe([topic.name])
        assert wait_until(lambda: member.poll(1), "a group to read").offset() == 10

    for broker in cluster.brokers[up:]:
        broker.restart()
    topic.write(100)
    topic.commit("billing", 20)
    topic.check(dense=False)
    assert "newer" not in admin.list_topics(timeout=30).topics


def test_a_last_survivor_cannot_be_made_a_single_broker_by_draining_the_lost_ones(start_cluster):
    cluster, _ = revive_on_the_last_disk(start_cluster)
    drain = ["drain", "--broker=1", "--no-wait", f"--admin={cluster.brokers[0].admin}"]
    assert "add a broker first" in weir(*drain, succeeds=False)


@pytest.mark.parametrize("the_others", ["start on empty disks", "have new ids"])
def test_a_last_survivor_that_was_rebooted_goes_on_with_every_record(start_cluster, the_others):
    cluster, topic = revive_on_the_last_disk(start_cluster)
    first, *lost = cluster.brokers
    first.kill(signal.SIGTERM)
    reboot(cluster, first)
    first.restart()
    wait_until(lambda: "the catalog needs broker 1, 2" in troubles_of(first), "it to wait for the others")
    if the_others == "start on empty disks":
        for broker in lost:
            broker.restart()
    else:
        follow_the_advice(first)
        join(cluster), join(cluster)
    topic.write(100)
    assert max(topic.acknowledged[0]) > HOLE
    topic.check(dense=False)


@pytest.mark.parametrize("the_bucket", ["is up", "is down"])
@pytest.mark.parametrize("voters", ["the lost brokers", "new brokers"])
def test_a_last_survivors_old_disk_does_not_pass_for_the_cluster_that_grew_from_it(
    start_cluster, tmp_path, voters, the_bucket
):
    cluster, topic = revive_on_the_last_disk(start_cluster, LOGS_ALONE | {"repair.after": "1s"})
    first, *lost = cluster.brokers
    # A copy from before something that is archived would be told by that.
    time.sleep(3)
    cluster.bucket.set_faults(down=True)
    image = image_of(first, tmp_path / "image")
    if voters == "new brokers":
        others, bystanders = [join(cluster), join(cluster)], lost
        assert not holds_within(8, lambda: is_whole(first)), "it has voters that the archive does not know"
        cluster.bucket.set_faults(down=False)
    else:
        others, bystanders = lost, []
        for broker in others:
            broker.restart()
    wait_until_whole(first, *others)
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=the_bucket == "is down")
    for broker in first, *bystanders:
        broker.restart()
    wait_until(lambda: "broker 0: catalog: " in troubles_of(first), "it to start")
    assert "names no other voter" in weir("vouch", f"--admin={first.admin}", succeeds=False)
    offset = first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8)
    assert offset is None, f"it runs alone, and gives out offset {offset} again"
    assert not first.status()["caught_up"], "it serves old records"

    cluster.bucket.set_faults(down=False)
    for broker in others:
        broker.restart()
    wait_until_whole(first, *others)
    topic.check(dense=False)
