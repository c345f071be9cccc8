"""One deletion of a topic never takes the next topic of that name, with its acknowledged records (P1)."""

import struct
import time

import pytest

from cluster import wait_until
from kits.late_commands import PATIENCE, QUICK, Operator, finish, head_and_bystander, pause, relays_between, settle, sleep_until, within
from raw_kafka import connect, exchange, frame, receive, string

NOT_CONTROLLER = 41


def deletion(topic, timeout_ms):
    return frame(20, 3, struct.pack(">i", 1) + string(topic) + struct.pack(">i", timeout_ms))


def create_again_and_write(operator, topic="scans"):
    operator.run(f"topic create {topic}")
    operator.write(topic, 100)


def assert_kept(operator, topic="scans"):
    within(3, lambda: topic not in operator.topics())
    assert topic in operator.topics(), "the new topic is gone, with its 100 acknowledged records"
    assert operator.count(topic) == 100


@pytest.fixture
def scene(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=QUICK)
    with relays_between(cluster, ports) as network:
        head, broker = head_and_bystander(cluster)
        Operator(head).run("topic create scans")
        yield network, head, broker


@pytest.mark.parametrize("outcome", ["heard_after_3s"])
def test_weir_topic_delete_does_not_delete_twice(scene, outcome):
    network, head, broker = scene
    operator = Operator(head)
    with network.cut([(head.id, broker.id)]):
        command = Operator(broker).begin("topic delete scans")
        wait_until(lambda: "scans" not in operator.topics(), "the deletion to take effect", 10)
        seen = time.monotonic()
        # An application that makes its topic when it finds none.
        create_again_and_write(operator)
        sleep_until(seen + (0 if outcome == "control" else PATIENCE + 0.5))
    assert finish(command) == (0, "Topic scans was deleted.\n")
    assert_kept(operator)


@pytest.mark.parametrize("link", ["is_back_at_once"])
def test_a_broker_does_not_begin_a_deletion_after_it_has_answered(scene, link):
    """The link holds no command: it is cut before the request comes."""
    network, head, broker = scene
    operator = Operator(head)
    with network.cut([(head.id, broker.id), (broker.id, head.id)]):
        wait_until(lambda: broker.status()["catalog"]["leader"] is None, "the broker to miss the catalog's leader")
        time.sleep(0.5)
        answer = exchange(broker.kafka, deletion("scans", timeout_ms=100))
        assert struct.unpack_from(">h", answer, len(answer) - 2) == (NOT_CONTROLLER,)
        operator.run("topic delete scans")
        create_again_and_write(operator)
        time.sleep(PATIENCE + 0.5 if link == "control" else 0)
    assert_kept(operator)


@pytest.mark.parametrize("client", ["still_connected"])
def test_a_broker_that_wakes_from_a_pause_does_not_take_the_next_topic(start_cluster, client):
    """No relay. The request lies unread in the paused broker's socket, beyond its own timeout. In the control it is never sent."""
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    operator = Operator(head)
    operator.run("topic create scans")
    with connect(broker.kafka) as connection:
        connection.sendall(frame(18, 0, b""))
        receive(connection.makefile("rb"))
        pause(broker)
        if client != "control":
            connection.sendall(deletion("scans", timeout_ms=1000))
        time.sleep(5)
        operator.run("topic delete scans")
        create_again_and_write(operator)
        broker.resume()
        assert_kept(operator)
