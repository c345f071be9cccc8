"""A slow uplink, a bucket that leaves a request unanswered, and a log that fills."""

import contextlib
import os
import re
import socket
import sys
import threading
import time
from urllib.parse import urlsplit

import crc32c

import raw_kafka as kafka
from cluster import ROOT, wait_until
from kits.old_disks import status_of

sys.path.append(str(ROOT / "tests/security"))
from secured import Secured  # noqa: E402, F401

kafka.crc32c = crc32c.crc32c  # The same sum, for batches that are too large for the one in Python.


def is_whole(broker):
    """It has caught up, and every log has a leader and all its replicas in sync."""
    if not (status := status_of(broker)):
        return False
    logs = [status["catalog"], *status["shards"]]
    return status["caught_up"] and all(it["leader"] is not None and {*it["in_sync"]} == {*it["replicas"]} for it in logs)


def settle(cluster):
    """Waits until all is well, and each shard is led by its preferred leader."""

    def is_settled(status):
        return not status["troubles"] and all(it["leader"] == it["replicas"][0] for it in status["shards"])

    wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
    cluster.wait_for_all(is_settled, "all to be well")


def restart_with(cluster, *settings):
    settle(cluster)
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.command = [*broker.command, *(f"--set={setting}" for setting in settings)]
        broker.restart()
    settle(cluster)


def fill_log(cluster, topic, leaving):
    """Writes to shard 0, which must not be sealing, until it has room for about so many more bytes of records."""

    def write(size):
        assert kafka.produce(cluster.leader(), topic, 0, kafka.batch(kafka.record(os.urandom(size)))) == 0

    def fullness():
        time.sleep(0.3)
        return cluster.status()["shards"][0]["fullness"]

    before = fullness()
    for _ in range(10):
        write(500_000)
    quota = 5_000_000 / (fullness() - before)
    while (extra := int((0.88 - fullness()) * quota) - leaving) > 10_000:
        for _ in range(max(1, extra // 2_000_000)):
            write(min(extra, 1_000_000))


class Relay:
    """Carries TCP connections to `address`. A subclass may hold up what is sent there."""

    def __init__(self, address):
        host, port = urlsplit(address if "//" in address else f"//{address}").netloc.split(":")
        self.target, self.sockets = (host, int(port)), []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while near := self.listener.accept()[0]:
                try:
                    far = socket.create_connection(self.target)
                except OSError:
                    near.close()
                    continue
                self.sockets += [near, far]
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for carry, *ends in [(self.carry_up, near, far), (self.carry, far, near)]:
                    threading.Thread(target=self.until_closed, args=[carry, *ends], daemon=True).start()

    def until_closed(self, carry, source, sink):
        with contextlib.suppress(OSError):
            carry(source, sink)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def carry(self, source, sink):
        while data := source.recv(1 << 16):
            sink.sendall(data)

    carry_up = carry

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for end in [self.listener, *self.sockets]:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
            end.close()


class SlowUplink(Relay):
    """Each connection sends at `bytes_per_s`. Nothing is lost or reordered, and answers are not held up."""

    bytes_per_s = None

    def carry_up(self, source, sink):
        while data := source.recv(8192):
            if self.bytes_per_s:
                time.sleep(len(data) / self.bytes_per_s)
            sink.sendall(data)


class ForgetfulBucket(Relay):
    """Takes the next requests whose first line matches, and neither passes them on nor answers them."""

    pattern, left = b"", 0

    def __init__(self, url):
        self.lock, self.swallowed = threading.Lock(), []
        super().__init__(url)

    def swallow(self, pattern, count=1):
        self.pattern, self.left = pattern.encode(), count

    def carry_up(self, source, sink):
        while data := source.recv(1 << 16):
            line = data[:2000].split(b"\r\n")[0]
            with self.lock:
                if is_swallowed := self.left > 0 and line.endswith(b" HTTP/1.1") and re.match(self.pattern, line):
                    self.left -= 1
                    self.swallowed.append(request := {"line": line.decode(), "at": time.monotonic()})
            if is_swallowed:
                while source.recv(1 << 16):
                    pass
                request["given_up_after"] = time.monotonic() - request["at"]
                return
            sink.sendall(data)
