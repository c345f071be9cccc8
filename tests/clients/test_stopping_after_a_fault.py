"""A consumer that is told to stop just after a broker has died should stop."""

import contextlib
import subprocess
import sys

import pytest

from cluster import ROOT, SMALL_LOG, weir

pytestmark = [
    pytest.mark.weir_only,
    pytest.mark.xfail(
        strict=False,
        raises=pytest.RaisesExc(AssertionError, match="has not stopped"),
        reason="the client loops, and asks no broker anything",
    ),
]

# It heartbeats too rarely to have learnt of the change.
AIOKAFKA = """
import asyncio, sys
from aiokafka import AIOKafkaConsumer

async def main():
    rarely = {"heartbeat_interval_ms": 60_000, "session_timeout_ms": 200_000, "auto_commit_interval_ms": 60_000}
    settings = {"bootstrap_servers": sys.argv[1], "group_id": "billing", "auto_offset_reset": "earliest"}
    async with AIOKafkaConsumer("scans", **settings, **rarely) as consumer:
        await consumer.getone()
        print("reading", flush=True)
        await asyncio.to_thread(sys.stdin.readline)
        print("stopping", flush=True)

asyncio.run(main())
"""

# Its log tells when it has seen the list of brokers change.
KAFKAJS = """
const { Kafka, logLevel } = require("kafkajs");
const say = (what) => require("fs").writeSync(1, `${what}\\n`);
let isStopping = false;
const logCreator = () => ({ log }) => {
  if (log.message !== "Stopping fetchers..." || isStopping) return;
  isStopping = true;
  say("stopping");
  queueMicrotask(() => consumer.disconnect().then(() => process.exit(0)));
};
const kafka = new Kafka({ brokers: [process.argv[1]], logLevel: logLevel.DEBUG, logCreator });
const consumer = kafka.consumer({ groupId: "billing", metadataMaxAge: 100, maxWaitTimeInMs: 500 });
const eachMessage = async () => say("reading");
consumer.connect().then(() => consumer.subscribe({ topic: "scans", fromBeginning: true })).then(() => consumer.run({ eachMessage }));
"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    weir("topic", "create", "scans", "--partitions=1", f"--bootstrap={cluster.bootstrap}")
    weir("produce", "scans", f"--bootstrap={cluster.bootstrap}", input="scan\n")
    return cluster


def stop_after(fault, command):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=ROOT / "tests/clients/programs/node", **pipes) as consumer:
        try:
            assert consumer.stdout.readline() == "reading\n"
            fault()
            consumer.stdin.close()
            assert "stopping\n" in consumer.stdout
            with contextlib.suppress(subprocess.TimeoutExpired):
                consumer.wait(5)
            assert consumer.returncode is not None, "it has not stopped"
        finally:
            consumer.kill()


def test_aiokafka_stops_just_after_its_coordinator_has_died(cluster):
    def replace_the_coordinator():
        old = cluster.leader()
        old.kill()
        cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, old.id), "another leader")

    stop_after(replace_the_coordinator, [sys.executable, "-c", AIOKAFKA, cluster.bootstrap])


def test_kafkajs_disconnects_just_as_it_learns_that_a_broker_has_left(cluster):
    leader = cluster.leader()
    follower = next(it for it in cluster.brokers if it is not leader)
    stop_after(follower.kill, ["node", "-e", KAFKAJS, leader.kafka])
