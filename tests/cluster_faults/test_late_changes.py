"""A command that is held up on its way to the catalog does not undo what was acknowledged after its client had finished."""

import contextlib
import ctypes
import os
import socket
import struct
import time
from pathlib import Path

import pytest

from cluster import SMALL_LOG, pause_all, wait_until
from kits import any_request as wire
from kits.late_commands import PATIENCE, QUICK, Operator, finish, head_and_bystander, log_in, pause, secured, sleep_until, within
from kits.single_links import relays_between, settle
from kits.undone_changes import CHANGES
from raw_kafka import connect, exchange, frame, receive, string

# With "control", the link loses what it held.
FATES = ["arrives_late"]


def deliver_or_lose(network, broker, fate):
    """Call it at the end of the cut. By then the broker has given the command up, and every client has gone."""
    time.sleep(PATIENCE + 1)
    if fate == "control":
        network.reset(broker.id)
        time.sleep(0.2)


@pytest.mark.parametrize("fate", FATES)
@pytest.mark.parametrize("name", ["retention"])
def test_a_late_change_does_not_undo_a_later_one(start_cluster, tmp_path, ports, monkeypatch, name, fate):
    settings, change = secured(tmp_path, monkeypatch), CHANGES[name]
    cluster = start_cluster(shards=1, settings=QUICK | settings)
    log_in(cluster, settings)
    with relays_between(cluster, ports) as network:
        head, broker = head_and_bystander(cluster)
        operator = Operator(head)
        for step in change.before:
            operator.run(*step)
        time.sleep(0.5)

        with network.cut([(broker.id, head.id)]):
            # It succeeds, at the second broker that it asks.
            Operator(broker).run(*change.first)
            assert change.look(operator) == change.after_first
            for step in change.later:
                operator.run(*step)
            deliver_or_lose(network, broker, fate)
            assert change.look(operator) == change.after_later

        time.sleep(4)
        assert change.look(operator) == change.after_later


@pytest.mark.parametrize("fate", FATES)
def test_a_broker_that_wakes_from_a_pause_does_not_set_an_old_retention(start_cluster, fate):
    """No relay. The request lies unread in the paused broker's socket. In the control it is never sent."""
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    (head, broker), change = head_and_bystander(cluster), CHANGES["retention"]
    operator = Operator(head)
    operator.run(*change.before[0])
    setting = struct.pack(">i", 1) + string("retention.ms") + b"\0" + string("1000")
    with connect(broker.kafka) as connection:
        connection.sendall(frame(18, 0, b""))
        receive(connection.makefile("rb"))
        pause(broker)
        if fate != "control":
            connection.sendall(frame(44, 0, struct.pack(">i", 1) + b"\2" + string("scans") + setting + b"\0"))
        time.sleep(10)  # Twice as long as a broker gives such a request.
        for step in [change.first, *change.later]:
            operator.run(*step)
        broker.resume()
        time.sleep(4)
        assert change.look(operator) == change.after_later


def standing(asked, broker):
    listed = [it for it in asked.status()["brokers"] if it["id"] == broker.id]
    return "retired" if not listed else "draining" if listed[0]["draining"] else "in service"


@pytest.mark.parametrize("fate", FATES)
@pytest.mark.parametrize(("first", "later", "wanted"), [("", "--undo", "in service")], ids=["drain"])
def test_a_late_drain_or_its_undoing_does_not_overrule_the_operators_last_word(start_cluster, ports, first, later, wanted, fate):
    cluster = start_cluster(brokers=5, shards=1, settings=QUICK)
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        head = cluster.brokers[status["catalog"]["leader"]]
        needed = {*status["catalog"]["replicas"], *status["shards"][0]["replicas"]}
        spare = next((it for it in cluster.brokers if it.id not in needed), cluster.brokers[-1])
        broker = next(it for it in cluster.brokers if it not in (head, spare) and it.id not in status["catalog"]["replicas"])
        operator = Operator(head)

        with network.cut([(broker.id, head.id)]):
            code, said = finish(Operator(broker).begin(f"drain --broker {spare.id} {first}"))
            assert code == 1 and "then ask again" in said, said
            operator.run(f"drain --broker {spare.id} {later}")
            deliver_or_lose(network, broker, fate)
            wait_until(lambda: standing(head, spare) == wanted, f"the broker to be {wanted}", 10)

        within(4, lambda: standing(head, spare) != wanted)
        assert standing(head, spare) == wanted


def test_a_client_that_connects_after_a_pause_is_not_taken_for_a_late_one(start_cluster):
    broker = start_cluster(brokers=1, shards=1, settings=QUICK).brokers[0]
    operator = Operator(broker)
    operator.run("topic create scans")
    pause(broker)
    time.sleep(1.5)
    broker.resume()
    # The first connection may have waited in the kernel's queue. Once that is empty, no other has.
    operator.run("topic list")
    for value in "2000000", "3000000":
        setting = struct.pack(">i", 1) + string("retention.ms") + b"\0" + string(value)
        answer = exchange(broker.kafka, frame(44, 0, struct.pack(">i", 1) + b"\2" + string("scans") + setting + b"\0"))
        assert answer[12:14] == b"\0\0", answer


def retention_change(value, topics=("scans",)):
    setting = struct.pack(">i", 1) + string("retention.ms") + b"\0" + string(value)
    return frame(44, 0, struct.pack(">i", len(topics)) + b"".join(b"\2" + string(it) + setting for it in topics) + b"\0")


def retention_after_a_change_was_given_up(
    start_cluster, last_word, held_by, rounds=1, patience=0.1, before=(), after=(), ahead=b"", behind=b""
):
    """A client asks for 2000000, waits a moment, and asks elsewhere. It stays connected, and may send other requests."""
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    operator = Operator(head)
    operator.run("topic create scans")
    for topic in before:
        operator.run(f"topic create {topic} --partitions=1")
    for _ in range(rounds):
        with connect(broker.kafka) as connection:
            answers = connection.makefile("rb")
            connection.sendall(frame(18, 0, b""))
            receive(answers)
            if held_by == "a pause":
                pause(broker)
                connection.sendall(ahead + retention_change("2000000", [*before, "scans", *after]))
            time.sleep(patience)
            for value in "2000000", str(last_word):
                assert exchange(head.kafka, retention_change(value))[12:14] == b"\0\0"
            if held_by == "a pause":
                connection.sendall(behind)
                broker.resume()
            else:
                time.sleep(0.1)
                connection.sendall(retention_change("2000000"))
            for _ in range(2 if ahead else 1):
                receive(answers)
        if within(1 / rounds, lambda: operator.retention("scans") != last_word):
            break
    return operator.retention("scans")


UNDONE = pytest.RaisesExc(AssertionError, match="assert 2000000 == ")


@pytest.mark.parametrize(
    ("last_word", "how"),
    [
        # Now and then a broker that wakes learns of the later change before it reads the request.
        pytest.param(3000000, {"rounds": 10}, id="would delete"),
        pytest.param(3000000, {"before": [f"other-{number}" for number in range(40)]}, id="would delete, last in a long request"),
        pytest.param(3000000, {"rounds": 30, "patience": 0}, id="would delete, given up at once"),
        pytest.param(3000000, {"behind": frame(18, 0, b"")}, id="would delete, a request behind"),
        pytest.param(1000000, {}, id="deletes nothing"),
        pytest.param(1000000, {"ahead": frame(18, 0, b"")}, id="deletes nothing, a request ahead"),
        pytest.param(1000000, {"behind": frame(18, 0, b"")}, id="deletes nothing, a request behind"),
        pytest.param(
            1000000,
            {"behind": frame(18, 0, b""), "after": [f"{number:0200}" for number in range(50)]},
            id="deletes nothing, too long for the request behind to be read with it",
        ),
        pytest.param(
            1000000,
            {"rounds": 10, "patience": 0},
            id="deletes nothing, given up at once",
            marks=pytest.mark.xfail(
                strict=False, raises=UNDONE, reason="it looks like two clients that ask at once; on a busy machine the pause is longer"
            ),
        ),
    ],
)
def test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one(start_cluster, last_word, how):
    assert retention_after_a_change_was_given_up(start_cluster, last_word, "a pause", **how) == last_word


def test_a_creation_that_has_lain_unread_is_told_that_the_topic_exists(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    topics = [{"Name": "scans", "NumPartitions": 1, "ReplicationFactor": -1}]
    with wire.Link(broker.kafka) as link:
        # Its thread is known to run after this. On a busy machine `pause` alone can take a second.
        ran_at = time.monotonic()
        link.ask("ApiVersions", 0)
        pause(broker)
        link.send("CreateTopics", 4, Topics=topics, timeoutMs=10_000)
        time.sleep(0.05)
        with wire.Link(head.kafka) as other:
            other.send("CreateTopics", 4, Topics=topics, timeoutMs=10_000)
            time.sleep(0.1)
            broker.resume()
            codes = sorted(it.receive()["Topics"][0]["ErrorCode"] for it in (link, other))
    # On a busy machine the pause is a long one, and then it is refused.
    assert codes == [0, 36] or (codes == [0, 41] and time.monotonic() - ran_at > 0.75)


@contextlib.contextmanager
def client_threads_stalled(broker):
    """The rest of the broker runs on, as it does for a moment if those threads are the last to wake from a pause."""
    detach, seize, interrupt, any_thread = 17, 0x4206, 0x4207, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    threads = []
    for name in Path(f"/proc/{broker.pid}/task").glob("*/comm"):
        # Some threads are short-lived.
        with contextlib.suppress(OSError):
            if name.read_text().startswith("producers-"):
                threads.append(int(name.parent.name))
    with contextlib.ExitStack() as stack:
        for thread in threads:
            if ptrace(seize, thread, None, None) != 0:
                pytest.skip("this needs ptrace")
            stack.callback(ptrace, detach, thread, None, None)
            ptrace(interrupt, thread, None, None)
            os.waitpid(thread, any_thread)
        yield


def retention_after_a_thread_has_stalled(start_cluster, patience, rounds=1):
    """The client sends another request behind its change, once the rest of the broker knows of the later one."""
    if not Path("/proc/self/task").exists():
        pytest.skip("this needs Linux")
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    operator = Operator(head)
    operator.run("topic create scans")
    for _ in range(rounds):
        with connect(broker.kafka) as connection:
            # Or the second request would wait 40 ms for the first to be acknowledged.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answers = connection.makefile("rb")
            connection.sendall(frame(18, 0, b""))
            receive(answers)
            with client_threads_stalled(broker):
                connection.sendall(retention_change("2000000"))
                time.sleep(patience)
                for value in "2000000", "3000000":
                    assert exchange(head.kafka, retention_change(value))[12:14] == b"\0\0"
                time.sleep(patience)
                connection.sendall(frame(18, 0, b""))
            receive(answers)
        if within(1 / rounds, lambda: operator.retention("scans") != 3000000):
            break
    return operator.retention("scans")


@pytest.mark.parametrize(("patience", "rounds"), [(0.1, 1), (0.003, 10)], ids=["a long stall", "a stall too short to be noticed"])
def test_a_change_that_gets_more_behind_it_while_its_thread_stalls_does_not_undo_a_later_one(start_cluster, patience, rounds):
    assert retention_after_a_thread_has_stalled(start_cluster, patience, rounds) == 3000000


@pytest.mark.xfail(strict=False, raises=UNDONE, reason="a request that is held on its way to the broker cannot be told from a new one")
def test_a_config_change_delayed_in_the_network_does_not_undo_a_newer_change(start_cluster):
    # A broker that is starved for a moment has yet to learn of the later change, and so refuses this one.
    assert retention_after_a_change_was_given_up(start_cluster, 3000000, "the network", rounds=5) == 3000000


# --- A change that is asked for once is made once, also if the broker that took it hears of the outcome late.

# How long the cut goes on once the change has taken effect. By the second, `weir` has asked another broker.
LATE = {"after_3s": PATIENCE + 0.3, "after_its_client_has_asked_again": 8}
NOT_CONTROLLER = 41


@pytest.fixture
def scene(start_cluster, tmp_path, ports, monkeypatch):
    settings = secured(tmp_path, monkeypatch) | {"auth.super_users": "ANONYMOUS"}
    cluster = start_cluster(shards=1, settings=QUICK | settings)
    log_in(cluster, settings)
    # A listener without logins, so that a request can be made by hand.
    for broker in cluster.brokers:
        broker.inside = f"127.0.0.1:{next(ports)}"
        broker.command += [f"--set=listeners.inside.listen={broker.inside}", "--set=listeners.inside.logins=false"]
    with relays_between(cluster, ports) as network:
        yield network, *head_and_bystander(cluster)


@pytest.mark.parametrize("name, outcome", [*(("retention", it) for it in LATE), ("grant", "after_3s")])
def test_a_change_is_not_made_again_after_it_was_undone(scene, name, outcome):
    (network, head, broker), change = scene, CHANGES[name]
    operator = Operator(head)
    for step in change.before:
        operator.run(*step)

    with network.cut([(head.id, broker.id)]):
        first = Operator(broker).begin(*change.first)
        wait_until(lambda: change.look(operator) == change.after_first, "the change to take effect", 10)
        seen = time.monotonic()
        for step in change.later:
            operator.run(*step)
        assert change.look(operator) == change.after_later
        sleep_until(seen + LATE[outcome])
    finish(first)

    # Long enough for a seal and for retention.
    time.sleep(4)
    assert change.look(operator) == change.after_later


def create(link):
    topics = [{"Name": "routes", "NumPartitions": 3, "ReplicationFactor": -1}]
    link.send("CreateTopics", 7, Topics=topics, timeoutMs=25_000)
    return "Topics"


def grow(link):
    link.send("CreatePartitions", 3, Topics=[{"Name": "scans", "Count": 8, "Assignments": None}], TimeoutMs=25_000)
    return "Results"


@pytest.mark.parametrize("change", [create, grow])
def test_a_change_that_took_effect_is_not_refused_for_good(start_cluster, change):
    cluster = start_cluster(settings=SMALL_LOG)
    wire.create_topic(cluster.brokers[0].kafka, "scans", 4)
    cluster.wait_in_sync()
    leader = cluster.brokers[cluster.status()["catalog"]["leader"]]
    others = [broker for broker in cluster.brokers if broker is not leader]
    with wire.Link(leader.kafka) as link:
        # The catalog has no majority for five seconds, from the moment of the one and only request.
        pause_all(others)
        field = change(link)
        time.sleep(5)
        for broker in others:
            broker.resume()
        (result,) = link.receive()[field]
    assert result["ErrorCode"] in (0, NOT_CONTROLLER), f"nobody else has made this change, and yet: {result}"
