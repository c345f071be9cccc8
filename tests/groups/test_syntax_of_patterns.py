"""A pattern has RE2's syntax."""

import uuid

import pytest

from cluster import wait_until
from kits import any_request as wire


@pytest.mark.parametrize("pattern", [r"[\w-.]+"])
def test_a_class_may_have_a_hyphen_after_another_class(request, pattern):
    address = request.getfixturevalue("shared_cluster").brokers[0].kafka
    group = f"billing-{uuid.uuid4()}"
    join = {"GroupId": group, "MemberId": "m", "RebalanceTimeoutMs": 1000, "TopicPartitions": []}

    def answered():
        coordinator = wire.coordinator(address, group)
        answer = wire.ask(coordinator, "ConsumerGroupHeartbeat", 1, SubscribedTopicRegex=f"scans{pattern}", **join)
        return answer["ErrorCode"] not in wire.RETRIABLE and answer

    answer = wait_until(answered, "the coordinator")
    assert answer["ErrorCode"] == 0, answer["ErrorMessage"]
