"""Operators who move stopped groups back and forth, one group each, and read its offsets after every step.

A `group_step` has an outcome: done, refused, or unknown. No two steps of a group name the same offset, but for a late copy.
"""

import contextlib
import itertools
import random
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from kafka.protocol.consumer import OffsetFetchRequest, OffsetFetchResponse

from chaos.history import Recorder
from chaos.load import PATIENCE_SECONDS, create_topic
from chaos.probe import Router, new_records
from cluster import WEIR

TOPIC, PARTITIONS, RECORDS = "manifests", 6, 5000
GROUPS = {f"auditors-{number}": number >= 4 for number in range(6)}  # Whether each is to allow rewinds.
OFFSET_COMMIT, DESCRIBE_GROUPS, REWIND_TAG = 8, 15, 121
REQUEST_TIMED_OUT, NOT_COORDINATOR = 7, 16


def clients(target: Any, recorder: Recorder, stop: threading.Event) -> list[Callable[[], None]]:
    with Router(target, recorder, "setup") as router:
        create_topic(router, TOPIC, PARTITIONS)
        for partition in (f"{TOPIC}/{index}" for index in range(PARTITIONS)):
            fill = lambda probe: probe.produce(partition, new_records(RECORDS, 1), op="chaff")
            assert router.at_leader(partition, fill, time.monotonic() + PATIENCE_SECONDS), f"could not fill {partition}"
    return [partial(Operator(target, recorder, group).work, stop) for group in GROUPS]


def sweep(target: Any, recorder: Recorder) -> None:
    for group in GROUPS:
        operator = Operator(target, recorder, group)
        with operator.router:
            operator.look()


def compact(text: str) -> bytes:
    return bytes([len(text) + 1]) + text.encode()


class Operator:
    def __init__(self, target: Any, recorder: Recorder, group: str) -> None:
        self.target, self.recorder, self.group = target, recorder, group
        self.router = Router(target, recorder, group)
        self.unused = set(range(1, RECORDS))
        self.made: list[tuple[int, bytes]] = []  # The rewinds that were acknowledged.

    def work(self, stop: threading.Event) -> None:
        is_to_allow = GROUPS[self.group]
        with self.router:
            while (offsets := self.look()) and not stop.wait(random.choice([0, 0.05, 0.5])):
                higher = self.draw(range(max(offsets) + 1, RECORDS)) if max(offsets) >= 0 else self.draw(range(RECORDS // 2, RECORDS))
                lower = self.draw(range(min(offsets) - 1, 0, -1))
                if is_to_allow:
                    is_to_allow = self.step("allow", None, partial(self.command, "alter", "--allow-rewind")) != "done"
                steps: list[tuple[str, int | None, Callable[[], str]]] = [("commit", higher, partial(self.commit, higher))] * 3 if higher else []
                if lower:
                    steps += [("commit", lower, partial(self.commit, lower)), ("rewind", lower, partial(self.rewind, lower))]
                    steps += [("rewind", lower, partial(self.command, "rewind", f"--to={lower}", "--yes"))]
                if copies := [it for it in self.made if it[0] < min(offsets)]:
                    offset, last_change = random.choice(copies[-3:])
                    steps += [("late copy", offset, partial(self.commit, offset, last_change))]
                if steps:
                    self.step(*random.choice(steps))

    def draw(self, offsets: range) -> int | None:
        near = list(itertools.islice((it for it in offsets if it in self.unused), 200))
        return random.choice(near) if near else None

    def step(self, kind: str, offset: int | None, act: Callable[[], str]) -> str:
        self.unused -= {offset}
        start, outcome = self.recorder.now(), act()
        self.recorder.record("group_step", start, group=self.group, kind=kind, offset=offset, outcome=outcome)
        return outcome

    def look(self) -> list[int]:
        def outcome(response: Any) -> dict[str, Any]:
            answers = [it for topic in response.topics for it in topic.partitions]
            return {"error": response.error_code or max(it.error_code for it in answers), "offsets": [it.committed_offset for it in answers]}

        wanted = OffsetFetchRequest.OffsetFetchRequestTopic(name=TOPIC, partition_indexes=list(range(PARTITIONS)))
        request = OffsetFetchRequest(version=5, group_id=self.group, topics=[wanted])
        ask = lambda probe: probe.attempt("group_offsets", request, OffsetFetchResponse, outcome, group=self.group)
        found = self.router.at_coordinator(self.group, ask, time.monotonic() + 5 * PATIENCE_SECONDS)
        assert found, f"nobody tells the offsets of {self.group}"
        return list(found["offsets"])

    def command(self, verb: str, *flags: str) -> str:
        bootstrap = f"--bootstrap={self.target.settings['bootstrap.servers']}"
        done = subprocess.run([WEIR, "group", verb, self.group, *flags, bootstrap, "--timeout=8s"], capture_output=True, text=True)
        if done.returncode == 0:
            return "done"
        self.recorder.record("group_command_failed", group=self.group, said=done.stderr)
        if verb == "rewind" and "is in force" in done.stderr:
            return "done"
        return "unknown" if verb != "rewind" or "may or may not" in done.stderr else "refused"

    def rewind(self, offset: int) -> str:
        """As the specification has it, so that the very request can be sent again later."""
        described = self.ask(DESCRIBE_GROUPS, 5, b"\2" + compact(self.group) + bytes([0, 1, REWIND_TAG, 0]))
        if described[-28:-25] != bytes([1, REWIND_TAG, 24]):
            return "refused"
        if (outcome := self.commit(offset, last_change := described[-25:-17])) == "done":
            self.made.append((offset, last_change))
        return outcome

    def commit(self, offset: int, last_change: bytes = b"") -> str:
        head = compact(self.group) + struct.pack(">i", -1) + b"\1\0\2" + compact(TOPIC) + bytes([PARTITIONS + 1])
        entries = b"".join(struct.pack(">iqi", index, offset, -1) + b"\1\0" for index in range(PARTITIONS))
        tags = bytes([1, REWIND_TAG, 8]) + last_change if last_change else b"\0"
        if not (answer := self.ask(OFFSET_COMMIT, 8, head + entries + b"\0" + tags)):
            return "unknown"
        codes = {code for _, code in struct.iter_unpack(">ihx", answer[-2 - 7 * PARTITIONS : -2])}
        return "done" if codes == {0} else "unknown" if codes & {0, REQUEST_TIMED_OUT, NOT_COORDINATOR} else "refused"

    def ask(self, key: int, version: int, body: bytes) -> bytes:
        """Of the broker that told the offsets last. Empty if no answer came."""
        frame = struct.pack(">hhihx", key, version, 0, -1) + body
        with contextlib.suppress(OSError), self.target.connect(self.router.known[self.group], random.choice([0.5, 15])) as connection:
            connection.sendall(len(frame).to_bytes(4, "big") + frame)
            with connection.makefile("rb") as answers:
                size = int.from_bytes(answers.read(4), "big")
                if len(answer := answers.read(size)) == size:
                    return bytes(answer)
        return b""
