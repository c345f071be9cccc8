"""Faults of the Python clients' producers, which Apache Kafka shows too (docs/clients.md)."""

import asyncio
import contextlib
import threading

import pytest
from aiokafka import AIOKafkaProducer
from aiokafka.errors import KafkaError
from kafka import KafkaProducer
from kafka.errors import KafkaError as KafkaPythonError

from cluster import SMALL_LOG, wait_until, weir
from kits import any_request as wire

pytestmark = pytest.mark.weir_only


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the commit hangs"),
    reason="it drops the request if it cannot connect, and sends the new coordinator nothing",
)
def test_kafka_pythons_commit_returns_after_its_coordinator_was_killed(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG | {"producers.transactions": "true"})
    wire.create_topic(cluster.brokers[0].kafka, "scans")
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap.split(","), transactional_id="billing")
    try:
        producer.init_transactions()
        producer.begin_transaction()
        producer.send("scans", b"a scan").get(30)
        port = wire.ask(cluster.brokers[0].kafka, "FindCoordinator", 3, Key="billing", KeyType=1)["Port"]
        next(it for it in cluster.brokers if it.kafka.endswith(f":{port}")).kill()
        committing = threading.Thread(target=producer.commit_transaction, daemon=True)
        committing.start()
        committing.join(30)
        assert not committing.is_alive(), "the commit hangs"
    finally:
        producer.close(0)


def test_kafka_pythons_commit_fails_if_its_transaction_has_timed_out(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"producers.transactions": "true"})
    wire.create_topic(cluster.bootstrap, "scans")
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap, transactional_id="billing", transaction_timeout_ms=4000)
    successes = []

    def commit():
        with contextlib.suppress(KafkaPythonError):
            producer.send("scans", b"second")
            producer.commit_transaction()
            successes.append("the commit")

    try:
        producer.init_transactions()
        producer.begin_transaction()
        producer.send("scans", b"first").get(30)
        weir("produce", "scans", f"--bootstrap={cluster.bootstrap}", input="behind it")
        wait_until(lambda: weir("consume", "scans", f"--bootstrap={cluster.bootstrap}"), "the timeout's marker")
        committing = threading.Thread(target=commit, daemon=True)
        committing.start()
        committing.join(30)
        assert not successes
        assert not committing.is_alive()
    finally:
        producer.close(0)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="it sends nothing any more"),
    reason="after a record expires, its next batch has a gap under the same epoch",
)
def test_aiokafka_sends_again_after_an_outage_in_which_a_record_expired(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    wire.create_topic(cluster.brokers[0].kafka, "scans")
    cluster.wait_in_sync()
    leader = cluster.leader()
    majority = [leader, cluster.brokers[leader.id - 1]]

    async def is_acknowledged(producer):
        with contextlib.suppress(KafkaError, TimeoutError):
            return await asyncio.wait_for(producer.send_and_wait("scans", b"a scan"), 20)

    async def run():
        async with AIOKafkaProducer(bootstrap_servers=cluster.bootstrap, enable_idempotence=True, request_timeout_ms=8000) as producer:
            await is_acknowledged(producer)
            for broker in majority:
                await asyncio.to_thread(broker.kill)
            expiring = asyncio.create_task(is_acknowledged(producer))
            await asyncio.sleep(14)
            for broker in majority:
                broker.restart()
            await asyncio.to_thread(cluster.wait_in_sync)
            await expiring
            return [await is_acknowledged(producer) for _ in range(4)]

    assert asyncio.run(asyncio.wait_for(run(), 180))[-1], "it sends nothing any more"
