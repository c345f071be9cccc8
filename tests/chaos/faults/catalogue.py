"""The faults. To add one, write a generator that does harm, yields, and undoes it.

It yields the brokers that it has put out of action: every partition with a majority outside them
must go on taking writes. It yields None if nothing can be expected while it lasts.
"""

import contextlib
import itertools
import signal

FAULTS = {}
# Drawn only with `--harsh`, or by name. Any other that is added changes which faults a seed draws.
HARSH = set()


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
