"""An idempotent producer carries on, with each record stored once and in order, whatever befalls it."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

import traffic
from cluster import ROOT, SMALL_LOG, http, wait_until, weir
from kits import record_requests as wire
from kits.elections import terms
from kits.forgetting import CROWD, FORGETFUL, forget_everybody
from observer import Observer, fetch
from proxy import put_proxies_before
from stock import JAVA_CLIENT, SARAMA, each_client
from test_kafkajs_producers import MODULES, stored_values
from test_records import restore_and_resume
from topic import PARTITIONS, Topic

SMALLEST_LOG = {"log.capacity": "24MiB", "seal.interval": "1s"}


class JavaBehindProxies:
    """Java's producer on one partition. It waits for an answer for as long as the test likes."""

    def __init__(self, cluster, proxies, topic):
        self.cluster, self.proxies, self.topic = cluster, proxies, topic
        topic.observer.admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result()
        topic.wait_for_partitions(1)
        settings = {"client.id": "java", "metadata.max.age.ms": "500", "request.timeout.ms": "100000"}
        self.program = topic.start(JAVA_CLIENT, "produce", settings=settings, flush=False)

    def write_a_batch(self, meanwhile=lambda: None):
        self.program.tell(self.topic.new_records(1))
        stored = self.topic.observer.stored
        wait_until(lambda: len(stored(self.topic.name)[0]) == len(self.topic.given) or meanwhile(), "the batch to be stored")

    def meet_another_broker(self):
        """Returns the leader's proxy. With no other connection, Java would ask for metadata on that one."""

        def met_without_an_election():
            before = terms(self.cluster)
            wait_for_the_preferred_leader(self.cluster)
            old = self.proxies[self.cluster.leader()]
            with old.closed():
                self.hear_from_others_than(old)
            return terms(self.cluster) == before and old

        return wait_until(met_without_an_election, "Java to meet another broker")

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


@pytest.mark.weir_only
@pytest.mark.parametrize("muted", ["old_leader", "both_leaders"])
def test_java_retries_a_batch_whose_answer_the_old_leader_owed_it(java, muted):
    assert not java.topic.send(java.program, java.topic.new_records(1))
    old = java.meet_another_broker()
    old.mutes = True
    java.write_a_batch()
    wait_until(lambda: old.muted, "its answer to be lost")
    new = java.change_leader(old)
    _, term = terms(java.cluster)

    def follow_an_unplanned_election():
        """Java cannot hear of it from a broker that is muted."""
        if terms(java.cluster)[1] != term or java.cluster.leader() is not new.broker:
            new.hang_up()

    new.mutes = muted == "both_leaders"
    for _ in range(5):
        java.write_a_batch(follow_an_unplanned_election)
    old.hang_up()
    new.hang_up()
    java.check()


@pytest.mark.weir_only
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


@pytest.mark.weir_only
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


@pytest.mark.weir_only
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


@pytest.mark.weir_only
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


@pytest.mark.weir_only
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


@pytest.mark.weir_only
@pytest.mark.parametrize(("fleet", "partitions", "rows"), [(50, 5, 100), (20, 50, 200)])
def test_a_fleet_that_is_many_times_the_bound_carries_on(start_cluster, fleet, partitions, rows):
    """Stock partitioners take each van to every partition, so most of its batches wait for others to age."""
    cluster = start_cluster(shards=1, settings=SMALLEST_LOG | FORGETFUL | {"tuning.max_producers": rows})
    topic = traffic.Topic(cluster, partitions=partitions, record_size=100)
    vans = [topic.producer() for _ in range(fleet)]
    for _ in range(3):
        for van in vans:
            topic.send(van, 100)
        for van in vans:
            topic.settle(van)
    assert topic.read() == topic.acknowledged and topic.count() == topic.sent
    assert unknown_producers(cluster) > fleet * partitions


@pytest.mark.weir_only
@pytest.mark.parametrize("clock", ["CreateTime", "LogAppendTime"])
def test_other_records_under_the_same_sequence_are_not_acknowledged(start_cluster, clock):
    """A batch is called a duplicate only if it is one, and is then given its first copy's offset and time."""
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    wire.create_topic(cluster.bootstrap, "scans", message_timestamp_type=clock)

    def send(value):
        """Each attempt is built anew, and so has a time of its own."""
        time.sleep(0.01)
        batch = wire.batch(wire.record(value), sequence=(7, 0, 0))
        return wire.Connection(cluster.bootstrap).produce("scans", 0, batch)

    first = send(b"scan 1")
    assert (send(b"scan 2").error, send(b"scan 1")) == (45, first)

    # The same from a checkpoint.
    cluster.wait_sealed()
    (broker,) = cluster.brokers
    broker.kill()
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: send(b"scan 1").error == 0, "the broker to serve")
    assert (send(b"scan 2").error, send(b"scan 1")) == (45, first)


@pytest.mark.weir_only
def test_an_unknown_producers_batch_does_not_overtake_a_refused_one_across_reconnections(start_cluster):
    """No ledger hears of the first batch, which a follower refuses. librdkafka would take the second's answer for both."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    wire.create_topic(cluster.bootstrap, "scans")
    first, second = (wire.batch(wire.record(b"scan %d" % it), sequence=(10**9, 0, it)) for it in (5, 6))

    def send_on_a_new_connection(broker, batch):
        with wire.Connection(broker.kafka) as connection:
            return connection.produce("scans", 0, batch).error

    def is_refused_as_unknown():
        leader = cluster.leader()
        send_on_a_new_connection(cluster.brokers[leader.id % 3], first)
        assert (error := send_on_a_new_connection(leader, second)) != 0, "it has overtaken the first"
        return error == 20

    for _ in range(5):
        wait_until(is_refused_as_unknown, "the second batch to be judged")

    def are_stored_over_one_connection():
        with wire.Connection(cluster.leader().kafka) as connection:
            return any(connection.produce("scans", 0, first).error == 0 for _ in range(3)) and connection.produce("scans", 0, second).error == 0

    wait_until(are_stored_over_one_connection, "both batches to be stored")


@pytest.mark.weir_only
def test_a_duplicate_is_acknowledged_with_the_time_of_its_record(start_cluster):
    """Under LogAppendTime, the answer to a retry gives the time that the record has, as Kafka's does."""
    bootstrap = start_cluster(brokers=1, settings=SMALL_LOG).bootstrap
    topic = f"scans-{uuid.uuid4().hex[:8]}"
    connection = wire.Connection(wire.create_topic(bootstrap, topic, message_timestamp_type="LogAppendTime")[0])
    batch = wire.batch(wire.record(b"a scan"), sequence=(7, 0, 0))
    first = connection.produce(topic, 0, batch)
    time.sleep(0.5)
    retry = connection.produce(topic, 0, batch)
    (stored,) = wire.batches(connection.fetch(topic, 0, 0).records)

    assert (first.error, first.base, first.append_time) == (0, 0, stored.max_timestamp)
    assert (retry.error, retry.base) == (0, 0)
    assert retry.append_time == stored.max_timestamp, f"it is {retry.append_time - stored.max_timestamp} ms late"


SARAMA_PRODUCERS = 150


def send_from_all(topic, producers):
    """Returns what failed. They send a few at a time, so that no starved machine is to blame."""
    for at in range(0, len(producers), 10):
        some = producers[at : at + 10]
        before = [len(it.events("acked", "failed")) for it in some]
        for producer in some:
            producer.tell(topic.new_records(40))
        for producer, had in zip(some, before):
            wait_until(lambda: len(producer.events("acked", "failed")) >= had + 40, "every answer")
    return [event for producer in producers for event in producer.events("failed")]


@pytest.mark.weir_only
def test_no_sarama_producer_fails_a_send_after_a_restore(start_cluster):
    """P3: a producer that a partition does not know carries on.

    sarama makes four attempts. One dead connection can cost it two: its refresh of the metadata closes the
    connection again under the retry, which fails at once with "broker not connected". So it cannot make
    the three that a new leader wants of other producers. That befalls one in twenty or fifty, hence the crowd.
    """
    cluster = start_cluster(settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap).create() as topic:
        producers = [topic.start(SARAMA, "produce", idempotent=True) for _ in range(SARAMA_PRODUCERS)]
        assert not send_from_all(topic, producers)
        restore_and_resume(cluster)
        wait_until(lambda: ends(cluster, topic) > PARTITIONS << 32, "every partition's hole")
        cluster.wait_in_sync()
        failed = send_from_all(topic, producers)
        assert not failed, f"{len(failed)} records failed on a healthy cluster: {failed[0]}"


# --- An idempotent producer that has its id from the previous cluster version carries on after `weir upgrade finish`.


def start_at_version_6(start_cluster):
    """Its broker knows the newest version, and waits for the upgrade to be finished."""
    settings = SMALL_LOG | FORGETFUL
    cluster = start_cluster("--set=tuning.newest_version=6", brokers=1, shards=1, settings=settings)
    (broker,) = cluster.brokers
    broker.kill(signal.SIGTERM)
    broker.command.append("--set=tuning.newest_version=999")
    broker.restart()
    cluster.wait_in_sync()
    return cluster


def finish(cluster):
    assert json.loads(weir("upgrade", "finish", f"--admin={cluster.brokers[0].admin}", "--json"))["from"] == 6
    cluster.wait_for_all(lambda status: status["cluster_version"] > 6, "the new version")


@pytest.mark.weir_only
@each_client(able_to="idempotence lasting_producer")
def test_a_producer_carries_on_with_its_old_id(start_cluster, client):
    """One batch is stored before the upgrade, and retried after it."""
    cluster = start_at_version_6(start_cluster)
    (proxy,) = put_proxies_before(cluster).values()
    with Topic(proxy.address).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        send_rounds(topic, producer)
        proxy.mutes = True
        with ThreadPoolExecutor() as pool:
            failures = pool.submit(topic.send, producer, topic.new_records(1))
            wait_until(lambda: proxy.muted, "an answer to be lost")
            finish(cluster)
            proxy.hang_up()
            assert not failures.result()
        send_rounds(topic, producer)
        forget_everybody(cluster, topic.name)
        send_rounds(topic, producer)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) == len(topic.given) + CROWD, "some were stored twice"


@pytest.mark.weir_only
def test_kafkajs_with_an_old_id_goes_on_after_one_partition_of_a_request_is_refused(start_cluster):
    cluster = start_at_version_6(start_cluster)
    leaders = wire.create_topic(cluster.bootstrap, "scans", 2, max_message_bytes="1000")
    command = ["node", ROOT / "tests/clients/programs/node/idempotent_sends.js", cluster.bootstrap, "scans", "one"]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as producer:

        def failures(*values):
            messages = [{"value": value, "partition": at} for at, value in enumerate(values)]
            print(json.dumps([messages]), file=producer.stdin, flush=True)
            return json.loads(producer.stdout.readline())["failed"]

        assert not failures("scan 0")
        finish(cluster)
        assert failures("scan 1", "too large" * 200)
        assert not (failed := failures("scan 2")), failed
        assert stored_values(leaders, "scans") == {f"scan {it}": 1 for it in range(3)}


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="stored twice"),
    reason="librdkafka sends what has not timed out again, under a new epoch",
)
def test_librdkafka_stores_nothing_twice_when_part_of_a_batch_in_flight_times_out(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (proxy,) = put_proxies_before(cluster).values()
    wire.create_topic(proxy.address, "scans")
    settings = {"bootstrap.servers": proxy.address, "enable.idempotence": True, "message.timeout.ms": 14_000, "linger.ms": 9000}
    producer, outcomes = Producer(settings), []
    proxy.mutes = True
    producer.produce("scans", b"old", partition=0, on_delivery=lambda error, _: outcomes.append(error))
    time.sleep(8)
    producer.produce("scans", b"young", partition=0)
    wait_until(lambda: producer.poll(0.1) and outcomes, "the old record's timeout")
    proxy.mutes = False
    producer.flush(30)
    with wire.Connection(proxy.address) as connection:
        assert connection.list_offset("scans", 0, -1).offset <= 2, "a record is stored twice"
