"""What the tests of every way to log in do with Java, librdkafka and franz-go. `run` is in conftest.py."""

import time
from collections.abc import Callable
from typing import Any

import pytest

from cluster import wait_until
from stock import CLIENTS, Client, Program

THREE = [client for client in CLIENTS if client.name in ("java", "confluent-kafka", "franz-go")]
each_client = pytest.mark.parametrize("client", THREE, ids=lambda client: client.name)

# Retention would take older records as soon as they were sealed, perhaps before they were read.
NOW_MS = int(time.time() * 1000)
RECORDS = [{"key": f"k{n}", "value": "v" * 9000, "header": "h", "timestamp": NOW_MS + n} for n in range(200)]


def wait_for_complaint(program: Any, *words: str) -> None:
    """Some clients give up, and others go on trying, but each says why."""
    wait_until(lambda: any(word in program.complaints().lower() for word in words), f"one of {words}")


def outcomes(producer: Program, records: list[dict[str, Any]]) -> set[str]:
    producer.tell(records)
    wait_until(lambda: len(producer.events("acked", "failed")) == len(records), "the outcomes")
    return {event["event"] for event in producer.events("acked", "failed")}


def writes_and_reads(
    run: Callable[..., Program], client: Client, topic: str, writer: dict[str, str], reader: dict[str, str]
) -> None:
    assert outcomes(run(client, "produce", topic, writer), RECORDS) == {"acked"}
    consumer = run(client, "consume", topic, reader)
    wait_until(lambda: len(consumer.events("record")) >= len(RECORDS), "the records")
    consumer.finish()
    read = sorted((event["key"], event["value"]) for event in consumer.events("record"))
    assert read == sorted((record["key"], record["value"]) for record in RECORDS)
