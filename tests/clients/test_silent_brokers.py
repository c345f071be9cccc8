"""Clients leave a broker that is frozen, and so closes no connection, without waiting out their timeouts."""

import contextlib
import math
import re
import time

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

import raw_kafka
from cluster import SMALL_LOG, http, wait_until
from kits import record_requests as wire
from kits.front import Front
from stock import LIBRDKAFKA, each_client
from topic import PARTITIONS, Topic, records_of

pytestmark = pytest.mark.weir_only


def wait_until_leads_are_home(cluster):
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: all(it["leader"] == it["replicas"][0] for it in status["shards"]), "the leads")


def hang_ups(broker):
    counts = re.findall(r'reason="sent_elsewhere"[^ ]* (\d+)', http(f"{broker.admin}/metrics"))
    assert counts
    return sum(map(int, counts))


def test_librdkafka_reads_past_a_frozen_leader_and_an_idle_client_keeps_its_connection(start_cluster):
    def write_and_read(value):
        producer, read = Producer({"bootstrap.servers": survivor.kafka}), set()
        for partition in range(PARTITIONS):
            producer.produce(topic.name, value, partition=partition)
        assert producer.flush(100) == 0

        def has_read_all():
            read.update((it.partition(), it.value()) for it in consumer.consume(10, 0.1))
            return read == {(partition, value) for partition in range(PARTITIONS)}

        wait_until(has_read_all, "the reader")

    cluster = start_cluster(settings=SMALL_LOG)
    wait_until_leads_are_home(cluster)
    survivor, frozen, _ = cluster.brokers
    with Topic(cluster.bootstrap).create() as topic, raw_kafka.connect(survivor.kafka) as idle:
        # By itself it would wait for longer than the test does.
        settings = {"bootstrap.servers": cluster.bootstrap, "group.id": topic.group, "socket.timeout.ms": 300_000}
        with contextlib.closing(Consumer(settings | {"enable.auto.commit": False})) as consumer:
            consumer.assign([TopicPartition(topic.name, it, 0) for it in range(PARTITIONS)])
            write_and_read(b"before")
            frozen.pause()
            wait_until(lambda: hang_ups(survivor), "a hang-up")
            write_and_read(b"after")
            frozen.resume()
        idle.setblocking(False)
        with pytest.raises(BlockingIOError):
            idle.recv(1)


@pytest.mark.parametrize("idempotent", [False, True])
def test_librdkafka_streams_past_a_frozen_leader_and_keeps_its_order(start_cluster, idempotent):
    """Without idempotence it may send a partition's newest records to the successor before it retries those at the frozen leader."""

    def stream_until_acknowledged():
        def stream():
            producer.tell(topic.new_records(20))
            return wanted <= {it["key"] for it in producer.events("acked")}

        producer.tell(topic.new_records(40))
        wanted = set(topic.given)
        wait_until(stream, "acknowledgements before the client's own timeout", seconds=55, every=0.05)

    cluster = start_cluster(settings=SMALL_LOG)
    wait_until_leads_are_home(cluster)
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(LIBRDKAFKA, "produce", flush=False, idempotent=idempotent)
        stream_until_acknowledged()
        partitions = topic.observer.admin.list_topics(topic.name, timeout=60).topics[topic.name].partitions
        acked_before = {it["key"] for it in producer.events("acked")}
        cluster.brokers[1].pause()
        stream_until_acknowledged()
        producer.finish()
        cluster.brokers[1].kill()
        assert not producer.events("failed")
        topic.acks = producer.events("acked")
        stored = topic.check_stored(LIBRDKAFKA, repeats_allowed=not idempotent)
        firsts = list(dict.fromkeys((it.partition, int(it.key[1:])) for it in stored))

        def place(first):
            partition, serial = first
            may_be_overtaken = not idempotent and partitions[partition].leader == 1 and f"k{serial}" not in acked_before
            return partition, math.inf if may_be_overtaken else serial

        assert firsts == sorted(firsts, key=place)
        healthy = [it.key for it in stored if partitions[it.partition].leader != 1]
        assert healthy and len(healthy) == len(set(healthy)), "a leader that stayed has a record twice"


def test_librdkafka_streams_past_a_frozen_follower_that_it_takes_for_a_leader(start_cluster):
    def stream_until_acknowledged():
        def stream():
            for partition in range(24):
                producer.produce("scans", b"a scan", partition=partition, on_delivery=lambda error, it: heard.append((error, it)))
            producer.poll(0.05)
            return len({it.partition() for error, it in heard if not error and it.timestamp()[1] > began}) == 24

        heard, began = [], time.time() * 1000
        wait_until(stream, "acknowledgements before the client's own timeout", seconds=100)

    def named_but_leading_nothing():
        leaders = {it["leader"] for it in cluster.brokers[0].status()["shards"]}
        for rack in range(3):
            with wire.Connection(cluster.brokers[0].kafka, client_id=f"zone=rack-{rack}") as asking:
                named = [it for it in cluster.brokers if it.kafka in asking.leaders("scans").values()]
            if len(named) == 2 and (followers := [it for it in named if it.id not in leaders]):
                return rack, followers[0]

    cluster = start_cluster("--racks=3", brokers=6, settings=SMALL_LOG)
    cluster.wait_in_sync()
    wire.create_topic(cluster.bootstrap, "scans", 24)
    rack, frozen = wait_until(named_but_leading_nothing, "the leads to be gathered")
    # By itself it would wait for longer than the test does.
    patient = {"socket.timeout.ms": 300_000, "request.timeout.ms": 300_000, "enable.idempotence": False}
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "client.id": f"zone=rack-{rack}"} | patient)
    try:
        stream_until_acknowledged()
        frozen.pause()
        stream_until_acknowledged()
    finally:
        frozen.resume()
        producer.purge()
        producer.flush(0)


@each_client()
def test_the_front_takes_a_client_past_a_frozen_leader_and_its_own_crash_loses_nothing(start_cluster, ports, tmp_path, client):
    def write_and_read():
        records = topic.new_records(20)

        def all_are_acknowledged():
            # A client that gives up early has told its caller so, and the caller sends again.
            records[:] = topic.send(producer, records[:])
            return not records

        wait_until(all_are_acknowledged, "acknowledgements", seconds=240)
        acked = {ack["key"] for ack in topic.acks[:]}
        wait_until(lambda: acked <= {it.key for it in records_of(consumer)}, "the reader", seconds=240)

    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    with Front(cluster, ports, tmp_path) as front, Topic(cluster.bootstrap).create() as topic:
        topic.bootstrap = front.bootstrap
        producer, consumer = topic.start(client, "produce"), topic.start(client, "consume")
        write_and_read()
        frozen = cluster.leader()
        frozen.pause()
        wait_until(lambda: front.has_left(frozen), "the front to end its connections", seconds=20)
        write_and_read()
        frozen.resume()
        # These two exit once they have no connection left.
        if client.name not in ("kcat", "kafka-python"):
            front.restart()
            write_and_read()
