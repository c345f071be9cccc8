"""An idempotent producer carries on, with each record stored once and in order, whatever befalls it."""

import contextlib
import re
import signal
import struct

import pytest
from confluent_kafka.admin import NewTopic

import raw_kafka
import traffic
from cluster import http, wait_until
from observer import Observer, fetch
from proxy import put_proxies_before
from stock import JAVA_CLIENT, each_client
from test_holes import restore_and_resume
from topic import PARTITIONS, Topic

pytestmark = pytest.mark.weir_only

# So small a log remembers only 10,000 pairs of producer and partition.
SMALLEST_LOG = {"log.capacity": "24MiB", "seal.interval": "1s"}
FLOOD = 12_000


@pytest.mark.parametrize("muted", ["old_leader", "both_leaders"])
def test_java_retries_a_batch_whose_answer_the_old_leader_owed_it(start_cluster, muted):
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG)
    proxies = put_proxies_before(cluster)
    with Topic(",".join(proxy.address for proxy in proxies.values())) as topic:
        topic.observer.admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result()
        topic.wait_for_partitions(1)
        settings = {"client.id": "java", "metadata.max.age.ms": "500", "request.timeout.ms": "100000"}
        java = topic.start(JAVA_CLIENT, "produce", settings=settings, flush=False)
        assert not topic.send(java, topic.new_records(1))

        def stored():
            return len(topic.observer.stored(topic.name)[0])

        def write_a_batch():
            java.tell(topic.new_records(1))
            wait_until(lambda: stored() == len(topic.given), "the batch to be stored")

        wait_for_the_preferred_leader(cluster)
        old = cluster.leader()
        others = [proxy for broker, proxy in proxies.items() if broker is not old]
        # With no other connection, Java would ask for metadata on the one that is to be muted.
        with proxies[old].closed():
            wait_for_fresh_metadata(others)
        proxies[old].mutes = True
        write_a_batch()
        wait_until(lambda: proxies[old].muted, "its answer to be lost")
        old.kill(signal.SIGTERM)
        cluster.wait_for_all(lambda it: it["shards"][0]["leader"] not in (None, old.id), "a leader")
        new = cluster.leader()
        wait_for_fresh_metadata(others)

        proxies[new].mutes = muted == "both_leaders"
        for _ in range(5):
            write_a_batch()
        proxies[old].hang_up()
        proxies[new].hang_up()

        wait_until(lambda: len(java.events("acked", "failed")) == len(topic.given), "every answer")
        assert not java.events("failed")
        topic.acks = java.events("acked")
        topic.check_stored(JAVA_CLIENT)


def wait_for_the_preferred_leader(cluster):
    def leads(status):
        return status["shards"][0]["leader"] == status["shards"][0]["replicas"][0]

    cluster.wait_for_all(leads, "the preferred leader")


def wait_for_fresh_metadata(proxies):
    def answers():
        return sum(proxy.metadata_answers["java"] for proxy in proxies)

    wanted = answers() + 3
    wait_until(lambda: answers() >= wanted, "Java to ask for metadata")


def flood(broker, name, ids):
    """Gives the topic a first batch from each of these invented producers."""
    record = raw_kafka.record(b"an invention")
    parts = [
        struct.pack(">i", id % PARTITIONS) + raw_kafka.sized(raw_kafka.batch(record, sequence=(id, 0, 0)))
        for id in ids
    ]
    for at in range(0, len(parts), 1000):
        some = parts[at : at + 1000]
        head = struct.pack(">hhii", -1, -1, 10_000, 1) + raw_kafka.string(name)
        frame = raw_kafka.frame(raw_kafka.PRODUCE, 3, head + struct.pack(">i", len(some)) + b"".join(some))
        wait_until(
            lambda: raw_kafka.produce_error(name, raw_kafka.exchange(broker.kafka, frame)) == 0,
            "the flood to be taken",
        )


def send_rounds(topic, producer):
    for _ in range(3):
        assert not topic.send(producer, topic.new_records(40)), producer.events("failed")[0]


def check_acknowledged(topic, client):
    """Every record was acknowledged once, and the offsets that it was given are in order."""
    acks = sorted(topic.acks, key=lambda ack: (ack["partition"], ack["offset"]))
    assert sorted(ack["key"] for ack in acks) == sorted(topic.given)
    order = [(ack["partition"], int(ack["key"][1:])) for ack in acks]
    assert order == sorted(order), f"{client.name}'s records were stored out of order"


@each_client(able_to="idempotence")
@pytest.mark.parametrize("leader", ["stays", "changes"])
def test_a_producer_carries_on_after_it_was_evicted(start_cluster, client, leader):
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG)
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        send_rounds(topic, producer)
        flood(cluster.leader(), topic.name, range(10**9, 10**9 + FLOOD))
        flooded = ends(cluster, topic)
        if leader == "changes":
            old = cluster.leader()
            old.kill(signal.SIGTERM)
            cluster.wait_for_all(lambda it: it["shards"][0]["leader"] not in (None, old.id), "a leader")
        send_rounds(topic, producer)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) - flooded == len(topic.given) // 2, "some were stored twice"
        assert unknown_producers(cluster), "it was never evicted"


def unknown_producers(cluster):
    metrics = "".join(http(f"{broker.admin}/metrics") for broker in cluster.brokers if broker.pid)
    return sum(map(int, re.findall(r'unknown_producer"\S* (\d+)', metrics)))


def ends(cluster, topic):
    def ask():
        with contextlib.suppress(OSError):
            leaders = Observer(cluster.leader().kafka).leaders(topic.name).items()
            return sum(fetch(leader, topic.name, partition, 0)[0] for partition, leader in leaders)

    return wait_until(ask, "the partitions' ends")


def test_invented_producers_in_one_topic_evict_none_of_anothers(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALLEST_LOG)
    with Topic(cluster.bootstrap).create() as topic, Topic(cluster.bootstrap).create() as other:
        (broker,) = cluster.brokers
        batch = raw_kafka.batch(raw_kafka.record(b"a scan"), sequence=(7, 0, 0))
        wait_until(lambda: raw_kafka.produce(broker, topic.name, 0, batch) == 0, "a first write")
        flood(broker, other.name, range(10**9, 10**9 + FLOOD))
        assert raw_kafka.produce(broker, topic.name, 0, batch) == 0
        assert ends(cluster, topic) == 1, "the retry was stored again"


@each_client(able_to="idempotence namesakes")
def test_a_producer_carries_on_in_a_topic_that_is_created_again(absent_topic, client):
    topic = absent_topic.create()
    producer = topic.start(client, "produce", idempotent=True)
    send_rounds(topic, producer)
    topic.observer.admin.delete_topics([topic.name])[topic.name].result()
    topic.create()
    topic.given, topic.acks = {}, []

    send_rounds(topic, producer)
    producer.finish()
    topic.check_stored(client)


@each_client(able_to="idempotence")
def test_a_producer_carries_on_after_a_restore(start_cluster, client):
    cluster = start_cluster(settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        send_rounds(topic, producer)
        restore_and_resume(cluster)
        wait_until(lambda: ends(cluster, topic) > PARTITIONS << 32, "every partition's hole")
        send_rounds(topic, producer)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) == (PARTITIONS << 32) + len(topic.given), "some were stored twice"


def test_a_fleet_that_is_many_times_the_bound_carries_on(start_cluster):
    """Stock partitioners take each van to every partition, so most of its batches find it evicted."""
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG | {"tuning.max_producers": 200})
    topic = traffic.Topic(cluster, partitions=50, record_size=100)
    vans = [topic.producer() for _ in range(20)]
    for _ in range(3):
        for van in vans:
            topic.send(van, 100)
        for van in vans:
            topic.settle(van)
    assert topic.read() == topic.acknowledged and topic.count() == topic.sent
    assert unknown_producers(cluster) > 20 * 50
