"""A fault that heals within its timeouts shows no librdkafka application an error (P8)."""

import contextlib
import itertools
import time

import pytest
from confluent_kafka import Consumer, TopicPartition

from cluster import wait_until
from kits import any_request as wire
from kits.single_links import SMALL, between, relays_between, take_the_catalog_from, within
from traffic import Topic


@pytest.mark.parametrize(
    ("reads", "isolation"), [("older", "read_committed"), ("older", "read_uncommitted"), ("newer", "read_committed")]
)
def test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind(start_cluster, ports, reads, isolation):
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL)
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if voters & set(it["replicas"]) == {it["replicas"][0]})
        leader, *heirs = (cluster.brokers[id] for id in shard["replicas"])
        outsiders = [cluster.brokers[id] for id in voters - {leader.id}]
        take_the_catalog_from(cluster, leader)
        topic = Topic(cluster, partitions=10)
        topic.write(100)
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if wire.coordinator(leader.kafka, it) == leader.kafka)
        settings = {"bootstrap.servers": heirs[0].kafka, "group.id": group, "auto.offset.reset": "earliest", "log_level": 0}
        settings["isolation.level"] = isolation
        errors, read = [], set()

        def poll(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline and not 0 < topic.count() <= len(read):
                for message in consumer.consume(100, 0.1):
                    if message.error():
                        errors.append(message.error().str())
                    else:
                        read.add((message.partition(), message.offset()))

        with contextlib.ExitStack() as members:
            # The leader notes a newer catalog in the shard's log, and then one of those that cannot hear of it must lead.
            with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
                newer = Topic(cluster, partitions=10, name="newer")
                topic = newer if reads == "newer" else topic
                time.sleep(2)
                with network.cut(between(leader, heirs)):
                    leads = lambda: heirs[0].status()["shards"][shard["id"]]["leader"] in [it.id for it in heirs]
                    wait_until(leads, "another leader")
                    consumer = members.enter_context(contextlib.closing(Consumer(settings)))
                    # It asks again and again for their offsets, but not once its assignment has changed.
                    for partition in topic.partitions:
                        consumer.incremental_assign([TopicPartition(topic.name, partition)])
                        poll(0.6)
            if reads == "newer":
                topic.write(100)
            poll(10)
        assert not errors, f"the application saw {errors[0]}, and has read {len(read)} of {topic.count()} records"
        assert len(read) == topic.count(), "ten seconds after the links were mended"


def test_librdkafka_skips_no_record_for_having_been_told_to_wait(start_cluster, ports):
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL)
    with relays_between(cluster, ports) as network, contextlib.ExitStack() as members:
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if voters & set(it["replicas"]) == {it["replicas"][0]})
        leader, *heirs = (cluster.brokers[id] for id in shard["replicas"])
        outsiders = [cluster.brokers[id] for id in voters - {leader.id}]
        take_the_catalog_from(cluster, leader)
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if wire.coordinator(leader.kafka, it) == leader.kafka)
        errors, read = [], set()

        def poll():
            for message in consumer.consume(100, 0.1):
                if message.error():
                    errors.append(message.error().str())
                else:
                    read.add((message.partition(), message.offset()))

        with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
            topic = Topic(cluster, partitions=20, name="newer")
            wait_until(lambda: topic.keep_to_shard(shard) or topic.partitions, "a broker that knows the topic")
            topic.write(100)
            for partition in topic.partitions:
                assert wire.commit(leader.kafka, group, topic.name, partition, 0) == 0
            with network.cut(between(leader, heirs)):
                leads = lambda: heirs[0].status()["shards"][shard["id"]]["leader"] in [it.id for it in heirs]
                wait_until(leads, "another leader")
                settings = {"auto.offset.reset": "latest", "bootstrap.servers": heirs[0].kafka}
                # Or it would start over when it is hung up on, and most runs would end before it had read anything.
                settings["metadata.recovery.strategy"] = "none"
                consumer = members.enter_context(topic.consumer(group, **settings))
                # Each changes the assignment while the offset of the one before is still being asked for.
                for partition in topic.partitions:
                    consumer.incremental_assign([TopicPartition(topic.name, partition)])
                    poll(), poll()
        is_over = lambda: poll() or len(read) == topic.count()
        assert within(30, is_over), f"it has read {len(read)} of {topic.count()} records, and saw {errors or 'no error'}"
