"""A classic producer's write that the network delays does not join its next transaction."""

import contextlib

import pytest

import raw_kafka
from cluster import wait_until
from kits import any_request as wire
from test_transactions import SETTINGS, TRANSACTIONAL_BATCH, started
from topic import Topic

pytestmark = pytest.mark.weir_only

LOOKS_LIKE_A_PRESENT_ONE = pytest.mark.xfail(strict=False, reason="a client that has kept its connection sends the same")


@pytest.mark.parametrize("case", ["sent_again", pytest.param("given_up", marks=LOOKS_LIKE_A_PRESENT_ONE)])
def test_a_late_write_of_an_aborted_transaction_is_not_stored_in_the_next(start_cluster, case):
    with Topic(start_cluster(brokers=1, shards=1, settings=SETTINGS).bootstrap) as topic:
        producer = started(topic.create())
        assert producer.add() == 0
        with wire.Link(producer.leader()) as stalled:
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
