"""A whole run: load under faults, then everything read back, from the brokers and without them."""

import dataclasses
import time

from chaos.disasters import lose_a_majority, lose_every_broker
from chaos.faults.runbooks import upgrade
from chaos.freight import Freight
from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.machines import Machines
from chaos.nemesis import Nemesis
from chaos.relays import Relays
from chaos.stage import Stage, log_capacity
from cluster import WEIR


@dataclasses.dataclass
class Options:
    """`scripts/chaos run --help` explains each."""

    minutes: float
    seed: int
    brokers: int = 3
    faults: list | None = None
    settings: tuple = ()
    secure: bool = False
    java: bool = False
    machines: bool = False
    rate: int = 0
    tour: bool = False
    upgrade_from: str | None = None


def run(folder, port, options):
    """Leaves the history in `folder`/history, for `check`."""
    recorder, settings, brokers = Recorder(folder / "history", "nemesis"), dict(options.settings), options.brokers
    network = Machines(log_capacity(settings) * 3 // 2) if options.machines else Relays(port, recorder)
    with Stage(folder, network, brokers, recorder, settings, options.secure, options.upgrade_from or WEIR) as stage:
        # Beyond three, the last broker is a stranger until it joins under load.
        founders = max(brokers - 1, min(brokers, 3))
        stage.start(count=founders)
        nemesis = Nemesis(stage, options.seed, options.faults, options.rate)
        with Freight(stage.target, recorder, options.rate) as freight:
            with load(stage.target, recorder, options.java) as start_kip_848:
                for broker in stage.brokers[founders:]:
                    time.sleep(5)
                    broker.start()
                    recorder.record("fault", name="join", brokers=[broker.id])
                recovered = not options.upgrade_from or upgrade(nemesis, options.upgrade_from)
                start_kip_848()
                freight.start_kip_848()
                recovered = recovered and (not options.tour or nemesis.tour()) and nemesis.run(options.minutes * 60)
            # A cluster that is stuck has broken a claim already. What it still serves shows whether it broke more.
            sweep(stage.target, recorder)
            if recovered and brokers >= 3:
                lose_a_majority(stage, nemesis.random)
        freight.sweep("freight-sweep")
        if recovered:
            lose_every_broker(stage, lambda: freight.sweep("freight-restored"))
        stage.verify()
        stage.record_bucket()
