"""The log and the status say what is wrong, and raise no false alarm.

A broker's log is quiet, and says each trouble once when it begins and once when it ends.
"""

import itertools
import json
import re
import signal
import threading
import time

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import pause_all, wait_until, weir
from relay import Relay
from traffic import Topic


def test_a_trouble_is_logged_once_as_it_comes_and_once_as_it_goes(start_cluster):
    cluster = start_cluster(shards=1, settings={"logging.json": "true", "seal.interval": "1s"})
    topic = Topic(cluster)
    leader = cluster.status()["shards"][0]["leader"]
    follower = cluster.brokers[leader - 1]

    def lines():
        whole = (cluster.dir / f"broker-{leader}.log").read_text().split("\n")[:-1]
        return [json.loads(line) for line in whole]

    def levels(words):
        return [line["level"] for line in lines() if words in line["message"]]

    with topic.writing(per_second=200):
        cluster.bucket.set_faults(down=True)
        wait_until(lambda: levels("cannot seal"), "the warning")
        time.sleep(5)
        cluster.bucket.set_faults()
        wait_until(lambda: "INFO" in levels("cannot seal"), "the all-clear")
    assert levels("cannot seal") == ["WARN", "INFO"]
    assert levels("(503 Service Unavailable: injected fault: down)"), "the cause is not readable"

    gone = f"broker {follower.id} is down"
    follower.kill()
    wait_until(lambda: levels(gone), "the warning")
    time.sleep(3)
    follower.restart()
    assert "All is well" in weir("status", "--wait", f"--admin={follower.admin}")
    wait_until(lambda: "INFO" in levels(gone), "the all-clear")
    assert levels(gone) == ["WARN", "INFO"]


def test_a_working_broker_says_nothing(start_cluster):
    cluster = start_cluster(brokers=1, settings={"seal.interval": "1s"})
    topic, log = Topic(cluster), cluster.dir / "broker-0.log"
    topic.write(10)
    time.sleep(2)  # For the all-clear after a slow start.
    before = log.read_text()
    with topic.writing(per_second=200):
        time.sleep(3)
    topic.check()
    topic.commit("auditors", 5)
    cluster.wait_sealed()
    assert log.read_text() == before


def test_an_election_can_be_explained_from_the_logs(start_cluster):
    cluster = start_cluster(shards=1, settings={"logging.json": "true", "seal.interval": "1s"})
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_in_sync()

    def said(broker, pattern):
        logs = [cluster.dir / f"broker-{broker.id}.log", broker.log]
        lines = [line for log in logs if log.exists() for line in log.read_text().split("\n")[:-1]]
        lines = [line for line in map(json.loads, lines) if line.get("log") == "shard-0.0"]
        return [line for line in lines if re.match(pattern, line["message"])]

    def expect(brokers, pattern):
        return wait_until(lambda: [line for b in brokers for line in said(b, pattern)], repr(pattern))

    old = cluster.leader()
    others = [broker for broker in cluster.brokers if broker is not old]
    pause_all(others)
    expect([old], f"steps down: it has lost its quorum, as broker {others[0].id}, {others[1].id}")
    old.kill()
    old.wipe()
    for broker in others:
        broker.resume()

    new = cluster.leader()
    (voter,) = (broker for broker in others if broker is not new)
    expect(others, f"asks for pre-votes: .*its leader, broker {old.id}, has (gone silent|closed)")
    term = expect([new], "is elected")[-1]["term"]
    for broker, words in [
        (new, "campaigns: "),
        (voter, f"votes for broker {new.id}"),
        (voter, f"follows broker {new.id}"),
    ]:
        wait_until(lambda: term in [line["term"] for line in said(broker, words)], repr(words))

    old.restart()
    expect([old], "is mute until it has rejoined: its disk has no such log")
    expect([old], r"installs a snapshot through entry \d+ from broker")
    expect([old], "has rejoined")
    cluster.wait_in_sync()
    last = cluster.leader()
    last.kill(signal.SIGTERM)
    expect(cluster.brokers, r"transfers leadership to broker \d: this broker is stopping")


SETTINGS = {"log.capacity": "256MiB", "seal.interval": "50ms", "tuning.chore_interval": "20ms"}


def test_a_healthy_cluster_on_a_slow_bucket_is_never_told_that_its_disks_are_old(start_cluster):
    """A bucket that is merely slow must not make the status say that the catalog's voters are old copies.

    `check_standing` notes the archive's next segment, makes two GETs, and then lists the snapshots beyond that
    segment. If this very catalog has written a snapshot meanwhile, it must not take that for somebody else's.
    """
    cluster = start_cluster(brokers=1, shards=8, settings=SETTINGS)
    # So there is always something to delete.
    topic = Topic(cluster, partitions=16, record_size=100, config={"retention.ms": 100})
    cluster.bucket.set_faults(latency_ms={"p50": 1, "p99": 300})
    admin, log = topic.admin(), cluster.dir / "broker-0.log"

    def false_alarms():
        return [line for line in log.read_text().splitlines() if "has gone on past slot" in line]

    # A snapshot is written every 512 segments, which at full load is every few minutes. Changes hurry that.
    with topic.writing(per_second=500):
        deadline = time.monotonic() + 100
        for number in itertools.count(1 << 20):
            change = ConfigEntry("max.message.bytes", str(number), incremental_operation=AlterConfigOpType.SET)
            resource = ConfigResource("topic", topic.name, incremental_configs=[change])
            failure = admin.incremental_alter_configs([resource])[resource].exception()
            # One in 10,000 of this bucket's answers takes longer than a change waits for the archive.
            assert not failure or "a restore would undo it" in str(failure), failure
            if number % 100 == 0 and (false_alarms() or time.monotonic() > deadline):
                break
    assert not false_alarms(), false_alarms()[0]


def test_a_shard_without_a_leader_is_not_said_to_have_nothing_unsealed(start_cluster):
    """promises.md: when a shard's `unsealed_bytes` is 0, all its records are sealed."""
    settings = {"log.capacity": "256MiB", "seal.interval": "1h"}
    cluster = start_cluster(brokers=3, shards=1, settings=settings)
    topic = Topic(cluster, partitions=1)
    topic.write(5000)
    cluster.wait_for_all(lambda seen: (seen["shards"][0]["unsealed_bytes"] or 0) > 4e6, "the figure")

    # A power cut, after which only one of the three machines starts.
    pause_all(cluster.brokers)
    for broker in cluster.brokers:
        broker.kill()
    survivor = cluster.brokers[0]
    survivor.restart()
    wait_until(lambda: (seen := cluster.statuses()) and seen[0]["shards"], "it to read its catalog")
    time.sleep(5)

    assert cluster.verify()["records"] == 0, "the test needs the records to be unsealed"
    shard = survivor.status()["shards"][0]
    table = weir("status", f"--admin={survivor.admin}")
    config = cluster.dir / "broker-1.toml"
    rehearsal = weir("restore", f"--config={config}", "--dry-run")
    told = json.loads(weir("restore", f"--config={config}", "--dry-run", "--json"))
    (row,) = (line for line in table.splitlines() if line.startswith("0 ") and "none" in line)
    said = {
        "unsealed_bytes is 0": shard["unsealed_bytes"] == 0,
        "the table says nothing": row.endswith("nothing"),
        "the rehearsal says 0": told.get("unsealed_bytes") == 0,
    }
    assert not any(said.values()), f"5 MB are on the disks alone: {said}\n{table}\n{rehearsal}"


# --- An object that was deleted on purpose is not "missing from the bucket; put it back".

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "1s", "backup.window": "0s"}
HOUR_MS = 3_600_000


class SlowReads(Relay):
    """A way to the bucket on which GETs of records wait until they are let through."""

    def __init__(self, url):
        self.is_holding, self.lets_through = threading.Event(), threading.Event()
        super().__init__(url)

    def carry_requests(self, source, sink):
        while data := source.recv(1 << 16):
            if data.startswith(b"GET ") and b".data-" in data.split(b"\r\n")[0]:
                self.is_holding.set()
                self.lets_through.wait()
            sink.sendall(data)


@pytest.fixture
def slow(start_cluster):
    """A cluster with one sealed object of 100 records, the nth of which is 100 - n hours old."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1, config={"retention.ms": "-1"})
    producer, now = topic.producer(**{"linger.ms": 1000}), int(time.time() * 1000)
    for n in range(100):
        producer.produce(topic.name, bytes(1000), partition=0, timestamp=now - (100 - n) * HOUR_MS)
    topic.settle(producer)
    cluster.wait_sealed()
    reads, (broker,) = SlowReads(cluster.bucket.url), cluster.brokers
    broker.kill()
    broker.command.append(f"--set=bucket.endpoint={reads.url}")
    broker.restart()
    cluster.wait_in_sync()
    with reads.listener:
        yield cluster, topic, reads


def delete_under_the_read(cluster, topic, reads):
    assert reads.is_holding.wait(30)
    admin = topic.admin()
    (deleted,) = admin.delete_records([TopicPartition(topic.name, 0, 100)]).values()
    assert deleted.result().low_watermark == 100
    wait_until(lambda: not cluster.bucket.files(), "the object to be deleted", 20)
    reads.lets_through.set()


def assert_no_alarm(cluster):
    said = set()
    for _ in range(100):
        said |= {it for it in cluster.status()["troubles"] if "missing" in it}
        time.sleep(0.02)
    assert cluster.verify()["problems"] == []
    assert not said


def test_a_cold_read_that_deletion_overtakes_raises_no_alarm(slow):
    cluster, topic, reads = slow
    with topic.consumer(**{"fetch.wait.max.ms": 20_000}) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        delete_under_the_read(cluster, topic, reads)
        assert_no_alarm(cluster)


def test_retention_that_deletion_overtakes_raises_no_alarm(slow):
    cluster, topic, reads = slow
    entry = ConfigEntry("retention.ms", str(50 * HOUR_MS), incremental_operation=AlterConfigOpType.SET)
    resource, admin = ConfigResource("topic", topic.name, incremental_configs=[entry]), topic.admin()
    admin.incremental_alter_configs([resource])[resource].result()
    delete_under_the_read(cluster, topic, reads)
    assert_no_alarm(cluster)


def test_an_object_that_is_lost_under_a_read_raises_the_alarm(slow):
    cluster, topic, reads = slow
    with topic.consumer() as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        assert reads.is_holding.wait(30)
        (lost,) = cluster.bucket.files()
        lost.unlink()
        reads.lets_through.set()
        alarm = f"{lost.name} is missing from the bucket; put it back"
        wait_until(lambda: any(alarm in it for it in cluster.status()["troubles"]), "the alarm")
