"""Decides which faults strike when, and asks for progress wherever it has been promised.

Invariant: at most one disk is destroyed between two moments at which every replica is in sync, so
every shard always has a majority that kept its disks.
"""

import contextlib
import random
import threading
import time

from chaos.faults import BY_NAME, FAULTS, HARSH, OF_SCENARIOS, Unavailable
from chaos.plan import FREIGHT_BYTES, LEDGERS, SCANS
from chaos.probe import Router, new_records

# Far more than it should take: this is to tell stuck from slow, also on a busy machine.
PROGRESS_SECONDS = 45
# Below this much, and a shard's part of the freight of three `seal.interval`s, sealing has caught up with the load.
CAUGHT_UP_BYTES = 1_000_000


class Nemesis:
    def __init__(self, stage, seed, names=None, rate=0, harsh=False):
        self.stage, self.recorder = stage, stage.recorder
        self.random = random.Random(seed)
        self.faults = {name: FAULTS[name] for name in names or sorted(FAULTS.keys() - OF_SCENARIOS - BY_NAME - (set() if harsh else HARSH))}
        # A `Tempest` strikes from several threads.
        self.lock, self.current = threading.RLock(), threading.local()
        self.seal_seconds = float(stage.settings["seal.interval"].replace("ms", "e-3").removesuffix("s"))
        self.caught_up_bytes = CAUGHT_UP_BYTES + 3 * self.seal_seconds * rate * FREIGHT_BYTES / len(stage.brokers)
        self.taken, self.drained = set(), set()
        self.disk_destroyed = False
        self.catalog_voters, self.shards, self.placement = [], 1, {}
        self.replicas = []  # Of each shard.

    def run(self, seconds):
        """Returns False if the cluster did not recover, after which more faults prove nothing."""
        deadline = time.monotonic() + seconds
        while (recovered := self.recover()) and time.monotonic() < deadline:
            self.storm() if self.random.random() < 0.5 else self.lone_fault()
        return recovered

    def tour(self):
        """Each fault once, by itself. Returns what `run` does."""
        for name in self.random.sample(list(self.faults), len(self.faults)):
            if not self.recover():
                return False
            self.lone_fault([name])
        return True

    def lone_fault(self, names=None):
        with contextlib.suppress(Unavailable), self.draw(names or list(self.faults)) as out:
            time.sleep(self.random.uniform(0.5, 8))
            if out is not None:
                spared = [partition for partition, (_, replicas) in self.placement.items() if 2 * len(set(replicas) - out) > len(replicas)]
                self.expect_progress(spared, [], self.others(*out))

    def storm(self):
        """Faults that overlap and follow each other, with no time to recover."""
        active, names = [], [name for name, (*_, alone) in self.faults.items() if not alone]
        for _ in range(self.random.randint(4, 12)):
            if self.random.random() < len(active) / 3:
                active.pop(self.random.randrange(len(active))).close()
            elif names:
                with contextlib.suppress(Unavailable):
                    stack = contextlib.ExitStack()
                    stack.enter_context(self.draw(names))
                    active.append(stack)
            time.sleep(self.random.choice([0.05, 0.3, 1, 3]))
        for stack in active:
            stack.close()

    @contextlib.contextmanager
    def draw(self, names):
        [name] = self.random.choices(names, [FAULTS[name][1] for name in names])
        start, self.current.notes = self.recorder.now(), {}
        notes = self.current.notes
        with FAULTS[name][0](self) as out:
            self.recorder.record("fault", start, name=name, **notes)
            yield out
        self.recorder.record("healed", name=name)

    def recover(self):
        self.expect_progress(SCANS, LEDGERS, self.others())
        for broker in self.drained:
            any(self.ask("drain", f"--broker={broker}", "--undo") for _ in range(20))
        self.drained.clear()
        if not self.stage.settle(self.caught_up_bytes):
            return False
        self.disk_destroyed = False
        if status := self.stage.brokers[0].status():
            self.catalog_voters = status["catalog"]["replicas"]
            self.shards = len(status["shards"])
            self.replicas = [shard["replicas"] for shard in status["shards"]]
        with Router(self.stage.target, self.recorder, "nemesis") as router:
            self.placement = router.any().placement(["scans"])
        return True

    def expect_progress(self, partitions, groups, brokers):
        start, deadline = self.recorder.now(), time.monotonic() + PROGRESS_SECONDS
        with Router(self.stage.target, self.recorder, "nemesis", brokers) as router:
            for partition in partitions:
                router.at_leader(partition, lambda p: p.produce(partition, new_records(1, 9)), deadline)
                router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            for group in groups:
                router.at_coordinator(group, lambda p: p.committed(group, SCANS[0]), deadline)
        self.recorder.record("progress", start, partitions=partitions, groups=groups)

    # What faults call.

    def note(self, **details):
        self.current.notes.update(details)

    def ask(self, *command):
        """Asks for a change through any broker. In a storm it may well be refused."""
        [broker] = self.some(1)
        return self.stage.administer(broker, *command, "--no-wait", seconds=5)

    def others(self, *these):
        return [broker.id for broker in self.stage.brokers if broker.id not in these]

    def some(self, count):
        return self.random.sample(self.others(), count)

    def a_leader(self):
        """The catalog's leader, as a rule: it decides for all, so what ails it alone can harm everybody."""
        [anyone] = self.some(1)
        leader = (self.stage.brokers[anyone].status() or {"catalog": {}})["catalog"].get("leader")
        return anyone if self.random.random() < 0.3 or leader is None else leader

    def a_shard(self):
        """Its replicas. Of many brokers, three that are drawn at random seldom share one."""
        return self.random.choice(self.replicas)

    def choose(self, free, count):
        return self.random.sample(free, count)

    @contextlib.contextmanager
    def take(self, count, among=None, destroy=False, disks=False):
        """Brokers for one fault alone to stop and start. With `destroy` it may ruin one's disk.

        With `disks`, they must have file systems of their own. A `count` of None takes all that are free.
        """
        with self.lock:
            free = [id for id in among or self.others() if id not in self.taken]
            if len(free) < (count or 1) or (destroy and self.disk_destroyed) or (disks and not self.stage.network.are_machines):
                raise Unavailable
            chosen = self.choose(free, count or len(free))
            self.disk_destroyed |= destroy
            self.taken.update(chosen)
        self.note(brokers=chosen)
        yield [self.stage.brokers[id] for id in chosen]
        self.taken.difference_update(chosen)

    @contextlib.contextmanager
    def take_bucket(self):
        with self.lock:
            if "bucket" in self.taken:
                raise Unavailable
            self.taken.add("bucket")
        yield
        self.taken.remove("bucket")
