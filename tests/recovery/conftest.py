"""Fixtures for the tests of old disks."""

from collections.abc import Callable

import pytest

from cluster import WEIR, Cluster
from kits.old_disks import LOGS_ALONE
from kits.previous_release import PREVIOUS, needs_previous


@pytest.fixture(params=["grown offline", pytest.param("grown at version 4", marks=needs_previous)])
def start_single(request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Starts a single broker that is to `grow`, under this build or under the previous release."""
    binary = WEIR if request.param == "grown offline" else PREVIOUS
    return lambda settings=LOGS_ALONE: start_cluster(brokers=1, shards=1, settings=settings, binary=binary)
