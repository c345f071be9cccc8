"""One client's bad manners cost the others neither their records nor the broker its memory."""

import contextlib
import itertools
import json
import resource
from pathlib import Path

import pytest

import raw_kafka as kafka
from cluster import wait_until
from neighbours import API_VERSIONS, KINDS, Neighbour
from traffic import MB, Topic

SMALL = {"log.capacity": "256MiB"}


def is_served(connection):
    with contextlib.suppress(ConnectionError):
        connection.sendall(API_VERSIONS)
        with connection.makefile("rb") as answers:
            return kafka.receive(answers) is not None


def resident(broker):
    return int(Path(f"/proc/{broker.pid}/statm").read_text().split()[1]) * resource.getpagesize()


@pytest.mark.parametrize("kind", KINDS)
def test_others_are_served_beside_a_bad_neighbour(start_cluster, kind):
    cluster = start_cluster(brokers=1, settings=SMALL)
    (broker,) = cluster.brokers
    theirs, ours = Topic(cluster, "theirs", partitions=1), Topic(cluster, "ours")
    theirs.write(10_000)
    before = broker.peak_memory()

    with Neighbour(kind, 4, broker.kafka, theirs.name) as neighbour:
        wait_until(lambda: neighbour.rounds >= 20, "the neighbour to get going")
        for _ in range(5):
            ours.write(200)
        ours.check()
        ours.commit("auditors", 7)
        assert ours.committed("auditors") == 7

    # Their records are kept until sealed, so the bound is the log's size and a few copies of it.
    assert broker.peak_memory() - before < 1000 * MB
    assert "panicked" not in cluster.logs(lines=10_000)


def test_an_idle_connection_takes_under_16_kb(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    (broker,), topic, count = cluster.brokers, Topic(cluster, partitions=1), 900
    request = kafka.produce_frame(topic.name, 0, kafka.batch(kafka.record(b"a position")))
    topic.write(10)
    before = resident(broker)
    with contextlib.ExitStack() as open_connections:
        for _ in range(count):
            connection = open_connections.enter_context(kafka.connect(broker.kafka))
            connection.sendall(request)
            assert connection.recv(1 << 10)
        assert (resident(broker) - before) / count < 16_000


def test_at_the_limit_of_open_files_a_newcomer_takes_the_place_of_the_idlest(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    (broker,), topic = cluster.brokers, Topic(cluster)
    broker.kill()
    broker.command = ["sh", "-c", 'ulimit -n 400 && exec "$@"', "sh", *broker.command]
    broker.restart()
    producer = topic.producer()
    topic.send(producer, 100)
    topic.settle(producer)

    with contextlib.ExitStack() as crowd:
        busy, connections = crowd.enter_context(kafka.connect(broker.kafka)), []
        for _ in range(500):
            connections.append(crowd.enter_context(kafka.connect(broker.kafka)))
            assert is_served(connections[-1]) and is_served(busy)
        cluster.wait_for_trouble("closing the idlest to stay within 188; raise the limit on open files")
        # The producer was put out too. Left to its timer, it could come back in the middle of the count, and put out another.
        topic.send(producer, 100)
        topic.settle(producer)
        served = [connection for connection in connections if is_served(connection)]
        assert 150 < len(served) <= 200 and served == connections[-len(served) :]
        topic.send(producer, 100_000)
        topic.settle(producer)
        wait_until(cluster.bucket.files, "a seal, which needs descriptors too")

    topic.check()
    cluster.wait_for_all(lambda status: "idlest" not in json.dumps(status), "the alarm to end")


def test_producers_that_come_and_go_do_not_grow_the_checkpoint(start_cluster):
    settings = {"seal.interval": "1s", "producers.retry_window": "1s", "tuning.max_producers": 55_000}
    cluster = start_cluster(brokers=1, settings=SMALL | settings)
    topic, ids = Topic(cluster, partitions=1), itertools.count()
    topic.write(1)

    def checkpoint_after(producers):
        with kafka.connect(cluster.bootstrap) as connection, connection.makefile("rb") as answers:

            def are_taken(some):
                for producer in some:
                    first = kafka.batch(kafka.record(b""), sequence=(1 << 20 | producer, 0, 0))
                    connection.sendall(kafka.produce_frame(topic.name, 0, first))
                return {kafka.produce_error(topic.name, kafka.receive(answers)) for _ in some} == {0}

            for _ in range(producers // 1000):
                some = list(itertools.islice(ids, 1000))
                wait_until(lambda: are_taken(some), "room for more producers")
        cluster.wait_sealed()
        return cluster.bucket.files("*.checkpoint")[-1].stat().st_size

    # Each takes 11 bytes.
    assert checkpoint_after(20_000) > 200_000
    assert max(checkpoint_after(100_000), checkpoint_after(240_000)) < 55_000 * 11
