"""A broker is frozen, and so closes no connection. Its clients leave it in good order, and those of the others go on."""

import contextlib
import itertools
import re
import time

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

from cluster import SMALL_LOG, http, wait_until
from kits import any_request
from kits import record_requests as wire
from kits.front import Front
from stock import each_client
from topic import Topic, records_of

pytestmark = pytest.mark.weir_only

# librdkafka leaves a frozen broker once Metadata leaves that out. It may ask the frozen one, and then waits for its timeout.
INQUISITIVE = {"topic.metadata.refresh.interval.ms": 300, "socket.timeout.ms": 15_000}


def wait_until_leads_are_home(cluster):
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: all(it["leader"] == it["replicas"][0] for it in status["shards"]), "the leads")


def positions(consumer, partitions):
    return [it.offset for it in consumer.position([TopicPartition("scans", it) for it in partitions])]


def hang_ups(broker):
    counts = re.findall(r'reason="sent_elsewhere"[^ ]* (\d+)', http(f"{broker.admin}/metrics"))
    assert counts
    return sum(map(int, counts))


def test_the_clients_of_healthy_leaders_are_left_alone_while_another_broker_is_frozen(start_cluster):
    def write_and_read():
        for partition in healthy:
            producer.produce("scans", b"a scan", partition=partition, on_delivery=lambda error, _: outcomes.append(error))
        producer.poll(0.02)
        consumer.consume(100, 0.02)

    def has_a_broker_gone():
        write_and_read()
        return all(len(any_request.ask(it.kafka, "Metadata", 1, Topics=[])["Brokers"]) == 2 for it in survivors)

    cluster = start_cluster(settings=SMALL_LOG)
    wait_until_leads_are_home(cluster)
    frozen, *survivors = cluster.brokers
    wire.create_topic(cluster.bootstrap, "scans", 6)
    with wire.Connection(frozen.kafka) as asking:
        healthy = [partition for partition, leader in asking.leaders("scans").items() if leader != frozen.kafka]
    outcomes, settings = [], {"bootstrap.servers": survivors[0].kafka}
    producer = Producer(settings)
    with contextlib.closing(Consumer(settings | {"group.id": "none", "enable.auto.commit": False})) as consumer:
        consumer.assign([TopicPartition("scans", it, 0) for it in healthy])
        wait_until(lambda: write_and_read() or all(it > 0 for it in positions(consumer, healthy)), "the reader", every=0)
        frozen.pause()
        try:
            wait_until(has_a_broker_gone, "the frozen broker to be missed", every=0)
            for _ in range(50):
                write_and_read()
            assert [hang_ups(it) for it in survivors] == [0, 0]
        finally:
            frozen.resume()
        assert producer.flush(100) == 0
    assert outcomes and not any(outcomes)


@pytest.mark.parametrize("idempotent", [False, True])
def test_librdkafka_streams_past_a_frozen_leader_and_keeps_its_order(start_cluster, idempotent):
    """It reads Metadata so often that it does so in the second between the leader's replacement and its being missed."""

    def stream_until_acknowledged():
        def stream():
            serial = next(serials)
            for number, producer in enumerate(producers):
                for partition in range(6):
                    producer.produce("scans", f"{number} {serial}", partition=partition, on_delivery=lambda *it: heard.append(it))
                producer.poll(0)
            return len({(it.partition(), it.value().split()[0]) for _, it in heard if int(it.value().split()[1]) > began}) == 24

        began = next(serials)
        wait_until(stream, "acknowledgements", seconds=120, every=0.05)

    cluster = start_cluster(settings=SMALL_LOG)
    wait_until_leads_are_home(cluster)
    wire.create_topic(cluster.bootstrap, "scans", 6)
    settings = {"bootstrap.servers": cluster.bootstrap, "enable.idempotence": idempotent, "max.in.flight": 1} | INQUISITIVE
    producers, serials, heard = [Producer(settings) for _ in range(4)], itertools.count(), []
    stream_until_acknowledged()
    with wire.Connection(cluster.brokers[0].kafka) as asking:
        leaders = asking.leaders("scans")
    frozen = cluster.brokers[1]
    frozen.pause()
    try:
        stream_until_acknowledged()
        assert not any(it.flush(100) for it in producers)
    finally:
        frozen.kill()
    assert not any(error for error, _ in heard)
    with contextlib.closing(Consumer({"bootstrap.servers": cluster.brokers[0].kafka, "group.id": "none", "enable.auto.commit": False})) as consumer:
        consumer.assign([TopicPartition("scans", it, 0) for it in range(6)])
        stored, acked = [], {(it.partition(), it.value()) for _, it in heard}

        def has_read_all():
            stored.extend((it.partition(), it.value()) for it in consumer.consume(10_000, 0.1) if not it.error())
            return acked <= set(stored)

        wait_until(has_read_all, "the reader")
    for partition, number in itertools.product(range(6), range(4)):
        serials_stored = [int(value.split()[1]) for where, value in stored if (where, int(value.split()[0])) == (partition, number)]
        may_repeat = not idempotent and leaders[partition] == frozen.kafka
        assert (list(dict.fromkeys(serials_stored)) if may_repeat else serials_stored) == sorted(set(serials_stored))


def test_one_request_in_flight_keeps_its_order_past_a_leader_that_stalls_for_a_second(start_cluster):
    def write(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            serial = next(serials)
            for (number, producer), partition in itertools.product(enumerate(producers), range(3)):
                producer.produce("scans", f"{number} {serial}", partition=partition, on_delivery=lambda error, it: error or stored.append(it))
                producer.poll(0)
            time.sleep(0.05)

    cluster, serials, stored = start_cluster(settings=SMALL_LOG), itertools.count(), []
    wait_until_leads_are_home(cluster)
    wire.create_topic(cluster.bootstrap, "scans", 3)
    settings = {"bootstrap.servers": cluster.bootstrap, "max.in.flight": 1, "log_level": 0}
    producers = [Producer(settings | {"topic.metadata.refresh.interval.ms": 300 + 7 * it}) for it in range(24)]
    for broker in cluster.brokers:
        write(3)
        broker.pause()
        write(1)
        broker.resume()
    write(2)
    for producer in producers:
        producer.flush(10)
    newest = {}
    for record in sorted(stored, key=lambda it: it.offset()):
        number, serial = map(int, record.value().split())
        assert serial > newest.get((number, record.partition()), -1), "newer records were stored first"
        newest[number, record.partition()] = serial


def test_librdkafka_streams_past_a_frozen_follower_that_it_takes_for_a_leader(start_cluster):
    def stream_until_acknowledged():
        def stream():
            for partition in range(24):
                producer.produce("scans", b"a scan", partition=partition, on_delivery=lambda error, it: heard.append((error, it)))
            producer.poll(0.05)
            return len({it.partition() for error, it in heard if not error and it.timestamp()[1] > began}) == 24

        heard, began = [], time.time() * 1000
        wait_until(stream, "acknowledgements", seconds=100)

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
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "client.id": f"zone=rack-{rack}"} | INQUISITIVE)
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
