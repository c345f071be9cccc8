"""Kafka's primitive types and record batches, by hand, so that the check shares no mistake with a library that Weir uses."""

import hashlib
import os
import random
import struct
import zlib
from collections.abc import Iterable
from struct import pack
from typing import Any, NamedTuple

import zstandard
from crc32c import crc32c

GZIP, ZSTD = 1, 4
MOST_RECORDS = 400
BATCH_HEADER_BYTES = 61
# A record's key, value and encoded headers.
Fields = tuple[bytes | None, bytes | None, bytes]


def string(text: str | None) -> bytes:
    return b"\xff\xff" if text is None else pack(">h", len(text.encode())) + text.encode()


def sized(data: bytes) -> bytes:
    return pack(">i", len(data)) + data


def array(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return pack(">i", len(items)) + b"".join(items)


def unsigned_varint(number: int) -> bytes:
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes([*out, number])


def varint(number: int) -> bytes:
    return unsigned_varint(number << 1 ^ number >> 63)


def compact_string(text: str | None) -> bytes:
    return b"\0" if text is None else unsigned_varint(len(text.encode()) + 1) + text.encode()


def compact_array(items: list[bytes]) -> bytes:
    return unsigned_varint(len(items) + 1) + b"".join(items)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def get(self, form: str) -> Any:
        """One value, or a tuple of several, in the notation of `struct`."""
        values = struct.unpack_from(">" + form, self.data, self.at)
        self.at += struct.calcsize(">" + form)
        return values if len(values) > 1 else values[0]

    def take(self, size: int) -> bytes:
        """A null, whose size is -1, reads as empty."""
        start, self.at = self.at, self.at + max(size, 0)
        return self.data[start : self.at]

    def string(self) -> str:
        return self.take(self.get("h")).decode()

    def compact_string(self) -> str:
        return self.take(self.unsigned_varint() - 1).decode()

    def items(self) -> range:
        return range(self.get("i"))

    def integers(self) -> list[int]:
        return [self.get("i") for _ in self.items()]

    def unsigned_varint(self) -> int:
        value = shift = 0
        while (byte := self.get("B")) > 127:
            value, shift = value | (byte & 127) << shift, shift + 7
        return value | byte << shift


class Sequence(NamedTuple):
    producer: int = -1
    epoch: int = -1
    first: int = -1


# What the marker at the end of a hole has as an attribute, and as its producer.
CONTROL, NOBODY = 0x20, 2**63 - 1


class StoredBatch(NamedTuple):
    """What a reader can tell of a batch. The marker that leads it out of a hole counts as one without records."""

    offset: int
    span: int
    records: int
    epoch: int
    digest: str
    time: int
    intact: bool
    # Only the first batch of an answer has one, since no other may be shortened.
    plain_digest: str = ""


_fixed = random.Random(1)
# Record i of any batch is dated TIME_DELTAS[i] after the first, so a batch's header gives every record's time.
TIME_DELTAS = [0] + [_fixed.randrange(-20, 60) for _ in range(MOST_RECORDS - 1)]


def newest_time(first_time: int, records: int) -> int:
    return first_time + max(TIME_DELTAS[:records])


def record(index: int, key: bytes | None, value: bytes | None, headers: bytes = b"\0", erased: int = 0) -> bytes:
    body = b"\0" + varint(TIME_DELTAS[index] - TIME_DELTAS[erased]) + varint(index - erased)
    for field in key, value:
        body += varint(-1) if field is None else varint(len(field)) + field
    return varint(len(body + headers)) + body + headers


_ONE_HEADER = varint(1) + varint(1) + b"h" + varint(2) + b"hv"
# Only a batch's first record is unique. The others have every mixture of null, empty and full.
FILLER_FIELDS: list[Fields] = [
    (
        _fixed.choice([None, b"", b"van-%d" % index]),
        _fixed.choice([None, b"", b'{"scan":%d}' % index * 3]),
        _fixed.choice([b"\0", _ONE_HEADER]),
    )
    for index in range(MOST_RECORDS)
]
_FILLERS = [record(index, *fields) for index, fields in enumerate(FILLER_FIELDS)]


def digest(batch: bytes | memoryview) -> str:
    """Covers all of a batch but what a broker may set: its base offset and its leader epoch."""
    return hashlib.blake2b(batch[16:], digest_size=8).hexdigest()


def plain_digest(batch: bytes | memoryview) -> str:
    """Covers the header from the attributes on, and the inflated records. It is empty if they cannot be inflated."""
    body, codec = bytes(batch[BATCH_HEADER_BYTES:]), batch[22] & 7
    try:
        if codec == ZSTD:
            body = zstandard.ZstdDecompressor().decompressobj().decompress(body)
        elif codec == GZIP:
            body = zlib.decompress(body, 31)
    except (zlib.error, zstandard.ZstdError):
        return ""
    return hashlib.blake2b(bytes(batch[21:BATCH_HEADER_BYTES]) + body, digest_size=8).hexdigest()


def encode_batch(records: int, size: int, time_ms: int, sequence: Sequence, codec: int) -> bytes:
    body = record(0, os.urandom(12), os.urandom(size)) + b"".join(_FILLERS[1:records])
    return frame(body, records, time_ms, newest_time(time_ms, records), sequence, codec)


def encode_shortened(
    records: int, erased: int, time_ms: int, sequence: Sequence, codec: int, fields: list[Fields] = FILLER_FIELDS
) -> bytes:
    """What `encode_batch` made, without its first records. Each of the others keeps its time and its sequence number."""
    assert 0 < erased < records
    body = b"".join(record(index, *fields[index], erased) for index in range(erased, records))
    sequence = sequence._replace(first=sequence.first + erased) if sequence.producer >= 0 else sequence
    return frame(body, records - erased, time_ms + TIME_DELTAS[erased], time_ms + max(TIME_DELTAS[erased:records]), sequence, codec)


def frame(body: bytes, records: int, first_ms: int, newest_ms: int, sequence: Sequence, codec: int) -> bytes:
    if codec == ZSTD:
        body = zstandard.compress(body, 1)
    elif codec == GZIP:
        body = zlib.compress(body, 1, 31)
    checked = pack(">hiqqqhii", codec, records - 1, first_ms, newest_ms, *sequence, records) + body
    return pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


def decode_batches(data: bytes) -> list[StoredBatch]:
    """Passes over a last batch that is cut short."""
    rest = memoryview(data)
    batches: list[StoredBatch] = []
    while len(rest) >= BATCH_HEADER_BYTES:
        offset, length, epoch, _, checksum, attributes, last, time_ms, _, producer, *_, records = struct.unpack_from(">qiibIhiqqqhii", rest)
        if 12 + length > len(rest):
            break
        batch, rest = rest[: 12 + length], rest[12 + length :]
        if attributes & CONTROL and producer == NOBODY:
            records = 0
        plain = "" if batches else plain_digest(batch)
        batches.append(StoredBatch(offset, last + 1, records, epoch, digest(batch), time_ms, crc32c(batch[21:]) == checksum, plain))
    return batches
