"""A broker that missed a little of the catalog comes back while the catalog has no majority."""

import itertools
import shutil
import time

from kits import any_request as wire
from kits.file_systems import FileSystem, keep_mounts_private
from cluster import SMALL_LOG, wait_until, weir


class Story:
    """Five brokers. The group's shard keeps its majority throughout, and its first leader is `home`."""

    def __init__(self, start_cluster):
        self.cluster = cluster = start_cluster(brokers=5, shards=2, settings={**SMALL_LOG, "seal.interval": "1s"})
        cluster.wait_in_sync()
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if len(voters - set(it["replicas"])) >= 2)
        self.catalog_majority = [cluster.brokers[id] for id in voters - set(shard["replicas"])]
        self.shard = shard
        self.home, self.other = (cluster.brokers[id] for id in shard["replicas"][:2])
        wait_until(lambda: cluster.leader(shard["id"]) is self.home, "the shard's lead to be at home")
        self.at = f"--bootstrap={self.other.kafka}"
        names = (f"billing-{number}" for number in itertools.count())
        self.group = next(it for it in names if wire.coordinator(self.home.kafka, it) == self.home.kafka)
        weir("topic", "create", "scans", "--partitions=4", self.at)

    def write(self):
        weir("produce", "scans", "--key-separator=:", self.at, input="".join(f"{key}:scan\n" for key in range(100)))

    def bring_home_back_without_the_catalog(self):
        self.cluster.wait_sealed()
        time.sleep(2)
        for broker in self.catalog_majority:
            broker.kill()
        time.sleep(2)
        self.home.restart()
        time.sleep(10)  # The lead goes home after 3 s.


def test_groups_carry_on_without_the_catalog_when_a_broker_comes_back(start_cluster):
    story = Story(start_cluster)
    story.write()
    assert wire.commit(story.other.kafka, story.group, "scans", 0, 1) == 0
    # It misses one seal, as in any restart.
    story.home.kill()
    story.write()
    story.bring_home_back_without_the_catalog()

    codes = []
    while len(codes) < 20 and 0 not in codes:
        coordinator = wire.coordinator(story.other.kafka, story.group)
        codes.append(wire.ask(coordinator, "OffsetFetch", 7, GroupId=story.group, Topics=None)["ErrorCode"])
        time.sleep(1)
    assert 0 in codes, f"all replicas of the group's shard are up, and no consumer can start: {codes}"


def test_a_commit_is_not_stored_for_a_deleted_topic_of_the_same_name(start_cluster):
    story = Story(start_cluster)
    story.write()
    story.cluster.wait_sealed()
    time.sleep(2)
    story.home.kill()
    weir("topic", "delete", "scans", story.at)
    weir("topic", "create", "scans", "--partitions=4", story.at)
    story.bring_home_back_without_the_catalog()

    topics = [{"Name": "scans", "Partitions": [{"PartitionIndex": 0, "CommittedOffset": 0}]}]
    coordinator = wire.coordinator(story.other.kafka, story.group)
    answer = wire.ask(coordinator, "OffsetCommit", 8, GroupId=story.group, Topics=topics)
    is_acknowledged = answer["Topics"][0]["Partitions"][0]["ErrorCode"] == 0
    for broker in story.catalog_majority:
        broker.restart()
    story.cluster.wait_in_sync()
    offset = wire.committed(story.other.kafka, story.group, "scans", 0)
    assert offset == 0 or not is_acknowledged, f"a commit was acknowledged, and reads as {offset}"


def test_the_lead_comes_to_rest_though_the_newer_catalog_is_on_a_short_disk(start_cluster, tmp_path):
    keep_mounts_private()
    story = Story(start_cluster)
    cluster = story.cluster
    short, *behind = (cluster.brokers[id] for id in story.shard["replicas"])
    with FileSystem(tmp_path / "short", "tmpfs", 100) as disk:
        try:
            short.kill()
            shutil.rmtree(short.data_dir)
            short.data_dir.symlink_to(disk.path)
            short.restart()
            cluster.wait_in_sync()
            for broker in behind:
                broker.kill()
            weir("topic", "create", "newer", "--partitions=4", f"--bootstrap={short.kafka}")
            time.sleep(1)
            for broker in story.catalog_majority:
                broker.kill()
            for broker in behind:
                broker.restart()
            shard = lambda: short.status()["shards"][story.shard["id"]]
            wait_until(lambda: shard()["leader"] is not None, "the shard to have a leader")
            time.sleep(5)
            before = shard()["term"]
            time.sleep(5)
            # It swung dozens of times a second. A busy machine may cause a few elections.
            assert shard()["term"] - before <= 10
        finally:
            short.kill()
