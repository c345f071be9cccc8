"""Shards that are added take their share of new groups, and none of the old."""

import itertools
from collections import Counter

import raw_groups as groups
import raw_kafka as kafka
from cluster import wait_until, weir
from traffic import Topic


def test_added_shards_take_new_groups_and_every_group_keeps_its_offsets(start_cluster):
    cluster = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    topic, offsets = Topic(cluster, partitions=1), {}
    topic.write(1000)

    def begin(group):
        """Returns the broker that took its commit."""
        offset = offsets.setdefault(group, 1 + len(offsets) % 1000)

        def commit():
            broker = groups.coordinator(cluster, group)
            answer = kafka.exchange(broker.kafka, groups.commit(group, topic.name, [(0, offset, "")]))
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

    cluster.wait_in_sync()
    for group, offset in offsets.items():
        assert groups.committed(groups.coordinator(cluster, group).kafka, group, topic.name, 0) == offset
    listed = [name for broker in cluster.brokers for name in groups.names(broker.kafka)]
    assert sorted(listed) == sorted(offsets)
