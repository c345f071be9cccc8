"""Under steady traffic the leaders come to rest, also while a stand-in leads for a broker that will not.

The rule for load goes by who really leads, and the rule for even counts by the preferred leaders. So each could undo the other.
"""

import time

import pytest

from traffic import Topic

SETTINGS = {"log.capacity": "128MiB", "balance.above": "10kB", "repair.after": "3s", "balance.partitions": "false"}


@pytest.mark.parametrize("illness", ["down"])
def test_leads_come_to_rest_beside_a_broker_that_leads_nothing(start_cluster, illness):
    cluster = start_cluster(settings=SETTINGS)
    topic, ill = Topic(cluster, partitions=3), cluster.brokers[1]
    cluster.wait_for_all(lambda it: all(log["leader"] == log["replicas"][0] for log in it["shards"]), "rest")
    partitions = topic.admin().list_topics(topic.name, timeout=30).topics[topic.name].partitions
    # Its shard is the busiest.
    topic.partitions += [index for index, it in partitions.items() if it.leader == ill.id]
    ill.kill()
    if illness == "wrong_bucket":
        ill.command.append("--set=bucket.prefix=elsewhere")
        ill.restart()
        cluster.wait_for_trouble("leads nothing that another can")

    def terms():
        return sum(shard["term"] for shard in cluster.status()["shards"])

    with topic.writing(per_second=1000):
        time.sleep(40)
        before = terms()
        time.sleep(60)
        elections = terms() - before
    assert elections == 0, f"{elections} changes of leader in a minute of steady traffic, long after the fault began"
