"""A broker that gets a snapshot never sees the abort markers in it."""

import contextlib
import time

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

from chaos.history import Recorder
from chaos.load import create_topic
from chaos.plan import rack_of
from chaos.probe import Router
from chaos.relays import Relays
from chaos.stage import Stage
from cluster import SMALL_LOG, claim_ports, wait_until
from kits import any_request as wire
from kits.single_links import between, relays_between, take_the_catalog_from, within
from traffic import Topic

TOPIC = "payments"


@pytest.fixture
def stage(tmp_path):
    """Three brokers in three racks, with one shard."""
    claim, port = claim_ports()
    recorder = Recorder(tmp_path / "history", "test")
    settings = {"producers.transactions": True, "seal.interval": "200ms"}
    with claim, Stage(tmp_path, Relays(port, recorder), 3, recorder, settings, False) as stage:
        stage.start_bucket()
        founded = stage.weir("found", f"--config={stage.brokers[0].config}", "--brokers=3", "--shards=1")
        assert founded.returncode == 0, founded.stderr
        for broker in stage.brokers:
            broker.start()
        wait_until(lambda: all(broker.ready() for broker in stage.brokers), "the brokers")
        with Router(stage.target, recorder, "setup") as router:
            create_topic(router, TOPIC, 1)
        assert stage.settle(0)
        yield stage


def producer_at(broker):
    producer = Producer({"bootstrap.servers": broker.kafka, "transactional.id": "teller", "socket.timeout.ms": 2000})
    producer.init_transactions(120)
    return producer


def first_key_at(broker, offset=OFFSET_BEGINNING, **more):
    with contextlib.closing(Consumer({"bootstrap.servers": broker.kafka, "group.id": "none", **more})) as reader:
        reader.assign([TopicPartition(TOPIC, 0, offset)])
        return reader.poll(120).key()


@pytest.mark.weir_only
def test_a_leader_that_slept_through_an_abort_does_not_serve_its_records_as_committed(stage):
    shard = lambda broker: broker.status()["shards"][0]
    sleeper = stage.brokers[shard(stage.brokers[0])["replicas"][0]]
    other = next(broker for broker in stage.brokers if broker is not sleeper)
    wait_until(lambda: shard(sleeper)["leader"] == sleeper.id, "the shard's preferred leader")

    zombie = producer_at(sleeper)
    zombie.begin_transaction()
    zombie.produce(TOPIC, key=b"aborted")
    assert zombie.flush(120) == 0
    # For a reader in its own rack, a leader keeps its last entries in memory.
    assert first_key_at(sleeper, **{"isolation.level": "read_uncommitted", "client.rack": rack_of(sleeper.id)}) == b"aborted"
    zombie.produce(TOPIC, key=b"aborted too")
    assert zombie.flush(120) == 0

    with sleeper.paused():
        wait_until(lambda: shard(other)["leader"] not in (None, sleeper.id), "another leader")
        wait_until(lambda: sleeper.id not in shard(other)["in_sync"], "the sleeper to be missed")
        successor = producer_at(other)
        for _ in range(5):
            successor.begin_transaction()
            successor.produce(TOPIC, key=b"committed")
            successor.commit_transaction(120)
            time.sleep(0.5)  # The status may lag.
            wait_until(lambda: shard(other)["unsealed_bytes"] == 0, "a seal")
    wait_until(lambda: shard(other)["leader"] == sleeper.id, "the sleeper to lead again")
    assert first_key_at(sleeper, offset=1) == b"committed"


@contextlib.contextmanager
def leader_whose_catalog_lags(start_cluster, ports, knows_of_the_marker):
    """Its partition begins with a long, sealed transaction. Yields a function that fetches from there."""
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL_LOG | {"producers.transactions": "true", "seal.interval": "1s"})
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        voters = set(status["catalog"]["replicas"])
        shard = next(it for it in status["shards"] if voters & set(it["replicas"]) == {it["replicas"][0]})
        leader, *heirs = (cluster.brokers[id] for id in shard["replicas"])
        outsiders = [cluster.brokers[id] for id in voters - {leader.id}]
        take_the_catalog_from(cluster, leader)
        topic = Topic(cluster, TOPIC, partitions=5)
        topic.keep_to_shard(shard)
        teller = producer_at(leader)
        teller.begin_transaction()
        for _ in range(30):
            teller.produce(TOPIC, bytes(100_000), key=b"committed", partition=topic.partitions[0])
        assert teller.flush(120) == 0
        if knows_of_the_marker:
            teller.commit_transaction(120)
        cluster.wait_sealed()
        time.sleep(2)
        writer = topic.producer()

        def write():
            topic.send(writer, 1)
            topic.settle(writer)

        write()
        with network.cut([link for heir in heirs for link in between(heir, outsiders)]):
            # One heir misses a few seals, and so is sent a snapshot. It then gets the longer log, and is elected.
            with network.cut(between(heirs[0], [leader])):
                if not knows_of_the_marker:
                    teller.commit_transaction(120)
                for _ in range(4):
                    write()
                    time.sleep(1.5)
                network.reset(heirs[0].id)
            with network.cut(between(heirs[1], [leader])):
                write()
                leader.kill()

            # A stock client may ask the outsiders who leads, and they know of nobody.
            def served_by(heir, isolation):
                asked = [{"Topic": TOPIC, "Partitions": [{"Partition": topic.partitions[0], "PartitionMaxBytes": 1 << 20}]}]
                answer = wire.ask(heir.kafka, "Fetch", 12, IsolationLevel=isolation, MaxWaitMs=500, MinBytes=1, Topics=asked)
                return [part for it in answer["Responses"] for part in it["Partitions"] if part["Records"]]

            yield lambda isolation=1: served_by(heirs[0], isolation) or served_by(heirs[1], isolation)


@pytest.mark.weir_only
def test_a_leader_whose_catalog_lags_serves_a_transaction_that_is_longer_than_a_fetch(start_cluster, ports):
    with leader_whose_catalog_lags(start_cluster, ports, knows_of_the_marker=True) as fetch:
        (part,) = wait_until(fetch, "the transaction's first records")
        assert part["Records"][:8] == bytes(8) and b"committed" in part["Records"] and not part["AbortedTransactions"]


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the reader waits"),
    reason="only the catalog says where the marker is",
)
def test_a_leader_serves_a_sealed_transaction_whose_marker_its_catalog_lacks(start_cluster, ports):
    with leader_whose_catalog_lags(start_cluster, ports, knows_of_the_marker=False) as fetch:
        wait_until(lambda: fetch(isolation=0), "the records at read_uncommitted")
        assert within(15, fetch), "the reader waits"
