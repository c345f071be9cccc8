"""A whole run: load under faults, then everything read back, from the brokers and without them."""

import time

from chaos.disasters import lose_a_majority, lose_every_broker
from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.nemesis import Nemesis
from chaos.stage import Stage


def run(
    folder, port, seconds, seed, brokers=3, faults=None, settings=None, secure=False, java=False
):
    """Leaves the history in `folder`/history, for `check`."""
    recorder = Recorder(folder / "history", "nemesis")
    with Stage(folder, port, brokers, recorder, settings or {}, secure) as stage:
        # Beyond three, the last broker is a stranger until it joins under load.
        founders = max(brokers - 1, min(brokers, 3))
        stage.start(count=founders)
        with load(stage.target, recorder, java):
            for broker in stage.brokers[founders:]:
                time.sleep(5)
                broker.start()
                recorder.record("fault", name="join", brokers=[broker.id])
            if not Nemesis(stage, seed, faults).run(seconds):
                raise Stuck
        sweep(stage.target, recorder)
        # Three brokers cannot lose a shard's majority and keep the catalog's.
        if lose_every_broker(stage) and brokers > 3:
            lose_a_majority(stage)
        stage.record_bucket()


class Stuck(Exception):
    """The cluster did not recover. The history says how it stood."""
