"""Every client leaves a leader that is cut off from its peers, though that one still answers it."""

import time
from functools import partial

import pytest

from chaos.network import owner
from cluster import wait_until
from kits.single_links import SMALL, between, relays_between, within
from stock import KAFKAJS, each_client
from topic import Topic, records_of

pytestmark = pytest.mark.weir_only

# A client that is sent to a replica at random may need many tries, with seconds between them.
PATIENCE = 150


@each_client()
def test_a_client_produces_and_reads_past_a_broker_that_is_cut_off(start_cluster, ports, client):
    def write_and_read():
        records = topic.new_records(20)

        def all_are_acknowledged():
            # A client that gives up early has told its caller so, and the caller sends again.
            records[:] = topic.send(producer, records[:])
            return not records

        wait_until(all_are_acknowledged, "acknowledgements", seconds=PATIENCE)
        acked = {ack["key"] for ack in topic.acks[:]}
        wait_until(lambda: acked <= {it.key for it in records_of(consumer)}, "the reader", seconds=PATIENCE)

    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network, Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", acks="all" if client.name == "kafka-go" else None)
        consumer = topic.start(client, "consume")
        write_and_read()
        ill = cluster.leader()
        with network.cut(between(ill, [it for it in cluster.brokers if it is not ill])):
            time.sleep(2)
            write_and_read()
        producer.kill()
        consumer.kill()


def test_kafkajs_drops_no_records_when_it_is_sent_away(start_cluster, ports):
    cluster = start_cluster(shards=6, settings=SMALL)
    with relays_between(cluster, ports) as network, Topic(cluster.bootstrap).create() as topic:
        ill, *others = cluster.brokers
        with network.cut(between(ill, others)):
            wait_until(lambda: {it["leader"] for it in others[0].status()["shards"]} <= {1, 2}, "new leaders")
            time.sleep(10)  # Until no lead moves any more. KafkaJS can drop records whenever one does.
            topic.bootstrap = ill.kafka
            producers = [topic.start(KAFKAJS, "produce") for _ in range(12)]

            def all_have_written():
                for producer in (waiting := [it for it in producers if not it.events("acked")]):
                    if len(producer.events("failed")) == told[producer]:
                        producer.tell(topic.new_records(20))
                        told[producer] += 20
                return not waiting

            told = dict.fromkeys(producers, 0)
            wait_until(all_have_written, "acknowledgements", seconds=PATIENCE)
            errors = [event["error"] for it in producers for event in it.events("failed")]
            assert "no broker answered for its partition" not in errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot see that the others run, and so names none")
def test_kafkajs_leaves_a_broker_that_is_cut_off_on_every_port(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=SMALL)
    advertised = {broker: next(ports) for broker in cluster.brokers}
    for broker, port in advertised.items():
        broker.command = [*broker.command, f"--set=kafka.advertise=127.0.0.1:{port}"]

    def caller(relay, port):
        found = owner(port, relay, {it.id: it.pid for it in cluster.brokers if it.pid})
        return "a client" if found is None else found

    with relays_between(cluster, ports) as network:
        for broker, relay in advertised.items():
            network.relay(relay, int(broker.kafka.split(":")[1]), broker.id, partial(caller, relay))
        with Topic(cluster.bootstrap).create() as topic:
            ill, *others = cluster.brokers
            with network.cut(between(ill, others)):
                time.sleep(5)
                topic.bootstrap = ill.kafka
                producer = topic.start(KAFKAJS, "produce")
                assert within(30, lambda: not topic.send(producer, topic.new_records(1)))
