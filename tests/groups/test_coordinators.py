"""Groups carry on while their coordinators change, or are behind the catalog.

A broker that missed a little of the catalog comes back while the catalog has no majority.
"""

import contextlib
import itertools
import json
import shutil
import subprocess
import time
from collections import Counter
from functools import partial

import pytest
from confluent_kafka import Consumer, TopicPartition

import raw_groups as groups
import raw_kafka as kafka
from cluster import SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire
from kits.elections import blame_an_election, terms
from kits.file_systems import FileSystem, keep_mounts_private
from kits.single_links import SMALL, between, relays_between, take_the_catalog_from, within
from traffic import Topic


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


def test_a_list_of_groups_is_whole_though_a_coordinator_changes_meanwhile(start_cluster):
    """`weir group list` gives every group, or fails."""
    cluster = start_cluster(settings=SMALL_LOG)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "scans")
    groups = {f"service-{number}" for number in range(30)}
    for group in groups:
        assert wire.commit(address, group, "scans", 0, 0) == 0
    for attempt in range(24):
        cluster.wait_in_sync()
        time.sleep(1)
        paused = cluster.leader(attempt % 3)
        asked = next(broker for broker in cluster.brokers if broker is not paused)
        paused.pause()
        command = [WEIR, "group", "list", "--json", f"--bootstrap={asked.kafka}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as listing:
            time.sleep(2)
            paused.resume()
            printed, _ = listing.communicate()
        if listing.returncode == 0:
            missing = groups - {group["name"] for group in json.loads(printed)}
            assert not missing, f"it succeeded, and left out {len(missing)} of {len(groups)} groups"


def test_added_shards_take_new_groups_and_every_group_keeps_its_offsets(start_cluster):
    """Shards that are added take their share of new groups, and none of the old."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    topic, offsets = Topic(cluster, partitions=1), {}
    topic.write(1000)

    def begin(group):
        """Returns the broker that took its commit."""
        offset = offsets.setdefault(group, 1 + len(offsets) % 1000)

        def commit():
            broker = groups.coordinator(cluster, group)
            answer = kafka.exchange(broker.kafka, groups.commit(group, topic.name, [(0, offset, "")]))
            if answer is None:  # A broker that has stalled may hang up.
                return None
            (error,) = groups.commit_errors(topic.name, answer)
            assert error == 0 or error in groups.RETRIABLE
            return error == 0 and broker

        return wait_until(commit, f"a commit of {group}")

    def is_spread():
        # Groups keep beginning all through the change.
        takers = Counter(begin(next(names)).id for _ in range(60))
        return len(takers) == 3 and min(takers.values()) >= 10

    names = (f"service-{number}" for number in itertools.count())
    assert not is_spread()
    weir("add-shards", "--total=3", f"--dir={cluster.dir}")
    wait_until(is_spread, "all three shards to take new groups", 60)

    def committed(group):
        offset = groups.committed(groups.coordinator(cluster, group).kafka, group, topic.name, 0)
        return blame_an_election(cluster) if offset is None else [offset]

    def lists():
        """Each broker lists its own groups, so a lead that moves meanwhile makes some appear twice or never."""
        before = terms(cluster)
        cluster.wait_in_sync()
        found = [groups.names(broker.kafka) for broker in cluster.brokers]
        cluster.wait_in_sync()
        return blame_an_election(cluster) if None in found else terms(cluster) == before and found

    cluster.wait_in_sync()
    for group, offset in offsets.items():
        assert wait_until(partial(committed, group), f"the offset of {group}") == [offset]
    assert sorted(itertools.chain(*wait_until(lists, "every broker's groups"))) == sorted(offsets)


def test_a_broker_whose_catalog_is_behind_passes_on_no_answer_that_hides_an_offset(start_cluster, ports):
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL)
    with relays_between(cluster, ports) as network:
        voters = [cluster.brokers[id] for id in cluster.status()["catalog"]["replicas"]]
        asked, other = (it for it in cluster.brokers if it not in voters)
        topic = Topic(cluster, partitions=1)
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if wire.coordinator(other.kafka, it) == other.kafka)
        with network.cut(between(asked, voters)):
            grow = {"Topics": [{"Name": topic.name, "Count": 2, "Assignments": None}], "TimeoutMs": 20000}
            wait_until(lambda: wire.ask(other.kafka, "CreatePartitions", 1, **grow)["Results"][0]["ErrorCode"] in (0, 37), "a partition", 60)
            wait_until(lambda: wire.commit(other.kafka, group, topic.name, 1, 0) == 0, "a commit", 60)
            with contextlib.suppress(OSError), wire.Link(asked.kafka) as link:  # It may hang up instead.
                link.send("ApiVersions", 3, ClientSoftwareName="librdkafka", ClientSoftwareVersion="2.16.0")
                link.asked.pop()  # Its answer has another kind of header.
                link.receive_body()
                answer = link.ask("OffsetFetch", 7, GroupId=group, Topics=[{"Name": topic.name, "PartitionIndexes": [1]}])
                (row,) = answer["Topics"][0]["Partitions"]
                assert row["ErrorCode"] or row["CommittedOffset"] == 0


# --- A fault that heals within its timeouts shows no librdkafka application an error (P8).


@pytest.mark.parametrize(
    ("reads", "isolation"),
    [
        ("older", "read_committed"),
        ("older", "read_uncommitted"),
        ("newer", "read_committed"),
        ("newer", "read_uncommitted"),
    ],
)
def test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind(start_cluster, ports, reads, isolation):
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL)
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if voters & set(it["replicas"]) == {it["replicas"][0]})
        leader, *heirs = (cluster.brokers[id] for id in shard["replicas"])
        outsiders = [cluster.brokers[id] for id in voters - {leader.id}]
        take_the_catalog_from(cluster, leader)
        topic = Topic(cluster, partitions=10)
        topic.write(100)
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if wire.coordinator(leader.kafka, it) == leader.kafka)
        settings = {"bootstrap.servers": heirs[0].kafka, "group.id": group, "auto.offset.reset": "earliest", "log_level": 0}
        settings["isolation.level"] = isolation
        errors, read = [], set()

        def poll(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline and not 0 < topic.count() <= len(read):
                for message in consumer.consume(100, 0.1):
                    if message.error():
                        errors.append(message.error().str())
                    else:
                        read.add((message.partition(), message.offset()))

        with contextlib.ExitStack() as members:
            # The leader notes a newer catalog in the shard's log, and then one of those that cannot hear of it must lead.
            with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
                newer = Topic(cluster, partitions=10, name="newer")
                topic = newer if reads == "newer" else topic
                time.sleep(2)
                with network.cut(between(leader, heirs)):
                    leads = lambda: heirs[0].status()["shards"][shard["id"]]["leader"] in [it.id for it in heirs]
                    wait_until(leads, "another leader")
                    consumer = members.enter_context(contextlib.closing(Consumer(settings)))
                    # It asks again and again for their offsets, but not once its assignment has changed.
                    for partition in topic.partitions:
                        consumer.incremental_assign([TopicPartition(topic.name, partition)])
                        poll(0.6)
            if reads == "newer":
                topic.write(100)
            poll(10)
        assert not errors, f"the application saw {errors[0]}, and has read {len(read)} of {topic.count()} records"
        assert len(read) == topic.count(), "ten seconds after the links were mended"


def test_librdkafka_skips_no_record_for_having_been_told_to_wait(start_cluster, ports):
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL)
    with relays_between(cluster, ports) as network, contextlib.ExitStack() as members:
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if voters & set(it["replicas"]) == {it["replicas"][0]})
        leader, *heirs = (cluster.brokers[id] for id in shard["replicas"])
        outsiders = [cluster.brokers[id] for id in voters - {leader.id}]
        take_the_catalog_from(cluster, leader)
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if wire.coordinator(leader.kafka, it) == leader.kafka)
        errors, read = [], set()

        def poll():
            for message in consumer.consume(100, 0.1):
                if message.error():
                    errors.append(message.error().str())
                else:
                    read.add((message.partition(), message.offset()))

        with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
            topic = Topic(cluster, partitions=20, name="newer")
            wait_until(lambda: topic.keep_to_shard(shard) or topic.partitions, "a broker that knows the topic")
            topic.write(100)
            for partition in topic.partitions:
                assert wire.commit(leader.kafka, group, topic.name, partition, 0) == 0
            with network.cut(between(leader, heirs)):
                leads = lambda: heirs[0].status()["shards"][shard["id"]]["leader"] in [it.id for it in heirs]
                wait_until(leads, "another leader")
                settings = {"auto.offset.reset": "latest", "bootstrap.servers": heirs[0].kafka}
                # Or it would start over when it is hung up on, and most runs would end before it had read anything.
                settings["metadata.recovery.strategy"] = "none"
                consumer = members.enter_context(topic.consumer(group, **settings))
                # Each changes the assignment while the offset of the one before is still being asked for.
                for partition in topic.partitions:
                    consumer.incremental_assign([TopicPartition(topic.name, partition)])
                    poll(), poll()
        is_over = lambda: poll() or len(read) == topic.count()
        assert within(30, is_over), f"it has read {len(read)} of {topic.count()} records, and saw {errors or 'no error'}"
