"""Partitions change shards under load, by hand and by themselves, and no client can tell."""

import contextlib
import itertools
import json
import random
import struct
import time

import pytest

import raw_kafka
from cluster import http, wait_until, weir
from kits import record_requests as wire
from load import TOPIC, checked_load, leader_epoch, operate, shards_of, verify
from raw_groups import ask
from survivors import replace_disks, revive
from traffic import Topic, value_of


def move(cluster, partition, to, *flags):
    operate(cluster, "move", f"--topic={TOPIC}", f"--partition={partition}", f"--to={to}", *flags)


def test_a_partition_goes_round_the_shards_and_its_leader_epoch_only_rises(start_cluster):
    cluster = start_cluster(brokers=3, shards=3)
    with checked_load(cluster, seconds=10) as bench:
        epochs = [leader_epoch(cluster.brokers[0])]
        while bench.poll() is None or len(epochs) < 5:
            to = (shards_of(cluster)[0] + 1) % 3
            move(cluster, 0, to)
            assert shards_of(cluster)[0] == to
            epochs.append(leader_epoch(cluster.brokers[0]))
            time.sleep(0.5)
    assert all(earlier < later for earlier, later in itertools.pairwise(epochs)), epochs
    verify(cluster)


def test_moves_survive_a_crash_at_any_moment(start_cluster):
    cluster, dice = start_cluster(brokers=3, shards=3), random.Random(7)
    # Slow enough for a crash to land between the steps.
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 60})
    with checked_load(cluster, seconds=25) as bench:
        while bench.poll() is None:
            partition = dice.randrange(12)
            to = (shards_of(cluster)[partition] + dice.randint(1, 2)) % 3
            move(cluster, partition, to, "--no-wait")
            time.sleep(dice.uniform(0, 0.3))
            victim = dice.choice(cluster.brokers)
            victim.kill()
            victim.restart()
            cluster.wait_in_sync()
            cluster.wait_for_all(lambda status: status["caught_up"], "the restart")
            # The restarted broker's copy of the catalog may at first be from before the move.
            has_moved = lambda: all(shards_of(cluster, it)[partition] == to for it in range(3))
            wait_until(has_moved, "every broker to have the partition on its new shard")
            cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    verify(cluster)


def test_with_the_bucket_down_a_move_waits_in_plain_sight_and_can_be_cancelled(start_cluster):
    cluster = start_cluster(brokers=3, shards=3)
    with checked_load(cluster, seconds=6):
        before = shards_of(cluster)
        cluster.bucket.set_faults(down=True)
        for partition in (0, 1):
            move(cluster, partition, (before[partition] + 1) % 3, "--no-wait")
        assert f"partition {TOPIC}/0 moves from shard {before[0]}" in operate(cluster, "status")
        operate(cluster, "move", f"--topic={TOPIC}", "--partition=1", "--cancel")
    # Every record was acknowledged and read meanwhile.
    cluster.bucket.set_faults()
    cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    assert shards_of(cluster) == [(before[0] + 1) % 3, *before[1:]]


def test_a_partition_moves_over_a_slow_bucket(start_cluster):
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB"})
    topic = Topic(cluster, TOPIC, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    (before,) = shards_of(cluster)
    cluster.bucket.set_faults(latency_ms={"p50": 1100, "p99": 1100})
    move(cluster, 0, 1 - before, "--no-wait")
    wait_until(lambda: shards_of(cluster) == [1 - before], "the move", seconds=240)
    cluster.bucket.set_faults()
    topic.write(100)
    topic.check()


@pytest.mark.timed
def test_a_move_over_a_slow_bucket_pauses_its_partition_for_two_seconds_at_most(start_cluster):
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB"})
    topic = Topic(cluster, TOPIC, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    (before,) = shards_of(cluster)
    cluster.bucket.set_faults(latency_ms={"p50": 900, "p99": 900})
    move(cluster, 0, 1 - before, "--no-wait")
    taken_at, has_moved = [], False
    while not has_moved:
        has_moved = shards_of(cluster) == [1 - before]
        wait_until(lambda: any(raw_kafka.probe(it, topic) == 0 for it in cluster.brokers), "a record to be taken")
        taken_at.append(time.monotonic())
        pause = taken_at[-1] - taken_at[-2:][0]
        # The half second is for the probes themselves.
        assert pause < 2.5, f"it paused for {pause:.1f} s"
        assert taken_at[-1] - taken_at[0] < 240, "it never moved"
        time.sleep(0.05)


@pytest.mark.timed
def test_chained_moves_over_a_slow_bucket_pause_no_partition_for_longer(start_cluster):
    cluster = start_cluster(shards=3, settings={"log.capacity": "256MiB"})
    Topic(cluster, TOPIC, partitions=3).write(100)
    cluster.wait_in_sync()
    wanted = [(shard + 1) % 3 for shard in shards_of(cluster)]
    cluster.bucket.set_faults(latency_ms={"p50": 500, "p99": 500})
    for partition, to in enumerate(wanted):
        move(cluster, partition, to, "--no-wait")
    assert "waits for another move" in operate(cluster, "status")
    probe, began = raw_kafka.batch(raw_kafka.record(b"a probe")), time.monotonic()
    taken_at, longest = [began] * 3, 0.0
    while cluster.status()["moves"]:
        for partition in range(3):
            is_taken = any(raw_kafka.produce(it, TOPIC, partition, probe) == 0 for it in cluster.brokers)
            longest = max(longest, time.monotonic() - taken_at[partition])
            if is_taken:
                taken_at[partition] = time.monotonic()
        assert time.monotonic() - began < 240, "they never moved"
        time.sleep(0.05)
    assert shards_of(cluster) == wanted
    # The half second is for the probes themselves.
    assert longest < 2.5, f"one paused for {longest:.1f} s"


def test_partitions_move_by_themselves_until_the_load_is_even_and_then_stay(start_cluster):
    settings = {"balance.after": "3s", "balance.above": "10kB"}
    # One broker leads two of the four shards, and so starts with 1.5 times the mean.
    cluster = start_cluster(brokers=3, shards=4, settings=settings)

    def most_led():
        leaders = [shard["replicas"][0] for shard in cluster.status()["shards"]]
        return max(sum(leaders[on] == it.id for on in shards_of(cluster)) for it in cluster.brokers)

    with checked_load(cluster, seconds=30, partitions=48):
        wait_until(lambda: most_led() <= 1.3 * 16 and not cluster.status()["moves"], "an even load")
        time.sleep(10)
        settled = shards_of(cluster)
    assert shards_of(cluster) == settled


def test_a_partition_that_was_being_moved_takes_records_while_the_bucket_is_down(start_cluster):
    """While the bucket is down, a partition takes records until its log is full (P8)."""
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB"})
    topic, probed = Topic(cluster, partitions=1), Topic(cluster, "probed", partitions=1)
    topic.write(100)
    # A slow bucket only widens the moment. It is the last PUT of every move.
    cluster.bucket.set_faults(latency_ms={"p50": 400, "p99": 401})
    move = ["move", f"--dir={cluster.dir}", f"--topic={topic.name}", "--partition=0"]
    for shard in (0, 1):
        if not cluster.status()["moves"]:
            weir(*move, f"--to={shard}", "--no-wait")
            time.sleep(0.2)
    deadline = time.monotonic() + 60
    while not any(it["handed_over"] for it in cluster.status()["moves"]):
        assert time.monotonic() < deadline, "the hand-over was never seen"
    cluster.bucket.kill()

    def codes(of):
        return [raw_kafka.probe(broker, of) for broker in cluster.brokers]

    wait_until(lambda: 0 in codes(probed), "another partition to take a record")
    deadline = time.monotonic() + 45
    while 0 not in (last := codes(topic)) and time.monotonic() < deadline:
        time.sleep(0.5)
    print(weir("status", f"--dir={cluster.dir}"))
    assert 0 in last, f"for 45 s, with every broker up and the logs empty, it was refused: {last}"

    cluster.bucket.restart()
    cluster.wait_for_all(lambda status: not status["moves"], "the move to end")


@pytest.mark.parametrize("producers", [64, 65])
def test_the_balancer_leaves_a_partition_alone_whose_move_an_outage_could_catch(start_cluster, producers):
    cluster = start_cluster(brokers=3, shards=3, settings={"balance.after": "2s", "balance.above": "100kB"})
    Topic(cluster, TOPIC, partitions=12)
    before = shards_of(cluster)
    hot = [partition for partition, shard in enumerate(before) if shard == 0]

    def write(partition, batch):
        wait_until(lambda: any(raw_kafka.produce(it, TOPIC, partition, batch) == 0 for it in cluster.brokers), "a write")

    for partition, id in itertools.product(hot, range(producers)):
        write(partition, raw_kafka.batch(raw_kafka.record(b""), sequence=(id, 0, 0)))
    may_move, began = producers <= 64, time.monotonic()
    while shards_of(cluster) == before and time.monotonic() - began < (120 if may_move else 20):
        for partition in hot:
            write(partition, raw_kafka.batch(raw_kafka.record(bytes(100_000))))
        time.sleep(0.1)
    assert (shards_of(cluster) != before) == may_move


# --- Any partition can be moved.


@pytest.mark.parametrize("capacity", ["512MiB", "64MiB"])
def test_a_partition_with_many_producers_can_be_moved(start_cluster, capacity):
    cluster = start_cluster(brokers=1, shards=2, settings={"log.capacity": capacity})
    Topic(cluster, partitions=1)
    with raw_kafka.connect(cluster.brokers[0].kafka) as link:
        for id in range(8200):
            batch = raw_kafka.batch(raw_kafka.record(b"a scan"), sequence=(id, 0, 0))
            assert raw_kafka.produce_error("scans", ask(link, raw_kafka.produce_frame("scans", 0, batch))) == 0
    for shard in [0, 1]:
        weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")


@pytest.mark.parametrize("vans", [46_000, 400_000])
def test_a_partition_takes_the_whole_fleet_along_and_knows_its_retries(start_cluster, vans):
    cluster = start_cluster(brokers=1, shards=2, settings={"log.capacity": "2GiB"})
    wire.create_topic(cluster.bootstrap, "scans")
    connection, record = wire.Connection(cluster.bootstrap), wire.record(b"a scan")

    def batch(van):
        return wire.batch(record, sequence=(van, 0, 0))

    wait_until(lambda: connection.produce("scans", 0, batch(0)).error == 0, "the first batch to be stored")
    for first in range(0, vans, 500):
        connection.send_produce([("scans", 0, batch(van)) for van in range(first, first + 500)])
        connection.receive_produce()
    assert connection.fetch("scans", 0, 0).end == vans
    for shard in [0, 1]:
        weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")
    for van in [0, vans // 2, vans - 1]:
        wait_until(lambda van=van: connection.produce("scans", 0, batch(van)).error == 0, "the retry to be answered")
    assert connection.fetch("scans", 0, 0).end == vans, "a retry is stored twice"


def test_a_move_whose_producers_the_target_cannot_hold_is_refused_with_the_reason(start_cluster):
    cluster = start_cluster(brokers=1, shards=2, settings={"tuning.max_producers": 4000})
    wire.create_topic(cluster.bootstrap, "scans", partitions=2)
    connection, record = wire.Connection(cluster.bootstrap), wire.record(b"a scan")

    def move(partition, to, **options):
        return weir("move", "--topic=scans", f"--partition={partition}", f"--to={to}", f"--dir={cluster.dir}", **options)

    for partition in [0, 1]:
        move(partition, to=partition)
        wait_until(lambda p=partition: connection.produce("scans", p, wire.batch(record)).error == 0, "a first batch")
        for first in range(0, 2800, 100):
            vans = range(first, first + 100)
            connection.send_produce([("scans", partition, wire.batch(record, sequence=(van, 0, 0))) for van in vans])
            connection.receive_produce()
    reason = "partition scans/0 cannot move: it has 2800 producers, and the table of shard 1 has room for 1200"
    time.sleep(3)  # Leaders report their tables once a second.
    wait_until(lambda: reason in move(0, to=1, succeeds=False), "the move to be refused")


# --- P3: "After a disaster, a retry of a batch that was kept gets its offset." Also if its partition had just moved.


@pytest.mark.parametrize("partition", ["moved"])
def test_a_sealed_batch_that_is_retried_after_a_restore_is_stored_once(start_cluster, partition):
    cluster = start_cluster(shards=2, settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    batches = [raw_kafka.batch(raw_kafka.record(value_of(n, 1000)), sequence=(7, 0, n)) for n in range(2)]

    def send(batch):
        """As a client does: until it is acknowledged."""
        brokers = cluster.brokers
        wait_until(lambda: any(raw_kafka.produce(it, topic.name, 0, batch) == 0 for it in brokers), "an answer")

    # The producer never hears the answer to its second batch.
    for batch in batches:
        send(batch)
    if partition == "moved":
        leader = topic.admin().list_topics(topic.name, timeout=30).topics[topic.name].partitions[0].leader
        other = next(shard["id"] for shard in cluster.status()["shards"] if shard["leader"] != leader)
        weir("move", f"--dir={cluster.dir}", f"--topic={topic.name}", "--partition=0", f"--to={other}")
        cluster.wait_for_all(lambda status: not status["moves"], "the move to end")
    cluster.wait_sealed()

    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)

    send(batches[1])
    assert topic.read(seconds=30) == {0: {0: 0, 1: 1}}, "the retry was stored again"


def offset_of(cluster, topic, batch):
    """Retries at every broker until one acknowledges the batch."""

    def acknowledgement():
        for broker in cluster.brokers:
            with contextlib.suppress(OSError):
                if answer := raw_kafka.exchange(broker.kafka, raw_kafka.produce_frame(topic.name, 0, batch)):
                    error, offset = struct.unpack_from(">hq", answer, 16 + len(raw_kafka.string(topic.name)))
                    if error == 0:
                        return [offset]

    return wait_until(acknowledgement, "an acknowledgement", seconds=60)[0]


def test_a_retry_is_stored_once_if_its_partitions_new_shard_is_revived_during_the_move(start_cluster):
    settings = {"log.capacity": "96MiB", "seal.interval": "5s", "balance.partitions": "false"}
    cluster = start_cluster(brokers=6, shards=2, settings=settings)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    target, source = sorted(status["shards"], key=lambda shard: len(voters & set(shard["replicas"])))
    lost = sorted(set(target["replicas"]) - set(source["replicas"]), key=lambda id: id in voters)[:2]
    assert len(lost) == 2 and len(voters - set(lost)) >= 2, status
    asked, topic = next(it for it in cluster.brokers if it.id not in lost), Topic(cluster, partitions=1)
    move = ["move", f"--topic={topic.name}", "--partition=0", f"--admin={asked.admin}"]

    def shard():
        with contextlib.suppress(OSError):
            return json.loads(http(f"{asked.admin}/v1/topics/{topic.name}/shards"))[0]

    wait_until(lambda: shard() is not None, "that broker to know the topic")
    if shard() != source["id"]:
        weir(*move, f"--to={source['id']}")
    batches = [raw_kafka.batch(raw_kafka.record(b"scan %d" % n), sequence=(7, 0, n)) for n in range(2)]
    assert [offset_of(cluster, topic, batch) for batch in batches] == [0, 1]

    # The move is under way when its target loses two disks.
    cluster.bucket.set_faults(down=True)
    weir(*move, f"--to={target['id']}", "--no-wait")
    replace_disks(*(cluster.brokers[id] for id in lost))
    cluster.bucket.set_faults()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: shard() == target["id"], "the hand-over", seconds=20)
    wait_until(lambda: f"revive --shard {target['id']}" in str(asked.status()["troubles"]), "the advice")
    revive(asked, f"--shard={target['id']}")
    assert offset_of(cluster, topic, batches[1]) == 1, "the retry was stored again"
