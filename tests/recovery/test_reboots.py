"""A broker that was stopped cleanly needs only a majority, and no copy of its disk can use that (P9)."""

import os
import shutil
import signal
import threading
import time

import pytest
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient

import raw_kafka
from cluster import wait_until
from kits.file_systems import LOGS_ALONE, FaultyDisks, last_words, takes_a_record
from kits.file_systems import troubles_of as troubles_listed_by
from kits.old_disks import first_acknowledgement, image_of, kill_at_once, put_back, reboot, troubles_of
from kits.settling import is_whole, restart_with
from kits.single_links import preload_faults
from relay import Tap
from test_replaced_disks import LARGE_LOGS_ALONE, assert_waits, roll_back
from traffic import Topic


def reboot_cleanly(cluster, broker):
    broker.kill(signal.SIGTERM)
    cluster.lose_marks(broker)


def proofs(cluster):
    return [file for file in cluster.bucket.files("*") if "stops" in str(file)]


def test_a_clean_reboot_needs_only_a_majority_also_on_another_machine(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    _, rebooted, missing = cluster.brokers
    missing.kill()
    for boot in range(4):
        topic.write(200)
        reboot_cleanly(cluster, rebooted)
        moved = rebooted.data_dir.rename(tmp_path / f"machine-{boot}")
        rebooted.data_dir, rebooted.command = moved, [*rebooted.command, f"--set=data_dir={moved}"]
        rebooted.restart()
    topic.write(200)
    topic.check()
    assert 0 < len(proofs(cluster)) <= 4
    verified = cluster.verify()
    assert not verified["problems"] and not verified["orphan_keys"]


def test_a_stop_leaves_its_proof_though_the_deletion_of_older_ones_hangs(start_cluster):
    cluster, is_over = start_cluster(shards=1, settings=LOGS_ALONE), threading.Event()
    broker = cluster.brokers[0]
    with Tap(cluster.bucket.url, before=lambda _, line: line.startswith(("POST", "DELETE")) and is_over.wait(60)) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        for stops in range(1, 4):
            broker.kill(signal.SIGTERM)
            assert sum("stopped" in it.name for it in proofs(cluster)) == stops
            broker.restart()
            wait_until(lambda stops=stops: sum("taken" in it.name for it in proofs(cluster)) == stops, "its claim")
            cluster.wait_in_sync()
        is_over.set()


def test_a_start_rejoins_though_the_bucket_answers_no_put(start_cluster):
    cluster, may_put = start_cluster(shards=1, settings=LOGS_ALONE), threading.Event()
    broker = cluster.brokers[0]
    may_put.set()
    with Tap(cluster.bucket.url, before=lambda _, line: line.startswith("PUT") and not may_put.wait(120)) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        broker.kill(signal.SIGTERM)
        may_put.clear()
        broker.restart()
        wait_until(lambda: is_whole(broker), "it to rejoin", seconds=60)
        may_put.set()


def test_a_start_keeps_its_proof_for_as_long_as_a_slow_bucket_answers(start_cluster, tmp_path):
    """A rejoin would give the proof up, and then wait for the voter whose disk has stalled."""
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    switches = preload_faults(cluster, tmp_path)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    leader = cluster.leader()
    restarted, stalled = (it for it in cluster.brokers if it is not leader)
    restarted.kill(signal.SIGTERM)
    cluster.bucket.set_faults(latency_ms={"p50": 1000, "p99": 1000})
    time.sleep(8)  # A stalled voter answers a rejoin's first round only if it has nothing to write.
    (switches[stalled.id] / "writes_hang").touch()
    restarted.restart()
    wait_until(lambda: any("taken" in it.name for it in proofs(cluster)), "its claim")
    assert takes_a_record([leader, restarted], topic.name, 60), troubles_of(leader)


def test_a_broker_that_ends_while_it_claims_its_proof_needs_only_a_majority(start_cluster):
    cluster, has_claimed = start_cluster(shards=1, settings=LOGS_ALONE), threading.Event()
    well, restarted, missing = cluster.brokers

    def end_it(_, line):
        if line.startswith("PUT") and "-taken" in line and not has_claimed.is_set():
            restarted.kill()
            has_claimed.set()

    with Tap(cluster.bucket.url, after=end_it) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        topic = Topic(cluster, partitions=1)
        topic.write(1)
        missing.kill()
        restarted.kill(signal.SIGTERM)
        restarted.restart()
        wait_until(has_claimed.is_set, "its claim")
        restarted.restart()
        assert takes_a_record([well, restarted], topic.name, 20), troubles_of(well)


NOT_CLAIMED_AGAIN = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="it waits for the missing broker"),
    reason="a broker that is stopping does not repeat a claim",
)


@pytest.mark.parametrize("answer", ["slow", pytest.param("lost", marks=NOT_CLAIMED_AGAIN)])
def test_a_broker_that_is_rebooted_cleanly_while_it_claims_its_proof_needs_only_a_majority(start_cluster, answer):
    cluster, has_claimed = start_cluster(shards=1, settings=LOGS_ALONE), threading.Event()
    well, rebooted, missing = cluster.brokers

    def stop_it(_, line):
        if line.startswith("PUT") and "-taken" in line and not has_claimed.is_set():
            os.kill(rebooted.pid, signal.SIGTERM)
            has_claimed.set()
            time.sleep(1)  # The bucket is slow to answer.
            return answer == "lost"

    with Tap(cluster.bucket.url) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        topic = Topic(cluster, partitions=1)
        topic.write(1)
        missing.kill()
        rebooted.kill(signal.SIGTERM)
        reboot(cluster, rebooted)
        tap.after = stop_it
        rebooted.restart()
        wait_until(has_claimed.is_set, "its claim")
        rebooted.child.wait(120)
        reboot(cluster, rebooted)
        rebooted.restart()
        assert takes_a_record([well, rebooted], topic.name, 30), f"it waits for the missing broker: {troubles_of(well)}"


def test_a_clean_reboot_waits_for_the_bucket_and_then_goes_on(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(200)
    _, rebooted, missing = cluster.brokers
    missing.kill()
    reboot_cleanly(cluster, rebooted)
    cluster.bucket.set_faults(down=True)
    rebooted.restart()
    cluster.wait_for_trouble("broker 1: clean stop: .*cannot be claimed")
    assert_waits(cluster, probed)
    # Nor does stopping it meanwhile cost it the proof.
    reboot_cleanly(cluster, rebooted)
    assert "the next start can still claim" in rebooted.log.read_text()
    rebooted.restart()
    cluster.bucket.set_faults()
    topic.write(200)
    topic.check()


@pytest.mark.parametrize("bucket", ["down", "silent"])
def test_a_stop_without_the_bucket_ends_and_keeps_the_mark(start_cluster, bucket):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    _, stopped, missing = cluster.brokers
    missing.kill()
    topic.write(200)
    cluster.bucket.set_faults(down=True) if bucket == "down" else cluster.bucket.pause()
    stopped.kill(signal.SIGTERM)
    stopped.restart()
    topic.write(200)
    topic.check()


@pytest.mark.parametrize("start", ["claims", "has its mark", "has no bucket"])
def test_a_copy_of_a_stopped_disk_is_old_once_the_original_has_run(start_cluster, tmp_path, start):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    witness, copied, laggard = cluster.brokers
    copied.kill(signal.SIGTERM)
    copy = shutil.copytree(copied.data_dir, tmp_path / "copy")
    if start == "claims":
        cluster.lose_marks(copied)
        laggard.kill()
    else:
        cluster.bucket.set_faults(down=True)
    if start == "has its mark":
        # If the mark let it in now, nothing would tell the laggard or the bucket.
        laggard.kill()
        copied.restart()
        cluster.wait_for_trouble("broker 1: clean stop: .*cannot be claimed")
        assert_waits(cluster, probed)
        laggard.restart()
    else:
        copied.restart()
    if start != "claims":
        wait_until(cluster.statuses, "the brokers to start")
        cluster.wait_in_sync()
        laggard.kill()
    topic.write(1000)

    witness.kill()
    copied.kill()
    cluster.bucket.set_faults()
    roll_back(copied, copy)
    cluster.lose_marks(copied)
    copied.restart()
    laggard.restart()
    wait_until(cluster.statuses, "the brokers to start")
    assert_waits(cluster, probed)
    witness.restart()
    topic.write(1000)
    topic.check()


def test_disks_that_return_to_their_earlier_machines_are_not_taken_for_damaged(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(200)
    moved = cluster.brokers[1:]

    def move(*flags):
        for broker in moved:
            broker.kill()
        for broker in moved:
            broker.command = [*broker.command, *flags]
            broker.restart()
        topic.write(200)
        wait_until(cluster.statuses, "the brokers to start")
        cluster.wait_in_sync()

    (elsewhere := cluster.dir / "other-marks").mkdir()
    move(f"--set=log.mark_dir={elsewhere}")
    topic.write(200)
    move(f"--set=log.mark_dir={cluster.marks}")
    topic.check()


@pytest.mark.parametrize("brokers", [3, 7])
def test_a_cluster_that_was_stopped_cleanly_starts_without_one_of_its_brokers(start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, shards=3, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(200)
    cluster.wait_in_sync()
    for broker in cluster.brokers:
        reboot_cleanly(cluster, broker)
    for broker in cluster.brokers[1:]:
        broker.restart()
    topic.write(200)
    topic.check()


def test_a_broker_that_cannot_reach_the_catalog_calls_no_topic_unknown(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    Topic(cluster).write(100)
    gone, rebooted, absent = cluster.brokers
    absent.kill()
    missed = Topic(cluster, "missed")
    gone.kill()
    rebooted.kill()
    cluster.lose_marks(rebooted)
    rebooted.restart()
    absent.restart()
    assert wait_until(lambda: raw_kafka.probe(absent, missed), "it to serve") in raw_kafka.RETRIABLE
    assert raw_kafka.list_offsets_error(absent, missed.name, 0) == raw_kafka.NOT_LEADER
    client = AdminClient(missed.client_settings(**{"bootstrap.servers": absent.kafka}))
    assert client.list_topics(missed.name, timeout=60).topics[missed.name].error.code() == KafkaError.LEADER_NOT_AVAILABLE


def make_idle(cluster):
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    assert cluster.leader().id == cluster.status()["catalog"]["leader"] == 0
    # An idle log writes once more after a second.
    time.sleep(4)
    return topic


def check_that_a_majority_is_enough(cluster, topic):
    _, missing, stopped = cluster.brokers
    said = last_words(cluster, stopped, 1)
    missing.kill()
    stopped.restart()
    up = [broker for broker in cluster.brokers if broker.pid]
    assert takes_a_record(up, topic.name, 20), f"it said {said}\nand now {troubles_listed_by(stopped)}"


@pytest.mark.parametrize("how", [signal.SIGTERM])
def test_a_stop_whose_last_write_is_slow_keeps_the_mark_or_leaves_a_proof(
    start_cluster, tmp_path, monkeypatch, how
):
    """A stop that is given up leaves things as a crash would: the broker then needs only a majority (P9)."""
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, stopped = make_idle(cluster), cluster.brokers[2]
    disks.switch("hold", stopped).touch()
    stopped.kill(how)
    check_that_a_majority_is_enough(cluster, topic)


@pytest.mark.parametrize("started_on", ["old snapshots"])
def test_whole_disks_serve_again_after_a_start_on_the_wrong_ones(start_cluster, tmp_path, started_on):
    """"Put the old disks back" loses nothing, also after a start on the wrong snapshots (P1, P9).

    "A mark that is older than its disk, or another disk's, is no proof, and nothing worse."
    """
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(500)
    cluster.wait_in_sync()
    *mistaken, third = cluster.brokers
    snapshots = [image_of(it, tmp_path / f"snapshot-{it.id}") for it in mistaken]
    topic.write(500)
    Topic(cluster, "newer")
    cluster.wait_in_sync()

    kill_at_once(*mistaken)
    right = [it.data_dir.rename(tmp_path / f"right-{it.id}") for it in mistaken]
    for broker, snapshot in zip(mistaken, snapshots):
        if started_on == "old snapshots":
            put_back(broker, snapshot)
        broker.restart()
    wait_until(lambda: "put the old disks back" in troubles_of(third), "the advice")

    # The right disks have not been touched. All three are whole, and all three brokers are up.
    kill_at_once(*mistaken)
    for broker, disk in zip(mistaken, right):
        put_back(broker, disk)
        broker.restart()
    offset = first_acknowledgement(cluster.brokers, probed.name, 0, b"a probe", seconds=30)
    assert offset is not None, f"every disk is whole, and the shard is down: {troubles_of(third)}"
    topic.check()
