"""aiokafka forgets its id when it hears that it is no member, and then commits as an outsider.

If its topic has been created again meanwhile, its group must skip none of the new one.
"""

import contextlib
import shutil
import signal
import subprocess
import sys
import time

import pytest
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from cluster import SMALL_LOG, Cluster, wait_until
from kits import any_request
from kits.topics import create
from stock import LIBRDKAFKA
from test_groups import replace
from topic import PARTITIONS, Topic

pytestmark = pytest.mark.weir_only

# It reads 100 records. Then it runs each line of its input, and prints the outcome.
CONSUMER = """
import asyncio, sys
from aiokafka import AIOKafkaConsumer, ConsumerRebalanceListener, TopicPartition
from aiokafka.errors import CommitFailedError, KafkaConnectionError

class Listener(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        pass

    async def on_partitions_revoked(self, revoked):
        if revoked:
            await commit()

async def commit(offsets=None):
    try:
        await consumer.commit(offsets)
        return "taken"
    except CommitFailedError:
        return "refused"

async def first_offset():
    return (await consumer.getone()).offset

def lose_the_next_admission():
    client, send = consumer._client, consumer._client.send
    async def losing(*args, **named):
        answer = await send(*args, **named)
        if hasattr(answer, "leader_id") and not answer.error_code:
            client.send = send
            raise KafkaConnectionError()
        return answer
    client.send = losing

def commit_behind_the_next_sync(mishap):
    client, send = consumer._client, consumer._client.send
    client.outcome = asyncio.get_running_loop().create_future()
    async def commit_behind():
        if mishap == "asks":
            _, outcome = await asyncio.gather(consumer.committed(TopicPartition(topic, 0)), commit())
        elif mishap == "waits":
            # This holds it up, as other commits that are ahead of it would.
            async with consumer._coordinator._commit_lock:
                waiting = asyncio.create_task(commit())
                await consumer.getone()
            outcome = await waiting
        else:
            outcome = await commit()
        client.outcome.set_result(outcome)
    async def sending(node, request, **named):
        if type(request).__name__.startswith("SyncGroup"):
            client.send = send
            client.committing = asyncio.create_task(commit_behind())
        answer = await send(node, request, **named)
        if mishap == "reconnects" and hasattr(answer, "leader_id") and not answer.member_id:
            client._conns[node, named["group"]].close()
        return answer
    client.send = sending

async def outcome_behind():
    return await asyncio.wait_for(consumer._client.outcome, 60)

async def main():
    global consumer
    settings = {"bootstrap_servers": bootstrap, "group_id": group, "auto_offset_reset": "earliest"}
    consumer = AIOKafkaConsumer(**settings | eval(more))
    consumer.subscribe([topic], listener=Listener() if listens else None)
    async with consumer:
        for _ in range(100):
            await consumer.getone()
        print("read", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            outcome = eval(line)
            print(await outcome if asyncio.iscoroutine(outcome) else outcome, flush=True)

bootstrap, topic, group, more, listens = sys.argv[1:]
asyncio.run(main())
"""
BRIEF = {"session_timeout_ms": 6000, "heartbeat_interval_ms": 500, "auto_commit_interval_ms": 600_000}
# Or the consumer could create the topic itself, in the moment when there is none.
SETTINGS = SMALL_LOG | {"topics.auto_create": "false"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("weir"), settings=SETTINGS) as cluster:
        yield cluster.start()
    shutil.rmtree(cluster.dir)


@pytest.fixture
def topic(cluster):
    with Topic(cluster.bootstrap).create() as topic:
        yield topic


@contextlib.contextmanager
def reader(topic, settings, listens=False):
    topic.produce(LIBRDKAFKA)
    job = [topic.bootstrap, topic.name, topic.group, repr(settings), "yes" if listens else ""]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", CONSUMER, *job], **pipes) as consumer:
        try:
            assert consumer.stdout.readline() == "read\n"
            yield consumer
        finally:
            consumer.kill()


def run(consumer, line):
    print(line, file=consumer.stdin, flush=True)
    return consumer.stdout.readline().strip()


def replace_with_a_longer_one(topic):
    replace(topic)
    topic.produce(LIBRDKAFKA, count=400)


def outlast_its_session(topic, consumer):
    consumer.send_signal(signal.SIGSTOP)
    wait_until(lambda: not topic.observer.describe_group(topic.group).members, "its session to run out")
    replace_with_a_longer_one(topic)
    consumer.send_signal(signal.SIGCONT)


def check_nothing_is_skipped(topic, but=0):
    """Reads from the group's offsets. The consumer itself has read `but` records of the new topic."""
    committed, read = topic.committed(), set()
    with contextlib.closing(Consumer({"bootstrap.servers": topic.bootstrap, "group.id": "nobody", "enable.auto.commit": False})) as successor:
        successor.assign([TopicPartition(topic.name, it, committed.get(it, 0)) for it in range(PARTITIONS)])

        def has_read_all():
            read.update(it.key().decode() for it in successor.consume(1000, 0.1) if not it.error())
            return len(topic.given.keys() - read) <= but

        wait_until(has_read_all, "the records of the new topic")


def first_offset_of(topic):
    return str(topic.observer.stored(topic.name)[0][0].offset)


@pytest.mark.parametrize("instance", [None, "till"])
def test_a_member_whose_session_ran_out_skips_nothing_of_a_new_topic(topic, instance):
    with reader(topic, BRIEF | {"group_instance_id": instance}, listens=True) as consumer:
        outlast_its_session(topic, consumer)
        topic.wait_for_members(1)
        check_nothing_is_skipped(topic)


def test_a_member_whose_session_ran_out_goes_on_in_a_new_topic_with_fewer_partitions(topic):
    """Its last commit names partitions that are gone. As an outsider it would repeat that for ever."""
    with reader(topic, BRIEF) as consumer:
        consumer.send_signal(signal.SIGSTOP)
        wait_until(lambda: not topic.observer.describe_group(topic.group).members, "its session to run out")
        topic.observer.admin.delete_topics([topic.name])[topic.name].result()
        topic.given, topic.acks = {}, []
        create(topic.observer.admin, NewTopic(topic.name, 1))
        topic.wait_for_partitions(1)
        topic.produce(LIBRDKAFKA)
        consumer.send_signal(signal.SIGCONT)
        wait_until(lambda: [*topic.observer.assignments(topic.group).values()] == [{0}], "it to join again")
        assert run(consumer, "asyncio.wait_for(first_offset(), 60)") == first_offset_of(topic)


def commit_until_it_is_taken(topic, consumer):
    outlast_its_session(topic, consumer)
    deadline = time.monotonic() + 60
    while run(consumer, "commit()") == "refused":
        assert time.monotonic() < deadline, "it is refused for good"


def test_aiokafka_that_keeps_committing_as_it_rejoins_skips_nothing_of_a_new_topic(topic):
    with reader(topic, BRIEF | {"enable_auto_commit": False}) as consumer:
        commit_until_it_is_taken(topic, consumer)
        check_nothing_is_skipped(topic)
        # It goes on in the new topic, from the start.
        assert run(consumer, "first_offset()") == first_offset_of(topic)
        wait_until(lambda: run(consumer, "commit()") == "taken", "its commit")


@contextlib.contextmanager
def commit_behind_its_sync(topic, mishap):
    with reader(topic, BRIEF | {"enable_auto_commit": False}) as consumer:
        run(consumer, f"commit_behind_the_next_sync({mishap!r})")
        outlast_its_session(topic, consumer)
        assert run(consumer, "outcome_behind()") in ("taken", "refused")
        yield


@pytest.mark.parametrize("mishap", [pytest.param(None, id="no mishap"), "reconnects", "asks", "waits"])
def test_a_commit_that_overlaps_a_rejoin_skips_nothing_of_a_new_topic(topic, mishap):
    with commit_behind_its_sync(topic, mishap):
        check_nothing_is_skipped(topic, but=mishap == "waits")


@contextlib.contextmanager
def unaware_of_a_new_topic(start_cluster, cluster_settings=SETTINGS):
    cluster = start_cluster(shards=1, settings=cluster_settings)
    cluster.wait_in_sync()
    # Only its commit can tell it what has happened.
    settings = {"enable_auto_commit": False, "session_timeout_ms": 200_000, "heartbeat_interval_ms": 60_000}
    with Topic(cluster.bootstrap).create() as topic, reader(topic, settings) as consumer:
        # This holds it between a refusal and its next commit, as a slow listener would.
        run(consumer, "setattr(consumer._coordinator, 'request_rejoin', lambda: None)")
        replace_with_a_longer_one(topic)
        yield cluster, topic, consumer


def kill_the_coordinator(cluster):
    old = cluster.leader()
    old.kill()
    cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, old.id), "another leader")


def test_aiokafka_that_the_last_coordinator_put_out_skips_nothing_of_a_new_topic(start_cluster):
    with unaware_of_a_new_topic(start_cluster) as (cluster, topic, consumer):
        member = {"GroupId": topic.group, "MemberId": run(consumer, "consumer._coordinator.member_id")}
        assert any_request.ask(cluster.leader().kafka, "LeaveGroup", 1, **member)["ErrorCode"] == 0
        assert run(consumer, "commit()") == "refused"
        kill_the_coordinator(cluster)
        run(consumer, "commit()")
        check_nothing_is_skipped(topic)
        # Having forgotten its id, it commits as an outsider.
        run(consumer, "consumer._coordinator.reset_generation()")
        run(consumer, "commit()")
        check_nothing_is_skipped(topic)


def test_a_members_old_positions_are_stored_as_the_start_of_a_new_topic_by_either_coordinator(start_cluster):
    with unaware_of_a_new_topic(start_cluster) as (cluster, topic, consumer):
        starts = dict.fromkeys(range(PARTITIONS), int(first_offset_of(topic)))
        assert run(consumer, "commit()") == "taken"
        assert topic.committed() == starts
        kill_the_coordinator(cluster)
        assert run(consumer, "commit()") == "taken"
        assert topic.committed() == starts
        check_nothing_is_skipped(topic)


def test_a_static_member_comes_back_though_the_answer_to_its_join_is_lost(topic):
    with reader(topic, BRIEF | {"enable_auto_commit": False, "group_instance_id": "till"}) as consumer:
        run(consumer, "lose_the_next_admission()")
        outlast_its_session(topic, consumer)
        topic.wait_for_members(1)
        assert run(consumer, "asyncio.wait_for(first_offset(), 60)") == first_offset_of(topic)


def test_aiokafka_that_was_put_out_can_assign_itself_the_new_topic_and_commit_for_it(topic):
    with reader(topic, BRIEF | {"enable_auto_commit": False}) as consumer:
        outlast_its_session(topic, consumer)
        topic.wait_for_members(1)
        run(consumer, "consumer.unsubscribe()")
        wait_until(lambda: not topic.observer.describe_group(topic.group).members, "it to leave")
        run(consumer, "consumer.assign([TopicPartition(topic, 0)])")
        wait_until(lambda: run(consumer, "commit({TopicPartition(topic, 0): 7})") == "taken", "its commit")
        assert topic.committed() == {0: 7}


def test_a_member_that_left_for_being_idle_skips_nothing_of_a_new_topic(topic):
    with reader(topic, BRIEF | {"enable_auto_commit": False, "max_poll_interval_ms": 6000}) as consumer:
        wait_until(lambda: not topic.observer.describe_group(topic.group).members, "it to leave")
        replace_with_a_longer_one(topic)
        run(consumer, "commit()")
        check_nothing_is_skipped(topic)


# --- At cluster version 6 a new topic begins at 0, so its group must get no old position at all.

AT_VERSION_6 = SETTINGS | {"tuning.newest_version": "6"}


@pytest.fixture
def topic_at_version_6(start_cluster):
    with Topic(start_cluster(brokers=1, settings=AT_VERSION_6).bootstrap).create() as topic:
        yield topic


def check_no_position_is_stored(topic):
    assert not topic.committed(), "the old topic's position was stored"


@pytest.mark.parametrize("instance", [None, "till"])
def test_at_version_6_a_member_whose_session_ran_out_stores_no_old_position(topic_at_version_6, instance):
    topic = topic_at_version_6
    with reader(topic, BRIEF | {"group_instance_id": instance}, listens=True) as consumer:
        outlast_its_session(topic, consumer)
        topic.wait_for_members(1)
        check_no_position_is_stored(topic)


def test_at_version_6_aiokafka_that_keeps_committing_as_it_rejoins_stores_no_old_position(topic_at_version_6):
    topic = topic_at_version_6
    with reader(topic, BRIEF | {"enable_auto_commit": False}) as consumer:
        commit_until_it_is_taken(topic, consumer)
        check_no_position_is_stored(topic)
        assert run(consumer, "first_offset()") == "0"


def test_at_version_6_a_commit_that_overlaps_a_rejoin_stores_no_old_position(topic_at_version_6):
    with commit_behind_its_sync(topic_at_version_6, None):
        check_no_position_is_stored(topic_at_version_6)


def test_at_version_6_aiokafka_that_the_last_coordinator_put_out_stores_no_old_position(start_cluster):
    with unaware_of_a_new_topic(start_cluster, AT_VERSION_6) as (cluster, topic, consumer):
        assert run(consumer, "commit()") == "refused"
        kill_the_coordinator(cluster)
        run(consumer, "commit()")
        check_no_position_is_stored(topic)
