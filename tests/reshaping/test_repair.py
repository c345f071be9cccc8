"""A broker that is gone has its replicas rebuilt elsewhere, whatever else is wrong."""

import time

import pytest

from kits.elections import no_election_without_a_stall
from kits.operating import add_broker, comes_true, operate
from kits.single_links import SMALL, between, catalog_leader, relays_between, take_the_catalog_from, within
from survivors import revive
from traffic import Topic


@pytest.mark.parametrize("repair_after", ["3s"])
def test_a_repair_costs_no_shard_its_leader_while_the_logs_are_full(start_cluster, repair_after):
    """With a full log, "reads, elections and sealing carry on", also without the bucket."""
    settings = {"log.capacity": "128MiB", "repair.after": repair_after}
    cluster = start_cluster(brokers=4, settings=settings)
    first, topic = cluster.brokers[0], Topic(cluster, partitions=4)
    topic.write(4)

    cluster.bucket.kill()
    producer = topic.producer()
    while min(shard["fullness"] for shard in first.status()["shards"]) < 0.85:
        if len(producer) < 3000:
            topic.send(producer, 1000)
        producer.poll(0.02)
    time.sleep(3)

    # Every shard keeps two of its three replicas.
    cluster.brokers[3].kill()
    time.sleep(20)
    are_led = lambda: all(shard["leader"] is not None for shard in first.status()["shards"])
    assert comes_true(are_led, 30), operate(first, "status")

    cluster.bucket.restart()
    topic.settle(producer)
    topic.check()
    is_repaired = lambda: all(3 not in shard["members"] for shard in first.status()["shards"])
    assert comes_true(is_repaired, 60), operate(first, "status")


@pytest.mark.parametrize("is_cut", [True])
def test_a_replica_is_rebuilt_while_one_link_is_cut(start_cluster, ports, is_cut):
    """README and operations.md: a broker that is gone for `repair.after` has its replicas rebuilt elsewhere.
    Here the shard's leader cannot reach the spare broker. Its other voter can, and could lead.
    """
    cluster = start_cluster(brokers=4, shards=1, settings=SMALL | {"repair.after": "5s"})
    with relays_between(cluster, ports) as network:
        Topic(cluster, partitions=2).write(100)
        (shard,) = cluster.status()["shards"]
        leader = cluster.brokers[shard["leader"]]
        take_the_catalog_from(cluster, leader)
        witness = catalog_leader(cluster)
        (spare,) = [it for it in cluster.brokers if it.id not in shard["replicas"]]
        (lost,) = [it for it in cluster.brokers if it not in [leader, witness, spare]]

        with network.cut(between(leader, [spare]) if is_cut else []):
            time.sleep(3)
            lost.kill()
            is_whole = within(75, lambda: len({*witness.status()["shards"][0]["in_sync"]} - {lost.id}) == 3)
            assert is_whole, f"{witness.status()['shards']}; the spare says {spare.status()['troubles']}"


EAGER_BALANCE = {"log.capacity": "128MiB", "balance.above": "10kB", "repair.after": "3s", "balance.partitions": "false"}


@pytest.mark.parametrize("illness", ["down"])
@pytest.mark.timed
def test_leads_come_to_rest_beside_a_broker_that_leads_nothing(start_cluster, illness):
    """Under steady traffic the leaders come to rest, also while a stand-in leads for a broker that will not.

    The rule for load goes by who really leads, and the rule for even counts by the preferred leaders. So each could
    undo the other.
    """
    cluster = start_cluster(settings=EAGER_BALANCE)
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

    with topic.writing(per_second=1000):
        time.sleep(40)
        with no_election_without_a_stall(cluster):
            time.sleep(60)


QUICK_REPAIR = {"log.capacity": "128MiB", "repair.after": "3s"}


def test_a_cluster_that_lost_half_of_its_brokers_is_repaired_onto_new_ones(start_cluster):
    """A broker that is gone has its replicas rebuilt elsewhere, and a dead one can be drained."""
    cluster = start_cluster(brokers=4, settings=QUICK_REPAIR)
    first = cluster.brokers[0]
    topic = Topic(cluster, partitions=4)
    topic.write(1000)
    operate(first, "status", "--wait")
    for lost in cluster.brokers[2:]:
        lost.kill()
        lost.wipe()

    # disasters.md, "A lost majority": revive the shards that had two replicas on those disks.
    is_lost = lambda shard: {2, 3} <= set(shard["replicas"])
    lost = [str(shard["id"]) for shard in first.status()["shards"] if is_lost(shard)]
    cluster.wait_for_all(lambda seen: len(seen["advice"]) == len(lost), "the advice to revive")
    revive(first, f"--shard={','.join(lost)}")

    # "More or fewer brokers": add two with new ids, and drain the dead ones.
    add_broker(cluster)
    add_broker(cluster)
    cluster.wait_for_all(lambda seen: sum(it["ready"] for it in seen["brokers"]) == 4, "them")
    for dead in (2, 3):
        operate(first, "drain", f"--broker={dead}", "--no-wait")

    def is_repaired():
        seen = first.status()
        logs = [seen["catalog"], *seen["shards"]]
        return len(seen["brokers"]) == 4 and all(len(log["in_sync"]) == 3 for log in logs)

    assert comes_true(is_repaired, 60), "nothing is ever rebuilt:\n" + operate(first, "status")
    topic.write(1000)
    topic.check(dense=False)
