"""P1: once a broker knows that its log was given up, no record is acknowledged on the strength of its copy.

Two voters that were given up come back while the survivor is away. The follower reads of the revival in the bucket, and says that it
"takes no records". The leader's requests to the bucket take two seconds each. The two hear each other all the while.
"""

import threading
import time

from cluster import wait_until, weir
from kits.any_request import RETRIABLE, ask
from kits.old_disks import LOGS_ALONE, first_acknowledgement, is_whole, status_of, troubles_of
from kits.settling import settle
from relay import Tap
from survivors import follow_the_advice
from traffic import Topic, value_of

SERIAL = 1 << 40


def test_a_follower_that_has_read_of_the_revival_helps_to_acknowledge_nothing(start_cluster):
    cluster, now_takes = start_cluster(shards=1, settings=LOGS_ALONE), 0
    follower, leader, survivor = cluster.brokers
    with Tap(cluster.bucket.url, before=lambda *_: time.sleep(now_takes)) as bucket:
        cluster.wait_in_sync()
        leader.kill()
        leader.command = [*leader.command, bucket.flag]
        leader.restart()
        settle(cluster)
        topic = Topic(cluster, partitions=1)
        topic.write(100)
        follower.kill()
        topic.write(1)  # So only the other can lead.
        leader.kill()
        follow_the_advice(survivor)

        survivor.kill()
        follower.restart()
        wait_until(lambda: "was revived without this broker, which takes no records" in troubles_of(follower), "the follower to know")
        now_takes = 2
        leader.restart()
        offset = first_acknowledgement([leader], topic.name, 0, value_of(SERIAL, topic.record_size), seconds=10)

        now_takes = 0
        survivor.restart()
        wait_until(lambda: (status_of(follower) or {}).get("catalog_incarnation"), "them to meet")
        wait_until(lambda: all(map(is_whole, cluster.brokers)), "the old voters to join the new logs")
        assert offset is None or SERIAL in topic.read(seconds=30)[0].values(), f"acknowledged at offset {offset}, and gone"


def test_nothing_is_acknowledged_beside_a_follower_that_has_read_of_a_restore(start_cluster):
    cluster, may_read = start_cluster(shards=1, settings=LOGS_ALONE), threading.Event()
    follower, leader, lost = cluster.brokers
    may_read.set()
    with Tap(cluster.bucket.url, before=lambda *_: not may_read.wait(60)) as bucket:
        cluster.wait_in_sync()
        leader.kill()
        leader.command = [*leader.command, bucket.flag]
        leader.restart()
        settle(cluster)
        topic = Topic(cluster, partitions=1)
        topic.write(100)
        follower.kill()
        topic.write(1)  # So only the other can lead.
        leader.kill()
        lost.kill()
        weir("restore", "--original", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={cluster.dir}/other")

        follower.restart()
        wait_until(lambda: "was restored from" in troubles_of(follower), "the follower to know")
        may_read.clear()
        leader.restart()
        wait_until(lambda: (status_of(leader) or {}).get("caught_up"), "the leader to serve")
        assert first_acknowledgement([leader], topic.name, 0, b"lost", seconds=5) is None
        offsets = [{"Name": topic.name, "Partitions": [{"PartitionIndex": 0, "CommittedOffset": 50}]}]
        answer = ask(leader.kafka, "OffsetCommit", 8, GroupId="readers", Topics=offsets)
        assert answer["Topics"][0]["Partitions"][0]["ErrorCode"] in RETRIABLE
        may_read.set()
        topic.check()
