"""A crowd of idempotent producers that write in turn. A move takes their rows along in many chunks."""

import itertools
import time
from functools import partial

from chaos.plan import FLOOD
from chaos.probe import Router, new_records

PRODUCERS = 2000
PARTITION = FLOOD[0]


def clients(target, recorder, stop):
    return [partial(take_turns, Router(target, recorder, "crowd"), stop)]


def take_turns(router, stop):
    ids = []
    while len(ids) < PRODUCERS and not stop.is_set():
        if (given := router.any().producer_id())["error"] == 0:
            ids.append(given["id"])
        else:
            time.sleep(0.2)
    for turn, id in enumerate(itertools.cycle(ids)):
        records = new_records(1, 9)
        send = lambda probe: probe.produce(PARTITION, records, id, turn // len(ids))
        while not stop.is_set() and not router.at_leader(PARTITION, send, time.monotonic() + 1):
            pass
        if stop.wait(0.01):
            return
