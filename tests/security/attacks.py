"""What a stranger, or a user who has three topics and some groups, can try on a broker.

Each attack is `attack(target, stop)`. It runs until the event `stop` is set, and returns how many
answers it got. tests/group_attacks.py has those on groups.
"""

import contextlib
import functools
import itertools
import multiprocessing
import os
import socket
import ssl
import struct
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import zstandard

import group_attacks
import raw_groups
import raw_kafka as kafka
from cluster import wait_until
from kits.hostile_user import fetch_frame
from raw_kafka import string
from secured import connect
from test_fair_shares import LONG_SETTINGS, create_frame, leave_frame
from test_producer_ids import colliding_ids, produce_frame
from test_revoked_users import alter

LIST_OFFSETS, API_VERSIONS, DESCRIBE_CONFIGS, ALTER_CONFIGS = 2, 18, 32, 33
DESCRIBE_GROUPS, DELETE_TOPICS = 15, 20
GZIP, LZ4, ZSTD = 1, 3, 4
WIDE = 2000
# More extents of 1 MB than a `cold.memory` of 32 MiB has room for.
SIPPED = 40


class Target:
    """The broker that leads a one-shard cluster, and a user who may use three topics there."""

    def __init__(self, cluster, history=None):
        self.history = history
        self.cluster, self.topic, self.wide_topic = cluster, cluster.create_topic(), cluster.create_topic(WIDE)
        self.long_topic = cluster.create_topic(1)
        operations, topics = ["WRITE", "READ", "ALTER_CONFIGS"], [self.topic, self.wide_topic, self.long_topic]
        grants = [(operation, "TOPIC", topic) for operation in operations for topic in topics]
        grants += [(operation, "TOPIC", "own") for operation in ["CREATE", "DELETE"]]
        grants += [("READ", "TOPIC", history)] if history else []
        self.login = cluster.add_user(*grants, ("READ", "GROUP", "*"))
        # Any other leads only for a while.
        self.broker = cluster.brokers[cluster.status()["shards"][0]["replicas"][0]]
        request = kafka.produce_frame(self.topic, 0, bomb())
        wait_until(lambda: self.takes(self.topic, request), "a bomb to be taken")
        request = kafka.produce_frame(self.long_topic, 0, kafka.batch(kafka.record(os.urandom(100_000))))
        for _ in range(100):
            wait_until(lambda: self.takes(self.long_topic, request), "records to fetch")

    def takes(self, topic, request):
        """A broker that has stalled may hang up."""
        with contextlib.suppress(OSError):
            return (answer := self.ask(request)) and kafka.produce_error(topic, answer) == 0

    def connect(self):
        return self.cluster.logged_in(self.broker.kafka, self.login)

    def connect_as_producer(self):
        """A connection that has produced stays on the thread that acknowledges."""
        link = self.connect()
        link.sendall(kafka.produce_frame(self.topic, 0, kafka.batch(kafka.record(b"a scan"))))
        with link.makefile("rb") as answers:
            kafka.receive(answers)
        return link

    def ask(self, request):
        with self.connect() as link, link.makefile("rb") as answers:
            link.sendall(request)
            return kafka.receive(answers)


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


@functools.cache
def packed_zeros():
    headers = 63 << 19
    record = b"\0\0\0" + kafka.varint(-1) * 2 + kafka.varint(headers) + bytes(2 * headers)
    return zstandard.compress(kafka.varint(len(record)) + record)


def bomb():
    """A valid batch of a few kilobytes, which inflates to one record with 33 million empty headers."""
    return kafka.batch(packed_zeros(), codec=ZSTD)


def repeat(connect, stop, request):
    """Sends it again after each answer, on a new connection if the broker closes the old."""
    answers = 0
    while not stop.is_set():
        with contextlib.suppress(OSError), connect() as link, link.makefile("rb") as stream:
            while not stop.is_set():
                link.sendall(request)
                if kafka.receive(stream) is None:
                    break
                answers += 1
    return answers


def bombs(target, stop):
    return repeat(target.connect, stop, kafka.produce_frame(target.topic, 0, bomb()))


def empty_blocks(target, stop):
    """A megabyte of gzip that inflates to nothing, but has its decoder build 80,000 tables."""
    packer = zlib.compressobj(wbits=31)
    header, rest = packer.flush(zlib.Z_SYNC_FLUSH), packer.compress(kafka.record(b"")) + packer.flush()
    two_empty_blocks = bytes.fromhex("04c0810800000000207feb43001c880000000000f2b73e")
    batch = kafka.batch(header + two_empty_blocks * 40_000 + rest, codec=GZIP)
    return repeat(target.connect, stop, kafka.produce_frame(target.topic, 1, batch))


def searches_by_time(target, stop):
    """Each finds a bomb that is not yet sealed, since a new one is planted every so often."""
    answers = 0
    while not stop.is_set():
        partitions = array([struct.pack(">iq", 2, int(time.time() * 1000))])
        body = struct.pack(">i", -1) + array([string(target.topic) + partitions])
        requests = [kafka.produce_frame(target.topic, 2, bomb()), *[kafka.frame(LIST_OFFSETS, 1, body)] * 20]
        with contextlib.suppress(OSError), target.connect() as link, link.makefile("rb") as stream:
            for request in itertools.takewhile(lambda _: not stop.is_set(), requests):
                link.sendall(request)
                answers += bool(kafka.receive(stream))
    return answers


def wide_fetches(target, stop):
    """Waits for a moment on each of thousands of partitions."""
    partitions = array([struct.pack(">iqi", partition, 0, 1 << 20) for partition in range(WIDE)])
    body = struct.pack(">iiiib", -1, 5, 1, 1 << 20, 0) + array([string(target.wide_topic) + partitions])
    return repeat(target.connect, stop, kafka.frame(kafka.FETCH, 4, body))


def many_commands(target, stop):
    """Each is small, and valid, and for every broker's node to apply."""
    resource = b"\2" + string(target.wide_topic) + array([string("retention.ms") + string("-1")])
    return repeat(target.connect, stop, kafka.frame(ALTER_CONFIGS, 0, array([resource] * 300) + b"\0"))


def repeated_partitions(target, stop):
    partitions = array([struct.pack(">iq", 0, -1)] * 65_000)
    body = struct.pack(">i", -1) + array([string(target.topic) + partitions])
    return repeat(target.connect_as_producer, stop, kafka.frame(LIST_OFFSETS, 1, body))


def long_metadata(target, stop):
    names = array([string(f"{number:x}") for number in range(65_000)])
    return repeat(target.connect_as_producer, stop, kafka.frame(kafka.METADATA, 1, names))


def long_descriptions(target, stop):
    resources = array([b"\2" + string(f"{number:x}") + array([]) for number in range(65_000)])
    return repeat(target.connect_as_producer, stop, kafka.frame(DESCRIBE_CONFIGS, 1, resources + b"\0"))


def long_commands(target, stop):
    """One setting, 50,000 times over, for every broker's node to read."""
    resource = b"\2" + string(target.topic) + array([string("retention.ms") + string("-1")] * 50_000)
    return repeat(target.connect, stop, kafka.frame(ALTER_CONFIGS, 0, array([resource]) + b"\0"))


def tagged_fields(target, stop):
    """Four million of them, in a produce's header."""
    return repeat(target.connect, stop, kafka.frame(kafka.PRODUCE, 9, b"\x80\x80\x80\2" + bytes(8 << 20)))


def sit(connect, stop, requests, connections):
    """Sends them on so many connections and reads nothing, and then again on new ones."""
    sent = 0
    while not stop.is_set():
        with contextlib.ExitStack() as stack:
            for _ in itertools.takewhile(lambda _: not stop.is_set(), range(connections)):
                with contextlib.suppress(OSError):
                    link = stack.enter_context(connect())
                    link.settimeout(5)
                    link.sendall(requests)
                    sent += 1
            stop.wait(8)
    return sent


def padded_waits(target, stop):
    """Fetches of nothing, which wait in turn and hold the long one behind them."""
    requests = fetch_frame([], max_wait_ms=30_000) * 15 + fetch_frame([], max_wait_ms=30_000, padding=4_000_000)
    return sit(target.connect_as_producer, stop, requests, 4)


def unread_fetches(target, stop):
    """Each asks for more than there is, and so begins to wait while there is room for it."""
    return sit(target.connect, stop, fetch_frame([target.long_topic], max_wait_ms=4000, min_bytes=100 << 20), 25)


def empty_keys(target, stop):
    """Each byte asks for a coordinator."""
    keys = raw_groups.compact(b"\1" * 65_000, 65_000)
    return repeat(target.connect, stop, kafka.frame(raw_groups.FIND_COORDINATOR, 4, b"\0\0" + keys + b"\0"))


def remembered_groups(target, stop):
    """In KafkaJS's version, for which the connection remembers each."""
    names = array([string(f"{number:x}") for number in range(1024)])
    return sit(target.connect, stop, kafka.frame(DESCRIBE_GROUPS, 2, names), 25)


def write_history(cluster, partitions):
    """A new topic, with a small batch and then a large one in each partition."""
    topic = cluster.create_topic(partitions)
    as_admin = cluster.login("admin", cluster.admin_password)
    with cluster.logged_in(cluster.leader().kafka, as_admin) as link, link.makefile("rb") as answers:
        for partition, value in itertools.product(range(partitions), [b"a scan", bytes(1_000_000)]):
            link.sendall(kafka.produce_frame(topic, partition, kafka.batch(kafka.record(value))))
            assert kafka.produce_error(topic, kafka.receive(answers)) == 0
    return topic


def sip_frame(topic, partition):
    partitions = array([struct.pack(">iqi", partition, 0, 100)])
    body = struct.pack(">iiiib", -1, 100, 1, 1 << 20, 0) + array([string(topic) + partitions])
    return kafka.frame(kafka.FETCH, 4, body)


def sips(target, stop):
    """Takes the first few bytes of each sealed extent, again and again."""
    return in_turn(target, stop, itertools.cycle(sip_frame(target.history, it) for it in range(SIPPED)))


def in_turn(target, stop, requests, pause=0):
    """Sends each after the answer to the one before."""
    answers = 0
    while not stop.is_set():
        with contextlib.suppress(OSError), target.connect() as link, link.makefile("rb") as stream:
            while not stop.wait(pause):
                link.sendall(next(requests))
                if kafka.receive(stream) is None:
                    break
                answers += 1
    return answers


def chosen_producer_ids(target, stop):
    ids = colliding_ids()
    return in_turn(target, stop, (produce_frame(target.topic, ids) for _ in itertools.count()), pause=2)


def leaves_of_absent_groups(target, stop):
    return repeat(target.connect, stop, leave_frame(os.urandom(8).hex()))


def padded_changes(target, stop):
    """Each waits for the archive, with all its spaces."""
    return in_turn(target, stop, itertools.cycle(alter(target.topic, it + " " * 3900) for it in "01"))


def creations(target, stop):
    """Each brings the shard a new assignment, and so does each deletion."""
    deletion = kafka.frame(DELETE_TOPICS, 1, array([string("own")]) + struct.pack(">i", 5000))
    return in_turn(target, stop, itertools.cycle([create_frame(["own"], LONG_SETTINGS), deletion]))


def pipelined_versions(target, stop):
    """Needs no login."""
    requests, answers = kafka.frame(API_VERSIONS, 0, b"") * 500, 0
    while not stop.is_set():
        with contextlib.suppress(OSError), target.cluster.tls(target.broker.kafka) as link:
            with link.makefile("rb") as stream:
                while not stop.is_set():
                    link.sendall(requests)
                    heard = sum(1 for _ in itertools.takewhile(bool, (kafka.receive(stream) for _ in range(500))))
                    answers += heard
                    if heard < 500:
                        break
    return answers


def peer_handshakes(target, stop):
    """Needs no login."""
    hello, tries = ssl.MemoryBIO(), 0
    with contextlib.suppress(ssl.SSLWantReadError):
        target.cluster.tls_context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="weir").do_handshake()
    hello, address = hello.read(), target.cluster.peer_address(target.broker)
    while not stop.is_set():
        with contextlib.suppress(OSError), connect(address) as link:
            # A reset leaves no port in TIME_WAIT, of which there would not be enough.
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.sendall(hello)
            tries += bool(link.recv(1))
    return tries


def unread_pages(target, stop):
    """Keeps 200 requests to the admin port open, and reads one byte of each. Needs no login."""
    links, answers = [], 0
    for path in itertools.cycle(["/reading/groups", "/metrics"]):
        if stop.wait(0.02):
            break
        with contextlib.suppress(OSError):
            links.append(connect(target.broker.admin.removeprefix("http://")))
            links[-1].sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            answers += bool(links[-1].recv(1))
        if len(links) > 200:
            links.pop(0).close()
    for link in links:
        link.close()
    return answers


# Each with the number of times that it is made at once.
ATTACKS = {
    bombs: 8,
    empty_blocks: 2,
    searches_by_time: 8,
    wide_fetches: 16,
    many_commands: 4,
    repeated_partitions: 2,
    long_metadata: 4,
    long_descriptions: 4,
    long_commands: 2,
    tagged_fields: 1,
    chosen_producer_ids: 1,
    padded_changes: 1,
    creations: 1,
    pipelined_versions: 8,
    peer_handshakes: 2,
    unread_pages: 1,
}
# These take so many connections that only their user's share of the threads' budgets bounds them.
HOARDING = {padded_waits: 4, unread_fetches: 4, empty_keys: 64, leaves_of_absent_groups: 32, remembered_groups: 1}


def on_a_group(attack):
    @functools.wraps(attack)
    def on_target(target, stop):
        return attack(target.connect, stop, attack.__name__, target.topic)

    return on_target


ATTACKS |= {on_a_group(attack): 1 for attack in group_attacks.ATTACKS.values()}


@contextlib.contextmanager
def attacking(target, attacks):
    """Runs each attack in a process of its own. Gives a dict that has their answers afterwards."""
    forking = multiprocessing.get_context("fork")
    stop, answers = forking.Event(), {}

    def run(attack, connections, count):
        # It stands for another machine, whose work would not take the brokers' processors.
        os.nice(10)
        with ThreadPoolExecutor(connections) as threads:
            count.value = sum(threads.map(lambda _: attack(target, stop), range(connections)))

    counts = {attack: forking.Value("q") for attack in attacks}
    processes = [forking.Process(target=run, args=[it, attacks[it], counts[it]], daemon=True) for it in attacks]
    for process in processes:
        process.start()
    try:
        yield answers
    finally:
        stop.set()
        for process in processes:
            process.join()
    answers |= {attack.__name__: count.value for attack, count in counts.items()}
