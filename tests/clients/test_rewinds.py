"""Consumers that seek, backward or past the end, in a group whose offsets cannot move backward."""

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from cluster import wait_until
from stock import KAFKAJS, LIBRDKAFKA, each_client
from topic import check_read_once, records_of


def ends_of(stored):
    return {record.partition: record.offset + 1 for record in stored}


def wait_for_the_error(program, stderr, words):
    wait_until(lambda: program.process.poll() is not None, f"{program.name} to get an error", 60)
    assert program.exit_code() != 0 and words in stderr.read_text()


@each_client(able_to="replay")
def test_a_member_that_seeks_back_and_commits_reads_it_all_again(topic, client):
    stored = topic.produce(LIBRDKAFKA)
    replaying = topic.start(client, "replay", count=len(stored))
    check_read_once(stored, replaying)
    replaying.finish()
    topic.wait_committed(stored)


@pytest.mark.weir_only
def test_kafkajs_gets_an_error_where_a_seek_back_would_skip_records(topic, tmp_path):
    topic.produce(LIBRDKAFKA)
    with open(tmp_path / "stderr", "w") as stderr:
        retrying = topic.start(KAFKAJS, "retry", stderr)
    wait_for_the_error(retrying, tmp_path / "stderr", "POLICY_VIOLATION")


@pytest.mark.weir_only
def test_kafkajs_resets_a_group_to_the_latest_offsets(topic):
    read = topic.produce(LIBRDKAFKA)
    first = topic.start(KAFKAJS, "consume")
    topic.wait_committed(read)
    first.finish()
    skipped = topic.produce(LIBRDKAFKA)

    topic.start(KAFKAJS, "reset", earliest=False).finish()
    assert topic.committed() == ends_of(skipped)
    later = set(topic.produce(LIBRDKAFKA)) - set(skipped)
    check_read_once(later, topic.start(KAFKAJS, "consume"))


@pytest.mark.weir_only
def test_a_seek_past_the_end_does_not_leave_a_kafkajs_group_stuck(topic, tmp_path):
    stored = topic.produce(LIBRDKAFKA)
    with open(tmp_path / "stderr", "w") as stderr:
        jumping = topic.start(KAFKAJS, "jump", stderr, partition=0, offset=1_000_000)
    wait_for_the_error(jumping, tmp_path / "stderr", "OFFSET_OUT_OF_RANGE")
    assert 0 not in topic.committed()

    again = topic.start(KAFKAJS, "consume")
    first = {record for record in stored if record.partition == 0}
    wait_until(lambda: first <= set(records_of(again)), "the partition to be read")


@pytest.mark.weir_only
def test_a_members_commit_beyond_the_end_is_refused_and_the_group_skips_nothing(topic):
    stored = topic.produce(LIBRDKAFKA)
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": topic.group}
    member = Consumer(settings | {"enable.auto.commit": False})
    member.subscribe([topic.name])
    wait_until(lambda: member.poll(0.1) is None and member.assignment(), "an assignment")
    for partition, end in ends_of(stored).items():
        with pytest.raises(KafkaException) as refusal:
            member.commit(offsets=[TopicPartition(topic.name, partition, end + 1)], asynchronous=False)
        assert refusal.value.args[0].code() == KafkaError.OFFSET_OUT_OF_RANGE
    member.close()
    check_read_once(stored, topic.start(LIBRDKAFKA, "consume"))
