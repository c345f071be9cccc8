"""What sealing costs: bytes and requests in the bucket, and room in the catalog.

Weir compresses records in its log and in the bucket, and no client can tell.
"""

import contextlib
import os
import signal
import struct
import threading
import time
from collections import Counter

import pytest
from confluent_kafka.admin import NewTopic

import raw_kafka as kafka
from cluster import http, wait_until, weir
from kits.restores import QUICK, assert_continues_past, ends, lose_every_disk_and_restore
from kits.settling import restart_with
from relay import Tap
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


SMALL_TOPICS, DAY_MS, INTERVAL_S = 2000, 86_400_000, 2


@pytest.mark.parametrize("retentions", [1, SMALL_TOPICS])
def test_thousands_of_small_topics_do_not_take_a_put_each(start_cluster, retentions):
    """However many topics a range has, and whatever their retention, it takes few requests to seal it."""
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB", "seal.interval": f"{INTERVAL_S}s"})
    scans = Topic(cluster, partitions=1)
    admin, producer = scans.admin(), scans.producer()
    topics = [NewTopic(f"retries-{n}", 1, config={"retention.ms": DAY_MS + n % retentions}) for n in range(SMALL_TOPICS)]
    for created in admin.create_topics(topics, request_timeout=100).values():
        created.result()
    for topic in topics:
        producer.produce(topic.topic, b"scan", partition=0)
    scans.settle(producer)
    cluster.wait_sealed()

    # The second round is sent all at once, since the producer knows the topics by now.
    before, began = set(cluster.bucket.files()), time.monotonic()
    for topic in topics:
        producer.produce(topic.topic, b"scan", partition=0)
    scans.settle(producer)
    # The bound is for each range, and on a busy machine even this round outlasts one.
    ranges = 1 + (time.monotonic() - began) // INTERVAL_S
    cluster.wait_sealed()
    new = set(cluster.bucket.files()) - before
    assert len(new) < ranges * SMALL_TOPICS / 2
    assert max(Counter(it.stem for it in new).values()) < SMALL_TOPICS / 3
    assert cluster.verify()["records"] == 2 * SMALL_TOPICS


def test_sealing_goes_on_through_restarts_over_a_slow_bucket(start_cluster):
    """Whoever leads the catalog next must not read from each object of the seals that it inherits."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "128MiB", "seal.size": "64KiB"})
    is_held = False
    with Tap(cluster.bucket.url, before=lambda _, line: is_held and line.startswith("PUT") and "archive/slots/" in line) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        topic = Topic(cluster, partitions=3)
        topic.write(3)
        cluster.wait_sealed()
        is_held = True
        for _ in range(10):
            topic.write(300)

        cluster.bucket.set_faults(latency_ms={"p50": 50, "p99": 2000})
        for broker in cluster.brokers:
            broker.kill(signal.SIGTERM)
            broker.restart()
            cluster.wait_in_sync()
            topic.write(300)
        is_held = False
        cluster.wait_sealed()
        assert not [line for line in tap.seen if line.startswith("GET") and ".data-" in line]


ROUNDS = int(os.environ.get("WEIR_CATALOG_ROUNDS", 4))
WIDE_TOPICS, PARTITIONS = [f"wide-{number}" for number in range(20)], 9_999
SETTINGS = {
    "log.capacity": "8GB" if ROUNDS > 20 else "512MiB",
    "seal.interval": "500ms",
    "tuning.chore_interval": "1h",
    "balance.partitions": "false",
}


def write_to_every_partition(cluster):
    """Every broker is sent all of them, and takes those that it leads."""
    batch = kafka.sized(kafka.batch(kafka.record(b"x")))
    batches = b"".join(struct.pack(">i", index) + batch for index in range(PARTITIONS))
    for broker in cluster.brokers:
        with kafka.connect(broker.kafka) as link:
            answers = link.makefile("rb")
            for name in WIDE_TOPICS:
                head = struct.pack(">hhii", -1, -1, 30_000, 1) + kafka.string(name)
                link.sendall(kafka.frame(0, 3, head + struct.pack(">i", PARTITIONS) + batches))
                kafka.receive(answers)


def is_ready(broker):
    with contextlib.suppress(OSError):
        return http(f"{broker.admin}/readyz")


@contextlib.contextmanager
def timing_acknowledgements(cluster, topic):
    """For whoever runs it with -s. No test may depend on speed."""
    waits, stop, batch = [], threading.Event(), kafka.batch(kafka.record(b"x"))

    def run():
        while not stop.wait(0.01):
            for broker in cluster.brokers:
                began = time.monotonic()
                with contextlib.suppress(OSError):
                    if kafka.produce(broker, topic, 0, batch) == 0:
                        waits.append(time.monotonic() - began)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    yield
    stop.set()
    thread.join()
    print(f"{len(waits)} acknowledgements, the slowest in {max(waits, default=0):.3f} s")


@pytest.mark.flood
def test_a_broker_that_lost_its_disk_gets_a_catalog_of_200_000_partitions(start_cluster):
    """A catalog of as many partitions as are allowed can be copied to a broker that lost its disk.

    Each round seals a record in every partition, which adds about 5 MB while nothing is folded. The
    suite runs a few. `WEIR_CATALOG_ROUNDS=130` makes it over 512 MiB, and takes minutes and 10 GB.
    """
    cluster = start_cluster(shards=6, settings=SETTINGS)
    topic, _ = Topic(cluster), Topic(cluster, "probed", partitions=1)
    topic.write(100)
    admin = topic.admin()
    for name in WIDE_TOPICS:
        admin.create_topics([NewTopic(name, PARTITIONS)], request_timeout=60)[name].result()
    del admin
    for _ in range(ROUNDS):
        write_to_every_partition(cluster)
        cluster.wait_sealed()

    catalog_leader = cluster.status()["catalog"]["leader"]
    lost = next(broker for broker in cluster.brokers if broker.id != catalog_leader)
    lost.kill()
    lost.wipe()
    cluster.wait_for_all(lambda it: all(s["leader"] not in (None, lost.id) for s in it["shards"]), "leaders")
    began = time.monotonic()
    with timing_acknowledgements(cluster, "probed"):
        lost.restart()
        wait_until(lambda: is_ready(lost), "the broker to be ready")
    print(f"it took {time.monotonic() - began:.1f} s, and {lost.disk_bytes() >> 20} MiB of disk")

    # What it was sent is on its disk, and is enough to go on from.
    cluster.brokers[catalog_leader].kill()
    lost.kill()
    lost.restart()
    wait_until(lambda: is_ready(lost), "the broker to be ready again")
    topic.write(100)
    cluster.wait_sealed()
    topic.check()


def test_sealing_deletion_and_restore_work_on_an_s3_that_is_not_ours(start_cluster, moto):
    cluster = start_cluster(settings=QUICK | moto.settings)
    topic, doomed = Topic(cluster), Topic(cluster, "doomed", config={"retention.ms": "86400000"})
    topic.write(4000)
    doomed.write(4000)
    cluster.wait_sealed()
    admin = doomed.admin()
    admin.delete_topics([doomed.name])[doomed.name].result()
    weir("topic", "purge", doomed.name, f"--dir={cluster.dir}")
    wait_until(lambda: moto.stored() < 5 * MB, "the bucket to shrink")

    lose_every_disk_and_restore(cluster)
    topic.check()
    weir("resume", f"--dir={cluster.dir}")
    assert_continues_past(ends(topic), topic)
    cluster.wait_sealed()
    assert "4400 records" in weir("verify", f"--config={cluster.dir}/broker-0.toml")
