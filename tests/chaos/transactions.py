"""librdkafka's transactional producers, some of them zombies, and its readers of committed records."""

import contextlib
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
from chaos.probe import Router
from kits.polling import poll_many

TOPIC, PARTITIONS, IDS = "payments", 6, 3
TIMEOUT_SECONDS = 10
# For the last transactions to end, and for all to be read. The load's other clients have 120 s.
SWEEP_SECONDS = 60


def clients(target: Any, recorder: Recorder, stop: threading.Event) -> list[Callable[[], None]]:
    with Router(target, recorder, "setup") as router:
        create_topic(router, TOPIC, PARTITIONS)
    have_stopped = threading.Barrier(IDS + 1)
    writers = [partial(write, target, recorder, stop, f"teller-{number}", have_stopped) for number in range(IDS)]
    return [*writers, partial(read, target, recorder, stop, have_stopped)]


def write(target: Any, recorder: Recorder, stop: threading.Event, name: str, have_stopped: threading.Barrier) -> None:
    keys = (f"{name}-{number}" for number in itertools.count())

    def start() -> Producer:
        producer = Producer(target.settings | {"transactional.id": name, "transaction.timeout.ms": 1000 * TIMEOUT_SECONDS})
        producer.init_transactions(TIMEOUT_SECONDS)
        return producer

    def transact(producer: Producer) -> None:
        began, outcome = recorder.now(), "aborted"
        sent = list(itertools.islice(keys, random.randint(1, 8)))
        try:
            producer.begin_transaction()
            for key in sent:
                producer.produce(TOPIC, b"paid", key, partition=random.randrange(PARTITIONS))
            producer.flush(TIMEOUT_SECONDS)
            if (luck := random.random()) < 0.2:
                producer.abort_transaction(TIMEOUT_SECONDS)
                return
            if luck < 0.23:
                start()  # It is now a zombie, and its transaction is aborted.
                outcome = "fenced"
            else:
                outcome = "unknown"
            producer.commit_transaction(TIMEOUT_SECONDS)
            outcome = "committed by a zombie" if outcome == "fenced" else "committed"
        finally:
            recorder.record("transaction", began, client=name, keys=sent, outcome=outcome)

    try:
        while not stop.is_set():
            # As an application does that is started again after any error.
            with contextlib.suppress(KafkaException):
                producer = start()
                while not stop.wait(0.05):
                    transact(producer)
    finally:
        have_stopped.wait()


def read(target: Any, recorder: Recorder, stop: threading.Event, have_stopped: threading.Barrier) -> None:
    with contextlib.closing(reader(target)) as follower:
        while not stop.is_set():
            take(follower, recorder, "follower")
    have_stopped.wait()

    began, deadline = recorder.now(), time.monotonic() + SWEEP_SECONDS
    with contextlib.closing(reader(target)) as sweeper, contextlib.closing(reader(target, "read_uncommitted")) as looker:
        # An open transaction would keep a committed reader short of these.
        ends = {index: end_of(looker, index, deadline) for index in range(PARTITIONS)}
        while ends and time.monotonic() < deadline:
            for index, offset in take(sweeper, recorder, "sweeper").items():
                if offset >= ends.get(index, 0):
                    ends.pop(index, None)
    recorder.record("transactions_swept", began, held_back=sorted(ends))


def end_of(looker: Consumer, index: int, deadline: float) -> int:
    """librdkafka asks only once, and a lead may move at any time."""
    while True:
        try:
            return looker.get_watermark_offsets(TopicPartition(TOPIC, index), 30)[1]
        except KafkaException as error:
            if error.args[0].code() != KafkaError.NOT_LEADER_FOR_PARTITION or time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def reader(target: Any, isolation: str = "read_committed") -> Consumer:
    settings = {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True, "isolation.level": isolation}
    consumer = Consumer(target.settings | settings)
    consumer.assign([TopicPartition(TOPIC, index, OFFSET_BEGINNING) for index in range(PARTITIONS)])
    return consumer


def take(consumer: Consumer, recorder: Recorder, name: str) -> dict[Any, Any]:
    """Records what comes. Returns the offset at which each partition has been found to end."""
    messages = poll_many(consumer, 1000, 0.2)
    if keys := [(it.key() or b"").decode() for it in messages if not it.error()]:
        recorder.record("committed_read", client=name, keys=keys)
    at_ends = (it for it in messages if (error := it.error()) and error.code() == KafkaError._PARTITION_EOF)
    return {it.partition(): it.offset() for it in at_ends}
