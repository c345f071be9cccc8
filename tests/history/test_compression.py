"""Weir compresses records in its log and in the bucket, and no client can tell."""

import struct

import raw_kafka as kafka
from cluster import wait_until
from test_deletion import alter
from traffic import MB, TextTopic, Topic, scan_of

FETCH = 1
ONE_TO_A_BATCH = {"batch.num.messages": 1, "enable.idempotence": False}


def fetch(broker, topic, offset, limit):
    """The batches of partition 0 as they come, or nothing if the broker refuses."""
    head = struct.pack(">iiiibi", -1, 1000, 1, 50 * MB, 0, 1) + kafka.string(topic.name)
    asked = head + struct.pack(">iiqi", 1, 0, offset, limit)
    answer = broker.running() and kafka.exchange(broker.kafka, kafka.frame(FETCH, 4, asked))
    aborted_at = 4 + 4 + 4 + len(kafka.string(topic.name)) + 4 + 4 + 2 + 8 + 8
    return answer and answer[aborted_at + 4 + 4 :]


def all_batches(cluster, topic, count):
    fetched, offset, limit = b"", 0, 20_000
    while offset < count:
        batches = wait_until(lambda: fetch(cluster.leader(), topic, offset, limit), "some batches")
        assert len(batches) <= limit
        fetched += batches
        while batches:
            base, length = struct.unpack_from(">qi", batches)
            offset = base + struct.unpack_from(">i", batches, 57)[0]
            batches = batches[12 + length :]
    return fetched


def test_a_fetch_gives_the_same_bytes_from_memory_the_log_and_the_bucket(start_cluster):
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB", "seal.interval": "1h"})
    topic = TextTopic(cluster, partitions=1, record_size=150)
    topic.write(2000, **ONE_TO_A_BATCH)
    topic.write(2000, **{"batch.num.messages": 50})
    topic.write(500, **{"batch.num.messages": 50, "compression.type": "lz4"})
    from_memory = all_batches(cluster, topic, 4500)
    assert scan_of(3000, 150) in from_memory

    # The next leader cuts the range, and has to read it back.
    cluster.bucket.set_faults(put_mb_per_s=0.001)
    leader = cluster.leader()
    leader.kill()
    assert all_batches(cluster, topic, 4500) == from_memory

    cluster.bucket.set_faults()
    leader.restart()
    cluster.wait_sealed()
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    assert all_batches(cluster, topic, 4500) == from_memory
    assert cluster.bucket.stats()["get_bytes"] > 0
    report = cluster.verify()
    assert report["batch_bytes"] == len(from_memory) > 4 * report["bytes"]


def test_text_takes_less_room_but_ranges_and_retention_count_what_was_sent(start_cluster):
    quick = {"seal.interval": "1s", "tuning.chore_interval": "200ms"}
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB", "seal.size": "2MB"} | quick)
    topic = TextTopic(cluster, partitions=1)

    def ratios_are(fitting):
        shard = cluster.status()["shards"][0]
        return all(it and fitting(it) for it in (shard["log_ratio"], shard["bucket_ratio"]))

    topic.write(30_000)
    cluster.wait_sealed()
    # A range can overshoot by the entries that are in flight, which are 5 MiB at most.
    assert len(cluster.bucket.files()) >= 4
    assert cluster.bucket.stats()["bytes"] < 3 * MB

    alter(topic, "retention.bytes", 10 * MB)
    wait_until(lambda: topic.bounds(0)[0] > 18_000, "the log start to move")
    start = topic.bounds(0)[0]
    assert start <= 20_200
    alter(topic, "retention.bytes", -1)

    with topic.writing():
        wait_until(lambda: ratios_are(lambda ratio: ratio < 0.3), "the status to show the saving")
    with Topic(cluster, "noise", partitions=1).writing(per_second=200):
        wait_until(lambda: ratios_are(lambda ratio: ratio > 0.9), "the status to show none")
    start = topic.bounds(0)[0]
    topic.forget(lambda _, offset: offset < start)
    topic.check()
