"""`weir link` between two clusters, and the means to compare them."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition

from cluster import WEIR, wait_until, weir

WIDEST_GAP = 2**30


class Link:
    def __init__(self, source: str, target: str, *flags: object) -> None:
        self.flags = [f"--from={source}", f"--bootstrap={target}", *map(str, flags)]

    @contextlib.contextmanager
    def running(self, *flags: str) -> Iterator["subprocess.Popen[bytes]"]:
        """It is always ended by a kill. Its log is in the report of a failed test."""
        process = subprocess.Popen([WEIR, "link", "run", *self.flags, "--threads=2", *flags])
        try:
            yield process
            assert process.poll() is None, "the link has ended by itself"
        finally:
            process.kill()
            process.wait()

    def command(self, *words: str, succeeds: bool = True) -> str:
        return str(weir("link", *words, *self.flags, succeeds=succeeds))

    def status(self) -> Any:
        return json.loads(self.command("status", "--json"))

    def wait_caught_up(self, *topics: str) -> None:
        def is_caught_up() -> bool:
            found = [it for it in self.status()["partitions"] if it["topic"] in topics]
            assert not any(it["stopped"] for it in found), found
            return {it["topic"] for it in found} == set(topics) and all(it["copied"] is not None and it["copied"] == it["source_end"] for it in found)

        wait_until(is_caught_up, f"the link to catch up with {topics}")

    def why_stopped(self, topic: str) -> str:
        def reasons() -> set[str]:
            return {it["stopped"] for it in self.status()["partitions"] if it["topic"] == topic and it["stopped"]}

        return "\n".join(wait_until(reasons, f"{topic} to stop"))


def contents(bootstrap: str, topic: str, security: dict[str, str] | None = None) -> dict[int, tuple[list[Any], int]]:
    """Each partition's committed records, with all that a consumer sees of them, and the offset at which it met the end."""
    settings: dict[str, Any] = {"bootstrap.servers": bootstrap, "group.id": "none", "enable.auto.commit": False, "check.crcs": True}
    reader = Consumer(settings | {"enable.partition.eof": True, "fetch.wait.max.ms": 50} | (security or {}))
    with contextlib.closing(reader):
        indexes = wait_until(lambda: reader.list_topics(topic, 60).topics[topic].partitions, f"the partitions of {topic}")
        records: dict[int, list[Any]] = {index: [] for index in indexes}
        ends: dict[int, int] = {}
        reader.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in indexes])
        while len(ends) < len(records):
            it: Any = reader.poll(120)
            if it.error():
                assert it.error().code() == KafkaError._PARTITION_EOF, it.error()
                ends[it.partition()] = it.offset()
            else:
                records[it.partition()].append((it.offset(), it.timestamp(), it.key(), it.headers(), it.value()))
    return {index: (records[index], ends[index]) for index in sorted(records)}
