"""Which commits are taken, and that a committed offset stays (P7).

A commit is checked against the end of its partition, which is mostly on another broker.
"""

import contextlib
import itertools
import json
import os
import socket
import struct
import threading
import time

import pytest
from confluent_kafka import Consumer, KafkaException, TopicPartition

import raw_groups as groups
import raw_kafka as kafka
from cluster import SMALL_LOG, pause_all, wait_until, weir
from kits import any_request as wire
from kits import restores
from kits.late_commands import QUICK, Operator, finish
from kits.single_links import SMALL, between, catalog_leader, relays_between, within
from raw_kafka import connect, exchange, receive, sized
from relay import Relay
from survivors import follow_the_advice, replace_disks
from traffic import Topic


def commit(broker, group, topic, offsets):
    request = groups.commit(group, topic.name, [(*each, "") for each in offsets.items()])
    return groups.commit_errors(topic.name, kafka.exchange(broker.kafka, request))


def commit_for_good(cluster, group, topic, offsets):
    def answer():
        errors = commit(groups.coordinator(cluster, group), group, topic, offsets)
        return groups.RETRIABLE.isdisjoint(errors) and errors

    return wait_until(answer, "an answer that is not retriable")


def ends_of(topic):
    return {partition: len(offsets) for partition, offsets in topic.acknowledged.items()}


def test_the_very_end_is_always_taken_and_one_more_never(start_cluster):
    # With five brokers, a coordinator has no replica of some shards.
    cluster = start_cluster(brokers=5, shards=5, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster, partitions=10, record_size=20)
    producer = topic.producer(**{"linger.ms": 0})
    for round in range(30):
        if round == 15:
            cluster.leader(0).kill()
        topic.send(producer, 10)
        topic.settle(producer)
        ends = ends_of(topic)
        beyond = {partition: end + partition % 2 for partition, end in ends.items()}
        expected = [0, groups.OFFSET_OUT_OF_RANGE] * 5
        assert commit_for_good(cluster, "hasty", topic, beyond) == expected
        assert commit_for_good(cluster, f"exact-{round % 3}", topic, ends) == [0] * 10
    assert groups.committed(groups.coordinator(cluster, "hasty").kafka, "hasty", topic.name, 1) == -1


def test_a_partition_that_cannot_be_asked_refuses_only_new_offsets_and_only_for_now(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster, partitions=2)
    near, far = cluster.status()["shards"]
    assert set(near["replicas"]).isdisjoint(far["replicas"])
    names = (f"readers-{number}" for number in itertools.count())
    group = next(it for it in names if groups.coordinator(cluster, it).id in near["replicas"])
    topic.keep_to_shard(far)
    (partition,) = topic.partitions
    topic.write(10)
    assert commit_for_good(cluster, group, topic, {partition: 5}) == [0]
    topic.write(10)

    away = [cluster.brokers[each] for each in far["replicas"]]
    pause_all(away)
    assert commit_for_good(cluster, group, topic, {partition: 5}) == [0]
    for offset in [20, 21]:
        offsets = {partition: offset, 1 - partition: 0}
        errors = commit(groups.coordinator(cluster, group), group, topic, offsets)
        assert errors == [groups.LOAD_IN_PROGRESS, 0]

    # If each of these waited for that shard, a member's heartbeats behind them would take minutes.
    requests = [groups.commit(group, topic.name, [(partition, 20, "")])] * 300
    with kafka.connect(groups.coordinator(cluster, group).kafka) as link, link.makefile("rb") as stream:
        link.sendall(b"".join(requests))
        limit = time.monotonic() + 60
        for _ in requests:
            assert groups.commit_errors(topic.name, kafka.receive(stream)) == [groups.LOAD_IN_PROGRESS]
            assert time.monotonic() < limit

    for broker in away:
        broker.resume()
    assert commit_for_good(cluster, group, topic, {partition: 21}) == [groups.OFFSET_OUT_OF_RANGE]
    assert commit_for_good(cluster, group, topic, {partition: 20}) == [0]


def test_librdkafka_commits_what_it_has_read_while_that_partitions_shard_pauses(start_cluster):
    cluster = start_cluster(brokers=6, shards=2, settings={"log.capacity": "64MiB"})
    topic = Topic(cluster, partitions=2)
    near, far = cluster.status()["shards"]
    names = (f"readers-{number}" for number in itertools.count())
    group = next(it for it in names if groups.coordinator(cluster, it).id in near["replicas"])
    topic.keep_to_shard(far)
    (partition,) = topic.partitions
    away = [cluster.brokers[each] for each in far["replicas"]]

    def commit_in_a_pause():
        with contextlib.closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})) as consumer:

            def failure():
                try:
                    consumer.commit(offsets=[TopicPartition(topic.name, partition, topic.count())], asynchronous=False)
                except KafkaException as error:
                    return error

            wait_until(lambda: not failure(), "a first commit")
            topic.write(10)
            pause_all(away)
            (pause := threading.Timer(10, lambda: [it.resume() for it in away])).start()
            began, error = time.monotonic(), failure()
            took = time.monotonic() - began
            pause.join()
        assert not error or took > 13, f"the application saw {error}"
        return error

    # On a busy machine the shard may need longer to come back than a commit is held.
    error = commit_in_a_pause() and commit_in_a_pause() and commit_in_a_pause()
    assert not error, f"the application saw {error}"


def test_a_group_of_ten_thousand_partitions_commits_and_reads_them_all_at_once(start_cluster):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "128MiB"})
    topic = Topic(cluster, partitions=10_000)
    assert commit_for_good(cluster, "wide", topic, dict.fromkeys(topic.partitions, 0)) == [0] * 10_000
    with topic.consumer("wide") as consumer:
        found = consumer.committed([TopicPartition(topic.name, it) for it in topic.partitions], 60)
    assert [each.offset for each in found] == [0] * 10_000


GROUPS = [f"group-{number}" for number in range(12)]


@pytest.mark.parametrize("is_cut", [True])
def test_every_group_commits_while_one_link_is_cut(start_cluster, ports, is_cut):
    """P8: only a shard without its majority stops commits in its partitions. Here one link of three is cut.
    Every log keeps its leader and its majority, and every partition is written and read.
    """
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=6)
        middle = catalog_leader(cluster)
        one, other = [it for it in cluster.brokers if it is not middle]

        def refusal(group):
            """From whichever broker coordinates it now."""
            offsets = [(p, len(topic.acknowledged[p]), "") for p in topic.partitions]
            request = groups.commit(group, topic.name, offsets)
            answers = [kafka.exchange(it.kafka, request) for it in cluster.brokers]
            codes = [groups.commit_errors(topic.name, it) for it in answers if it]
            return min(codes, key=lambda it: sum(map(bool, it)))

        def all_commit():
            refused.update({group: refusal(group) for group in refused})
            for group in [group for group, codes in refused.items() if not any(codes)]:
                del refused[group]
            return not refused

        producer = topic.producer()
        topic.send(producer, 60)
        topic.settle(producer)
        with network.cut(between(one, [other]) if is_cut else []):
            topic.send(producer, 60)
            topic.settle(producer)
            refused = dict.fromkeys(GROUPS)
            assert within(60, all_commit), (
                f"with only the link {one.id}-{other.id} cut, {len(refused)} of {len(GROUPS)} groups "
                f"could not commit acknowledged records for 60 s; codes by partition: {refused}; "
                f"leaders: {[it['leader'] for it in middle.status()['shards']]}"
            )


GROUP, TOPIC = "billing", "scans"


class HeldDeletion(Relay):
    """Holds the answer to the first deletion of a group."""

    def __init__(self, address, port, is_held, goes_on):
        self.is_held, self.goes_on = is_held, goes_on
        super().__init__(address, port)

    def serve(self, near):
        with contextlib.suppress(OSError), near, socket.create_connection(self.target, timeout=60) as far:
            with near.makefile("rb") as requests, far.makefile("rb") as answers:
                while request := receive(requests):
                    far.sendall(sized(request))
                    answer = receive(answers)
                    if struct.unpack_from(">h", request) == (groups.DELETE,) and not self.is_held.is_set():
                        self.is_held.set()
                        self.goes_on.wait()
                    near.sendall(sized(answer))


def is_listening(address):
    with contextlib.suppress(OSError), connect(address):
        return True
    return False


@pytest.mark.parametrize("answer", ["is_lost", "control"])
def test_weir_group_delete_does_not_delete_twice(start_cluster, ports, answer):
    """One `weir group delete` does not take an offset that was committed after its deletion had taken effect (P7)."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    (broker,), port, is_held, goes_on = cluster.brokers, next(ports), threading.Event(), threading.Event()
    with HeldDeletion(broker.kafka, port, is_held, goes_on) as relay:
        broker.kill()
        broker.command.append(f"--set=kafka.advertise=127.0.0.1:{port}")
        broker.restart()
        cluster.wait_for_all(lambda it: it["caught_up"] and it["brokers"][0]["kafka"].endswith(str(port)), "the new address")
        cluster.wait_in_sync()
        wait_until(lambda: is_listening(broker.kafka), "the broker to listen")
        operator = Operator(broker)
        operator.run(f"topic create {TOPIC}")
        operator.write(TOPIC, 100)
        commit = lambda offset: groups.commit_errors(TOPIC, exchange(broker.kafka, groups.commit(GROUP, TOPIC, [(0, offset, "")])))
        committed = lambda: groups.committed(broker.kafka, GROUP, TOPIC, 0)
        wait_until(lambda: commit(100) == [0], "the commit")

        command = operator.begin(f"group delete {GROUP}")
        assert is_held.wait(10) and committed() == -1
        # A consumer that picks its own partitions has begun again, as the operator meant it to.
        assert commit(40) == [0]
        if answer == "control":
            goes_on.set()
        # If the answer is lost, it may also say that the outcome is unknown.
        code, said = finish(command)
        assert (code, said) == (0, f"Group {GROUP} was deleted.\n") or answer != "control" and code == 1 and "unknown" in said, said
        goes_on.set()
        relay.stop_listening()
        assert committed() == 40


# --- A committed offset stays when the log start passes it, by a deletion or over a hole (P7).

QUICK_CHORES = {**SMALL_LOG, "seal.interval": "500ms", "tuning.chore_interval": "500ms"}
DAY_MS = 86_400_000


def restore_and_resume(cluster):
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)


def lose_two_disks_and_revive(cluster):
    replace_disks(*cluster.brokers[1:])
    follow_the_advice(cluster.brokers[0])


def start_of(cluster):
    return json.loads(weir("topic", "describe", "scans", "--json", f"--dir={cluster.dir}"))["partitions"][0]["start"]


def fetch_codes(cluster, offset):
    topics = [{"Topic": "scans", "Partitions": [{"FetchOffset": offset, "PartitionMaxBytes": 1000}]}]
    answers = [wire.ask(broker.kafka, "Fetch", 4, ReplicaId=-1, Topics=topics) for broker in cluster.brokers]
    return {answer["Responses"][0]["Partitions"][0]["ErrorCode"] for answer in answers}


def read_as_the_group(cluster, count):
    """With `auto.offset.reset` at its default, which is `latest`."""
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "billing"}
    with contextlib.closing(Consumer(settings)) as consumer:
        consumer.subscribe(["scans"])
        read, deadline = [], time.monotonic() + 20
        while len(read) < count and time.monotonic() < deadline:
            read += consumer.consume(100, 0.2)
    return [it.value().decode() for it in read if not it.error()]


@pytest.mark.parametrize("disaster", [restore_and_resume, lose_two_disks_and_revive])
@pytest.mark.parametrize("old_records", [100], ids=["all-expired"])
def test_retention_does_not_take_a_group_past_records_that_are_kept(start_cluster, old_records, disaster):
    cluster = start_cluster(settings=QUICK_CHORES)
    at = f"--dir={cluster.dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    # A quiet partition: whatever it had is older than the default retention. The group has read it all.
    old = json.dumps({"value": "old", "timestamp": int(time.time() * 1000) - 91 * DAY_MS})
    weir("produce", "scans", "--from-json", at, input=f"{old}\n" * old_records)
    assert wire.commit(cluster.brokers[0].kafka, "billing", "scans", 0, old_records) == 0
    wait_until(lambda: start_of(cluster) == old_records, "the old records to expire")
    time.sleep(3)  # For the commit to be sealed, which no status tells.

    disaster(cluster)
    assert wire.committed(cluster.brokers[0].kafka, "billing", "scans", 0) == old_records

    # The producers are back a little before the consumers.
    new = [f"new-{number}" for number in range(50)]
    weir("produce", "scans", at, input="\n".join(new))
    cluster.wait_sealed()
    time.sleep(4)  # Some passes of retention, which has nothing to delete.
    assert weir("consume", "scans", at).split() == new

    offset = wire.committed(cluster.brokers[0].kafka, "billing", "scans", 0)
    found = f"the group's offset is {offset}, the start is {start_of(cluster)}, a fetch gets {fetch_codes(cluster, old_records)}"
    assert read_as_the_group(cluster, len(new)) == new, f"the group skipped records that are kept: {found}"


@pytest.fixture
def overtaken(request):
    """A broker, and the name of a topic of 100 records that starts at 11 and of a group that is at 10."""
    address, name = os.environ.get("KAFKA_BOOTSTRAP"), f"scans-{os.urandom(4).hex()}"
    if not address:
        settings = {**SMALL_LOG, "tuning.chore_interval": "500ms"}
        address = request.getfixturevalue("start_cluster")(brokers=1, settings=settings).bootstrap
    at = f"--bootstrap={address}"
    weir("topic", "create", name, "--partitions=1", at)
    weir("produce", name, at, input="scan\n" * 100)
    assert wire.commit(address, name, name, 0, 10) == 0
    weir("topic", "trim", name, "--before=11", at)
    time.sleep(4)
    return address, name


def test_a_committed_offset_does_not_fall_when_the_start_passes_it(overtaken):
    address, name = overtaken
    assert wire.committed(address, name, name, 0) >= 10, "nobody deleted the offset, and groups.retention is not set"


@pytest.mark.parametrize(("group", "move"), [("billing", "rewind"), ("newcomer", "advance")])
def test_a_group_that_the_operator_has_moved_reads_from_the_start_once_that_passes_it(start_cluster, group, move):
    cluster = start_cluster(brokers=1, settings=QUICK_CHORES)
    at, address = f"--dir={cluster.dir}", cluster.brokers[0].kafka
    weir("topic", "create", "scans", "--partitions=1", at)
    weir("produce", "scans", at, input="scan\n" * 100)
    assert wire.commit(address, "billing", "scans", 0, 60) == 0
    weir("topic", "trim", "scans", "--before=20", at)
    moved = json.loads(weir("group", move, group, "--topic=scans", "--to=0", "--json", at))
    assert [it["to"] for it in moved["partitions"]] == [20]
    weir("topic", "trim", "scans", "--before=30", at)
    assert wire.committed(address, group, "scans", 0) == 30

    assert wire.commit(address, group, "scans", 0, 35) == 0
    weir("topic", "trim", "scans", "--before=40", at)
    assert wire.committed(address, group, "scans", 0) == 35, "a client's own commit is left to auto.offset.reset"


def test_a_group_that_a_restore_takes_back_behind_a_trim_skips_nothing(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "1h"})
    at, broker = f"--dir={cluster.dir}", cluster.brokers[0]
    weir("topic", "create", "scans", "--partitions=1", at)
    assert wire.commit(broker.kafka, "billing", "scans", 0, 0) == 0
    weir("produce", "scans", at, input="done\ndone\nunread")
    # A new leader seals what its log has.
    broker.kill()
    broker.restart()
    cluster.wait_sealed()
    assert wire.commit(broker.kafka, "billing", "scans", 0, 2) == 0
    weir("topic", "trim", "scans", "--before=2", at)
    pause_all(cluster.brokers)
    restores.lose_every_disk_and_restore(cluster)
    weir("resume", at)
    assert read_as_the_group(cluster, 1) == ["unread"]


def repeat_a_commit_whose_answer_is_late(cluster, coordinator_dies):
    request = groups.commit("billing", "scans", [(0, 3, "")])

    def is_in_force():
        leader = cluster.leader().kafka
        with contextlib.suppress(OSError):
            links.enter_context(connect(leader)).sendall(request)
        return groups.committed(leader, "billing", "scans", 0) == 3

    def is_confirmed():
        answer = exchange(cluster.leader().kafka, request)
        return answer and groups.commit_errors("scans", answer) == [0]

    with contextlib.ExitStack() as links:
        wait_until(is_in_force, "the first commit")
        if coordinator_dies:
            former = cluster.leader()
            former.kill()
            former.restart()
        wait_until(is_confirmed, "its repeat")


@pytest.mark.parametrize("by", ["a rewind", "a lower commit", "a repeated commit", "a repeat at the next coordinator"])
def test_a_restore_keeps_a_rewind_that_has_just_been_answered(start_cluster, by):
    def run(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    cluster = start_cluster(shards=1, settings=restores.QUICK | {"seal.interval": "60s"})
    run("topic create scans --partitions 1")
    run("produce scans", input="scan\n" * 10)
    run("group advance billing --topic scans --to 8")
    run("group alter billing --allow-rewind")
    if by == "a rewind":
        run("group rewind billing --to 3")
    elif "repeat" in by:
        cluster.bucket.set_faults(latency_ms={"p50": 1000, "p99": 1000})
        repeat_a_commit_whose_answer_is_late(cluster, coordinator_dies="coordinator" in by)
    else:
        with contextlib.closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing"})) as outsider:
            outsider.commit(offsets=[TopicPartition("scans", 0, 3)], asynchronous=False)
    pause_all(cluster.brokers)  # Or the others would seal as soon as one has died.
    restores.lose_every_disk_and_restore(cluster)
    group = json.loads(run("group describe billing --json"))
    assert group["allows_rewind"] and [it["committed"] for it in group["partitions"]] == [3]


def test_no_rewind_succeeds_while_the_bucket_is_down_however_often_it_is_repeated(start_cluster):
    def run(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    cluster = start_cluster(brokers=1, shards=1, settings=restores.QUICK)
    run("topic create scans --partitions 2")
    for partition, offset in (0, 8), (1, 1):
        run(f"produce scans --partition {partition}", input="scan\n" * 10)
        run(f"group advance billing --topic scans --partition {partition} --to {offset}")
    cluster.bucket.set_faults(down=True)
    wait_until(lambda: not cluster.status()["brokers"][0]["reaches_bucket"], "the outage to be known")
    for _ in range(2):
        assert "a restore may still undo it" in run("group rewind billing --to 3", succeeds=False)
    assert wire.commit(cluster.bootstrap, "billing", "scans", 0, 4) == 7, "a second try for a later offset was confirmed"
    cluster.bucket.set_faults()
    wait_until(lambda: cluster.status()["brokers"][0]["reaches_bucket"], "the bucket")
    run("group rewind billing --to 4")
    run("group rewind billing --to 0s")


@pytest.mark.parametrize("line", ["group rewind billing --topic scans --to 3", "group delete billing", "group delete billing --topic scans"])
def test_a_restore_keeps_what_a_command_has_confirmed_though_its_coordinator_died(start_cluster, line):
    cluster = start_cluster(shards=1, settings=restores.QUICK | {"seal.interval": "1s"})
    cluster.wait_in_sync()
    at = f"--dir={cluster.dir}"
    for topic in "scans", "routes":
        weir("topic", "create", topic, "--partitions=1", at)
        weir("group", "advance", "billing", f"--topic={topic}", "--to=0", at)
    weir("produce", "scans", at, input="scan\n" * 10)
    weir("group", "advance", "billing", "--topic=scans", "--to=8", at)
    weir("produce", "scans", at, input="behind the commit")
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 1000, "p99": 1000})
    expected, coordinator = 3 if "rewind" in line else -1, cluster.leader()
    command = Operator(next(it for it in cluster.brokers if it is not coordinator)).begin(line)
    wait_until(lambda: wire.committed(coordinator.kafka, "billing", "scans", 0) == expected, "it to be in force")
    coordinator.kill()
    code, said = finish(command)
    pause_all([it for it in cluster.brokers if it is not coordinator])
    restores.lose_every_disk_and_restore(cluster)
    kept = wire.committed(cluster.brokers[0].kafka, "billing", "scans", 0)
    assert kept == expected if code == 0 else "a restore may still undo it" in said, said
