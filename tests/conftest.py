"""Fixtures for every folder of system tests."""

import contextlib
import gc
import itertools
import shutil
import sys

import pytest

from cluster import SMALL_LOG, Cluster, claim_ports
from kits.stalls import stalling


def pytest_addoption(parser):
    parser.addoption("--stalls", action="store_true", help="stall a broker now and then, to find tests that an election upsets")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    with stalling() if item.config.getoption("--stalls") else contextlib.nullcontext():
        return (yield)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown():
    """Ends the test's clients before its ports are given up.

    A failure, even an expected one, keeps the test's variables alive. A producer among them would go
    on calling those ports, and create its topic in the next cluster that has them.
    """
    for name in "last_exc", "last_type", "last_value", "last_traceback":
        vars(sys).pop(name, None)
    gc.collect()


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


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for tests that do it no harm. They use it one at a time."""
    with Cluster(tmp_path_factory.mktemp("weir"), settings=SMALL_LOG) as cluster:
        cluster.start().wait_in_sync()
        yield cluster
    shutil.rmtree(cluster.dir)
