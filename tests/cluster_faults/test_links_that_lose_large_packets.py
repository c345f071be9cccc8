"""ARCHITECTURE.md, "A link that stays cut", for links that carry heartbeats and lose all that is large."""

import asyncio
import contextlib
import time

import pytest

from chaos.network import Network
from kits.single_links import SMALL, catalog_leader, relays_between, settle, take_the_catalog_from, within
from traffic import Topic


class SmallPackets(Network):
    """In these directions, a connection is stuck at its first large packet. TCP gives up after 3 s."""

    directions = ()

    async def carry(self, reader, writer, sender, receiver):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if (sender, receiver) in self.directions and len(data) > 1400:
                    await asyncio.sleep(3)
                    break
                writer.write(data)
                await writer.drain()
        writer.close()


@pytest.mark.parametrize("is_ill", [True])
def test_leads_come_to_rest_while_one_link_loses_large_packets(start_cluster, ports, is_ill):
    """No seal of one broker's gets to the catalog's leader by its own link."""
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports, SmallPackets) as network:
        topic = Topic(cluster, partitions=6)
        leader = catalog_leader(cluster)
        ill, witness = [it for it in cluster.brokers if it is not leader]

        def terms():
            return sum(it["term"] for it in witness.status()["shards"])

        with topic.writing(per_second=200):
            network.directions = [(ill.id, leader.id)] if is_ill else []
            time.sleep(30)
            before = terms()
            time.sleep(45)
            elections = terms() - before
            network.directions = []
        assert elections <= 4, f"{elections} elections in 45 s, half a minute into the fault"


def test_a_shard_drains_though_large_packets_from_the_catalogs_leader_are_lost(start_cluster, ports):
    cluster = start_cluster(brokers=6, shards=2, settings=SMALL)
    with relays_between(cluster, ports, SmallPackets) as network:
        # So many that a seal is a large packet.
        topic = Topic(cluster, partitions=400)
        leader = catalog_leader(cluster)
        shard = next(it for it in cluster.status()["shards"] if leader.id not in it["replicas"])
        topic.keep_to_shard(shard)
        producer = topic.producer()
        topic.send(producer, 100)
        topic.settle(producer)

        network.directions = [(leader.id, it) for it in shard["replicas"]]
        more_than_its_log_holds, deadline = 100_000, time.monotonic() + 90
        while topic.count() < more_than_its_log_holds and time.monotonic() < deadline:
            if len(producer) < 5000:
                topic.send(producer, 1000)
            producer.poll(0.01)
        producer.purge()
        assert topic.count() >= more_than_its_log_holds, cluster.brokers[shard["leader"]].status()["shards"]


def test_a_replica_is_rebuilt_though_large_packets_from_its_leader_are_lost(start_cluster, ports):
    cluster = start_cluster(brokers=4, shards=1, settings=SMALL | {"repair.after": "5s"})
    with relays_between(cluster, ports, SmallPackets) as network:
        topic = Topic(cluster, partitions=2)
        (shard,) = cluster.status()["shards"]
        leader = cluster.brokers[shard["leader"]]
        take_the_catalog_from(cluster, leader)
        witness = catalog_leader(cluster)
        (spare,) = [it for it in cluster.brokers if it.id not in shard["replicas"]]
        (lost,) = [it for it in cluster.brokers if it not in [leader, witness, spare]]

        network.directions = [(leader.id, spare.id)]
        with topic.writing(per_second=2000):
            lost.kill()
            is_whole = within(90, lambda: spare.id in witness.status()["shards"][0]["in_sync"])
            assert is_whole, witness.status()["shards"]


def test_a_broker_whose_connections_were_all_reset_again_and_again_leads_again(start_cluster, ports):
    """Nobody lacks entries, so its links must not be taken for lossy."""
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        for _ in range(5):
            network.reset(1)
            time.sleep(2)
        settle(cluster)
