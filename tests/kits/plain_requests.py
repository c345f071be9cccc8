"""A few requests by hand, and links between brokers that can be cut."""

import contextlib
import os
import socket
import struct
import threading
from pathlib import Path

from cluster import wait_until, weir
from raw_kafka import FETCH, LIST_OFFSETS, batch, exchange, frame, produce_frame, record, string

EARLIEST, LATEST = -2, -1


def create(cluster, topic, partitions=1, **settings):
    settings = [f"--set={key.replace('_', '.')}={value}" for key, value in settings.items()]
    weir("topic", "create", topic, "--partitions", partitions, *settings, "--bootstrap", cluster.bootstrap)


def ask(broker, request, topic, form, skip=0):
    """The fields after the partition's number, in an answer about one partition. None if there is no answer."""
    with contextlib.suppress(OSError):
        if answer := exchange(broker.kafka, request):
            return struct.unpack_from(form, answer, 4 + skip + 4 + len(string(topic)) + 4 + 4)


def produce(broker, topic, partition, value, sequence=(-1, -1, -1)):
    """(error, offset)"""
    return ask(broker, produce_frame(topic, partition, batch(record(value), sequence=sequence)), topic, ">hq")


def offset(broker, topic, partition, which):
    """(error, offset)"""
    asked = struct.pack(">ii", -1, 1) + string(topic) + struct.pack(">iiq", 1, partition, which)
    answer = ask(broker, frame(LIST_OFFSETS, 1, asked), topic, ">hqq")
    return answer and (answer[0], answer[2])


def fetch(broker, topic, partition, at, wait_ms=300, rack=""):
    """(error, high watermark, log start, bytes of records)"""
    asked = struct.pack(">iiiibiii", -1, wait_ms, 1, 1 << 20, 0, 0, -1, 1) + string(topic)
    asked += struct.pack(">iiiqqii", 1, partition, -1, at, -1, 1 << 20, 0) + string(rack)
    answer = ask(broker, frame(FETCH, 11, asked), topic, ">hqqqiii", skip=10)
    return answer and (answer[0], answer[1], answer[3], max(answer[6], 0))


def leader_of(cluster, topic, partition):
    """The broker that answers for a partition."""

    def found():
        running = [broker for broker in cluster.brokers if broker.pid and not broker.paused]
        return next((b for b in running if (offset(b, topic, partition, LATEST) or [1])[0] == 0), None)

    return wait_until(found, f"{topic}/{partition} to have a leader")


def write(cluster, topic, partition, value):
    """Writes one record, with retries, and gives its offset."""

    def acknowledged():
        answer = produce(leader_of(cluster, topic, partition), topic, partition, value)
        return answer and answer[0] == 0 and answer

    return wait_until(acknowledged, "a record to be acknowledged")[1]


def catalog_leader(cluster):
    return wait_until(lambda: (id := cluster.status()["catalog"]["leader"]) is not None and cluster.brokers[id], "a leader")


def troubles(cluster):
    return {trouble for status in cluster.statuses() or [] for trouble in status["troubles"]}


def restart_all(cluster):
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    wait_until(cluster.statuses, "the brokers to start")
    for broker in cluster.brokers:
        weir("status", "--wait", "--timeout=60s", "--admin", broker.admin)


def delete_records(broker, topic, partition, before):
    """(the new start, error)"""
    asked = struct.pack(">i", 1) + string(topic) + struct.pack(">iiqi", 1, partition, before, 10_000)
    return ask(broker, frame(21, 1, asked), topic, ">qh", skip=4)


class Links:
    """Restarts the brokers behind relays, so that the link between any two can be cut."""

    def __init__(self, cluster):
        self.cluster, self.cuts, self.open, self.listeners = cluster, set(), [], []
        for broker in cluster.brokers:
            listener = socket.create_server(("127.0.0.1", 0))
            self.listeners.append(listener)
            threading.Thread(target=self.accept, args=(listener, broker), daemon=True).start()
            broker.command.append(f"--set=peer.advertise=127.0.0.1:{listener.getsockname()[1]}")
        join = ",".join(f"127.0.0.1:{listener.getsockname()[1]}" for listener in self.listeners)
        for broker in cluster.brokers:
            broker.command.append(f"--set=join={join}")
        # The second time, each broker knows only the relays' addresses.
        restart_all(cluster)
        restart_all(cluster)

    def dialler(self, port):
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        sockets = {f"socket:[{row[9]}]" for row in rows if int(row[1].split(":")[1], 16) == port}
        for broker in self.cluster.brokers:
            with contextlib.suppress(OSError):
                for file in Path(f"/proc/{broker.pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(file) in sockets:
                            return broker.id

    def accept(self, listener, broker):
        with contextlib.suppress(OSError):
            while True:
                near, (_, port) = listener.accept()
                link = frozenset([self.dialler(port), broker.id])
                try:
                    if link in self.cuts or None in link:
                        raise ConnectionRefusedError
                    far = socket.create_connection(("127.0.0.1", self.cluster.peer_port(broker)))
                except OSError:
                    near.close()
                    continue
                self.open.append((link, near, far))
                for source, sink in [(near, far), (far, near)]:
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=(link, source, sink), daemon=True).start()

    def carry(self, link, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and link not in self.cuts:
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def cut(self, one, *others):
        self.cuts |= {frozenset([one.id, other.id]) for other in others}

    def mend(self):
        self.cuts = set()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()


class WayToTheBucket:
    """One broker's way to the bucket, from its next start on. Once cut, every connection is reset."""

    def __init__(self, cluster, broker):
        self.target = ("127.0.0.1", int(cluster.bucket.url.rsplit(":", 1)[1]))
        self.listener, self.is_cut = socket.create_server(("127.0.0.1", 0)), False
        broker.command.append(f"--set=bucket.endpoint=http://127.0.0.1:{self.listener.getsockname()[1]}")
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection(self.target)
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.is_cut:
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
