"""Transactions: what each client commits is read once, and nothing else is, even while brokers fail."""

import contextlib
import copy
import itertools
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

import raw_kafka
from cluster import ROOT, SMALL_LOG, WEIR, Cluster, http, wait_until, weir
from kits import any_request as wire
from kits.polling import poll_many
from kits.single_links import relays_between, settle
from kits.restores import lose_every_disk_and_restore
from proxy import put_proxies_before
from stock import BUILT, CLIENTS, JAVA_CLIENT, LIBRDKAFKA, SMALL_JVM
from survivors import replace_disks, revive
from topic import PARTITIONS, Topic

# Much of what is read then comes from the bucket.
SETTINGS = SMALL_LOG | {"producers.transactions": "true", "seal.interval": "1s"}
END_TXN = 26
# Their groups fence a member's transactions (KIP-447), so several may share the input.
FENCED_BY_GROUPS = ["java", "confluent-kafka", "franz-go"]
TRANSACTIONAL = [client for client in CLIENTS if client.name in [*FENCED_BY_GROUPS, "sarama", "kafkajs"]]
each_client = pytest.mark.parametrize("client", TRANSACTIONAL, ids=lambda client: client.name)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("weir"), settings=SETTINGS) as cluster:
        cluster.start().wait_in_sync()
        yield cluster
    shutil.rmtree(cluster.dir)


def reader_of(topic, isolation="read_committed"):
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": "none", "enable.auto.commit": False}
    reader = Consumer(settings | {"isolation.level": isolation, "enable.partition.eof": True})
    reader.assign([TopicPartition(topic.name, index, OFFSET_BEGINNING) for index in range(PARTITIONS)])
    return contextlib.closing(reader)


def keys_in(topic, isolation="read_committed"):
    with reader_of(topic, isolation) as reader:
        keys, unfinished = [], set(range(PARTITIONS))
        while unfinished:
            record = reader.poll(120)
            if not record.error():
                keys.append(record.key().decode())
            elif record.error().code() == KafkaError._PARTITION_EOF:
                unfinished.discard(record.partition())
    return sorted(keys)


def wait_for_exactly(keys, topic):
    read = wait_until(lambda: set(keys) <= set(found := keys_in(topic)) and found, "the committed records")
    assert read == sorted(keys)


def step(producer, **line):
    before = len(producer.events("done"))
    producer.tell(line)
    wait_until(lambda: len(producer.events("done")) > before, f"{producer.name} to do its step", every=0.01)


def begin(topic, producer):
    """Returns the keys that the new transaction has written."""
    records = topic.new_records(40)
    step(producer, begin=records)
    return [record["key"] for record in records]


def transact(topic, producer, end):
    keys = begin(topic, producer)
    step(producer, end=end)
    return keys


@each_client
def test_a_client_reads_and_copies_just_what_it_has_committed(topic, client):
    producer, committed = topic.start(client, "transactions", id=topic.name), []
    for _ in range(3):
        committed += transact(topic, producer, "commit")
        transact(topic, producer, "abort")
    held = begin(topic, producer)
    wait_for_exactly(committed, topic)
    assert keys_in(topic, "read_uncommitted") == sorted(topic.given)

    with Topic(topic.bootstrap).create() as output:
        topic.start(client, "copy", id=output.name, output=output.name)
        wait_until(lambda: set(committed) <= set(keys_in(output)), "the copies")
        step(producer, end="commit")
        wait_for_exactly(committed + held, output)


@pytest.mark.weir_only
@each_client
def test_a_copiers_first_commit_outlasts_a_slow_bucket(start_cluster, client):
    """It waits for longer than the broker holds one request. A copier exits at any error."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    with Topic(cluster.bootstrap).create() as topic, Topic(cluster.bootstrap).create() as output:
        committed = transact(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name), "commit")
        cluster.bucket.set_faults(latency_ms={"p50": 2000, "p99": 2000})
        copier = topic.start(client, "copy", id=output.name, output=output.name)
        wait_until(lambda: copier.events("failed") or set(committed) <= set(keys_in(output)), "the copies")
        assert keys_in(output) == sorted(committed)


def test_kafkajs_sends_offsets_after_an_abort(topic):
    (kafkajs,) = (it for it in TRANSACTIONAL if it.name == "kafkajs")
    producer = topic.start(kafkajs, "transactions", id=topic.name)
    for end, offset in ("abort", "2"), ("abort", "3"), ("commit", "1"):
        begin(topic, producer)
        step(producer, offset=offset)
        step(producer, end=end)
    wait_until(lambda: wire.committed(topic.bootstrap.split(",")[0], topic.group, topic.name, 0) == 1, "the group's offset")


def test_kafkajs_reads_no_aborted_record_whose_key_is_that_of_a_marker(topic):
    (kafkajs,) = [it for it in CLIENTS if it.name == "kafkajs"]
    reader = topic.start(kafkajs, "consume")
    producer = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": topic.name})
    producer.init_transactions()
    for value, end in ("aborted", producer.abort_transaction), ("committed", producer.commit_transaction):
        producer.begin_transaction()
        for key in bytes(4), b"next":
            producer.produce(topic.name, value, key, partition=0, headers={"origin": "test"})
        assert producer.flush(60) == 0
        end()
    wait_until(lambda: [it["value"] for it in reader.events("record")].count("committed") == 2, "the committed records")
    assert [it["value"] for it in reader.events("record")] == ["committed"] * 2


@each_client
def test_a_new_producer_fences_the_old_one_and_aborts_its_transaction(topic, client):
    zombie = topic.start(client, "transactions", id=topic.name)
    begin(topic, zombie)
    committed = transact(topic, topic.start(client, "transactions", id=topic.name), "commit")
    zombie.tell({"end": "commit"})
    assert zombie.exit_code() != 0
    wait_for_exactly(committed, topic)


def commit_ahead_of_the_last(keys, topic):
    classpath = subprocess.check_output([ROOT / "scripts/kafka", "classpath"], text=True).strip()
    java = ["java", *SMALL_JVM.split(), "-cp", f"{BUILT}:{classpath}"]
    subprocess.run([*java, "OvertakingCommit", topic.bootstrap, topic.name, *keys], check=True, timeout=400)
    return wait_until(lambda: keys_in(topic), "the commit's marker")


@pytest.mark.weir_only
def test_java_outlives_a_commit_that_overtakes_all_its_records(topic):
    assert commit_ahead_of_the_last(["only"], topic) == ["only"]


@pytest.mark.weir_only
@pytest.mark.parametrize("coordinator", ["stays", "restarts"])
def test_java_outlives_such_a_commit_though_its_connection_breaks_before_the_answer(start_cluster, coordinator):
    ((broker, proxy),) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=SETTINGS)).items()
    proxy.muted_api, proxy.mutes = END_TXN, True
    with Topic(proxy.address).create() as topic, ThreadPoolExecutor() as pool:
        keys = pool.submit(commit_ahead_of_the_last, ["only"], topic)
        wait_until(lambda: proxy.muted, "the answer to the commit")
        if coordinator == "restarts":
            broker.kill()
            broker.restart()
        proxy.hang_up()
        assert keys.result() == ["only"]


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match=r"\['same'\] == "),
    reason="Java sends the commit first, and Kafka commits without the record too",
)
def test_a_commit_that_overtakes_javas_last_record_still_has_it(topic):
    assert commit_ahead_of_the_last(["same", "same"], topic) == ["same", "same"]


KEEPS_THE_RECORD = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(KafkaException, match="Failed to flush"),
    reason="it neither sends nor drops that record, on Kafka too",
)


@pytest.mark.weir_only
@pytest.mark.parametrize("flushes", [True, pytest.param(False, marks=KEEPS_THE_RECORD)], ids=["flushed", "unflushed"])
def test_librdkafka_aborts_though_a_write_in_flight_must_be_sent_again(start_cluster, flushes):
    (proxy,) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=SETTINGS)).values()
    with Topic(proxy.address).create() as topic:
        producer = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": topic.name})
        producer.init_transactions(120)
        producer.begin_transaction()
        proxy.swallows = True
        producer.produce(topic.name, "scan", partition=0)
        wait_until(lambda: proxy.muted, "the write")
        threading.Timer(1, proxy.hang_up).start()
        assert not flushes or producer.flush(120) == 0
        producer.abort_transaction(120 if flushes else 10)


@pytest.mark.weir_only
@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(KafkaException, match="_FENCED"), reason="it is fenced, as on Kafka, since KafkaJS must be")
def test_librdkafka_outlives_an_abort_that_comes_after_the_timeout(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap).create() as topic:
        producer = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": topic.name, "transaction.timeout.ms": 20_000})
        producer.init_transactions(120)
        producer.begin_transaction()
        producer.produce(topic.name, "scan", partition=0)
        assert producer.flush(120) == 0
        wait_until(lambda: RawProducer(topic).ends() == (2, 2), "the timeout's marker")
        producer.abort_transaction(120)


def test_kafkajs_hears_at_its_abort_that_the_timeout_has_fenced_it(topic):
    """It asks for no new epoch, and its later aborts reach no broker. So it would otherwise fail and abort for ever."""
    (kafkajs,) = [it for it in CLIENTS if it.name == "kafkajs"]
    producer = topic.start(kafkajs, "transactions", id=topic.name)
    begin(topic, producer)
    wait_until(lambda: RawProducer(topic).ends()[0] > 0, "the timeout's marker")
    producer.tell({"end": "abort"})
    assert producer.exit_code() != 0


def test_a_transaction_that_is_left_open_times_out_and_lets_readers_through(topic):
    settings = {"bootstrap.servers": topic.bootstrap, "transactional.id": "slow-" + topic.name}
    slow = Producer(settings | {"transaction.timeout.ms": 2000})
    slow.init_transactions()
    slow.begin_transaction()
    for index in range(PARTITIONS):
        slow.produce(topic.name, "never", "slow", partition=index)
    assert slow.flush(60) == 0
    wait_for_exactly(transact(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name), "commit"), topic)


def test_kafkas_tool_lists_and_describes_an_open_transaction(topic):
    def tool(*words):
        line = [ROOT / "scripts/kafka", "tool", "transactions", "--bootstrap-server", topic.bootstrap, *words]
        return [row.split() for row in subprocess.check_output(line, text=True).splitlines()]

    begin(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name))
    ((_, _, producer, state),) = [row for row in tool("list") if row[0] == topic.name]
    assert state == "Ongoing"
    described = dict(zip(*tool("describe", "--transactional-id", topic.name), strict=True))
    assert set(described["TopicPartitions"].split(",")) == {f"{topic.name}-{index}" for index in range(PARTITIONS)}
    described = dict(zip(*tool("describe-producers", "--topic", topic.name, "--partition", "0"), strict=True))
    assert (described["ProducerId"], described["CurrentTransactionStartOffset"]) == (producer, "0")


def test_the_operator_finds_the_transaction_that_holds_readers_back_and_aborts_it(topic):
    def command(*words):
        return weir(*words, "--json", f"--bootstrap={topic.bootstrap}")

    def consumed(*flags):
        return sorted(json.loads(line)["key"] for line in command("consume", topic.name, *flags).splitlines())

    stuck = topic.start(LIBRDKAFKA, "transactions", id=topic.name)
    begin(topic, stuck)
    committed = transact(topic, topic.start(LIBRDKAFKA, "transactions", id="next-" + topic.name), "commit")
    assert (consumed(), consumed("--uncommitted")) == ([], sorted(topic.given))
    assert topic.name in [it["id"] for it in json.loads(command("transaction", "list", "--open"))]
    described = json.loads(command("transaction", "describe", topic.name))
    assert (described["state"], len(described["partitions"])) == ("Ongoing", PARTITIONS)

    command("transaction", "abort", topic.name)
    wait_until(lambda: consumed() == sorted(committed), "readers to get past it")
    stuck.tell({"end": "commit"})
    assert stuck.exit_code() != 0


@pytest.mark.weir_only
def test_a_producer_that_the_operator_has_fenced_cannot_get_a_new_epoch_with_its_old_one(topic, shared_cluster):
    begin(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name))
    was = json.loads(weir("transaction", "describe", topic.name, "--json", f"--bootstrap={topic.bootstrap}"))
    weir("transaction", "abort", topic.name, "--json", f"--bootstrap={topic.bootstrap}")
    again = {"TransactionalId": topic.name, "TransactionTimeoutMs": 60_000, "ProducerId": was["producer"], "ProducerEpoch": was["epoch"]}

    def verdicts():
        codes = {wire.ask(it.kafka, "InitProducerId", 4, **again)["ErrorCode"] for it in shared_cluster.brokers}
        return codes - {*wire.RETRIABLE, KafkaError.CONCURRENT_TRANSACTIONS}

    assert wait_until(verdicts, "the coordinator's answer") == {KafkaError.PRODUCER_FENCED}


@pytest.mark.weir_only
def test_every_replica_describes_a_partitions_producers(topic, shared_cluster):
    """`kafka-transactions.sh find-hanging --broker-id` asks followers too."""
    begin(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name))

    def open_from(broker):
        answer = wire.ask(broker.kafka, "DescribeProducers", 0, Topics=[{"Name": topic.name, "PartitionIndexes": [0]}])
        return [it["CurrentTxnStartOffset"] for it in answer["Topics"][0]["Partitions"][0]["ActiveProducers"]]

    wait_until(lambda: all(open_from(it) == [0] for it in shared_cluster.brokers), "every replica to name the producer")


@pytest.mark.weir_only
def test_the_metrics_show_a_transaction_that_stays_open(topic, shared_cluster):
    begin(topic, topic.start(LIBRDKAFKA, "transactions", id=topic.name))

    def highest(name):
        pages = "".join(http(f"{it.admin}/metrics") for it in shared_cluster.brokers)
        return max(map(float, re.findall(rf"^{name}{{.*}} (.*)$", pages, re.MULTILINE)), default=0)

    names = ["transactional_ids", "open_transactions", "oldest_transaction_seconds"]
    wait_until(lambda: all(highest(f"weir_shard_{name}") > 0 for name in names), "the metrics")


def test_the_benchmark_reads_just_what_it_has_committed(topic):
    shape = [f"--set={it}" for it in ["producers=4", "partitions=8", "aborted_share=0.3"]]
    run = weir("bench", "transactions", *shape, "--warmup=0s", "--duration=2s", "--json", f"--bootstrap={topic.bootstrap}")
    assert json.loads(run)["is_exact"]
    assert json.loads(run)["records"] > 0


# --- Single requests, whose answers are Kafka's

TRANSACTIONAL_BATCH = 0x10
# Not now: the coordinator or the leader is not ready, or the last transaction is still ending.
AGAIN = wire.RETRIABLE | {6, 19, 51}


class RawProducer:
    """Each call returns the first code that is not one of AGAIN. Under KIP-890 its versions are the newest."""

    def __init__(self, topic, kip_890=False):
        self.topic, self.kip_890, self.identity = topic, kip_890, {"ProducerId": -1, "ProducerEpoch": -1}

    def ask(self, address, api, version, part=lambda answer: answer, code="ErrorCode", **fields):
        def answered():
            self.answer = part(wire.ask(address(), api, version, **fields))
            return self.answer[code] not in AGAIN

        wait_until(answered, f"an answer to {api}", every=0.02)
        return self.answer[code]

    def coordinator(self, kind=1):
        def found():
            it = wire.ask(self.topic.bootstrap.split(",")[0], "FindCoordinator", 2, Key=self.topic.name, KeyType=kind)
            return it["ErrorCode"] == 0 and f"{it['Host']}:{it['Port']}"

        return wait_until(found, "a coordinator")

    def leader(self):
        leader = wait_until(lambda: self.topic.observer.leaders(self.topic.name), "a leader")[0]
        return f"{leader.host}:{leader.port}"

    def own(self):
        return {"TransactionalId": self.topic.name, **self.identity}

    def take_identity(self, code):
        if code == 0 and self.answer.get("ProducerId", -1) >= 0:
            self.identity = {field: self.answer[field] for field in self.identity}
        return code

    def copy(self):
        return copy.copy(self)

    def init(self, timeout=60_000):
        return self.take_identity(self.ask(self.coordinator, "InitProducerId", 5, TransactionTimeoutMs=timeout, **self.own()))

    def add(self):
        def first(answer):
            return answer["ResultsByTopicV3AndBelow"][0]["ResultsByPartition"][0]

        fields = self.own() | {"Topics": [{"Name": self.topic.name, "Partitions": [0]}]}
        fields = {"V3AndBelow" + name: value for name, value in fields.items()}
        return self.ask(self.coordinator, "AddPartitionsToTxn", 3, first, "PartitionErrorCode", **fields)

    def write(self, sequence=0):
        batch = raw_kafka.batch(raw_kafka.record(b"x"), codec=TRANSACTIONAL_BATCH, sequence=(*self.identity.values(), sequence))
        data = [{"Name": self.topic.name, "PartitionData": [{"Records": batch}]}]
        fields = {"TransactionalId": self.topic.name, "Acks": -1, "TimeoutMs": 10_000, "TopicData": data}
        version = 12 if self.kip_890 else 11
        return self.ask(self.leader, "Produce", version, lambda it: it["Responses"][0]["PartitionResponses"][0], **fields)

    def commit_offset(self, offset, **member):
        topics = [{"Name": self.topic.name, "Partitions": [{"CommittedOffset": offset}]}]
        fields = self.own() | {"GroupId": self.topic.name, "Topics": topics} | member
        return self.ask(lambda: self.coordinator(0), "TxnOffsetCommit", 5 if self.kip_890 else 3, first_partition, **fields)

    def offset(self, stable):
        topics = [{"Name": self.topic.name, "PartitionIndexes": [0]}]
        fields = {"GroupId": self.topic.name, "Topics": topics, "RequireStable": stable}
        return self.ask(lambda: self.coordinator(0), "OffsetFetch", 7, first_partition, **fields), self.answer["CommittedOffset"]

    def end(self, commit):
        return self.take_identity(self.ask(self.coordinator, "EndTxn", 5 if self.kip_890 else 3, Committed=commit, **self.own()))

    def ends(self):
        """The last stable offset, and the high watermark."""

        def latest(level):
            topics = [{"Name": self.topic.name, "Partitions": [{"Timestamp": -1}]}]
            self.ask(self.leader, "ListOffsets", 7, first_partition, ReplicaId=-1, IsolationLevel=level, Topics=topics)
            return self.answer["Offset"]

        return latest(1), latest(0)


def first_partition(answer):
    return answer["Topics"][0]["Partitions"][0]


def started(topic, **options):
    producer = RawProducer(topic, **options)
    assert producer.init() == 0
    return producer


def test_a_classic_transaction_takes_only_what_was_added_and_ends_once(topic):
    producer = started(topic)
    assert (producer.end(commit=True), producer.end(commit=False)) == (48, 48)
    assert producer.write() in (48, 120)
    assert (producer.add(), producer.write(), producer.write(), producer.ends()) == (0, 0, 0, (0, 1))
    assert (producer.end(commit=True), producer.end(commit=True), producer.end(commit=False)) == (0, 0, 48)
    wait_until(lambda: producer.ends() == (2, 2), "the marker to take an offset")
    assert producer.write(sequence=1) in (48, 120)


def test_under_kip_890_a_late_request_cannot_join_the_next_transaction(topic):
    producer = started(topic, kip_890=True)
    late = producer.copy()
    assert (producer.write(), producer.end(commit=True)) == (0, 0)
    assert producer.identity == late.identity | {"ProducerEpoch": late.identity["ProducerEpoch"] + 1}
    repeat = late.copy()
    assert (repeat.end(commit=True), repeat.identity) == (0, producer.identity)
    assert late.end(commit=False) == 48
    assert (producer.write(), late.write(sequence=1), late.commit_offset(1), late.end(commit=True)) == (0, 47, 47, 90)
    assert (producer.ends(), producer.end(commit=False)) == ((2, 3), 0)
    # With nothing open, it may only abort.
    assert (producer.end(commit=True), producer.end(commit=False)) == (48, 0)


@pytest.mark.parametrize("kip_890", [False, True], ids=["classic", "kip_890"])
def test_every_request_of_a_fenced_producer_is_refused(topic, kip_890):
    zombie = started(topic, kip_890=kip_890)
    assert (kip_890 or zombie.add() == 0) and zombie.write() == 0
    assert started(topic, kip_890=kip_890).identity["ProducerId"] == zombie.identity["ProducerId"]
    assert zombie.ends() == (2, 2)
    answers = zombie.add(), zombie.write(sequence=1), zombie.commit_offset(1), zombie.end(True), zombie.end(False), zombie.init()
    assert answers == (90, 47, 47, 90, 90, 90)
    zombie.identity = zombie.identity | {"ProducerId": zombie.identity["ProducerId"] + 1}
    assert zombie.end(commit=False) == 49


def test_a_transactions_offset_is_unstable_until_it_ends_and_counts_only_if_it_commits(topic):
    producer = started(topic, kip_890=True)
    for commit, outcome in [(False, -1), (True, 1)]:
        assert (producer.write(), producer.commit_offset(1)) == (0, 0)
        assert (producer.offset(stable=True), producer.offset(stable=False)) == ((88, -1), (0, -1))
        assert producer.end(commit) == 0
        assert wait_until(lambda: (found := producer.offset(stable=True))[0] == 0 and found, "the marker") == (0, outcome)
    assert producer.commit_offset(2, GenerationIdOrMemberEpoch=3, MemberId="gone") == 25


@pytest.mark.weir_only
@pytest.mark.parametrize("refused", [-1, 0, 1000], ids=["negative", "backward", "beyond_the_end"])
def test_a_transaction_whose_offset_was_refused_can_only_abort(topic, refused):
    producer = started(topic, kip_890=True)
    assert (producer.write(), producer.commit_offset(1), producer.end(commit=True)) == (0, 0, 0)
    assert producer.commit_offset(refused) == 120
    assert producer.end(commit=True) != 0
    assert producer.end(commit=False) == 0


def test_a_timeout_beyond_the_limits_is_refused(topic):
    assert [RawProducer(topic).init(timeout) for timeout in [-1, 0, 900_001, 900_000]] == [50, 50, 50, 0]


# --- While brokers fail


# A fault may time a transaction out. These errors mean that a broker has lost track, in any client's words.
CAUSED_BY_NO_FAULT = "out.?of.?order.?sequence|unknown.?producer|producer.?id.?mapping|not currently assigned|unknown.?server"


def keep_running(start, stop):
    """As a supervisor would. The programs exit at any error. Returns the last words of each that did."""
    deaths = []
    while not stop.is_set():
        with tempfile.TemporaryFile("a+", errors="replace") as said:
            program = start(stderr=said)
            while program.process.poll() is None and not stop.wait(0.1):
                pass
            said.seek(0)
            print(words := said.read(), file=sys.stderr)
            if program.process.returncode not in (None, -signal.SIGKILL):
                deaths.append(words[-2000:])
    return deaths


def keep_writing(topic, stop):
    producer = Producer({"bootstrap.servers": topic.bootstrap, "enable.idempotence": True})
    # One at a time, so that a copier that keeps up has a transaction for each.
    while not stop.wait(0.03):
        for record in topic.new_records(1):
            producer.produce(topic.name, record["value"], record["key"])
    assert producer.flush(120) == 0


@contextlib.contextmanager
def killed(broker):
    broker.kill()
    yield
    broker.restart()


@contextlib.contextmanager
def paused(broker):
    broker.pause()
    yield
    broker.resume()


@pytest.mark.weir_only
@pytest.mark.parametrize(
    "client, assignor", [*(pytest.param(it, None, id=it.name) for it in TRANSACTIONAL), pytest.param(JAVA_CLIENT, "uniform", id="kip-848")]
)
def test_a_copy_stays_exact_while_brokers_are_killed_paused_and_cut_off(start_cluster, ports, client, assignor):
    cluster, stop_writing, stop = start_cluster(settings=SETTINGS), threading.Event(), threading.Event()
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(relays_between(cluster, ports))
        topic, output = (stack.enter_context(Topic(cluster.bootstrap)).create() for _ in range(2))
        threads = stack.enter_context(ThreadPoolExecutor())
        stack.callback(lambda: (stop_writing.set(), stop.set()))
        writing = threads.submit(keep_writing, topic, stop_writing)
        names = ["one", "two"][: 2 if client.name in FENCED_BY_GROUPS else 1]
        copy = partial(topic.start, client, "copy", output=output.name, assignor=assignor)
        copiers = [threads.submit(keep_running, partial(copy, id=name), stop) for name in names]

        follower, followed = stack.enter_context(reader_of(output)), []

        def wait_for_progress():
            so_far = set(topic.given.copy()) | {"k0"}

            def are_copied():
                followed.extend(it.key().decode() for it in poll_many(follower, 10_000, 0.1) if not it.error())
                return so_far <= set(followed)

            wait_until(are_copied, "the copies")

        def cut_off(broker):
            others = [it.id for it in cluster.brokers if it is not broker]
            return network.cut(link for other in others for link in [(broker.id, other), (other, broker.id)])

        wait_for_progress()
        # Each fault at each broker is sure to hit every coordinator and every partition.
        faults = list(itertools.product([killed, paused, cut_off], cluster.brokers))
        for fault, broker in faults:
            with fault(broker):
                time.sleep(2)
            cluster.wait_in_sync()
            wait_for_progress()
        # Its transaction stays open, perhaps with offsets pending.
        topic.programs[-1].kill()
        wait_for_progress()
        stop_writing.set()
        writing.result()
        wait_for_progress()
        assert sorted(followed) == sorted(topic.given) == keys_in(output)
        stop.set()
        deaths = [death for copier in copiers for death in copier.result()]
        assert [it for it in deaths if re.search(CAUSED_BY_NO_FAULT, it, re.IGNORECASE)] == []
        # KafkaJS's copier must end whenever it joins its group again.
        assert client.name == "kafkajs" or len(deaths) <= len(faults) * len(names), deaths


def strand(cluster, topic, **settings):
    """Returns a librdkafka producer's call that sends offsets. The group's coordinator that it remembers has left Metadata."""

    def coordinator(key, kind):
        def found():
            it = wire.ask(topic.bootstrap.split(",")[0], "FindCoordinator", 2, Key=key, KeyType=kind)
            return it["ErrorCode"] == 0 and cluster.brokers[it["NodeId"]]

        return wait_until(found, "a coordinator")

    settle(cluster)
    writer = started(topic, kip_890=True)
    assert (writer.write(), writer.end(commit=True), writer.write()) == (0, 0, 0)
    doomed = coordinator(topic.group, 0)
    name = next(it for it in map(str, range(1000)) if coordinator(it, 1) is not doomed)
    with contextlib.closing(Consumer({"group.id": topic.group})) as member:
        group = member.consumer_group_metadata()
    producer = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": name, "transaction.timeout.ms": 900_000} | settings)
    producer.init_transactions()

    def send(offset, timeout=-1):
        producer.begin_transaction()
        producer.send_offsets_to_transaction([TopicPartition(topic.name, 0, offset)], group, timeout)

    def is_forgotten():
        with contextlib.suppress(KafkaException):
            return doomed.id not in producer.list_topics(topic.name, 10).brokers

    send(1)
    producer.commit_transaction()
    doomed.kill()
    wait_until(is_forgotten, "the coordinator to leave Metadata")
    return producer, send


def in_background(call):
    """A daemon, since nothing can interrupt the call."""
    thread = threading.Thread(target=call, daemon=True)
    thread.start()
    return thread


@pytest.mark.weir_only
def test_librdkafka_sends_offsets_after_the_coordinator_that_it_remembers_has_left(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with Topic(cluster.bootstrap).create() as topic:
        producer, send = strand(cluster, topic)
        sending = in_background(lambda: send(2))
        wait_until(lambda: not sending.is_alive(), "the offsets to be sent")
        producer.commit_transaction()
        wait_until(lambda: topic.committed() == {0: 2}, "the offset")


@pytest.mark.weir_only
@pytest.mark.xfail(
    # It passes if the test is held up for so long that a broker hangs up before it is paused.
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="outlasts its timeout"),
    reason="librdkafka never looks at that timeout while it waits for a group's coordinator",
)
def test_librdkafka_stops_sending_offsets_at_its_timeout_when_no_broker_can_wake_it(start_cluster, capfd):
    cluster = start_cluster(settings=SETTINGS)
    with Topic(cluster.bootstrap).create() as topic, contextlib.ExitStack() as stack:
        producer, send = strand(cluster, topic, debug="protocol")

        def try_to_send():
            with contextlib.suppress(KafkaException):
                send(2, timeout=4)

        capfd.readouterr()
        sending = in_background(try_to_send)
        wait_until(lambda: "Received AddOffsetsToTxnResponse" in capfd.readouterr().err or not sending.is_alive(), "its first step")
        for broker in cluster.brokers:
            if broker.running():
                stack.enter_context(paused(broker))
        sending.join(8)
        has_returned = not sending.is_alive()
        stack.close()
        wait_until(lambda: not sending.is_alive(), "a broker to wake it")
        producer.close()
        assert has_returned, "the call outlasts its timeout"


# --- Disasters


def copy_then_leave_one_open(cluster, topic, output):
    """Returns the committed keys. Those and their copies are sealed, and so is a transaction that is still open."""
    producer = topic.start(LIBRDKAFKA, "transactions", id="stuck")
    committed = transact(topic, producer, "commit")
    copier = topic.start(LIBRDKAFKA, "copy", id="copier", output=output.name)
    wait_for_exactly(committed, output)
    copier.finish()
    begin(topic, producer)
    cluster.wait_sealed()
    return committed, producer


def check_that_it_goes_on(topic, output, committed):
    committed = committed + transact(topic, topic.start(LIBRDKAFKA, "transactions", id="next"), "commit")
    wait_for_exactly(committed, topic)
    topic.start(LIBRDKAFKA, "copy", id="copier", output=output.name, reset="latest")
    # A group that has fallen back copies some records again, and skips none.
    wait_until(lambda: set(keys_in(output)) == set(committed), "the copies")


@pytest.mark.weir_only
def test_a_restore_names_and_aborts_the_open_transaction_and_no_group_skips_input(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with Topic(cluster.bootstrap).create() as topic, Topic(cluster.bootstrap).create() as output:
        committed, stuck = copy_then_leave_one_open(cluster, topic, output)
        stuck.kill()
        for broker in cluster.brokers:
            broker.kill()
        report = weir("restore", "--dry-run", f"--config={cluster.dir}/broker-0.toml")
        assert re.search(r'may be torn.*\n(  .*\n)*  "stuck"', report), report
        lose_every_disk_and_restore(cluster)
        weir("resume", "--exactly-once-apps-stopped", f"--dir={cluster.dir}")
        check_that_it_goes_on(topic, output, committed)


@pytest.mark.weir_only
def test_a_revival_names_and_aborts_the_open_transaction(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with Topic(cluster.bootstrap).create() as topic, Topic(cluster.bootstrap).create() as output:
        committed, stuck = copy_then_leave_one_open(cluster, topic, output)
        *lost, survivor = cluster.brokers
        replace_disks(*lost)

        def dry_run():
            line = [WEIR, "revive", "--shard=0,1,2", "--dry-run", f"--admin={survivor.admin}"]
            return '"stuck"' in subprocess.run(line, capture_output=True, text=True).stdout

        cluster.wait_for_trouble("weir revive --catalog")
        revive(survivor, "--catalog")
        wait_until(dry_run, "the dry run to name the transaction")
        revive(survivor, "--shard=0,1,2")
        weir("resume", "--exactly-once-apps-stopped", f"--admin={survivor.admin}")
        check_that_it_goes_on(topic, output, committed)
        stuck.tell({"end": "commit"})
        assert stuck.exit_code() != 0


@pytest.mark.weir_only
def test_a_new_copier_at_the_end_of_a_recreated_topic_is_not_moved_to_its_start(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS | {"topics.auto_create": "false"})
    with Topic(cluster.bootstrap) as topic:
        settings = {"bootstrap.servers": topic.bootstrap}

        def commit_the_end(end):
            producer = Producer(settings | {"transactional.id": "copier"})
            producer.init_transactions(30)
            producer.begin_transaction()
            for _ in range(5):
                producer.produce(topic.name, "scan", partition=0)
            producer.commit_transaction(30)
            producer.begin_transaction()
            group = Consumer(settings | {"group.id": topic.group}).consumer_group_metadata()
            producer.send_offsets_to_transaction([TopicPartition(topic.name, 0, end)], group, 30)
            producer.commit_transaction(30)

        topic.create()
        commit_the_end(5)
        wait_until(lambda: topic.committed() == {0: 5}, "the offset in the old topic")
        topic.observer.admin.delete_topics([topic.name])[topic.name].result()
        topic.create()
        # The old topic had five records and a marker.
        commit_the_end(6 + 5)
        wait_until(lambda: topic.committed() == {0: 6 + 5}, "the offset in the new topic")
