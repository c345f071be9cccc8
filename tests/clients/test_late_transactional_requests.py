"""A classic producer's write that the network delays does not join its next transaction."""

import contextlib
import json
import os
import socket
import subprocess

import pytest
from confluent_kafka import Producer

import raw_kafka
from cluster import ROOT, http, wait_until, weir
from kits import any_request as wire
from proxy import put_proxies_before
from test_kafkajs_producers import MODULES
from test_transactions import AGAIN, SETTINGS, TRANSACTIONAL_BATCH, RawProducer, first_partition, started
from topic import Topic

pytestmark = pytest.mark.weir_only
NOT_LEADER, OUT_OF_ORDER, STALE_EPOCH = 6, 45, 47
ABORTS_AND_COMMITS = """
const { Kafka, logLevel } = require("kafkajs");
const [broker, topic] = process.argv.slice(1);
const kafka = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING, retry: { retries: 10 } });
(async () => {
  const producer = kafka.producer({ transactionalId: topic, maxInFlightRequests: 1 });
  await producer.connect();
  for (let offset = 1; offset <= 6; offset++) {
    const transaction = await producer.transaction();
    await transaction.send({ topic, messages: [{ partition: 0, value: "copy" }] });
    await transaction.sendOffsets({ consumerGroupId: "copiers", topics: [{ topic, partitions: [{ partition: 0, offset }] }] });
    await (offset % 2 ? transaction.abort() : transaction.commit());
  }
  await producer.disconnect();
})();
"""


def write_on(link, producer, value, sequence=0):
    """Returns the error."""
    batch = raw_kafka.batch(raw_kafka.record(value), codec=TRANSACTIONAL_BATCH, sequence=(*producer.identity.values(), sequence))
    data = [{"Name": producer.topic.name, "PartitionData": [{"Records": batch}]}]
    answer = link.ask("Produce", 11, TransactionalId=producer.topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
    return answer["Responses"][0]["PartitionResponses"][0]["ErrorCode"]


def committed_up_to(last, topic):
    def read():
        return last in (values := weir("consume", topic.name, f"--bootstrap={topic.bootstrap}").split()) and values

    return wait_until(read, "the last commit")


@pytest.mark.parametrize("case", ["sent_again", "given_up"])
def test_a_late_write_of_an_aborted_transaction_is_not_stored_in_the_next(start_cluster, case):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())
        assert producer.add() == 0
        with wire.Link(producer.leader()) as stalled:
            stalled.ask("ApiVersions", 0)
            # Of two writes on the stalled connection, it may have sent the first again.
            written = int(case == "sent_again")
            assert not written or producer.write() == 0
            assert (producer.end(commit=False), producer.add()) == (0, 0)
            wait_until(lambda: len(set(producer.ends())) == 1, "the marker")
            before = producer.ends()
            sequence = (*producer.identity.values(), written)
            batch = raw_kafka.batch(raw_kafka.record(b"aborted"), codec=TRANSACTIONAL_BATCH, sequence=sequence)
            data = [{"Name": topic.name, "PartitionData": [{"Records": batch}]}]
            stalled.send("Produce", 11, TransactionalId=topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
            with contextlib.suppress(OSError):
                raw_kafka.receive(stalled.stream)
            assert producer.ends() == before, "it is stored"

            def is_taken():
                answer = stalled.ask("Produce", 11, TransactionalId=topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
                return not answer["Responses"][0]["PartitionResponses"][0]["ErrorCode"]

            assert written or is_taken(), "a client that is still there gets through by its retry"


def greet_as_librdkafka(link):
    link.send("ApiVersions", 3, ClientSoftwareName="librdkafka", ClientSoftwareVersion="2.12.0")
    raw_kafka.receive(link.stream)
    link.asked.clear()


def test_librdkafkas_first_write_after_an_abort_is_not_refused(start_cluster):
    """If it were aborting again just then, it would wait for that write until the transaction timed out."""
    (proxy,) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=SETTINGS)).values()
    with Topic(proxy.address).create() as topic:
        producer, asked = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": topic.name}), []
        proxy.before_request = asked.append
        producer.init_transactions(120)

        def writes_until_it_aborts():
            asked.clear()
            producer.begin_transaction()
            producer.produce(topic.name, "aborted", partition=0)
            assert producer.flush(120) == 0
            producer.abort_transaction(120)
            return asked.count(raw_kafka.PRODUCE)

        writes_until_it_aborts()
        # A busy broker may refuse any write now and then.
        wait_until(lambda: writes_until_it_aborts() == 1, "a first write that is not refused", seconds=60)


def test_librdkafkas_abort_fences_its_late_writes_on_any_connection(start_cluster):
    (proxy,) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=SETTINGS)).values()
    with Topic(proxy.address).create() as topic:
        producer = Producer({"bootstrap.servers": topic.bootstrap, "transactional.id": topic.name})
        producer.init_transactions(120)

        def begin(value):
            producer.begin_transaction()
            producer.produce(topic.name, value, partition=0)
            assert producer.flush(120) == 0

        begin("aborted")
        late = RawProducer(topic)
        late.ask(late.coordinator, "DescribeTransactions", 0, lambda it: it["TransactionStates"][0], TransactionalIds=[topic.name])
        late.take_identity(0)
        producer.abort_transaction(120)
        begin("kept")
        with wire.Link(late.leader()) as link:
            assert wait_until(lambda: (code := write_on(link, late, b"late", 2)) not in AGAIN and [code], "an answer") == [STALE_EPOCH]
        producer.commit_transaction(120)
        assert committed_up_to("kept", topic) == ["kept"]


def test_at_version_6_librdkafka_keeps_its_epoch_and_its_first_write_after_an_abort_is_not_refused(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS | {"tuning.newest_version": 6}).bootstrap) as topic:
        producer = started(topic.create())

        def is_taken_at_once():
            with wire.Link(producer.leader()) as link:
                greet_as_librdkafka(link)
                assert (producer.add(), producer.end(commit=False), producer.add()) == (0, 0, 0)
                batch = raw_kafka.batch(raw_kafka.record(b"next"), codec=TRANSACTIONAL_BATCH, sequence=(*producer.identity.values(), 0))
                data = [{"Name": topic.name, "PartitionData": [{"Records": batch}]}]
                answer = link.ask("Produce", 11, TransactionalId=topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
            return answer["Responses"][0]["PartitionResponses"][0]["ErrorCode"] == 0

        # A busy broker may refuse any write now and then.
        wait_until(is_taken_at_once, "a first write that is not refused", seconds=60)


def test_a_late_write_of_librdkafka_is_not_stored_in_its_next_transaction(start_cluster):
    """Even if it keeps its epoch, as it does under a name that the broker does not know."""
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())
        with wire.Link(producer.leader()) as stalled:
            greet_as_librdkafka(stalled)
            assert (producer.add(), producer.end(commit=False), producer.add()) == (0, 0, 0)
            before, sequence = producer.ends(), (*producer.identity.values(), 0)
            batch = raw_kafka.batch(raw_kafka.record(b"aborted"), codec=TRANSACTIONAL_BATCH, sequence=sequence)
            data = [{"Name": topic.name, "PartitionData": [{"Records": batch}]}]
            stalled.ask("Produce", 11, TransactionalId=topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
        assert producer.ends() == before, "it is stored"


@pytest.mark.parametrize("unknown_topics", [0, 30_000], ids=["quick", "slow"])
def test_late_offsets_of_an_aborted_transaction_are_not_committed_with_the_next(start_cluster, unknown_topics):
    """To look up unknown topics delays the request within the broker, as a busy machine does."""
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())

        def add_group():
            return producer.ask(producer.coordinator, "AddOffsetsToTxn", 3, GroupId=topic.name, **producer.own())

        # A topic's first offset is refused for another reason.
        assert (producer.add(), producer.write(), add_group(), producer.commit_offset(0)) == (0, 0, 0, 0)
        with wire.Link(producer.coordinator(0)) as stalled:
            stalled.ask("ApiVersions", 0)
            assert (producer.end(commit=False), add_group()) == (0, 0)
            topics = [{"Name": topic.name, "Partitions": [{"CommittedOffset": 1}]}]
            unknown = [{"Name": "unknown", "Partitions": []}] * unknown_topics
            fields = producer.own() | {"GroupId": topic.name, "Topics": topics}
            stalled.ask("TxnOffsetCommit", 3, **fields | {"Topics": topics + unknown})
            assert (producer.end(commit=True), producer.offset(stable=True)) == (0, (0, -1))
            # A client that is still there gets through by its retry.
            assert add_group() == 0
            wait_until(lambda: not first_partition(stalled.ask("TxnOffsetCommit", 3, **fields))["ErrorCode"], "the retry")


def test_a_late_write_of_kafkajs_is_not_committed_with_its_next_transaction(start_cluster):
    """It is stored, since it has the bytes of a present one. But the producer's own write then fails."""
    (proxy,) = put_proxies_before(start_cluster(brokers=1, shards=1, settings=SETTINGS)).values()
    with Topic(proxy.address).create() as topic, contextlib.ExitStack() as stack:
        command = ["node", ROOT / "tests/clients/programs/node/one_send_transactions.js", proxy.address, topic.name]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": os.environ | {"NODE_PATH": str(MODULES)}}
        stalled = stack.enter_context(wire.Link(proxy.broker.kafka))
        stalled.ask("ApiVersions", 2)
        producer, writes = stack.enter_context(subprocess.Popen(command, **pipes)), []
        stack.callback(producer.kill)

        def delay_the_first_write_until_the_second(request):
            if request[:2] == raw_kafka.PRODUCE.to_bytes(2):
                writes.append(request)
                if len(writes) == 1:
                    with proxy.closed():
                        pass
                    raise ConnectionResetError
                if len(writes) == 2:
                    stalled.socket.sendall(raw_kafka.sized(writes[0]))
                    stalled.receive_body()
            return request

        proxy.edit = delay_the_first_write_until_the_second
        print("late", "own", sep="\n", file=producer.stdin, flush=True)
        assert producer.stdout.readline().strip() == "aborted: given up"
        assert producer.stdout.readline().strip() == "aborted: OUT_OF_ORDER_SEQUENCE_NUMBER"
        weir("produce", topic.name, "--partition=0", f"--bootstrap={topic.bootstrap}", input="plain")
        assert committed_up_to("plain", topic) == ["plain"]


def test_late_offsets_of_kafkajs_are_not_committed_with_its_next_transaction(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())
        as_kafkajs = {"TransactionalId": topic.name, "TransactionTimeoutMs": 60_000}
        producer.take_identity(producer.ask(producer.coordinator, "InitProducerId", 1, **as_kafkajs))

        def add_group():
            return producer.ask(producer.coordinator, "AddOffsetsToTxn", 1, GroupId=topic.name, **producer.own())

        # A topic's first offset is refused for another reason.
        assert (add_group(), producer.commit_offset(0)) == (0, 0)
        with wire.Link(producer.coordinator(0)) as stalled:
            stalled.ask("ApiVersions", 2)
            assert (producer.end(commit=False), add_group()) == (0, 0)
            topics = [{"Name": topic.name, "Partitions": [{"CommittedOffset": 0}]}]
            stalled.ask("TxnOffsetCommit", 1, GroupId=topic.name, Topics=topics, **producer.own())
        assert (producer.end(commit=True), producer.offset(stable=True)) == (0, (0, -1))


@pytest.mark.parametrize(("greeting", "version", "copies"), [(2, 1, "apart"), (2, 1, "together"), (0, 3, "together")])
def test_the_offsets_of_two_aborted_attempts_are_not_committed_with_the_next_transaction(start_cluster, greeting, version, copies):
    """The first two are like KafkaJS, which keeps its connection after a timeout."""
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())

        def add_group():
            return producer.ask(producer.coordinator, "AddOffsetsToTxn", 1, GroupId=topic.name, **producer.own())

        assert (add_group(), producer.commit_offset(0)) == (0, 0)
        with wire.Link(producer.coordinator(0)) as stalled, contextlib.suppress(ConnectionError):
            stalled.ask("ApiVersions", greeting)
            assert [producer.end(commit=False), add_group(), producer.end(commit=False), add_group()] == [0] * 4
            topics = [{"Name": topic.name, "Partitions": [{"CommittedOffset": 0}]}]
            for count in [1, 1] if copies == "apart" else [2]:
                # So that they leave in one packet.
                stalled.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
                for _ in range(count):
                    stalled.send("TxnOffsetCommit", version, GroupId=topic.name, Topics=topics, **producer.own())
                stalled.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
                for _ in range(count):
                    stalled.receive()
        assert (producer.end(commit=True), producer.offset(stable=True)) == (0, (0, -1))


def test_kafkajs_commits_offsets_in_the_transaction_after_an_abort(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap).create() as topic:
        environment = os.environ | {"NODE_PATH": str(MODULES)}
        subprocess.run(["node", "-e", ABORTS_AND_COMMITS, topic.bootstrap, topic.name], env=environment, check=True, timeout=240)
        assert wait_until(lambda: wire.committed(topic.bootstrap, "copiers", topic.name, 0) == 6, "the last offset")


@pytest.mark.parametrize("change", ["election", "move"])
def test_a_late_write_is_not_stored_by_a_leader_that_never_saw_the_abort(start_cluster, change):
    cluster = start_cluster(shards=1 if change == "election" else 2, settings=SETTINGS)
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap) as topic, contextlib.ExitStack() as stack:
        producer = started(topic.create())
        stalled = {it.kafka: stack.enter_context(wire.Link(it.kafka)) for it in cluster.brokers}
        for link in stalled.values():
            link.ask("ApiVersions", 0)
        # The next transaction opens only once every marker has come.
        assert (producer.add(), producer.end(commit=False), producer.add()) == (0, 0, 0)
        if change == "election":
            old = cluster.leader()
            topic.bootstrap = ",".join(it.kafka for it in cluster.brokers if it is not old)
            old.kill()
            del stalled[old.kafka]
            cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, old.id), "another leader")
        else:
            to = 1 - json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/{topic.name}/shards"))[0]
            weir("move", f"--dir={cluster.dir}", f"--topic={topic.name}", "--partition=0", f"--to={to}")
            cluster.wait_for_all(lambda status: not status["moves"], "the move to end")

        def is_answered_by_its_leader():
            return any(write_on(link, producer, b"late") != NOT_LEADER for link in stalled.values())

        producer.ends()
        wait_until(is_answered_by_its_leader, "the leader's answer")
        assert producer.ends() == (0, 0), "it is stored"
        with wire.Link(producer.leader()) as link:
            wait_until(lambda: write_on(link, producer, b"kept") == 0, "a present write to be taken")


@pytest.mark.parametrize("undeleted", [False, True], ids=["kept", "undeleted"])
def test_a_late_copy_of_an_aborted_batch_joins_no_transaction(start_cluster, undeleted):
    """It comes on a new connection, so only its sequence shows that it is late."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS | {"topics.auto_create": "false"})
    with Topic(cluster.bootstrap) as topic:
        producer = started(topic.create())
        assert (producer.add(), producer.write(), producer.end(commit=False)) == (0, 0, 0)
        wait_until(lambda: producer.ends() == (2, 2), "the marker")
        if undeleted:
            topic.observer.admin.delete_topics([topic.name])[topic.name].result()
            weir("topic", "undelete", topic.name, f"--bootstrap={cluster.bootstrap}")
        assert (producer.add(), producer.write()) == (0, OUT_OF_ORDER)
        with wire.Link(producer.leader()) as link:
            wait_until(lambda: write_on(link, producer, b"kept", 1) == 0, "its next batch")
        assert producer.end(commit=True) == 0
        assert committed_up_to("kept", topic) == ["kept"]
