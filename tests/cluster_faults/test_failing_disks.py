"""A running broker's disk stalls, fails its reads or loses its files.

P8: "A shard with a majority and a bucket always drains". Here the leader's disk takes writes and fails
every read. Both followers have good copies.
"""

import contextlib
import itertools
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from kafka import KafkaProducer

import raw_kafka
from cluster import pause_all, wait_until, weir
from kits.file_systems import LOGS_ALONE, FaultyDisks, acknowledged_at, forget_if_ended, said_by, troubles_of
from kits.old_disks import holds_within, kill_at_once
from kits.single_links import preload_faults
from traffic import Topic

# So little memory that a short outage leaves a backlog which is only on the disks.
SETTINGS = {"log.capacity": "512MiB", "memory": "256MiB", "seal.interval": "1s"}


@pytest.mark.parametrize("is_ill", [True])
def test_sealing_goes_on_though_a_leaders_disk_cannot_be_read(start_cluster, tmp_path, is_ill):
    cluster = start_cluster(shards=3, settings=SETTINGS)
    switches = preload_faults(cluster, tmp_path)
    topic = Topic(cluster, partitions=6)
    catalog = cluster.status()["catalog"]["leader"]
    ill, witness = cluster.brokers[(catalog + 1) % 3], cluster.brokers[catalog]

    cluster.bucket.pause()
    with topic.writing(per_second=8000):
        time.sleep(25)
    with topic.writing(per_second=200):
        if is_ill:
            (switches[ill.id] / "reads_fail").touch()
        cluster.bucket.resume()
        time.sleep(80)
        status = witness.status()
    ages = [(it["leader"], it["unsealed_ms"] and it["unsealed_ms"] // 1000) for it in status["shards"]]
    assert all(age is not None and age < 15 for _, age in ages), (
        f"broker {ill.id} cannot read its disk; 80 s after the bucket came back, each shard's leader and "
        f"the seconds for which it has sealed nothing: {ages}; {status['troubles']}"
    )


def test_a_disk_that_reads_nothing_does_not_flood_the_brokers_messages(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings={"log.scrub_rate": "32MiB"})
    switches = preload_faults(cluster, tmp_path)
    Topic(cluster).write(100)
    ill = cluster.brokers[(cluster.status()["catalog"]["leader"] + 1) % 3]
    said = lambda: (cluster.dir / f"restarted-{ill.id}.log").read_text()

    (switches[ill.id] / "reads_fail").touch()
    wait_until(lambda: "found damage in the log" in said(), "the scrubber to find it")
    time.sleep(5)
    assert 0 < said().count("sectors that cannot be read") < 50


def check_that_a_quiet_topic_outlives(cluster, begin, end):
    """The busy shard fills segments, and is sealed. So the quiet one's records are moved along."""
    quiet, busy = Topic(cluster, "quiet", partitions=1), Topic(cluster, "busy", partitions=1)
    quiet.serials = itertools.count(1_000_000)
    quiet.write(10)
    cluster.wait_in_sync()
    begin()
    producer = busy.producer(**{"batch.size": 50_000})
    busy.send(producer, 8000)
    # A broker may also stop or refuse, and still keep the promise.
    producer.flush(15)
    time.sleep(1)
    # What an operator does about a disk that fails: stop, mend the path to it, and start again.
    forget_if_ended(*cluster.brokers)
    kill_at_once(*(broker for broker in cluster.brokers if broker.pid))
    end()

    record = quiet.value_of(1_000_003, quiet.record_size)[:100]
    files = [*cluster.dir.glob("broker-?/segment-*"), *cluster.bucket.files("*")]
    copies = [file.name for file in files if record in file.read_bytes()]
    for broker in cluster.brokers:
        broker.restart()
    found = holds_within(20, lambda: len(quiet.read(seconds=5)[0])) or 0
    damage = re.findall("the log is damaged log=.*", cluster.brokers[0].log.read_text())
    assert found == 10, f"{found} of 10 records; files that still have one: {copies}; {damage}"
    quiet.check()
    busy.settle(producer)
    busy.check()


@pytest.mark.parametrize("reads", ["fail"])
@pytest.mark.parametrize("brokers", [1, 3])
def test_reads_that_fail_for_a_while_destroy_nothing(start_cluster, tmp_path, monkeypatch, brokers, reads):
    """Reads that fail for a while change no byte on a disk. The broker must not turn that into a loss (P1)."""
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(brokers=brokers, shards=2, settings=LOGS_ALONE)
    switches = [disks.switch("reads_fail", broker) for broker in cluster.brokers if reads == "fail"]
    check_that_a_quiet_topic_outlives(
        cluster, lambda: [it.touch() for it in switches], lambda: [it.unlink() for it in switches]
    )


MARKER = "Qz7-kV2_xJ9.mW4-hB8_tN5"


@pytest.mark.parametrize("tail", ["is replaced"])
def test_a_follower_that_drains_behind_a_stalled_disk_stays_up(start_cluster, tmp_path, monkeypatch, tail):
    """A stalled disk may cost time, but ends no broker (P8)."""
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(shards=2, settings={"log.capacity": "16MiB", "seal.interval": "1h"})
    topic, backlog = Topic(cluster, partitions=1), Topic(cluster, "backlog", partitions=1)
    topic.write(10)
    is_used = lambda: [it["id"] for it in cluster.status()["shards"] if it["unsealed_bytes"]]
    (shard,) = wait_until(is_used, "the records to be counted")
    # The other shard's backlog leaves the logs little room that they own.
    cluster.bucket.set_faults(down=True)
    for _ in range(30):
        backlog.write(100, **{"batch.size": 10_000})
    assert len(is_used()) == 2
    time.sleep(5)
    cluster.wait_in_sync()
    old = cluster.leader(shard)
    others = [broker for broker in cluster.brokers if broker is not old]

    # The old leader alone writes an entry, which the next leader's first will replace.
    with raw_kafka.connect(old.kafka) as connection:
        pause_all(others)
        time.sleep(0.05)
        if tail == "is replaced":
            lost = raw_kafka.batch(raw_kafka.record(b"never committed"))
            connection.sendall(raw_kafka.produce_frame(topic.name, 0, lost))
        time.sleep(0.1)
        old.pause()
    for broker in others:
        broker.kill()
    for broker in others:
        broker.restart()

    def write(value):
        is_taken = lambda: any(acknowledged_at(it, topic.name, value) is not None for it in others)
        wait_until(is_taken, "a new leader")

    write(MARKER.encode())
    for _ in range(60):
        write(os.urandom(5000))
    new = cluster.leader(shard)

    # It is sent more than it has room for, its disk stalls in that write, and the new leader dies.
    hold, held = disks.switch("hold", old), disks.switch("held", old)
    hold.write_text(MARKER)
    old.resume()
    until = time.monotonic() + 30
    while not held.exists():
        assert time.monotonic() < until, "the write did not reach the disk"
        time.sleep(0.001)
    os.kill(new.pid, signal.SIGSTOP)
    new.kill()

    holds_within(10, lambda: not old.running())
    is_up = old.running()
    hold.unlink()
    forget_if_ended(old)
    said = said_by(cluster, old)
    assert "so this replica seals what it holds" in said, "it never began to drain"
    assert is_up, said[said.find("panicked") :][:130]


# --- A log whose files are deleted under a running broker is put back (P1).


def empty(broker):
    for file in broker.data_dir.iterdir():
        file.unlink()


@pytest.mark.parametrize("while_it", ["runs"])
def test_disks_that_are_emptied_in_turn_lose_nothing(start_cluster, while_it):
    """One at a time, and the next only once the status says that all is well and in sync."""
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    for broker in cluster.brokers:
        if while_it != "runs":
            broker.kill()
        empty(broker)
        topic.write(100)
        # The scrubber reads the whole log many times over.
        time.sleep(5)
        forget_if_ended(broker)
        if not broker.pid:
            broker.restart()
        assert "All is well" in weir("status", "--wait", "--timeout=60s", f"--dir={cluster.dir}")
        cluster.wait_in_sync()
    topic.write(600)

    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.restart()
    found = holds_within(20, lambda: len(topic.read(seconds=5)[0]))
    assert found == topic.count(), f"{found or 0} of {topic.count()}: {troubles_of(cluster.brokers[0])}"
    topic.check()


def test_files_that_are_deleted_on_every_broker_at_once_are_put_back(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    for broker in cluster.brokers:
        empty(broker)
    topic.write(100)
    cluster.wait_in_sync()

    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.restart()
    topic.check()


@pytest.mark.parametrize("capacity", ["64MiB", "256MiB"])
def test_files_that_are_deleted_while_reads_fail_are_put_back_whole(
    start_cluster, tmp_path, monkeypatch, capacity
):
    disks = FaultyDisks(tmp_path, monkeypatch)
    cluster = start_cluster(brokers=1, shards=1, settings={**LOGS_ALONE, "log.capacity": capacity})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    reads_fail = disks.switch("reads_fail", broker)
    reads_fail.touch()
    empty(broker)
    assert holds_within(30, lambda: any(broker.data_dir.glob("segment-*")))
    time.sleep(1)
    reads_fail.unlink()
    assert broker.running()
    topic.write(100)

    broker.kill()
    broker.restart()
    assert holds_within(20, lambda: len(topic.read(seconds=5)[0])) == 200
    topic.check()


def elect_a_leader_whose_reads_hang(start_cluster, tmp_path):
    """It is elected, and has to read the unsealed records back. The other survivor has them all."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB", "memory": "256MiB"})
    switches = preload_faults(cluster, tmp_path)
    topic = Topic(cluster, partitions=1)
    cluster.bucket.set_faults(down=True)
    topic.write(60_000)
    cluster.wait_in_sync()
    leader = cluster.leader()
    # The voter with the lowest id campaigns first.
    ill, well = (it for it in cluster.brokers if it is not leader)
    (switches[ill.id] / "reads_hang").touch()
    leader.kill()
    wait_until(lambda: well.status()["shards"][0]["leader"] in (ill.id, well.id), "an election")
    cluster.bucket.set_faults()
    return topic, switches, ill, well


def test_a_shard_seals_though_its_majority_needs_a_broker_whose_reads_hang(start_cluster, tmp_path):
    topic, switches, ill, well = elect_a_leader_whose_reads_hang(start_cluster, tmp_path)
    with topic.writing(per_second=100):
        seals = holds_within(45, lambda: (it := well.status()["shards"][0])["leader"] == well.id and it["unsealed_bytes"] < 5e6)
        (switches[ill.id] / "reads_hang").unlink()
    assert seals


@pytest.mark.xfail(strict=False, raises=pytest.RaisesExc(AssertionError, match="the shard stopped"), reason="freeing a segment waits for a read")
def test_a_shard_goes_on_though_a_broker_whose_reads_hang_has_used_every_segment(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    switches = preload_faults(cluster, tmp_path)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_in_sync()
    well = cluster.leader()
    ill, dead = (it for it in cluster.brokers if it is not well)
    produce = raw_kafka.produce_frame(topic.name, 0, raw_kafka.batch(raw_kafka.record(os.urandom(500_000))))

    def takes_a_record(broker):
        with contextlib.suppress(OSError), raw_kafka.connect(broker.kafka) as link:
            link.settimeout(5)
            link.sendall(produce)
            answer = raw_kafka.receive(link.makefile("rb"))
            return answer and raw_kafka.produce_error(topic.name, answer) == 0

    dead.kill()
    (switches[ill.id] / "reads_hang").touch()
    goes_on = all(holds_within(20, lambda: takes_a_record(well) or takes_a_record(ill)) for _ in range(400))
    (switches[ill.id] / "reads_hang").unlink()
    wait_until(lambda: takes_a_record(well) or takes_a_record(ill), "a record to be taken once reads return")
    assert goes_on, "the shard stopped"


def test_a_leader_whose_reads_hang_gives_way(start_cluster, tmp_path):
    topic, switches, ill, well = elect_a_leader_whose_reads_hang(start_cluster, tmp_path)

    def is_out_of_the_way():
        shard = well.status()["shards"][0]
        return shard["leader"] != ill.id or shard["unsealed_bytes"] == 0

    gives_way = holds_within(90, is_out_of_the_way)
    (switches[ill.id] / "reads_hang").unlink()
    assert gives_way
    topic.check()


def test_every_producer_finds_a_topic_that_is_newer_than_a_stalled_disk(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    switches = preload_faults(cluster, tmp_path)
    ill = cluster.brokers[cluster.status()["catalog"]["leader"]]
    well = cluster.brokers[(ill.id + 1) % 3]

    def leads_nothing():
        status = well.status()
        return all(log["leader"] not in (None, ill.id) and ill.id not in log["in_sync"] for log in [status["catalog"], *status["shards"]])

    def send(_):
        producer = KafkaProducer(bootstrap_servers=cluster.bootstrap)
        try:
            producer.send("newer", b"a scan").get(60)
        finally:
            producer.close(1)

    with Topic(cluster).writing(per_second=100):
        (switches[ill.id] / "writes_hang").touch()
        wait_until(leads_nothing, "the others to take over")
        weir("topic", "create", "newer", f"--bootstrap={well.kafka}")
        with ThreadPoolExecutor(15) as pool:
            list(pool.map(send, range(15)))
        (switches[ill.id] / "writes_hang").unlink()
