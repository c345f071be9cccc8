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
from cluster import claim_ports, wait_until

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
