"""Writers of a compacted topic, and readers that rebuild its table from the start, as Kafka Streams does."""

import contextlib
import hashlib
import itertools
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

from chaos.history import Recorder
from chaos.load import create_topic
from chaos.plan import TOMBSTONE_SECONDS
from chaos.probe import Router
from chaos.stock import QUIET

TOPIC, PARTITIONS = "whereabouts", 5
SETTINGS = {"cleanup.policy": "compact", "max.compaction.lag.ms": "3000", "delete.retention.ms": str(1000 * TOMBSTONE_SECONDS)}
# The first partition's prefix has several extents. The others are small enough to share an object.
KEYS = [3000, 40, 40, 40, 40]
# Each writer's codec, and whether it uses transactions.
WRITERS = {"none": False, "lz4": False, "zstd": True}
TIMEOUT_SECONDS, SWEEP_SECONDS = 10, 80


def clients(target: Any, recorder: Recorder, stop: threading.Event, retention_seconds: int = 0) -> list[Callable[[], None]]:
    settings = dict(SETTINGS)
    if retention_seconds:
        settings |= {"cleanup.policy": "compact,delete", "retention.ms": str(1000 * retention_seconds)}
        recorder.record("rows_expire", seconds=retention_seconds)
    with Router(target, recorder, "setup") as router:
        create_topic(router, TOPIC, PARTITIONS, settings)
    have_stopped = threading.Barrier(len(WRITERS) + 1)
    writers = [partial(write, target, recorder, stop, codec, have_stopped) for codec in WRITERS]
    return [*writers, partial(read, target, recorder, stop, have_stopped)]


def value_of(key: str, row: str) -> bytes | None:
    return None if row.endswith("-tombstone") else hashlib.sha256(f"{key} {row}".encode()).digest() * 30


def write(target: Any, recorder: Recorder, stop: threading.Event, codec: str, have_stopped: threading.Barrier) -> None:
    settings = {**target.settings, **QUIET, "compression.type": codec, "enable.idempotence": True}
    if transacts := WRITERS[codec]:
        settings |= {"transactional.id": "tracker", "transaction.timeout.ms": 1000 * TIMEOUT_SECONDS}
    numbers = itertools.count()

    def write_some(producer: Producer) -> None:
        began, outcome = recorder.now(), "aborted" if transacts else "unknown"
        rows: dict[str, list[Any]] = {}

        def delivered(row: str, error: Any, message: Any) -> None:
            rows[row][1] = None if error else message.offset()

        try:
            if transacts:
                producer.begin_transaction()
            for partition in random.choices(range(PARTITIONS), [8, 1, 1, 1, 1], k=20):
                # Only even keys are ever deleted, so no tombstone can excuse the loss of the others.
                number = random.randrange(KEYS[partition])
                key, row = f"{partition}/{number}", f"{codec}-{next(numbers)}" + "-tombstone" * (number % 2 == 0 and random.random() < 0.3)
                rows[row] = [key, None]
                producer.produce(TOPIC, value_of(key, row), key, partition, headers={"row": row}, on_delivery=partial(delivered, row))
            producer.flush(TIMEOUT_SECONDS)
            if transacts and random.random() < 0.3:
                return producer.abort_transaction(TIMEOUT_SECONDS)
            outcome = "unknown"
            if transacts:
                producer.commit_transaction(TIMEOUT_SECONDS)
            outcome = "committed"
        finally:
            recorder.record("rows", began, rows=rows, outcome=outcome)

    try:
        while not stop.is_set():
            with contextlib.suppress(KafkaException):
                producer = Producer(settings)
                if transacts:
                    producer.init_transactions(TIMEOUT_SECONDS)
                while not stop.wait(0.05):
                    write_some(producer)
    finally:
        have_stopped.wait()


def read(target: Any, recorder: Recorder, stop: threading.Event, have_stopped: threading.Barrier) -> None:
    while not stop.wait(0.3):
        rebuild(target, recorder, "restorer", seconds=20)
    have_stopped.wait()
    began, deadline, is_clean = recorder.now(), time.monotonic() + SWEEP_SECONDS, False
    while not is_clean and time.monotonic() < deadline:
        time.sleep(2)
        is_clean = rebuild(target, recorder, "restorer", seconds=20)
    recorder.record("tables_settled", began, is_clean=is_clean)


def sweep(target: Any, recorder: Recorder, name: str) -> None:
    began = recorder.now()
    recorder.record("tables_settled", began, is_clean=rebuild(target, recorder, name, SWEEP_SECONDS))


def rebuild(target: Any, recorder: Recorder, name: str, seconds: float) -> bool:
    """Records the table, if it gets to every partition's end. Returns whether it read only live values, and partitions' last records."""
    began, deadline, unfinished, count = recorder.now(), time.monotonic() + seconds, set(range(PARTITIONS)), 0
    table: dict[str, tuple[int, str]] = {}
    ends: dict[int, int] = {}
    transactional, wrong, last = [], [], dict.fromkeys(unfinished, -1)
    settings = {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True, "check.crcs": True}
    # Retention can overtake a reader.
    settings["auto.offset.reset"] = "earliest"
    limits = {"max.partition.fetch.bytes": random.choice([20_000, 1 << 20]), "fetch.wait.max.ms": 20}
    with contextlib.closing(Consumer({**target.settings, **QUIET, **settings, **limits})) as consumer:
        consumer.assign([TopicPartition(TOPIC, index, OFFSET_BEGINNING) for index in unfinished])
        while unfinished and time.monotonic() < deadline:
            messages: list[Any] = consumer.consume(1000, 0.1)
            for message in messages:
                if (error := message.error()) and error.code() == KafkaError._PARTITION_EOF:
                    # An open transaction stops it short of the end, and librdkafka calls that the end too.
                    _, high = consumer.get_watermark_offsets(TopicPartition(TOPIC, message.partition()), cached=True)
                    if message.offset() >= ends.setdefault(message.partition(), high):
                        unfinished.discard(message.partition())
                elif error:
                    recorder.record("client_failed", client=name, why=str(error))
                else:
                    key, row, offset = message.key().decode(), message.headers()[0][1].decode(), message.offset()
                    if message.value() != value_of(key, row) or offset <= last[message.partition()]:
                        wrong.append(row)
                    if WRITERS[row.split("-")[0]]:
                        transactional.append(row)
                    table[key], last[message.partition()], count = (offset, row), offset, count + 1
    recorder.record("table", began, client=name, table=table, transactional=transactional, wrong=wrong, is_whole=not unfinished)
    stays = (not row.endswith("-tombstone") or offset == last[int(key.split("/")[0])] for key, (offset, row) in table.items())
    return not unfinished and count == sum(stays)
