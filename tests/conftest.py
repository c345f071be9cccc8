"""Fixtures for every folder of system tests."""

import contextlib
import itertools

import pytest

from cluster import SMALL_LOG, Cluster, claim_ports


@pytest.fixture
def start_cluster(tmp_path):
    """Starts clusters for this test alone: `start_cluster(brokers=3, settings={...})`."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(*flags, **options):
            cluster = stack.enter_context(Cluster(tmp_path / f"weir-{next(numbers)}", **options))
            # pytest shows what was printed only if the test fails.
            stack.callback(lambda: print(cluster.logs()))
            return cluster.start(*flags)

        yield start


@pytest.fixture
def ports():
    """Free ports, for what a test runs beside its cluster."""
    claim, first = claim_ports()
    with claim:
        yield iter(range(first, first + 100))


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A cluster for tests that do it no harm. They use it one at a time."""
    with Cluster(tmp_path_factory.mktemp("weir"), settings=SMALL_LOG) as cluster:
        yield cluster.start()
