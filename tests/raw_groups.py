"""The requests of consumer groups by hand, as `raw_kafka` has those of records."""

import struct
from collections import namedtuple

import raw_kafka as kafka
from cluster import wait_until
from raw_kafka import sized, string

COMMIT, FETCH_OFFSETS, FIND_COORDINATOR, JOIN, LEAVE, SYNC = 8, 9, 10, 11, 13, 14
DESCRIBE, LIST, DELETE, DELETE_OFFSETS = 15, 16, 42, 47
CONSUMER_HEARTBEAT, DESCRIBE_CONSUMERS = 68, 69
OFFSET_OUT_OF_RANGE, LOAD_IN_PROGRESS, GROUP_MAX_SIZE_REACHED = 1, 14, 81
RETRIABLE = {LOAD_IN_PROGRESS, 15, 16}
SESSION_MS, REBALANCE_MS = 30_000, 1000

Joined = namedtuple("Joined", "error generation member")


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def compact(data, count=None):
    """A string, or with a `count` an array, at a flexible version."""
    size, prefix = (len(data) if count is None else count) + 1, b""
    while size > 0x7F:
        size, prefix = size >> 7, prefix + bytes([size & 0x7F | 0x80])
    return prefix + bytes([size]) + data


def take_string(data, at):
    """The string there, and where it ends."""
    end = at + 2 + max(struct.unpack_from(">h", data, at)[0], 0)
    return data[at + 2 : end].decode(), end


def ask(link, request):
    link.sendall(request)
    with link.makefile("rb") as stream:
        if (answer := kafka.receive(stream)) is None:
            raise ConnectionError("the broker hung up")
    return answer


def join(group, version=2, instance=None):
    """From a newcomer, at a version from 2 to 5."""
    body = string(group) + struct.pack(">ii", SESSION_MS, REBALANCE_MS) + string("")
    body += string(instance) if version == 5 else b""
    return kafka.frame(JOIN, version, body + string("raw") + array([string("range") + sized(b"")]))


def flexible_join(group, member, instance=None, protocol_type="raw"):
    """At this version a string may be longer than 32 KB."""
    body = b"\0" + compact(group.encode()) + struct.pack(">ii", SESSION_MS, REBALANCE_MS)
    body += compact(member.encode()) + (compact(instance.encode()) if instance else b"\0")
    body += compact(protocol_type.encode()) + b"\2" + compact(b"range") + compact(b"") + b"\0\0"
    return kafka.frame(JOIN, 6, body)


def consumer_heartbeat(group, member, epoch=0, topics=None, pattern=None, rack=None):
    """KIP-848's, at v1."""

    def optional(text):
        return b"\0" if text is None else compact(text.encode())

    body = b"\0" + optional(group) + optional(member) + struct.pack(">i", epoch) + b"\0" + optional(rack)
    body += struct.pack(">i", REBALANCE_MS)
    body += b"\0" if topics is None else compact(b"".join(map(optional, topics)), len(topics))
    return kafka.frame(CONSUMER_HEARTBEAT, 1, body + optional(pattern) + b"\0\0\0")


def describe_consumers(group):
    return kafka.frame(DESCRIBE_CONSUMERS, 0, b"\0" + compact(compact(group.encode()), 1) + b"\0\0")


def joined(answer):
    error, generation = struct.unpack_from(">hi", answer, 8)
    _, at = take_string(answer, 14)
    _, at = take_string(answer, at)
    return Joined(error, generation, take_string(answer, at)[0])


def sync(group, me, assignment=b""):
    body = string(group) + struct.pack(">i", me.generation) + string(me.member)
    return kafka.frame(SYNC, 0, body + array([string(me.member) + sized(assignment)]))


def leave(group, me):
    return kafka.frame(LEAVE, 0, string(group) + string(me.member))


def commit(group, topic, offsets):
    """From outside the group. Each offset is `(partition, offset, metadata)`."""
    partitions = [struct.pack(">iq", index, offset) + string(note) for index, offset, note in offsets]
    head = string(group) + struct.pack(">i", -1) + string("") + struct.pack(">q", -1)
    return kafka.frame(COMMIT, 2, head + array([string(topic) + array(partitions)]))


def commit_errors(topic, answer):
    return [error for _, error in struct.iter_unpack(">ih", answer[12 + len(string(topic)) :])]


def committed(address, group, topic, partition):
    """None if this broker will not say."""
    partitions = array([string(topic) + array([struct.pack(">i", partition)])])
    answer = kafka.exchange(address, kafka.frame(FETCH_OFFSETS, 1, string(group) + partitions))
    if answer is None or answer[-2:] != b"\0\0":
        return None
    return struct.unpack_from(">q", answer, 16 + len(string(topic)))[0]


def names(address):
    """The groups that this broker coordinates. None if it will not say."""
    answer = kafka.exchange(address, kafka.frame(LIST, 0, b""))
    if answer is None or answer[4:6] != b"\0\0":
        return None
    found, at = set(), 10
    while at < len(answer):
        name, at = take_string(answer, at)
        _, at = take_string(answer, at)
        found.add(name)
    return found


def coordinator(cluster, group):
    def find():
        alive = {broker.id: broker for broker in cluster.brokers if broker.pid and not broker.paused}
        request = kafka.frame(FIND_COORDINATOR, 0, string(group))
        answer = kafka.exchange(next(iter(alive.values())).kafka, request)
        return answer and alive.get(struct.unpack_from(">i", answer, 6)[0])

    return wait_until(find, f"the coordinator of {group}")
