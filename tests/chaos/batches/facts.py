"""What the history proves about batches: who sent each, where it was seen, and what a disaster may have taken."""

import bisect
import functools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from types import SimpleNamespace as Event
from typing import Any, NamedTuple

from chaos.batches.encoding import StoredBatch
from chaos.batches.plan import EARLIEST, LATEST
from chaos.batches.shortening import Originals
from chaos.batches.wire import Fetched, Listed
from chaos.facts import Floor, History, claim

# What is wrong, and the events that show it.
Violations = Iterator[tuple[str, list[Event]]]
# No partition gets this far by its records, so a longer step is a disaster's.
LEAST_HOLE = 1 << 31


class Highest:
    """For each key, the highest value that was known before each time."""

    def __init__(self, facts: Iterable[tuple[float, Hashable, int]], default: int = 0) -> None:
        self.floor, self.default = Floor(), default
        for time, key, value in sorted(facts, key=lambda fact: fact[0]):
            self.floor.lift(key, value, {"end": time})

    def before(self, key: Hashable, time: float) -> int:
        return max(self.floor.before(key, time)[0], self.default)


def name_and_life(partition: str) -> tuple[str, int]:
    """Its topic's name, and how many topics have had that before."""
    name, _, life = partition.rpartition("/")[0].partition("#")
    return name, int(life or 0)


class Sighting(NamedTuple):
    """A batch that was acknowledged or read."""

    partition: str
    offset: int
    records: int
    digest: str
    time: int
    witness: Event


class Facts:
    """Each event gets the `generation` of the broker that it was sent to."""

    def __init__(self, history: History) -> None:
        generations = {event["host"]: event["generation"] for event in history.of("address")}
        self.of: dict[str, list[Event]] = defaultdict(list)
        for event in history.events:
            if event["op"].startswith("batches."):
                self.of[event["op"].removeprefix("batches.")].append(Event(generation=generations.get(event.get("host"), 0), **event))
        # A restore has the generation that it begins, and a revival has none. Only what was confirmed after `safe` may be lost.
        self.disasters = [Event(**event) for event in history.of("disaster") if "safe" in event]
        self.resumed_at = {event["generation"]: event["start"] for event in history.of("resume")}
        self.pauses = [Event(**event) for event in history.of("silence") if "host" in event]
        self.spells_of_too_few_brokers = [Event(**event) for event in history.of("too_few_brokers")]
        # From then on the cluster is at the newest version.
        finishes = [it["end"] for it in history.of("step") if it["what"] == "finish the upgrade"]
        self.upgraded_at = min(finishes, default=float("inf")) if any(it["name"] == "upgrade" for it in history.of("scenario")) else 0
        self.had_wrong_clocks = any(fault["name"] == "wrong_clock" for fault in history.of("fault"))

        self.attempts: dict[str, list[Event]] = defaultdict(list)
        for attempt in self.of["produce"]:
            self.attempts[attempt.digest].append(attempt)
        self.acks = [attempt for attempt in self.of["produce"] if attempt.error == 0]
        originals = Originals(self.of["produce"], self.of["fetch"], self.of["trim"])

        def as_sent(read: Event, partition: str, asked: int, batches: list[list[Any]]) -> list[StoredBatch]:
            return [originals.restore(read, partition, asked, StoredBatch(*it)) for it in batches]

        # Each row of an answer, with its partition and the offset or the time that was asked for.
        self.fetched: list[tuple[Event, str, int, Fetched]] = [
            (fetch, partition, asked, Fetched(error, watermark, log_start, replica, as_sent(fetch, partition, asked, batches)))
            for fetch in self.of["fetch"]
            for partition, asked, error, watermark, log_start, replica, batches in fetch.rows
        ]
        self.listed: list[tuple[Event, str, int, Listed]] = [
            (listing, partition, asked, Listed(*row)) for listing in self.of["list"] for partition, asked, *row in listing.rows
        ]
        self.last_sweeps = {sweep.partition: sweep for sweep in self.of["sweep"]}
        self.swept = {
            partition: [batch for batch in as_sent(sweep, partition, sweep.first, sweep.batches) if batch.records]
            for partition, sweep in self.last_sweeps.items()
        }
        self.kept_at = {partition: {batch.digest: batch.offset for batch in batches} for partition, batches in self.swept.items()}

        ends = [(ack, ack.partition, ack.offset + ack.count) for ack in self.acks]
        ends += [(fetch, partition, row.watermark) for fetch, partition, _, row in self.fetched if row.error == 0]
        ends += [(listing, partition, row.offset) for listing, partition, asked, row in self.listed if (asked, row.error) == (LATEST, 0)]
        self.ends = Highest((proof.end, (partition, proof.generation), end) for proof, partition, end in ends)

        # Where each partition begins whose topic has taken the name of an earlier one.
        self.first_starts: dict[str, int] = {}
        starts = [(partition, row.log_start) for _, partition, _, row in self.fetched if row.error == 0 and row.preferred_replica < 0]
        starts += [(partition, row.offset) for _, partition, asked, row in self.listed if (asked, row.error) == (EARLIEST, 0)]
        for partition, start in starts + [(ack.partition, ack.offset) for ack in self.acks]:
            if name_and_life(partition)[1]:
                self.first_starts[partition] = min(start, self.first_starts.get(partition, start))

        # For each partition and offset, the first sighting.
        self.known: dict[str, dict[int, Sighting]] = defaultdict(dict)
        for seen in self.sightings():
            self.known[seen.partition].setdefault(seen.offset, seen)
        self.last_offsets_to_keep = functools.cache(self.find_last_offsets_to_keep)

    def batches_read(self) -> Iterator[tuple[Event, str, StoredBatch]]:
        return ((fetch, partition, batch) for fetch, partition, _, row in self.fetched for batch in row.batches)

    def sightings(self) -> Iterator[Sighting]:
        for ack in self.acks:
            yield Sighting(ack.partition, ack.offset, ack.count, ack.digest, ack.time, ack)
        for fetch, partition, batch in self.batches_read():
            if batch.records:
                yield Sighting(partition, batch.offset, batch.records, batch.digest, batch.time, fetch)

    def end_before(self, event: Event, partition: str) -> int:
        return self.ends.before((partition, event.generation), event.start)

    def first_sent(self, digest: str) -> float:
        return min(attempt.start for attempt in self.attempts[digest])

    def may_be_lost(self, event: Event) -> bool:
        """Whether a disaster may have taken what this event confirmed."""
        return any(event.end >= it.safe and (event.generation < it.generation if it.generation else event.start < it.end) for it in self.disasters)

    def was_restored_from(self, event: Event) -> bool:
        """Whether the cluster that answered had been succeeded by then."""
        return any(event.generation < (it.generation or 0) and it.start < event.end for it in self.disasters)

    def is_a_hole(self, start: int, end: int) -> bool:
        return bool(self.disasters) and end - start > LEAST_HOLE

    def may_skip(self, partition: str, start: int, end: int) -> bool:
        """Whether an earlier topic of its name or a disaster explains that step: no batch that had to be kept lies within it."""
        if end <= self.first_starts.get(partition, 0):
            return True
        if not self.disasters:
            return False
        offsets = self.last_offsets_to_keep(partition)
        return bisect.bisect_left(offsets, start) == bisect.bisect_left(offsets, end)

    def find_last_offsets_to_keep(self, partition: str) -> list[int]:
        def was_at_risk(witness: Event) -> bool:
            return any(it.safe <= witness.end and (it.generation or witness.start < it.end) for it in self.disasters)

        kept = {batch.offset for batch in self.swept.get(partition, [])}
        return sorted(it.offset + it.records - 1 for it in self.known[partition].values() if it.offset in kept or not was_at_risk(it.witness))


facts_of = functools.lru_cache(maxsize=1)(Facts)


def claim_about_batches(function: Callable[[Facts], Violations]) -> Callable[[Facts], Violations]:
    @claim
    @functools.wraps(function)
    def check(history: History) -> Iterator[tuple[str, list[dict[str, Any]]]]:
        for what, events in function(facts_of(history)):
            yield what, [vars(event) for event in events]

    return function
