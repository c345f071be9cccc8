"""When one record spoils a batch, the answer must say which (KIP-467, Produce v8 and later).

Clients use that to tell the bad records from the good ones, which may be sent again. Without it
librdkafka reports every record of the batch as INVALID_RECORD.
"""

import struct
import uuid

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

import raw_kafka as kafka
from cluster import SMALL_LOG, wait_until
from raw_kafka import sized, string, varint


def record(delta, key):
    key = varint(-1) if key is None else varint(len(key)) + key
    body = b"\0\0" + varint(delta) + key + varint(4) + b"scan" + b"\0"
    return varint(len(body)) + body


def refusal(address, topic, keys):
    """The code, and the places in the batch that the broker blames. None if it is not the leader."""
    records = kafka.batch(b"".join(record(*it) for it in enumerate(keys)), len(keys))
    body = struct.pack(">hhii", -1, -1, 10_000, 1) + string(topic) + struct.pack(">ii", 1, 0)
    answer = kafka.exchange(address, kafka.frame(kafka.PRODUCE, 8, body + sized(records)))
    at = 4 + 4 + len(string(topic)) + 4 + 4
    code, _, _, _, count = struct.unpack_from(">hqqqi", answer, at)
    at, blamed = at + 30, []
    for _ in range(count):
        place, length = struct.unpack_from(">ih", answer, at)
        at += 6 + max(length, 0)
        blamed.append(place)
    return None if code == 3 or code in kafka.RETRIABLE else (code, blamed)


@pytest.mark.weir_only
def test_a_refusal_names_the_records_that_lack_a_key(start_cluster):
    bootstrap = start_cluster(settings=SMALL_LOG).bootstrap
    topic, admin = f"parcels-{uuid.uuid4().hex[:8]}", AdminClient({"bootstrap.servers": bootstrap})
    admin.create_topics([NewTopic(topic, 1, config={"cleanup.policy": "compact"})])[topic].result()

    def from_the_leader():
        answers = (refusal(it, topic, [b"a", None, b"b", None, b"c"]) for it in bootstrap.split(","))
        return next(filter(None, answers), None)

    assert wait_until(from_the_leader, "the partition's leader") == (kafka.INVALID_RECORD, [1, 3])
