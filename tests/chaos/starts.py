"""Probes for the three things that move a log's start: age, size and DeleteRecords.

Each writes to a partition of its own, and reads on both sides of the start as it moves. When the
load is over, each waits for its start to come to rest, where it must be exact.
"""

import random
import time
from functools import partial

from chaos.plan import CAPPED, CAPPED_BATCHES, FLEETING, RETENTION_MS, TRIMMED
from chaos.probe import EARLIEST, Router, encode_batch, new_records

CAPPED_RECORD = 1000
# Half a batch short of a whole number, so that rounding the wrong way shows.
CAPPED_BYTES = int((CAPPED_BATCHES - 0.5) * len(encode_batch(new_records(1, CAPPED_RECORD))))
SETTINGS = {
    FLEETING: {"retention.ms": str(RETENTION_MS)},
    CAPPED: {"retention.bytes": str(CAPPED_BYTES)},
    TRIMMED: {},
}
REST_SECONDS = 100


def clients(target, recorder, stop):
    for watch in by_age, by_size, by_request:
        yield partial(watch, Router(target, recorder, watch.__name__), stop)


def by_age(router, stop):
    """A few records are dated ahead, and hold the start at the beginning of their batch."""
    while not stop.wait(0.2):
        ahead_ms = 8000 if random.random() < 0.02 else 0
        write_and_read(router, FLEETING, lambda: new_records(1, 9) + new_records(1, 100, ahead_ms))
    # One attempt only: a copy of unknown fate would hold the start before this one.
    last = [*new_records(2, 9), *new_records(1, 9, ahead_ms=3_600_000), *new_records(1, 9)]
    if (at := earliest(router, FLEETING, 30)) is not None:
        written = router.probes[at["broker"]].produce(FLEETING, last)
        if written["error"] == 0:
            rest(router, FLEETING, written["offset"])


def by_size(router, stop):
    while not stop.wait(0.2):
        write_and_read(router, CAPPED, lambda: new_records(1, CAPPED_RECORD))
    if end := router.at_leader(CAPPED, lambda p: p.list_offset(CAPPED), time.monotonic() + 30):
        rest(router, CAPPED, max(end["offset"] - CAPPED_BATCHES, 0))


def by_request(router, stop):
    """Deletes up to somewhere in the log or the bucket, and now and then to below the start."""
    while not stop.wait(0.2):
        written = write_and_read(router, TRIMMED, lambda: new_records(3, 100))
        if written and random.random() < 0.15:
            offset = max(written["offset"] - random.choice([0, 1, 5, 40, 41, 200]), 0)
            router.probes[written["broker"]].delete_records(TRIMMED, offset)
            earliest(router, TRIMMED)


def earliest(router, partition, seconds=1):
    ask = lambda probe: probe.list_offset(partition, EARLIEST, op="retained")
    return router.at_leader(partition, ask, time.monotonic() + seconds)


def write_and_read(router, partition, records):
    send = lambda probe: probe.produce(partition, records())
    written = router.at_leader(partition, send, time.monotonic() + 1)
    if written and (start := earliest(router, partition)):
        probe, first = router.probes[start["broker"]], start["offset"]
        anywhere = random.randint(min(first, written["offset"]), written["offset"])
        offset = random.choice([max(first - 1, 0), first, anywhere])
        probe.fetch(partition, offset, 1000, 200, op="glean")
        probe.list_offset(partition)
    return written


def rest(router, partition, due):
    start, deadline, offset = router.recorder.now(), time.monotonic() + REST_SECONDS, -1
    while offset < due and time.monotonic() < deadline:
        time.sleep(0.5)
        offset = (earliest(router, partition) or {"offset": offset})["offset"]
    router.recorder.record("rest", start, partition=partition, offset=offset, due=due)
