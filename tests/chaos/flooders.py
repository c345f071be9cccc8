"""Heavy writers, one of them under a quota. Each mixes bursts with trickles, so that brokers keep changing how they rank it.

They are not idempotent and never retry, so only the broker can keep a connection's batches in order.
"""

import contextlib
import itertools
import random
import socket
import struct
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from chaos.history import Recorder, fingerprint
from chaos.plan import FLOOD, split
from chaos.probe import Router, encode_batch, new_records

FREE, LIMITED = "flooder", "limited"
QUOTA = ["quota", "set", "--for-client", LIMITED, "producer_byte_rate=500KB"]
PRODUCE, VERSION = 0, 7
PATIENCE_SECONDS = 30


def clients(target: Any, recorder: Recorder, stop: threading.Event) -> list[Callable[[], None]]:
    return [partial(flood, target, recorder, name, partition, stop) for name in (FREE, LIMITED) for partition in FLOOD[:3]]


def flood(target: Any, recorder: Recorder, name: str, partition: str, stop: threading.Event) -> None:
    with Router(target, recorder, "setup") as router:
        for connections in itertools.count():
            if stop.wait(0.2):
                return
            leader = router.any().placement([split(partition)[0]]).get(partition, [None])[0]
            if leader in router.probes:
                with contextlib.suppress(OSError), target.connect(leader, PATIENCE_SECONDS) as link:
                    # Order is promised within a connection, so each counts as a client of its own.
                    pipeline(link, recorder, name, f"{name}-{connections}", partition, stop)


def pipeline(link: socket.socket, recorder: Recorder, name: str, client: str, partition: str, stop: threading.Event) -> None:
    """Until a batch is refused."""
    numbers, is_refused = itertools.count(), False
    while not is_refused and not stop.wait(random.choice([0, 0.02, 0.1, 0.1, 0.3, 1.2])):
        sizes = random.choice([[20], [20, 20, 2000, 100_000]])
        start, batches = recorder.now(), [new_records(1, random.choice(sizes)) for _ in range(random.randint(1, 40))]
        record = partial(recorder.record, "produce", start, client=client, partition=partition)
        try:
            link.sendall(b"".join(request(name, partition, records) for records in batches))
            while batches:
                error, offset, throttle_ms = answer(link)
                record(number=next(numbers), sent=[fingerprint(*it) for it in batches.pop(0)], error=error, offset=offset, throttle_ms=throttle_ms)
                is_refused |= error != 0
        finally:
            for records in batches:
                record(sent=[fingerprint(*it) for it in records], error=None)


def request(name: str, partition: str, records: list[Any]) -> bytes:
    def text(words: str) -> bytes:
        return struct.pack(">h", len(words)) + words.encode()

    (topic, index), batch = split(partition), encode_batch(records)
    header = struct.pack(">hhi", PRODUCE, VERSION, 0) + text(name)
    body = struct.pack(">hhii", -1, -1, 1000 * PATIENCE_SECONDS, 1) + text(topic) + struct.pack(">iii", 1, index, len(batch))
    return struct.pack(">i", len(header + body) + len(batch)) + header + body + bytes(batch)


def answer(link: socket.socket) -> tuple[int, int, int]:
    def take(count: int) -> bytes:
        taken = b""
        while len(taken) < count:
            if not (more := link.recv(count - len(taken))):
                raise ConnectionError("the broker hung up")
            taken += more
        return taken

    error, offset, _, _, throttle_ms = struct.unpack(">hqqqi", take(int.from_bytes(take(4), "big"))[-30:])
    return error, offset, throttle_ms
