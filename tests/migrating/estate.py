"""Apache Kafka, the Java programs around it, and a client's view of either kind of cluster."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic

from cluster import ROOT, claim_ports, wait_until
from kits.topics import create

KAFKA = ROOT / "scripts/kafka"
# scripts/test downloads what pom.xml names.
JARS = ROOT / "target/kafka-tools/*"
SMALL_JVM = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx768m", "-Dlog4j2.level=WARN"]
PARTITIONS = 3
# Java programs start slowly, and there may be only two cores.
PATIENCE_S = 400


@contextlib.contextmanager
def java(*arguments: Any) -> Iterator["subprocess.Popen[bytes]"]:
    """Stops the program as an operator would, so that it saves what it has."""
    program = subprocess.Popen(["java", *SMALL_JVM, "-cp", JARS, *arguments])
    try:
        yield program
        program.terminate()
        program.wait(PATIENCE_S)
    except subprocess.TimeoutExpired:
        # It then prints its threads, for the failure's report.
        program.send_signal(signal.SIGQUIT)
        time.sleep(3)
        raise
    finally:
        program.kill()


def properties(path: Path, settings: Mapping[str, object]) -> Path:
    path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    return path


class Broker:
    """A cluster of either kind, as a client sees it."""

    def __init__(self, bootstrap: str) -> None:
        self.bootstrap = bootstrap
        self.settings: dict[str, Any] = {"bootstrap.servers": bootstrap}
        self.admin = AdminClient(self.settings)

    def create(self, topic: str, **settings: str) -> None:
        create(self.admin, NewTopic(topic, PARTITIONS, config=settings))

    def write(self, topic: str, pairs: Iterable[tuple[str, str | None]], **fields: Any) -> None:
        producer = Producer(self.settings | {"enable.idempotence": True})
        for key, value in pairs:
            producer.produce(topic, value, key, **fields)
        assert producer.flush(PATIENCE_S) == 0

    def write_and_abort(self, topic: str) -> None:
        producer = Producer(self.settings | {"transactional.id": "undecided"})
        producer.init_transactions(PATIENCE_S)
        producer.begin_transaction()
        producer.produce(topic, "never happened", "parcel", partition=0)
        assert producer.flush(PATIENCE_S) == 0
        producer.abort_transaction(PATIENCE_S)

    def read(self, topic: str) -> dict[int, list[Any]]:
        """Each partition's keys, values and timestamps. Nothing if there is no such topic."""
        known = self.admin.list_topics(timeout=60).topics.get(topic)
        partitions: dict[int, list[Any]] = {index: [] for index in known.partitions} if known else {}
        reader = Consumer(self.settings | {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True})
        with contextlib.closing(reader):
            reader.assign([TopicPartition(topic, index, -2) for index in partitions])
            unfinished = set(partitions)
            while unfinished:
                record: Any = reader.poll(PATIENCE_S)
                if record.error():
                    unfinished.discard(record.partition())
                else:
                    partitions[record.partition()].append((record.key(), record.value(), record.timestamp()[1]))
        return partitions

    def settings_of(self, topic: str) -> dict[str, str]:
        (described,) = self.admin.describe_configs([ConfigResource("topic", topic)]).values()
        return {name: it.value for name, it in described.result().items()}

    def committed(self, group: str, topic: str) -> dict[int, int]:
        # Not the admin call: librdkafka 2.16 crashes if that is answered with "not coordinator", as it is
        # by a Kafka that has only just started.
        reader = Consumer(self.settings | {"group.id": group, "enable.auto.commit": False})

        def ask() -> Any:
            with contextlib.suppress(KafkaException):
                answer = reader.committed([TopicPartition(topic, index) for index in range(PARTITIONS)], 10)
                return None if any(it.error for it in answer) else answer

        with contextlib.closing(reader):
            answer = wait_until(ask, f"the offsets of {group}", PATIENCE_S)
        return {it.partition: it.offset for it in answer if it.offset >= 0}


@contextlib.contextmanager
def apache_kafka(directory: Path, brokers: int = 1, settings: str = "") -> Iterator[Broker]:
    """In `settings`, {port} is the first broker's, and {port1} to {port9} are free."""
    claim, port = claim_ports()
    with claim:
        try:
            up = [str(it) for it in (KAFKA, "up", directory, brokers, port)]
            extra = settings.format(port=port, controller=port + 100, **{f"port{n}": port + n for n in range(1, 10)})
            yield Broker(subprocess.check_output(up, text=True, env=os.environ | {"KAFKA_HEAP": "512m", "KAFKA_EXTRA": extra}).strip())
        finally:
            subprocess.run([KAFKA, "down", directory], check=True)
