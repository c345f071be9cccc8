"""Members join, subscribe, rebalance and leave.

Running groups are not ended by a new topic, nor held up for good by one stuck member.
"""

import contextlib
import signal
import struct
import threading
import time
import uuid

import pytest
from confluent_kafka import Consumer, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

import raw_groups as groups
import raw_kafka as kafka
from cluster import wait_until
from kits import any_request as wire
from kits.late_commands import QUICK, Operator, within
from kits.settling import is_whole, settle
from raw_groups import ask, compact
from raw_kafka import sized, string
from traffic import Topic

HEARTBEAT, UNKNOWN_MEMBER, GROUP = 12, 25, "readers"
REBALANCE_MS, SESSION_MS = 10_000, 30_000


def heartbeat_848(member, epoch, topics=None, pattern=None):
    """It never says that it has given up a partition."""
    optional = lambda text: b"\0" if text is None else compact(text.encode())
    body = b"\0" + optional(GROUP) + optional(member) + struct.pack(">i", epoch) + b"\0\0"
    body += struct.pack(">i", -1 if epoch else REBALANCE_MS)
    body += b"\0" if topics is None else compact(b"".join(map(optional, topics)), len(topics))
    return kafka.frame(groups.CONSUMER_HEARTBEAT, 1, body + optional(pattern) + b"\0" + (b"\0" if epoch else b"\1") + b"\0")


def answer_848(answer):
    """The error, and without one the member's epoch and whether it is given any partition."""
    if error := struct.unpack_from(">h", answer, 9)[0]:
        return error, None, False
    at = 12 + answer[12]
    return 0, struct.unpack_from(">i", answer, at)[0], answer[at + 8] == 1 and answer[at + 9] > 1


@pytest.mark.parametrize("members", [64])
def test_one_new_topic_ends_no_running_member_of_a_pattern_group(start_cluster, members):
    """2,000 topics match. Four members are librdkafka's, and the others only take their places."""
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "2GiB"})
    address = cluster.brokers[0].kafka
    admin = AdminClient({"bootstrap.servers": address, "log_level": 0})

    def create(numbers):
        [it.result() for it in admin.create_topics([NewTopic(f"depot-{it}", 1) for it in numbers]).values()]

    for first in range(0, 2000, 200):
        create(range(first, first + 200))

    with kafka.connect(address) as link, contextlib.ExitStack() as stack:
        epochs, errors = {}, []

        def beat(member):
            request = heartbeat_848(member, epochs.get(member, 0), pattern=None if member in epochs else "depot-.*")
            error, epoch, _ = answer_848(ask(link, request))
            if not error:
                epochs[member] = epoch
            return error

        for number in range(members - 4):
            wait_until(lambda: beat(f"member-{number}") == 0, "a member to be let in", 20)
        settings = {"bootstrap.servers": address, "group.id": GROUP, "group.protocol": "consumer", "log_level": 0}
        stock = [Consumer(settings | {"error_cb": errors.append}) for _ in range(4)]
        for consumer in stock:
            stack.callback(consumer.close)
            consumer.subscribe(["^depot-.*"])

        def poll():
            errors.extend(it.error() for consumer in stock if (it := consumer.poll(0)) and it.error())

        def run_for(seconds):
            until, codes = time.monotonic() + seconds, set()
            while time.monotonic() < until:
                poll()
                codes |= {beat(member) for member in epochs}
                time.sleep(0.5)
            return codes - groups.RETRIABLE - {0}

        wait_until(lambda: poll() or all(consumer.assignment() for consumer in stock), "partitions", 30)
        assert not run_for(8) and not errors and all(consumer.assignment() for consumer in stock), "it never ran well"

        create([2000])
        codes = run_for(10)
        print(f"the others got {codes}; librdkafka's: {errors}")
        assert not codes and not errors, f"running members got {codes}, and librdkafka's {errors[:1]}"


class Member(threading.Thread):
    """Follows the coordinator. Once it has partitions it only sends heartbeats, five a second, whatever it is told."""

    def __init__(self, cluster, name, protocol):
        super().__init__(daemon=True)
        self.cluster, self.name = cluster, name
        self.step = self.classic if protocol == "classic" else self.kip_848
        self.me, self.epoch, self.has_partitions, self.is_over = None, 0, False, False
        self.start()

    def run(self):
        while not self.is_over:
            with contextlib.suppress(OSError, AssertionError, StopIteration):
                with kafka.connect(groups.coordinator(self.cluster, GROUP).kafka) as link:
                    self.step(link)
            time.sleep(0.2)

    def classic(self, link):
        if self.has_partitions:
            return ask(link, kafka.frame(HEARTBEAT, 0, string(GROUP) + struct.pack(">i", self.me.generation) + string(self.me.member)))
        body = string(GROUP) + struct.pack(">ii", SESSION_MS, REBALANCE_MS) + string("")
        me = groups.joined(ask(link, kafka.frame(groups.JOIN, 2, body + string("raw") + groups.array([string("range") + sized(b"")]))))
        if not me.error and ask(link, groups.sync(GROUP, me, b"all"))[4:6] == b"\0\0":
            self.me, self.has_partitions = me, True

    def kip_848(self, link):
        error, epoch, is_given = answer_848(ask(link, heartbeat_848(self.name, self.epoch, None if self.epoch else ["scans"])))
        if not error:
            self.epoch, self.has_partitions = epoch, self.has_partitions or is_given


@pytest.mark.parametrize("changes", [True])
@pytest.mark.parametrize("protocol", ["classic"])
def test_a_stuck_member_is_put_out_after_its_rebalance_timeout(start_cluster, protocol, changes):
    """It sends heartbeats, and never joins again or gives up a partition. Its timeout is 10 s."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    Topic(cluster, partitions=4)
    settle(cluster)
    with contextlib.ExitStack() as stack:

        def start(name):
            member = Member(cluster, name, protocol)
            stack.callback(setattr, member, "is_over", True)
            return member

        stuck = start("stuck")
        wait_until(lambda: stuck.has_partitions, "the first member to have all partitions")
        newcomer, began, restarts = start("newcomer"), time.monotonic(), 0
        while not within(5, lambda: newcomer.has_partitions) and time.monotonic() - began < 60:
            if changes:
                coordinator, restarts = cluster.leader(), restarts + 1
                coordinator.kill(signal.SIGTERM)
                coordinator.restart()
                wait_until(lambda: is_whole(coordinator), "the broker to be back")
        print(f"{time.monotonic() - began:.0f} s, {restarts} restarts; the newcomer has partitions: {newcomer.has_partitions}")
        assert newcomer.has_partitions, "the stuck member has held up the group for six times its timeout"


class Rejoiner(Member):
    """Joins again whenever it is told to. As a leader it assigns only once."""

    def classic(self, link):
        if self.has_partitions and super().classic(link)[4:6] == b"\0\0":
            return
        body = string(GROUP) + struct.pack(">ii", SESSION_MS, REBALANCE_MS) + string(self.me.member if self.me else "")
        me = groups.joined(ask(link, kafka.frame(groups.JOIN, 2, body + string("raw") + groups.array([string("range") + sized(b"")]))))
        if not me.error:
            self.me = me
            self.has_partitions = self.has_partitions or ask(link, groups.sync(GROUP, me, b"all"))[4:6] == b"\0\0"
        elif me.error == UNKNOWN_MEMBER and not self.has_partitions:
            self.me = None


@pytest.mark.parametrize("changes", [False, True])
def test_a_leader_that_never_assigns_is_put_out_after_its_rebalance_timeout(start_cluster, changes):
    """Its timeout is 10 s."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    Topic(cluster, partitions=4)
    settle(cluster)
    with contextlib.ExitStack() as stack:
        stuck = Rejoiner(cluster, "stuck", "classic")
        stack.callback(setattr, stuck, "is_over", True)
        wait_until(lambda: stuck.has_partitions, "the first member to have all partitions")
        newcomer, began = Rejoiner(cluster, "newcomer", "classic"), time.monotonic()
        stack.callback(setattr, newcomer, "is_over", True)
        while not within(5, lambda: newcomer.has_partitions) and time.monotonic() - began < 40:
            if changes:
                coordinator = cluster.leader()
                coordinator.kill(signal.SIGTERM)
                coordinator.restart()
                wait_until(lambda: is_whole(coordinator), "the broker to be back")
        assert newcomer.has_partitions, "the leader has held up the group for four times its timeout"


def test_a_classic_member_that_left_is_not_waited_for_by_the_next_coordinator(start_cluster):
    """A member that has left, and was told so, must not hold up its group under the next coordinator."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster)
    leaver, stayer = (Consumer(topic.client_settings(**{"group.id": "readers"})) for _ in range(2))

    def have(count, *members):
        for member in members:
            member.poll(0.02)
        return all(len(member.assignment()) == count for member in members)

    for member in (leaver, stayer):
        member.subscribe([topic.name])
    wait_until(lambda: have(2, leaver, stayer), "both to have partitions")
    coordinator = cluster.leader()
    leaver.close()
    left = time.monotonic()
    # As in a rolling restart. The other member hears of the rebalance at its next heartbeat, within 3 s.
    time.sleep(0.5)
    coordinator.kill(signal.SIGTERM)

    wait_until(lambda: have(4, stayer), "the other to take over")
    waited = time.monotonic() - left
    stayer.close()
    assert waited < 30, f"its partitions went unread for {waited:.0f} s, which is its whole session"


# --- A group reads a topic that is created again, also if it rebalanced while the topic was gone (G7).


def test_a_librdkafka_group_that_rebalanced_while_its_topic_was_gone_reads_the_next(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator, read = Operator(cluster.brokers[0]), []
    for topic in "scans", "routes":
        operator.run(f"topic create {topic}")
    settings = {"bootstrap.servers": cluster.brokers[0].kafka, "group.id": "billing", "auto.offset.reset": "earliest"}
    leader, newcomer = (Consumer(settings | {"heartbeat.interval.ms": 100, "topic.metadata.refresh.interval.ms": 3000}) for _ in range(2))

    def poll():
        read.extend(it.value() for member in (leader, newcomer) for it in member.consume(10, 0.02) if not it.error())
        return True

    def delete_as_it_rejoins(*_):
        if "scans" in operator.topics() and not read:
            operator.run("topic delete scans")
            read.append(b"")

    try:
        leader.subscribe(["scans"], on_revoke=delete_as_it_rejoins)
        assert within(30, lambda: poll() and leader.assignment())
        newcomer.subscribe(["routes"])
        assert within(30, lambda: poll() and newcomer.assignment())
        operator.run("topic create scans")
        operator.write("scans", 1)
        assert within(30, lambda: poll() and any(read)), "the group reads nothing"
    finally:
        leader.close()
        newcomer.close()


def test_a_group_reads_a_recreated_topic_that_its_leader_does_not_subscribe_to(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator, read = Operator(cluster.brokers[0]), []
    for topic in "scans", "routes", "vans":
        operator.run(f"topic create {topic}")
    settings = {"bootstrap.servers": cluster.brokers[0].kafka, "group.id": "billing", "auto.offset.reset": "earliest"}
    members = [Consumer(settings | {"heartbeat.interval.ms": 100, "topic.metadata.refresh.interval.ms": 3000}) for _ in range(3)]
    leader, reader, newcomer = members

    def poll():
        read.extend(it.value() for member in members for it in member.consume(10, 0.02) if not it.error())
        return True

    def delete_as_it_rejoins(*_):
        if "scans" in operator.topics() and not read:
            operator.run("topic delete scans")
            read.append(b"")

    try:
        leader.subscribe(["routes"])
        assert within(30, lambda: poll() and leader.assignment())
        reader.subscribe(["scans"], on_revoke=delete_as_it_rejoins)
        assert within(30, lambda: poll() and reader.assignment())
        newcomer.subscribe(["vans"])
        assert within(30, lambda: poll() and newcomer.assignment())
        operator.run("topic create scans")
        operator.write("scans", 1)
        assert within(30, lambda: poll() and any(read)), "the group reads nothing"
    finally:
        for member in members:
            member.close()


# --- A pattern has RE2's syntax.


@pytest.mark.parametrize("pattern", [r"[\w-.]+", "(?i)*"])
def test_a_class_may_have_a_hyphen_after_another_class(request, pattern):
    address = request.getfixturevalue("shared_cluster").brokers[0].kafka
    group = f"billing-{uuid.uuid4()}"
    join = {"GroupId": group, "MemberId": "m", "RebalanceTimeoutMs": 1000, "TopicPartitions": []}

    def answered():
        coordinator = wire.coordinator(address, group)
        answer = wire.ask(coordinator, "ConsumerGroupHeartbeat", 1, SubscribedTopicRegex=f"scans{pattern}", **join)
        return answer["ErrorCode"] not in wire.RETRIABLE and answer

    answer = wait_until(answered, "the coordinator")
    assert answer["ErrorCode"] == 0, answer["ErrorMessage"]


def test_lower_case_letters_match_no_capital_though_case_is_ignored(shared_cluster):
    address, stem = shared_cluster.brokers[0].kafka, uuid.uuid4().int
    for name, partitions in [(f"{stem}A", 2), (f"{stem}a", 1)]:
        wire.create_topic(address, name, partitions)
    me = {"GroupId": f"billing-{stem}", "MemberId": "m", "MemberEpoch": 0}
    wish = {"RebalanceTimeoutMs": 60_000, "TopicPartitions": [], "SubscribedTopicRegex": rf"{stem}(?i)\p{{Ll}}"}

    def assigned():
        answer = wire.ask(wire.coordinator(address, me["GroupId"]), "ConsumerGroupHeartbeat", 1, **me, **wish)
        me["MemberEpoch"] = answer["MemberEpoch"]
        topics = (answer["Assignment"] or {}).get("TopicPartitions", [])
        counts = sorted(len(it["Partitions"]) for it in topics)
        return 1 in counts and counts

    assert wait_until(assigned, "the topic in lower case") == [1], "it has the capital's partitions too"


# --- A member commits before it gives up a partition.


def test_a_members_commit_in_a_deleted_topic_gets_an_answer_that_it_does_not_retry(shared_cluster):
    address, name = shared_cluster.brokers[0].kafka, f"scans-{uuid.uuid4()}"
    wire.create_topic(address, name, 1)
    me = {"GroupId": name, "MemberId": "m", "MemberEpoch": 0}
    wish = {"RebalanceTimeoutMs": 60_000, "TopicPartitions": [], "SubscribedTopicNames": [name]}

    def assigned():
        answer = wire.ask(wire.coordinator(address, name), "ConsumerGroupHeartbeat", 1, **me, **wish)
        me["MemberEpoch"] = answer["MemberEpoch"]
        return (answer["Assignment"] or {}).get("TopicPartitions")

    topics = [{"TopicId": it["TopicId"], "Partitions": [{"CommittedOffset": 0}]} for it in wait_until(assigned, "the topic")]
    Operator(shared_cluster.brokers[0]).run(f"topic delete {name}")

    def refusal():
        commit = {"GroupId": name, "MemberId": "m", "GenerationIdOrMemberEpoch": me["MemberEpoch"], "Topics": topics}
        with contextlib.closing(wire.Link(wire.coordinator(address, name))) as connection:
            answer = connection.ask("ConsumerGroupHeartbeat", 1, **me, **wish)
            if answer["ErrorCode"] == 0:  # It gives the topic up. Until then its commits are taken.
                commit["GenerationIdOrMemberEpoch"] = me["MemberEpoch"] = answer["MemberEpoch"]
            code = connection.ask("OffsetCommit", 10, **commit)["Topics"][0]["Partitions"][0]["ErrorCode"]
        return code not in (14, 15, 16) and code

    assert wait_until(refusal, "the coordinator to hear of the deletion") == UNKNOWN_MEMBER


def test_a_member_goes_on_from_what_it_committed_as_it_gave_up_a_deleted_topic(shared_cluster):
    topic, operator = Topic(shared_cluster, f"scans-{uuid.uuid4()}", partitions=1), Operator(shared_cluster.brokers[0])
    topic.write(10)
    settings = {"group.protocol": "consumer", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    offsets, revocations = [], []

    def commit(consumer, _):
        def is_answered():
            try:
                return consumer.commit(offsets=[TopicPartition(topic.name, 0, 10)], asynchronous=False)
            except KafkaException as error:
                return error.args[0].code() not in (14, 15, 16)

        revocations.append(wait_until(is_answered, "an answer to the commit"))

    def poll():
        offsets.extend(it.offset() for it in consumer.consume(100, 0.1) if not it.error())

    with topic.consumer(topic.name, **settings) as consumer:
        consumer.subscribe([topic.name], on_revoke=commit)
        wait_until(lambda: poll() or 9 in offsets, "the first records")
        operator.run(f"topic delete {topic.name}")
        wait_until(lambda: poll() or revocations, "the topic to be revoked")
        operator.run(f"topic undelete {topic.name}")
        topic.write(10)
        wait_until(lambda: poll() or 19 in offsets, "the later records")

    assert offsets == list(range(20))
