"""Kafka's quotas, set with Kafka's tools and with `weir quota`, hold stock clients and lose nothing."""

import contextlib
import json
import time

import pytest
from confluent_kafka import Producer

import raw_kafka
from beside import heavy_user, light_users, send_for
from cluster import wait_until, weir
from kits import any_request as wire
from kits.restores import lose_every_disk_and_restore
from kits.single_links import SMALL, between, catalog_leader, relays_between, within
from stock import CLIENTS, KAFKA_GO, LIBRDKAFKA, NEW_PROTOCOL_CLIENTS, SARAMA
from test_transactions import SETTINGS, TRANSACTIONAL_BATCH, RawProducer
from topic import Topic, check_read_once, records_of, tool

pytestmark = pytest.mark.weir_only

RATE = 1_000_000
# A request that finds no debt goes at once, and half a second that went unused is made up for.
HEAD_START = 1_000_000 + RATE // 2


@pytest.fixture
def topic(start_cluster):
    """On a cluster of its own, since a quota may be for every client."""
    with Topic(start_cluster(shards=1).bootstrap) as topic:
        yield topic.create()


def quota(topic, line, **options):
    return weir("quota", *line.split(), "--bootstrap", topic.bootstrap, **options)


def listed(topic):
    return json.loads(quota(topic, "list --json"))


@pytest.mark.parametrize("client", NEW_PROTOCOL_CLIENTS, ids=lambda it: it.name)
def test_a_client_is_held_to_its_quotas_and_loses_repeats_and_reorders_nothing(topic, client):
    records = topic.new_records(6000)
    least = (sum(len(record["value"]) for record in records) - HEAD_START) / RATE
    quota(topic, f"set --for-each-user producer_byte_rate={RATE}")
    producer = topic.start(client, "produce", codec="none", idempotent=True)
    began = time.monotonic()
    assert not topic.send(producer, records)
    assert time.monotonic() - began > least
    stored = topic.check_stored(client)

    quota(topic, f"set --for-each-user consumer_byte_rate={RATE}")
    began = time.monotonic()
    check_read_once(stored, topic.start(client, "consume"))
    assert time.monotonic() - began > least


@pytest.mark.parametrize("client", CLIENTS, ids=lambda it: it.name)
def test_a_consumer_whose_quota_leaves_its_fetches_empty_skips_nothing(topic, client):
    """The first response puts it over 15 s in debt, and a fetch is held for only 1 s."""
    writer = NEW_PROTOCOL_CLIENTS[1]
    stored = topic.produce(writer, count=1, codec="none")
    quota(topic, f"set --for-each-client consumer_byte_rate={len(stored[0].value) // 15}")
    consumer = topic.start(client, "consume")
    check_read_once(stored, consumer)
    assert not topic.send(topic.start(writer, "produce", idempotent=True), topic.new_records(1))
    wait_until(lambda: len(records_of(consumer)) >= 2, "the second record")
    quota(topic, "delete --for-each-client")
    check_read_once(topic.check_stored(writer), consumer)


def test_kafkas_tool_and_weir_quota_set_list_and_delete_the_same_quotas(topic):
    tool(topic, "configs --alter --user ops --client-defaults --add-config request_percentage=12.5")
    quota(topic, "set --for-client van producer_byte_rate=5MB controller_mutation_rate=10")
    vans = {"producer_byte_rate": 5e6, "controller_mutation_rate": 10}
    assert listed(topic) == [
        {"entity": {"client-id": "van"}, "rates": vans},
        {"entity": {"user": "ops", "client-id": None}, "rates": {"request_percentage": 12.5}},
    ]
    described = tool(topic, "configs --describe --entity-type clients")
    assert "'van'" in described and "producer_byte_rate=5000000" in described and "12.5" not in described

    for bad in ["producer_byte_rate=0", "producer_byte_rate=NaN", "connection_creation_rate=5"]:
        assert bad.split("=")[0] in quota(topic, f"set --for-client van {bad}", succeeds=False)
    tool(topic, "configs --alter --client van --delete-config producer_byte_rate")
    quota(topic, "delete --for-user ops --for-each-client")
    assert listed(topic) == [{"entity": {"client-id": "van"}, "rates": {"controller_mutation_rate": 10}}]


@pytest.mark.parametrize("name", ["java", "sarama"])
def test_an_admin_client_sets_a_quota(topic, name):
    assert topic.start(next(it for it in CLIENTS if it.name == name), "quota").exit_code() == 0
    assert listed(topic) == [{"entity": {"client-id": "van"}, "rates": {"producer_byte_rate": 1e6}}]


def test_a_quota_on_mutations_delays_the_next_topic_and_refuses_none(start_cluster):
    """On one broker, since another would hear of the first topic only a tenth of a second later."""
    cluster = start_cluster(brokers=1, shards=1)
    quota(cluster, "set --for-each-user controller_mutation_rate=10")
    began = time.monotonic()
    for name, partitions in [("wide", 40), ("narrow", 1)]:
        weir("topic", "create", name, "--partitions", str(partitions), "--bootstrap", cluster.bootstrap)
    assert time.monotonic() - began > 3


def test_quotas_survive_a_restore(start_cluster):
    cluster = start_cluster()
    quota(cluster, "set --for-user backfill producer_byte_rate=1MB")
    with Topic(cluster.bootstrap) as topic:
        # Whatever came before a seal is archived with it.
        topic.create().produce(NEW_PROTOCOL_CLIENTS[1])
    cluster.wait_sealed()
    lose_every_disk_and_restore(cluster)
    assert listed(cluster) == [{"entity": {"user": "backfill"}, "rates": {"producer_byte_rate": 1e6}}]


@pytest.mark.parametrize("ways", [1, 2])
def test_what_is_used_at_one_end_of_a_cut_link_is_owed_at_the_other(start_cluster, ports, ways):
    def told_to_wait(broker, size):
        data = [{"Name": "scans", "PartitionData": [{"Records": raw_kafka.batch(raw_kafka.record(bytes(size)))}]}]
        return wire.ask(broker.kafka, "Produce", 9, TransactionalId=None, Acks=-1, TimeoutMs=2000, TopicData=data)["ThrottleTimeMs"]

    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network:
        wire.create_topic(cluster.brokers[0].kafka, "scans")
        quota(cluster, "set --for-each-user producer_byte_rate=10000")
        third = catalog_leader(cluster)
        one, other = [it for it in cluster.brokers if it is not third]
        with network.cut(between(one, [other])[:ways]):
            wait_until(lambda: "does not reach" in json.dumps(third.status()), "the cut to show")
            assert told_to_wait(one, 290_000) > 20_000
            assert within(10, lambda: told_to_wait(other, 1000) > 10_000)


GOES_AHEAD_UNPAID = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="it exceeds its rate"),
    reason="a produce goes ahead after half of a usual timeout, whatever is owed",
)


@pytest.mark.parametrize("timeout_ms", [2000, pytest.param(10_000, marks=GOES_AHEAD_UNPAID)])
def test_a_producer_with_more_in_flight_than_its_timeout_covers_is_held_to_its_rate(start_cluster, timeout_ms):
    cluster = start_cluster(brokers=1, shards=1)
    wire.create_topic(cluster.bootstrap, "scans")
    quota(cluster, "set --for-each-user producer_byte_rate=10000")
    data = [{"Name": "scans", "PartitionData": [{"Records": raw_kafka.batch(raw_kafka.record(bytes(100_000)))}]}]
    began = time.monotonic()
    with wire.Link(cluster.bootstrap) as link:
        for _ in range(3):
            link.ask("Produce", 9, TransactionalId=None, Acks=-1, TimeoutMs=timeout_ms, TopicData=data)
    assert time.monotonic() - began > 19, "it exceeds its rate"


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="its transaction has timed out"),
    reason="a quota's hold counts against a transaction's timeout",
)
def test_a_quota_holds_no_write_beyond_its_transactions_timeout(start_cluster):
    """This write is held for 5 s. With Kafka Streams' defaults, a hold takes 15 s and a transaction has 10."""
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = RawProducer(topic.create())
        assert producer.init(timeout=4000) == 0
        quota(topic, "set --for-each-user producer_byte_rate=1000")
        data = [{"Name": topic.name, "PartitionData": [{"Records": raw_kafka.batch(raw_kafka.record(bytes(100_000)))}]}]
        wire.ask(topic.bootstrap, "Produce", 9, TransactionalId=None, Acks=-1, TimeoutMs=2000, TopicData=data)
        assert (producer.add(), producer.write(), producer.end(commit=True)) == (0, 0, 0), "its transaction has timed out"


def test_a_write_that_a_quota_holds_through_its_abort_does_not_join_the_next_transaction(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic, wire.Link(topic.bootstrap) as link:
        producer = RawProducer(topic.create())
        assert (producer.init(), producer.add()) == (0, 0)
        link.send("ApiVersions", 3, ClientSoftwareName="librdkafka", ClientSoftwareVersion="2.12.0")
        raw_kafka.receive(link.stream)
        link.asked.clear()
        quota(topic, "set --for-each-user producer_byte_rate=10000")

        def send(partition, **fields):
            """The first of these runs up a debt of 30 s."""
            batch = raw_kafka.batch(raw_kafka.record(bytes(300_000)), **fields)
            data = [{"Name": topic.name, "PartitionData": [{"Index": partition, "Records": batch}]}]
            link.send("Produce", 11, TransactionalId=topic.name if fields else None, Acks=-1, TimeoutMs=60_000, TopicData=data)

        send(1)
        raw_kafka.receive(link.stream)
        send(0, codec=TRANSACTIONAL_BATCH, sequence=(*producer.identity.values(), 0))
        time.sleep(1)  # So that the broker has read it before the abort.
        assert producer.end(commit=False) == 0
        wait_until(lambda: len(set(producer.ends())) == 1, "the marker")
        assert producer.add() == 0
        with contextlib.suppress(ConnectionError):
            raw_kafka.receive(link.stream)
        assert producer.end(commit=True) == 0
        wait_until(lambda: len(set(producer.ends())) == 1, "the next marker")
        assert not weir("consume", topic.name, "--partition=0", f"--bootstrap={topic.bootstrap}"), "the aborted record is committed"


def test_a_shared_quota_puts_no_sarama_consumer_out_of_its_group(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1).bootstrap) as topic:
        topic.create()
        producer = Producer({"bootstrap.servers": topic.bootstrap, "batch.size": 16000})
        for serial in range(8000):
            producer.produce(topic.name, "x" * 4000, f"k{serial}", partition=serial % 4, headers={"origin": "van"})
        assert producer.flush(30) == 0
        quota(topic, "set --for-each-user consumer_byte_rate=20000")
        members = [topic.start(SARAMA, "consume", group=f"readers-{index}") for index in range(24)]
        end = time.monotonic() + 60
        while time.monotonic() < end:
            assert not any(it.events("revoked") for it in members), "a member has lost its partitions"
            time.sleep(0.5)


@pytest.mark.parametrize("wait", [0, 500], ids=["default-wait", "short-wait"])
def test_kafka_go_has_its_turns_under_a_quota_that_it_shares(start_cluster, wait):
    """Each batch takes a second of the quota, so the others keep it in debt for longer than a fetch is held."""
    with Topic(start_cluster().bootstrap) as topic:
        topic.create()
        producer = Producer({"bootstrap.servers": topic.bootstrap, "batch.num.messages": 1})
        for serial in range(400):
            producer.produce(topic.name, "x" * 20000, f"k{serial}", partition=serial % 4, headers={"origin": "van"})
        assert producer.flush(60) == 0
        quota(topic, "set --for-each-user consumer_byte_rate=20000")
        others = [topic.start(LIBRDKAFKA, "consume", group=f"readers-{index}") for index in range(3)]
        wait_until(lambda: all(len(records_of(it)) > 4 for it in others), "the others to take turns", 90)
        consumer = topic.start(KAFKA_GO, "consume", wait=wait)

        def fewest_turns():
            return min(sum(it.partition == index for it in records_of(consumer)) for index in range(4))

        wait_until(lambda: fewest_turns() >= 2, "two turns for each of kafka-go's partitions", 120)


@pytest.mark.parametrize("heavy", ["backfill", "tiny"])
def test_stock_clients_that_overtake_a_heavy_user_lose_repeat_and_reorder_nothing(start_cluster, heavy):
    cluster = start_cluster(shards=1)
    with light_users(cluster) as users, heavy_user(cluster, heavy, "--scale=0.002", "--warmup=1s", "--duration=3s"):
        send_for(users, 2)
