"""A fault that heals within its timeouts shows no librdkafka application an error (P8)."""

import contextlib
import itertools
import time

import pytest
from confluent_kafka import Consumer, TopicPartition

from cluster import wait_until
from kits import any_request as wire
from kits.single_links import SMALL, between, relays_between, take_the_catalog_from
from traffic import Topic


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="such a coordinator answers OffsetFetch with 14, which librdkafka reports if its assignment changes meanwhile",
)
def test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind(start_cluster, ports):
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
        errors, read = [], set()

        def poll(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline and len(read) < topic.count():
                for message in consumer.consume(100, 0.1):
                    if message.error():
                        errors.append(message.error().str())
                    else:
                        read.add((message.partition(), message.offset()))

        with contextlib.ExitStack() as members:
            # The leader notes a newer catalog in the shard's log, and then one of those that cannot hear of it must lead.
            with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
                Topic(cluster, partitions=10, name="newer")
                time.sleep(2)
                with network.cut(between(leader, heirs)):
                    leads = lambda: heirs[0].status()["shards"][shard["id"]]["leader"] in [it.id for it in heirs]
                    wait_until(leads, "another leader")
                    consumer = members.enter_context(contextlib.closing(Consumer(settings)))
                    # It asks again and again for their offsets, but not once its assignment has changed.
                    for partition in topic.partitions:
                        consumer.incremental_assign([TopicPartition(topic.name, partition)])
                        poll(0.6)
            poll(10)
        assert not errors, f"the application saw {errors[0]}, and has read {len(read)} of {topic.count()} records"
        assert len(read) == topic.count(), "ten seconds after the links were mended"
