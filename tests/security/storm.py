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
from collections.abc import Callable
from pathlib import Path
from typing import Any

from confluent_kafka import Producer

import raw_kafka as kafka
from secured import SASL_AUTHENTICATE, SASL_HANDSHAKE, Secured

Login = dict[str, str]
API_VERSIONS, PROCESSES = 18, 5
# Java's socket.connection.setup.timeout.ms and its most, and its reconnect.backoff.ms and its most.
PATIENCE, BACKOFF = (10, 30), (0.05, 1)


class SlowLink:
    """TLS over a socket. Whatever the van says reaches the broker a round trip after what it answers."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, context: ssl.SSLContext, round_trip: float) -> None:
        self.reader, self.writer, self.round_trip = reader, writer, round_trip
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")

    async def run(self, operation: Callable[..., Any], *arguments: int) -> Any:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation(*arguments)
            self.writer.write(self.outgoing.read())
            self.incoming.write(await self.reader.read(1 << 16) or self.closed())

    def closed(self) -> bytes:
        raise ConnectionError("the broker has hung up")

    async def ask(self, key: int, version: int, body: bytes) -> bytes:
        await asyncio.sleep(self.round_trip)
        self.tls.write(kafka.frame(key, version, body))
        answer = b""
        while len(answer) < 4 or len(answer) < 4 + struct.unpack_from(">i", answer)[0]:
            answer += await self.run(self.tls.read, 1 << 16) or self.closed()
        assert answer[8:10] == b"\0\0", answer
        return answer

    async def trade(self, token: str) -> str:
        answer = await self.ask(SASL_AUTHENTICATE, 0, kafka.sized(token.encode()))
        return answer[16 + max(0, struct.unpack_from(">h", answer, 10)[0]) :].decode()


@functools.cache
def client_key(password: str, salt: str, iterations: str) -> bytes:
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(iterations))
    return hmac.digest(salted, b"Client Key", "sha256")


async def log_in(link: SlowLink, login: Login) -> None:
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


def storm(address: str, login: Login, vans: int, round_trip: float, seconds: float) -> tuple[list[float], int, list[asyncio.StreamWriter]]:
    """Returns after how long each van was in, for those that were within `seconds`, and how many attempts failed."""
    context, began = ssl.create_default_context(cafile=login["ca"]), time.monotonic()
    admitted: list[float] = []
    failed: list[OSError] = []
    kept_open: list[asyncio.StreamWriter] = []

    async def attempt() -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(address.rsplit(":", 1)[1]))
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(writer.close)
            await log_in(SlowLink(reader, writer, context, round_trip), login)
            on_failure.pop_all()
        kept_open.append(writer)

    async def van() -> None:
        for doubled in (2**it for it in range(1000)):
            try:
                await asyncio.wait_for(attempt(), min(PATIENCE[0] * doubled, PATIENCE[1]))
                admitted.append(time.monotonic() - began + round_trip)
                return
            except OSError as error:
                failed.append(error)
                await asyncio.sleep(min(BACKOFF[0] * doubled, BACKOFF[1]) * random.uniform(0.8, 1.2) + round_trip)

    async def all_vans() -> None:
        ended, _ = await asyncio.wait([asyncio.create_task(van()) for _ in range(vans)], timeout=seconds)
        for task in ended:
            task.result()

    asyncio.run(all_vans())
    return admitted, len(failed), kept_open


def hold_a_storm(results: Any, *arguments: Any) -> None:
    admitted, failed, _kept_open = storm(*arguments)
    results.put((admitted, failed))
    time.sleep(3600)


def ack_p99(producer: Producer, topic: str, is_over: Callable[[], bool]) -> float:
    waits: list[float] = []
    while not is_over():
        producer.produce(topic, os.urandom(150), on_delivery=lambda error, it: waits.append(not error and it.latency() or 1e9))
        producer.flush()
        time.sleep(0.002)
    return sorted(waits)[len(waits) * 99 // 100] * 1000


def main(vans: str = "13000", round_trip: str = "0.6") -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder, Secured(Path(folder), brokers=1) as cluster:
        login, topic = cluster.start().add_user(), cluster.create_topic(1)
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "linger.ms": 0} | cluster.client_security())
        calm_until = time.monotonic() + 8
        calm = ack_p99(producer, topic, lambda: time.monotonic() > calm_until)
        spawning = multiprocessing.get_context("spawn")
        results, share = spawning.Queue(), (cluster.bootstrap, login, int(vans) // PROCESSES, float(round_trip), 30)
        for _ in range(PROCESSES):
            spawning.Process(target=hold_a_storm, args=(results, *share), daemon=True).start()
        stormy = ack_p99(producer, topic, lambda: results.qsize() == PROCESSES)
        shares = [results.get() for _ in range(PROCESSES)]
        admitted = [seconds for of_share, _ in shares for seconds in of_share]
        print(f"{len(admitted)} of {vans} vans were in after {max(admitted, default=30):.1f} s", end=", ")
        print(f"with {sum(it for _, it in shares)} failed attempts; ack p99 {stormy:.2f} ms, and {calm:.2f} ms before")


if __name__ == "__main__":
    main(*sys.argv[1:])
