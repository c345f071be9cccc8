"""An exactly-once copy of the topic of `transactions.py`, which commits its offsets in its transactions."""

import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

from chaos.history import Recorder
from chaos.load import create_topic
from chaos.probe import Router
from chaos.stock import QUIET
from chaos.transactions import PARTITIONS, SWEEP_SECONDS, TIMEOUT_SECONDS, TOPIC

COPY, GROUP = "receipts", "clerks"


def clients(target: Any, recorder: Recorder, stop: threading.Event) -> list[Callable[[], None]]:
    with Router(target, recorder, "setup") as router:
        for topic in TOPIC, COPY:
            create_topic(router, topic, PARTITIONS)
    return [partial(supervise, target, recorder, stop)]


def supervise(target: Any, recorder: Recorder, stop: threading.Event) -> None:
    """Each copier is fenced by the next, wherever it has got to. Each is a process, since librdkafka can hang or crash in it."""
    with contextlib.ExitStack() as copiers:
        while not stop.is_set():
            command = [sys.executable, "-m", __name__, json.dumps(target.settings)]
            copier = copiers.enter_context(subprocess.Popen(command, cwd=Path(__file__).parent.parent))
            copiers.callback(copier.kill)
            with contextlib.suppress(subprocess.TimeoutExpired):
                recorder.record("copier_ended", status=copier.wait(random.uniform(3, 15)))
    began, deadline = recorder.now(), time.monotonic() + SWEEP_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(KafkaException), contextlib.closing(consumer_of(target)) as consumer:
            fence(target)
            offsets = [it.offset for it in committed(consumer)]
            originals, copies = (read(target, topic, deadline) for topic in (TOPIC, COPY))
            recorder.record("copied", began, offsets=offsets, originals=originals, copies=copies)
            return
    recorder.record("client_failed", why="the copier's offsets could not be read")


def consumer_of(target: Any) -> Consumer:
    settings = {"group.id": GROUP, "enable.auto.commit": False, "enable.partition.eof": True, "isolation.level": "read_committed"}
    return Consumer({**target.settings, **QUIET, **settings})


def fence(target: Any) -> Producer:
    producer = Producer({**target.settings, **QUIET, "transactional.id": "clerk", "transaction.timeout.ms": 1000 * TIMEOUT_SECONDS})
    producer.init_transactions(TIMEOUT_SECONDS)
    return producer


def committed(consumer: Consumer) -> list[TopicPartition]:
    found = consumer.committed([TopicPartition(TOPIC, index) for index in range(PARTITIONS)], TIMEOUT_SECONDS)
    if errors := [it.error for it in found if it.error]:
        raise KafkaException(errors[0])
    return [TopicPartition(TOPIC, it.partition, max(it.offset, 0)) for it in found]


def copy(target: Any) -> None:
    with contextlib.suppress(KafkaException), contextlib.closing(consumer_of(target)) as consumer:
        producer = fence(target)
        consumer.assign(committed(consumer))
        supervisor = os.getppid()
        while os.getppid() == supervisor:
            messages: list[Any] = [it for it in consumer.consume(200, 0.1) if not it.error()]
            if not messages:
                continue
            producer.begin_transaction()
            for message in messages:
                producer.produce(COPY, b"copied", message.key(), message.partition())
            ends = {it.partition(): TopicPartition(TOPIC, it.partition(), it.offset() + 1) for it in messages}
            producer.send_offsets_to_transaction(list(ends.values()), consumer.consumer_group_metadata(), TIMEOUT_SECONDS)
            if random.random() < 0.1:
                producer.flush(TIMEOUT_SECONDS)
                producer.abort_transaction(TIMEOUT_SECONDS)
                consumer.assign(committed(consumer))
            else:
                producer.commit_transaction(TIMEOUT_SECONDS)


def read(target: Any, topic: str, deadline: float) -> list[list[tuple[int, str]]]:
    """The offset and key of every committed record, by partition."""
    records: list[list[tuple[int, str]]] = [[] for _ in range(PARTITIONS)]
    unfinished = set(range(PARTITIONS))
    with contextlib.closing(consumer_of(target)) as consumer:
        consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in unfinished])
        while unfinished:
            assert time.monotonic() < deadline, f"{topic} could not be read to its end"
            messages: list[Any] = consumer.consume(1000, 0.1)
            for message in messages:
                if not message.error():
                    records[message.partition()].append((message.offset(), message.key().decode()))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard(message.partition())
    return records


if __name__ == "__main__":
    copy(SimpleNamespace(settings=json.loads(sys.argv[1])))
