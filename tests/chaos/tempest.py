"""The nemesis of the scenarios. Each fault is a thread, so one can strike in the very middle of another's steps.

Invariant: as in nemesis.py, at most one fault destroys disks between two moments at which every replica is in sync.
"""

import contextlib
import threading
import time
import traceback
from collections.abc import Iterator

from chaos.batches.client import Client
from chaos.batches.plan import PARTITIONS
from chaos.faults import Unavailable
from chaos.fleet import Fleet, logs_of
from chaos.nemesis import PROGRESS_SECONDS, Nemesis


class Tempest(Nemesis):
    stage: Fleet

    def __init__(self, stage: Fleet, seed: int, names: list[str], client: Client, share_of_leader: float) -> None:
        """A name that is given twice is drawn twice as often. The catalog's leader suffers `share_of_leader` of the faults, at least."""
        super().__init__(stage, seed, names)
        self.names, self.client, self.share_of_leader = names, client, share_of_leader

    def strike(self, name: str, seconds: float, expects_progress: bool = False) -> None:
        try:
            with contextlib.suppress(Unavailable), self.draw([name]):
                time.sleep(seconds)
                if expects_progress and (stuck := self.client.write_to(PARTITIONS, PROGRESS_SECONDS)):
                    self.stage.record_stall(f"{len(stuck)} partitions took no write during {name} alone")
        except Exception:
            self.recorder.record("run_failed", why=traceback.format_exc())

    @contextlib.contextmanager
    def striking(self, name: str, after: float, seconds: float) -> Iterator[None]:
        thread = threading.Timer(after, self.strike, [name, seconds])
        thread.start()
        yield
        thread.join()

    def storm_of(self, size: int) -> None:
        with contextlib.ExitStack() as faults:
            for name in self.random.choices(self.names, k=size):
                faults.enter_context(self.striking(name, self.random.uniform(0, 5), self.random.choice([0.3, 1, 3, 6, 10])))

    def interference(self, chance: float) -> contextlib.AbstractContextManager[None]:
        """A context early in which a fault may strike that costs no disk."""
        names = ["kill", "reboot", "pause", "blackout", "blackout", "restart_again_and_again", "isolate_one", "bucket_lies", "bucket_down"]
        how = self.random.choice(names), self.moment(0.1, 0.4, 1.5), self.random.choice([0.2, 2])
        return self.striking(*how) if self.happens(chance) else contextlib.nullcontext()

    def settle(self, seconds: float = 150, despite_troubles: bool = False) -> bool:
        """With every fault over, the cluster must get well by itself, and stay so for a moment."""
        start = self.recorder.now()
        while self.recorder.now() < start + seconds:
            self.drained -= {broker for broker in self.drained if self.command("drain", "--undo", f"--broker={broker}")}
            if not self.drained and self.stage.is_well(despite_troubles):
                time.sleep(0.7)
                if self.stage.is_well(despite_troubles):
                    self.disk_destroyed = any(len(log["replicas"]) < 3 for log in logs_of(self.stage.last_status))
                    self.recorder.record("settle", start, settled=True)
                    return True
            time.sleep(0.2)
        self.stage.record_stall(f"the cluster was not well {seconds} s after the last fault")
        return False

    # What faults call.

    def command(self, *command: str, seconds: float = 20) -> bool:
        running = [broker for broker in self.stage.brokers if broker.child and not broker.is_paused] or self.stage.brokers
        return self.stage.administer(self.random.choice(running).id, *command, seconds=seconds)

    def ask(self, *command: str) -> bool:
        return self.command(*command, "--no-wait")

    def a_leader(self) -> int:
        return self.stage.last_status["catalog"]["leader"] or 0

    def choose(self, free: list[int], count: int) -> list[int]:
        drawn, leader = self.random.sample(free, len(free)), self.a_leader()
        return sorted(drawn, key=lambda id: id != leader)[:count] if self.happens(self.share_of_leader) else drawn[:count]

    def some(self, count: int) -> list[int]:
        return self.choose(self.others(), count)

    def happens(self, chance: float) -> bool:
        return self.random.random() < chance

    def moment(self, *longest: float) -> float:
        """So many seconds, on one of several scales."""
        return self.random.uniform(0, self.random.choice(longest))
