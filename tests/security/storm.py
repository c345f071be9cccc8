"""Vans that all reconnect at once, with TLS and SCRAM over slow links, beside a light producer.

usage: scripts/test python tests/security/storm.py [VANS [ROUND_TRIP_SECONDS]]
"""

import asyncio
import base64
import contextlib
import functools
import hashlib
import hmac
import multiprocessing
import os
import random
import resource
import ssl
import struct
import sys
import tempfile
import time
from pathlib import Path

from confluent_kafka import Producer

import raw_kafka as kafka
from secured import SASL_AUTHENTICATE, SASL_HANDSHAKE, Secured

API_VERSIONS = 18
# Java's socket.connection.setup.timeout.ms and its most, and its reconnect.backoff.ms and its most.
PATIENCE, BACKOFF = (10, 30), (0.05, 1)


class SlowLink:
    """TLS over a socket. Whatever the van says reaches the broker a round trip after what it answers."""

    def __init__(self, reader, writer, context, round_trip):
        self.reader, self.writer, self.round_trip = reader, writer, round_trip
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")

    async def run(self, operation, *arguments):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation(*arguments)
            self.writer.write(self.outgoing.read())
            self.incoming.write(await self.reader.read(1 << 16) or self.closed())

    def closed(self):
        raise ConnectionError("the broker has hung up")

    async def ask(self, key, version, body):
        await asyncio.sleep(self.round_trip)
        self.tls.write(kafka.frame(key, version, body))
        answer = b""
        while len(answer) < 4 or len(answer) < 4 + struct.unpack_from(">i", answer)[0]:
            answer += await self.run(self.tls.read, 1 << 16) or self.closed()
        assert answer[8:10] == b"\0\0", answer
        return answer

    async def trade(self, token):
        answer = await self.ask(SASL_AUTHENTICATE, 0, kafka.sized(token.encode()))
        return answer[16 + max(0, struct.unpack_from(">h", answer, 10)[0]) :].decode()


@functools.cache
def client_key(password, salt, iterations):
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(iterations))
    return hmac.digest(salted, b"Client Key", "sha256")


async def log_in(link, login):
    await link.run(link.tls.do_handshake)
    await link.ask(API_VERSIONS, 0, b"")
    await link.ask(SASL_HANDSHAKE, 1, kafka.string("SCRAM-SHA-256"))
    hello = f"n={login['user']},r={os.urandom(12).hex()}"
    challenge = await link.trade(f"n,,{hello}")
    fields = dict(it.split("=", 1) for it in challenge.split(","))
    key, final = client_key(login["password"], fields["s"], fields["i"]), f"c=biws,r={fields['r']}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{hello},{challenge},{final}".encode(), "sha256")
    proof = bytes(a ^ b for a, b in zip(key, signature, strict=True))
    assert (await link.trade(f"{final},p={base64.b64encode(proof).decode()}")).startswith("v=")


def storm(address, login, vans, round_trip, seconds):
    """Returns after how long each van was in, for those that were within `seconds`, and how many attempts failed."""
    context, began = ssl.create_default_context(cafile=login["ca"]), time.monotonic()
    admitted, failed, kept_open = [], [], []

    async def attempt():
        reader, writer = await asyncio.open_connection(*address.split(":"))
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(writer.close)
            await log_in(SlowLink(reader, writer, context, round_trip), login)
            on_failure.pop_all()
        kept_open.append(writer)

    async def van():
        for doubled in (2**it for it in range(1000)):
            try:
                await asyncio.wait_for(attempt(), min(PATIENCE[0] * doubled, PATIENCE[1]))
                return admitted.append(time.monotonic() - began + round_trip)
            except OSError as error:
                failed.append(error)
                await asyncio.sleep(min(BACKOFF[0] * doubled, BACKOFF[1]) * random.uniform(0.8, 1.2) + round_trip)

    async def all_vans():
        ended, _ = await asyncio.wait([asyncio.create_task(van()) for _ in range(vans)], timeout=seconds)
        for task in ended:
            task.result()

    asyncio.run(all_vans())
    return admitted, len(failed), kept_open


def hold_a_storm(results, *arguments):
    admitted, failed, _kept_open = storm(*arguments)
    results.put((admitted, failed))
    time.sleep(3600)


def ack_p99(producer, topic, is_over):
    waits = []
    while not is_over():
        producer.produce(topic, os.urandom(150), on_delivery=lambda error, it: waits.append(1e9 if error else it.latency()))
        producer.flush()
        time.sleep(0.002)
    return sorted(waits)[len(waits) * 99 // 100] * 1000


def main(vans="13000", round_trip="0.6", processes=5):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder, Secured(Path(folder), brokers=1) as cluster:
        login, topic = cluster.start().add_user(), cluster.create_topic(1)
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "linger.ms": 0} | cluster.client_security())
        calm_until = time.monotonic() + 8
        calm = ack_p99(producer, topic, lambda: time.monotonic() > calm_until)
        spawning = multiprocessing.get_context("spawn")
        results, share = spawning.Queue(), (cluster.bootstrap, login, int(vans) // processes, float(round_trip), 30)
        for _ in range(processes):
            spawning.Process(target=hold_a_storm, args=(results, *share), daemon=True).start()
        stormy = ack_p99(producer, topic, lambda: results.qsize() == processes)
        shares = [results.get() for _ in range(processes)]
        admitted = [seconds for of_share, _ in shares for seconds in of_share]
        print(f"{len(admitted)} of {vans} vans were in after {max(admitted, default=30):.1f} s", end=", ")
        print(f"with {sum(it for _, it in shares)} failed attempts; ack p99 {stormy:.2f} ms, and {calm:.2f} ms before")


if __name__ == "__main__":
    main(*sys.argv[1:])
