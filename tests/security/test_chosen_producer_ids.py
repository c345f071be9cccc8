"""A producer id is whatever the client writes in its batch, and every replica keeps those in a hash table.

docs/security.md: no step of what a client sends holds a thread that acknowledges for more than a few
milliseconds. SECURITY.md: no client causes an election.
"""

import struct
import time

import crc32c
import pytest
from confluent_kafka import TopicPartition

import raw_kafka as kafka
from traffic import Topic

IN_A_REQUEST, REQUESTS = 14_000, 4
# rustc-hash multiplies by this and rotates left by 26, so its results can be chosen.
INVERSE = pow(0xF1357AEA2E62A9C5, -1, 1 << 64)


def colliding_ids():
    """Their hashes agree in the 24 lowest bits, which pick the bucket, and the 7 highest, which are the tag."""
    for number in range(1, 1 << 31):
        if (producer := number * INVERSE % (1 << 64)) < 1 << 63:
            yield producer


def ordinary_ids():
    yield from range(1 << 62, 1 << 63)


def batch(producer):
    now = int(time.time() * 1000)
    checked = struct.pack(">hiqqqhii", 0, 0, now, now, producer, 0, 0, 1) + kafka.record(b"")
    return struct.pack(">q", 0) + kafka.sized(struct.pack(">ibI", -1, 2, crc32c.crc32c(checked)) + checked)


def produce_frame(topic, ids):
    """One megabyte: a record from each of 14,000 producers."""
    parts = [struct.pack(">i", 0) + kafka.sized(batch(next(ids))) for _ in range(IN_A_REQUEST)]
    head = struct.pack(">hhii", -1, -1, 30_000, 1) + kafka.string(topic)
    return kafka.frame(kafka.PRODUCE, 3, head + struct.pack(">i", len(parts)) + b"".join(parts))


@pytest.mark.parametrize("ids", [ordinary_ids, colliding_ids])
def test_chosen_producer_ids_hold_up_no_shard_of_a_cluster_without_logins(start_cluster, ids):
    """With logins a forged id may be refused before it reaches a table. Here it cannot be."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB"})
    topic = Topic(cluster, partitions=1)
    topic.write(1)
    cluster.wait_in_sync()
    terms = lambda: [log["term"] for log in [cluster.status()["catalog"], *cluster.status()["shards"]]]
    leader, terms_before, ids, waits = cluster.leader(), terms(), ids(), []
    for request in [produce_frame(topic.name, ids) for _ in range(2 * REQUESTS)]:
        began = time.monotonic()
        answer = kafka.exchange(leader.kafka, request)
        waits.append(time.monotonic() - began)
        assert max(waits) < 2, f"the shard was held up: {waits}"
        assert answer and kafka.produce_error(topic.name, answer) == 0, "the shard lost its leader"
    assert terms() == terms_before, "a client caused an election"
    with topic.consumer() as consumer:
        assert consumer.get_watermark_offsets(TopicPartition(topic.name, 0), 30)[1] == 1 + 2 * REQUESTS * IN_A_REQUEST
