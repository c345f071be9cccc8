"""P8: service resumes by itself when the missing part returns. Here brokers meet through proxies, as in a
service mesh, and the connections that exist get stuck beyond the proxy. A new one would work at once."""

import asyncio
import contextlib

from chaos.network import Network
from kits.single_links import SMALL, relays_between, within
from traffic import Topic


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
