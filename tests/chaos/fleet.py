"""A stage whose machines come and go: brokers join, get a twin, or are succeeded by a restored cluster.

The clients learn of every address from a file, the address book.
"""

import json
import math
import random
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from chaos.batches.plan import LISTENER_PORTS
from chaos.history import Recorder
from chaos.machines import Machines
from chaos.processes import Broker
from chaos.stage import Stage

Status = dict[str, Any]
CHECKSUM_ALARM_SECONDS = 65
# One broker in four differs from the others in one of these.
ODDITIES: list[dict[str, object]] = [{"log.capacity": "256MiB"}, {"log.compress": False}, {"memory": "256MiB"}, {"seal.size": "1MiB"}]


def logs_of(status: Status) -> list[dict[str, Any]]:
    return [status["catalog"], *status["shards"]]


class Fleet(Stage):
    brokers: list[Broker]
    corrupts_until = -math.inf

    def __init__(self, folder: Path, size: int, recorder: Recorder, settings: dict[str, object], builds: list[str], random: random.Random) -> None:
        """A new machine gets the first of `builds`."""
        super().__init__(folder, Machines(disk_bytes=None), 0, recorder, settings, secure=False)
        self.random, self.address_book, self.generation = random, folder / "addresses.json", 0
        self.builds = builds
        self.calm_bucket = random.choice([{}, {"latency_ms": {"p50": 5, "p99": 60}}])
        # Those that run beside the cluster: a twin, or the cluster that was restored from.
        self.outsiders: list[Broker] = []
        self.last_status: Status = {}
        self.brokers = self.new_machines(list(range(size)), [])
        self.publish()
        threading.Thread(target=self.follow_statuses, daemon=True).start()

    def follow_statuses(self) -> None:
        while not self.over.wait(0.4):
            for broker in self.brokers:
                self.status_of(broker)

    def status_of(self, broker: Broker) -> Status | None:
        if (status := broker.status(timeout=2)) and status["shards"] and broker in self.brokers:
            self.last_status = status
        return status

    def new_machines(self, ids: list[int], peers: list[Broker]) -> list[Broker]:
        """Configured to join `peers` and each other, and not yet started."""
        brokers = [Broker(len(self.machines) + rank, self.folder, self.network, self.recorder) for rank in range(len(ids))]
        for id, broker in zip(ids, brokers):
            broker.id, broker.generation, broker.seconds_to_stop = id, self.generation, 40
            own = {"rack": f"rack-{id % 3}", "listeners.vans.listen": f"{broker.host}:{LISTENER_PORTS[1]}"}
            oddity = self.random.choice(ODDITIES) if self.random.random() < 0.25 else {}
            self.set_environment(broker)
            broker.install(self.builds[0])
            broker.configure(self.settings | own | oddity | {"join": [peer.peer for peer in peers or brokers]})
        self.machines += brokers
        return brokers

    def publish(self) -> None:
        draft, everyone = self.address_book.with_suffix(".draft"), self.brokers + self.outsiders
        for broker in everyone:
            self.recorder.record("address", host=broker.host, broker=broker.id, generation=broker.generation)
        draft.write_text(json.dumps([(broker.host, broker.settings["rack"], broker.generation) for broker in everyone]))
        draft.rename(self.address_book)

    def offline(self, command: str, *flags: str, brokers: list[Broker]) -> subprocess.CompletedProcess[str]:
        """Runs a command that begins a cluster of these brokers."""
        start, done = self.recorder.now(), self.weir(command, *flags, f"--config={brokers[0].config}", f"--brokers={len(brokers)}")
        self.recorder.record("command", start, command=[command, *flags], worked=done.returncode == 0, said=(done.stdout + done.stderr)[-2000:])
        return done

    def set_bucket_faults(self, **faults: object) -> None:
        super().set_bucket_faults(**faults)
        self.corrupts_until = math.inf if "corrupt_get_rate" in faults else min(self.corrupts_until, time.monotonic())

    def true_complaints(self) -> list[str]:
        """What the status may rightly still say when every fault is over."""
        causes = {
            # A machine that is shared limps by itself.
            "limps": True,
            "its time of day": any(broker.clock_shift.exists() and int(broker.clock_shift.read_text()) for broker in self.brokers),
            "producers: new ones": "tuning.max_producers" in self.settings,
            "failed its checksum": time.monotonic() < self.corrupts_until + CHECKSUM_ALARM_SECONDS,
        }
        return [complaint for complaint, has_cause in causes.items() if has_cause]

    def is_well(self, despite_troubles: bool = False) -> bool:
        excuses = self.true_complaints()
        return all(
            (status := self.status_of(broker))
            and status["caught_up"]
            and status["shards"]
            and not status["moves"]
            and all("has limped" in change or change.startswith("the upgrade") for change in status["changes"])
            and all(log["leader"] is not None and set(log["in_sync"]) == set(log["replicas"]) for log in logs_of(status))
            and (despite_troubles or all(any(excuse in str(trouble) for excuse in excuses) for trouble in status["troubles"]))
            for broker in self.brokers
        )

    def record_stall(self, what: str) -> None:
        def gist(status: Status) -> list[object]:
            logs = [(log["leader"], log["replicas"], log["in_sync"]) for log in logs_of(status)]
            return [status["summary"], status["advice"], status["moves"], status["changes"], logs]

        self.recorder.record("stall", what=what, statuses={broker.name: (it := broker.status()) and gist(it) for broker in self.brokers})
