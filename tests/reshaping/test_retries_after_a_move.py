"""P3: "After a disaster, a retry of a batch that was kept gets its offset." Also if its partition had just moved."""

import pytest

import raw_kafka
from cluster import wait_until, weir
from traffic import Topic, value_of


@pytest.mark.parametrize("partition", ["moved"])
def test_a_sealed_batch_that_is_retried_after_a_restore_is_stored_once(start_cluster, partition):
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    batches = [raw_kafka.batch(raw_kafka.record(value_of(n, 1000)), sequence=(7, 0, n)) for n in range(2)]

    def send(batch):
        """As a client does: until it is acknowledged."""
        brokers = cluster.brokers
        wait_until(lambda: any(raw_kafka.produce(it, topic.name, 0, batch) == 0 for it in brokers), "an answer")

    # The producer never hears the answer to its second batch.
    for batch in batches:
        send(batch)
    if partition == "moved":
        leader = topic.admin().list_topics(topic.name, timeout=30).topics[topic.name].partitions[0].leader
        other = next(shard["id"] for shard in cluster.status()["shards"] if shard["leader"] != leader)
        weir("move", f"--dir={cluster.dir}", f"--topic={topic.name}", "--partition=0", f"--to={other}")
        cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    cluster.wait_sealed()

    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)

    send(batches[1])
    assert topic.read(seconds=30) == {0: {0: 0, 1: 1}}, "the retry was stored again"
