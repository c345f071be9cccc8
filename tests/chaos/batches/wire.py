"""The requests that the clients make, with no retries and no state. A partition is written `topic/index`."""

import random
import socket
from collections.abc import Callable, Iterable, Mapping
from struct import pack
from typing import NamedTuple, TypeVar

from chaos.batches.encoding import Reader, StoredBatch, array, compact_array, compact_string, decode_batches, sized, string
from chaos.plan import split

T = TypeVar("T")
ADMIN_TIMEOUT_MS = 4000
# For each topic's id, some of its partitions.
Assignment = dict[bytes, list[int]]


class Connection:
    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.socket = socket.create_connection((host, port), min(timeout, 1.5))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sent = self.received = 0
        self.name = random.getrandbits(60)

    def send(self, key: int, version: int, body: bytes, flexible: bool = False) -> None:
        self.sent += 1
        self.socket.sendall(sized(pack(">hhi", key, version, self.sent) + string("checker") + b"\0" * flexible + body))

    def read(self, size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            if not (more := self.socket.recv(size - len(data))):
                raise ConnectionResetError
            data += more
        return bytes(data)

    def receive(self) -> Reader:
        answer = Reader(self.read(int.from_bytes(self.read(4), "big")))
        self.received += 1
        assert answer.get("i") == self.received, "an answer came out of order"
        return answer

    def call(self, key: int, version: int, body: bytes, flexible: bool = False) -> Reader:
        """The answer, after the throttle time with which it begins."""
        self.send(key, version, body, flexible)
        answer = self.receive()
        answer.take(4 + flexible)
        return answer


def by_topic(rows: Mapping[str, bytes]) -> bytes:
    topics: dict[str, list[bytes]] = {}
    for partition, row in rows.items():
        topic, index = split(partition)
        topics.setdefault(topic, []).append(pack(">i", index) + row)
    return array(string(topic) + array(parts) for topic, parts in topics.items())


def per_partition(answer: Reader, decode: Callable[[], T]) -> dict[str, T]:
    return {f"{topic}/{answer.get('i')}": decode() for _ in answer.items() for topic in [answer.string()] for _ in answer.items()}


class Metadata(NamedTuple):
    hosts: dict[int, str]
    ports: set[int]
    # Each topic's error, and its partitions' leaders.
    topics: dict[str, tuple[int, dict[str, int]]]


def metadata(link: Connection, topics: Iterable[str] | None) -> Metadata:
    """None asks for every topic."""
    asked = pack(">i", -1) if topics is None else array(map(string, topics))
    answer, told = link.call(3, 8, asked + b"\0\0\0"), Metadata({}, set(), {})
    for _ in answer.items():
        broker, host, port, _rack = answer.get("i"), answer.string(), answer.get("i"), answer.string()
        told.hosts[broker] = host
        told.ports.add(port)
    _cluster, _controller = answer.string(), answer.get("i")
    for _ in answer.items():
        error, topic, _internal, leaders = answer.get("h"), answer.string(), answer.get("b"), {}
        for _ in answer.items():
            _error, index, leader, _epoch = answer.get("hiii")
            _replicas, _in_sync, _offline = answer.integers(), answer.integers(), answer.integers()
            leaders[f"{topic}/{index}"] = leader
        _operations = answer.get("i")
        told.topics[topic] = error, leaders
    return told


def send_produce(link: Connection, batches: Mapping[str, bytes], acks: int) -> None:
    link.send(0, 8, string(None) + pack(">hi", acks, 5000) + by_topic({partition: sized(it) for partition, it in batches.items()}))


def receive_produce(link: Connection) -> dict[str, tuple[int, int]]:
    """Each partition's error and offset."""
    answer = link.receive()

    def row() -> tuple[int, int]:
        error, offset, _time, _start = answer.get("hqqq")
        _bad_records, _message = [(answer.get("i"), answer.string()) for _ in answer.items()], answer.string()
        return error, offset

    return per_partition(answer, row)


class FetchOptions(NamedTuple):
    wait_ms: int
    partition_bytes: int
    total_bytes: int = 4 << 20
    min_bytes: int = 1
    rack: str = ""
    isolation: int = 0
    # Its id and its epoch.
    session: tuple[int, int] = (0, -1)
    forget: Iterable[str] = ()


class Fetched(NamedTuple):
    error: int
    watermark: int
    log_start: int
    preferred_replica: int
    batches: list[StoredBatch]


def fetch(link: Connection, offsets: Mapping[str, int], how: FetchOptions) -> tuple[int, int, dict[str, Fetched]]:
    """The error, the session's id and the rows."""
    body = pack(">iiiibii", -1, how.wait_ms, how.min_bytes, how.total_bytes, how.isolation, *how.session)
    body += by_topic({partition: pack(">iqqi", -1, offset, -1, how.partition_bytes) for partition, offset in offsets.items()})
    answer = link.call(1, 11, body + by_topic(dict.fromkeys(how.forget, b"")) + string(how.rack))

    def row() -> Fetched:
        error, watermark, _stable, log_start = answer.get("hqqq")
        _aborted = [answer.get("qq") for _ in answer.items()]
        return Fetched(error, watermark, log_start, answer.get("i"), decode_batches(answer.take(answer.get("i"))))

    return answer.get("h"), answer.get("i"), per_partition(answer, row)


class Listed(NamedTuple):
    error: int
    time: int
    offset: int
    epoch: int


def list_offsets(link: Connection, times: Mapping[str, int]) -> dict[str, Listed]:
    answer = link.call(2, 5, pack(">ib", -1, 0) + by_topic({partition: pack(">iq", -1, time) for partition, time in times.items()}))
    return per_partition(answer, lambda: Listed(*answer.get("hqqi")))


def producer_id(link: Connection) -> tuple[int, int, int]:
    """The error, the id and the epoch."""
    return link.call(22, 1, string(None) + pack(">i", 60_000)).get("hqh")


def coordinator(link: Connection, group: str) -> tuple[int, str, int]:
    """The error, the host and the port."""
    answer = link.call(10, 2, string(group) + b"\0")
    error, _message, _broker = answer.get("h"), answer.string(), answer.get("i")
    return error, answer.string(), answer.get("i")


class Member(NamedTuple):
    """Of a classic group. The default is an outsider."""

    generation: int = -1
    id: str = ""

    def of(self, group: str) -> bytes:
        return string(group) + pack(">i", self.generation) + string(self.id) + string(None)


def commit(link: Connection, group: str, offsets: Mapping[str, int], member: Member) -> dict[str, int]:
    rows = {partition: pack(">qi", offset, -1) + string(f"at {offset}") for partition, offset in offsets.items()}
    answer = link.call(8, 7, member.of(group) + by_topic(rows))
    return per_partition(answer, lambda: answer.get("h"))


class Committed(NamedTuple):
    offset: int
    note: str
    error: int


def committed(link: Connection, group: str, partitions: Iterable[str]) -> tuple[dict[str, Committed], int]:
    """The rows, and the whole group's error."""
    answer = link.call(9, 5, string(group) + by_topic(dict.fromkeys(partitions, b"")))
    return per_partition(answer, lambda: Committed(answer.get("qi")[0], answer.string(), answer.get("h"))), answer.get("h")


def only_error(answer: Reader) -> int:
    _count, _name = answer.get("i"), answer.string()
    return answer.get("h")


def create_topic(link: Connection, topic: str, partitions: int, settings: Mapping[str, int] | None = None) -> int:
    configs = array(string(key) + string(str(value)) for key, value in (settings or {}).items())
    wanted = string(topic) + pack(">ih", partitions, -1) + array([]) + configs
    return only_error(link.call(19, 4, array([wanted]) + pack(">ib", ADMIN_TIMEOUT_MS, 0)))


def delete_topic(link: Connection, topic: str) -> int:
    return only_error(link.call(20, 3, array([string(topic)]) + pack(">i", ADMIN_TIMEOUT_MS)))


def delete_group(link: Connection, group: str) -> int:
    return only_error(link.call(42, 1, array([string(group)])))


def grow_topic(link: Connection, topic: str, partitions: int) -> int:
    return only_error(link.call(37, 1, array([string(topic) + pack(">ii", partitions, -1)]) + pack(">ib", ADMIN_TIMEOUT_MS, 0)))


def change_setting(link: Connection, topic: str, key: str, value: str) -> int:
    change = string(key) + b"\0" + string(value)
    return link.call(44, 0, array([b"\2" + string(topic) + array([change])]) + b"\0").get("ih")[1]


def read_setting(link: Connection, topic: str, key: str) -> str | None:
    answer = link.call(32, 1, array([b"\2" + string(topic) + array([string(key)])]) + b"\0")
    _error, _message, _kind, _topic = answer.get("ih"), answer.string(), answer.get("b"), answer.string()
    return (answer.string(), answer.string())[1] if answer.items() else None


def delete_records(link: Connection, partition: str, offset: int) -> int:
    answer = link.call(21, 1, by_topic({partition: pack(">q", offset)}) + pack(">i", ADMIN_TIMEOUT_MS))
    return per_partition(answer, lambda: answer.get("qh")[1])[partition]


def join(link: Connection, group: str, member: Member, session_ms: int, topic: str) -> tuple[int, Member]:
    subscription = pack(">h", 0) + array([string(topic)]) + pack(">i", -1)
    body = string(group) + pack(">ii", session_ms, 10_000) + string(member.id) + string(None) + string("consumer")
    answer = link.call(11, 5, body + array([string("range") + sized(subscription)]))
    (error, generation), _protocol, _leader = answer.get("hi"), answer.string(), answer.string()
    return error, Member(generation, answer.string())


def sync(link: Connection, group: str, member: Member, partitions: Iterable[str]) -> int:
    plan = pack(">h", 0) + by_topic(dict.fromkeys(partitions, b"")) + pack(">i", -1)
    return link.call(14, 3, member.of(group) + array([string(member.id) + sized(plan)])).get("h")


def heartbeat(link: Connection, group: str, member: Member) -> int:
    return link.call(12, 3, member.of(group)).get("h")


def consumer_heartbeat(link: Connection, group: str, member: str, epoch: int, topic: str, owned: Assignment) -> tuple[int, int, Assignment | None]:
    """That of KIP-848. Gives the error, the member's epoch and its assignment, if that is news."""
    null = compact_string(None)
    body = compact_string(group) + compact_string(member) + pack(">i", epoch) + null + null + pack(">i", 60_000)
    body += compact_array([compact_string(topic)]) + null + null
    body += compact_array([id + compact_array([pack(">i", it) for it in indexes]) + b"\0" for id, indexes in owned.items()])
    answer = link.call(68, 1, body + b"\0", flexible=True)
    error, _message, _member = answer.get("h"), answer.compact_string(), answer.compact_string()
    epoch, _interval, has_assignment = answer.get("iib")
    if has_assignment != 1:
        return error, epoch, None
    given = {}
    for _ in range(answer.unsigned_varint() - 1):
        id = answer.take(16)
        given[id], _tags = [answer.get("i") for _ in range(answer.unsigned_varint() - 1)], answer.unsigned_varint()
    return error, epoch, given
