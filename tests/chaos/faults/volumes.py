"""The scenarios' disks that are empty, old, damaged or somebody else's."""

from __future__ import annotations

import contextlib
import shutil
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING

from chaos.faults.catalogue import Harm, Unavailable, both_ways, down, scenario_fault
from chaos.faults.disks import maybe_lose_marks
from chaos.processes import Broker

if TYPE_CHECKING:
    from chaos.tempest import Tempest

MOST_MACHINES = 60


def take_disk_out(broker: Broker) -> None:
    broker.data_dir.mkdir(exist_ok=True)
    broker.data_dir.rename(broker.old_copy)


def put_disk_back(broker: Broker) -> None:
    broker.wipe()
    broker.old_copy.rename(broker.data_dir)


@scenario_fault
def wipe_and_start(tempest: Tempest) -> Harm:
    with tempest.take(1, destroy=True) as [victim]:
        with down([victim]):
            victim.wipe()
            maybe_lose_marks(tempest, victim)
        yield {victim.id}


@scenario_fault
def wipe_again_and_again(tempest: Tempest) -> Harm:
    with tempest.take(1, destroy=True) as [victim]:
        for _ in range(tempest.random.randrange(2, 6)):
            with down([victim]):
                victim.wipe()
            time.sleep(tempest.moment(0.3, 2))
        yield {victim.id}


@scenario_fault
def old_disk(tempest: Tempest) -> Harm:
    """The image may be that of a clean stop."""
    with tempest.take(1, destroy=True) as [victim]:
        with down([victim], signal.SIGTERM if tempest.happens(0.4) else signal.SIGKILL):
            shutil.copytree(victim.data_dir, victim.old_copy)
        yield set()
        with down([victim], tempest.random.choice([signal.SIGTERM, signal.SIGKILL])):
            put_disk_back(victim)
            maybe_lose_marks(tempest, victim)


@scenario_fault
def unmounted(tempest: Tempest) -> Harm:
    """Several brokers start without their volumes, and then get them back."""
    with tempest.take(None, destroy=True) as brokers:
        victims = brokers[: tempest.random.choice([2, 2, 3, None])]
        for victim in victims:
            victim.stop(tempest.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        for victim in victims:
            take_disk_out(victim)
            victim.start()
        yield None
        for victim in victims:
            with down([victim]):
                put_disk_back(victim)
            time.sleep(tempest.random.choice([0, 0, 2]))


def last_written(path: Path) -> float:
    """A running broker may rename a segment at any time."""
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_mtime
    return 0


@scenario_fault
def damage_recent_segments(tempest: Tempest) -> Harm:
    """Flips bits, half of the time while the broker runs."""
    with tempest.take(1, destroy=True) as [victim]:
        with down([victim] if tempest.happens(0.5) else []):
            for path in sorted(victim.data_dir.glob("segment-*"), key=last_written)[-3:]:
                with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                    written = len(file.read().rstrip(b"\0"))
                    for at in tempest.random.sample(range(written), min(written, tempest.random.choice([1, 3, 30]))):
                        file.seek(at)
                        [byte] = file.read(1)
                        file.seek(at)
                        file.write(bytes([byte ^ 4]))
        yield {victim.id}
        # A start reads everything, so that no damage lies in wait for the next lost disk.
        with down([victim]):
            pass


@scenario_fault
def twin(tempest: Tempest) -> Harm:
    """A second machine takes a broker's id, beside it or while it is cut off. Either may be the one that stays."""
    stage = tempest.stage
    if len(stage.machines) > MOST_MACHINES:
        raise Unavailable
    with tempest.take(1, destroy=True) as [first]:
        with stage.cut(both_ways([first.id], tempest.others(first.id)) if tempest.happens(0.6) else []):
            with tempest.lock:
                [second] = stage.new_machines([first.id], stage.brokers)
                stage.outsiders.append(second)
                stage.publish()
            second.start()
            time.sleep(tempest.moment(5))
        yield None
        gone, stays = tempest.random.sample([first, second], 2)
        gone.stop()
        gone.wipe()
        with tempest.lock:
            stage.brokers[first.id] = stays
            stage.outsiders.remove(second)
            stage.publish()
