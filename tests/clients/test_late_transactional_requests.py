"""A classic producer's write that the network delays does not join its next transaction."""

import contextlib

import pytest

import raw_kafka
from cluster import wait_until
from kits import any_request as wire
from test_transactions import SETTINGS, TRANSACTIONAL_BATCH, first_partition, started
from topic import Topic

pytestmark = pytest.mark.weir_only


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
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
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


@pytest.mark.xfail(strict=False, reason="to refuse it could make a present librdkafka's abort hang")
def test_a_late_write_of_librdkafka_is_not_stored_in_its_next_transaction(start_cluster):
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

        assert (producer.add(), producer.write(), add_group()) == (0, 0, 0)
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


@pytest.mark.xfail(strict=False, reason="KafkaJS gives a request up without closing its connection")
def test_a_late_write_of_kafkajs_is_not_stored_in_its_next_transaction(start_cluster):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())
        as_kafkajs = {"TransactionalId": topic.name, "TransactionTimeoutMs": 60_000}
        producer.take_identity(producer.ask(producer.coordinator, "InitProducerId", 1, **as_kafkajs))
        with wire.Link(producer.leader()) as stalled:
            stalled.ask("ApiVersions", 2)
            assert (producer.add(), producer.end(commit=False), producer.add()) == (0, 0, 0)
            before, sequence = producer.ends(), (*producer.identity.values(), 0)
            batch = raw_kafka.batch(raw_kafka.record(b"aborted"), codec=TRANSACTIONAL_BATCH, sequence=sequence)
            data = [{"Name": topic.name, "PartitionData": [{"Records": batch}]}]
            stalled.ask("Produce", 7, TransactionalId=topic.name, Acks=-1, TimeoutMs=10_000, TopicData=data)
        assert producer.ends() == before, "it is stored"
