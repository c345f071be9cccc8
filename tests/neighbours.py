"""Clients that behave badly, for tests and to run beside `weir bench`.

usage: python3 tests/neighbours.py KIND CONNECTIONS SECONDS HOST:PORT [TOPIC PARTITION]
"""

import contextlib
import os
import socket
import struct
import sys
import threading
import time

import raw_kafka as kafka

ALL_TOPICS = kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1))
API_VERSIONS = kafka.frame(18, 0, b"")


def produce(topic, partition, size):
    return kafka.produce_frame(topic, partition, kafka.batch(kafka.record(os.urandom(size))))


def fetch_everything(topic, partition):
    head = struct.pack(">iiiibi", -1, 0, 1, 50 << 20, 0, 1) + kafka.string(topic)
    return kafka.frame(kafka.FETCH, 4, head + struct.pack(">iiqi", 1, partition, 0, 50 << 20))


# What each kind sends over and over, and whether it reads the answers.
KINDS = {
    "metadata": lambda *_: (ALL_TOPICS * 10, True),
    "small-records": lambda *to: (produce(*to, 100) * 1000, True),
    "large-records": lambda *to: (produce(*to, 1_000_000), True),
    "never-reads": lambda *to: (fetch_everything(*to) * 1000, False),
    "reconnects": lambda *_: (API_VERSIONS, True),
}


class Neighbour:
    """Misbehaves on each of its connections until the `with` block ends."""

    def __init__(self, kind, connections, address, topic="", partition=0):
        self.address, self.stop = address, threading.Event()
        self.requests, self.reads = KINDS[kind](topic, partition)
        self.rounds = self.received = 0
        behave = self.reconnect if kind == "reconnects" else self.flood
        self.threads = [threading.Thread(target=behave) for _ in range(connections)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def reconnect(self):
        while not self.stop.is_set():
            with contextlib.suppress(OSError), kafka.connect(self.address) as connection:
                # A reset leaves no port in TIME_WAIT, of which there would not be enough.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.sendall(self.requests)
                self.received += len(connection.recv(1 << 10))
                self.rounds += 1

    def flood(self):
        with kafka.connect(self.address) as connection:
            threading.Thread(target=self.send, args=[connection], daemon=True).start()
            if self.reads:
                threading.Thread(target=self.read, args=[connection], daemon=True).start()
            self.stop.wait()
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def send(self, connection):
        with contextlib.suppress(OSError):
            while True:
                connection.sendall(self.requests)
                self.rounds += 1

    def read(self, connection):
        buffer = bytearray(1 << 20)
        with contextlib.suppress(OSError):
            while size := connection.recv_into(buffer):
                self.received += size


if __name__ == "__main__":
    if len(sys.argv) not in (5, 7) or sys.argv[1] not in KINDS:
        sys.exit(f"{__doc__}\nKIND: {', '.join(KINDS)}")
    kind, connections, seconds, address, *to = sys.argv[1:]
    with Neighbour(kind, int(connections), address, *to[:1], *map(int, to[1:])) as neighbour:
        time.sleep(float(seconds))
        rounds, received = neighbour.rounds / float(seconds), neighbour.received / float(seconds)
    sent = rounds * len(neighbour.requests)
    print(f"{kind}: {rounds:.0f} rounds/s, {sent / 1e6:.1f} MB/s out, {received / 1e6:.1f} MB/s in")
