"""APPEND and SUBTRACT change the list that a topic has, and not one that it had."""

from cluster import SMALL_LOG, wait_until
from kits import any_request as wire

APPEND, TOPIC = 2, 2
LIST = "leader.replication.throttled.replicas"


def test_two_appends_that_succeed_both_count(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "scans", 4)
    resource = {"ResourceType": TOPIC, "ResourceName": "scans"}
    links, items = [wire.Link(address) for _ in range(8)], {f"{number}:0" for number in range(8)}
    for link, item in zip(links, items):
        change = {"Name": LIST, "ConfigOperation": APPEND, "Value": item}
        link.send("IncrementalAlterConfigs", 1, Resources=[resource | {"Configs": [change]}])
    appended = {item for link, item in zip(links, items) if link.receive()["Responses"][0]["ErrorCode"] == 0}

    def has_all():
        answer = wire.ask(address, "DescribeConfigs", 4, Resources=[resource | {"ConfigurationKeys": [LIST]}])
        return appended <= set(answer["Results"][0]["Configs"][0]["Value"].split(","))

    wait_until(has_all, f"the list to have all of {appended}, which were answered with success", 10)
