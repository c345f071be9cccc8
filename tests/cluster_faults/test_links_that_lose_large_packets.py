"""ARCHITECTURE.md, "Losing a leader": a broker that has lost touch with the catalog gives its shards to one
that has not. Here its large packets to the catalog's leader are lost, so that no seal of its arrives."""

import asyncio
import contextlib
import time

import pytest

from chaos.network import Network
from kits.single_links import SMALL, catalog_leader, relays_between
from traffic import Topic


class SmallPackets(Network):
    """In one direction of one link, a connection is stuck at its first large packet. TCP gives up after 3 s."""

    direction = None

    async def carry(self, reader, writer, sender, receiver):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if (sender, receiver) == self.direction and len(data) > 1400:
                    await asyncio.sleep(3)
                    break
                writer.write(data)
                await writer.drain()
        writer.close()


@pytest.mark.parametrize("is_ill", [True])
def test_leads_come_to_rest_while_one_link_loses_large_packets(start_cluster, ports, is_ill):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports, SmallPackets) as network:
        topic = Topic(cluster, partitions=6)
        leader = catalog_leader(cluster)
        ill, witness = [it for it in cluster.brokers if it is not leader]

        def terms():
            return sum(it["term"] for it in witness.status()["shards"])

        with topic.writing(per_second=200):
            network.direction = (ill.id, leader.id) if is_ill else None
            time.sleep(30)
            before = terms()
            time.sleep(45)
            elections = terms() - before
            network.direction = None
        assert elections <= 4, f"{elections} elections in 45 s, half a minute into the fault"
