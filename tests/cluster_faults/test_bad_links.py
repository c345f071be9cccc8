"""Links between brokers damage bytes, lose large packets or get stuck.

promises.md, What is assumed: "Messages may be lost, delayed, repeated, reordered or damaged".
Here a bit is flipped on its way between two brokers that have no secret, and TCP's checksum misses it.
"""

import asyncio
import contextlib
import struct
import time

import pytest

from chaos.network import Network
from cluster import wait_until
from kits.single_links import SMALL, catalog_leader, relays_between, settle, take_the_catalog_from, within
from traffic import Topic


class BadWire(Network):
    """Shows `damage` each greeting and each frame that a dialler writes, with its header. It may change the bytes."""

    def __init__(self):
        super().__init__()
        self.brokers_ports, self.damage = set(), lambda *_: None

    def relay(self, port, to_port, receiver, identify):
        self.brokers_ports.add(to_port)
        super().relay(port, to_port, receiver, identify)

    async def carry(self, reader, writer, sender, receiver):
        if writer.get_extra_info("peername")[1] not in self.brokers_ports:
            return await super().carry(reader, writer, sender, receiver)
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            is_greeting = True
            while header := await reader.readexactly(8):
                (size,) = struct.unpack(">4xI" if is_greeting else "<I4x", header)
                data = bytearray(header + await reader.readexactly(size))
                self.damage((sender, receiver), data, is_greeting)
                writer.write(data)
                await writer.drain()
                is_greeting = False
        writer.close()


def flip_a_bit_of_a_length(wire, link):
    """Of the next frame on that link, which then claims 256 MiB more."""
    struck = []

    def damage(its_link, data, is_greeting):
        if its_link == link and not is_greeting and not struck:
            struck.append(data)
            data[3] ^= 0x10

    wire.damage = damage
    wait_until(lambda: struck, "a frame to be sent")


@contextlib.contextmanager
def a_bit_of_the_id_flipped(wire, receiver):
    """Meanwhile broker 2's greetings say that it is broker 0. Not only the first, since some connections end at once."""

    def damage(link, data, is_greeting):
        if link == (2, receiver.id) and is_greeting:
            # After the header, the format, and the lineage with its tag and length.
            at = 11 + data[10]
            if data[at : at + 2] == b"\x10\x02":
                data[at + 1] ^= 2

    wire.damage = damage
    yield
    wire.damage = lambda *_: None


def test_a_frame_whose_length_is_damaged_costs_only_its_connection(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports, BadWire) as wire:
        topic = Topic(cluster, partitions=2)
        cluster.brokers[2].kill()
        topic.write(20)
        cluster.wait_sealed()
        flip_a_bit_of_a_length(wire, (0, 1))
        # The leader goes on for a moment without its follower's answers.
        time.sleep(5)
        producer = topic.producer()
        topic.send(producer, 20)
        is_served = within(40, lambda: producer.flush(0) == 0)
        producer.purge()
        assert is_served, f"no write in 40 s, though two brokers are up: {cluster.status()['troubles']}"


def test_a_greeting_whose_id_is_damaged_lets_no_voter_answer_for_another(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports, BadWire) as wire:
        holder, wiped, lagging = cluster.brokers
        lagging.kill()
        cluster.bucket.set_faults(down=True)
        topic = Topic(cluster, partitions=1)
        holder.kill()
        wiped.kill()
        wiped.wipe()
        cluster.bucket.set_faults()
        lagging.restart()

        # The empty disk must hear from both other voters, in each round of asking. Each time it hears broker 2 twice.
        for begin in [wiped.restart, lambda: wire.reset(lagging.id)]:
            with a_bit_of_the_id_flipped(wire, wiped):
                begin()
                time.sleep(3)
            wire.reset(lagging.id)
            time.sleep(3)

        holder.restart()
        cluster.wait_in_sync()
        admin = topic.admin()
        assert topic.name in admin.list_topics(timeout=30).topics, "a topic is lost, though only one disk was"


class Proxies(Network):
    """As a proxy does, it goes on acknowledging what it cannot deliver, until its buffers are full."""

    era = 0

    async def carry(self, reader, writer, sender, receiver):
        era = self.era
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if era != self.era:
                    await asyncio.Event().wait()
                writer.write(data)
                await writer.drain()
        writer.close()


def test_a_connection_on_which_nothing_arrives_is_replaced(start_cluster, ports):
    """P8: service resumes by itself when the missing part returns. Here brokers meet through proxies, as in a
    service mesh, and the connections that exist get stuck beyond the proxy. A new one would work at once.
    """
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports, Proxies) as proxies:
        topic = Topic(cluster, partitions=6)
        topic.write(60)
        proxies.era += 1
        producer = topic.producer()
        topic.send(producer, 60)
        is_served = within(90, lambda: producer.flush(0) == 0)
        producer.purge()
        assert is_served, f"no broker has dialled again in 90 s: {cluster.status()['troubles']}"


# --- A link that stays cut (`machine/links.rs`), for links that carry heartbeats and lose all that is large.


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
