"""KafkaJS's idempotent producer loses no record, and stores none twice.

KafkaJS builds each attempt anew: with other times, under whatever sequence is next, and perhaps for another partition.
"""

import contextlib
import itertools
import json
import os
import struct
import subprocess
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from kafka.record import MemoryRecords

import raw_kafka
from cluster import ROOT, SMALL_LOG, wait_until, weir
from kits import record_requests as wire
from kits.elections import blame_an_election
from kits.forgetting import FORGETFUL, forget_everybody
from proxy import put_proxies_before
from raw_kafka import PRODUCE, sized

TOPIC = "scans"
TICK = [{"value": "tick", "partition": 0}]
IN_DOUBT = "KafkaJSProtocolError: The broker received a duplicate sequence number"


class Scene:
    """A KafkaJS producer, and a proxy before each broker."""

    def __init__(self, cluster, proxies, producer):
        self.cluster, self.proxies, self.producer = cluster, proxies, producer

    def begin(self, messages):
        print(json.dumps(messages), file=self.producer.stdin, flush=True)

    def outcome(self):
        return self.producer.stdout.readline().strip()

    def await_acknowledgements(self, count=1):
        assert [self.outcome() for _ in range(count)] == ["acknowledged"] * count

    def send(self, messages):
        self.begin(messages)
        self.await_acknowledgements()

    def leader(self):
        def known():
            with contextlib.suppress(ConnectionError):  # A broker that has stalled may hang up.
                address = wire.Connection(self.cluster.brokers[0].kafka).leaders(TOPIC)[0]
                return next((broker for broker, proxy in self.proxies.items() if proxy.address == address), None)

        return wait_until(known, "a leader")

    def begin_and_lose(self, what, messages):
        """Returns the proxy that has lost the send's request or its answer."""
        spans_brokers = len({it.get("partition") for it in messages}) > 1
        # An election may send it to any of them.
        proxies = [self.proxies[self.leader()]] if spans_brokers else self.proxies.values()
        for proxy in proxies:
            proxy.passes_the_rest, proxy.swallows, proxy.mutes = True, what == "request", what == "answer"
        self.begin(messages)
        loser = wait_until(lambda: next((it for it in proxies if it.muted), None), f"the {what} to be lost")
        for proxy in proxies:
            proxy.swallows = proxy.mutes = False
        return loser

    def move_to_another_leader(self, not_behind=None):
        cluster = self.cluster

        def led_by_others():
            unfit = {None, self.leader().id} | {broker.id for broker, proxy in self.proxies.items() if proxy is not_behind}
            return [shard["id"] for shard in cluster.status()["shards"] if shard["leader"] not in unfit]

        self.move(0, to=wait_until(led_by_others, "another broker to lead a shard")[0])

    def move(self, partition, to):
        weir("move", f"--dir={self.cluster.dir}", f"--topic={TOPIC}", f"--partition={partition}", f"--to={to}")
        self.cluster.wait_for_all(lambda status: not status["moves"], "the move to end")

    def break_connections(self):
        """Those to the present leader."""
        with self.proxies[self.leader()].closed():
            pass

    def stored(self, partitions=1):
        def read():
            with contextlib.suppress(ConnectionError):
                return stored_values(dict.fromkeys(range(partitions), self.leader().kafka), TOPIC)

        # Every scene begins with a record, and a broker that has just been deposed serves none.
        return wait_until(lambda: read() or blame_an_election(self.cluster), "the leader's records")


@pytest.fixture
def start_scene(start_cluster):
    def start(brokers=1, partitions=1, first_retry_ms=300, retries=100, settings=None):
        cluster = start_cluster(brokers=brokers, shards=brokers, settings=SMALL_LOG | {"seal.interval": "1s"} | (settings or {}))
        proxies = put_proxies_before(cluster)
        cluster.wait_for_all(lambda status: all(it["leader"] == it["replicas"][0] for it in status["shards"]), "the preferred leaders")
        wire.create_topic(cluster.bootstrap, TOPIC, partitions)
        program = ROOT / "tests/clients/programs/node/overlapping_sends.js"
        command = ["node", program, ",".join(it.address for it in proxies.values()), TOPIC, str(first_retry_ms), str(retries)]
        environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
        producer = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment))
        stack.callback(producer.kill)
        scene = Scene(cluster, proxies, producer)
        scene.send(TICK)
        return scene

    with contextlib.ExitStack() as stack:
        yield start


@pytest.mark.weir_only
def test_a_retry_whose_records_have_other_times_is_stored_once(start_scene):
    """A message without a timestamp gets the time of the attempt."""
    scene = start_scene()
    messages = [{"value": "dated", "timestamp": int(time.time() * 1000)}, {"value": "undated"}]
    scene.begin_and_lose("answer", messages).hang_up()
    scene.await_acknowledgements()
    assert scene.stored() == Counter(["tick", "dated", "undated"])


@pytest.mark.weir_only
def test_kafkajs_loses_no_record_to_a_like_one_that_overtook_it(start_scene):
    """Once the first send has failed, its retry has the second one's sequence."""
    scene = start_scene(brokers=3)
    old = scene.begin_and_lose("request", TICK)
    scene.move_to_another_leader()
    scene.begin(TICK)
    # Time enough for several attempts at the new leader.
    time.sleep(3)
    old.hang_up()
    scene.await_acknowledgements(2)
    assert scene.stored() == {"tick": 3}


@pytest.mark.weir_only
def test_kafkajs_carries_on_after_a_send_has_failed_behind_one_that_the_old_leader_has(start_scene):
    scene = start_scene(brokers=3, retries=5)
    old = scene.begin_and_lose("request", TICK)
    scene.move_to_another_leader()
    scene.begin([{"value": "overtaking", "partition": 0}])
    assert scene.outcome() != "acknowledged"
    old.hang_up()
    scene.await_acknowledgements()
    scene.send(TICK)
    scene.send(TICK)
    assert scene.stored() == {"tick": 4}


@pytest.mark.weir_only
def test_at_version_6_kafkajs_does_not_run_out_of_retries_while_the_old_leader_has_a_send(start_scene):
    scene = start_scene(brokers=3, retries=5, settings={"tuning.newest_version": 6})
    old = scene.begin_and_lose("request", TICK)
    scene.move_to_another_leader()
    scene.send(TICK)
    scene.send(TICK)
    # No connection is left to remember what was acknowledged.
    scene.break_connections()
    old.hang_up()
    scene.await_acknowledgements()
    assert scene.stored() == {"tick": 4}


@pytest.mark.weir_only
@pytest.mark.parametrize("connection", ["kept", "broken", "left"])
def test_kafkajs_loses_no_record_that_it_sends_under_the_sequence_of_a_like_one(start_scene, connection):
    scene = start_scene(brokers=3, first_retry_ms=5000)
    old = scene.begin_and_lose("answer", [{"value": "tock", "partition": 0}])
    scene.move_to_another_leader()
    scene.send(TICK)
    if connection == "broken":
        scene.break_connections()
    if connection == "left":
        scene.move_to_another_leader(not_behind=old)
    old.hang_up()
    # It takes back one sequence number, and gives that to a new send before it retries the old one.
    time.sleep(1)
    scene.begin(TICK)
    outcomes = [scene.outcome(), scene.outcome()]
    if connection != "kept" and IN_DOUBT in outcomes:
        # It is the very request that a retry would be. The application is told so, and sends it again.
        outcomes.remove(IN_DOUBT)
        scene.send(TICK)
    assert set(outcomes) == {"acknowledged"}
    assert scene.stored()["tick"] == 3, "an acknowledged record is not stored"


@pytest.mark.weir_only
def test_kafkajs_carries_on_after_a_late_request_has_left_a_gap(start_scene):
    """It need never send the missing numbers, so a gap is measured from the highest number that is stored."""
    scene = start_scene(first_retry_ms=3000)
    is_held, may_pass = threading.Event(), threading.Event()

    def hold_one(api):
        if api == PRODUCE and not is_held.is_set():
            is_held.set()
            may_pass.wait()

    scene.proxies[scene.leader()].before_request = hold_one
    scene.begin([{"value": "late"}])
    assert is_held.wait(60)
    scene.break_connections()
    time.sleep(0.5)  # Or the next send may go into the broken connection, and leave no gap.
    scene.begin(TICK * 3)
    wait_until(lambda: scene.stored()["tick"] == 4, "the next send to be stored")
    may_pass.set()
    wait_until(lambda: scene.stored()["late"], "the late request to be stored")
    scene.begin(TICK)
    scene.begin(TICK)
    scene.await_acknowledgements(4)
    assert scene.stored()["tick"] == 6


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the send failed"),
    reason="to acknowledge it could lose a record",
)
def test_a_retry_of_kafkajs_is_stored_once_at_a_new_leader(start_scene):
    """Its requests at that leader are just those of the new send above, once its connection is broken."""
    scene = start_scene(brokers=3)
    scene.send([{"value": "tock", "partition": 0}])
    scene.move_to_another_leader()
    scene.begin_and_lose("answer", TICK).hang_up()
    outcome = scene.outcome()
    assert scene.stored() == {"tick": 2, "tock": 1}
    assert outcome in ("acknowledged", IN_DOUBT)
    assert outcome == "acknowledged", "the send failed"


TRANSACTIONS = """
const { Kafka, logLevel } = require("kafkajs");
const [bootstrap, topic] = process.argv.slice(1);
const producer = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING }).producer({ transactionalId: topic, idempotent: true });
producer.connect().then(async () => {
  for (const value of ["first", "second"]) {
    const transaction = await producer.transaction();
    const error = await transaction.send({ topic, messages: [{ value }] }).then(() => null, (it) => it);
    await (error ? transaction.abort() : transaction.commit());
    console.log(error ? error.type : "committed");
  }
  process.exit(0);
});
"""


@pytest.mark.weir_only
def test_a_transaction_of_kafkajs_survives_a_lost_answer_at_a_new_leader(start_cluster):
    """If its retry were refused, each later transaction would collide with the aborted batch."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    wire.create_topic(cluster.bootstrap, TOPIC, 1)
    weir("produce", TOPIC, f"--bootstrap={cluster.bootstrap}", input="plain")
    (proxy,) = put_proxies_before(cluster).values()
    proxy.mutes = True
    options = {"stdout": subprocess.PIPE, "text": True, "env": os.environ | {"NODE_PATH": str(MODULES)}}
    with subprocess.Popen(["node", "-e", TRANSACTIONS, proxy.address, TOPIC], **options) as producer:
        try:
            wait_until(lambda: proxy.muted, "the answer to be lost")
            proxy.hang_up()
            assert producer.communicate(timeout=120)[0].split() == ["committed"] * 2
        finally:
            producer.kill()
    read = wait_until(lambda: "second" in (it := weir("consume", TOPIC, f"--bootstrap={proxy.address}")) and it, "the commits")
    assert read.split() == ["plain", "first", "second"]


@pytest.mark.weir_only
@pytest.mark.parametrize("value", ["tick", "another"])
def test_kafkajs_carries_on_after_a_retry_was_refused(start_scene, value):
    """It gives the refused batch's numbers to the next, which may be just like it."""
    scene = start_scene(brokers=3)
    scene.move_to_another_leader()
    scene.begin_and_lose("answer", TICK).hang_up()
    assert scene.outcome() in ("acknowledged", IN_DOUBT)
    for _ in range(3):
        scene.send([{"value": value, "partition": 0}])
    assert scene.stored() == Counter(["tick"] * 2 + [value] * 3)


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="stored twice"),
    reason="it overlooks the refusal, and its next retry is the very request that a new send would be",
)
def test_a_retry_at_a_new_leader_is_stored_once_though_another_broker_fails_too(start_scene):
    scene = start_scene(brokers=3, partitions=2, first_retry_ms=2000)
    scene.move_to_another_leader()
    new = scene.proxies[scene.leader()]
    shard, other = next(
        (it["id"], proxy)
        for it in scene.cluster.status()["shards"]
        for broker, proxy in scene.proxies.items()
        if broker.id == it["leader"] and proxy is not new
    )
    scene.move(1, to=shard)
    failures = [ConnectionResetError()] * 2

    def fail_twice(api):
        if api == PRODUCE and failures:
            with other.closed():
                pass
            raise failures.pop()

    other.before_request = fail_twice
    # KafkaJS heeds only the error that comes first.
    new.before_request = lambda api: time.sleep(0.3 if api == PRODUCE else 0)
    scene.begin_and_lose("answer", [{"value": "once", "partition": 0}, {"value": "other", "partition": 1}]).hang_up()
    assert scene.outcome() in ("acknowledged", IN_DOUBT)
    assert scene.stored()["once"] == 1, "it is stored twice"


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="stored twice"),
    reason="nothing marks it as a retry",
)
def test_a_retry_that_kafkajs_sends_to_another_partition_is_stored_once(start_scene):
    scene = start_scene(partitions=2)
    scene.begin_and_lose("answer", [{"value": "without a key"}]).hang_up()
    scene.await_acknowledgements()
    assert scene.stored(partitions=2)["without a key"] == 1, "it is stored twice"


@pytest.mark.weir_only
def test_two_like_sends_of_kafkajs_to_different_partitions_are_both_stored(start_scene):
    """The broker gets just the requests of the retry above."""
    scene = start_scene(partitions=2)
    scene.send([{"value": "without a key"}])
    scene.break_connections()
    scene.send([{"value": "without a key"}])
    assert scene.stored(partitions=2)["without a key"] == 2


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="is not stored"),
    reason="its retry skips a broker that has taken a part of the send",
)
def test_a_send_to_two_brokers_that_succeeds_has_all_its_records_stored(start_scene):
    scene = start_scene(brokers=3, partitions=2)
    scene.move(0, to=1)
    scene.move(1, to=0)
    scene.send(TICK + [{"value": "tick", "partition": 1}])
    old = scene.begin_and_lose("request", [{"value": "lost", "partition": 0}, {"value": "taken", "partition": 1}])
    scene.move(0, to=0)
    old.hang_up()
    scene.await_acknowledgements()
    assert scene.stored(partitions=2)["lost"] == 1, "a record of a send that succeeded is not stored"


INIT_PRODUCER_ID = 22
OUT_OF_ORDER = 45


@pytest.mark.weir_only
@pytest.mark.parametrize(("version", "leader_epoch"), [(8, 0), (7, -1), (5, 0), (7, 0)])
def test_a_client_that_only_begins_like_kafkajs_has_gaps_and_repeats_refused(start_cluster, version, leader_epoch):
    """A client that asks for its producer id as KafkaJS does keeps every check of its sequence numbers."""
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    wire.create_topic(cluster.bootstrap, "scans")
    connection = wire.Connection(cluster.bootstrap)

    def ask_for_an_id():
        _, error, producer, epoch = connection.ask(INIT_PRODUCER_ID, 1, struct.pack(">hi", -1, 60_000)).take("ihqh")
        return None if error else (producer, epoch)

    producer = wait_until(ask_for_an_id, "a producer id")

    def send(sequence):
        """Returns the error and the offset."""
        batch = wire.batch(wire.record(b"scan %d" % sequence), sequence=(*producer, sequence))
        batch = batch[:12] + struct.pack(">i", leader_epoch) + batch[16:]
        body = wire.by_topic([("scans", 0)], lambda index: struct.pack(">i", index) + sized(batch))
        answer = connection.ask(raw_kafka.PRODUCE, version, struct.pack(">hhi", -1, -1, 10_000) + body)
        answer.take("i"), answer.string(), answer.take("ii")
        return answer.take("hq")

    wait_until(lambda: send(0) == (0, 0), "the first batch to be stored")
    assert [send(sequence) for sequence in range(1, 10)] == [(0, offset) for offset in range(1, 10)]
    assert send(9) == (0, 9)
    assert send(20)[0] == OUT_OF_ORDER, "a batch after a gap"
    assert send(1)[0] == OUT_OF_ORDER, "a repeat of an old batch"
    assert send(10) == (0, 10)
    stored = wire.batches(connection.fetch("scans", 0, 0).records)
    assert {struct.unpack_from(">qh", batch.data, 43) for batch in stored} == {producer}


# --- A producer that a partition has forgotten must lose nothing that it is told was stored. No fault is injected.
#
# With KAFKA_BOOTSTRAP set it runs against Kafka, which needs `producer.id.expiration.ms=2000` and
# `producer.id.expiration.check.interval.ms=500`.

KAFKA = os.environ.get("KAFKA_BOOTSTRAP")
MODULES = os.environ.get("NODE_PATH", ROOT / "tests/clients/programs/node/node_modules")
PARTITIONS = 4


def stored_values(leaders, topic):
    values = []
    for partition, address in leaders.items():
        connection, offset, end = wire.Connection(address), 0, 1
        while offset < end:
            fetched = connection.fetch(topic, partition, offset)
            end, batches = fetched.end, MemoryRecords(fetched.records)
            while (batch := batches.next_batch()) is not None:
                for record in batch:
                    values.append(record.value.decode())
                    offset = record.offset + 1
    return Counter(values)


@pytest.mark.parametrize("sends", ["one_by_one_without_keys", "together_with_keys"])
def test_kafkajs_loses_no_acknowledged_record_once_a_partition_has_forgotten_it(start_cluster, sends):
    settings = SMALL_LOG | FORGETFUL
    cluster = None if KAFKA else start_cluster(brokers=1, shards=1, settings=settings)
    bootstrap = KAFKA or cluster.bootstrap
    topic, serials, acknowledged = f"scans-{uuid.uuid4().hex[:8]}", itertools.count(), []
    leaders = wire.create_topic(bootstrap, topic, PARTITIONS)
    program = ROOT / "tests/clients/programs/node/idempotent_sends.js"
    command = ["node", program, bootstrap, topic, sends.split("_")[0]]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    producer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)

    def send(count, partitions=range(PARTITIONS)):
        def messages():
            if sends == "one_by_one_without_keys" and len(partitions) == PARTITIONS:
                return [{"value": f"scan {next(serials)}"} for _ in range(2)]
            # A key decides the partition just as this does.
            return [{"value": f"scan {next(serials)}", "partition": it} for it in partitions]

        print(json.dumps([messages() for _ in range(count)]), file=producer.stdin, flush=True)
        outcome = json.loads(producer.stdout.readline())
        assert not outcome["failed"]
        acknowledged.extend(outcome["acknowledged"])

    try:
        for round in range(1, 6):
            send(10)
            # Partition 0 forgets the producer, and the others do not.
            if KAFKA:
                for _ in range(8):
                    time.sleep(0.5)
                    send(1, range(1, PARTITIONS))
            else:
                with ThreadPoolExecutor() as pool:
                    forgotten = pool.submit(forget_everybody, cluster, topic, round * 10**9, but_for=PARTITIONS - 1)
                    while wait([forgotten], timeout=0.2).not_done:
                        send(1, range(1, PARTITIONS))
                    forgotten.result()
        send(10)
    finally:
        producer.kill()
        producer.wait()

    stored = stored_values(leaders, topic)
    lost = [value for value in acknowledged if not stored[value]]
    twice = [value for value in acknowledged if stored[value] > 1]
    print(f"{len(acknowledged)} acknowledged; not stored: {lost}; stored twice: {twice}")
    assert not lost, f"{len(lost)} of {len(acknowledged)} acknowledged records are not stored"
    assert not twice, f"{len(twice)} records are stored twice"


@pytest.mark.weir_only
def test_kafkajs_loses_no_acknowledged_record_when_one_partition_of_a_request_is_refused(start_cluster):
    """It gives the sequence numbers of the batch that was stored to its next one, which has other records."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    leaders = wire.create_topic(cluster.bootstrap, "scans", 2, max_message_bytes="1000")
    command = ["node", ROOT / "tests/clients/programs/node/idempotent_sends.js", cluster.bootstrap, "scans", "one"]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    sends = [
        [{"value": "scan 0", "partition": 0}],
        [{"value": "scan 1", "partition": 0}, {"value": "too large" * 200, "partition": 1}],
        [{"value": "scan 2", "partition": 0}],
        [{"value": "scan 3", "partition": 0}],
    ]
    said = subprocess.run(command, input=json.dumps(sends), stdout=subprocess.PIPE, text=True, env=environment, timeout=120)
    outcome = json.loads(said.stdout)
    assert (outcome["acknowledged"], len(outcome["failed"])) == (["scan 0", "scan 2", "scan 3"], 1)
    assert stored_values(leaders, "scans") == Counter(f"scan {it}" for it in range(4))
