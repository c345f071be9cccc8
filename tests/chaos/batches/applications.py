"""Applications on librdkafka that carry on through a revival: idempotent producers, and a group of each protocol."""

import itertools
import json
import os
import random
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from multiprocessing.synchronize import Event as Flag
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from chaos.batches.client import Shared
from chaos.batches.plan import APPLICATIONS_PARTITIONS, APPLICATIONS_TOPIC, LISTENER_PORTS
from chaos.history import Recorder

PROTOCOLS = "classic", "consumer"
# A value is a producer's count of records times this, plus the producer's number.
MOST_PRODUCERS = 100
QUICK = {
    "log_level": 0,
    "socket.timeout.ms": 10_000,
    "reconnect.backoff.max.ms": 1000,
    "socket.connection.setup.timeout.ms": 3000,
    "topic.metadata.refresh.interval.ms": 5000,
}


def clients(shared: Shared, recorder: Recorder, stop: Flag) -> list[Callable[[], None]]:
    return [Applications(shared, recorder, stop).run]


class Applications:
    def __init__(self, shared: Shared, recorder: Recorder, stop: Flag) -> None:
        self.recorder, self.stop, self.producers = recorder, stop, 16 if shared.has_many_producers else 2
        self.address_book = shared.address_book
        self.written: Counter[int] = Counter()
        self.read: dict[str, Counter[int]] = {protocol: Counter() for protocol in PROTOCOLS}
        self.written_at: float | None = None

    @property
    def settings(self) -> dict[str, Any]:
        """The machines of a moment ago may all have been replaced."""
        seeds = [f"{host}:{LISTENER_PORTS[1]}" for host, *_ in json.loads(self.address_book.read_text())]
        return {**QUICK, "bootstrap.servers": ",".join(seeds)}

    def run(self) -> None:
        readers = [self.start(self.consume, protocol) for protocol in PROTOCOLS * 2]
        for writer in [self.start(self.produce, number) for number in range(self.producers)]:
            writer.join()
        self.written_at = time.monotonic()
        for reader in readers:
            reader.join(max(1, self.written_at + 130 - time.monotonic()))
        self.start(self.audit).join()
        self.recorder.record("batches.applications_done")
        # A consumer that is still closing would keep the process.
        os._exit(0)

    def start(self, role: Callable[..., None], *arguments: object) -> threading.Thread:
        def guarded() -> None:
            try:
                role(*arguments)
            except KafkaException as error:
                self.fail(error, is_producer=role == self.produce)
            except Exception:
                self.recorder.record("client_failed", why=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def fail(self, error: object, is_producer: bool) -> None:
        self.recorder.record("batches.application_error", is_producer=is_producer, why=str(error))

    def note_delivery(self, error: object, message: Any) -> None:
        if error:
            return self.fail(error, is_producer=True)
        self.recorder.record("batches.delivered", index=message.partition(), offset=message.offset(), value=int(message.value()))
        self.written[message.partition()] = max(self.written[message.partition()], (message.offset() or 0) + 1)

    def note_read(self, reader: str, messages: list[Any]) -> None:
        if rows := [(it.partition(), it.offset(), int(it.value())) for it in messages if not it.error()]:
            self.recorder.record("batches.polled", reader=reader, rows=rows)

    def produce(self, number: int) -> None:
        patient = {"enable.idempotence": True, "message.timeout.ms": 0, "request.timeout.ms": 8000}
        varied = {
            "linger.ms": random.choice([0, 5]),
            "batch.num.messages": random.choice([2, 10_000]),
            "compression.type": random.choice(["none", "lz4", "snappy"]),
        }
        producer, values = Producer(self.settings | patient | varied), itertools.count(MOST_PRODUCERS + number, MOST_PRODUCERS)
        while not self.stop.is_set():
            for value in itertools.islice(values, random.choice([1, 2, 20]) if len(producer) < 20_000 else 0):
                index = min(APPLICATIONS_PARTITIONS - 1, int(random.expovariate(0.2)))
                producer.produce(APPLICATIONS_TOPIC, b"%d" % value, partition=index, on_delivery=self.note_delivery)
            producer.poll(0)
            time.sleep(0.02 * self.producers)
        if left := producer.flush(90):
            self.fail(f"{left} records were not delivered in 90 s of calm", is_producer=True)

    def has_more_to_read(self, protocol: str) -> bool:
        return self.written_at is None or (time.monotonic() < self.written_at + 120 and not self.written <= self.read[protocol].copy())

    def consume(self, protocol: str) -> None:
        settings = self.settings | {"group.id": f"app-{protocol}", "group.protocol": protocol, "auto.offset.reset": "earliest"}
        settings |= {"auto.commit.interval.ms": 300, "fetch.wait.max.ms": 100, "check.crcs": True}
        if protocol == "classic":
            settings |= {"session.timeout.ms": 10_000, "heartbeat.interval.ms": 1000}
        read = self.read[protocol]
        while self.has_more_to_read(protocol):
            consumer = Consumer(settings | {"client.rack": f"rack-{random.randrange(3)}"})
            consumer.subscribe([APPLICATIONS_TOPIC])
            until = time.monotonic() + random.choice([15, 60, 1000])
            while self.has_more_to_read(protocol) and time.monotonic() < until:
                messages: list[Any] = consumer.consume(500, 0.2)
                self.note_read(protocol, messages)
                for message in messages:
                    if message.error():
                        self.fail(message.error(), is_producer=False)
                    else:
                        read[message.partition()] = max(read[message.partition()], message.offset() + 1)
            consumer.close()

    def audit(self) -> None:
        consumer = Consumer(self.settings | {"group.id": "audit", "enable.partition.eof": True, "enable.auto.commit": False})
        consumer.assign([TopicPartition(APPLICATIONS_TOPIC, index, 0) for index in range(APPLICATIONS_PARTITIONS)])
        unfinished, deadline = set(range(APPLICATIONS_PARTITIONS)), time.monotonic() + 60
        while unfinished and time.monotonic() < deadline:
            self.note_read("audit", messages := consumer.consume(5000, 0.2))
            unfinished -= {message.partition() for message in messages if message.error()}
