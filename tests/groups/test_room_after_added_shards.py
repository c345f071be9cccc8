"""Shards are added to a cluster whose groups are well within their limit. Its groups must go on."""

import subprocess
import time

from cluster import WEIR, wait_until
from kits import any_request as wire


def start_a_consumer(address, group):
    """The code that a classic member ends up with. It leaves again."""

    def attempt():
        with wire.Link(wire.coordinator(address, group)) as link:
            protocols = [{"Name": "range", "Metadata": b""}]
            join = {"SessionTimeoutMs": 10_000, "ProtocolType": "consumer", "Protocols": protocols}
            answer = link.ask("JoinGroup", 3, GroupId=group, **join)
            me = {"GroupId": group, "MemberId": answer["MemberId"]}
            if answer["ErrorCode"] == 0:
                answer = link.ask("SyncGroup", 2, GenerationId=answer["GenerationId"], **me)
                link.ask("LeaveGroup", 2, **me)
        return answer["ErrorCode"] not in wire.RETRIABLE and [answer["ErrorCode"]]

    return wait_until(attempt, "a member to be answered")[0]


def test_added_shards_take_no_room_from_the_groups_that_are_there(start_cluster):
    cluster = start_cluster(brokers=3, shards=1, settings={"log.capacity": "256MiB"})
    address = cluster.leader().kafka
    wire.create_topic(address, "scans", 1000)
    offsets = [{"Name": "scans", "Partitions": [{"PartitionIndex": index} for index in range(1000)]}]
    for number in range(75):
        answer = wire.ask(address, "OffsetCommit", 8, GroupId=f"service-{number}", Topics=offsets)
        assert {it["ErrorCode"] for it in answer["Topics"][0]["Partitions"]} == {0}
    assert start_a_consumer(address, "service-0") == 0
    time.sleep(2)
    assert "groups are at" not in str(cluster.status()["troubles"])

    # It may refuse.
    subprocess.run([WEIR, "add-shards", "--total=3", f"--dir={cluster.dir}"], check=False)
    time.sleep(3)
    code = start_a_consumer(address, "service-0")
    assert code == 0, f"a consumer of an old group cannot start again: {cluster.status()['troubles']}"
