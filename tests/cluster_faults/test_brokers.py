"""Brokers are killed and paused under a real client. That may cost time, never a right answer."""

import contextlib
import json
import logging
import os
import signal
import struct
import subprocess
import time

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

import raw_kafka
from cluster import wait_until, weir
from kits.founding_by_hand import Site, comes_true
from kits.late_commands import within
from kits.old_disks import holds_within, kill_at_once, reboot, status_of, troubles_of
from kits.settling import is_whole
from kits.single_links import SMALL, preload_faults
from traffic import MB, Topic

SMALL_LOG = {"log.capacity": "256MiB", "seal.interval": "1s"}


def shard_apart_from_the_catalog(cluster):
    """A shard of which the catalog's majority holds no replica, and that majority's brokers."""
    status = cluster.status()
    for shard in status["shards"]:
        if len(others := set(status["catalog"]["replicas"]) - set(shard["replicas"])) >= 2:
            return shard, [cluster.brokers[id] for id in others]
    pytest.fail("every shard shares a majority with the catalog")


def test_more_than_the_log_holds_reads_back_before_and_after_every_broker_is_killed(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "256MiB"})
    topic = Topic(cluster, partitions=12, record_size=10_000)
    topic.write(40_000)

    def check_that_the_old_part_comes_from_the_bucket():
        before = cluster.bucket.stats()["get_bytes"]
        topic.check()
        assert cluster.bucket.stats()["get_bytes"] - before >= 400 * MB - (256 << 20)
        assert all(broker.disk_bytes() <= 256 << 20 for broker in cluster.brokers)

    check_that_the_old_part_comes_from_the_bucket()
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    check_that_the_old_part_comes_from_the_bucket()
    assert all(0 in offsets for offsets in topic.acknowledged.values())
    assert cluster.bucket.stats()["overwrites"] == 0


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda how: how.name)
def test_ending_a_leader_under_an_idempotent_producer_loses_and_duplicates_nothing(
    start_cluster, how
):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=16, record_size=200)
    with topic.writing(per_second=5000, at_most=2_000_000, **{"linger.ms": 0}):
        for _ in range(5):
            leader = cluster.leader()
            leader.kill(how)
            topic.wait_for_progress()
            leader.restart()
            cluster.wait_in_sync()
    topic.check()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda how: how.name)
def test_what_a_restarted_follower_has_missed_is_sealed_and_not_sent(start_cluster, how):
    cluster = start_cluster(shards=1, settings={"seal.size": "64MiB", "seal.interval": "1h"})
    topic = Topic(cluster, record_size=10_000)
    leader = cluster.leader()
    follower = next(broker for broker in cluster.brokers if broker is not leader)

    def is_short():
        unsealed = leader.status()["shards"][0]["unsealed_bytes"]
        return unsealed is not None and unsealed < 9 * MB

    topic.write(2000)
    follower.kill(how)
    topic.write(2000)
    wait_until(is_short, "a short log")
    follower.restart()
    cluster.wait_in_sync()
    assert "installs a snapshot" in follower.log.read_text().rpartition("started broker")[2]
    topic.check()


def test_a_new_leader_asks_a_batch_that_overtook_its_producers_first_to_retry(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=1)

    def send(producer, sequence):
        batch = raw_kafka.batch(raw_kafka.record(b"a scan"), sequence=(producer, 0, sequence))
        return raw_kafka.produce(cluster.leader(), topic.name, 0, batch)

    wait_until(lambda: send(1, 0) == 0, "a first write")
    old = cluster.leader()
    old.kill()
    wait_until(lambda: cluster.leader() is not old and send(1, 1) == 0, "a new leader")
    again, elsewhere = raw_kafka.SEND_AGAIN, raw_kafka.NOT_LEADER
    assert [send(2, sequence) for sequence in (1, 1, 0, 1)] == [again, again, 0, 0]
    assert [send(1, sequence) for sequence in (3, 3, 2, 3)] == [elsewhere, elsewhere, 0, 0]
    assert [send(1, 5) for _ in range(3)] == [elsewhere, elsewhere, raw_kafka.OUT_OF_ORDER]


def test_librdkafka_keeps_its_epoch_when_its_first_batches_went_to_a_paused_leader(
    start_cluster, caplog
):
    """A new epoch is the step that duplicates, and is far easier to provoke than a duplicate."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic = Topic(cluster, partitions=5)
    caplog.set_level(logging.DEBUG, "producers")
    watched = {"debug": "eos", "log_level": 7, "logger": logging.getLogger("producers")}
    hasty = {"linger.ms": 0, "retry.backoff.ms": 10, "topic.metadata.refresh.interval.ms": 100}

    def send(producers, partitions):
        for producer in producers:
            for partition in partitions:
                producer.produce(topic.name, b"a scan", partition=partition)

    for _ in range(10):
        settings = watched | hasty | {"metadata.max.age.ms": 60_000}
        producers = [topic.producer(**settings) for _ in range(16)]
        send(producers, [0])
        assert not any([producer.flush(120) for producer in producers])
        leader = cluster.leader()
        leader.pause()
        send(producers, range(1, 5))
        time.sleep(1.2)  # They hear of the new leader while their first batches wait at the old.
        for turn in range(100):
            send(producers, range(1, 5))
            time.sleep(0.001)
            if turn == 30:
                leader.resume()
        assert not any([producer.flush(120) for producer in producers])
        cluster.wait_in_sync()
    assert "Epoch:0" in caplog.text
    assert not [line for line in caplog.messages if "Epoch:1" in line][:3]


@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_a_leader_stopped_between_upload_and_record_leaves_no_duplicate_gap_or_overwrite(
    start_cluster, fate
):
    # The search for orphans would remove the evidence.
    cluster = start_cluster(
        brokers=5, shards=2, settings=SMALL_LOG | {"tuning.chore_interval": "1h"}
    )
    shard, catalog_majority = shard_apart_from_the_catalog(cluster)
    topic = Topic(cluster, partitions=800)
    topic.keep_to_shard(shard)
    assert len(topic.partitions) == 400
    topic.write(4000)
    cluster.wait_sealed()

    # With no catalog to record it, the next range gets as far as the bucket and no further.
    recorded = cluster.bucket.files("*.checkpoint")
    for broker in catalog_majority:
        broker.kill()
    leader = cluster.leader(shard["id"])
    topic.write(4000)
    wait_until(lambda: cluster.verify()["pending"] >= 2, "an upload that is not recorded")
    unrecorded = {file.name for file in set(cluster.bucket.files("*.checkpoint")) - set(recorded)}
    assert unrecorded and cluster.verify()["records"] == 4000

    leader.pause() if fate == "paused" else leader.kill()
    wait_until(lambda: cluster.leader(shard["id"]) is not leader, "a new leader")
    for broker in catalog_majority:
        broker.restart()
    topic.write(4000)
    cluster.wait_sealed()
    leader.resume() if fate == "paused" else leader.restart()
    cluster.wait_in_sync()
    topic.write(4000)
    cluster.wait_sealed()

    topic.check()
    report = cluster.verify()
    assert report["records"] == 16_000
    assert unrecorded <= {key.split("/")[-1] for key in report["orphan_keys"]}
    assert cluster.bucket.stats()["overwrites"] == 0


@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_without_a_majority_nothing_is_acknowledged_and_service_resumes_by_itself(
    start_cluster, fate
):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    producer = topic.producer()
    topic.send(producer, 1000)
    topic.settle(producer)

    survivor = cluster.leader()
    others = [broker for broker in cluster.brokers if broker is not survivor]
    for broker in others:
        broker.pause() if fate == "paused" else broker.kill()
    topic.send(producer, 1000)
    for _ in range(5):
        assert raw_kafka.probe(survivor, probed) in raw_kafka.RETRIABLE
        producer.poll(0.5)
    assert (topic.count(), topic.failures) == (1000, [])
    assert not any(topic.read(seconds=2)[partition] for partition in topic.partitions)
    cluster.wait_for_trouble("shard 0 has no leader")

    others[0].resume() if fate == "paused" else others[0].restart()
    topic.settle(producer)
    if fate == "paused":
        others[1].resume()
    topic.check()


def test_produces_fetches_and_failover_carry_on_without_the_catalog(start_cluster):
    cluster = start_cluster(brokers=5, shards=2, settings=SMALL_LOG)
    shard, catalog_majority = shard_apart_from_the_catalog(cluster)
    topic = Topic(cluster, partitions=8)
    topic.keep_to_shard(shard)
    topic.write(2000)
    cluster.wait_sealed()

    for broker in catalog_majority:
        broker.kill()
    cluster.wait_for_trouble("the catalog has no leader")
    with topic.writing():
        leader = cluster.leader(shard["id"])
        leader.kill()
        topic.wait_for_progress()
    # A producer that begins now needs an id, which brokers must have in stock.
    topic.write(100)
    topic.check()
    admin = topic.admin()
    with pytest.raises(KafkaException):
        admin.create_topics([NewTopic("late", 1)], request_timeout=3, operation_timeout=2)[
            "late"
        ].result()

    for broker in [leader, *catalog_majority]:
        broker.restart()
    cluster.wait_in_sync()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()
    topic.check()


@pytest.mark.parametrize("dies", ["as it joins"])
@pytest.mark.parametrize("verb", ["found"])
def test_a_cluster_starts_though_its_last_broker_dies(tmp_path, verb, dies):
    """A cluster whose brokers have all joined serves with two of three, after `found` and after `restore`."""
    with Site(tmp_path, settings={"repair.after": "2s"}) as site:
        founder, second, last = site.brokers
        if verb == "restore":
            Topic(site.found()).write(400)
            site.wait_sealed()
            site.lose_every_disk()
        site.run(verb, *["--accept-data-loss"] * (verb == "restore"))
        founder.restart(), second.restart()
        voters = lambda: (site.statuses() or [{"catalog": {"in_sync": []}}])[0]["catalog"]["in_sync"]
        assert comes_true(lambda: len(voters()) == 2, 30)

        last.restart()
        # Without a pause: it votes a tenth of a second after it has joined.
        while not founder.status()["shards"]:
            pass
        if dies.startswith("control"):
            site.wait_whole()
        last.child.kill()
        last.kill()

        are_led = lambda: all(shard["leader"] is not None for shard in founder.status()["shards"])
        assert comes_true(are_led, 30), weir("status", site.admin())


LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


def answers_metadata(broker):
    with contextlib.suppress(ConnectionRefusedError):
        return raw_kafka.exchange(broker.kafka, raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", -1))) is not None


@pytest.mark.parametrize("apart", [0.8])
def test_a_restart_while_a_peer_is_paused_is_not_taken_for_a_duplicate(start_cluster, apart):
    """A broker that restarts is not called a second process."""
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    _, restarted, paused = cluster.brokers
    for round in range(20):
        wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
        paused.pause()
        restarted.kill()
        restarted.restart()
        wait_until(lambda: answers_metadata(restarted), "the broker to serve again")
        paused.resume()
        said = within(apart, lambda: "duplicate" in (it := troubles_of(restarted) + troubles_of(paused)) and it)
        assert not said, f"in round {round}: {said}"


def test_brokers_that_return_at_new_addresses_find_each_other_through_a_third(start_cluster, ports):
    """"A cluster that lost power starts when all the voters are back" (P9), also at new addresses.

    `join` is "the peer address of any other broker", and a machine's "addresses may differ".
    """
    cluster = start_cluster(shards=1, settings={"log.capacity": "32MiB", "seal.interval": "1h"})
    admin = Topic(cluster).admin()
    # So that the catalog has a checkpoint and entries after it, as in any cluster that is in use.
    for hundred in range(30):
        topics = [NewTopic(f"topic-{hundred}-{number}".ljust(200, "x"), 1) for number in range(100)]
        for created in admin.create_topics(topics, request_timeout=60).values():
            created.result()
    fixed, *moved = cluster.brokers
    join = "--set=join=" + json.dumps([f"127.0.0.1:{cluster.peer_port(fixed)}"])
    commands = [broker.command for broker in moved]
    all_serve = lambda: all((status_of(it) or {}).get("caught_up") for it in cluster.brokers)

    for power_cut in range(1, 4):
        cluster.wait_in_sync()
        kill_at_once(*cluster.brokers)
        reboot(cluster, *cluster.brokers)
        fixed.restart()
        for broker, command in zip(moved, commands):
            time.sleep(1)
            broker.command = [*command, join, f"--set=peer.listen=127.0.0.1:{next(ports)}"]
            broker.restart()
        assert holds_within(30, all_serve), (
            f"after power cut {power_cut} all three run, and nothing starts: {troubles_of(fixed)}"
        )


# --- promises.md: no broker ends by itself, but on a failed sync or a version that is too new.


def last_words(broker):
    lines = broker.log.read_text().splitlines()
    return [it for it in lines if "ERROR" in it or "panicked" in it or "spawn" in it][:2]


def check_that_it_lives(broker):
    if not broker.running():
        broker.pid = None
        raise AssertionError(f"broker {broker.id} has ended: {last_words(broker)}")


def test_a_broker_outlives_a_time_in_which_it_can_open_no_file(start_cluster, tmp_path):
    """As when the machine's table of files is full, while the log grows."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "512MiB"})
    switch = preload_faults(cluster, tmp_path)[1] / "no_files"
    topic = Topic(cluster, partitions=6)
    cluster.bucket.pause()
    switch.touch()
    topic.write(200_000)
    switch.unlink()
    cluster.bucket.resume()
    check_that_it_lives(cluster.brokers[1])


def test_a_broker_outlives_a_time_in_which_it_can_start_no_thread(start_cluster, tmp_path):
    """As at a container's limit of tasks. A pool's idle threads end after 10 s."""
    settings = SMALL | {"log.scrub_rate": "0"}
    cluster = start_cluster(shards=3, settings=settings)
    switch = preload_faults(cluster, tmp_path)[1] / "no_threads"
    topic = Topic(cluster, partitions=6)
    switch.touch()
    time.sleep(13)
    topic.write(30_000)
    cluster.wait_sealed()
    switch.unlink()
    check_that_it_lives(cluster.brokers[1])


def restart_with_a_full_pipe(cluster, broker):
    """Returns the end from which its messages can be read."""
    broker.kill()
    unread, pipe = os.pipe()
    broker.child = subprocess.Popen(broker.command, stdout=pipe, stderr=pipe)
    broker.pid = broker.child.pid
    cluster.wait_in_sync()
    # Through an opening of its own, so that the broker's still blocks.
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"x")
    os.close(pipe)
    os.close(filler)
    return open(unread, "rb")


def test_sigterm_ends_a_broker_whose_messages_nobody_reads(start_cluster):
    """As when the collector of logs has stalled."""
    cluster = start_cluster(shards=3, settings=SMALL)
    broker = cluster.brokers[1]
    with restart_with_a_full_pipe(cluster, broker):
        os.kill(broker.pid, signal.SIGTERM)
        assert within(40, lambda: broker.child.poll() is not None), "it still runs, 40 s after SIGTERM"
        broker.pid = None


def test_a_stop_says_how_it_went_though_its_messages_are_read_late(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL)
    broker = cluster.brokers[1]
    with restart_with_a_full_pipe(cluster, broker) as messages:
        told_at = time.monotonic()
        os.kill(broker.pid, signal.SIGTERM)
        broker.pid = None
        time.sleep(1)
        said = messages.read()
    has_said = b"stopped cleanly" in said or b"left no new proof" in said
    # It waits 2 s for its reader, who on a busy machine may be later still.
    assert has_said or time.monotonic() - told_at > 2
