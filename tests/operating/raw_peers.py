"""The brokers' greeting, spelt out by hand from crates/core/proto/proto/broker.proto."""

import struct

from raw_kafka import sized

FORMAT = b"\4"
# The start of a field: its number, and how its value is encoded.
BROKER, PROCESS = b"\x10", b"\x1a"
BOOT_ID, PEER_ADDRESS = b"\x09", b"\x12"
MAX_CLUSTER_VERSION = b"\xb8\x01"


def greeting_of_an_empty_broker(id):
    address = b"127.0.0.1:9"
    process = BOOT_ID + struct.pack("<Q", 1) + PEER_ADDRESS + bytes([len(address)]) + address
    return b"WEIR" + sized(FORMAT + BROKER + bytes([id]) + PROCESS + bytes([len(process)]) + process + MAX_CLUSTER_VERSION + b"\5")


def is_a_greeting_without_a_lineage(data):
    # The lineage would come first, and a broker id of 0 is left out.
    return data[:4] == b"WEIR" and data[8:10] in (FORMAT + BROKER, FORMAT + PROCESS)
