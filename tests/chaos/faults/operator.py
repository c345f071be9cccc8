"""The operator's changes, which go on in the background while other faults strike."""

from chaos.faults.catalogue import Unavailable, fault
from chaos.plan import SCANS, split


@fault(4)
def move_partitions(nemesis):
    for partition in nemesis.random.sample(SCANS, 3):
        topic, index = split(partition)
        shard = nemesis.random.randrange(nemesis.shards)
        nemesis.ask("move", f"--topic={topic}", f"--partition={index}", f"--to={shard}")
    yield set()


@fault(2)
def drain(nemesis):
    if len(nemesis.stage.brokers) - len(nemesis.drained) <= 3:
        raise Unavailable
    [victim] = nemesis.some(1)
    nemesis.drained.add(victim)
    nemesis.ask("drain", f"--broker={victim}")
    yield {victim}


@fault()
def add_shard(nemesis):
    # Each one more makes every quota smaller.
    if nemesis.shards >= len(nemesis.stage.brokers) + 2:
        raise Unavailable
    nemesis.ask("add-shards", f"--total={nemesis.shards + 1}")
    yield set()
