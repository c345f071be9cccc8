"""Every client carries on, losing nothing, while brokers are killed or partitions change shards."""

import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, Producer, TopicPartition

from cluster import SMALL_LOG, http, pause_all, wait_until, weir
from kits import any_request as wire
from kits.record_requests import create_topic
from kits.single_links import settle
from observer import Observer
from stock import CLIENTS, LIBRDKAFKA, each_client
from topic import Topic, records_of, wait_to_read
from traffic import Topic as Traffic

pytestmark = pytest.mark.weir_only


def keep_sending(topic, client, producer, stop):
    while not stop.wait(0.02):
        records = topic.new_records(20)
        # A client that gives up early has told its caller so, and the caller sends again.
        while records := topic.send(producer, records):
            assert not client.has("patience"), producer.events("failed")[-1]
            if stop.wait(0.1):
                return records
    return []


def wait_for_its_lead(broker):
    leaders = lambda: [shard["leader"] for shard in broker.status()["shards"]]
    wait_until(lambda: broker.id in leaders(), "the restarted broker to lead again")


@each_client()
def test_a_client_survives_the_death_of_each_broker(start_cluster, client):
    kill_each_broker_under(client, start_cluster(settings=SMALL_LOG))


@each_client()
def test_a_client_that_writes_in_its_own_zone_survives_the_death_of_each_broker(start_cluster, client):
    cluster = start_cluster("--racks=3", settings=SMALL_LOG | {"client_rack": "rack-1"})
    cluster.wait_in_sync()
    kill_each_broker_under(client, cluster)


def kill_each_broker_under(client, cluster):
    def ordeal(cluster, topic, wait_for_progress):
        # Killing all three is sure to hit each partition's leader and the group's coordinator.
        for broker in cluster.brokers:
            broker.kill()
            wait_for_progress()
            broker.restart()
            cluster.wait_in_sync()
            if client.name == "kcat":
                # It takes a broker for down until it needs it again, and exits once that is all of them.
                wait_for_its_lead(broker)
                wait_for_progress()
        if client.name == "aiokafka":
            # It never returns from `stop()` if it has yet to find a coordinator that has moved.
            wait_for_a_commit_at_the_last_coordinator(cluster, topic)

    carry_on_through(ordeal, cluster, client)


IDEMPOTENT_IF_ASKED = [client for client in CLIENTS if client.has("idempotence") and not client.idempotent]


@pytest.mark.parametrize("client", IDEMPOTENT_IF_ASKED, ids=lambda client: client.name)
def test_a_producer_that_was_told_to_be_idempotent_survives_the_death_of_each_broker(start_cluster, client):
    cluster = start_cluster(settings=SMALL_LOG)
    with Topic(cluster.bootstrap).create() as topic, ThreadPoolExecutor() as threads:
        producer, stop = topic.start(client, "produce", idempotent=True), threading.Event()
        sending = threads.submit(keep_sending, topic, client, producer, stop)

        def wait_for_progress():
            wanted = len(topic.given) + 60
            wait_until(lambda: sending.done() or len(topic.acks) >= wanted, "acknowledgements")
            assert not sending.done(), sending.result()

        try:
            wait_for_progress()
            for broker in cluster.brokers:
                broker.kill()
                wait_for_progress()
                broker.restart()
                cluster.wait_in_sync()
        finally:
            stop.set()
        if unsent := sending.result():
            assert not topic.send(producer, unsent)
        producer.finish()
        # One without patience gives up on records that may be stored, and its caller sends them again.
        topic.check_stored(client, repeats_allowed=not client.has("patience"))


def wait_for_a_commit_at_the_last_coordinator(cluster, topic):
    """A restarted broker takes its shard back a few seconds later, and that shard's groups too."""

    def all_are_back(status):
        return all(shard["leader"] == shard["replicas"][0] for shard in status["shards"])

    cluster.wait_for_all(all_are_back, "each shard to be led by its preferred broker")
    before = topic.committed()
    wait_until(lambda: topic.committed() != before, "a commit at the last coordinator")


@each_client()
def test_a_client_follows_its_partitions_round_the_shards(start_cluster, client):
    def ordeal(cluster, topic, wait_for_progress):
        for _ in cluster.brokers:
            shards = json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/{topic.name}/shards"))
            for partition, shard in enumerate(shards):
                which = [f"--topic={topic.name}", f"--partition={partition}"]
                weir("move", f"--dir={cluster.dir}", *which, f"--to={(shard + 1) % 3}")
            wait_for_progress()

    carry_on_through(ordeal, start_cluster(settings=SMALL_LOG), client)


def carry_on_through(ordeal, cluster, client):
    with Topic(cluster.bootstrap).create() as topic, ThreadPoolExecutor() as threads:
        producer = topic.start(client, "produce")
        consumer = topic.start(client, "consume")
        stop = threading.Event()
        sending = threads.submit(keep_sending, topic, client, producer, stop)
        commits = {}

        def wait_for_progress():
            """New records are acknowledged and read, and no commit has gone back."""
            wanted = len(topic.given) + 60
            wait_until(lambda: sending.done() or len(topic.acks) >= wanted, "acknowledgements")
            assert not sending.done(), sending.result()
            acked = {ack["key"] for ack in topic.acks[:]}
            wait_until(lambda: acked <= {record.key for record in records_of(consumer)}, "the reader")
            now = topic.committed()
            assert all(now.get(partition, 0) >= offset for partition, offset in commits.items())
            commits.update(now)

        try:
            wait_for_progress()
            ordeal(cluster, topic, wait_for_progress)
            wait_for_progress()
        finally:
            stop.set()
        if unsent := sending.result():
            assert not topic.send(producer, unsent)
        producer.finish()

        stored = topic.check_stored(client, repeats_allowed=not client.idempotent)
        wait_to_read(stored, consumer)
        # A consumer that loses its coordinator may go back to its last commit.
        assert set(records_of(consumer)) == set(stored)
        if client.name in ("franz-go", "java"):
            # Closed while it backs off from a coordinator that has just moved, franz-go sends no commit.
            # Closed just after a partition's leader has changed, Java leaves that partition out of its commit.
            topic.wait_committed(stored)
        consumer.finish()
        topic.wait_committed(stored)


def test_idle_admin_clients_find_a_group_after_its_coordinator_dies(start_cluster):
    """About one in three is connected to the coordinator alone, and has the most to lose."""
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    admins = [Observer(cluster.bootstrap).admin for _ in range(20)]

    def ask_each():
        question = [ConsumerGroupTopicPartitions("idle")]
        answers = [admin.list_consumer_group_offsets(question)["idle"] for admin in admins]
        assert [answer.exception() for answer in answers] == [None] * len(admins)

    ask_each()
    dead = Observer(cluster.bootstrap).describe_group("idle").coordinator.id
    cluster.brokers[dead].kill()
    cluster.wait_for_all(
        lambda status: all(shard["leader"] not in (None, dead) for shard in status["shards"]),
        "new leaders",
    )
    ask_each()


def test_a_member_reads_though_its_coordinator_moves_just_after_assigning(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()

    def move_the_coordinator(*_):
        # Not before the first heartbeat is answered, or that would tell the member of the move.
        time.sleep(0.5)
        old = cluster.leader()
        old.pause()
        time.sleep(2)
        old.resume()
        time.sleep(0.3)

    with Topic(cluster.bootstrap).create() as topic:
        stored, read = topic.produce(LIBRDKAFKA), []
        rarely = {"heartbeat.interval.ms": 60_000, "session.timeout.ms": 200_000}
        group = {"group.id": topic.group, "auto.offset.reset": "earliest"}
        member = Consumer(topic.observer.settings | rarely | group)
        member.subscribe([topic.name], on_assign=move_the_coordinator)

        def has_read_all():
            read.extend(member.consume(len(stored), 0.1))
            assert not any(message.error() for message in read), read[-1].error()
            return len(read) == len(stored)

        wait_until(has_read_all, "the member to read")
        member.close()


def test_a_consumer_whose_connection_was_given_no_assignment_reads_though_its_coordinator_moves(start_cluster):
    """As a member's is, when it returns to a former coordinator that has restarted."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap).create() as topic:
        stored, read = topic.produce(LIBRDKAFKA), []
        group = {"group.id": topic.group, "auto.offset.reset": "earliest"}
        consumer = Consumer(topic.observer.settings | group)
        partitions = consumer.list_topics(topic.name, timeout=30).topics[topic.name].partitions
        partitions = [TopicPartition(topic.name, partition) for partition in partitions]
        consumer.committed(partitions, timeout=30)
        old = cluster.leader()
        old.pause()
        time.sleep(2)
        old.resume()
        time.sleep(0.3)
        consumer.assign(partitions)

        def has_read_all():
            read.extend(consumer.consume(len(stored), 0.1))
            assert not any(message.error() for message in read), read[-1].error()
            return len(read) == len(stored)

        wait_until(has_read_all, "the consumer to read")
        consumer.close()


GIVES_UP = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="to read every record"),
    reason="librdkafka never asks for an offset again if it loses the connection after its assignment has changed",
)


@pytest.mark.parametrize("fate", ["resume", pytest.param("kill", marks=GIVES_UP)])
def test_librdkafka_reads_all_if_its_assignment_changes_while_it_asks_a_former_coordinator(start_cluster, fate):
    """librdkafka then starts a partition from the offset in the refusal."""
    # A broker that is taken to limp resets its connections, which is the other case.
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"tuning.tolerated_delay": "1h"})
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap).create() as topic:
        stored, read = topic.produce(LIBRDKAFKA), []
        group = {"group.id": topic.group, "auto.offset.reset": "latest", "enable.auto.commit": False}
        consumer = Consumer(topic.observer.settings | group)
        partitions = consumer.list_topics(topic.name, timeout=30).topics[topic.name].partitions
        consumer.commit(offsets=[TopicPartition(topic.name, it, 0) for it in partitions], asynchronous=False)
        old = cluster.leader()
        other = next(it for it in cluster.brokers if it is not old)
        old.pause()
        wait_until(lambda: other.status()["shards"][0]["leader"] not in (None, old.id), "another leader")
        for partition in partitions:
            consumer.incremental_assign([TopicPartition(topic.name, partition)])
        getattr(old, fate)()

        def has_read_all():
            read.extend(it for it in consumer.consume(len(stored), 0.1) if not it.error())
            return len(read) == len(stored)

        with contextlib.closing(consumer):
            wait_until(has_read_all, "the consumer to read every record", 60 if fate == "resume" else 5)


ASKS_FOR_OFFSETS = """
import sys
from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

admin = AdminClient({"bootstrap.servers": sys.argv[1], "log_level": 0})
for line in sys.stdin:
    asked = ConsumerGroupTopicPartitions("billing", [TopicPartition("scans", 0)] if "named" in line else None)
    try:
        (found,) = admin.list_consumer_group_offsets([asked], require_stable="stable" in line)["billing"].result().topic_partitions
        print("error" if found.error else found.offset, flush=True)
    except KafkaException:
        print("error", flush=True)
"""


@contextlib.contextmanager
def monitor_of_offsets(cluster):
    topic = Traffic(cluster, partitions=1, name="scans")
    topic.write(10)
    assert wire.commit(cluster.brokers[0].kafka, "billing", "scans", 0, 5) == 0
    command = [sys.executable, "-c", ASKS_FOR_OFFSETS, cluster.bootstrap]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as monitor:

        def ask(how):
            print(how, file=monitor.stdin, flush=True)
            assert (answer := monitor.stdout.readline().strip()), "it crashed"
            return answer != "error" and answer

        try:
            yield ask
        finally:
            monitor.kill()


def test_librdkafkas_admin_client_outlives_a_change_of_coordinator(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    with monitor_of_offsets(cluster) as ask:
        assert wait_until(lambda: ask("all"), "an answer") == "5"
        old = cluster.leader()
        other = next(it for it in cluster.brokers if it is not old)
        old.pause()
        wait_until(lambda: other.status()["shards"][0]["leader"] not in (None, old.id), "another leader")
        assert wire.commit(other.kafka, "billing", "scans", 0, 7) == 0
        old.resume()
        for how in "all", "all stable":
            assert wait_until(lambda how=how: ask(how), "an answer") == "7"


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="crashed"),
    reason="its request is like a consumer's, which must be sent to look for its coordinator",
)
def test_librdkafkas_admin_client_outlives_asking_a_cut_off_broker_for_named_partitions(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    with monitor_of_offsets(cluster) as ask:
        assert wait_until(lambda: ask("named"), "an answer") == "5"
        old = cluster.leader()
        pause_all([it for it in cluster.brokers if it is not old])
        for _ in range(3):
            ask("named")


# It is a race within the client, which few lose.
CONSUMERS = 60


@pytest.mark.parametrize("min_bytes", [1, 50_000])
def test_librdkafka_commits_soon_after_its_coordinator_has_handed_over(start_cluster, min_bytes):
    """librdkafka should find the new coordinator when the former one refuses a commit."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    weir("topic", "create", "scans", "--partitions=1", f"--bootstrap={cluster.bootstrap}")
    weir("produce", "scans", f"--bootstrap={cluster.bootstrap}", input="scan\n" * 2)
    preferred = cluster.brokers[cluster.status()["shards"][0]["replicas"][0]]
    committed = set()

    def start(group):
        def on_commit(error, partitions):
            committed.update((group, it.offset) for it in partitions if not error and not it.error)

        settings = {"bootstrap.servers": cluster.bootstrap, "group.id": group, "on_commit": on_commit, "log_level": 0}
        settings |= {"enable.auto.commit": False, "fetch.min.bytes": min_bytes}
        consumer = stack.enter_context(contextlib.closing(Consumer(settings)))
        # Its question for the coordinator may then wait behind a fetch.
        consumer.assign([TopicPartition("scans", 0, 2)])
        return consumer

    def commit(offset, seconds):
        """Returns how many have not done so in that time."""
        for consumer in consumers:
            consumer.commit(offsets=[TopicPartition("scans", 0, offset)])
            consumer.poll(0.01)
        end = time.monotonic() + seconds
        while (left := CONSUMERS - sum(it == offset for _, it in committed)) and time.monotonic() < end:
            for consumer in consumers:
                consumer.poll(0.002)
        return left

    with contextlib.ExitStack() as stack:
        preferred.kill()
        cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, preferred.id), "another leader")
        consumers = [start(f"billing-{it}") for it in range(CONSUMERS)]
        assert commit(1, seconds=60) == 0
        preferred.restart()
        wait_until(lambda: cluster.leader() is preferred, "the lead to go back")
        time.sleep(1)
        left = commit(2, seconds=10)
        assert not left, f"{left} have not committed"


# --- A change of leader at any earlier time keeps no client from a topic that is created again.


@pytest.mark.parametrize("former", ["deleted", "purged", "moved"])
def test_librdkafka_writes_to_a_recreated_topic_whose_leader_epochs_are_lower(start_cluster, former):
    cluster = start_cluster(settings=SMALL_LOG | {"topics.auto_create": "false"})
    settle(cluster)
    cluster.brokers[1].kill(signal.SIGTERM)
    cluster.brokers[1].restart()
    settle(cluster)
    create_topic(cluster.bootstrap, "scans", 3)
    producer = Producer({"bootstrap.servers": cluster.bootstrap})

    def unwritten():
        left = {0, 1, 2}
        for index in range(3):
            producer.produce("scans", "scan", partition=index, on_delivery=lambda error, it: error or left.discard(it.partition()))
        producer.flush(30)
        producer.purge()
        return left

    if former == "moved":
        for shard in (0, 1):
            weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")
    wait_until(lambda: not unwritten(), "the first records")
    observer = Observer(cluster.bootstrap)
    observer.admin.delete_topics(["scans"])["scans"].result()
    if former == "purged":
        weir("topic", "purge", "scans", "--yes", f"--dir={cluster.dir}")
    create_topic(cluster.bootstrap, "another")  # So that the partitions fall on other shards than before.
    create_topic(cluster.bootstrap, "scans", 3)
    assert not (left := unwritten()), f"no record gets into the partitions {left}"


LOWER_EPOCH = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="nothing is read from the partitions"),
    reason="librdkafka ignores a leader epoch that is lower than the one it knows for that name",
)


@pytest.mark.parametrize("successor", ["grown", pytest.param("undeleted", marks=LOWER_EPOCH)])
def test_librdkafka_reads_a_grown_or_undeleted_topic_whose_namesake_had_moved(start_cluster, successor):
    cluster = start_cluster(settings=SMALL_LOG | {"topics.auto_create": "false"})
    settle(cluster)
    at, settings = f"--dir={cluster.dir}", {"bootstrap.servers": cluster.bootstrap}
    create_topic(cluster.bootstrap, "scans", 3)
    if successor == "undeleted":
        weir("topic", "delete", "scans", "--yes", at)
        (first,) = wait_until(lambda: json.loads(weir("topic", "list", "--deleted", "--json", at)), "the deleted topic")
        create_topic(cluster.bootstrap, "scans", 3)
    for shard in (0, 1, 2):
        weir("move", "--topic=scans", "--partition=2", f"--to={shard}", at)

    def unread(value):
        producer, left = Producer(settings), {0, 1, 2}
        for index in left:
            producer.produce("scans", value, partition=index)
        assert producer.flush(30) == 0
        end = time.monotonic() + 25
        while left and time.monotonic() < end:
            if (record := consumer.poll(0.1)) is not None and record.value() == value:
                left.discard(record.partition())
        return left

    with contextlib.closing(Consumer(settings | {"group.id": "readers", "auto.offset.reset": "earliest"})) as consumer:
        consumer.subscribe(["scans"])
        assert not unread(b"before")
        weir("topic", "delete", "scans", "--yes", at)
        if successor == "grown":
            create_topic(cluster.bootstrap, "scans", 1)
            weir("topic", "alter", "scans", "--partitions=3", at)
        else:
            weir("topic", "undelete", "scans", f"--id={first['id']}", "--consumers-stopped", at)
        assert not (left := unread(b"after")), f"nothing is read from the partitions {left}"
