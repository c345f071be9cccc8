"""Kafka's protocol by hand, to see the codes that clients hide, and to say what none would."""

import contextlib
import json
import socket
import struct
import time

PRODUCE, FETCH, LIST_OFFSETS, METADATA = 0, 1, 2, 3
CORRUPT_MESSAGE, NOT_LEADER, REQUEST_TIMED_OUT, MESSAGE_TOO_LARGE = 2, 6, 7, 10
NOT_ENOUGH_REPLICAS, OUT_OF_ORDER, INVALID_RECORD = 19, 45, 87
SEND_AGAIN = 20  # NOT_ENOUGH_REPLICAS_AFTER_APPEND, which a producer gets that is not known.
# The codes on which every stock producer tries again.
RETRIABLE = {5, NOT_LEADER, REQUEST_TIMED_OUT, NOT_ENOUGH_REPLICAS, SEND_AGAIN}


def crc_of_byte(crc):
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]


def crc32c_in_python(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ CRC_TABLE[(crc ^ byte) & 0xFF]
    return crc ^ 0xFFFFFFFF


try:
    from crc32c import crc32c
except ImportError:  # scripts/recovery runs without the tests' packages.
    crc32c = crc32c_in_python


def varint(number):
    number, encoded = number << 1 ^ number >> 63, b""
    while number > 0x7F:
        number, encoded = number >> 7, encoded + bytes([number & 0x7F | 0x80])
    return encoded + bytes([number])


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def sized(data):
    return struct.pack(">i", len(data)) + data


def record(value, delta=0):
    body = b"\0\0" + varint(delta) + varint(-1) + varint(len(value)) + value + b"\0"
    return varint(len(body)) + body


def batch(records, count=1, codec=0, sequence=(-1, -1, -1), first=None):
    """`sequence` is an idempotent producer's id, epoch and first sequence number. `first` is the records' time, by default now."""
    first = int(time.time() * 1000) if first is None else first
    checked = struct.pack(">hiqqqhii", codec, count - 1, first, first, *sequence, count) + records
    return struct.pack(">q", 0) + sized(struct.pack(">ibI", -1, 2, crc32c(checked)) + checked)


def frame(api, version, body, client_id="raw"):
    return sized(struct.pack(">hhi", api, version, 1) + string(client_id) + body)


def produce_frame(topic, partition, records):
    head = struct.pack(">hhii", -1, -1, 10_000, 1) + string(topic)
    return frame(PRODUCE, 3, head + struct.pack(">ii", 1, partition) + sized(records))


def produce_error(topic, answer):
    return struct.unpack_from(">h", answer, 4 + 4 + len(string(topic)) + 4 + 4)[0]


def connect(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def receive(stream):
    """The next answer, or None if the broker has closed the connection."""
    with contextlib.suppress(ConnectionError):
        if len(size := stream.read(4)) == 4:
            return stream.read(struct.unpack(">i", size)[0])


class Connection:
    """One connection to one broker. The kits' `any_request` and `record_requests` add the requests' fields."""

    def __init__(self, address, timeout=60, source=None, client_id="raw"):
        host, port = address.split(":")
        self.client_id = client_id
        self.socket = socket.create_connection((host, int(port)), timeout, source and (source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb")

    def send_body(self, api, version, body):
        self.socket.sendall(frame(api, version, body, self.client_id))

    def receive_body(self):
        """The next answer, after its correlation id."""
        if not (answer := receive(self.stream)):
            raise ConnectionError("the broker hung up")
        return answer[4:]

    def close(self):
        self.stream.close()
        self.socket.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


def exchange(address, data):
    with connect(address) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(data)
        return receive(connection.makefile("rb"))


def list_offsets_error(broker, topic, partition):
    asked = struct.pack(">ii", -1, 1) + string(topic) + struct.pack(">iiq", 1, partition, -1)
    # Its answer begins as a produce's does.
    return produce_error(topic, exchange(broker.kafka, frame(LIST_OFFSETS, 1, asked)))


# The connections on which a producer was told that it is unknown, by address, topic and partition.
kept_for_retries: dict[tuple[str, str, int], socket.socket] = {}


def produce(broker, topic, partition, records):
    """The error code, or None if the broker takes no connections or closes this one.

    An unknown producer's attempts add up only on one connection, so it keeps that one, as stock clients do."""
    place, error = (broker.kafka, topic, partition), None
    kept = kept_for_retries.pop(place, None)
    connection = kept or connect(broker.kafka)
    with contextlib.suppress(ConnectionError), connection.makefile("rb") as answers:
        connection.sendall(produce_frame(topic, partition, records))
        error = (answer := receive(answers)) and produce_error(topic, answer)
    if error == SEND_AGAIN or (kept and error == NOT_ENOUGH_REPLICAS):
        kept_for_retries[place] = connection
    else:
        connection.close()
    return error


def probe(broker, topic):
    """Likewise, for one small record that stays outside the topic's account."""
    with contextlib.suppress(ConnectionRefusedError):
        return produce(broker, topic.name, topic.partitions[0], batch(record(b"a probe")))


def undelete_frame(asked):
    """A DeleteTopics v4 that names no topic, with this as short JSON in its tagged field 120."""
    field = json.dumps(asked).encode()
    body = struct.pack(">hhihBBiBBB", 20, 4, 1, -1, 0, 1, 3000, 1, 120, len(field)) + field
    return struct.pack(">i", len(body)) + body
