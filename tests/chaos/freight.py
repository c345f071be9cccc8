"""The high load: freight/ is a program on franz-go, which writes its own part of the history."""

import collections
import contextlib
import json
import subprocess
import time

from chaos.facts import HOLE
from chaos.load import PATIENCE_SECONDS, create_topic
from chaos.plan import FREIGHT, FREIGHT_PARTITIONS, rack_of
from chaos.probe import Router
from cluster import ROOT

PARTITIONS = [f"{FREIGHT}/{index}" for index in range(FREIGHT_PARTITIONS)]
# Each writes to 40 partitions, and lingers 5 ms. At a million records a second, a batch has three.
PRODUCERS = 45


class Freight(contextlib.AbstractContextManager):
    """Flows during the block, at the end of which its groups read to the end. At a rate of 0 it does nothing."""

    def __init__(self, target, recorder, rate):
        self.target, self.recorder, self.rate = target, recorder, rate
        self.file = recorder.folder / "freight.jsonl"

    def __enter__(self):
        if self.rate:
            with Router(self.target, self.recorder, "setup") as router:
                create_topic(router, FREIGHT, FREIGHT_PARTITIONS)
            self.ends()
            self.program = self.start()
        return self

    def start_kip_848(self):
        if self.rate:
            print(file=self.program.stdin, flush=True)

    def __exit__(self, failure, *_):
        if self.rate and failure:
            self.program.kill()
        elif self.rate:
            self.finish(self.program, "")

    def sweep(self, name):
        if not self.rate:
            return
        start, cuts, ends = self.recorder.now(), collections.defaultdict(set), self.ends()
        with open(self.file) as lines:
            for event in (json.loads(line) for line in lines if '"op":"stretch"' in line):
                first = event["offset"] % HOLE
                cuts[event["partition"]] |= {first, first + event["count"]}
        asked = {"Ends": ends, "Cuts": [sorted(cuts[partition]) for partition in PARTITIONS]}
        self.finish(self.start(Sweep=name), json.dumps(asked))
        self.recorder.record("freight_sweep", start, client=name, ends=dict(zip(PARTITIONS, ends)))

    def ends(self):
        """0 where nobody tells, so that the sweep comes up short."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        with Router(self.target, self.recorder, "finish") as router:
            told = [router.at_leader(at, lambda probe: probe.list_offset(at), deadline) for at in PARTITIONS]
        return [latest["offset"] if latest else 0 for latest in told]

    def start(self, **more):
        addresses, login = self.target.addresses, self.target.settings
        racks = [rack_of(broker, self.target.zones) for broker in range(len(addresses))]
        plan = {"Addresses": addresses, "Racks": racks, "Zero": self.recorder.zero}
        plan |= {"CA": login.get("ssl.ca.location"), "User": login.get("sasl.username"), "Password": login.get("sasl.password")}
        plan |= {"Partitions": FREIGHT_PARTITIONS, "Producers": PRODUCERS, "Rate": self.rate, **more}
        with open(self.file, "a") as events, open(self.file.with_suffix(".log"), "a") as log:
            command = [ROOT / "target/clients/freight", json.dumps(plan)]
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=events, stderr=log, text=True)

    def finish(self, program, last_words):
        program.communicate(last_words)
        if program.returncode != 0:
            self.recorder.record("client_failed", why="freight failed: see freight.log")
