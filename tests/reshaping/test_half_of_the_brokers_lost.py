"""A broker that is gone has its replicas rebuilt elsewhere, and a dead one can be drained."""

from kits.operating import add_broker, comes_true, operate
from traffic import Topic

from survivors import revive
SETTINGS = {"log.capacity": "128MiB", "repair.after": "3s"}


def test_a_cluster_that_lost_half_of_its_brokers_is_repaired_onto_new_ones(start_cluster):
    cluster = start_cluster(brokers=4, settings=SETTINGS)
    first = cluster.brokers[0]
    topic = Topic(cluster, partitions=4)
    topic.write(1000)
    operate(first, "status", "--wait")
    for lost in cluster.brokers[2:]:
        lost.kill()
        lost.wipe()

    # operations.md, "A lost majority": revive the shards that had two replicas on those disks.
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
