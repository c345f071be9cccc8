"""P8: "A shard with a majority and a bucket always drains", and the catalog has its majority too. Here
the catalog's leader cannot reach one shard's three brokers. Its two other voters reach everybody."""

import time

import pytest

from kits.single_links import SMALL, between, catalog_leader, relays_between
from traffic import Topic

RECORDS = 100_000


@pytest.mark.parametrize("fault", ["leader"])
def test_a_shard_drains_though_the_catalogs_leader_cannot_reach_it(start_cluster, ports, fault):
    cluster = start_cluster(brokers=6, shards=2, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=4)
        leader, status = catalog_leader(cluster), cluster.status()
        shard = next(it for it in status["shards"] if leader.id not in it["replicas"])
        voters = [cluster.brokers[it] for it in shard["replicas"]]
        followers = [it for it in status["catalog"]["replicas"] if it not in [leader.id, *shard["replicas"]]]
        ill = leader if fault == "leader" else cluster.brokers[followers[0]]
        topic.keep_to_shard(shard)
        # It has met its leaders, and has its producer id, before the cut.
        producer = topic.producer()
        topic.send(producer, 100)
        topic.settle(producer)

        with network.cut(between(ill, voters)):
            deadline = time.monotonic() + 90
            while topic.count() < RECORDS and time.monotonic() < deadline:
                if len(producer) < 5000:
                    topic.send(producer, 1000)
                producer.poll(0.01)
            producer.purge()
            seen = voters[0].status()["shards"][status["shards"].index(shard)]
            assert topic.count() >= RECORDS, (
                f"broker {ill.id} cannot reach brokers {shard['replicas']}; after 90 s broker "
                f"{leader.status()['catalog']['leader']} leads the catalog, and their shard has "
                f"{seen['unsealed_bytes']} bytes unsealed: {seen}"
            )
