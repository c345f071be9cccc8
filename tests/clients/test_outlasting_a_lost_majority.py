"""P8: the last broker of three keeps its clients while the others are down, and says that nobody leads."""

import contextlib
import socket
import socketserver
import struct
import threading
import time

import pytest

import raw_groups
import raw_kafka
from cluster import pause_all, wait_until
from kits.single_links import SMALL
from stock import CLIENTS, LIBRDKAFKA
from topic import Topic, records_of

pytestmark = pytest.mark.weir_only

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
