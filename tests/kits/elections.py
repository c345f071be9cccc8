"""Tells an election that a busy machine caused from one that Weir or its clients did.

The kernel is the witness. It counts the time for which a thread was ready and got no processor,
which leaves out the time that the thread worked, or waited for a lock or a disk.
"""

import contextlib
import multiprocessing
import re
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from datetime import datetime
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from cluster import Cluster, wait_until
from raw_kafka import NOT_LEADER, REQUEST_TIMED_OUT

LOOK_EVERY = 0.05
# A stall is half of the shortest election timeout without a processor, within about the longest.
STALL, LOOKS = 0.15, 10
# A broker is found to limp within three seconds, and a leader that commits nothing steps down within six.
FOLLOWS_WITHIN = 7


class Election(NamedTuple):
    at: float
    log: str
    winner: int


def terms(cluster: Cluster) -> list[int]:
    """The latest that any broker knows: the catalog's, and each shard's."""
    statuses = wait_until(cluster.statuses, "the brokers to report their status")
    return [max(log["term"] for log in views) for views in zip(*([it["catalog"], *it["shards"]] for it in statuses))]


def elections(cluster: Cluster) -> list[Election]:
    """All that the brokers have logged, oldest first."""
    return sorted(
        Election(datetime.fromisoformat(at).timestamp(), log, broker.id)
        for broker in cluster.brokers
        for file in cluster.dir.glob(f"*-{broker.id}.log")
        for at, log in re.findall(r"^(\S+) +INFO is elected, .* log=(\S+) ", file.read_text(errors="replace"), re.MULTILINE)
    )


def blame_an_election(cluster: Cluster, *codes: int | None) -> None:
    """Fails unless one explains these answers to produces, of which None is a hang-up."""
    assert set(codes) <= {0, None, NOT_LEADER, REQUEST_TIMED_OUT}, f"no election explains {set(codes)}"
    since = time.time() - FOLLOWS_WITHIN
    wait_until(lambda: elections(cluster)[-1].at > since, f"an election to explain {set(codes)}", FOLLOWS_WITHIN)


def watch_for_stalls(brokers: list[Path], test: Connection) -> None:
    """When the test asks, tells it each time at which a thread of these processes had just stalled."""
    lost: defaultdict[Path, deque[float]] = defaultdict(lambda: deque(maxlen=LOOKS))
    stopped, stalls = dict.fromkeys(brokers, 0.0), []
    while not test.poll(LOOK_EVERY):
        for broker in brokers:
            stopped[broker] += LOOK_EVERY * (") T " in (broker / "stat").read_text())
            for thread in (broker / "task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    lost[thread].append(stopped[broker] + int((thread / "schedstat").read_bytes().split()[1]) / 1e9)
                    if lost[thread][-1] - lost[thread][0] >= STALL:
                        stalls.append(time.time())
    test.send(stalls)


@contextlib.contextmanager
def no_election_without_a_stall(cluster: Cluster) -> Iterator[Callable[..., None]]:
    """A lead that a stall has moved may also go back.

    It gives a `blame_an_election` for which the elections of the cluster's start are no excuse.
    """
    blamed: set[int | None] = set()

    def blame(*codes: int | None) -> None:
        blame_an_election(cluster, *codes)
        blamed.update(codes)

    # A process, since a thread would have to take turns with the test's own.
    forking = multiprocessing.get_context("fork")
    ours, theirs = forking.Pipe()
    brokers = [Path(f"/proc/{it.pid}") for it in cluster.brokers if it.pid]
    watcher = forking.Process(target=watch_for_stalls, args=[brokers, theirs], daemon=True)
    watcher.start()
    theirs.close()
    try:
        began, terms_before = time.time(), terms(cluster)
        yield blame
        if terms(cluster) != terms_before:
            wait_until(lambda: elections(cluster)[-1].at > began, "the new term's leader", FOLLOWS_WITHIN)
        held = elections(cluster)
        # The kernel counts a wait only when it has ended, which may be after the election.
        time.sleep(1 if blamed or held[-1].at > began else 0)
        ours.send("it is over")
        stalls = ours.recv()
    finally:
        watcher.kill()
        watcher.join()
    assert not blamed or stalls or held[-1].at > began - 1, f"neither an election nor a stall explains {blamed}"
    first_leaders = {it.log: it.winner for it in held if it.at <= began}
    leaders = dict(first_leaders)
    for election in (it for it in held if it.at > began):
        goes_back = leaders[election.log] != election.winner == first_leaders[election.log]
        assert goes_back or any(-1 < election.at - at < FOLLOWS_WITHIN for at in stalls), f"no stall explains {election}"
        leaders[election.log] = election.winner
