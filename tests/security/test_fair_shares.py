"""No user can take the memory, the turns or the room that the others need.

One user's requests and unread answers take bounded memory, on however many connections.
"""

import contextlib
import itertools
import multiprocessing
import os
import selectors
import ssl
import struct
import time

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition, admin

import raw_groups
import raw_kafka as kafka
from cluster import wait_until
from kits import any_request
from kits.elections import blame_an_election
from kits.hostile_user import MB, MOST_GROWTH_MB, SETTINGS, ask, fetch_frame
from secured import Secured

DESCRIBE_LOG_DIRS = 35
ONE_THREAD = SETTINGS | {"tuning.client_threads": 1}


def growth_mb(cluster, login, request, connections, seconds=12):
    """Sends the request once on each connection, and reads nothing."""
    (broker,) = cluster.brokers
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(cluster.logged_in(broker.kafka, login)) for _ in range(connections)]
        before = broker.peak_memory()
        for part in [request[:-1], request[-1:]]:
            for link in links:
                link.sendall(part)
        time.sleep(seconds)
        growth = (broker.peak_memory() - before) // MB
    print(f"{connections} requests of {len(request)} bytes made the broker grow by {growth} MB")
    return growth


@pytest.mark.flood
def test_a_user_with_no_acl_who_asks_for_the_coordinators_of_empty_names_takes_bounded_memory(tmp_path):
    keys = 65_000
    request = kafka.frame(raw_groups.FIND_COORDINATOR, 4, b"\0\0" + raw_groups.compact(b"\1" * keys, keys) + b"\0")
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD) as cluster:
        assert growth_mb(cluster.start(), cluster.add_user(), request, 200) < MOST_GROWTH_MB


@pytest.mark.flood
def test_a_user_who_fetches_on_many_connections_and_reads_nothing_takes_bounded_memory(tmp_path):
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD, **{"seal.interval": "10m"}) as cluster:
        topic = cluster.start().create_topic(1)
        writer, reader = [cluster.add_user((it, "TOPIC", topic)) for it in ["WRITE", "READ"]]
        with cluster.logged_in(cluster.brokers[0].kafka, writer) as link:
            for _ in range(15):
                request = kafka.produce_frame(topic, 0, kafka.batch(kafka.record(os.urandom(1_000_000))))
                assert kafka.produce_error(topic, ask(link, request)) == 0
        # It asks for more than there is, and so waits out its two seconds.
        request = fetch_frame([topic], max_wait_ms=2000, min_bytes=100 * MB)
        assert growth_mb(cluster, reader, request, 300) < MOST_GROWTH_MB


@pytest.mark.parametrize("api", ["DescribeLogDirs", "Metadata"])
@pytest.mark.flood
def test_small_requests_whose_large_answers_are_built_after_a_wait_take_bounded_memory(tmp_path, api):
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD, **{"topics.auto_create": "true"}) as cluster:
        user = cluster.start().add_user(("ALL", "TOPIC", "*"), ("DESCRIBE", "BROKER", "kafka-cluster"))
        names = [cluster.create_topic(10_000) for _ in range(12)] + ["the catalog rejects this name"]
        log_dirs = kafka.frame(DESCRIBE_LOG_DIRS, 1, struct.pack(">i", -1))
        metadata = kafka.frame(kafka.METADATA, 1, raw_groups.array([kafka.string(it) for it in names]))
        assert growth_mb(cluster, user, metadata if api == "Metadata" else log_dirs, 400, 5) < MOST_GROWTH_MB


def test_a_deleted_user_loses_its_connections_whether_they_wait_or_are_idle(tmp_path):
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        (broker,), thief, van = cluster.start().brokers, cluster.add_user(), cluster.add_user()
        idle, waiting, honest = [stack.enter_context(cluster.logged_in(broker.kafka, it)) for it in [thief, thief, van]]
        waiting.sendall(fetch_frame([], max_wait_ms=30_000, padding=MB) * 2)
        client, user = cluster.client(), thief["user"]
        for mechanism in admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512:
            client.alter_user_scram_credentials([admin.UserScramCredentialDeletion(user, mechanism)])[user].result()
        for link in idle, waiting:
            link.settimeout(20)
            with contextlib.suppress(ConnectionResetError):
                assert link.recv(1) == b""
        assert ask(honest, fetch_frame([], max_wait_ms=0))


# Each names no topic, so it needs no ACL, and waits for 30 s. Those of one connection wait in turn.
WAITS = fetch_frame([], max_wait_ms=30_000) * 15


@pytest.mark.parametrize("is_padded", [False, True], ids=["small", "padded"])
@pytest.mark.flood
def test_fetches_of_nothing_that_wait_keep_no_producer_out(tmp_path, is_padded):
    """A user with no ACL at all must not be able to stop other users' producers."""
    def send(requests, connections):
        for _ in range(connections):
            with contextlib.suppress(OSError):
                links.append(link := cluster.logged_in(broker.kafka, nobody))
                link.settimeout(5)
                # A refused produce keeps the connection on the thread that acknowledges.
                ask(link, kafka.produce_frame("nothing", 0, b""))
                link.sendall(requests)
        time.sleep(2)

    def padded(size):
        return fetch_frame([], max_wait_ms=30_000, padding=size if is_padded else 0)

    def acknowledged_within(seconds):
        """Of twenty records of 50 KB, from a stock producer."""
        fates = []
        for _ in range(20):
            producer.produce(topic, os.urandom(50_000), on_delivery=lambda error, _: fates.append(error))
        producer.flush(seconds)
        return fates.count(None)

    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD) as cluster:
        (broker,) = cluster.start().brokers
        topic = cluster.create_topic(1)
        nobody, hub = cluster.add_user(), cluster.add_user(("WRITE", "TOPIC", topic))
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0} | cluster.client_security(hub))
        assert acknowledged_within(30) == 20

        # These bring the thread to within a megabyte of its budget, and the next ones over it.
        links = []
        send(WAITS + padded(4 * MB - 100), 64)
        send(WAITS + padded(100_000), 12)
        # One connection at a time may overdraw, until all its requests are answered.
        send(padded(17_000) + WAITS, 1)

        began = time.monotonic()
        acknowledged = acknowledged_within(20)
        print(f"{acknowledged} of 20 acknowledged in {time.monotonic() - began:.1f} s")
        producer.purge()
        for link in links:
            link.close()
        assert acknowledged == 20, "a user with no ACL stopped another user's producer"


CONNECTIONS, MEMBERS = 300, 20


def leave_frame(group):
    """16 KB, which name 4,096 members who have no id."""
    return kafka.frame(raw_groups.LEAVE, 3, kafka.string(group) + raw_groups.array([struct.pack(">hh", 0, -1)] * 4096))


def flood(cluster, login, groups, has_begun):
    selector = selectors.DefaultSelector()
    for group in groups:
        link = cluster.logged_in(cluster.brokers[0].kafka, login)
        selector.register(link, selectors.EVENT_READ, (leave_frame(group), link.makefile("rb")))
    for key in selector.get_map().values():
        key.fileobj.sendall(key.data[0])
    has_begun.set()
    while True:
        for key, _ in selector.select():
            kafka.receive(key.data[1])
            key.fileobj.sendall(key.data[0])


@pytest.mark.parametrize("names", [CONNECTIONS])
@pytest.mark.flood
def test_one_users_flood_of_leaves_lets_another_users_group_form(tmp_path, names):
    """Costly requests about groups wait in rotation by user, so one user's flood gets one turn in each round.

    A request that names a group which does not exist has no owner, and must not get a line of its own.
    """
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster:
        topic, client = cluster.start().create_topic(MEMBERS), cluster.client()
        thief = cluster.add_user()
        acl = admin.AclBinding("GROUP", "own-", "PREFIXED", f"User:{thief['user']}", "*", "READ", "ALLOW")
        client.create_acls([acl])[acl].result()
        billing = cluster.add_user(("READ", "TOPIC", topic), ("READ", "GROUP", "billing"))

        forking = multiprocessing.get_context("fork")
        groups, has_begun = [f"own-{number % names}" for number in range(CONNECTIONS)], forking.Event()
        flooding = forking.Process(target=flood, args=[cluster, thief, groups, has_begun], daemon=True)
        flooding.start()
        assert has_begun.wait(120)
        time.sleep(2)

        settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "billing", "log_level": 0}
        members = [Consumer(settings | cluster.client_security(billing)) for _ in range(MEMBERS)]
        for member in members:
            member.subscribe([topic])
        began = time.monotonic()
        while not (has_formed := all(len(it.assignment()) == 1 for it in members)) and time.monotonic() < began + 25:
            for member in members:
                member.poll(0.005)
        print(f"formed: {has_formed}, after {time.monotonic() - began:.1f} s")
        flooding.kill()
        for member in members:
            member.close()
        assert has_formed, "one user's requests took nearly every turn"


def test_a_user_who_has_made_all_the_groups_it_can_leaves_room_for_the_others(tmp_path):
    """One user's groups cannot lock the others' out."""
    with Secured(tmp_path, brokers=1, **{"log.capacity": "32MiB"}) as cluster:
        topic, read = cluster.start().create_topic(), admin.AclOperation.READ
        grants = (read, admin.ResourceType.TOPIC, topic), (read, admin.ResourceType.GROUP, "*")
        mallory, alice = cluster.add_user(*grants), cluster.add_user(*grants)

        def commits(login, group):
            offsets = [TopicPartition(topic, index, 0, "m" * 4000) for index in range(3)]
            settings = {
                "bootstrap.servers": cluster.bootstrap,
                "group.id": group,
                "security.protocol": "SASL_SSL",
                "ssl.ca.location": login["ca"],
                "sasl.mechanism": login["mechanism"],
                "sasl.username": login["user"],
                "sasl.password": login["password"],
                "log_level": 0,
            }
            with contextlib.closing(Consumer(settings)) as consumer:
                try:
                    return not any(it.error for it in consumer.commit(offsets=offsets, asynchronous=False))
                except KafkaException as refusal:
                    assert refusal.args[0].code() == KafkaError.GROUP_MAX_SIZE_REACHED
                    return False

        taken = list(itertools.takewhile(lambda n: commits(mallory, f"hog-{n}"), range(100)))
        assert 0 < len(taken) < 100
        assert commits(alice, "billing")
        assert not commits(mallory, "one-more")


CREATE_TOPICS = 19
HANG_UP = ConnectionError, ssl.SSLError
LONG_SETTINGS = [(f"{role}.replication.throttled.replicas", "0:1," * 240) for role in ["leader", "follower"]]


def create_frame(names, settings=()):
    settings = raw_groups.array([kafka.string(name) + kafka.string(value) for name, value in settings])
    topics = [kafka.string(name) + struct.pack(">ihi", 1, -1, 0) + settings for name in names]
    return kafka.frame(CREATE_TOPICS, 2, raw_groups.array(topics) + struct.pack(">i?", 5000, False))


@pytest.mark.parametrize("is_down", [True])
@pytest.mark.flood
def test_a_megabyte_of_creations_fills_nobodys_log(tmp_path, is_down):
    """What a client sends costs "in proportion to what was sent" (docs/security.md).

    Every assignment describes every topic whose creation is not yet archived, and each creation brings every shard a
    new assignment. Were it whole each time, a request of 50 bytes would write all those topics to every shard's log again.
    """
    def codes():
        def at(broker):
            with contextlib.suppress(*HANG_UP), cluster.logged_in(broker.kafka, van) as link:
                answer = ask(link, kafka.produce_frame(ours, 0, kafka.batch(kafka.record(b"a scan"))))
                return answer and kafka.produce_error(ours, answer)

        return {at(broker) for broker in cluster.brokers}

    def codes_with_a_leader():
        answers = codes()
        return answers if answers & {0, kafka.NOT_ENOUGH_REPLICAS} else blame_an_election(cluster, *answers)

    def are_all_answered():
        with contextlib.suppress(*HANG_UP), cluster.logged_in(cluster.brokers[0].kafka, thief) as link:
            while unanswered and ask(link, unanswered[0]):
                del unanswered[0]
        return not unanswered or blame_an_election(cluster, None)

    with Secured(tmp_path, shards=3, **SETTINGS) as cluster:
        ours, client = cluster.start().create_topic(1), cluster.client()
        thief = cluster.add_user()
        acl = admin.AclBinding("TOPIC", "own-", "PREFIXED", f"User:{thief['user']}", "*", "CREATE", "ALLOW")
        client.create_acls([acl])[acl].result()
        van = cluster.add_user(("WRITE", "TOPIC", ours))
        cluster.wait_in_sync()

        cluster.bucket.set_faults(down=is_down)
        requests = [create_frame([f"own-long-{number}" for number in range(450)], LONG_SETTINGS)]
        requests += [create_frame([f"own-{number}"]) for number in range(400)]
        unanswered = list(requests)
        while not are_all_answered():
            time.sleep(0.1)

        answers = wait_until(codes_with_a_leader, "a leader's answer")
        shards = [(it["fullness"], it["term"]) for it in cluster.status()["shards"]]
        print(f"after {sum(map(len, requests))} bytes: fullness and term {shards}; a produce gets {answers}")
        assert 0 in answers, "a user who may only create topics filled the logs"


def test_a_dry_run_of_creating_topics_stays_within_its_users_bounds(start_cluster):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "256MiB", "memory": "256MiB"})
    cluster.wait_in_sync()
    (broker,) = cluster.brokers
    topics = [{"Name": f"{it:x}", "NumPartitions": 1, "ReplicationFactor": -1} for it in range(55_000)]
    before = broker.peak_memory()
    with contextlib.suppress(ConnectionError), any_request.Link(broker.kafka, timeout=300) as link:
        link.send("CreateTopics", 5, Topics=topics, timeoutMs=60_000, validateOnly=True)
        link.receive_body()
    assert (grown := broker.peak_memory() - before) < 256 * MB, f"one request took {grown // MB} MB"
