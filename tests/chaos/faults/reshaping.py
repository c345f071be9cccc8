"""The operator's changes in the scenarios."""

from __future__ import annotations

import signal
import time
from typing import TYPE_CHECKING

from chaos.batches.client import busy_partition
from chaos.batches.roles import MOST_BROKERS
from chaos.faults.catalogue import Harm, Unavailable, down, scenario_fault
from chaos.plan import split

if TYPE_CHECKING:
    from chaos.tempest import Tempest


def move(tempest: Tempest, partition: str, *how: str) -> None:
    topic, index = split(partition)
    shard = tempest.random.randrange(len(tempest.stage.last_status["shards"]))
    tempest.ask("move", f"--topic={topic}", f"--partition={index}", *(how or [f"--to={shard}"]))


@scenario_fault
def move_or_cancel(tempest: Tempest) -> Harm:
    for _ in range(tempest.random.randrange(1, 10)):
        move(tempest, partition := busy_partition())
        time.sleep(tempest.moment(1))
        if tempest.happens(0.15):
            move(tempest, partition, "--cancel")
    yield set()


@scenario_fault
def add_another_shard(tempest: Tempest) -> Harm:
    """Unlike `add_shard`, it does not wait for the last to have settled."""
    if (shards := len(tempest.stage.last_status["shards"])) >= len(tempest.stage.brokers) + 3:
        raise Unavailable
    tempest.ask("add-shards", f"--total={shards + 1}")
    yield set()


@scenario_fault
def add_broker(tempest: Tempest) -> Harm:
    stage = tempest.stage
    with tempest.lock:
        if len(stage.brokers) >= MOST_BROKERS:
            raise Unavailable
        [broker] = stage.new_machines([len(stage.brokers)], stage.brokers)
        broker.start()
        stage.brokers.append(broker)
        stage.publish()
    yield set()


@scenario_fault
def change_build(tempest: Tempest) -> Harm:
    """Upgrades a broker, or rolls it back."""
    with tempest.take(1) as [broker], down([broker], tempest.random.choice([signal.SIGTERM, signal.SIGKILL])):
        broker.install(next(build for build in tempest.stage.builds if build != broker.binary))
        yield {broker.id}
