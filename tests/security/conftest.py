"""Secured clusters, and the stock clients' programs to point at them."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parent.parent / "clients"))

from secured import Secured  # noqa: E402


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """For tests that do it no harm."""
    with Secured(tmp_path_factory.mktemp("secured")) as cluster:
        yield cluster.start()


@pytest.fixture
def own_cluster(tmp_path):
    with Secured(tmp_path) as cluster:
        yield cluster.start()
        print(cluster.logs())
