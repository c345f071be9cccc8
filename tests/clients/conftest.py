"""Where the tests run: on Weir, or on the Apache Kafka cluster that KAFKA_BOOTSTRAP names."""

import os

import pytest

pytest.register_assert_rewrite("topic", "observer", "stock")

from topic import Topic  # noqa: E402

KAFKA = os.environ.get("KAFKA_BOOTSTRAP")


def pytest_runtest_setup(item):
    if KAFKA and item.get_closest_marker("weir_only"):
        pytest.skip("only Weir promises this")


@pytest.fixture
def absent_topic(request):
    """A topic with a fresh name, not yet created."""
    cluster = None if KAFKA else request.getfixturevalue("shared_cluster")
    with Topic(KAFKA or cluster.bootstrap) as topic:
        yield topic
    if cluster:
        print(cluster.logs())


@pytest.fixture
def topic(absent_topic):
    return absent_topic.create()
