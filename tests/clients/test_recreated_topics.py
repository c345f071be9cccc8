"""A topic is deleted and created again under a group, which must then skip none of the new one."""

import os
import signal

import pytest

from cluster import wait_until
from stock import LIBRDKAFKA, each_client
from topic import check_read_once, records_of

pytestmark = pytest.mark.weir_only


def replace(topic):
    topic.observer.admin.delete_topics([topic.name])[topic.name].result()
    topic.given, topic.acks = {}, []
    topic.create()


def outlive_a_topic(topic, client, assignor, count):
    """A consumer reads 100 records, and sleeps while a topic with `count` takes their place."""
    consumer = topic.start(client, "consume", assignor=assignor)
    check_read_once(topic.produce(LIBRDKAFKA), consumer)
    # It has yet to commit what it has read, unless it does so at once.
    os.killpg(consumer.process.pid, signal.SIGSTOP)
    replace(topic)
    stored = topic.produce(LIBRDKAFKA, count=count)
    os.killpg(consumer.process.pid, signal.SIGCONT)
    return consumer, stored


def check_nothing_is_skipped(topic, client, assignor):
    # The new topic is the longer, so nothing tells the consumer that its position is out of range.
    consumer, stored = outlive_a_topic(topic, client, assignor, count=400)
    wait_until(lambda: set(stored) <= set(records_of(consumer)), "every record of the new topic")
    topic.wait_committed(stored)


@each_client(able_to="recreated_topics")
def test_a_member_reads_all_of_a_topic_that_took_the_place_of_its_own(topic, client):
    check_nothing_is_skipped(topic, client, "eager")


@each_client(able_to="recreated_topics cooperative")
def test_a_cooperative_member_reads_all_of_a_topic_that_took_the_place_of_its_own(topic, client):
    check_nothing_is_skipped(topic, client, "cooperative")


@each_client()
def test_a_last_commit_does_not_give_a_recreated_topic_the_old_offsets(topic, client):
    check_a_last_commit(topic, client, "eager")


def check_a_last_commit(topic, client, assignor):
    consumer, _ = outlive_a_topic(topic, client, assignor, count=20)
    # It may complain that its last commit was refused.
    consumer.exit_code()
    read = {event["key"] for event in consumer.heard if event["event"] == "record"}

    unread = {record for record in topic.produce(LIBRDKAFKA, count=400) if record.key not in read}
    successor = topic.start(client, "consume", assignor=assignor)
    wait_until(lambda: unread <= set(records_of(successor)), "every record of the new topic")
