"""P3: "After a disaster, a retry of a batch that was kept gets its offset." Also if its partition had just moved."""

import contextlib
import json
import struct

import pytest

import raw_kafka
from cluster import http, wait_until, weir
from survivors import replace_disks, revive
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


def offset_of(cluster, topic, batch):
    """Retries at every broker until one acknowledges the batch."""

    def acknowledgement():
        for broker in cluster.brokers:
            with contextlib.suppress(OSError):
                if answer := raw_kafka.exchange(broker.kafka, raw_kafka.produce_frame(topic.name, 0, batch)):
                    error, offset = struct.unpack_from(">hq", answer, 16 + len(raw_kafka.string(topic.name)))
                    if error == 0:
                        return [offset]

    return wait_until(acknowledgement, "an acknowledgement", seconds=60)[0]


def test_a_retry_is_stored_once_if_its_partitions_new_shard_is_revived_during_the_move(start_cluster):
    settings = {"log.capacity": "96MiB", "seal.interval": "5s", "balance.partitions": "false"}
    cluster = start_cluster(brokers=6, shards=2, settings=settings)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    target, source = sorted(status["shards"], key=lambda shard: len(voters & set(shard["replicas"])))
    lost = sorted(set(target["replicas"]) - set(source["replicas"]), key=lambda id: id in voters)[:2]
    assert len(lost) == 2 and len(voters - set(lost)) >= 2, status
    asked, topic = next(it for it in cluster.brokers if it.id not in lost), Topic(cluster, partitions=1)
    move = ["move", f"--topic={topic.name}", "--partition=0", f"--admin={asked.admin}"]

    def shard():
        with contextlib.suppress(OSError):
            return json.loads(http(f"{asked.admin}/v1/topics/{topic.name}/shards"))[0]

    wait_until(lambda: shard() is not None, "that broker to know the topic")
    if shard() != source["id"]:
        weir(*move, f"--to={source['id']}")
    batches = [raw_kafka.batch(raw_kafka.record(b"scan %d" % n), sequence=(7, 0, n)) for n in range(2)]
    assert [offset_of(cluster, topic, batch) for batch in batches] == [0, 1]

    # The move is under way when its target loses two disks.
    cluster.bucket.set_faults(down=True)
    weir(*move, f"--to={target['id']}", "--no-wait")
    replace_disks(*(cluster.brokers[id] for id in lost))
    cluster.bucket.set_faults()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: shard() == target["id"], "the hand-over", seconds=20)
    wait_until(lambda: f"revive --shard {target['id']}" in str(asked.status()["troubles"]), "the advice")
    revive(asked, f"--shard={target['id']}")
    assert offset_of(cluster, topic, batches[1]) == 1, "the retry was stored again"
