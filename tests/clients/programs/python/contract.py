"""The Python programs' side of the contract in ../../README.md."""

import json
import sys
import threading
from types import SimpleNamespace

OPTIONAL = dict.fromkeys(["codec", "assignor", "instance", "rack", "pattern", "login", "reset", "default_reset"]) | {"idempotent": False}
job = SimpleNamespace(**OPTIONAL | json.loads(sys.argv[1]))
output = threading.Lock()


def emit(event, **fields):
    with output:
        print(json.dumps({"event": event, **fields}), flush=True)


def emit_record(partition, offset, timestamp, key, value, headers):
    text = {"key": key.decode(), "value": value.decode(), "header": dict(headers)["origin"].decode()}
    emit("record", partition=partition, offset=offset, timestamp=timestamp, **text)


def emit_revoked(partitions):
    for each in partitions:
        emit("revoked", partition=each.partition)


def parse_records(line):
    """Yields each record's key, and the arguments that all three libraries take to send it."""
    for record in json.loads(line):
        headers = [("origin", record["header"].encode())]
        fields = {"key": record["key"].encode(), "value": record["value"].encode()}
        yield record["key"], record["timestamp"], {**fields, "headers": headers}


def watch_input():
    """Returns a function that says whether the input is still open."""
    watcher = threading.Thread(target=lambda: sys.stdin.buffer.raw.read(), daemon=True)
    watcher.start()
    return watcher.is_alive
