"""Reads of sealed history.

Replay takes only the memory that it is given, and shares it.
"""

import contextlib
import itertools
import os
import random
import re
import selectors
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

import pytest
from confluent_kafka import KafkaException
from confluent_kafka import TopicPartition as KafkaPythonPartition
from kafka import KafkaConsumer, TopicPartition

from cluster import SMALL_LOG, http, wait_until, weir
from kits import record_requests as wire
from raw_kafka import RETRIABLE, crc32c
from traffic import MB, Topic, value_of

NOISE = random.Random(0).randbytes(1 << 20)

# The replays are measured in batches and never in seconds, so a slow machine only makes them take longer.
REPLAYED_TOPICS = [f"replayed-{n}" for n in range(40)]
REPLAYED_PARTITIONS = list(itertools.product(REPLAYED_TOPICS, range(2)))
REPLAYS = 200
BATCH_BYTES = 4000
HISTORY_BATCHES = 1000
REPLAYED_BATCHES = 600
HANG_S = 120
CHECKSUM = slice(17, 21)


def write_a_round(connection):
    """One batch for each partition. One that is sent again may be stored twice.

    Returns each batch's checksum, by its topic, partition and acknowledged offset.
    """
    parts = []
    for topic, index in REPLAYED_PARTITIONS:
        start = random.randrange(len(NOISE) - BATCH_BYTES)
        value = NOISE[start : start + BATCH_BYTES] + f"{topic}/{index}".encode()
        parts.append((topic, index, wire.batch(wire.record(value))))

    def acknowledgements():
        connection.send_produce(parts)
        results = connection.receive_produce()
        errors = {result.error for result in results} - {0}
        assert errors <= RETRIABLE
        return not errors and results

    results = wait_until(acknowledgements, "a round of batches to be taken")
    return {(topic, index, result.base): data[CHECKSUM] for (topic, index, data), result in zip(parts, results, strict=True)}


def assert_are_stored(cluster, acknowledged):
    connection, stored = wire.Connection(cluster.brokers[0].kafka), {}

    def read_from(topic, index, offset):
        batches = wire.batches(connection.fetch(topic, index, offset).records)
        stored.update({(topic, index, batch.base): batch.data[CHECKSUM] for batch in batches})
        return stored.get((topic, index, offset))

    for place, checksum in sorted(acknowledged.items()):
        assert (stored.get(place) or wait_until(lambda: read_from(*place), f"the batch at {place}")) == checksum, place


def start_with_history_in_a_slow_bucket(start_cluster, memory):
    settings = {"log.capacity": "256MiB", "seal.size": "8MiB", "seal.interval": "2s"}
    cluster = start_cluster(brokers=1, settings=settings | {"cold.memory": memory})
    for topic in REPLAYED_TOPICS:
        wire.create_topic(cluster.brokers[0].kafka, topic, 2)
    connection = wire.Connection(cluster.brokers[0].kafka)
    for _ in range(HISTORY_BATCHES):
        write_a_round(connection)
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 100})
    return cluster


class Replay:
    """Reads as much of a topic as every other does, from a place of its own, as fast as it is served."""

    def __init__(self, address, number):
        self.connection, self.topic = wire.Connection(address), REPLAYED_TOPICS[number % len(REPLAYED_TOPICS)]
        self.start = (HISTORY_BATCHES - REPLAYED_BATCHES) * number // REPLAYS
        self.counts = [0, 0]

    def fileno(self):
        return self.connection.socket.fileno()

    def ask(self):
        """Returns whether it still wants anything."""
        unfinished = [(index, count) for index, count in enumerate(self.counts) if count < REPLAYED_BATCHES]
        if parts := [(self.topic, index, self.start + count, 1 << 20) for index, count in unfinished]:
            self.connection.send_fetch(parts, wait=500)
        return bool(parts)

    def take_answer(self):
        error, _, parts = self.connection.receive_fetch()
        assert not error
        for (topic, index), part in parts.items():
            assert not part.error or part.error in RETRIABLE
            for batch in itertools.islice(wire.batches(part.records), REPLAYED_BATCHES - self.counts[index]):
                assert batch.base == self.start + self.counts[index]
                assert batch.data.endswith(f"{topic}/{index}\0".encode())
                assert crc32c(batch.data[21:]) == int.from_bytes(batch.data[CHECKSUM], "big")
                self.counts[index] += 1


def replay_and_check_shares(cluster, allowed):
    """Runs every replay to its end. Once they are half done on average, none may be under a quarter of the mean.

    One thread reads for all, in the order of the answers, so that the machine cannot favour one of them.
    """
    replays = [Replay(cluster.brokers[0].kafka, number) for number in range(REPLAYS)]
    downloaded_before = cluster.bucket.stats()["get_bytes"]
    mean, advanced_at, lowest = 0, time.monotonic(), 1
    with selectors.DefaultSelector() as waiting:
        for replay in replays:
            replay.ask()
            waiting.register(replay, selectors.EVENT_READ)
        while waiting.get_map():
            for key, _ in waiting.select(1):
                key.fileobj.take_answer()
                if not key.fileobj.ask():
                    waiting.unregister(key.fileobj)
            done = [count / REPLAYED_BATCHES for replay in replays for count in replay.counts]
            if fmean(done) > mean:
                mean, advanced_at = fmean(done), time.monotonic()
            assert time.monotonic() - advanced_at < HANG_S, "no replay gets anything"
            if mean >= 0.5:
                lowest = min(lowest, min(done) / mean)
                assert lowest > 1 / 4, f"a partition's replay is {min(done):.0%} done, and the mean is {mean:.0%}"
    downloaded = cluster.bucket.stats()["get_bytes"] - downloaded_before
    print(f"the slowest had {lowest:.2f} of the mean, and {downloaded // MB} MB came from the bucket")
    assert downloaded > 2 * allowed, "too little came from the bucket to tell"


# 128 MB is the least that has room for all that the allocator keeps. With 32 the groups must queue.
@pytest.mark.parametrize(("memory", "allowed"), [(32 * MB, 67 * MB), (128 * MB, 128 * MB)])
@pytest.mark.flood
def test_200_groups_replay_within_cold_memory_and_none_is_starved(start_cluster, memory, allowed):
    cluster = start_with_history_in_a_slow_bucket(start_cluster, memory)
    (broker,) = cluster.brokers
    # A new process has nothing left over from the producers that the replay could use unseen.
    broker.kill()
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: "serving Kafka clients" in broker.log.read_text(), "its port, which may open after its status")
    before_the_replay = broker.peak_memory()
    replay_and_check_shares(cluster, allowed)
    grown = broker.peak_memory() - before_the_replay
    print(f"the broker grew by {grown // MB} MB")
    assert grown < allowed


@pytest.mark.flood
def test_200_groups_replay_beside_the_producers_and_none_is_starved(start_cluster):
    cluster = start_with_history_in_a_slow_bucket(start_cluster, 32 * MB)
    (broker,) = cluster.brokers
    stop, held, acknowledged = threading.Event(), [], {}

    def produce():
        connection, due = wire.Connection(broker.kafka), time.monotonic()
        while not stop.wait(due - time.monotonic()):
            acknowledged.update(write_a_round(connection))
            due += len(REPLAYED_PARTITIONS) * BATCH_BYTES / (16 * MB)

    def watch_memory():
        while not stop.wait(0.2):
            metrics = http(f"{broker.admin}/metrics", timeout=HANG_S)
            held.append(float(re.search("^weir_cold_memory_bytes (.*)$", metrics, re.MULTILINE)[1]))

    with ThreadPoolExecutor() as threads:
        jobs = [threads.submit(produce), threads.submit(watch_memory)]
        try:
            replay_and_check_shares(cluster, 67 * MB)
        finally:
            stop.set()
    [job.result() for job in jobs]
    assert 0 < max(held) <= 32 * MB
    assert acknowledged
    cluster.bucket.set_faults()
    assert_are_stored(cluster, acknowledged)


def test_the_status_names_a_replay_that_cold_memory_starves(start_cluster):
    cluster = start_cluster(brokers=1, settings={"cold.memory": "16MiB", "seal.interval": "200ms"})
    address, partitions = cluster.brokers[0].kafka, [("wide", index) for index in range(500)]
    wire.create_topic(address, "wide", len(partitions))
    write(wire.Connection(address), partitions, 20_000)
    cluster.wait_sealed()
    cluster.brokers[0].kill()
    cluster.brokers[0].restart()
    cluster.wait_in_sync()
    cluster.brokers[0].let_its_port_open()
    cluster.bucket.set_faults(latency_ms={"p50": 2000, "p99": 2000})

    def replay(stop):
        connection = wire.Connection(address)
        while not stop.wait(0.1):
            connection.send_fetch([(*partition, 0, 1 << 20) for partition in partitions], wait=500)
            connection.receive_fetch()

    with running(*[replay] * 8):
        cluster.wait_for_trouble("replays are starved.*raise cold.memory")
    wait_until(lambda: "starved" not in str(cluster.status()), "the status to clear")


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
@pytest.mark.flood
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


@pytest.mark.flood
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


# --- A search by time finds no record that has no timestamp, as in Kafka.


@pytest.mark.parametrize("is_sealed", [False, True], ids=["log", "bucket"])
def test_a_search_by_time_passes_over_records_that_have_no_timestamp(start_cluster, is_sealed):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "1s" if is_sealed else "10min"})
    wire.create_topic(cluster.bootstrap, "scans")
    date = int(time.time() * 1000) - 60_000
    with wire.Connection(cluster.brokers[0].kafka) as connection:

        def answer(ask, argument):
            return wait_until(lambda: not (it := ask("scans", 0, argument)).error and it, "an answer without an error")

        *_, dated = [answer(connection.produce, wire.batch(wire.record(b"scan"), first=it)).base for it in (-1, -1, -1, date)]
        if is_sealed:
            cluster.wait_sealed()
        newest, earliest = -3, -2
        assert [answer(connection.list_offset, it).offset for it in (0, date, date + 1, newest, earliest)] == [dated, dated, -1, dated, 0]


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("unsound", [-1, 1000])
def test_trim_and_advance_take_a_record_with_no_sound_date_to_be_as_old_as_its_arrival(start_cluster, is_sealed, unsound):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "1s" if is_sealed else "10min"})
    wire.create_topic(cluster.bootstrap, "scans")
    now, at = int(time.time() * 1000), f"--bootstrap={cluster.bootstrap}"
    with wire.Connection(cluster.brokers[0].kafka) as connection:
        for date in now - 7_200_000, unsound, now - 7_200_000, now:
            batch = wire.batch(wire.record(b"scan"), first=date)
            wait_until(lambda it=batch: not connection.produce("scans", 0, it).error, "an acknowledgement")
    if is_sealed:
        cluster.wait_sealed()

    weir("group", "advance", "billing", "--topic=scans", "--to=1h", at)
    assert len(weir("consume", "scans", "--group=billing", at).split()) == 3
    weir("topic", "trim", "scans", "--before=1h", at)
    assert len(weir("consume", "scans", at).split()) == 3
    weir("topic", "trim", "scans", "--before=2100-01-01", at)
    assert weir("consume", "scans", at) == ""


# --- A search that takes longer than a request may keeps its progress.

FAILS_ITS_CALLER = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="every call has failed"),
    reason="a request ends after 15 s, and librdkafka does not ask a single broker again",
)


@pytest.mark.parametrize(
    ("client", "calls", "brokers"),
    [("kafka-python", 1, 1), ("librdkafka", 5, 1), ("librdkafka", 1, 3), pytest.param("librdkafka", 1, 1, marks=FAILS_ITS_CALLER)],
)
def test_a_search_by_time_outlasts_a_request_over_a_slow_bucket(start_cluster, client, calls, brokers):
    """No two of the 480 extents adjoin, and so little memory allows 48 GETs at once. So it takes 20 s."""
    cluster = start_cluster(brokers=brokers, shards=1, settings={"cold.memory": "32MiB", "seal.interval": "1s"})
    topic, date = Topic(cluster, partitions=960), int(time.time() * 1000)
    producer = topic.producer()
    for offset, partition in itertools.product(range(2), topic.partitions):
        producer.produce(topic.name, b"a scan", partition=partition, timestamp=date + offset)
    assert producer.flush(120) == 0
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 2000, "p99": 2000})

    sought, started, found = range(0, 960, 2), time.monotonic(), []
    if client == "librdkafka":
        with topic.consumer() as consumer:
            while calls and not found:
                terms = lambda: wait_until(lambda: cluster.status()["shards"][0]["term"], "a term")
                term = terms()
                try:
                    found = consumer.offsets_for_times([KafkaPythonPartition(topic.name, it, date + 1) for it in sought], 120)
                except KafkaException:
                    # A change of leader fails the call too, as it does on Kafka.
                    cluster.wait_in_sync()
                    calls -= terms() == term
    else:
        with contextlib.closing(KafkaConsumer(bootstrap_servers=cluster.bootstrap, request_timeout_ms=120_000)) as other:
            found = other.offsets_for_times({TopicPartition(topic.name, it): date + 1 for it in sought}).values()
    assert found, "every call has failed"
    assert [it.offset for it in found] == [1] * len(sought)
    assert time.monotonic() - started > 15, "it was too quick to tell"


def bytes_written_by(broker, kind):
    """Of its threads of that kind, with their nice values above the process's."""
    threads = [it for it in Path(f"/proc/{broker.pid}/task").iterdir() if (it / "comm").read_text().startswith(kind)]
    nicer = {os.getpriority(os.PRIO_PROCESS, int(it.name)) - os.getpriority(os.PRIO_PROCESS, broker.pid) for it in threads}
    return sum(int(re.search(r"wchar: (\d+)", (it / "io").read_text())[1]) for it in threads), nicer


def test_a_consumer_is_served_at_the_lowest_priority_only_while_it_replays(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.size": "4MiB", "seal.interval": "1h"})
    broker, size = cluster.brokers[0], 500_000
    wire.create_topic(broker.kafka, "scans", 1)

    def write(connection):
        connection.send_produce([("scans", 0, wire.batch(wire.record(NOISE[:size])))])
        return (result := connection.receive_produce()[0]).error == 0 and [result.base]

    def read(connection, offset):
        fetch = lambda: list(wire.batches(connection.fetch("scans", 0, offset).records))
        found = wait_until(fetch, f"offset {offset}")
        assert [it.base for it in found] == list(range(offset, offset + len(found)))
        return offset + len(found)

    producer = wire.Connection(broker.kafka)
    for _ in range(40):
        wait_until(lambda: write(producer), "an acknowledgement")
    broker.kill()
    broker.restart()
    cluster.wait_in_sync()
    cluster.wait_sealed()

    producer, consumer, offset = wire.Connection(broker.kafka), wire.Connection(broker.kafka), 0
    while offset < 40:
        offset = read(consumer, offset)
    replayed, nicer = bytes_written_by(broker, "replayers-")
    assert replayed > 30 * size and nicer == {10}

    for _ in range(5):
        read(consumer, *wait_until(lambda: write(producer), "an acknowledgement"))
    assert bytes_written_by(broker, "replayers-")[0] < replayed + 2 * size

    # One that has caught up and found nothing gets even its first new record at the usual priority.
    offset = 0
    while offset < 30:
        offset = read(consumer, offset)
    assert not consumer.fetch("scans", 0, 45).records
    assert (again := bytes_written_by(broker, "replayers-")[0]) > replayed + 20 * size
    read(consumer, *wait_until(lambda: write(producer), "an acknowledgement"))
    assert bytes_written_by(broker, "replayers-")[0] < again + size
