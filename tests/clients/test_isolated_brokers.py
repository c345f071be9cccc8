"""Clients of a broker that has lost its peers.

Every client leaves a leader that is cut off from its peers, though that one still answers it.
"""

import contextlib
import socket
import socketserver
import struct
import threading
import time
from functools import partial

import pytest

import raw_groups
import raw_kafka
from chaos.network import owner
from cluster import pause_all, wait_until
from kits.single_links import SMALL, between, relays_between, within
from stock import CLIENTS, KAFKAJS, LIBRDKAFKA, each_client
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
        producer = topic.start(client, "produce")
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


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="it stays with that broker"),
    reason="it cannot see that the others run, and so names none",
)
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
                assert within(30, lambda: not topic.send(producer, topic.new_records(1))), "it stays with that broker"


# --- P8: the last broker of three keeps its clients while the others are down, and says that nobody leads.

# These two give up once they have no connection left.
KCAT, KAFKA_PYTHON = (it for it in CLIENTS if it.name in ("kcat", "kafka-python"))
COORDINATOR_NOT_AVAILABLE = 15


@contextlib.contextmanager
def killed(_, brokers):
    for broker in brokers:
        broker.kill()
    yield
    for broker in brokers:
        broker.restart()


@contextlib.contextmanager
def paused(_, brokers):
    pause_all(brokers)
    yield
    for broker in brokers:
        broker.resume()


@contextlib.contextmanager
def unplugged(cluster, brokers):
    """A port whose backlog is full drops what is sent to it, as a machine without power does."""
    with killed(cluster, brokers), contextlib.ExitStack() as stack:
        for broker in brokers:
            host, port = broker.kafka.split(":")
            stack.enter_context(socket.create_server((host, int(port)), backlog=0))
            stack.enter_context(filler := socket.socket()).setblocking(False)
            filler.connect_ex((host, int(port)))
        yield


@contextlib.contextmanager
def proxied(cluster, brokers):
    """A proxy accepts a connection, and hangs up when it finds that nothing is behind it."""

    class Proxy(socketserver.TCPServer):
        allow_reuse_address = True

    with killed(cluster, brokers), contextlib.ExitStack() as stack:
        for broker in brokers:
            host, port = broker.kafka.split(":")
            proxy = stack.enter_context(Proxy((host, int(port)), socketserver.BaseRequestHandler))
            threading.Thread(target=proxy.serve_forever).start()
            stack.callback(proxy.shutdown)
        yield


def error_for_a_coordinator(broker):
    with raw_kafka.connect(broker.kafka) as link, link.makefile("rb") as stream:
        link.sendall(raw_kafka.frame(raw_groups.FIND_COORDINATOR, 0, raw_kafka.string("billing")))
        return struct.unpack(">iih", stream.read(10))[2]


ENDS = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match=r"kcat \(produce\) has failed"),
    reason="a broker cannot tell machines that are off from a cut, and hangs up",
)


@pytest.mark.parametrize(
    ("down", "writer", "seconds"),
    [
        pytest.param(killed, KCAT, 12, id="killed"),
        pytest.param(paused, KCAT, 12, id="paused"),
        # It takes a client up to half a minute to give up a connection that gets no answer.
        pytest.param(unplugged, LIBRDKAFKA, 40, id="unplugged"),
        pytest.param(unplugged, KCAT, 40, id="unplugged-kcat", marks=ENDS),
    ],
)
def test_clients_outlast_the_loss_of_a_majority(start_cluster, down, writer, seconds):
    cluster = start_cluster(shards=1, settings=SMALL)
    last, *others = cluster.brokers
    with Topic(cluster.bootstrap).create() as topic:
        producer, consumer = topic.start(writer, "produce"), topic.start(KAFKA_PYTHON, "consume")
        topic.send(producer, topic.new_records(5))
        wait_until(lambda: records_of(consumer), "the reader")
        with down(cluster, others):
            wait_until(lambda: error_for_a_coordinator(last) == COORDINATOR_NOT_AVAILABLE, "the leader to be missed")
            time.sleep(5)
            producer.tell(topic.new_records(5))
            for _ in range(seconds):
                assert error_for_a_coordinator(last) == COORDINATOR_NOT_AVAILABLE
                time.sleep(1)
        wait_until(lambda: len(producer.events("acked")) == 10, "the writer")
        wait_until(lambda: len({it.key for it in records_of(consumer)}) == 10, "the reader")


def test_a_proxy_does_not_pass_for_the_dead_broker_behind_it(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL)
    last, *others = cluster.brokers
    with proxied(cluster, others):
        wait_until(lambda: error_for_a_coordinator(last) == COORDINATOR_NOT_AVAILABLE, "the leader to be missed", 30)
        for _ in range(10):
            time.sleep(0.5)
            assert error_for_a_coordinator(last) == COORDINATOR_NOT_AVAILABLE, "it names a dead broker"
