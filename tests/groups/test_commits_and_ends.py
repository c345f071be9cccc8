"""A commit is checked against the end of its partition, which is mostly on another broker."""

import itertools
import time

from confluent_kafka import TopicPartition

import raw_groups as groups
import raw_kafka as kafka
from cluster import pause_all, wait_until
from traffic import Topic


def commit(broker, group, topic, offsets):
    request = groups.commit(group, topic.name, [(*each, "") for each in offsets.items()])
    return groups.commit_errors(topic.name, kafka.exchange(broker.kafka, request))


def commit_for_good(cluster, group, topic, offsets):
    def answer():
        errors = commit(groups.coordinator(cluster, group), group, topic, offsets)
        return groups.RETRIABLE.isdisjoint(errors) and errors

    return wait_until(answer, "an answer that is not retriable")


def ends_of(topic):
    return {partition: len(offsets) for partition, offsets in topic.acknowledged.items()}


def test_the_very_end_is_always_taken_and_one_more_never(start_cluster):
    # With five brokers, a coordinator has no replica of some shards.
    cluster = start_cluster(brokers=5, shards=5, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster, partitions=10, record_size=20)
    producer = topic.producer(**{"linger.ms": 0})
    for round in range(30):
        if round == 15:
            cluster.leader(0).kill()
        topic.send(producer, 10)
        topic.settle(producer)
        ends = ends_of(topic)
        beyond = {partition: end + partition % 2 for partition, end in ends.items()}
        expected = [0, groups.OFFSET_OUT_OF_RANGE] * 5
        assert commit_for_good(cluster, "hasty", topic, beyond) == expected
        assert commit_for_good(cluster, f"exact-{round % 3}", topic, ends) == [0] * 10
    assert groups.committed(groups.coordinator(cluster, "hasty").kafka, "hasty", topic.name, 1) == -1


def test_a_partition_that_cannot_be_asked_refuses_only_new_offsets_and_only_for_now(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster, partitions=2)
    near, far = cluster.status()["shards"]
    assert set(near["replicas"]).isdisjoint(far["replicas"])
    names = (f"readers-{number}" for number in itertools.count())
    group = next(it for it in names if groups.coordinator(cluster, it).id in near["replicas"])
    topic.keep_to_shard(far)
    (partition,) = topic.partitions
    topic.write(10)
    assert commit_for_good(cluster, group, topic, {partition: 5}) == [0]
    topic.write(10)

    away = [cluster.brokers[each] for each in far["replicas"]]
    pause_all(away)
    assert commit_for_good(cluster, group, topic, {partition: 5}) == [0]
    for offset in [20, 21]:
        offsets = {partition: offset, 1 - partition: 0}
        errors = commit(groups.coordinator(cluster, group), group, topic, offsets)
        assert errors == [groups.LOAD_IN_PROGRESS, 0]

    # If each of these waited for that shard, a member's heartbeats behind them would take minutes.
    requests = [groups.commit(group, topic.name, [(partition, 20, "")])] * 300
    with kafka.connect(groups.coordinator(cluster, group).kafka) as link, link.makefile("rb") as stream:
        link.sendall(b"".join(requests))
        limit = time.monotonic() + 60
        for _ in requests:
            assert groups.commit_errors(topic.name, kafka.receive(stream)) == [groups.LOAD_IN_PROGRESS]
            assert time.monotonic() < limit

    for broker in away:
        broker.resume()
    assert commit_for_good(cluster, group, topic, {partition: 21}) == [groups.OFFSET_OUT_OF_RANGE]
    assert commit_for_good(cluster, group, topic, {partition: 20}) == [0]


def test_a_group_of_ten_thousand_partitions_commits_and_reads_them_all_at_once(start_cluster):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "128MiB"})
    topic = Topic(cluster, partitions=10_000)
    assert commit_for_good(cluster, "wide", topic, dict.fromkeys(topic.partitions, 0)) == [0] * 10_000
    with topic.consumer("wide") as consumer:
        found = consumer.committed([TopicPartition(topic.name, it) for it in topic.partitions], 60)
    assert [each.offset for each in found] == [0] * 10_000
