"""The history: everything that clients sent and got back, as a folder of JSON lines.

Every event has `op`, `start` and `end`. README.md lists the rest. All of a history is timed by one
machine's clock, so "ended before the other began" can be trusted.
"""

import json
import threading
import time
import zlib
from pathlib import Path


class Recorder:
    """Appends to one file of a history. Threads share a recorder; processes each have their own."""

    def __init__(self, folder, name):
        folder = Path(folder)
        folder.mkdir(parents=True, exist_ok=True)
        # Times read as Unix times, to match the brokers' logs, but they never step back.
        zero = folder / "zero"
        if not zero.exists():
            zero.write_text(repr(time.time() - time.monotonic()))
        self.zero = float(zero.read_text())
        self.folder = folder
        self.file = open(folder / f"{name}.jsonl", "a", buffering=1)
        self.lock = threading.Lock()

    def now(self):
        return self.zero + time.monotonic()

    def record(self, op, start=None, **fields):
        end = self.now()
        event = {"op": op, "start": start or end, "end": end, **fields}
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")) + "\n")
        return event


def read(folder):
    """Every event, in the order in which they ended."""
    events = []
    for path in Path(folder).glob("*.jsonl"):
        with open(path) as lines:
            events.extend(map(json.loads, lines))
    return sorted(events, key=lambda event: event["end"])


def fingerprint(key, value, timestamp):
    """What the history keeps of a record: its key, which is unique, and a checksum of the rest."""
    return [key.decode(errors="replace"), zlib.crc32(value, timestamp & 0xFFFFFFFF)]
