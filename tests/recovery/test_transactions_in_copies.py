"""Transactions and their groups, after a restore from a copy that lacks some objects, checkpoints or segments."""

import json
import os
import time
from contextlib import closing

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition
from test_restore_from_a_copy import lose_the_broker_and
from test_transactions_in_disasters import APPS_STOPPED, ON, begin, read, shards_of

from cluster import wait_until, weir
from kits import record_requests as wire
from kits.restores import offered_command

QUICK = ON | {"seal.interval": "300ms"}
# A shard seals only when the test fills it.
ON_DEMAND = ON | {"log.capacity": "128MiB", "seal.interval": "1h", "seal.size": "1MiB", "balance.partitions": "false"}
ORDERS = 10


def segments(cluster):
    return set(cluster.bucket.dir.glob("*/archive/slots/*"))


def checkpoints(cluster):
    return set(cluster.bucket.files("*.checkpoint"))


def restore(cluster, command):
    report = json.loads(weir(*command))
    cluster.brokers[0].restart()
    cluster.wait_in_sync()
    weir("resume", APPS_STOPPED, f"--dir={cluster.dir}")
    return report


def read_once_nothing_is_open(cluster, partitions):
    for partition in range(partitions):
        weir("produce", "payments", f"--partition={partition}", f"--dir={cluster.dir}", input="next")
    found = wait_until(lambda: (found := read(cluster)).count("next") == partitions and found, "no transaction to be open")
    return [it for it in found if it != "next"]


def member_of(cluster, group):
    return closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group, "enable.auto.commit": False, "log_level": 0}))


def offset_of(cluster, group):
    with member_of(cluster, group) as member:
        return member.committed([TopicPartition("orders", 0)], 120)[0].offset


@pytest.mark.parametrize("lacks", ["old output", "old output and later checkpoints", "a segment and its checkpoint", "all before a segment"])
def test_a_group_goes_back_to_before_any_output_that_a_copy_lacks(start_cluster, lacks):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--dir={cluster.dir}", input="\n".join(map(str, range(ORDERS))))
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "copier", "log_level": 0})
    producer.init_transactions(120)
    # What the bucket had after each order.
    objects, kept, named = [], [], []
    with member_of(cluster, "copiers") as member, member_of(cluster, "plain") as plain:
        for order in range(ORDERS):
            producer.begin_transaction()
            producer.produce("payments", str(order), partition=0)
            producer.send_offsets_to_transaction([TopicPartition("orders", 0, order + 1)], member.consumer_group_metadata(), 120)
            producer.commit_transaction(120)
            plain.commit(offsets=[TopicPartition("orders", 0, order + 1)], asynchronous=False)
            wait_until(lambda: cluster.verify()["records"] == ORDERS + 2 * (order + 1), "the marker's seal")
            # A shard forgets its fallbacks once they are not needed for its own bucket.
            time.sleep(1)
            cluster.wait_sealed()
            objects.append(set(cluster.bucket.files()))
            kept.append(checkpoints(cluster))
            named.append(segments(cluster))
    late = {
        "old output": objects[2] - objects[1],
        "old output and later checkpoints": objects[2] - objects[1] | kept[-2] - kept[1],
        "a segment and its checkpoint": named[3] - named[2] | kept[2] - kept[1],
        "all before a segment": named[3] - named[2] | kept[-2],
    }
    report = restore(cluster, [*lose_the_broker_and(cluster, lambda: late[lacks]), "--abort-undecided"])

    at, copied = offset_of(cluster, "copiers"), read_once_nothing_is_open(cluster, 1)
    assert 0 <= at <= 3 and set(map(str, range(at))) <= set(copied), f"it goes on from {at}, and has copied {copied}"
    assert all((it["offset"] or 0) == at for it in report["transactions_in_doubt"]["groups"].get("copiers", []))
    if lacks == "old output":
        assert offset_of(cluster, "plain") == ORDERS


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="neither its input nor its output"),
    reason="a restore keeps every trim in the segments that it has",
)
def test_a_copy_that_lacks_a_transactions_output_keeps_the_input_that_was_trimmed_behind_it(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--dir={cluster.dir}", input="order")
    wait_until(lambda: cluster.verify()["records"] == 1, "the input's seal")
    of_the_input, producer = set(cluster.bucket.files()), begin(cluster, "copier", "order")
    with member_of(cluster, "copiers") as member:
        producer.send_offsets_to_transaction([TopicPartition("orders", 0, 1)], member.consumer_group_metadata(), 120)
    producer.commit_transaction(120)
    weir("topic", "trim", "orders", "--partition=0", "--before=1", "--timeout=2m", f"--dir={cluster.dir}")

    restore(cluster, [*lose_the_broker_and(cluster, lambda: set(cluster.bucket.files()) - of_the_input), "--abort-undecided"])
    assert read(cluster) or weir("consume", "orders", f"--dir={cluster.dir}").split(), "an order has neither its input nor its output"


def test_no_aborted_record_is_read_if_a_copy_has_only_a_checkpoint_from_after_its_abort(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    wire.create_topic(cluster.bootstrap, "payments")
    producer = begin(cluster, "billing", "aborted")
    wait_until(lambda: cluster.verify()["records"] == 1, "the record's seal")
    arrived, earlier = segments(cluster), checkpoints(cluster)
    producer.abort_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 2, "the marker's seal")

    refusal = weir(*lose_the_broker_and(cluster, lambda: segments(cluster) - arrived | earlier), succeeds=False)
    assert '"billing", at offsets 0 to 0 of partition 0 of payments' in refusal
    restore(cluster, offered_command(refusal))
    assert read_once_nothing_is_open(cluster, 1) == []


class Bank:
    """Two shards, each with a partition of `payments`: the debit's, and the credit's."""

    def __init__(self, start_cluster):
        self.cluster = start_cluster(brokers=1, shards=2, settings=ON_DEMAND)
        for topic in "payments", "filler":
            wire.create_topic(self.cluster.bootstrap, topic, 2)
        self.debit, self.credit = shards_of(self.cluster, "payments")
        self.filler = Producer({"bootstrap.servers": self.cluster.bootstrap})

    def filler_on(self, shard):
        return shards_of(self.cluster, "filler").index(shard)

    def seal(self, shard):
        """Returns its data objects, and its checkpoints."""
        cluster = self.cluster
        records, objects, earlier = cluster.verify()["records"], set(cluster.bucket.files()), checkpoints(cluster)
        for _ in range(2):
            self.filler.produce("filler", os.urandom(600_000), partition=self.filler_on(shard))
            assert self.filler.flush(120) == 0
        wait_until(lambda: cluster.verify()["records"] > records, "the seal")
        return set(cluster.bucket.files()) - objects, checkpoints(cluster) - earlier

    def commit(self, producer):
        producer.commit_transaction(120)
        wait_until(lambda: read(self.cluster) == ["credit", "debit"], "the markers")


@pytest.mark.parametrize("lacks", ["the credit's checkpoint", "the debit's checkpoint"])
def test_a_missing_checkpoint_hides_no_half_of_a_committed_transaction_unasked(start_cluster, lacks):
    """Only the debit's marker is sealed."""
    bank = Bank(start_cluster)
    bank.seal(bank.credit)
    bank.seal(bank.debit)
    producer = begin(bank.cluster, "bank", "debit", "credit")
    _, of_the_credit = bank.seal(bank.credit)
    bank.commit(producer)
    _, of_the_debit = bank.seal(bank.debit)

    command = lose_the_broker_and(bank.cluster, lambda: of_the_credit if "credit" in lacks else of_the_debit)
    refusal = weir(*command, succeeds=False)
    assert "whether these transactions were committed" in refusal and "offsets 0 to 0 of partition 1 of payments" in refusal


@pytest.mark.parametrize("id", ["bank", "bank-a"], ids=["one coordinator", "the other"])
def test_another_topics_missing_object_hides_no_half_of_a_committed_transaction(start_cluster, id):
    bank = Bank(start_cluster)
    lacked, _ = bank.seal(bank.debit)
    producer = begin(bank.cluster, id, "debit", "credit")
    bank.seal(bank.credit)
    bank.commit(producer)
    bank.seal(bank.debit)
    # Both shards go on, and forget that commit. The copy gets these seals' objects, but not their segments.
    arrived = segments(bank.cluster)
    for end in [producer.abort_transaction, producer.commit_transaction] * 3:
        producer.begin_transaction()
        producer.produce("filler", "later", partition=bank.filler_on(bank.debit))
        assert producer.flush(120) == 0
        end(120)
        bank.seal(bank.credit)
        bank.seal(bank.debit)
        time.sleep(1.2)

    restore(bank.cluster, lose_the_broker_and(bank.cluster, lambda: segments(bank.cluster) - arrived | lacked))
    assert read_once_nothing_is_open(bank.cluster, 2) == ["credit", "debit"]
