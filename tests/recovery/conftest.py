"""Fixtures for the tests of old disks."""

from collections.abc import Callable

import pytest

from cluster import Cluster
from kits.old_disks import LOGS_ALONE


@pytest.fixture
def start_single(start_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Starts a single broker that is to `grow`."""
    return lambda settings=LOGS_ALONE: start_cluster(brokers=1, shards=1, settings=settings)
