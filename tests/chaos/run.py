"""A whole run: load under faults, then everything read back, from the brokers and without them."""

import dataclasses
import time
from functools import partial

from chaos import crowd, flooders, leavers, one_by_one, rewinders, tables, transactions
from chaos.disasters import lose_a_majority, lose_every_broker
from chaos.faults.runbooks import grow, see_three_replicas, upgrade
from chaos.freight import Freight
from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.machines import Machines
from chaos.nemesis import Nemesis
from chaos.relays import Relays
from chaos.stage import SLOW_BUCKET, Stage, log_capacity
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
    harsh: bool = False
    era: int = 0
    grow: bool = False
    crowded: bool = False
    sarama: bool = False
    kafkajs: bool = False
    transactions: bool = False
    compaction: bool = False
    rows_expire: int = 0
    zones: int = 0
    flood: bool = False
    rewinds: bool = False
    slow_bucket: bool = False

    def more_writers(self):
        wanted = [
            (self.crowded, "crowd", crowd.clients),
            (self.harsh and self.secure, "leavers", leavers.clients),
            (self.sarama, "sarama", one_by_one.sarama),
            (self.kafkajs, "kafkajs", one_by_one.kafkajs),
            (self.transactions, "transactions", transactions.clients),
            (self.compaction, "tables", partial(tables.clients, retention_seconds=self.rows_expire)),
            (self.flood, "flooders", flooders.clients),
            (self.rewinds, "rewinders", rewinders.clients),
        ]
        return {name: clients for is_wanted, name, clients in wanted if is_wanted}


def run(folder, port, options):
    """Leaves the history in `folder`/history, for `check`."""
    recorder, settings, brokers = Recorder(folder / "history", "nemesis"), dict(options.settings), options.brokers
    if options.transactions:
        settings["producers.transactions"] = True
    if options.compaction:
        # So that old prefixes are deleted within the run, and under their readers.
        settings = {"tuning.chore_interval": "500ms", "backup.window": "0s"} | settings
    network = Machines(log_capacity(settings) * 3 // 2) if options.machines else Relays(port, recorder)
    with Stage(folder, network, brokers, recorder, settings, options.secure, options.upgrade_from or WEIR, options.zones) as stage:
        # Beyond three, the last broker is a stranger until it joins under load. Zones begin alike.
        founders = 1 if options.grow else brokers if options.zones else max(brokers - 1, min(brokers, 3))
        nemesis = Nemesis(stage, options.seed, options.faults, options.rate, options.harsh)
        if options.slow_bucket:
            stage.calm_bucket = SLOW_BUCKET
        if "far_clock" in nemesis.faults:
            stage.loosen_clocks()
        stage.start(count=founders)
        with Freight(stage.target, recorder, options.rate) as freight:
            with load(stage.target, recorder, options.java, options.more_writers()) as start_kip_848:
                if options.grow:
                    grow(stage)
                for broker in stage.brokers[founders:]:
                    time.sleep(5)
                    broker.start()
                    recorder.record("fault", name="join", brokers=[broker.id])
                recovered = not options.grow or see_three_replicas(stage)
                recovered = recovered and (not options.upgrade_from or upgrade(nemesis, options.upgrade_from))
                if options.flood:
                    done = stage.weir(*flooders.QUOTA, f"--bootstrap={stage.brokers[0].kafka}")
                    assert done.returncode == 0, f"no quota could be set: {done.stderr}"
                start_kip_848()
                freight.start_kip_848()
                recovered = recovered and (not options.tour or nemesis.tour()) and nemesis.run(options.minutes * 60)
            # A cluster that is stuck has broken a claim already. What it still serves shows whether it broke more.
            sweep(stage.target, recorder)
            if recovered and brokers >= 3:
                lose_a_majority(stage, nemesis.random, interrupted=options.harsh)
        freight.sweep("freight-sweep")
        if recovered:
            lose_every_broker(stage, lambda: freight.sweep("freight-restored"), era=options.era)
            if options.rewinds:
                rewinders.sweep(stage.target, recorder)
            if options.compaction:
                tables.sweep(stage.target, recorder, "table-restored")
        stage.verify()
        stage.record_bucket()
