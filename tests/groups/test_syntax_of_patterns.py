"""A pattern has RE2's syntax."""

import uuid

import pytest

from cluster import wait_until
from kits import any_request as wire


@pytest.mark.parametrize("pattern", [r"[\w-.]+", "(?i)*"])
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


def test_lower_case_letters_match_no_capital_though_case_is_ignored(shared_cluster):
    address, stem = shared_cluster.brokers[0].kafka, uuid.uuid4().int
    for name, partitions in [(f"{stem}A", 2), (f"{stem}a", 1)]:
        wire.create_topic(address, name, partitions)
    me = {"GroupId": f"billing-{stem}", "MemberId": "m", "MemberEpoch": 0}
    wish = {"RebalanceTimeoutMs": 60_000, "TopicPartitions": [], "SubscribedTopicRegex": rf"{stem}(?i)\p{{Ll}}"}

    def assigned():
        answer = wire.ask(wire.coordinator(address, me["GroupId"]), "ConsumerGroupHeartbeat", 1, **me, **wish)
        me["MemberEpoch"] = answer["MemberEpoch"]
        topics = (answer["Assignment"] or {}).get("TopicPartitions", [])
        counts = sorted(len(it["Partitions"]) for it in topics)
        return 1 in counts and counts

    assert wait_until(assigned, "the topic in lower case") == [1], "it has the capital's partitions too"
