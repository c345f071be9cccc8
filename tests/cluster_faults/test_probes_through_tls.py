"""A broker that is cut off tells running peers from dead ones, also where their ports have TLS (P8)."""

import asyncio
import contextlib
import ssl
import struct
import subprocess
import time

import pytest

import raw_groups
import raw_kafka
from cluster import ROOT, wait_until
from kits.single_links import SMALL, between, relays_between

COORDINATOR_NOT_AVAILABLE = 15


def coordinator_named_by(broker, tls):
    with raw_kafka.connect(broker.kafka) as plain, tls(plain) as link, link.makefile("rb") as stream:
        link.sendall(raw_kafka.frame(raw_groups.FIND_COORDINATOR, 0, raw_kafka.string("billing")))
        error, named = struct.unpack(">8xhi", stream.read(14))
        return error, named


def end_tls(network, port, broker, context):
    """A proxy, which dials the broker once the handshake is over."""

    async def carry(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(*broker.kafka.split(":"))
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    listening = asyncio.start_server(serve, "127.0.0.1", port, ssl=context)
    network.servers.append(asyncio.run_coroutine_threadsafe(listening, network.loop).result())


@pytest.mark.parametrize("ended_by", ["the broker", "a proxy"])
def test_a_broker_that_is_cut_off_names_only_peers_that_run(start_cluster, ports, tmp_path, ended_by):
    subprocess.run([ROOT / "scripts/secrets", tmp_path], check=True, capture_output=True)
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    cluster = start_cluster(shards=1, settings=SMALL)
    proxies = {broker: next(ports) for broker in cluster.brokers if ended_by == "a proxy"}
    for broker in cluster.brokers:
        if proxies:
            broker.command += [f"--set=kafka.advertise=127.0.0.1:{proxies[broker]}"]
        else:
            broker.command += [f"--set=tls.certificate={certificate}", f"--set=tls.key={key}"]
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=certificate)
    server.load_cert_chain(certificate, key)
    tls = contextlib.nullcontext if proxies else lambda it: client.wrap_socket(it, server_hostname="localhost")

    with relays_between(cluster, ports) as network:
        for broker, port in proxies.items():
            end_tls(network, port, broker, server)
        ill = cluster.leader()
        others = [it for it in cluster.brokers if it is not ill]
        with network.cut(between(ill, others)):
            named = [(0, it.id) for it in others]
            wait_until(lambda: coordinator_named_by(ill, tls) in named, "it to name another", 30)
            for broker in others:
                broker.kill()
            names_none = lambda: coordinator_named_by(ill, tls)[0] == COORDINATOR_NOT_AVAILABLE
            wait_until(names_none, "it to miss them", 30)
            for _ in range(4):
                time.sleep(0.5)
                assert names_none(), "it names a dead broker"
