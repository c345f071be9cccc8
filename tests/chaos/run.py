"""A whole run: load under faults, then everything read back, from the brokers and without them."""

import time

from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.nemesis import Nemesis
from chaos.plan import SCANS
from chaos.probe import Router, new_records
from chaos.stage import Stage


def run(folder, port, seconds, seed, brokers=3, faults=None, settings=None, secure=False):
    """Leaves the history in `folder`/history, for `check`."""
    recorder = Recorder(folder / "history", "nemesis")
    with Stage(folder, port, brokers, recorder, settings or {}, secure) as stage:
        stage.start()
        with load(stage.target, recorder):
            if not Nemesis(stage, seed, faults).run(seconds):
                raise Stuck
        sweep(stage.target, recorder)
        if stage.settle(unsealed_bytes=0):
            lose_every_broker(stage)
        stage.record_bucket()


class Stuck(Exception):
    """The cluster did not recover. The history says how it stood."""


def lose_every_broker(stage):
    for broker in stage.brokers:
        broker.stop()
        broker.wipe()
        broker.lose_marks()
    stage.verify()
    stage.start("restore")
    sweep(stage.target, stage.recorder, "restored")

    stage.administer(0, "resume", seconds=120)
    # No offset and no producer id from before may be handed out again.
    start, deadline = stage.recorder.now(), time.monotonic() + 60
    with Router(stage.target, stage.recorder, "resumed") as router:
        for partition in SCANS:
            router.at_leader(partition, lambda p: p.produce(partition, new_records(1, 9)), deadline)
            router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            router.any().producer_id()
    stage.recorder.record("progress", start, partitions=SCANS, groups=[])
