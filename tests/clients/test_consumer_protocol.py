"""Groups of KIP-848's protocol, in which the broker assigns: `group.protocol=consumer`."""

import json

import pytest
from confluent_kafka import Consumer, ConsumerGroupType
from confluent_kafka.admin import NewPartitions, NewTopic
from kafka import KafkaAdminClient

from cluster import SMALL_LOG, http, wait_until, weir
from stock import LIBRDKAFKA, NEW_PROTOCOL_CLIENTS, each_new_protocol_client
from test_groups import check_a_static_member_returns, rebalance
from test_recreated_topics import check_a_last_commit, check_nothing_is_skipped
from topic import PARTITIONS, Topic, check_read_once, records_of, wait_to_read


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
def test_a_static_member_returns_without_disturbing_the_others(topic, client):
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
