"""An idempotent producer carries on, with each record stored once and in order, whatever befalls it."""

import contextlib
import re
import signal

import pytest
from confluent_kafka.admin import NewTopic

import traffic
from cluster import http, wait_until
from kits.forgetting import CROWD, FORGETFUL, forget_everybody
from observer import Observer, fetch
from proxy import put_proxies_before
from stock import JAVA_CLIENT, each_client
from test_holes import restore_and_resume
from topic import PARTITIONS, Topic

pytestmark = pytest.mark.weir_only

SMALLEST_LOG = {"log.capacity": "24MiB", "seal.interval": "1s"}


class JavaBehindProxies:
    """Java's producer on one partition. It waits for an answer for as long as the test likes."""

    def __init__(self, cluster, proxies, topic):
        self.cluster, self.proxies, self.topic = cluster, proxies, topic
        topic.observer.admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result()
        topic.wait_for_partitions(1)
        settings = {"client.id": "java", "metadata.max.age.ms": "500", "request.timeout.ms": "100000"}
        self.program = topic.start(JAVA_CLIENT, "produce", settings=settings, flush=False)

    def write_a_batch(self):
        self.program.tell(self.topic.new_records(1))
        stored = self.topic.observer.stored
        wait_until(lambda: len(stored(self.topic.name)[0]) == len(self.topic.given), "the batch to be stored")

    def meet_another_broker(self):
        """Returns the leader's proxy. With no other connection, Java would ask for metadata on that one."""
        wait_for_the_preferred_leader(self.cluster)
        old = self.proxies[self.cluster.leader()]
        with old.closed():
            self.hear_from_others_than(old)
        return old

    def hear_from_others_than(self, old):
        wait_for_fresh_metadata([proxy for proxy in self.proxies.values() if proxy is not old])

    def change_leader(self, old):
        """Returns the new one's proxy, once Java knows of it."""
        old.broker.kill(signal.SIGTERM)
        self.cluster.wait_for_all(lambda it: it["shards"][0]["leader"] not in (None, old.broker.id), "a leader")
        new = self.proxies[self.cluster.leader()]
        self.hear_from_others_than(old)
        return new

    def check(self):
        events = self.program.events
        wait_until(lambda: len(events("acked", "failed")) == len(self.topic.given), "every answer")
        assert not events("failed")
        self.topic.acks = events("acked")
        self.topic.check_stored(JAVA_CLIENT)


@pytest.fixture
def java(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG)
    proxies = put_proxies_before(cluster)
    with Topic(",".join(proxy.address for proxy in proxies.values())) as topic:
        yield JavaBehindProxies(cluster, proxies, topic)


@pytest.mark.parametrize("muted", ["old_leader", "both_leaders"])
def test_java_retries_a_batch_whose_answer_the_old_leader_owed_it(java, muted):
    assert not java.topic.send(java.program, java.topic.new_records(1))
    old = java.meet_another_broker()
    old.mutes = True
    java.write_a_batch()
    wait_until(lambda: old.muted, "its answer to be lost")
    new = java.change_leader(old)

    new.mutes = muted == "both_leaders"
    for _ in range(5):
        java.write_a_batch()
    old.hang_up()
    new.hang_up()
    java.check()


def test_javas_first_batch_is_not_overtaken_while_the_old_leader_has_it(java):
    old = java.meet_another_broker()
    old.swallows = True
    java.program.tell(java.topic.new_records(1))
    wait_until(lambda: old.muted, "its first batch to be lost")
    java.change_leader(old)

    java.program.tell(java.topic.new_records(1))
    wait_until(lambda: unknown_producers(java.cluster), "its second batch to be refused")
    # Time enough to send that one again several times, were it so inclined.
    for _ in range(2):
        java.hear_from_others_than(old)
    old.hang_up()
    java.check()


def wait_for_the_preferred_leader(cluster):
    def leads(status):
        return status["shards"][0]["leader"] == status["shards"][0]["replicas"][0]

    cluster.wait_for_all(leads, "the preferred leader")


def wait_for_fresh_metadata(proxies):
    def answers():
        return sum(proxy.metadata_answers["java"] for proxy in proxies)

    wanted = answers() + 3
    wait_until(lambda: answers() >= wanted, "Java to ask for metadata")


def send_rounds(topic, producer):
    for _ in range(3):
        assert not topic.send(producer, topic.new_records(40)), producer.events("failed")[0]


def check_acknowledged(topic, client):
    """Every record was acknowledged once, and the offsets that it was given are in order."""
    acks = sorted(topic.acks, key=lambda ack: (ack["partition"], ack["offset"]))
    assert sorted(ack["key"] for ack in acks) == sorted(topic.given)
    order = [(ack["partition"], int(ack["key"][1:])) for ack in acks]
    assert order == sorted(order), f"{client.name}'s records were stored out of order"


@each_client(able_to="idempotence lasting_producer")
@pytest.mark.parametrize("leader", ["stays", "changes"])
def test_a_producer_carries_on_after_it_was_forgotten(start_cluster, client, leader):
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG | FORGETFUL)
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        send_rounds(topic, producer)
        forget_everybody(cluster, topic.name)
        flooded = ends(cluster, topic)
        if leader == "changes":
            old = cluster.leader()
            old.kill(signal.SIGTERM)
            cluster.wait_for_all(lambda it: it["shards"][0]["leader"] not in (None, old.id), "a leader")
        send_rounds(topic, producer)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) - flooded == len(topic.given) // 2, "some were stored twice"


@each_client(able_to="idempotence lasting_producer")
def test_a_forgotten_producer_carries_on_with_many_batches_in_flight(start_cluster, client):
    settings = {"log.capacity": "256MiB"} | FORGETFUL
    cluster = start_cluster(brokers=1, shards=1, settings=settings)
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        for round in range(1, 6):
            assert not topic.send(producer, topic.new_records(2000)), producer.events("failed")[0]
            forget_everybody(cluster, topic.name, round * 10**9)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) == len(topic.given) + 5 * CROWD, "some were stored twice"


def unknown_producers(cluster):
    metrics = "".join(http(f"{broker.admin}/metrics") for broker in cluster.brokers if broker.pid)
    return sum(map(int, re.findall(r'unknown_producer"\S* (\d+)', metrics)))


def ends(cluster, topic):
    def ask():
        with contextlib.suppress(OSError):
            leaders = Observer(cluster.leader().kafka).leaders(topic.name).items()
            return sum(fetch(leader, topic.name, partition, 0)[0] for partition, leader in leaders)

    return wait_until(ask, "the partitions' ends")


@each_client(able_to="idempotence lasting_producer recreated_topics")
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


@each_client(able_to="idempotence lasting_producer")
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
    """Stock partitioners take each van to every partition, so most of its batches wait for others to age."""
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG | FORGETFUL | {"tuning.max_producers": 100})
    topic = traffic.Topic(cluster, partitions=5, record_size=100)
    vans = [topic.producer() for _ in range(50)]
    for _ in range(3):
        for van in vans:
            topic.send(van, 100)
        for van in vans:
            topic.settle(van)
    assert topic.read() == topic.acknowledged and topic.count() == topic.sent
    assert unknown_producers(cluster) > 50 * 5
