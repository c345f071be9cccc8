"""Reads of sealed history.

Replay takes only the memory that it is given, and shares it.
"""

import contextlib
import itertools
import json
import os
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from confluent_kafka import KafkaException
from confluent_kafka import TopicPartition as KafkaPythonPartition
from kafka import KafkaConsumer, TopicPartition

from cluster import SMALL_LOG, WEIR, http
from kits import record_requests as wire
from traffic import MB, Topic, value_of

WARMUP_S = 20
REST_S = 6
REPLAY_S = 12
WANTED_MB_PER_S = 80

# The producers stop first. On a busy machine their backlog comes and goes by more than is measured here.
WORKLOAD = f"""
warmup = "{WARMUP_S}s"
duration = "{REST_S + REPLAY_S}s"
only_reads = true

[topics]
count = 40
partitions = 2

[producers.hubs]
count = 8
records_per_s = 16_000
record_bytes = 1000
linger = "5ms"

[consumers.replay]
groups = 200
topics_each = 1
replay = {{ pace = 1.0, seek_within = {0.4 * WARMUP_S / (WARMUP_S + REST_S)}, after = "{REST_S}s" }}
"""


def start_behind_a_slow_bucket(start_cluster, memory):
    settings = {"log.capacity": "256MiB", "seal.size": "8MiB", "seal.interval": "2s"}
    cluster = start_cluster(brokers=1, settings=settings | {"cold.memory": memory})
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 100})
    return cluster


def crowding(broker):
    """How many times as long its threads have waited for a processor as they have had one."""
    ran = waited = 0
    for stat in Path(f"/proc/{broker.pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            ran_ns, waited_ns, _ = map(int, stat.read_text().split())
            ran, waited = ran + ran_ns, waited + waited_ns
    return waited / max(ran, 1)


def assert_shared(report, allowed, broker):
    is_enough = report["bucket"]["get_bytes"] > 2 * allowed
    # The groups are alike, so a starved one falls far below the mean.
    mean_pace = report["replay"]["mb_per_s"] * (REST_S + REPLAY_S) / REPLAY_S / WANTED_MB_PER_S
    is_shared = report["replay"]["slowest_pace"] > mean_pace / 4
    # The replay has a fixed time, and its threads give way to every other program on the machine.
    if not (is_enough and is_shared) and (times := crowding(broker)) > 5:
        pytest.skip(f"the broker waited for a processor {times:.0f} times as long as it had one")
    assert is_enough, f"too little came from the bucket to tell: {report['bucket']}"
    assert is_shared, report["replay"]


# 128 MB is the least that has room for all that the allocator keeps. With 32 the groups must queue.
@pytest.mark.parametrize(("memory", "allowed"), [(32 * MB, 67 * MB), (128 * MB, 128 * MB)])
def test_200_groups_replay_within_cold_memory_and_none_is_starved(start_cluster, tmp_path, memory, allowed):
    cluster = start_behind_a_slow_bucket(start_cluster, memory)
    (tmp_path / "replay.toml").write_text(WORKLOAD)
    bench = [WEIR, "bench", tmp_path / "replay.toml", f"--cluster={cluster.dir}", "--json"]
    (broker,) = cluster.brokers
    with subprocess.Popen(bench, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        next(line for line in load.stderr if line.split()[0] == f"{WARMUP_S + 1}s")
        cluster.wait_sealed()
        # A new process has nothing left over from the producers that the replay could use unseen.
        broker.kill()
        broker.restart()
        cluster.wait_in_sync()
        before_the_replay = broker.peak_memory()
        report, complaint = load.communicate(timeout=300)
    assert load.returncode == 0, complaint
    report, grown = json.loads(report), broker.peak_memory() - before_the_replay

    assert grown < allowed
    assert_shared(report, allowed, broker)


def test_200_groups_replay_beside_the_producers_and_none_is_starved(start_cluster, tmp_path):
    cluster = start_behind_a_slow_bucket(start_cluster, 32 * MB)
    workload = WORKLOAD.replace("only_reads = true", "")
    (tmp_path / "replay.toml").write_text(workload)
    bench = [WEIR, "bench", tmp_path / "replay.toml", f"--cluster={cluster.dir}", "--json"]
    held = []
    with subprocess.Popen(bench, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        for _ in load.stderr:
            metrics = http(f"{cluster.brokers[0].admin}/metrics")
            held.append(float(re.search("^weir_cold_memory_bytes (.*)$", metrics, re.MULTILINE)[1]))
        report = json.load(load.stdout)
    assert load.returncode == 0
    assert 0 < max(held) <= 32 * MB
    assert_shared(report, 67 * MB, cluster.brokers[0])


NOISE = random.Random(0).randbytes(1 << 20)
STARVATION_WATCHED_FOR = 30
BUSY, LAGGING, CONTROL = range(3)


def write(connection, partitions, size):
    """One batch for each."""
    start = random.randrange(len(NOISE) - size)
    batch = wire.batch(wire.record(NOISE[start : start + size]))
    connection.send_produce([(*partition, batch) for partition in partitions])
    assert not any(result.error for result in connection.receive_produce())


@contextlib.contextmanager
def running(*jobs):
    stop = threading.Event()
    threads = [threading.Thread(target=job, args=[stop], daemon=True) for job in jobs]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        stop.set()
        [thread.join() for thread in threads]


def read(address, offsets):
    """A stock consumer, with its defaults. Returns how many records each partition gave."""
    consumer, until = KafkaConsumer(bootstrap_servers=address), time.monotonic() + STARVATION_WATCHED_FOR
    consumer.assign([TopicPartition("scans", partition) for partition in offsets])
    for partition, offset in offsets.items():
        consumer.seek(TopicPartition("scans", partition), offset)
    counts = dict.fromkeys(offsets, 0)
    while time.monotonic() < until:
        for partition, records in consumer.poll(200).items():
            counts[partition.partition] += len(records)
        time.sleep(0.02)  # It handles its records.
    consumer.close()
    return counts


def check_both_get_on(address, others):
    alone = {}

    def produce(stop):
        connection = wire.Connection(address)
        while not stop.wait(0.002):
            connection.produce("scans", BUSY, wire.batch(wire.record(b"a scan")))

    def control(stop):
        time.sleep(3)
        alone.update(read(address, {CONTROL: 0}))

    with running(produce, control, *others):
        time.sleep(3)
        end = wire.Connection(address).list_offset("scans", BUSY, -1).offset
        together = read(address, {BUSY: end, LAGGING: 0})

    busy, lagging, control = together[BUSY], together[LAGGING], alone[CONTROL]
    print(f"busy: {busy} records; lagging beside it: {lagging}; lagging by itself: {control}")
    assert busy > 0 and control >= 4, "the test itself has not worked"
    assert lagging >= control // 4, f"it got {lagging} records, and a consumer with no busy partition {control}"


@pytest.mark.parametrize("limit", ["a_slow_bucket", "cold.bandwidth"])
def test_a_sealed_partition_is_served_beside_a_busy_one_while_others_replay(start_cluster, limit):
    """A consumer with one busy partition and one that lags must get on in both.

    Its fetches never wait, because the busy partition always has news. The control is the same consumer with a
    lagging partition alone.
    """
    is_slow = limit == "a_slow_bucket"
    # With the slow bucket, every setting for cold reads is the default.
    settings = SMALL_LOG | {"seal.interval": "1s"} | ({} if is_slow else {"cold.bandwidth": "4MB"})
    replayers, rounds, size = (200, 25, 40_000) if is_slow else (8, 60, 600_000)
    cluster = start_cluster(brokers=1, shards=1, settings=settings)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "history", replayers)
    wire.create_topic(address, "scans", 3)
    connection = wire.Connection(address)
    for _ in range(rounds):
        write(connection, [("history", it) for it in range(replayers)] + [("scans", LAGGING), ("scans", CONTROL)], size)
        if is_slow:
            cluster.wait_sealed()  # So that each batch takes a GET.
    cluster.wait_sealed()
    time.sleep(2)  # What was sealed leaves the leader's memory.
    if is_slow:
        cluster.bucket.set_faults(latency_ms={"p50": 1900, "p99": 2000})

    def replay(partition):
        def run(stop):
            connection, offset = wire.Connection(address), 0
            while not stop.is_set():
                for batch in wire.batches(connection.fetch("history", partition, offset, wait=500).records):
                    offset = batch.base + batch.count

        return run

    check_both_get_on(address, map(replay, range(replayers)))


# A few more extents of 1 MB than the default `cold.memory` has room for. They are zeros, and take little disk.
SIPPED_PARTITIONS = 560
HOARDING_WATCHED_FOR = 40


def test_one_slow_reader_does_not_keep_all_of_cold_memory(start_cluster):
    """One connection that sips at many sealed partitions must not stop everybody else's reads of history."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "theirs", SIPPED_PARTITIONS)
    wire.create_topic(address, "ours", 2)
    writer = wire.Connection(address)
    small, large = wire.batch(wire.record(b"a scan")), wire.batch(wire.record(bytes(1_000_000)))
    for partition in [("theirs", index) for index in range(SIPPED_PARTITIONS)] + [("ours", 0), ("ours", 1)]:
        writer.send_produce([(*partition, small), (*partition, large)])
        assert not any(result.error for result in writer.receive_produce())
    cluster.wait_sealed()
    time.sleep(2)  # What was sealed leaves the leader's memory.

    def seconds_to_read(partition):
        reader, began = wire.Connection(address), time.monotonic()
        while time.monotonic() - began < HOARDING_WATCHED_FOR:
            if reader.fetch("ours", partition, 0, wait=500).records:
                return time.monotonic() - began

    assert seconds_to_read(0) is not None, "the test itself has not worked"

    # It takes the small first batch of each extent, and asks for that again every two seconds.
    sipper, held, asked_at = wire.Connection(address), [], time.monotonic()

    def ask_again():
        nonlocal asked_at
        if time.monotonic() - asked_at > 2:
            sipper.fetch_many([("theirs", index, 0, 100) for index in held], wait=0)
            asked_at = time.monotonic()

    for index in range(SIPPED_PARTITIONS):
        if not sipper.fetch("theirs", index, 0, most=100, wait=3000).records:
            break
        held.append(index)
        ask_again()

    stop = threading.Event()

    def keep_asking():
        while not stop.wait(0.1):
            ask_again()

    thread = threading.Thread(target=keep_asking)
    thread.start()
    try:
        took = seconds_to_read(1)
    finally:
        stop.set()
        thread.join()
    print(f"it held {len(held)} extents; once it had gone, the read took {seconds_to_read(1)} s")
    assert took is not None, f"another consumer got nothing from the bucket in {HOARDING_WATCHED_FOR} s"


def test_a_few_sealed_records_wait_until_new_ones_make_up_min_bytes(start_cluster):
    """`fetch.min.bytes` holds a fetch back whether or not its first record is sealed."""
    cluster = start_cluster(settings={"seal.interval": "200ms"})
    topic = Topic(cluster, partitions=1)
    for _ in range(3):
        topic.write(1)
        cluster.wait_sealed()

    patient = {"fetch.min.bytes": 50_000, "fetch.wait.max.ms": 30_000}
    with topic.consumer(**patient) as consumer:
        consumer.assign([KafkaPythonPartition(topic.name, 0, 0)])
        assert consumer.poll(3) is None
        topic.write(100)
        assert [record.offset() for record in consumer.consume(50, 120)] == list(range(50))


TOPICS = int(os.environ.get("TOPICS", 40))
GROUPS = 200
SOUGHT_PARTITIONS = 100
RECORD_BYTES = 2000
COLD_MEMORY = int(os.environ.get("COLD_MIB", 32)) << 20


def write_history(topics, records, first_time):
    """In every partition, the record at offset N has the time `first_time + N`."""
    producer = topics[0].producer(**{"linger.ms": 50})
    for offset in range(records):
        for topic, partition in itertools.product(topics, range(SOUGHT_PARTITIONS)):
            value = value_of(offset * SOUGHT_PARTITIONS + partition, RECORD_BYTES)
            producer.produce(topic.name, value, partition=partition, timestamp=first_time + offset)
        while len(producer) > 20_000:
            producer.poll(0.01)
    assert producer.flush(240) == 0


def seek_together(topics, times):
    """For each time, what a consumer of its own found in all partitions, and how long that took."""
    everybody = threading.Barrier(len(times))

    def seek(consumer, topic, when):
        consumer.list_topics(topic.name, timeout=120)
        everybody.wait()
        started = time.monotonic()
        try:
            wanted = [KafkaPythonPartition(topic.name, p, when) for p in topic.partitions]
            found = {it.error or it.offset for it in consumer.offsets_for_times(wanted, 120)}
        except KafkaException as error:
            found = {error.args[0].name()}
        return found, time.monotonic() - started

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(times)) as threads:
        consumers = [stack.enter_context(topics[0].consumer()) for _ in times]
        return list(threads.map(seek, consumers, itertools.cycle(topics), times))


def test_200_groups_seek_at_once_in_a_history_ten_times_cold_memory(start_cluster):
    """A crowd that seeks by time is answered, though the history does not fit in memory.

    To time it at another size: COLD_MIB=256 TOPICS=1 scripts/test python -m pytest -s tests/history/test_cold_reads.py
    """
    settings = {"cold.memory": COLD_MEMORY, "seal.size": COLD_MEMORY, "seal.interval": "5s"}
    cluster = start_cluster(settings=settings | {"log.capacity": 16 * COLD_MEMORY})
    topics = [Topic(cluster, f"scans-{n}", SOUGHT_PARTITIONS) for n in range(TOPICS)]
    records = 10 * COLD_MEMORY // RECORD_BYTES // SOUGHT_PARTITIONS // TOPICS
    first_time = int(time.time() * 1000) - records
    write_history(topics, records, first_time)
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 50, "p99": 200})

    offsets = [group * records // GROUPS for group in range(GROUPS)]
    random.Random(0).shuffle(offsets)
    before = cluster.bucket.stats()
    answers = seek_together(topics, [first_time + offset for offset in offsets])
    fetched, gets = (cluster.bucket.stats()[key] - before[key] for key in ("get_bytes", "gets"))
    wrong = [found for offset, (found, _) in zip(offsets, answers) if found != {offset}]
    slowest = max(seconds for _, seconds in answers)
    print(f"seeks: {len(wrong)} failed, the last took {slowest:.1f} s, {gets} GETs, {fetched >> 20} MiB")
    assert not wrong
    assert fetched > COLD_MEMORY, "too little came from the bucket to tell"
