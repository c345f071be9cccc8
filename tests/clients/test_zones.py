"""Writing in one's own zone, where it meets listeners, upgrades, links, transactions and floods."""

import contextlib
import random
import select
import signal
import threading
import time
from collections.abc import Callable, Iterator

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

import raw_kafka
from cluster import SMALL_LOG, WEIR, Broker, Cluster, http, wait_until, weir
from kits import any_request
from kits import record_requests as wire
from kits.elections import blame_an_election
from kits.linking import Link, contents
from kits.previous_release import PREVIOUS, needs_previous
from kits.single_links import SMALL, between, catalog_leader, relays_between, take_the_catalog_from, within
from proxy import put_proxies_before
from raw_kafka import NOT_LEADER, OUT_OF_ORDER
from stock import CLIENTS, Client
from test_late_transactional_requests import committed_up_to, write_on
from test_transactions import SETTINGS, started
from topic import Topic as ClientsTopic
from traffic import Topic

pytestmark = pytest.mark.weir_only
UNKNOWN = 3
Start = Callable[..., Cluster]


def leader_and_follower(cluster: Cluster) -> tuple[Broker, Broker]:
    """Of a cluster with one shard, once that is with the broker that it will stay with."""
    cluster.wait_for_all(lambda seen: all(it["leader"] == it["replicas"][0] for it in seen["shards"]), "the preferred leader")
    cluster.wait_in_sync()
    leader, follower, _ = cluster.status()["shards"][0]["replicas"]
    return cluster.brokers[leader], cluster.brokers[follower]


def rack_of(broker: Broker) -> str:
    return str(broker.status()["brokers"][broker.id]["rack"])


def named_leader(address: str, client_id: str, topic: str = "scans") -> str | None:
    with wire.Connection(address, client_id=client_id) as asking:
        return asking.leaders(topic).get(0)  # type: ignore[no-any-return]


def restart(cluster: Cluster, broker: Broker, *flags: str) -> None:
    broker.kill(signal.SIGTERM)
    broker.command += flags
    broker.restart()
    cluster.wait_in_sync()


def test_a_client_id_whose_zone_is_no_rack_changes_nothing(start_cluster: Start) -> None:
    """A client that has stand-ins is told of a gap only at its third attempt."""

    def hears_of_a_gap(client_id: str, producer: int) -> int:
        with wire.Connection(leader.kafka, client_id=client_id) as it:
            scans = [raw_kafka.batch(raw_kafka.record(b"a scan"), sequence=(producer, 0, n)) for n in (*range(6), 9)]
            *stored, gap = [it.produce("scans", 0, scan).error for scan in scans]
        assert not any(stored)
        return int(gap)

    cluster = start_cluster("--racks=3", brokers=1, shards=1, settings=SMALL_LOG)
    (leader,) = cluster.brokers
    wire.create_topic(cluster.bootstrap, "scans")
    for client_id in "thermostat", "thermostat,zone=kitchen", "thermostat,zone=":
        given = any_request.ask(leader.kafka, "InitProducerId", 1, TransactionalId=None)
        assert hears_of_a_gap(client_id, given["ProducerId"]) == OUT_OF_ORDER, client_id


def test_the_clients_of_a_listener_with_a_rack_write_there_by_its_addresses(start_cluster: Start, ports: Iterator[int]) -> None:
    cluster = start_cluster("--racks=3", shards=1, settings=SMALL_LOG)
    _, follower = leader_and_follower(cluster)
    rack, addresses = rack_of(follower), [f"127.0.0.1:{next(ports)}" for _ in cluster.brokers]
    for broker, address in zip(cluster.brokers, addresses, strict=True):
        restart(cluster, broker, f"--set=listeners.depot.listen={address}", f"--set=listeners.depot.rack={rack}")
    leader, _ = leader_and_follower(cluster)
    topic = Topic(cluster)
    wait_until(lambda: named_leader(addresses[leader.id], "scanner") == addresses[follower.id], "the follower to be named")
    wait_until(lambda: named_leader(addresses[follower.id], "zone=") == addresses[leader.id], "the leader to be named")
    wait_until(lambda: named_leader(follower.kafka, "scanner") == leader.kafka, "the leader's usual address")
    with topic.writing(per_second=200, **{"bootstrap.servers": ",".join(addresses)}):
        topic.wait_for_progress()
        restart(cluster, follower)
        topic.wait_for_progress()
    topic.check()


@needs_previous
def test_a_follower_stands_in_only_once_the_upgrade_is_finished(start_cluster: Start) -> None:
    def refuses_to_read() -> bool:
        with wire.Connection(follower.kafka, client_id=client_id) as it:
            return [it.list_offset("scans", 0, -1).error, it.fetch("scans", 0, 0).error] == [NOT_LEADER] * 2

    cluster = start_cluster("--racks=3", shards=1, binary=PREVIOUS, settings=SMALL_LOG)
    _, follower = leader_and_follower(cluster)
    topic, client_id = Topic(cluster), f"scanner,zone={rack_of(follower)}"
    with topic.writing(per_second=200, **{"client.id": client_id, "topic.metadata.refresh.interval.ms": 200}):
        for broker in sorted(cluster.brokers, key=lambda it: it is not follower):
            broker.command[0] = WEIR
            restart(cluster, broker)
            topic.wait_for_progress()
            leader, _ = leader_and_follower(cluster)
            wait_until(lambda at=leader.kafka: named_leader(follower.kafka, client_id) == at, "the true leader to be named")
            wait_until(refuses_to_read, "the follower to refuse")
        cluster.wait_for_all(lambda seen: all(it["knows_version"] > 6 for it in seen["brokers"]), "the new builds")
        weir("upgrade", "finish", f"--dir={cluster.dir}")
        wait_until(lambda: named_leader(follower.kafka, client_id) == follower.kafka, "the follower to be named")
        topic.wait_for_progress()
        restart(cluster, leader)
        topic.wait_for_progress()
    topic.check()


def in_a_followers_zone(start_cluster: Start) -> tuple[Cluster, Broker]:
    """All its clients write to that follower."""
    cluster = start_cluster("--racks=3", shards=1, settings=SETTINGS)
    _, follower = leader_and_follower(cluster)
    setting = f"--set=client_rack={rack_of(follower)}"
    for broker in cluster.brokers:
        restart(cluster, broker, setting)
    leader_and_follower(cluster)
    return cluster, follower


def test_a_link_writes_through_a_follower_and_keeps_its_sources_gaps(start_cluster: Start) -> None:
    source, (target, follower) = start_cluster(brokers=1, settings=SETTINGS), in_a_followers_zone(start_cluster)
    topic, link = Topic(source), Link(source.bootstrap, target.bootstrap)
    producer = topic.producer(**{"transactional.id": "van"})
    producer.init_transactions(120)

    def copy(*ends: str) -> None:
        for end in ends:
            producer.begin_transaction()
            producer.produce("scans", end * 100, partition=0)
            assert producer.flush(120) == 0
            getattr(producer, f"{end}_transaction")(120)
        link.wait_caught_up("scans")
        wait_until(lambda: contents(target.bootstrap, "scans") == contents(source.bootstrap, "scans"), "the same records")

    with link.running():
        copy("abort", "commit")
        wait_until(lambda: named_leader(follower.kafka, "any") == follower.kafka, "the follower to be named")
        copy("commit", "abort", "abort", "commit")
        follower.kill()
        copy("abort", "commit")


def test_a_late_write_at_a_follower_does_not_join_the_next_transaction(start_cluster: Start) -> None:
    cluster, follower = in_a_followers_zone(start_cluster)
    with ClientsTopic(cluster.bootstrap) as topic:
        producer = started(topic.create())
        wait_until(lambda: producer.leader() == follower.kafka, "the follower to be named")
        assert (producer.add(), producer.write()) == (0, 0)
        with any_request.Link(follower.kafka) as stalled:
            stalled.ask("ApiVersions", 0)
            assert (producer.end(commit=False), producer.add()) == (0, 0)
            assert write_on(stalled, producer, b"aborted", sequence=1) != 0
            wait_until(lambda: write_on(stalled, producer, b"committed", sequence=1) == 0, "a retry to get through")
        assert producer.end(commit=True) == 0
        assert committed_up_to("committed", topic) == ["committed"]


@pytest.mark.flood
def test_a_light_user_still_writes_at_a_follower_when_a_flood_there_has_filled_the_log(start_cluster: Start) -> None:
    cluster = start_cluster("--racks=3", shards=1, settings={"log.capacity": "100MB"})
    _, follower = leader_and_follower(cluster)
    topic, zone, small = Topic(cluster, partitions=1), f"zone={rack_of(follower)}", raw_kafka.batch(raw_kafka.record(b"scan"))
    with wire.Connection(follower.kafka, client_id=f"van,{zone}") as van:
        wait_until(lambda: van.produce("scans", 0, small).error == 0, "an acknowledgement")
        cluster.bucket.set_faults(down=True)
        flood, noise = topic.producer(**{"client.id": f"backfill,{zone}"}), random.Random(1)
        for _ in range(1000):
            flood.produce("scans", noise.randbytes(100_000))
        none = 'weir_refusals_total{reason="log_full"} 0\n'
        wait_until(lambda: any(none not in http(f"{it.admin}/metrics") for it in cluster.brokers), "refusals")
        codes = [van.produce("scans", 0, small).error for _ in range(100)]
    if any(codes):
        blame_an_election(cluster, *codes)
    flood.purge()


def test_a_producer_without_idempotence_goes_on_in_its_zone_while_its_follower_comes_and_goes(start_cluster: Start) -> None:
    cluster = start_cluster("--racks=3", shards=1, settings=SMALL_LOG)
    _, follower = leader_and_follower(cluster)
    topic, errors = Topic(cluster, partitions=1), list[object]()
    producer = topic.producer(**{"client.id": f"zone={rack_of(follower)}", "enable.idempotence": False})
    for change in lambda: None, lambda: follower.kill(signal.SIGTERM), follower.restart, cluster.wait_in_sync:
        change()
        for _ in range(20):
            producer.produce("scans", "a scan", on_delivery=lambda error, _: errors.append(error))
            assert producer.flush(120) == 0
    assert errors == [None] * 80


@pytest.mark.parametrize("client", [it for it in CLIENTS if not it.idempotent], ids=lambda it: it.name)
def test_a_producer_without_idempotence_writes_though_brokers_disagree_on_whom_to_name(
    start_cluster: Start, ports: Iterator[int], client: Client
) -> None:
    cluster = start_cluster("--racks=3", shards=1, settings=SMALL)
    leader, follower = leader_and_follower(cluster)
    (third,) = set(cluster.brokers) - {leader, follower}
    setting = f"--set=client_rack={rack_of(follower)}"
    for broker in cluster.brokers:
        broker.command.append(setting)
    with relays_between(cluster, ports) as network, ClientsTopic(cluster.bootstrap) as topic:
        take_the_catalog_from(cluster, third)
        topic.create()
        with network.cut(between(third, [follower])):
            named = [leader.kafka, follower.kafka]
            wait_until(lambda: [named_leader(it.kafka, "any", topic.name) for it in (third, leader)] == named, "them to disagree")
            topic.bootstrap = third.kafka
            topic.produce(client, count=20)


@pytest.mark.xfail(strict=False, raises=pytest.RaisesExc(AssertionError, match="it has overtaken"), reason="a known issue")
def test_a_producer_that_never_retries_keeps_its_order_when_its_follower_returns(start_cluster: Start) -> None:
    def delay(api: int) -> None:
        if api == raw_kafka.PRODUCE:
            is_delayed.set()
            may_pass.wait(120)

    def send(value: str) -> None:
        producer.produce("scans", value, on_delivery=lambda error, it: offsets.update({value: error or it.offset()}))

    def whom_it_writes_to() -> int | None:
        with contextlib.suppress(KafkaException):  # It may ask behind the delayed request.
            return int(producer.list_topics("scans", 1).topics["scans"].partitions[0].leader)
        return None

    cluster = start_cluster("--racks=3", shards=1, settings=SMALL_LOG)
    proxies = put_proxies_before(cluster)
    leader, follower = leader_and_follower(cluster)
    topic, client_id = Topic(cluster, partitions=1), f"zone={rack_of(follower)}"
    follower.kill(signal.SIGTERM)
    wait_until(lambda: named_leader(leader.kafka, client_id) == proxies[leader].address, "the leader to be named")
    is_delayed, may_pass, offsets = threading.Event(), threading.Event(), dict[str, object]()
    proxies[leader].before_request = delay
    patient = {"socket.timeout.ms": 300_000, "request.timeout.ms": 300_000, "enable.sparse.connections": False}
    producer = topic.producer(**{"client.id": client_id, "enable.idempotence": False, "retries": 0} | patient)
    try:
        send("first")
        assert is_delayed.wait(120)
        follower.restart()
        wait_until(lambda: named_leader(leader.kafka, client_id) == proxies[follower].address, "the follower to be named")
        wait_until(lambda: whom_it_writes_to() == follower.id, "the client to hear that")
        send("second")
        within(10, lambda: producer.poll(0) >= 0 and "second" in offsets)
    finally:
        may_pass.set()
        producer.flush(120)
    assert offsets != {"second": 0, "first": 1}, "it has overtaken the first"


def test_a_consumer_in_its_zone_skips_nothing_of_a_topic_that_a_leader_has_not_heard_of(
    start_cluster: Start, ports: Iterator[int]
) -> None:
    """librdkafka goes to the end if it is told that the partition whose start it seeks is unknown."""
    cluster = start_cluster("--racks=3", shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        cluster.wait_in_sync()
        time.sleep(3)  # Followers are named only once they have been in sync for a while.
        head = catalog_leader(cluster)
        behind, near = (it for it in cluster.brokers if it is not head)
        settings = {"bootstrap.servers": near.kafka, "client.id": f"app,zone={rack_of(near)}"}
        acknowledged, read, errors = set(), set(), []

        def has_read_all() -> bool:
            for it in consumer.consume(500, 0.02):
                errors.append(it.error()) if it.error() else read.add((it.partition(), it.offset()))
            return acknowledged <= read

        def note(error: object, message) -> None:
            errors.append(error) if error else acknowledged.add((message.partition(), message.offset()))

        with network.cut(between(head, [behind])):
            time.sleep(0.3)
            any_request.ask(head.kafka, "CreateTopics", 7, timeoutMs=3000, Topics=[{"Name": "fresh", "NumPartitions": 6, "ReplicationFactor": -1}])
            with contextlib.closing(Consumer(settings | {"group.id": "g", "enable.auto.commit": False})) as consumer:
                consumer.assign([TopicPartition("fresh", it, OFFSET_BEGINNING) for it in range(6)])
                producer, began = Producer(settings | {"enable.idempotence": True}), time.monotonic()
                while time.monotonic() < began + 8:
                    for partition in range(6):
                        producer.produce("fresh", b"x", partition=partition, on_delivery=note)
                    producer.poll(0)
                    has_read_all()
                assert producer.flush(60) == 0
                wait_until(has_read_all, "every acknowledged record to be read")
        assert acknowledged and not errors


def test_no_broker_calls_a_new_topic_unknown_for_a_leader_that_has_not_heard_of_it(start_cluster: Start, ports: Iterator[int]) -> None:
    def is_listed() -> bool:
        any_request.ask(head.kafka, "CreateTopics", 7, timeoutMs=100, Topics=[{"Name": "fresh", "NumPartitions": 6, "ReplicationFactor": -1}])
        return bool(zoned.leaders("fresh"))

    cluster = start_cluster("--racks=3", shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        cluster.wait_in_sync()
        time.sleep(3)  # Followers are named only once they have been in sync for a while.
        head = catalog_leader(cluster)
        behind, near = (it for it in cluster.brokers if it is not head)
        any_request.schema("CreateTopicsRequest")
        with wire.Connection(near.kafka, client_id=f"app,zone={rack_of(near)}") as zoned, wire.Connection(behind.kafka) as direct:
            with network.cut(between(head, [behind])):
                wait_until(is_listed, "the topic")
                look_up = direct.list_offset("fresh", 0, -2).error
                produces = [zoned.produce("fresh", it, wire.batch(wire.record(b"a scan"))).error for it in range(6)]
            assert (UNKNOWN in produces, look_up == UNKNOWN) == (False, False)
            wait_until(lambda: direct.list_offset("absent", 0, -2).error == UNKNOWN, "a topic that is unknown to be called so")


def test_a_fetch_that_waits_at_a_follower_is_answered_when_its_partition_moves(start_cluster: Start) -> None:
    cluster = start_cluster("--racks=3", shards=2, settings=SMALL_LOG | {"balance.partitions": "false"})
    cluster.wait_for_all(lambda seen: all(it["leader"] == it["replicas"][0] for it in seen["shards"]), "the preferred leaders")
    cluster.wait_in_sync()
    leaders = [cluster.brokers[it["replicas"][0]] for it in cluster.status()["shards"]]
    (follower,) = set(cluster.brokers) - set(leaders)
    wire.create_topic(cluster.bootstrap, "scans")
    here = wait_until(lambda: [it for it in leaders if it.kafka == named_leader(follower.kafka, "app")], "its leader")
    client_id = f"app,zone={rack_of(follower)}"
    with wire.Connection(follower.kafka, client_id=client_id) as consumer:
        wait_until(lambda: consumer.fetch("scans", 0, 0, wait=10).error == 0, "a first fetch")
        consumer.send_fetch([("scans", 0, 0, 1 << 20)], wait=30_000)
        weir("move", "--topic=scans", "--partition=0", f"--to={1 - leaders.index(here[0])}", f"--dir={cluster.dir}")
        wait_until(lambda: named_leader(follower.kafka, "app") not in (None, here[0].kafka), "the move")
        assert select.select([consumer.socket], [], [], 15)[0], "it sleeps on"
