"""One thread's connections, and its own, possibly stale, idea of who leads. It records each request with its answer."""

import dataclasses
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from multiprocessing.synchronize import Event as Flag
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from chaos.batches import wire
from chaos.batches.encoding import GZIP, ZSTD, Sequence, StoredBatch, digest, encode_batch
from chaos.batches.plan import EARLIEST, HANG_SECONDS, LATEST, LISTENER_PORTS, PARTITIONS, SHRINKING, TOPICS, topic_of
from chaos.batches.wire import Fetched, FetchOptions, Listed, Member
from chaos.history import Recorder
from chaos.plan import split

T = TypeVar("T")
WEIGHTS = [1 / (1 + (rank * 37) % len(PARTITIONS)) + 0.1 * (partition in SHRINKING) for rank, partition in enumerate(PARTITIONS)]


@dataclasses.dataclass
class Shared:
    """What the clients of one process have in common."""

    address_book: Path
    flooding: Flag
    has_disasters: bool = False
    has_many_producers: bool = False
    # The furthest that any of them has seen each partition reach.
    ends: Counter[str] = dataclasses.field(default_factory=Counter)
    last_written: str = PARTITIONS[0]


class Address(NamedTuple):
    host: str
    rack: str
    # How many restores lie before the cluster that it belongs to.
    generation: int


@dataclasses.dataclass
class Batch:
    data: bytes
    records: int
    time: int
    sequence: Sequence
    codec: int
    is_misnumbered: bool = False
    is_acknowledged: bool = False


@dataclasses.dataclass
class Sweep:
    first: int
    position: int
    last: int
    batches: list[StoredBatch]


def busy_partition() -> str:
    return random.choices(PARTITIONS, WEIGHTS)[0]


class Client:
    def __init__(self, shared: Shared, recorder: Recorder, is_loyal: bool = False) -> None:
        """After a restore, one that `is_loyal` stays with the old cluster for as long as any of that is left."""
        self.shared, self.ends, self.recorder, self.is_loyal = shared, shared.ends, recorder, is_loyal
        self.now: Callable[[], float] = recorder.now
        self.port, self.topics, self.generation = random.choice(LISTENER_PORTS), list(TOPICS), 0
        self.links: dict[str, wire.Connection] = {}
        self.leaders: dict[str, str] = {}
        self.hosts: dict[int, str] = {}
        # What the history calls a topic whose name is used again.
        self.lives: dict[str, str] = {}
        self.book: list[Address] = []
        self.book_read_at = self.refreshed_at = 0.0

    def record(self, op: str, start: float, host: str | None, **fields: object) -> None:
        self.recorder.record(f"batches.{op}", start, host=host, **fields)

    def label(self, partition: str) -> str:
        topic, index = split(partition)
        return f"{self.lives.get(topic, topic)}/{index}"

    def addresses(self) -> list[Address]:
        if self.now() - self.book_read_at > 0.3:
            self.book, self.book_read_at = [Address(*it) for it in json.loads(self.shared.address_book.read_text())], self.now()
            generations = [address.generation for address in self.book]
            generation = min(generations) if self.is_loyal else max(generations)
            if generation != self.generation:
                self.generation, self.leaders = generation, {}
        return self.book

    def anyone(self) -> str:
        return random.choice([address.host for address in self.addresses() if address.generation == self.generation])

    def connect(self, host: str, timeout: float) -> wire.Connection:
        if host not in self.links:
            self.links[host] = wire.Connection(host, self.port, timeout)
        self.links[host].socket.settimeout(timeout)
        return self.links[host]

    def hang_up(self, host: str, why: OSError, timeout: float, request: str) -> None:
        if link := self.links.pop(host, None):
            link.socket.close()
            if isinstance(why, TimeoutError) and timeout >= HANG_SECONDS:
                self.record("hang", self.now() - timeout, host, request=request)

    def ask(self, host: str, request: Callable[..., T], *arguments: object, timeout: float | None = None) -> tuple[float, T | None]:
        """When it was sent, and the answer, if one came."""
        start, timeout = self.now(), timeout or random.choice([1, 2, 6])
        try:
            link = self.connect(host, timeout)
            start = self.now()
            return start, request(link, *arguments)
        except OSError as error:
            self.hang_up(host, error, timeout, request.__name__)
            time.sleep(0.02)
            return start, None

    def refresh(self) -> None:
        time.sleep(max(0, self.refreshed_at + 0.05 - self.now()))
        start, told = self.ask(host := self.anyone(), wire.metadata, self.topics, timeout=1)
        self.refreshed_at = self.now()
        if told:
            self.hosts = told.hosts
            errors = {topic: error for topic, (error, _) in told.topics.items()}
            self.record("metadata", start, host, port=self.port, ports=list(told.ports), errors=errors)
            for _, leaders in told.topics.values():
                self.leaders |= {partition: told.hosts[leader] for partition, leader in leaders.items() if leader in told.hosts}

    def leader(self, partition: str) -> str:
        self.addresses()
        if partition not in self.leaders:
            self.refresh()
        return self.leaders.get(partition) or self.anyone()

    def led_by(self, host: str, partitions: Iterable[str]) -> list[str]:
        return [partition for partition in partitions if self.leaders.get(partition) == host]

    def new_batch(self, sequence: Sequence | None = None) -> Batch:
        records, sequence = random.choice([1, 1, 1, 2, 5, 20, 80, 399]), sequence or Sequence()
        size = random.choice([0, 30, 150, 150, 1000, 4000]) if random.random() > 0.002 else 400_000
        if self.shared.flooding.is_set():
            size = random.randrange(100_000)
        time_ms = int(self.now() * 1000) - random.choice([0] * 8 + [3000, 30_000])
        codec = random.choice([0, 0, 0, GZIP, ZSTD])
        return Batch(encode_batch(records, size, time_ms, sequence, codec), records, time_ms, sequence, codec)

    def produce(self, host: str, requests: list[dict[str, Batch]], timeout: float, abandon: bool = False) -> list[tuple[str, int | None]]:
        """Sends all the requests before it reads an answer. Gives the partition and the error of each batch that was sent."""
        starts: list[float] = []
        results: list[tuple[str, int | None]] = []

        def note(index: int, answer: Mapping[str, tuple[int, int]]) -> None:
            for partition, batch in requests[index].items():
                error, offset = answer.get(partition, (None, -1))
                self.record(
                    "produce", starts[index], host, partition=self.label(partition), error=error, offset=offset,
                    digest=digest(batch.data), size=len(batch.data), count=batch.records, time=batch.time,
                    producer=batch.sequence.producer, sequence=batch.sequence.first, misnumbered=batch.is_misnumbered,
                    producer_epoch=batch.sequence.epoch, codec=batch.codec, link=link.name, turn=first_turn + index,
                )  # fmt: skip
                results.append((partition, error))
                if error == 0:
                    batch.is_acknowledged = True
                    self.ends[partition] = max(self.ends[partition], offset + batch.records)
                    if topic_of(partition) in TOPICS:
                        self.shared.last_written = partition

        answered = 0
        try:
            link = self.connect(host, timeout)
            first_turn = link.sent
            for request in requests:
                starts.append(self.now())
                wire.send_produce(link, {partition: batch.data for partition, batch in request.items()}, random.choice([-1, -1, 1]))
            if abandon:
                raise ConnectionAbortedError
            for index in range(len(requests)):
                note(index, wire.receive_produce(link))
                answered += 1
        except OSError as failure:
            self.hang_up(host, failure, timeout, "produce")
            for index in range(answered, len(starts)):
                note(index, {})
        if answered < len(requests) or any(error for _, error in results):
            self.refresh()
        return results

    def fetch(
        self, host: str, offsets: Mapping[str, int], how: FetchOptions, timeout: float | None = None, in_session: Mapping[str, int] | None = None
    ) -> tuple[int | None, dict[str, Fetched]]:
        """Leaves out the offsets that the session has already. Gives the session's id, or None if the fetch failed, and the rows."""
        changed = dict(offsets.items() - (in_session or {}).items())
        start, answer = self.ask(host, wire.fetch, changed, how, timeout=timeout)
        if not answer or answer[0]:
            return None, {}
        _, session, rows = answer
        followed = sum(self.leaders.get(partition, host) != host for partition, row in rows.items() if row.batches and how.rack)
        told = [(self.label(partition), offsets.get(partition), *row) for partition, row in rows.items()]
        self.record("fetch", start, host, from_follower=followed, rows=told)
        for partition, row in rows.items():
            if row.error == 0:
                self.ends[partition] = max(self.ends[partition], row.watermark)
        return session, rows

    def list_offsets(self, host: str, times: Mapping[str, int], timeout: float | None = None) -> dict[str, Listed]:
        """Gives the rows without an error."""
        start, rows = self.ask(host, wire.list_offsets, times, timeout=timeout)
        if rows:
            self.record("list", start, host, rows=[(self.label(partition), times[partition], *row) for partition, row in rows.items()])
        return {partition: row for partition, row in (rows or {}).items() if row.error == 0}

    def coordinator(self, group: str) -> str:
        start, answer = self.ask(host := self.anyone(), wire.coordinator, group, timeout=1)
        if answer and answer[0] == 0:
            self.record("coordinator", start, host, port=self.port, ports=[answer[2]])
            return answer[1]
        time.sleep(0.05)
        return self.anyone()

    def commit(self, host: str, group: str, offsets: Mapping[str, int], timeout: float | None = None, member: Member | None = None) -> set[int]:
        """Gives the codes in the answer."""
        start, errors = self.ask(host, wire.commit, group, offsets, member or Member(), timeout=timeout)
        rows = [(self.label(partition), offset, (errors or {}).get(partition)) for partition, offset in offsets.items()]
        self.record("commit", start, host, group=group, member=bool(member), rows=rows)
        return set((errors or {}).values())

    def read_commits(self, host: str, group: str, partitions: Iterable[str], timeout: float | None = None) -> bool:
        start, answer = self.ask(host, wire.committed, group, partitions, timeout=timeout)
        if not answer:
            return False
        rows, error = answer
        self.record("committed", start, host, group=group, error=error, rows=[(self.label(it), *row) for it, row in rows.items()])
        return error == 0

    def sweep(self, partitions: Iterable[str], seconds: float) -> dict[str, Any]:
        """Reads partitions from their starts to their ends. Gives those that it could not finish, with how far it got."""
        began, unfinished = self.now(), set(partitions)
        sweeps: dict[str, Sweep] = {}
        while unfinished and self.now() < began + seconds:
            self.refresh()
            for host in {self.leader(partition) for partition in unfinished}:
                led = self.led_by(host, unfinished)
                self.sweep_on(host, led, sweeps)
                for partition in led:
                    if (it := sweeps.get(partition)) and it.position >= it.last:
                        unfinished.remove(partition)
                        self.record("sweep", began, host, partition=self.label(partition), first=it.first, last=it.last, batches=it.batches)
        return {partition: (it := sweeps.get(partition)) and (it.first, it.position, it.last) for partition in unfinished}

    def sweep_on(self, host: str, partitions: list[str], sweeps: dict[str, Sweep]) -> None:
        if fresh := [partition for partition in partitions if partition not in sweeps]:
            starts, ends = (self.list_offsets(host, dict.fromkeys(fresh, which), 10) for which in (EARLIEST, LATEST))
            sweeps |= {it: Sweep(starts[it].offset, starts[it].offset, ends[it].offset, []) for it in starts.keys() & ends.keys()}
        for _ in range(20):
            offsets = {it: sweeps[it].position for it in partitions if it in sweeps and sweeps[it].position < sweeps[it].last}
            if not offsets:
                return
            _, rows = self.fetch(host, offsets, FetchOptions(200, 1 << 20, 16 << 20), 10)
            for partition, row in rows.items():
                if row.error == 1:  # Its start has moved on.
                    del sweeps[partition]
                for batch in row.batches:
                    sweeps[partition].batches.append(batch)
                    sweeps[partition].position = batch.offset + batch.span
            partitions = [partition for partition, row in rows.items() if row.error == 0]

    def hear_from(self, partitions: Iterable[str], seconds: float) -> set[str]:
        """Gives the partitions that did not tell their latest offset in that time."""
        deadline, silent = self.now() + seconds, set(partitions)
        while silent and self.now() < deadline:
            silent -= self.list_offsets(self.anyone(), dict.fromkeys(silent, LATEST), 3).keys()
            time.sleep(0.1)
        return silent

    def write_to(self, partitions: Iterable[str], seconds: float) -> set[str]:
        """Gives the partitions that took no write in that time."""
        deadline, unwritten = self.now() + seconds, set(partitions)
        while unwritten and self.now() < deadline:
            for host in {self.leader(partition) for partition in unwritten}:
                if request := {partition: self.new_batch() for partition in self.led_by(host, unwritten)}:
                    unwritten -= {partition for partition, error in self.produce(host, [request], 4) if error == 0}
        return unwritten
