"""Behind a slow bucket, producers are slowed and then refused. Nothing is lost or overfilled."""

import contextlib
import os
import random
import statistics
import struct
import threading
import time
from pathlib import Path

import pytest
from kafka import KafkaConsumer, TopicPartition

import raw_kafka
from cluster import wait_until
from kits.elections import no_election_without_a_stall
from kits.settling import settle
from raw_groups import array, ask
from traffic import MB, Topic

CAPACITY = 64 << 20
SMALL_LOG = {"log.capacity": CAPACITY, "seal.interval": "1s"}


@contextlib.contextmanager
def disks_stay_within_capacity(cluster):
    largest, stop = [0], threading.Event()

    def watch():
        while not stop.wait(0.05):
            largest[0] = max(largest[0], *(broker.disk_bytes() for broker in cluster.brokers))

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    yield
    stop.set()
    watcher.join()
    assert CAPACITY / 2 < largest[0] <= CAPACITY


def fullness(cluster):
    return cluster.status()["shards"][0]["fullness"]


def test_a_full_log_refuses_retriably_serves_its_backlog_and_recovers(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic, probed = Topic(cluster, partitions=8), Topic(cluster, "probed")

    # A small batch would still fit in the room that is too little for the producer's.
    large = raw_kafka.batch(raw_kafka.record(bytes(500_000)))

    def is_refused_for_room():
        code = raw_kafka.produce(cluster.leader(), probed.name, 0, large)
        assert code in raw_kafka.RETRIABLE | {0, None}
        return code == raw_kafka.NOT_ENOUGH_REPLICAS

    with disks_stay_within_capacity(cluster), topic.writing(per_second=20_000, at_most=200_000):
        cluster.bucket.set_faults(put_mb_per_s=2)
        wait_until(lambda: fullness(cluster) > 0.7, "the log to fill")
        slowed = topic.count()
        wait_until(lambda: topic.count() > slowed + 1000, "producers to be slowed but not stopped")

        cluster.bucket.set_faults(down=True)
        wait_until(is_refused_for_room, "the log to be full")
        cluster.wait_for_trouble("producers are held back")
        for _ in range(3):
            leader = cluster.leader()
            leader.kill()
            wait_until(is_refused_for_room, "a new leader, whose log is as full")
            leader.restart()
            cluster.wait_in_sync()

        cluster.bucket.set_faults()
        topic.wait_for_progress()
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["records"] >= topic.count()


@pytest.mark.flood
def test_a_log_full_of_single_records_takes_bounded_memory_and_can_be_read(start_cluster):
    # Without a bound, every batch would stay in memory until it was sealed.
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"seal.size": "2MiB"})
    topic, probed = Topic(cluster, record_size=8), Topic(cluster, "probed")
    topic.write(100)
    settle(cluster)
    idle = max(broker.peak_memory() for broker in cluster.brokers)
    cluster.bucket.set_faults(down=True)

    batch = raw_kafka.batch(raw_kafka.record(b"x"))
    requests = raw_kafka.produce_frame(probed.name, 0, batch) * 500
    taken = in_doubt = acknowledged_end = 0

    def code_of(answer):
        nonlocal acknowledged_end
        code, offset = struct.unpack_from(">hq", answer, 18 + len(probed.name))
        if code == 0:
            assert offset >= acknowledged_end, "an acknowledged record's offset was given out again"
            acknowledged_end = offset + 1
        return code

    def write_until_refused():
        """Returns the last 500 codes, with None for each request that got no answer."""
        nonlocal taken
        with contextlib.suppress(ConnectionError), raw_kafka.connect(cluster.leader().kafka) as link, link.makefile("rb") as answers:
            while True:
                link.sendall(requests)
                codes = [(it := raw_kafka.receive(answers)) and code_of(it) for _ in range(500)]
                taken += codes.count(0)
                if set(codes) != {0}:
                    return codes
        return [None] * 500

    with disks_stay_within_capacity(cluster), no_election_without_a_stall(cluster) as blame:
        while others := [it for it in write_until_refused() if it not in (0, raw_kafka.NOT_ENOUGH_REPLICAS)]:
            blame(*others)
            in_doubt += len(others) - others.count(raw_kafka.NOT_LEADER)
    assert taken > 200_000
    grown = max(broker.peak_memory() for broker in cluster.brokers) - idle
    print(f"{taken} batches; memory grew by {grown / MB:.0f} MB")
    assert grown < 100 * MB
    start, end = probed.bounds(0)
    assert start == 0 and taken <= acknowledged_end <= end <= taken + in_doubt


def test_consumers_read_a_backlog_that_no_leader_has_in_memory(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"seal.size": "1MiB"})
    topic = Topic(cluster)
    cluster.bucket.kill()
    topic.write(25_000)
    topic.check()

    # A broker starts, and serves the tail, with the bucket down.
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    topic.write(1000)
    topic.check()
    # It is null until the broker that is asked has heard from the new leader.
    known = lambda: (shard := cluster.status()["shards"][0])["unsealed_bytes"] is not None and shard
    assert wait_until(known, "the unsealed bytes to be known")["unsealed_bytes"] > 26 * MB
    cluster.wait_for_trouble("the bucket is unavailable")

    cluster.bucket.restart()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == 26_000


def test_full_logs_survive_a_lost_disk_and_a_loss_of_power(start_cluster):
    cluster = start_cluster(shards=3, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=12)
    cluster.bucket.set_faults(down=True)

    def is_full(status):
        return all(shard["fullness"] > 0.8 for shard in status["shards"])

    with disks_stay_within_capacity(cluster):
        with topic.writing(per_second=20_000, at_most=80_000, **{"batch.size": 100_000}):
            cluster.wait_for_all(is_full, "every log to fill")
            # Consumers can still commit when producers are refused.
            topic.commit("readers", 70)
            for broker in cluster.brokers:
                broker.kill()
                broker.wipe()
                broker.restart()
                cluster.wait_in_sync()
            for broker in cluster.brokers:
                broker.kill()
            cluster.lose_marks(*cluster.brokers)
            for broker in cluster.brokers:
                broker.restart()
            cluster.wait_in_sync()
            cluster.bucket.set_faults()
    topic.check()
    assert topic.committed("readers") == 70


def lose_a_large_voter_while_a_small_one_is_behind(start_cluster, hide_its_size):
    """Broker 2 has the small log. It is away while the others fill theirs, and is then needed."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic, (*large, small) = Topic(cluster), cluster.brokers
    small.kill()
    small.command.append("--set=log.capacity=24MiB")
    if not hide_its_size:
        small.restart()
        cluster.wait_in_sync()
        topic.write(100)
        cluster.wait_sealed()
        small.kill()
    # No leader has heard from it now.
    for broker in large:
        broker.kill()
    for broker in large:
        broker.restart()
    cluster.bucket.set_faults(down=True)

    with topic.writing(per_second=20_000, at_most=60_000, **{"batch.size": 100_000}):
        wait_until(lambda: fullness(cluster) > 0.8, "the log to fill")
        # The one that is left has to be elected again, by a voter that cannot take its first entry.
        for broker in large:
            broker.kill()
        large[0].restart()
        small.restart()
        cluster.bucket.set_faults()
        topic.wait_for_progress()
    cluster.wait_sealed()
    topic.check()


def test_a_shard_drains_though_its_new_leader_never_heard_from_its_smallest_voter(start_cluster):
    lose_a_large_voter_while_a_small_one_is_behind(start_cluster, hide_its_size=False)


def test_a_shard_drains_though_a_voter_that_it_needs_came_back_too_small_for_it(start_cluster):
    lose_a_large_voter_while_a_small_one_is_behind(start_cluster, hide_its_size=True)


# --- I5, and the guide's "`memory` is a bound": a log that fills while the bucket is down takes bounded memory.
#
# Every unsealed range has a checkpoint, on every replica. A shard of the
# guide's example has 500,000 producers (10 MB a checkpoint) and room for 1,200 ranges. This is the same with a
# tenth of the checkpoint and a third of the ranges.

MIB = 1 << 20
MEMORY = 128 * MIB
# For what the guide says comes on top: here a catalog of one topic, one connection and 15 MB of producers.
ALLOWED = 2 * MEMORY
SETTINGS = {"log.capacity": "512MiB", "memory": MEMORY, "seal.size": "2MiB"}
PARTITIONS = 50


def memory_of(broker):
    lines = Path(f"/proc/{broker.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon"))


def write_once_as_each_van(broker, topic, pairs, partitions=PARTITIONS):
    record = raw_kafka.record(b"a scan")
    with raw_kafka.connect(broker.kafka) as connection, connection.makefile("rb") as answers:
        for van in range(pairs // partitions):
            batch = raw_kafka.sized(raw_kafka.batch(record, sequence=(1 << 20 | van, 0, 0)))
            parts = b"".join(struct.pack(">i", index) + batch for index in range(partitions))
            head = struct.pack(">hhii", -1, -1, 10_000, 1) + raw_kafka.string(topic.name)
            frame = raw_kafka.frame(raw_kafka.PRODUCE, 3, head + struct.pack(">i", partitions) + parts)

            def is_taken(frame=frame):
                connection.sendall(frame)
                return raw_kafka.produce_error(topic.name, raw_kafka.receive(answers)) == 0

            wait_until(is_taken, "room for one more van")


def fill_the_log(cluster, broker, topic):
    """With records that compress to a third, as the guide's do, until producers are about to be slowed."""
    noise = random.Random(0)
    value = b"".join(noise.randbytes(50) + bytes(100) for _ in range(3000))
    frame = raw_kafka.produce_frame(topic.name, 0, raw_kafka.batch(raw_kafka.record(value)))
    with raw_kafka.connect(broker.kafka) as connection, connection.makefile("rb") as answers:
        while cluster.status()["shards"][0]["fullness"] < 0.65:
            for _ in range(50):
                connection.sendall(frame)
                assert raw_kafka.produce_error(topic.name, raw_kafka.receive(answers)) == 0


@pytest.mark.parametrize("pairs", [0, 150_000])
@pytest.mark.flood
def test_a_backlog_takes_bounded_memory_however_many_producers_the_shard_knows(start_cluster, pairs):
    """The case without producers is the control."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=PARTITIONS)
    topic.write(PARTITIONS)
    write_once_as_each_van(broker, topic, pairs)
    calm = memory_of(broker)

    cluster.bucket.kill()
    fill_the_log(cluster, broker, topic)
    behind = memory_of(broker)

    # So a broker that is killed for want of memory is killed again.
    broker.kill()
    broker.restart()
    wait_until(lambda: raw_kafka.probe(broker, topic) == 0, "it to serve again")
    restarted = memory_of(broker)

    taken = f"MiB: {calm // MIB} in calm, {behind // MIB} behind a backlog, {restarted // MIB} after a restart"
    print(taken)
    assert max(behind, restarted) < ALLOWED, f"`memory` is {MEMORY // MIB} MiB, and it took {taken}"


def test_a_backlog_is_read_and_drains_though_few_of_its_checkpoints_were_kept(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS | {"seal.size": "512KiB"})
    vans, topic = Topic(cluster, "vans", partitions=PARTITIONS), Topic(cluster)
    vans.write(PARTITIONS)
    write_once_as_each_van(cluster.leader(), vans, 100_000)
    cluster.wait_sealed()

    cluster.bucket.kill()
    topic.write(40_000, **{"batch.size": 100_000})
    leader = cluster.leader()
    leader.kill()
    leader.restart()
    cluster.wait_in_sync()
    topic.check()

    cluster.bucket.restart()
    cluster.wait_sealed()
    wait_until(lambda: cluster.status()["shards"][0]["fullness"] < 0.02, "the log to be truncated")
    assert cluster.verify()["records"] == PARTITIONS + 100_000 + 40_000
    topic.check()


@pytest.mark.flood
def test_producers_that_come_and_go_take_bounded_memory_however_large_the_log_is(start_cluster):
    settings = SETTINGS | {"log.capacity": "2GiB", "producers.retry_window": "1s"}
    cluster = start_cluster(brokers=1, shards=1, settings=settings)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=500)
    topic.write(500)
    write_once_as_each_van(broker, topic, 900_000, partitions=500)
    taken = memory_of(broker)
    print(f"it takes {taken // MIB} MiB")
    assert taken < ALLOWED, f"`memory` is {MEMORY // MIB} MiB"


# --- A consumer that takes time over its records gets a backlog that lies only in the log.
#
# It also has a busy partition, so its fetches never wait. The range that it asks for is read back, and makes way for
# other readers' ranges before it returns.

BUSY, LAGGING, OTHERS = range(3)
ROUNDS, WATCHED_FOR = 600, 30


@contextlib.contextmanager
def running(*jobs):
    stop = threading.Event()
    threads = [threading.Thread(target=job, args=[stop], daemon=True) for job in jobs]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        stop.set()
        [thread.join() for thread in threads]


def write(link, partition, size):
    answer = ask(link, raw_kafka.produce_frame("scans", partition, raw_kafka.batch(raw_kafka.record(os.urandom(size)))))
    assert raw_kafka.produce_error("scans", answer) == 0


def read(address, offsets):
    """A stock consumer that handles all it has fetched at once. Returns how many records each partition gave."""
    consumer, until = KafkaConsumer(bootstrap_servers=address, max_poll_records=10_000), time.monotonic() + WATCHED_FOR
    consumer.assign([TopicPartition("scans", partition) for partition in offsets])
    for partition, offset in offsets.items():
        consumer.seek(TopicPartition("scans", partition), offset)
    counts = dict.fromkeys(offsets, 0)
    while time.monotonic() < until:
        for partition, records in consumer.poll(1000).items():
            counts[partition.partition] += len(records)
        time.sleep(1.5)  # It handles its records.
    consumer.close()
    return counts


@contextlib.contextmanager
def a_backlog_that_others_read(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "1GiB", "memory": "128MiB"})
    address = cluster.brokers[0].kafka
    Topic(cluster, partitions=3)
    cluster.bucket.set_faults(down=True)
    with raw_kafka.connect(address) as link:
        for _ in range(ROUNDS):
            write(link, LAGGING, 10_000)
            write(link, OTHERS, 500_000)

    def produce(stop):
        with raw_kafka.connect(address) as link:
            while not stop.wait(0.001):
                write(link, BUSY, 100)

    def replay(offset):
        def run(stop, offset=offset):
            with raw_kafka.connect(address) as link:
                while not stop.wait(0.05):
                    wanted = raw_kafka.string("scans") + struct.pack(">iiqi", 1, OTHERS, offset % ROUNDS, 600_000)
                    answer = ask(link, raw_kafka.frame(raw_kafka.FETCH, 4, struct.pack(">iiiibi", -1, 500, 1, 1 << 20, 0, 1) + wanted))
                    offset += len(answer) > 1000

        return run

    with running(produce, *(replay(ROUNDS * it // 8) for it in range(8))):
        time.sleep(1)
        yield address


@pytest.mark.parametrize("busy", [True])
def test_a_slow_consumer_gets_a_backlog_that_is_read_back(start_cluster, busy):
    with a_backlog_that_others_read(start_cluster) as address:
        counts = read(address, ({BUSY: 0} if busy else {}) | {LAGGING: ROUNDS // 3})
    print(f"records from each partition: {counts}")
    assert not busy or counts[BUSY] > 0, "the test itself has not worked"
    assert counts[LAGGING] >= 100, f"it got {counts[LAGGING]} of the backlog's 400 records in {WATCHED_FOR} s"


@pytest.mark.timed
def test_a_fetch_is_not_held_beyond_its_wait_for_a_backlog(start_cluster):
    with a_backlog_that_others_read(start_cluster) as address, raw_kafka.connect(address) as alone, raw_kafka.connect(address) as both:

        def seconds_for(link, offsets):
            wanted = raw_kafka.string("scans") + array([struct.pack(">iqi", *it, 10_000) for it in offsets.items()])
            began = time.monotonic()
            ask(link, raw_kafka.frame(raw_kafka.FETCH, 4, struct.pack(">iiiibi", -1, 10, 1, 1 << 20, 0, 1) + wanted))
            return time.monotonic() - began

        def newest():
            """The offset of a record that is in memory."""
            answer = ask(alone, raw_kafka.produce_frame("scans", BUSY, raw_kafka.batch(raw_kafka.record(b"new"))))
            return {BUSY: struct.unpack_from(">q", answer, 18 + len(raw_kafka.string("scans")))[0]}

        excesses = []
        for _ in range(9):
            time.sleep(0.7)
            excesses.append(seconds_for(both, newest() | {LAGGING: ROUNDS // 3}) - seconds_for(alone, newest()))
    excess = statistics.median(excesses)
    assert excess < 0.03, f"a fetch that would wait 10 ms took {excess * 1000:.0f} ms more with the lagging partition than without"
