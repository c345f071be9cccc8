"""The faults. To add one, write a generator that does harm, yields, and undoes it.

It yields the brokers that it has put out of action: every partition with a majority outside them
must go on taking writes. It yields None if nothing can be expected while it lasts.
"""

import contextlib
import itertools
import signal
import time
from collections.abc import Callable, Iterator

Harm = Iterator[set[int] | None]
FAULTS = {}
# Drawn only with `--harsh`, or by name. Any other that is added changes which faults a seed draws.
HARSH = set()
# Drawn only by the scenarios, since they need a `Tempest`.
OF_SCENARIOS = set()
# Drawn only where `--fault` names them.
BY_NAME = set()


class Unavailable(Exception):
    """The fault cannot strike now, as when what it needs is in the hands of another."""


def fault(weight=1, alone=False, harsh=False):
    """One that strikes `alone` waits for the cluster on its way, which a storm would not let it."""

    def register(generator):
        FAULTS[generator.__name__] = contextlib.contextmanager(generator), weight, alone
        if harsh:
            HARSH.add(generator.__name__)
        return generator

    return register


def scenario_fault(generator):
    OF_SCENARIOS.add(generator.__name__)
    return fault()(generator)


def by_name(generator):
    BY_NAME.add(generator.__name__)
    return fault(3)(generator)


def ids(brokers):
    return {broker.id for broker in brokers}


def both_ways(one, other):
    return [*itertools.product(one, other), *itertools.product(other, one)]


@contextlib.contextmanager
def down(brokers, how=signal.SIGKILL):
    for broker in brokers:
        broker.stop(how)
    yield
    for broker in brokers:
        broker.start()


def kill_at_once(brokers):
    """None of them sees another die."""
    with contextlib.ExitStack() as pauses:
        for broker in brokers:
            pauses.enter_context(broker.paused())
        for broker in brokers:
            broker.stop()


def comes_true(condition: Callable[[], object], seconds: float, every: float = 0.3) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True
