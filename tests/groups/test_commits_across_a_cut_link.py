"""P8: only a shard without its majority stops commits in its partitions. Here one link of three is cut.
Every log keeps its leader and its majority, and every partition is written and read."""

import pytest

import raw_groups
import raw_kafka
from kits.single_links import SMALL, between, catalog_leader, relays_between, within
from traffic import Topic

GROUPS = [f"group-{number}" for number in range(12)]


@pytest.mark.parametrize("is_cut", [True])
def test_every_group_commits_while_one_link_is_cut(start_cluster, ports, is_cut):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=6)
        middle = catalog_leader(cluster)
        one, other = [it for it in cluster.brokers if it is not middle]

        def refusal(group):
            """From whichever broker coordinates it now."""
            offsets = [(p, len(topic.acknowledged[p]), "") for p in topic.partitions]
            request = raw_groups.commit(group, topic.name, offsets)
            answers = [raw_kafka.exchange(it.kafka, request) for it in cluster.brokers]
            codes = [raw_groups.commit_errors(topic.name, it) for it in answers if it]
            return min(codes, key=lambda it: sum(map(bool, it)))

        def all_commit():
            refused.update({group: refusal(group) for group in refused})
            for group in [group for group, codes in refused.items() if not any(codes)]:
                del refused[group]
            return not refused

        producer = topic.producer()
        topic.send(producer, 60)
        topic.settle(producer)
        with network.cut(between(one, [other]) if is_cut else []):
            topic.send(producer, 60)
            topic.settle(producer)
            refused = dict.fromkeys(GROUPS)
            assert within(60, all_commit), (
                f"with only the link {one.id}-{other.id} cut, {len(refused)} of {len(GROUPS)} groups "
                f"could not commit acknowledged records for 60 s; codes by partition: {refused}; "
                f"leaders: {[it['leader'] for it in middle.status()['shards']]}"
            )
