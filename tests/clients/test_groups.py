"""Every client shares a topic in a group, commits, and resumes where it left off."""

import json
import os
import signal

import pytest
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, ConsumerGroupType, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic
from kafka import KafkaAdminClient

from cluster import SMALL_LOG, http, wait_until, weir
from stock import CLIENTS, LIBRDKAFKA, NEW_PROTOCOL_CLIENTS, SARAMA, each_client, each_new_protocol_client
from topic import PARTITIONS, Topic, check_read_once, records_of, wait_to_read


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


# --- A topic is deleted and created again under a group, which must then skip none of the new one.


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


@pytest.mark.weir_only
@each_client(able_to="recreated_topics")
def test_a_member_reads_all_of_a_topic_that_took_the_place_of_its_own(topic, client):
    check_nothing_is_skipped(topic, client, "eager")


@pytest.mark.weir_only
@each_client(able_to="recreated_topics cooperative")
def test_a_cooperative_member_reads_all_of_a_topic_that_took_the_place_of_its_own(topic, client):
    check_nothing_is_skipped(topic, client, "cooperative")


@pytest.mark.weir_only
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


@pytest.mark.weir_only
@each_client()
def test_a_last_commit_does_not_give_an_undeleted_topic_the_offsets_of_its_heir(topic, client):
    """The consumer is far into the name's heir when the old topic, which it has not read, is brought back on a false word."""
    at = f"--bootstrap={topic.bootstrap}"
    old = topic.produce(LIBRDKAFKA, count=400)
    replace(topic)
    (deletion,) = (it for it in json.loads(weir("topic", "list", "--deleted", "--json", at)) if it["name"] == topic.name)
    consumer = topic.start(client, "consume", assignor="eager")
    check_read_once(topic.produce(LIBRDKAFKA), consumer)
    os.killpg(consumer.process.pid, signal.SIGSTOP)
    weir("topic", "delete", topic.name, at)
    weir("topic", "undelete", topic.name, f"--id={deletion['id']}", "--consumers-stopped", at)
    os.killpg(consumer.process.pid, signal.SIGCONT)
    consumer.exit_code()
    read = {event["key"] for event in consumer.heard if event["event"] == "record"}
    successor = topic.start(client, "consume", assignor="eager")
    wait_until(lambda: {it for it in old if it.key not in read} <= set(records_of(successor)), "every record of the old topic")


# --- Groups of KIP-848's protocol, in which the broker assigns: `group.protocol=consumer`.


def feed(topic, *members):
    stored = topic.produce(LIBRDKAFKA)
    check_read_once(stored, *members)
    topic.wait_committed(stored)


@each_new_protocol_client
@pytest.mark.parametrize("assignor", ["uniform", "range"])
def test_a_rebalance_revokes_only_what_moves(topic, client, assignor):
    revoked, taken = rebalance(topic, client, assignor)
    assert revoked == taken
    described = topic.observer.describe_group(topic.group)
    assert (described.type, described.partition_assignor) == (ConsumerGroupType.CONSUMER, assignor)


@each_new_protocol_client
def test_a_static_member_of_a_consumer_protocol_group_returns_without_disturbing_the_others(topic, client):
    check_a_static_member_returns(topic, client, "uniform")


@pytest.mark.weir_only
@each_new_protocol_client
def test_a_group_skips_nothing_of_a_topic_that_took_the_place_of_its_own(topic, client):
    check = check_nothing_is_skipped if client.has("recreated_topics") else check_a_last_commit
    check(topic, client, "uniform")


@each_new_protocol_client
def test_an_empty_group_changes_protocol_and_keeps_its_offsets(topic, client):
    members = []
    for assignor, kind in [("eager", "CLASSIC"), ("uniform", "CONSUMER"), ("eager", "CLASSIC")]:
        members.append(topic.start(client, "consume", assignor=assignor))
        stored = topic.produce(LIBRDKAFKA)
        check_read_once(stored, *members)
        members[-1].finish()
        topic.wait_committed(stored)
        assert topic.observer.describe_group(topic.group).type.name == kind


@each_new_protocol_client
def test_a_pattern_takes_in_topics_that_are_created_and_partitions_that_are_added(topic, client):
    def assigned():
        members = topic.observer.describe_group(topic.group).members
        return {(it.topic, it.partition) for member in members for it in member.assignment.topic_partitions}

    admin, later = topic.observer.admin, f"{topic.name}-eu"
    member = topic.start(client, "consume", assignor="uniform", pattern=f"^{topic.name}(-[a-z]{{2}})?$")
    feed(topic, member)
    for created in admin.create_topics([NewTopic(later, 1), NewTopic(f"{later}rope", 1)]).values():
        created.result()
    admin.create_partitions([NewPartitions(topic.name, PARTITIONS + 1)])[topic.name].result()
    wanted = {(topic.name, partition) for partition in range(PARTITIONS + 1)} | {(later, 0)}
    wait_until(lambda: assigned() == wanted, "the new partitions to be assigned")
    topic.wait_for_partitions(PARTITIONS + 1)
    check_read_once(topic.produce(LIBRDKAFKA), member)


def first_error(bootstrap, group, topic, **settings):
    settings |= {"bootstrap.servers": bootstrap, "group.id": group, "group.protocol": "consumer", "log_level": 0}
    consumer = Consumer(settings)
    consumer.subscribe([topic])
    (said,) = wait_until(lambda: consumer.consume(timeout=0.1), "the consumer to be told")
    return said.error().str()


@pytest.mark.weir_only
def test_what_cannot_join_is_told_why(topic):
    def refusal(subscription, **settings):
        return first_error(topic.bootstrap, topic.group, subscription, **settings)

    assert "assignor" in refusal(topic.name, **{"group.remote.assignor": "fair"})
    assert "regular expression" in refusal("^.*a.{30}").lower()
    topic.start(LIBRDKAFKA, "consume", assignor="eager")
    topic.wait_for_members(1)
    assert "group id" in refusal(topic.name).lower()


@pytest.mark.weir_only
def test_an_older_tool_sees_the_members_of_a_consumer_protocol_group(topic):
    topic.start(LIBRDKAFKA, "consume", assignor="uniform")
    topic.wait_for_members(1)
    described = KafkaAdminClient(bootstrap_servers=topic.bootstrap).describe_groups([topic.group])[topic.group]
    (member,) = described["members"]
    assert member["member_metadata"]["topics"] == [topic.name]
    assert member["member_assignment"]["assigned_partitions"] == [{"topic": topic.name, "partitions": [0, 1, 2, 3]}]


@pytest.mark.weir_only
def test_a_change_of_coordinator_costs_no_rebalance_and_a_members_death_costs_its_session(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG | {"groups.session_timeout": "15s"})
    with Topic(cluster.bootstrap).create() as topic:
        members = [topic.start(client, "consume", assignor="uniform") for client in NEW_PROTOCOL_CLIENTS]
        before = topic.wait_for_members(len(members))
        feed(topic, *members)
        revoked = [member.events("revoked") for member in members]

        for _ in range(2):
            coordinator = cluster.brokers[topic.observer.describe_group(topic.group).coordinator.id]
            coordinator.kill()
            wait_to_read(topic.produce(LIBRDKAFKA, idempotent=True), *members)
            coordinator.restart()
            cluster.wait_in_sync()
            feed(topic, *members)
        assert topic.wait_for_members(len(members)) == before
        assert [member.events("revoked") for member in members] == revoked

        dead, read = members[0], set(records_of(members[0]))
        dead.kill()
        check_read_once(set(topic.produce(LIBRDKAFKA)) - read, *members[1:])


@pytest.mark.weir_only
def test_weirs_own_command_and_page_show_the_members(shared_cluster, topic):
    member = topic.start(LIBRDKAFKA, "consume", assignor="uniform")
    feed(topic, member)
    (name,) = topic.wait_for_members(1)
    assert name in weir("group", "describe", topic.group, f"--dir={shared_cluster.dir}")
    coordinator = shared_cluster.brokers[topic.observer.describe_group(topic.group).coordinator.id]
    shown = json.loads(http(f"{coordinator.admin}/reading/membership?name={topic.group}"))
    assert [(it["id"], len(it["partitions"])) for it in shown["members"]] == [(name, PARTITIONS)]


@pytest.mark.weir_only
@each_new_protocol_client()
def test_a_new_protocol_member_reads_and_commits_on_in_a_topic_that_was_deleted_and_undeleted(topic, client):
    at = f"--bootstrap={topic.bootstrap}"
    consumer = topic.start(client, "consume", assignor="uniform")
    check_read_once(topic.produce(LIBRDKAFKA), consumer)
    os.killpg(consumer.process.pid, signal.SIGSTOP)
    weir("topic", "delete", topic.name, at)
    weir("topic", "undelete", topic.name, at)
    stored = topic.produce(LIBRDKAFKA)
    os.killpg(consumer.process.pid, signal.SIGCONT)
    wait_until(lambda: set(stored) <= set(records_of(consumer)), "every record")
    topic.wait_committed(stored)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the added partition's record"),
    reason="the group's leader assigns by metadata that it refreshes only every five minutes",
)
@pytest.mark.parametrize("client", [it for it in CLIENTS if it.name in ("java", "franz-go", "aiokafka")], ids=lambda it: it.name)
def test_a_classic_group_soon_reads_a_partition_that_is_added(topic, client):
    stored = topic.produce(LIBRDKAFKA)
    consumer = topic.start(client, "consume")
    check_read_once(stored, consumer)
    topic.wait_committed(stored)
    topic.observer.admin.create_partitions([NewPartitions(topic.name, PARTITIONS + 1)])[topic.name].result()
    producer = Producer({"bootstrap.servers": topic.bootstrap})
    producer.produce(topic.name, "scan", "added", partition=PARTITIONS, headers={"origin": "van"})
    assert producer.flush(30) == 0
    wait_until(lambda: any(it.partition == PARTITIONS for it in records_of(consumer)), "the added partition's record", 20)
