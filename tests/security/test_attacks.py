"""Whatever a client sends, the threads that acknowledge are not the ones that pay for it.

Nothing here is timed. What counts is which of the broker's threads used the processor.
"""

import contextlib
import multiprocessing
import os
import shutil
import ssl
import struct
import threading
import time
from pathlib import Path

import pytest

import attacks
import raw_kafka as kafka
from attacks import ATTACKS, HOARDING, Target, attacking
from cluster import wait_until
from kits.elections import elections, no_election_without_a_stall
from kits.hostile_user import ask
from kits.single_links import within
from secured import Secured, connect
from storm import storm

# Unsealed records are the ones that the node searches.
SETTINGS = {"log.capacity": "512MiB", "seal.interval": "10m"}
MB = 1 << 20
# Of the bounds in README.md, those that one user can reach with so few connections: 128 each
# for its batch and for a search in the bucket, 64 of unread answers and 64 of the admin port's. The rest
# is for one decoded request, its unsealed records and its groups.
MOST_GROWTH_MB = 640
# With many more it also reaches the budget of a producers' thread, and that of a consumers'.
BUDGETS_MB = 2 * 256
COSTLY = ["bombs", "empty_blocks", "searches_by_time", "repeated_partitions", "long_metadata"]
COSTLY += ["long_descriptions", "long_commands", "pipelined_versions", "peer_handshakes"]


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    with Secured(tmp_path_factory.mktemp("attacked"), brokers=1, shards=1, **SETTINGS) as cluster:
        yield Target(cluster.start())
    shutil.rmtree(cluster.dir)


def processor_seconds(broker):
    """Those of the whole process, and those of the threads that acknowledge."""

    def used(folder):
        fields = (folder / "stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    process, acknowledging = Path(f"/proc/{broker.pid}"), 0
    for thread in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text().startswith(("node", "producers-")):
                acknowledging += used(thread)
    return used(process), acknowledging


@pytest.mark.parametrize("name", COSTLY)
@pytest.mark.timed
def test_a_costly_request_is_paid_for_by_other_threads(target, name):
    all_before, acknowledging_before = processor_seconds(target.broker)
    with attacking(target, {getattr(attacks, name): 2}) as answers:
        wait_until(lambda: processor_seconds(target.broker)[0] > all_before + 2, "the attack to cost")
    all_after, acknowledging_after = processor_seconds(target.broker)
    share = (acknowledging_after - acknowledging_before) / (all_after - all_before)
    print(f"{name}: {share:.0%} on the threads that acknowledge, for {answers[name]} answers")
    assert answers[name] and share < 1 / 3


def test_batches_keep_their_order_and_their_verdicts_wherever_they_are_inflated(target):
    topic = target.topic
    small, large = kafka.batch(kafka.record(b"a scan")), attacks.bomb()
    lying = kafka.batch(attacks.zstandard.compress(kafka.record(bytes(8 << 20))), 2, attacks.ZSTD)
    batches = [large, small, lying, small, large, large, small]
    with target.connect() as link, link.makefile("rb") as stream:
        link.sendall(b"".join(kafka.produce_frame(topic, 2, batch) for batch in batches))
        answers = [struct.unpack_from(">hq", kafka.receive(stream), 18 + len(topic)) for _ in batches]
    first = answers[0][1]
    assert answers.pop(2) == (kafka.INVALID_RECORD, -1)
    assert answers == [(0, first + number) for number in range(6)]


@pytest.mark.timed
def test_a_small_lz4_batch_is_cheap_however_large_its_header_says_that_a_block_may_be(target):
    def cost(sizes_and_checksum):
        record = kafka.record(b"a scan")
        block = struct.pack("<I", 1 << 31 | len(record)) + record
        batch = kafka.batch(b"\x04\x22\x4d\x18\x60" + sizes_and_checksum + block + bytes(4), codec=attacks.LZ4)
        parts = attacks.array([struct.pack(">i", index) + kafka.sized(batch) for index in range(attacks.WIDE)])
        body = struct.pack(">hhi", -1, -1, 30_000) + attacks.array([kafka.string(target.wide_topic) + parts])
        before = processor_seconds(target.broker)[1]
        for _ in range(5):
            assert kafka.produce_error(target.wide_topic, target.ask(kafka.frame(kafka.PRODUCE, 3, body))) == 0
        return processor_seconds(target.broker)[1] - before

    with_64_kib, with_4_mib = cost(b"\x40\x82"), cost(b"\x70\x73")
    print(f"{with_64_kib:.2f} s and {with_4_mib:.2f} s")
    assert with_4_mib < 3 * with_64_kib + 0.2


def test_a_produce_with_endless_lists_or_names_is_refused_unread(target):
    def produce(topic, partitions):
        parts = attacks.array([struct.pack(">ii", 0, 0)] * partitions)
        body = struct.pack(">hhi", -1, -1, 1000) + attacks.array([kafka.string(topic) + parts])
        return kafka.frame(kafka.PRODUCE, 3, body)

    def tagged(count):
        return kafka.frame(kafka.PRODUCE, 9, count + b"\0\xff\xff\0\0\0\0\1\0")

    assert target.ask(produce("x" * 249, 16_000)) and target.ask(tagged(b"\1\0\0"))
    assert target.ask(produce("x", 17_000)) is None
    assert target.ask(produce("x" * 30_000, 1)) is None
    assert target.ask(tagged(b"\x80\x80\x40" + bytes(2 << 20))) is None


def start_with_history(cluster):
    """Gives two sealed topics. The brokers start afresh after that, so it counts for nothing in their peaks."""
    cluster.start("--set=seal.interval=1s").wait_in_sync()
    topics = [attacks.write_history(cluster, partitions) for partitions in (attacks.SIPPED, 1)]
    cluster.wait_sealed()
    cluster.stop()
    cluster.start("--set=cold.memory=32MiB")
    cluster.wait_for_all(lambda status: all(it["leader"] == it["replicas"][0] for it in status["shards"]), "the preferred leader")
    return topics


class LinkToTheLeader:
    """One connection, for as long as there is no election."""

    def __init__(self, cluster, login, broker, blame):
        self.cluster, self.login, self.broker, self.blame, self.link = cluster, login, broker, blame, None

    def ask(self, request):
        """None if the broker hangs up."""
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            self.link = self.link or self.cluster.logged_in(self.broker.kafka, self.login)
            return ask(self.link, request)

    def leader(self):
        """Not by the admin port, which is under attack."""
        return self.cluster.brokers[[it.winner for it in elections(self.cluster) if it.log != "catalog"][-1]]

    def follow_an_election(self, code):
        self.blame(code)
        self.close()
        self.broker, self.link = self.leader(), None

    def close(self):
        if self.link:
            self.link.close()


@pytest.mark.parametrize("more", [{}, HOARDING | {attacks.sips: 1}], ids=["few_connections", "many_connections"])
@pytest.mark.flood
def test_a_neighbour_who_tries_everything_at_once_deposes_nobody_and_takes_bounded_memory(tmp_path, more):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
        their_history, our_history = start_with_history(cluster) if more else (None, None)
        target, ours = Target(cluster if more else cluster.start(), their_history), cluster.create_topic()
        van = cluster.add_user(("WRITE", "TOPIC", ours), *[("READ", "TOPIC", our_history)] if more else [])
        cluster.wait_in_sync()
        cluster.wait_for_all(lambda status: status["shards"][0]["leader"] == target.broker.id, "the preferred leader")
        memory_before = [broker.peak_memory() for broker in cluster.brokers]
        with no_election_without_a_stall(cluster) as blame, attacking(target, ATTACKS | more) as answers:
            ends, offset, in_doubt = time.monotonic() + 20, -1, 0
            with contextlib.closing(LinkToTheLeader(cluster, van, target.broker, blame)) as link:
                while time.monotonic() < ends or offset < 0:
                    answer = link.ask(kafka.produce_frame(ours, 0, kafka.batch(kafka.record(b"a scan"))))
                    code, given = struct.unpack_from(">hq", answer, 18 + len(ours)) if answer else (None, None)
                    if code == 0:
                        assert offset < given <= offset + 1 + in_doubt
                        offset, in_doubt = given, 0
                    else:
                        in_doubt += code != kafka.NOT_LEADER
                        link.follow_an_election(code)
                    time.sleep(0.01)

                def reads_history():
                    if not (answer := link.ask(attacks.sip_frame(our_history, 0))) or link.broker is not link.leader():
                        link.follow_an_election(None)
                    return answer and b"a scan" in answer

                if more:
                    wait_until(reads_history, "records from the bucket")
            assert ours in cluster.client(van).list_topics(timeout=60).topics
        growth = [(it.peak_memory() - before) // MB for it, before in zip(cluster.brokers, memory_before)]
        print(f"{offset} acknowledged; grew by {growth} MB; {answers}")
        assert max(growth) < MOST_GROWTH_MB + (BUDGETS_MB if more else 0)
        assert all(answers[name] for name in ["bombs", "searches_by_time", "pipelined_versions", "unread_pages"])
        assert all(answers[attack.__name__] for attack in more)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the leader was deposed"),
    reason="no follower can tell a leader that gets no processor from one that has stopped",
)
@pytest.mark.flood
def test_a_neighbour_who_saturates_the_leaders_processors_deposes_nobody(tmp_path):
    """The leader and the neighbour share what the other tests leave of one core."""
    cores = os.sched_getaffinity(0)

    def confine(thread):
        os.setpriority(os.PRIO_PROCESS, thread, 19)
        os.sched_setaffinity(thread, {max(cores)})

    def release(thread):
        os.sched_setaffinity(thread, cores)
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, thread, os.nice(0))

    def for_each_thread(action, *processes):
        for process in processes:
            with contextlib.suppress(FileNotFoundError):
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        action(int(thread))

    def attack():
        confine(0)
        with attacking(target, ATTACKS):
            is_over.wait()

    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
        target, is_over = Target(cluster.start()), threading.Event()
        before, attacker = elections(cluster), threading.Thread(target=attack, daemon=True)
        for_each_thread(confine, target.broker)
        attacker.start()
        was_deposed = within(20, lambda: elections(cluster) != before)
        is_over.set()
        for_each_thread(release, target.broker, multiprocessing.current_process(), *multiprocessing.active_children())
        attacker.join()
        assert not was_deposed, "the leader was deposed"


def is_served(link):
    with contextlib.suppress(OSError), link.makefile("rb") as answers:
        link.sendall(kafka.frame(attacks.API_VERSIONS, 0, b""))
        return kafka.receive(answers) is not None


@contextlib.contextmanager
def with_120_connection_slots(cluster):
    """Gives a function that logs in to the one broker, as `admin` unless it is told otherwise."""
    (broker,) = cluster.brokers
    broker.kill()
    broker.command = ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", *broker.command]
    broker.restart()
    as_admin = cluster.login("admin", cluster.admin_password)
    with contextlib.ExitStack() as stack:

        def log_in(login=as_admin):
            with contextlib.suppress(ConnectionRefusedError):
                return stack.enter_context(cluster.logged_in(broker.kafka, login))

        yield lambda *login: wait_until(lambda: log_in(*login), "the broker to listen")


@pytest.mark.flood
def test_unauthenticated_clients_put_out_only_each_other_and_a_login_the_idlest(tmp_path):
    with Secured(tmp_path, brokers=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        log_in, (broker,) = stack.enter_context(with_120_connection_slots(cluster.start())), cluster.brokers
        clients = [log_in() for _ in range(120)]
        assert all(map(is_served, clients))
        for _ in range(300):
            stack.enter_context(connect(broker.kafka))
        assert is_served(log_in())
        assert [bool(is_served(client)) for client in clients] == [False] + [True] * 119
        assert broker.open_files() < 256


@pytest.mark.flood
def test_more_vans_than_the_files_kept_for_logins_all_log_in_at_once_over_slow_links(tmp_path):
    with Secured(tmp_path, brokers=1, **SETTINGS) as cluster:
        van = cluster.start().add_user()
        with with_120_connection_slots(cluster) as log_in:
            assert is_served(log_in())
            admitted, _, _ = storm(cluster.bootstrap, van, vans=100, round_trip=0.6, seconds=60)
            assert len(admitted) == 100


@pytest.mark.flood
def test_a_user_who_opens_connections_without_end_puts_out_only_its_own(tmp_path):
    with Secured(tmp_path, brokers=1, **SETTINGS) as cluster:
        van, greedy = cluster.start().add_user(), cluster.add_user()
        with with_120_connection_slots(cluster) as log_in:
            idle = [log_in(van) for _ in range(40)]
            assert all(map(is_served, idle))
            assert all(is_served(log_in(greedy)) for _ in range(200))
            idle += [log_in(van) for _ in range(10)]
            assert all(map(is_served, idle))
