"""Behind a slow bucket, producers are slowed and then refused. Nothing is lost or overfilled."""

import contextlib
import threading

import raw_kafka
from cluster import wait_until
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


def test_a_log_full_of_single_records_takes_bounded_memory_and_can_be_read(start_cluster):
    # Without a bound, every batch would stay in memory until it was sealed.
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"seal.size": "2MiB"})
    topic, probed = Topic(cluster, record_size=8), Topic(cluster, "probed")
    topic.write(100)
    idle = max(broker.peak_memory() for broker in cluster.brokers)
    cluster.bucket.set_faults(down=True)

    batch = raw_kafka.batch(raw_kafka.record(b"x"))
    requests = raw_kafka.produce_frame(probed.name, 0, batch) * 500
    taken = 0
    with disks_stay_within_capacity(cluster), raw_kafka.connect(cluster.leader().kafka) as link:
        answers, codes = link.makefile("rb"), [0]
        while not any(codes):
            link.sendall(requests)
            codes = [raw_kafka.produce_error(probed.name, raw_kafka.receive(answers)) for _ in range(500)]
            taken += codes.count(0)
    assert set(codes) <= {0, raw_kafka.NOT_ENOUGH_REPLICAS} and taken > 200_000
    grown = max(broker.peak_memory() for broker in cluster.brokers) - idle
    print(f"{taken} batches; memory grew by {grown / MB:.0f} MB")
    assert grown < 100 * MB
    assert probed.bounds(0) == (0, taken)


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
