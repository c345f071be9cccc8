"""One deletion of a topic never takes the next topic of that name, with its acknowledged records (P1)."""

import contextlib
import random
import shutil
import struct
import subprocess
import time

import pytest

import raw_groups
from cluster import WEIR, Cluster, wait_until, weir
from kits.late_commands import PATIENCE, QUICK, Operator, finish, head_and_bystander, pause, sleep_until, tap_the_bucket, within
from kits.single_links import catalog_leader, relays_between, settle
from raw_kafka import connect, exchange, frame, receive, string
from traffic import Topic

NOT_CONTROLLER = 41


def deletion(topic, timeout_ms):
    return frame(20, 3, struct.pack(">i", 1) + string(topic) + struct.pack(">i", timeout_ms))


def create_again_and_write(operator, topic="scans"):
    operator.run(f"topic create {topic}")
    operator.write(topic, 100)


def assert_kept(operator, topic="scans"):
    within(3, lambda: topic not in operator.topics())
    assert topic in operator.topics(), "the new topic is gone, with its 100 acknowledged records"
    assert operator.count(topic) == 100


@pytest.fixture
def scene(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=QUICK)
    with relays_between(cluster, ports) as network:
        head, broker = head_and_bystander(cluster)
        Operator(head).run("topic create scans")
        yield network, head, broker


@pytest.mark.parametrize("outcome", ["heard_after_3s"])
def test_weir_topic_delete_does_not_delete_twice(scene, outcome):
    network, head, broker = scene
    operator = Operator(head)
    with network.cut([(head.id, broker.id)]):
        command = Operator(broker).begin("topic delete scans")
        wait_until(lambda: "scans" not in operator.topics(), "the deletion to take effect", 10)
        seen = time.monotonic()
        # An application that makes its topic when it finds none.
        create_again_and_write(operator)
        sleep_until(seen + (0 if outcome == "control" else PATIENCE + 0.5))
    assert finish(command) == (0, "Topic scans was deleted.\n")
    assert_kept(operator)


@pytest.mark.parametrize("link", ["is_back_at_once"])
def test_a_broker_does_not_begin_a_deletion_after_it_has_answered(scene, link):
    """The link holds no command: it is cut before the request comes."""
    network, head, broker = scene
    operator = Operator(head)
    with network.cut([(head.id, broker.id), (broker.id, head.id)]):
        wait_until(lambda: broker.status()["catalog"]["leader"] is None, "the broker to miss the catalog's leader")
        time.sleep(0.5)
        answer = exchange(broker.kafka, deletion("scans", timeout_ms=100))
        assert struct.unpack_from(">h", answer, len(answer) - 2) == (NOT_CONTROLLER,)
        operator.run("topic delete scans")
        create_again_and_write(operator)
        time.sleep(PATIENCE + 0.5 if link == "control" else 0)
    assert_kept(operator)


@pytest.mark.parametrize("client", ["still_connected"])
def test_a_broker_that_wakes_from_a_pause_does_not_take_the_next_topic(start_cluster, client):
    """No relay. The request lies unread in the paused broker's socket, beyond its own timeout. In the control it is never sent."""
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    operator = Operator(head)
    operator.run("topic create scans")
    with connect(broker.kafka) as connection:
        connection.sendall(frame(18, 0, b""))
        receive(connection.makefile("rb"))
        pause(broker)
        if client != "control":
            connection.sendall(deletion("scans", timeout_ms=1000))
        time.sleep(5)
        operator.run("topic delete scans")
        create_again_and_write(operator)
        broker.resume()
        assert_kept(operator)


# --- Deletions that are late take nothing that came after them, and nor do repeated writes to the bucket (T8, A11).

GROUP, TOPIC = "billing", "scans"
ONE_PARTITION = raw_groups.array([string(TOPIC) + raw_groups.array([struct.pack(">i", 0)])])
ALL_RECORDS = raw_groups.array([string(TOPIC) + raw_groups.array([struct.pack(">iq", 0, -1)])])
DELETIONS = [
    frame(raw_groups.DELETE, 0, raw_groups.array([string(GROUP)])),
    frame(raw_groups.DELETE_OFFSETS, 0, string(GROUP) + ONE_PARTITION),
    frame(21, 1, ALL_RECORDS + struct.pack(">i", 5000)),
]


def test_a_shards_leader_that_wakes_with_old_deletions_deletes_nothing(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    Operator(cluster.brokers[0]).run(f"topic create {TOPIC}")

    def write_and_commit(broker, end):
        Operator(broker).write(TOPIC, 10)
        request = raw_groups.commit(GROUP, TOPIC, [(0, end, "")])
        wait_until(lambda: raw_groups.commit_errors(TOPIC, exchange(cluster.leader().kafka, request)) == [0], "the commit")

    write_and_commit(cluster.brokers[0], 10)
    cluster.wait_in_sync()
    leader = cluster.leader()
    other = next(it for it in cluster.brokers if it is not leader)
    connections = [connect(leader.kafka) for _ in DELETIONS]
    for connection in connections:
        connection.sendall(frame(18, 0, b""))
        receive(connection.makefile("rb"))
    pause(leader)
    for connection, deletion in zip(connections, DELETIONS):
        connection.sendall(deletion)
    wait_until(lambda: cluster.leader() is not leader, "another leader")
    write_and_commit(other, 20)
    leader.resume()
    for connection in connections:
        # It may answer or hang up.
        with connection, contextlib.suppress(ConnectionResetError):
            connection.recv(1)
    cluster.wait_in_sync()
    assert Operator(other).json(f"group describe {GROUP}")["partitions"][0]["committed"] == 20
    assert Operator(other).count(TOPIC) == 20


def test_a_late_trim_takes_nothing_that_was_written_afterwards(start_cluster, ports):
    cluster = start_cluster(shards=3, settings=QUICK)
    with relays_between(cluster, ports) as network:
        head = catalog_leader(cluster)
        operator, other = Operator(head), next(it for it in cluster.brokers if it is not head)
        for topic in "kept", "recreated":
            operator.run(f"topic create {topic} --partitions 3")
            operator.run(f"produce {topic} --key-separator =", "".join(f"{n}=old\n" for n in range(100)))

        # Each partition's leader sends its own command, so one of these is held up.
        with network.cut([(other.id, head.id)]):
            for trim in [operator.begin(f"topic trim {topic} --before end") for topic in ("kept", "recreated")]:
                assert finish(trim)[0] == 0
            operator.run("topic delete recreated")
            operator.run("topic create recreated --partitions 3")
            for topic in "kept", "recreated":
                operator.run(f"produce {topic} --key-separator =", "".join(f"{n}=new\n" for n in range(200)))

        time.sleep(4)
        assert (operator.count("kept"), operator.count("recreated")) == (200, 200)


def test_every_put_and_delete_may_be_made_again_later_and_after_a_restore(start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK | {"seal.interval": "100ms", "tuning.chore_interval": "300ms"})
    with tap_the_bucket(cluster) as way:
        changes, dice = [], random.Random(1)

        def note(request):
            if not request.startswith((b"GET", b"HEAD")):
                changes.append(request)
            return way.deliver(request)

        def repeat_all():
            for request in dice.sample(earlier := changes[:], len(earlier)):
                way.deliver(request)

        way.handle = note
        topic, operator = Topic(cluster, partitions=3, record_size=100), Operator(cluster.brokers[0])
        operator.run("topic create short-lived --partitions 3")
        operator.write("short-lived", 100)
        for _ in range(5):
            topic.write(100)
            cluster.wait_sealed()
        operator.run("topic delete short-lived")
        operator.run("topic purge short-lived")
        wait_until(lambda: any(b"data-" in it for it in changes if not it.startswith(b"PUT")), "records to be deleted")
        repeat_all()
        topic.write(100)
        cluster.wait_sealed()
        topic.check()

        brokers = cluster.brokers
        cluster.stop()
        for broker in brokers:
            broker.wipe()
        cluster.start("--restore")
        weir("resume", f"--dir={cluster.dir}")
        topic.write(100)
        repeat_all()
        topic.write(100)
        cluster.wait_sealed()
        topic.check(dense=False)
        assert cluster.verify()["problems"] == []
        assert cluster.bucket.stats()["overwrites"] == 0


def test_a_late_put_of_the_cluster_that_had_the_prefix_before_does_not_stop_a_restore(start_cluster, tmp_path):
    with Cluster(tmp_path / "earlier", brokers=1, settings=QUICK) as earlier:
        topic = Topic(earlier.start(), partitions=1)
        while len(earlier.bucket.files("archive/slots/*")) < 30:
            Operator(earlier.brokers[0]).run(f"topic alter {topic.name} --set retention.ms={random.randrange(1 << 30, 1 << 40)}")
        late = earlier.bucket.files("archive/slots/*")[-1]

    cluster = start_cluster(brokers=1, settings=QUICK)
    Topic(cluster, partitions=1).write(10)
    cluster.wait_sealed()
    shutil.copy(late, cluster.bucket.files("archive/slots/*")[0].parent)
    flags = cluster.brokers[0].command[2:]
    done = subprocess.run([WEIR, "restore", "--dry-run", *flags], capture_output=True, text=True)
    assert done.returncode == 0, f"it cannot be restored: {done.stderr}"
