"""Replicas that were given up acknowledge nothing once they can know it (P1).

"Never lose data that was confirmed as saved." docs/operations.md: "A lost broker may come back
later, even with its old disk."
"""

from cluster import wait_until
from kits.old_disks import LOGS_ALONE, first_acknowledgement, holds_within, status_of, troubles_of
from survivors import follow_the_advice, revive
from traffic import Topic, value_of

SERIAL = 1 << 40


def assert_is_kept_if_acknowledged(topic, offset, said):
    if offset is not None:
        found = topic.read(seconds=30)[topic.partitions[0]]
        assert SERIAL in found.values(), f"acknowledged at offset {offset}, and gone. It had said: {said}"


def offer(brokers, topic):
    value = value_of(SERIAL, topic.record_size)
    return first_acknowledgement(brokers, topic.name, topic.partitions[0], value, seconds=10)


def test_voters_that_read_of_the_revival_in_the_bucket_take_no_record(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    for broker in lost:
        broker.kill()
    follow_the_advice(survivor)

    # Their zone gets its power back just while the survivor is being restarted.
    survivor.kill()
    for broker in lost:
        broker.restart()
    holds_within(15, lambda: "was revived" in troubles_of(lost[0]))
    said, offset = troubles_of(lost[0]), offer(lost, topic)

    survivor.restart()
    wait_until(lambda: (status_of(lost[0]) or {}).get("catalog_incarnation"), "them to meet")
    has_grown = lambda it: all(len(log["in_sync"]) == 3 for log in [it["catalog"], *it["shards"]])
    cluster.wait_for_all(has_grown, "the old voters to join the new logs")
    assert_is_kept_if_acknowledged(topic, offset, said)


def test_replicas_that_reach_a_broker_which_knows_of_the_revival_take_no_record(start_cluster):
    cluster = start_cluster(brokers=5, shards=5, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = [cluster.brokers[id] for id in status["catalog"]["replicas"]]
    lost = [broker for broker in cluster.brokers if broker not in voters]
    shard = next(it for it in status["shards"] if {broker.id for broker in lost} < set(it["replicas"]))
    topic = Topic(cluster, partitions=10)
    topic.keep_to_shard(shard)
    topic.write(100)
    for broker in lost:
        broker.kill()

    leaderless = lambda: [it["id"] for it in voters[0].status()["shards"] if it["leader"] is None]
    wait_until(lambda: shard["id"] in leaderless(), "the shard to stop")
    revive(voters[0], f"--shard={shard['id']}")
    topic.write(100)

    # They return while the catalog has no leader. They reach every broker that is up.
    *away, witness = voters
    for broker in away:
        broker.kill()
    for broker in lost:
        broker.restart()
    wait_until(lambda: all(b["up"] for b in witness.status()["brokers"] if b["id"] == lost[0].id), "it")
    offset = offer(lost, topic)
    said = troubles_of(lost[0])

    for broker in away:
        broker.restart()
    is_current = lambda it: it["shards"] and it["shards"][shard["id"]]["incarnation"] == 1
    cluster.wait_for_all(is_current, "every broker to hear of the revival")
    wait_until(lambda: not leaderless(), "every shard to have a leader")
    assert_is_kept_if_acknowledged(topic, offset, said)
