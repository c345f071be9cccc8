"""Compacted topics: every client reads each key's latest value, and what is erased leaves the bucket."""

import contextlib
import itertools
import random
import re
import shutil
import time
import uuid
import zlib
from urllib.request import urlopen

import pytest
import zstandard
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import SMALL_LOG, Cluster, wait_until
from observer import CODECS, Record, fetch
from stock import CLIENTS, each_client
from topic import PARTITIONS, Topic, check_read_once

QUICK = SMALL_LOG | {"seal.interval": "200ms", "tuning.chore_interval": "200ms", "backup.window": "0s"}
EAGER = {"cleanup.policy": "compact", "max.compaction.lag.ms": "1", "delete.retention.ms": "0"}
NOT_FOR_A_DAY = {"min.compaction.lag.ms": "86400000", "max.compaction.lag.ms": "86400000"}


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("weir"), settings=QUICK) as cluster:
        cluster.start().wait_in_sync()
        yield cluster
    shutil.rmtree(cluster.dir)


class Table:
    """Writes to a topic, and remembers what compaction must leave of it."""

    def __init__(self, topic):
        self.topic, self.written, self.clock = topic, [], itertools.count(topic.epoch, 10)
        self.last_tombstones = []

    def producer(self, **settings):
        return Producer({"bootstrap.servers": self.topic.bootstrap, "enable.idempotence": True, "linger.ms": 100, **settings})

    def send(self, producer, rows):
        """Each row is a partition, a key and a value."""
        answers, name = [], self.topic.name
        for partition, key, value in rows:
            row = Record(partition, None, key, value, name, next(self.clock))
            note = lambda error, message, row=row: answers.append(error or row._replace(offset=message.offset()))
            producer.produce(name, value, key, partition, note, timestamp=row.timestamp, headers={"origin": name})
        assert producer.flush(120) == 0 and all(isinstance(it, Record) for it in answers), answers
        return answers

    def write(self, rows, codec=None):
        self.written += self.send(self.producer(**{"compression.type": codec or "none"}), rows)

    def latest(self):
        return sorted({(it.partition, it.key): it for it in sorted(self.written)}.values())

    def live(self):
        return [it for it in self.latest() if it.value is not None or it in self.last_tombstones]

    def wait_to_hold(self, expected):
        wait_until(lambda: read_all(self.topic, "read_uncommitted") == expected, "compaction", every=0.3)

    def alter(self, settings):
        entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in settings.items()]
        resource = ConfigResource("topic", self.topic.name, incremental_configs=entries)
        self.topic.observer.admin.incremental_alter_configs([resource])[resource].result()


def updates(keys, partitions=range(PARTITIONS)):
    return [(partition, f"parcel {key}", f"{uuid.uuid4()} " * 4) for partition in partitions for key in keys]


def deletions(keys, partitions=range(PARTITIONS)):
    return [(partition, key, None) for partition, key, _ in updates(keys, partitions)]


def reader_of(topic, isolation, **more):
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": topic.group, "enable.auto.commit": False, "check.crcs": True}
    settings |= {"isolation.level": isolation, "enable.partition.eof": True, "auto.offset.reset": "error", "fetch.wait.max.ms": 50}
    reader = Consumer(settings | more)
    reader.assign([TopicPartition(topic.name, index, OFFSET_BEGINNING) for index in range(PARTITIONS)])
    return contextlib.closing(reader)


def as_record(message):
    text = (it and it.decode() for it in (message.key(), message.value(), dict(message.headers())["origin"]))
    return Record(message.partition(), message.offset(), *text, message.timestamp()[1])


def read_all(topic, isolation):
    records, unfinished = [], set(range(PARTITIONS))
    with reader_of(topic, isolation) as reader:
        while unfinished:
            message = reader.poll(120)
            if message.error():
                assert message.error().code() == KafkaError._PARTITION_EOF
                unfinished.discard(message.partition())
            else:
                records.append(as_record(message))
    return sorted(records)


def thinned_table(topic, codecs):
    """It has gaps between and within batches of each codec, and at its start. Its last partition has only its last record."""
    table = Table(topic.create(**EAGER))
    for number, codec in enumerate(codecs):
        table.write(updates(range(100 * number, 100 * number + 60)), codec)
    every = [key for key in range(100 * len(codecs)) if key % 100 < 60]
    table.write(updates(every[::3]))
    table.write(deletions(every[1::5]) + deletions(every, [PARTITIONS - 1]))
    table.write(updates(["last"]))
    table.wait_to_hold(table.live())
    return table


# --- Every client


@each_client()
def test_a_client_reads_sparse_batches_and_goes_on_into_the_tail(absent_topic, client):
    table = thinned_table(absent_topic, [None, *client.codecs])
    table.alter(NOT_FOR_A_DAY)
    # The group had stopped at a record that is now gone from the middle of a batch.
    with reader_of(absent_topic, "read_committed") as reader:
        reader.commit(offsets=[TopicPartition(absent_topic.name, 0, 30)], asynchronous=False)
    unread = lambda: [it for it in table.live() if it[:2] > (0, 30)]
    consumer = absent_topic.start(client, "consume")
    check_read_once(unread(), consumer)
    table.write(updates(["new"]))
    check_read_once(unread(), consumer)
    check_read_once(table.live(), absent_topic.start(client, "consume", group=f"late-{absent_topic.group}"))


@each_client()
def test_a_client_seeks_to_the_time_of_a_record_that_was_compacted_away(absent_topic, client):
    table = thinned_table(absent_topic, ["gzip"])
    (gone,) = [it for it in table.written if it[:2] == (1, 30)]
    later = [it for it in table.live() if it.partition == 1 and it.offset > gone.offset]
    assert gone not in table.live()
    check_read_once(later, absent_topic.start(client, "seek", partition=1, timestamp=gone.timestamp))


def test_kafka_go_stays_at_the_end_of_a_compacted_partition(absent_topic):
    """It would go back to offset 1 if a fetch got only an empty batch before its wait of 10 s is over."""
    table = thinned_table(absent_topic, [None])
    consumer = absent_topic.start(next(it for it in CLIENTS if it.name == "kafka-go"), "consume")
    check_read_once(table.live(), consumer)
    time.sleep(11)
    table.write(updates(["new"]))
    check_read_once(table.live(), consumer)


def test_compacted_batches_keep_their_codecs(absent_topic):
    thinned_table(absent_topic, CODECS)
    leader, codecs, offset, end = absent_topic.observer.leaders(absent_topic.name)[0], {}, 0, 1
    while offset < end:
        end, batches = fetch(leader, absent_topic.name, 0, offset)
        while (batch := batches.next_batch()) is not None:
            codecs |= {record.offset // 60: CODECS[batch.compression_type] for record in batch}
            offset = batch.next_offset
    assert [codecs[number] for number in range(len(CODECS))] == CODECS


def test_each_batch_has_a_record_and_no_fetch_is_withheld(absent_topic, shared_cluster):
    """kafka-python 2.0 crashes at an empty batch."""
    thinned_table(absent_topic, [None])
    for partition, leader in absent_topic.observer.leaders(absent_topic.name).items():
        end, _ = fetch(leader, absent_topic.name, partition, 0)
        for offset in range(end):
            batches = fetch(leader, absent_topic.name, partition, offset)[1]
            assert max(record.offset for record in batches.next_batch()) >= offset
    for broker in shared_cluster.brokers:
        assert "\nweir_fetch_mismatches_total 0\n" in urlopen(f"{broker.admin}/metrics").read().decode()


@pytest.mark.parametrize("ending", ["commit", "abort", "tombstone"])
def test_a_readers_position_reaches_the_end_whatever_ends_the_partition(absent_topic, ending):
    """Quix Streams, goka and Faust wait for that before they write anything."""
    table = Table(absent_topic.create(**EAGER))
    table.write(updates([1, 1, 2], [0]))
    if ending == "tombstone":
        table.write(deletions([1, 2], [0]))
        table.last_tombstones = table.written[-1:]
    else:
        producer = table.producer(**{"transactional.id": absent_topic.name})
        producer.init_transactions()
        producer.begin_transaction()
        table.written += table.send(producer, updates([2], [0])) * (ending == "commit")
        getattr(producer, f"{ending}_transaction")()
    table.wait_to_hold(table.live())
    partition = TopicPartition(absent_topic.name, 0)
    for isolation in ["read_committed", "read_uncommitted"]:
        with reader_of(absent_topic, isolation, **{"enable.partition.eof": False}) as reader:
            assert reader.get_watermark_offsets(partition, 120) == (0, 5)
            wait_until(lambda: (reader.consume(10, 0.1), reader.position([partition])[0].offset)[1] == 5, "the end")


def test_a_topic_that_is_created_again_is_compacted_and_read_from_its_own_start(absent_topic):
    for _ in range(2):
        table = Table(absent_topic.create(**EAGER))
        table.write(updates([1, 2, 1]))
        table.wait_to_hold(table.latest())
        absent_topic.observer.admin.delete_topics([absent_topic.name])[absent_topic.name].result()
    assert table.written[0].offset == 4, "it begins one above the old end"


# --- Transactions, and readers that compaction overtakes


def test_slow_readers_end_with_every_committed_value_while_a_transactional_topic_is_compacted(absent_topic):
    table, chance = Table(absent_topic.create(**EAGER | {"delete.retention.ms": "86400000"})), random.Random(1)
    producers = [table.producer(**{"transactional.id": f"{absent_topic.name}-{it}", "compression.type": it}) for it in ["none", "lz4"]]
    sips = {"queued.min.messages": 1, "max.partition.fetch.bytes": 2000, "fetch.queue.backoff.ms": 10}
    for producer in producers:
        producer.init_transactions()

    def take(reader, count):
        messages = reader.consume(count, 0.1)
        assert all(it.error().code() == KafkaError._PARTITION_EOF for it in messages if it.error())
        read[reader] += [as_record(it) for it in messages if not it.error()]
        return set(read[reader])

    with contextlib.ExitStack() as stack:
        read = {}
        for turn in range(30):
            for producer in producers:
                producer.begin_transaction()
            sent = [table.send(it, updates(chance.sample(range(200), 20)) + deletions(chance.sample(range(200), 3))) for it in producers]
            for producer, records in zip(producers, sent, strict=True):
                if chance.random() < 0.6:
                    producer.commit_transaction()
                    table.written += records
                else:
                    producer.abort_transaction()
            if turn % 10 == 0:
                read[stack.enter_context(reader_of(absent_topic, "read_committed", **sips))] = []
            for reader in read:
                take(reader, 40)
        for reader in read:
            wait_until(lambda: take(reader, 500) >= set(table.latest()), "every latest value", every=0)
            assert set(read[reader]) <= set(table.written), "an aborted record was read"
            assert sorted(read[reader], key=lambda it: it.partition) == sorted(set(read[reader])), "out of order, or twice"
    table.wait_to_hold(table.latest())


def test_a_group_that_lags_reads_every_update(absent_topic, shared_cluster):
    table = Table(absent_topic.create(**{"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"}))
    with reader_of(absent_topic, "read_committed") as reader:
        reader.commit(offsets=[TopicPartition(absent_topic.name, 0, 0)], asynchronous=False)
        shared_cluster.wait_sealed()
        # No group has an offset in the other partition, which shows when compaction has been by.
        table.write(updates([1, 1, 1], [0, 1]))
        table.wait_to_hold([it for it in sorted(table.written) if it.partition == 0 or it in table.latest()])
        reader.commit(offsets=[TopicPartition(absent_topic.name, 0, 3)], asynchronous=False)
    table.wait_to_hold(table.latest())


def test_a_value_stays_while_the_one_that_supersedes_it_is_behind_an_open_transaction(absent_topic):
    table = Table(absent_topic.create(**EAGER))
    table.write(updates([1], [0]))
    producer = table.producer(**{"transactional.id": absent_topic.name, "transaction.timeout.ms": 600_000})
    producer.init_transactions()
    producer.begin_transaction()
    table.send(producer, updates([1], [0]))
    # The other partition shows when compaction has been by.
    table.write(updates([1, 1], [0, 1]))
    expected = [table.written[0], table.latest()[-1]]
    wait_until(lambda: read_all(absent_topic, "read_committed") == expected, "compaction")
    producer.abort_transaction()
    table.wait_to_hold(table.latest())


# --- The settings


def test_no_record_is_compacted_before_its_minimum_lag(absent_topic):
    table = Table(absent_topic.create(**EAGER | {"min.compaction.lag.ms": "1800000", "max.compaction.lag.ms": "1800000"}))
    table.write(updates([1, 1]))
    table.wait_to_hold(table.latest())
    old, before = table.latest(), len(table.written)
    earlier, table.clock = table.clock, itertools.count(int(time.time() * 1000))
    table.write(updates([2, 2], [0]))
    young, table.clock = table.written[before:], earlier
    table.write(updates([2, 2], [1]))
    table.wait_to_hold(sorted(old + young + table.written[-1:]))


def test_retention_takes_compacted_records_from_a_topic_that_also_deletes(absent_topic):
    table = Table(absent_topic.create(**EAGER | {"cleanup.policy": "compact,delete"}))
    table.write(updates([1, 2, 1]))
    table.wait_to_hold(table.latest())
    table.alter({"retention.ms": "60000"})
    with reader_of(absent_topic, "read_uncommitted") as reader:
        bounds = lambda index: reader.get_watermark_offsets(TopicPartition(absent_topic.name, index), 120)
        wait_until(lambda: {bounds(it) for it in range(PARTITIONS)} == {(3, 3)}, "retention")


# --- Erasure


def unpacked(data):
    """The bytes, and all that any zstd frame or gzip member within them inflates to, at any depth."""
    yield data
    inflaters = {b"\x28\xb5\x2f\xfd": lambda: zstandard.ZstdDecompressor().decompressobj(), b"\x1f\x8b\x08": lambda: zlib.decompressobj(31)}
    for magic, inflater in inflaters.items():
        for found in re.finditer(re.escape(magic), data):
            with contextlib.suppress(zstandard.ZstdError, zlib.error):
                yield from unpacked(inflater().decompress(data[found.start() :]))


def found_in_bucket(cluster, pattern):
    """`None` if an object went during the search, since its contents may have moved to one that was not listed."""
    try:
        objects = [file.read_bytes() for file in cluster.bucket.files("*")]
    except FileNotFoundError:
        return None
    return {found.decode() for data in objects for part in unpacked(data) for found in re.findall(pattern, part)}


@pytest.mark.weir_only
def test_no_object_keeps_a_superseded_deleted_or_aborted_value_beside_topics_that_keep_everything(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    search = lambda: found_in_bucket(cluster, rb"<[a-z]+ in (?:None|gzip|zstd)>")
    codecs = [None, "gzip", "zstd"]
    marks = lambda *words: {f"<{word} in {codec}>" for word in words for codec in codecs}
    table = Table(Topic(cluster.bootstrap).create(**EAGER | NOT_FOR_A_DAY))
    neighbours = [Table(Topic(cluster.bootstrap).create(**it)) for it in ({"retention.ms": "-1"}, EAGER | NOT_FOR_A_DAY)]
    for codec in codecs:
        mark = lambda word: f"<{word} in {codec}>"
        for neighbour in neighbours:
            neighbour.write([(0, "other", mark("neighbour") * 20)], codec)
        rows = {f"a {codec}": "superseded", mark("key"): "deleted", f"b {codec}": "kept"}
        table.write([(0, key, mark(word) * 20) for key, word in rows.items()] + [(1, f"c {codec}", mark("idle") * 20)], codec)
        producer = table.producer(**{"transactional.id": "clerk", "compression.type": codec or "none"})
        producer.init_transactions()
        producer.begin_transaction()
        table.send(producer, [(0, "d", mark("aborted") * 20)])
        producer.abort_transaction()
    staying = marks("neighbour", "kept", "idle")
    wait_until(lambda: search() == staying | marks("superseded", "key", "deleted", "aborted"), "the search to find everything")

    # They go into a compacted prefix first, so that this too must be erased.
    table.alter(EAGER | {"min.compaction.lag.ms": "0"})
    table.wait_to_hold(table.live())
    table.write([row for codec in codecs for row in [(0, f"a {codec}", "newer"), (0, f"<key in {codec}>", None)]])
    wait_until(lambda: search() == staying | {"<key in zstd>"}, "all but the last tombstone's key to leave the bucket")
    table.write(updates([1], [0]))
    wait_until(lambda: search() == staying, "the erased values to leave the bucket")
    assert read_all(table.topic, "read_uncommitted") == table.live()
    assert all(read_all(it.topic, "read_uncommitted") == it.written for it in neighbours)
    cluster.verify()
