"""Decides which faults strike when, and asks for progress wherever it has been promised.

Invariant: at most one disk is destroyed between two moments at which every replica is in sync, so
every shard always has a majority that kept its disks.
"""

import contextlib
import random
import time

from chaos.faults import FAULTS, Unavailable
from chaos.plan import LEDGERS, SCANS
from chaos.probe import Router, new_records

# Far more than it should take: this is to tell stuck from slow, also on a busy machine.
PROGRESS_SECONDS = 45
# Below this much, sealing has caught up with the load.
CAUGHT_UP_BYTES = 1_000_000


class Nemesis:
    def __init__(self, stage, seed, names=None):
        self.stage, self.recorder = stage, stage.recorder
        self.random = random.Random(seed)
        self.faults = {name: FAULTS[name] for name in names or FAULTS}
        self.taken, self.drained = set(), set()
        self.disk_destroyed = False
        self.catalog_voters, self.shards, self.placement = [], 1, {}

    def run(self, seconds):
        """Returns False if the cluster did not recover, after which more faults prove nothing."""
        deadline = time.monotonic() + seconds
        while (recovered := self.recover()) and time.monotonic() < deadline:
            self.storm() if self.random.random() < 0.5 else self.lone_fault()
        return recovered

    def lone_fault(self):
        with contextlib.suppress(Unavailable), self.draw() as out:
            time.sleep(self.random.uniform(0.5, 8))
            if out is not None:
                spared = [
                    partition
                    for partition, (_, replicas) in self.placement.items()
                    if 2 * len(set(replicas) - out) > len(replicas)
                ]
                self.expect_progress(spared, [], self.others(*out))

    def storm(self):
        """Faults that overlap and follow each other, with no time to recover."""
        active = []
        for _ in range(self.random.randint(4, 12)):
            if self.random.random() < len(active) / 3:
                active.pop(self.random.randrange(len(active))).close()
            else:
                with contextlib.suppress(Unavailable):
                    stack = contextlib.ExitStack()
                    stack.enter_context(self.draw())
                    active.append(stack)
            time.sleep(self.random.choice([0.05, 0.3, 1, 3]))
        for stack in active:
            stack.close()

    @contextlib.contextmanager
    def draw(self):
        weights = [weight for _, weight in self.faults.values()]
        [name] = self.random.choices(list(self.faults), weights)
        start, self.notes = self.recorder.now(), {}
        notes = self.notes
        with self.faults[name][0](self) as out:
            self.recorder.record("fault", start, name=name, **notes)
            yield out
        self.recorder.record("healed", name=name)

    def recover(self):
        self.expect_progress(SCANS, LEDGERS, self.others())
        for broker in self.drained:
            any(self.ask("drain", f"--broker={broker}", "--undo") for _ in range(20))
        self.drained.clear()
        if not self.stage.settle(CAUGHT_UP_BYTES):
            return False
        self.disk_destroyed = False
        if status := self.stage.brokers[0].status():
            self.catalog_voters = status["catalog"]["replicas"]
            self.shards = len(status["shards"])
        with Router(self.stage.target, self.recorder, "nemesis") as router:
            self.placement = router.any().placement(["scans"])
        return True

    def expect_progress(self, partitions, groups, brokers):
        start, deadline = self.recorder.now(), time.monotonic() + PROGRESS_SECONDS
        with Router(self.stage.target, self.recorder, "nemesis", brokers) as router:
            for partition in partitions:
                router.at_leader(
                    partition, lambda p: p.produce(partition, new_records(1, 9)), deadline
                )
                router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            for group in groups:
                router.at_coordinator(group, lambda p: p.committed(group, SCANS[0]), deadline)
        self.recorder.record("progress", start, partitions=partitions, groups=groups)

    # What faults call.

    def note(self, **details):
        self.notes.update(details)

    def ask(self, *command):
        """Asks for a change through any broker. In a storm it may well be refused."""
        [broker] = self.some(1)
        return self.stage.administer(broker, *command, "--no-wait", seconds=5)

    def others(self, *these):
        return [broker.id for broker in self.stage.brokers if broker.id not in these]

    def some(self, count):
        return self.random.sample(self.others(), count)

    @contextlib.contextmanager
    def take(self, count, among=None, destroy=False):
        """Brokers for one fault alone to stop and start. With `destroy` it may ruin one's disk."""
        free = [id for id in among or self.others() if id not in self.taken]
        if len(free) < count or (destroy and self.disk_destroyed):
            raise Unavailable
        chosen = self.random.sample(free, count)
        self.note(brokers=chosen)
        self.disk_destroyed |= destroy
        self.taken.update(chosen)
        yield [self.stage.brokers[id] for id in chosen]
        self.taken.difference_update(chosen)

    @contextlib.contextmanager
    def take_bucket(self):
        if "bucket" in self.taken:
            raise Unavailable
        self.taken.add("bucket")
        yield
        self.taken.remove("bucket")
