"""Every client shares a topic in a group, commits, and resumes where it left off."""

import pytest
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, KafkaException
from confluent_kafka import TopicPartition

from cluster import wait_until
from stock import LIBRDKAFKA, SARAMA, each_client
from topic import check_read_once, records_of


@each_client()
def test_a_group_resumes_from_its_commits(topic, client):
    stored = topic.produce(client)
    first = topic.start(client, "consume")
    check_read_once(stored, first)
    first.finish()
    topic.wait_committed(stored)

    stored = topic.produce(client)
    check_read_once(stored, first, topic.start(client, "consume"))


@each_client()
def test_a_group_whose_next_records_are_gone_goes_on_from_the_log_start(topic, client):
    read = topic.produce(LIBRDKAFKA)
    first = topic.start(client, "consume")
    check_read_once(read, first)
    first.finish()
    topic.wait_committed(read)

    gone = topic.produce(LIBRDKAFKA)
    ends = {record.partition: record.offset + 1 for record in gone}
    starts = [TopicPartition(topic.name, *end) for end in ends.items()]
    kept = set(topic.produce(LIBRDKAFKA)) - set(gone)
    for deleted in topic.observer.admin.delete_records(starts).values():
        deleted.result()
    check_read_once(kept, topic.start(client, "consume"))


def rebalance(topic, client, assignor):
    """A second member comes and goes. Returns what the first gave up for it, and what it took."""

    def feed(*members):
        stored = topic.produce(LIBRDKAFKA)
        check_read_once(stored, *members)
        topic.wait_committed(stored)

    first = topic.start(client, "consume", assignor=assignor)
    feed(first)

    second = topic.start(client, "consume", assignor=assignor)
    assignments = topic.wait_for_members(2)
    feed(first, second)
    taken = {record.partition for record in records_of(second)}
    assert taken in assignments.values()
    revoked = {event["partition"] for event in first.events("revoked")}

    second.finish()
    topic.wait_for_members(1)
    feed(first, second)
    return revoked, taken


@each_client()
def test_an_eager_rebalance_neither_skips_nor_repeats(topic, client):
    rebalance(topic, client, "eager")


@each_client(able_to="cooperative")
def test_a_cooperative_rebalance_revokes_only_what_moves(topic, client):
    revoked, taken = rebalance(topic, client, "cooperative")
    assert revoked == taken


@each_client(able_to="static")
def test_a_static_member_returns_without_disturbing_the_others(topic, client):
    check_a_static_member_returns(topic, client, "eager")


def check_a_static_member_returns(topic, client, assignor):
    def start(instance):
        return topic.start(client, "consume", assignor=assignor, instance=instance)

    steady = start("steady")
    topic.wait_for_members(1)
    leaving = start("restarted")
    before = topic.wait_for_members(2)
    stored = topic.produce(LIBRDKAFKA)
    check_read_once(stored, steady, leaving)
    topic.wait_committed(stored)
    revoked = steady.events("revoked")

    leaving.finish()
    returned = start("restarted")
    wait_until(lambda: topic.wait_for_members(2).keys() != before.keys(), "a new member id")
    stored = topic.produce(LIBRDKAFKA)
    check_read_once(stored, steady, leaving, returned)
    topic.wait_committed(stored)
    assert {r.partition for r in records_of(returned)} == {r.partition for r in records_of(leaving)}
    assert steady.events("revoked") == revoked


def test_a_member_that_dies_loses_its_partitions_when_its_session_ends(topic):
    # sarama's default session, of ten seconds, is the shortest to wait for.
    survivor, victim = topic.start(SARAMA, "consume"), topic.start(SARAMA, "consume")
    topic.wait_for_members(2)
    victim.kill()
    check_read_once(topic.produce(LIBRDKAFKA), survivor)


@pytest.mark.weir_only
def test_a_committed_offset_never_moves_backward(topic):
    def at(offset):
        return [TopicPartition(topic.name, 0, offset)]

    topic.produce(LIBRDKAFKA)
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": topic.group}
    member = Consumer(settings | {"enable.auto.commit": False})
    member.subscribe([topic.name])
    wait_until(lambda: member.poll(0.1) is None and member.assignment(), "an assignment")
    for offset, stands in [(10, 10), (10, 10), (4, 10), (12, 12)]:
        member.commit(offsets=at(offset), asynchronous=False)
        assert topic.committed() == {0: stands}
    member.close()

    # An outsider is refused, or it would report a rewind that did not happen.
    rewind = [ConsumerGroupTopicPartitions(topic.group, at(4))]
    try:
        answer = topic.observer.admin.alter_consumer_group_offsets(rewind)[topic.group].result()
        error = answer.topic_partitions[0].error
    except KafkaException as refusal:
        error = refusal.args[0]
    assert error and error.code() == KafkaError.POLICY_VIOLATION
    assert topic.committed() == {0: 12}
