"""A consumer that is told to stop does so, also just after a fault or a refused commit.

A consumer that is told to stop just after a broker has died should stop.
"""

import json
import contextlib
import shutil
import subprocess
import sys
import time

import pytest

from cluster import ROOT, SMALL_LOG, weir
from stock import KAFKAJS, LIBRDKAFKA
from topic import Topic, wait_to_read

# It heartbeats too rarely to have learnt of the change.
AIOKAFKA_PROGRAM = """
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
KAFKAJS_PROGRAM = """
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


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="has not stopped"),
    reason="the client loops, and asks no broker anything",
)
def test_aiokafka_stops_just_after_its_coordinator_has_died(cluster):
    def replace_the_coordinator():
        old = cluster.leader()
        old.kill()
        cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, old.id), "another leader")

    stop_after(replace_the_coordinator, [sys.executable, "-c", AIOKAFKA_PROGRAM, cluster.bootstrap])


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="has not stopped"),
    reason="the client loops, and asks no broker anything",
)
def test_kafkajs_disconnects_just_as_it_learns_that_a_broker_has_left(cluster):
    leader = cluster.leader()
    follower = next(it for it in cluster.brokers if it is not leader)
    stop_after(follower.kill, ["node", "-e", KAFKAJS_PROGRAM, leader.kafka])


@pytest.mark.weir_only
def test_a_kafkajs_consumer_exits_just_after_a_broker_has_come_back(start_cluster):
    """KafkaJS replaces its fetchers when a broker comes back, and must not be disconnected just then."""

    def all_are_back(status):
        return all(shard["leader"] == shard["replicas"][0] for shard in status["shards"])

    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap).create() as topic:
        cluster.brokers[2].kill()
        stored = topic.produce(LIBRDKAFKA)
        consumer = topic.start(KAFKAJS, "consume")
        wait_to_read(stored, consumer)
        cluster.brokers[2].restart()
        cluster.wait_for_all(all_are_back, "each shard to be led by its preferred broker")
        time.sleep(0.5)  # Within the long poll of the fetcher whose partitions have stayed.
        consumer.finish()
        topic.wait_committed(stored)


PROGRAM = """package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/IBM/sarama"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	config.Metadata.Retry.Max = 40
	client := must(sarama.NewClient(strings.Split(os.Args[1], ","), config))
	producer := must(sarama.NewSyncProducerFromClient(client))
	for i := 0; i < 10; i++ {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "scans", Value: sarama.StringEncoder("scan")})
		must(0, err)
	}
	for _, offset := range []int64{8, must(strconv.ParseInt(os.Args[2], 10, 64))} {
		partition := must(must(sarama.NewOffsetManagerFromClient("vans", client)).ManagePartition("scans", 0))
		partition.MarkOffset(offset, "")
		partition.ResetOffset(offset, "")
		closed := make(chan error)
		go func() { closed <- partition.Close() }()
		select {
		case <-closed:
			fmt.Println("closed")
		case <-time.After(30 * time.Second):
			fmt.Println("hung")
		}
	}
}
"""


@pytest.mark.weir_only
@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="hangs"), reason="sarama sends a refused commit again for ever")
@pytest.mark.parametrize("offset", [2])
def test_sarama_can_close_after_a_refused_commit(start_cluster, tmp_path, offset):
    """A sarama application whose commit is refused (P7) must come to an end.

    Its PartitionOffsetManager sends a refused offset again every second, and `Close` waits for that to succeed.
    """
    assert close_after_a_reset(start_cluster(settings=SMALL_LOG), tmp_path, offset) == "closed", "Close() hangs"


@pytest.mark.weir_only
def test_sarama_closes_after_a_reset_in_a_group_that_allows_rewinds(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_LOG)
    weir("group", "alter", "vans", "--allow-rewind", f"--bootstrap={cluster.bootstrap}")
    assert close_after_a_reset(cluster, tmp_path, 2) == "closed"
    group = json.loads(weir("group", "describe", "vans", "--json", f"--bootstrap={cluster.bootstrap}"))
    assert [it["committed"] for it in group["partitions"]] == [2]


def close_after_a_reset(cluster, tmp_path, offset):
    for name in "go.mod", "go.sum":
        shutil.copy(ROOT / "tests/clients/programs/go" / name, tmp_path)
    (tmp_path / "main.go").write_text(PROGRAM)
    subprocess.run(["go", "build", "-o", "closing", "main.go"], cwd=tmp_path, check=True)
    cluster.wait_in_sync()
    command = [tmp_path / "closing", cluster.bootstrap, str(offset)]
    forward, back = subprocess.check_output(command, text=True, timeout=100).split()
    assert forward == "closed"
    return back
