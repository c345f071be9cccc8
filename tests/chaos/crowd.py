"""More idempotent producers than a shard remembers. They write in turn, so each is evicted before its next batch.

None is evicted between a batch and its retry, and other topics stay within their share of the bound. So every
claim holds unchanged, for these producers and for their neighbours.
"""

import itertools
import time
from functools import partial

from chaos.plan import FLOOD
from chaos.probe import Router, new_records

BOUND = 400
SETTINGS = {"tuning.max_producers": BOUND}
PARTITION = FLOOD[0]


def clients(target, recorder, stop):
    return [partial(take_turns, Router(target, recorder, "crowd"), stop)]


def take_turns(router, stop):
    ids = []
    while len(ids) < BOUND + 50 and not stop.is_set():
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
