"""Brokers are killed and paused under a real client. That may cost time, never a right answer."""

import logging
import signal
import time

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

import raw_kafka
from cluster import wait_until
from traffic import MB, Topic

SMALL_LOG = {"log.capacity": "256MiB", "seal.interval": "1s"}


def shard_apart_from_the_catalog(cluster):
    """A shard of which the catalog's majority holds no replica, and that majority's brokers."""
    status = cluster.status()
    for shard in status["shards"]:
        if len(others := set(status["catalog"]["replicas"]) - set(shard["replicas"])) >= 2:
            return shard, [cluster.brokers[id] for id in others]
    pytest.fail("every shard shares a majority with the catalog")


def test_more_than_the_log_holds_reads_back_before_and_after_every_broker_is_killed(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "256MiB"})
    topic = Topic(cluster, partitions=12, record_size=10_000)
    topic.write(40_000)

    def check_that_the_old_part_comes_from_the_bucket():
        before = cluster.bucket.stats()["get_bytes"]
        topic.check()
        assert cluster.bucket.stats()["get_bytes"] - before >= 400 * MB - (256 << 20)
        assert all(broker.disk_bytes() <= 256 << 20 for broker in cluster.brokers)

    check_that_the_old_part_comes_from_the_bucket()
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    check_that_the_old_part_comes_from_the_bucket()
    assert all(0 in offsets for offsets in topic.acknowledged.values())
    assert cluster.bucket.stats()["overwrites"] == 0


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda how: how.name)
def test_ending_a_leader_under_an_idempotent_producer_loses_and_duplicates_nothing(
    start_cluster, how
):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=16, record_size=200)
    with topic.writing(per_second=5000, at_most=2_000_000, **{"linger.ms": 0}):
        for _ in range(5):
            leader = cluster.leader()
            leader.kill(how)
            topic.wait_for_progress()
            leader.restart()
            cluster.wait_in_sync()
    topic.check()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda how: how.name)
def test_what_a_restarted_follower_has_missed_is_sealed_and_not_sent(start_cluster, how):
    cluster = start_cluster(shards=1, settings={"seal.size": "64MiB", "seal.interval": "1h"})
    topic = Topic(cluster, record_size=10_000)
    leader = cluster.leader()
    follower = next(broker for broker in cluster.brokers if broker is not leader)

    def is_short():
        unsealed = leader.status()["shards"][0]["unsealed_bytes"]
        return unsealed is not None and unsealed < 9 * MB

    topic.write(2000)
    follower.kill(how)
    topic.write(2000)
    wait_until(is_short, "a short log")
    follower.restart()
    cluster.wait_in_sync()
    assert "installs a snapshot" in follower.log.read_text().rpartition("started broker")[2]
    topic.check()


def test_a_new_leader_asks_a_batch_that_overtook_its_producers_first_to_retry(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=1)

    def send(producer, sequence):
        batch = raw_kafka.batch(raw_kafka.record(b"a scan"), sequence=(producer, 0, sequence))
        return raw_kafka.produce(cluster.leader(), topic.name, 0, batch)

    wait_until(lambda: send(1, 0) == 0, "a first write")
    old = cluster.leader()
    old.kill()
    wait_until(lambda: cluster.leader() is not old and send(1, 1) == 0, "a new leader")
    again, elsewhere = raw_kafka.SEND_AGAIN, raw_kafka.NOT_LEADER
    assert [send(2, sequence) for sequence in (1, 1, 0, 1)] == [again, again, 0, 0]
    assert [send(1, sequence) for sequence in (3, 3, 2, 3)] == [elsewhere, elsewhere, 0, 0]
    assert [send(1, 5) for _ in range(3)] == [elsewhere, elsewhere, raw_kafka.OUT_OF_ORDER]


def test_librdkafka_keeps_its_epoch_when_its_first_batches_went_to_a_paused_leader(
    start_cluster, caplog
):
    """A new epoch is the step that duplicates, and is far easier to provoke than a duplicate."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=5)
    caplog.set_level(logging.DEBUG, "producers")
    watched = {"debug": "eos", "log_level": 7, "logger": logging.getLogger("producers")}
    hasty = {"linger.ms": 0, "retry.backoff.ms": 10, "topic.metadata.refresh.interval.ms": 100}

    def send(producers, partitions):
        for producer in producers:
            for partition in partitions:
                producer.produce(topic.name, b"a scan", partition=partition)

    for _ in range(10):
        settings = watched | hasty | {"metadata.max.age.ms": 60_000}
        producers = [topic.producer(**settings) for _ in range(16)]
        send(producers, [0])
        assert not any([producer.flush(120) for producer in producers])
        leader = cluster.leader()
        leader.pause()
        send(producers, range(1, 5))
        time.sleep(1.2)  # They hear of the new leader while their first batches wait at the old.
        for turn in range(100):
            send(producers, range(1, 5))
            time.sleep(0.001)
            if turn == 30:
                leader.resume()
        assert not any([producer.flush(120) for producer in producers])
        cluster.wait_in_sync()
    assert "Epoch:0" in caplog.text
    assert not [line for line in caplog.messages if "Epoch:1" in line][:3]


@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_a_leader_stopped_between_upload_and_record_leaves_no_duplicate_gap_or_overwrite(
    start_cluster, fate
):
    # The search for orphans would remove the evidence.
    cluster = start_cluster(
        brokers=5, shards=2, settings=SMALL_LOG | {"tuning.chore_interval": "1h"}
    )
    shard, catalog_majority = shard_apart_from_the_catalog(cluster)
    topic = Topic(cluster, partitions=800)
    topic.keep_to_shard(shard)
    assert len(topic.partitions) == 400
    topic.write(4000)
    cluster.wait_sealed()

    # With no catalog to record it, the next range gets as far as the bucket and no further.
    recorded = cluster.bucket.files("*.checkpoint")
    for broker in catalog_majority:
        broker.kill()
    leader = cluster.leader(shard["id"])
    topic.write(4000)
    wait_until(lambda: cluster.verify()["pending"] >= 2, "an upload that is not recorded")
    unrecorded = {file.name for file in set(cluster.bucket.files("*.checkpoint")) - set(recorded)}
    assert unrecorded and cluster.verify()["records"] == 4000

    leader.pause() if fate == "paused" else leader.kill()
    wait_until(lambda: cluster.leader(shard["id"]) is not leader, "a new leader")
    for broker in catalog_majority:
        broker.restart()
    topic.write(4000)
    cluster.wait_sealed()
    leader.resume() if fate == "paused" else leader.restart()
    cluster.wait_in_sync()
    topic.write(4000)
    cluster.wait_sealed()

    topic.check()
    report = cluster.verify()
    assert report["records"] == 16_000
    assert unrecorded <= {key.split("/")[-1] for key in report["orphan_keys"]}
    assert cluster.bucket.stats()["overwrites"] == 0


@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_without_a_majority_nothing_is_acknowledged_and_service_resumes_by_itself(
    start_cluster, fate
):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    producer = topic.producer()
    topic.send(producer, 1000)
    topic.settle(producer)

    survivor = cluster.leader()
    others = [broker for broker in cluster.brokers if broker is not survivor]
    for broker in others:
        broker.pause() if fate == "paused" else broker.kill()
    topic.send(producer, 1000)
    for _ in range(5):
        assert raw_kafka.probe(survivor, probed) in raw_kafka.RETRIABLE
        producer.poll(0.5)
    assert (topic.count(), topic.failures) == (1000, [])
    assert not any(topic.read(seconds=2)[partition] for partition in topic.partitions)
    cluster.wait_for_trouble("shard 0 has no leader")

    others[0].resume() if fate == "paused" else others[0].restart()
    topic.settle(producer)
    if fate == "paused":
        others[1].resume()
    topic.check()


def test_produces_fetches_and_failover_carry_on_without_the_catalog(start_cluster):
    cluster = start_cluster(brokers=5, shards=2, settings=SMALL_LOG)
    shard, catalog_majority = shard_apart_from_the_catalog(cluster)
    topic = Topic(cluster, partitions=8)
    topic.keep_to_shard(shard)
    topic.write(2000)
    cluster.wait_sealed()

    for broker in catalog_majority:
        broker.kill()
    cluster.wait_for_trouble("the catalog has no leader")
    with topic.writing():
        leader = cluster.leader(shard["id"])
        leader.kill()
        topic.wait_for_progress()
    # A producer that begins now needs an id, which brokers must have in stock.
    topic.write(100)
    topic.check()
    admin = topic.admin()
    with pytest.raises(KafkaException):
        admin.create_topics([NewTopic("late", 1)], request_timeout=3, operation_timeout=2)[
            "late"
        ].result()

    for broker in [leader, *catalog_majority]:
        broker.restart()
    cluster.wait_in_sync()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()
    topic.check()
