"""README and operations.md: a broker that is gone for `repair.after` has its replicas rebuilt elsewhere.
Here the shard's leader cannot reach the spare broker. Its other voter can, and could lead."""

import time

import pytest

from kits.single_links import SMALL, between, catalog_leader, relays_between, take_the_catalog_from, within
from traffic import Topic


@pytest.mark.parametrize("is_cut", [True])
def test_a_replica_is_rebuilt_while_one_link_is_cut(start_cluster, ports, is_cut):
    cluster = start_cluster(brokers=4, shards=1, settings=SMALL | {"repair.after": "5s"})
    with relays_between(cluster, ports) as network:
        Topic(cluster, partitions=2).write(100)
        (shard,) = cluster.status()["shards"]
        leader = cluster.brokers[shard["leader"]]
        take_the_catalog_from(cluster, leader)
        witness = catalog_leader(cluster)
        (spare,) = [it for it in cluster.brokers if it.id not in shard["replicas"]]
        (lost,) = [it for it in cluster.brokers if it not in [leader, witness, spare]]

        with network.cut(between(leader, [spare]) if is_cut else []):
            time.sleep(3)
            lost.kill()
            is_whole = within(75, lambda: len({*witness.status()["shards"][0]["in_sync"]} - {lost.id}) == 3)
            assert is_whole, f"{witness.status()['shards']}; the spare says {spare.status()['troubles']}"
