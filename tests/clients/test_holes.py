"""After a restore, every client reads up to the hole, waits in it, and goes on past it."""

import json
import time

import pytest

from cluster import wait_until, weir
from kits import any_request
from stock import CLIENTS, LIBRDKAFKA, each_client
from topic import PARTITIONS, Topic, check_read_once, records_of


def restore_and_resume(cluster):
    cluster.wait_sealed()
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)


@pytest.mark.weir_only
@each_client()
def test_a_consumer_crosses_the_hole_that_a_restore_leaves(start_cluster, client):
    cluster = start_cluster(settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap) as absent:
        topic = absent.create()
        sealed = topic.produce(LIBRDKAFKA)
        restore_and_resume(cluster)

        consumer = topic.start(client, "consume")
        check_read_once(sealed, consumer)
        time.sleep(2)  # So that it fetches with nothing after the hole.
        assert not topic.send(topic.start(LIBRDKAFKA, "produce"), topic.new_records(100))

        def keys():
            return sorted(record.key for record in records_of(consumer))

        wait_until(lambda: len(keys()) >= len(topic.given), "the records after the hole")
        assert keys() == sorted(topic.given)
        assert sum(record.offset >= 1 << 32 for record in records_of(consumer)) == 100


@pytest.mark.weir_only
def test_every_consumer_crosses_the_holes_of_a_copy_and_commits_beyond_them(start_cluster):
    """The objects that are missing lie under an index object, and the offsets and epochs are then the last era's."""
    settings = {"log.capacity": "128MiB", "seal.interval": "20ms", "tuning.chore_interval": "1s"}
    cluster = start_cluster(brokers=1, shards=1, settings=settings)
    (broker,) = cluster.brokers
    with Topic(cluster.bootstrap) as absent:
        topic = absent.create()
        producer = topic.start(LIBRDKAFKA, "produce")
        wait_until(lambda: topic.send(producer, topic.new_records(8)) or cluster.bucket.files("*.index-*"), "a fold", every=0.02)
        sealed = topic.produce(LIBRDKAFKA)
        wait_until(lambda: cluster.verify()["records"] == len(sealed), "every record to be sealed")

        for process in [broker, cluster.bucket]:
            process.kill()
        broker.wipe()
        for path in sorted(cluster.bucket.files(), key=lambda path: path.name)[:60:20]:
            path.unlink()
        cluster.bucket.restart()
        flags = ["--accept-data-loss", "--skip-missing", "--era=15", "--json", "--brokers=1"]
        holes = json.loads(weir("restore", *flags, f"--config={cluster.dir}/broker-0.toml"))["skipped"]
        lost = {(it["partition"], offset) for it in holes for offset in range(it["first_offset"], it["last_offset"] + 1)}
        assert lost
        broker.restart()
        cluster.wait_in_sync()

        kept = [record for record in sealed if record[:2] not in lost]
        consumers = {client.name: topic.start(client, "consume", group=client.name) for client in CLIENTS}
        for consumer in consumers.values():
            check_read_once(kept, consumer)
        weir("resume", "--admin", broker.admin)
        later = topic.new_records(100)
        assert not topic.send(topic.start(LIBRDKAFKA, "produce"), later)
        ends = {ack["partition"]: ack["offset"] + 1 for ack in sorted(topic.acks, key=lambda ack: ack["offset"])}
        assert min(ends.values()) > 2**52 + 15 * 2**48
        keys = sorted([record.key for record in kept] + [record["key"] for record in later])
        for group, consumer in consumers.items():
            wait_until(lambda it=group: topic.observer.committed(it, topic.name, PARTITIONS) == ends, f"the commits of {group}")
            wait_until(lambda it=consumer: sorted(record.key for record in records_of(it)) == keys, "each record once")


@pytest.mark.weir_only
def test_an_epoch_ends_where_its_hole_begins_and_the_commands_count_no_hole(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "256MiB", "seal.interval": "1s"})

    def run(*words):
        return weir(*words, "--bootstrap", cluster.bootstrap)

    def end_of(epoch):
        topics = [{"Topic": topic.name, "Partitions": [{"LeaderEpoch": epoch}]}]
        return any_request.ask(cluster.bootstrap, "OffsetForLeaderEpoch", 4, Topics=topics)["Topics"][0]["Partitions"][0]

    with Topic(cluster.bootstrap) as absent:
        topic, ends = absent.create(), {}
        for disaster in [restore_and_resume, restore_and_resume, None]:
            assert not topic.send(topic.start(LIBRDKAFKA, "produce"), topic.new_records(100))
            (described,) = any_request.ask(cluster.bootstrap, "Metadata", 12, Topics=[{"Name": topic.name}])["Topics"]
            offsets = sorted(ack["offset"] for ack in topic.acks if ack["partition"] == 0)
            ends[described["Partitions"][0]["LeaderEpoch"]] = offsets[-1] + 1
            if disaster:
                disaster(cluster)
        assert {epoch: end_of(epoch)["EndOffset"] for epoch in ends} == ends

        assert any_request.commit(cluster.bootstrap, topic.group, topic.name, 0, 1) == 0
        assert json.loads(run("group", "describe", topic.group, "--json"))["lag"] == len(offsets) - 1
        last = run("consume", topic.name, "--partition=0", f"--from=-{len(offsets) - 1}", "--until=end", "--json")
        assert [json.loads(line)["offset"] for line in last.splitlines()] == offsets[1:]
