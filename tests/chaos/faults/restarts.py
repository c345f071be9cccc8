"""The scenarios' ways of stopping brokers, and of starting them again."""

from __future__ import annotations

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from chaos.faults.catalogue import Harm, down, ids, kill_at_once, scenario_fault
from chaos.faults.disks import maybe_lose_marks
from chaos.processes import Broker

if TYPE_CHECKING:
    from chaos.tempest import Tempest


def start_raggedly(tempest: Tempest, brokers: list[Broker], after_reboot: bool) -> None:
    for broker in brokers:
        if after_reboot:
            broker.lose_marks()
        broker.start()
        time.sleep(tempest.random.choice([0, 0, 1.5]))


@scenario_fault
def shut_down(tempest: Tempest) -> Harm:
    with tempest.take(1) as [victim], down([victim], signal.SIGTERM):
        maybe_lose_marks(tempest, victim)
        yield {victim.id}


@scenario_fault
def shut_down_all(tempest: Tempest) -> Harm:
    with tempest.take(None) as victims, ThreadPoolExecutor(len(victims)) as pool:
        list(pool.map(lambda victim: victim.stop(signal.SIGTERM), victims))
        start_raggedly(tempest, victims, after_reboot=True)
        yield None


@scenario_fault
def kill_while_stopping(tempest: Tempest) -> Harm:
    with tempest.take(1) as [victim]:
        process = victim.child
        with victim.dying():
            process.terminate()
            time.sleep(tempest.moment(0.01, 0.1, 0.5))
        yield {victim.id}
        victim.start()


@scenario_fault
def kill_two(tempest: Tempest) -> Harm:
    with tempest.take(2) as victims, down(victims):
        yield ids(victims)


@scenario_fault
def blackout(tempest: Tempest) -> Harm:
    """Unlike `lose_all_power`, it drops no unsynced write."""
    with tempest.take(None) as victims:
        kill_at_once(victims)
        time.sleep(0.5)
        start_raggedly(tempest, victims, after_reboot=tempest.happens(0.7))
        yield None


@scenario_fault
def falter(tempest: Tempest) -> Harm:
    """Pauses of about an election's timeout."""
    with tempest.take(1) as [victim]:
        for _ in range(tempest.random.randrange(3, 14)):
            with victim.paused():
                time.sleep(tempest.moment(0.9))
            time.sleep(tempest.moment(0.3))
        yield set()


@scenario_fault
def restart_again_and_again(tempest: Tempest) -> Harm:
    with tempest.take(1) as [victim]:
        for _ in range(tempest.random.randrange(2, 9)):
            with down([victim]):
                if tempest.happens(0.3):
                    victim.lose_marks()
            time.sleep(tempest.moment(0.1, 0.4, 1.5))
        yield set()


@scenario_fault
def silence_the_catalog(tempest: Tempest) -> Harm:
    """Kills or pauses a majority of those who are its voters just now."""
    voters = tempest.stage.last_status["catalog"]["replicas"]
    with tempest.take(None, among=tempest.random.sample(voters, len(voters) // 2 + 1)) as victims, contextlib.ExitStack() as away:
        for absence in [down(victims)] if tempest.happens(0.5) else [victim.paused() for victim in victims]:
            away.enter_context(absence)
        yield ids(victims)
