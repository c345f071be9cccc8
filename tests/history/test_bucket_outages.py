"""The bucket is out of reach, silent or throttled.

`node/bucket_check`: a broker that is denied, or alone in not reaching the bucket,
leads "only a log that no other broker can lead". So one such broker stops nobody's sealing (P8).
"""

import contextlib
import re
import signal
import subprocess
import threading
import time
from collections import defaultdict

import pytest

from cluster import WEIR, wait_until
from kits.late_commands import within
from kits.old_disks import status_of, troubles_of
from kits.settling import restart_with
from kits.single_links import between, catalog_leader, preload_faults, relays_between
from relay import ForgetfulBucket, Relay
from traffic import MB, Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "200ms"}
DENIAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
LARGE = re.compile(rb"content-length: \d{6}")


class WayToTheBucket(Relay):
    """One broker's. It can be cut, also for large PUTs alone, or answer as if its credentials had expired."""

    fault = None

    def carry_requests(self, source, sink):
        while data := source.recv(1 << 16):
            if self.fault and (self.fault != "narrow" or LARGE.search(data)):
                source.sendall(DENIAL if self.fault == "denied" else b"")
                break
            sink.sendall(data)


def give_each_broker_a_way(cluster):
    ways = [WayToTheBucket(cluster.bucket.url) for _ in cluster.brokers]
    for broker, way in zip(cluster.brokers, ways):
        broker.kill()
        broker.command.append(f"--set=bucket.endpoint={way.url}")
        broker.restart()
        cluster.wait_in_sync()
    return ways


def test_every_shard_seals_beside_a_cut_link_though_the_third_broker_has_lost_the_bucket(start_cluster, ports):
    cluster = start_cluster(shards=3, settings=QUICK)
    ways = give_each_broker_a_way(cluster)
    middle, one, other = cluster.brokers
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=3)
        topic.write(30)
        ways[middle.id].fault = "cut"
        leads_a_shard = lambda: middle.id in [it["leader"] for it in middle.status()["shards"]]
        wait_until(lambda: catalog_leader(cluster) is not middle and not leads_a_shard(), "it to stand aside")
        with network.cut(between(one, [other])):
            topic.write(300)
            is_sealed = lambda: all(it["unsealed_bytes"] == 0 for it in middle.status()["shards"])
            wait_until(lambda: "does not reach broker" in troubles_of(middle), "the cut to be named")
            wait_until(is_sealed, "every shard to be sealed")
        ways[middle.id].fault = None
        topic.check()


@pytest.mark.parametrize("fault", ["cut", "denied"])
def test_a_running_broker_that_alone_loses_the_bucket_gives_up_its_leads(start_cluster, fault):
    cluster = start_cluster(shards=3, settings=QUICK)
    ways = give_each_broker_a_way(cluster)
    topic = Topic(cluster, partitions=6)
    topic.write(600)
    cluster.wait_sealed()
    time.sleep(5)

    ill = cluster.brokers[cluster.status()["catalog"]["leader"]]
    ways[ill.id].fault = fault
    # More than the logs hold. Two brokers of three reach the bucket all the time.
    producer, deadline = topic.producer(), time.monotonic() + 100
    while topic.count() < 150_000 and time.monotonic() < deadline:
        if len(producer) < 5000:
            topic.send(producer, 1000)
        producer.poll(0.01)
    producer.purge()

    status = cluster.status()
    shards = [(it["leader"], (it["unsealed_bytes"] or 0) // MB) for it in status["shards"]]
    assert topic.count() >= 150_000, (
        f"broker {ill.id} alone has had no bucket for 100 s; the catalog's leader is "
        f"{status['catalog']['leader']}; each shard's leader and unsealed MB: {shards}; "
        f"{status['troubles']}"
    )


def test_a_broker_that_alone_cannot_upload_large_objects_gives_up_its_leads(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    ways = give_each_broker_a_way(cluster)
    topic = Topic(cluster, partitions=1, record_size=200_000)
    topic.write(1)
    cluster.wait_sealed()
    time.sleep(5)

    ways[cluster.leader().id].fault = "narrow"
    topic.write(10)
    time.sleep(1)
    wait_until(lambda: cluster.status()["shards"][0]["unsealed_bytes"] == 0, "a seal", seconds=45)


# So little memory that a short outage leaves a backlog which is only on the disks.
LITTLE_MEMORY = {"log.capacity": "512MiB", "memory": "128MiB", "seal.interval": "1s"}


@pytest.mark.parametrize("fault", ["dns_is_silent"])
def test_unsealed_records_are_read_while_the_buckets_name_cannot_be_looked_up(start_cluster, tmp_path, fault):
    """P8: without the bucket, all but cold reads carries on. Here the bucket is lost because the name servers
    are silent, as when a site's uplink fails. The records that are read are in the logs, and not in the bucket.
    """
    cluster = start_cluster(shards=9, settings=LITTLE_MEMORY)
    with Relay(cluster.bucket.url) as relay:
        for broker in cluster.brokers:
            broker.command.append(f"--set=bucket.endpoint={relay.url.replace('127.0.0.1', 'bucket.test')}")
        switches = preload_faults(cluster, tmp_path)
        # It is sealed, which shows that the name works. It is not read again.
        Topic(cluster, name="earlier", partitions=9).write(90)
        cluster.wait_sealed()
        topic = Topic(cluster, partitions=9)

        for own in switches:
            (own / fault).touch()
        relay.cut()
        with topic.writing(per_second=5000, at_most=120_000):
            time.sleep(30)

        for _ in range(3):
            found = sum(map(len, topic.read(seconds=15).values()))
            assert found == topic.count(), f"in 15 s, {found} of {topic.count()} unsealed records were read"


# --- One request that the bucket never answers does not stop sealing in silence (B1, O3), or a majority from serving (D3).

# Twice the time after which a GET, a LIST or a DELETE is given up.
PATIENCE = 60


@pytest.mark.parametrize("key", ["archive/slots/", "data-", None], ids=["to_the_archive", "of_records", "control_none"])
def test_sealing_goes_on_after_an_unanswered_put_or_the_status_says_why_not(start_cluster, key):
    cluster = start_cluster(settings={"log.capacity": "512MiB", "seal.interval": "1s"})
    with ForgetfulBucket(cluster.bucket.url) as bucket:
        restart_with(cluster, f"bucket.endpoint=http://{bucket.address}")
        topic = Topic(cluster, partitions=6)
        topic.write(100)
        cluster.wait_sealed()
        time.sleep(1)

        bucket.swallow(f"PUT .*{key}")
        topic.write(600)
        time.sleep(1)
        is_sealed = within(PATIENCE, lambda: all(it["unsealed_bytes"] == 0 for it in cluster.status()["shards"]))
        said = subprocess.run([WEIR, "status", "--check", f"--dir={cluster.dir}"], capture_output=True, text=True)
        print(bucket.swallowed, said.stdout)
        assert len(bucket.swallowed) == bool(key)
        assert is_sealed or said.returncode == 1, f"records have not been sealed for {PATIENCE} s, and all is said to be well"


@pytest.mark.parametrize("key", ["-taken", None], ids=["its_claim", "control_none"])
def test_a_clean_restart_needs_only_a_majority_after_an_unanswered_put(start_cluster, key):
    cluster = start_cluster(settings={"log.capacity": "512MiB"})
    with ForgetfulBucket(cluster.bucket.url) as bucket:
        restart_with(cluster, f"bucket.endpoint=http://{bucket.address}")
        witness, restarted, down = cluster.brokers
        down.kill()
        time.sleep(2)
        bucket.swallow(f"PUT .*{key}")
        restarted.kill(signal.SIGTERM)
        restarted.restart()

        def serves():
            status = status_of(restarted)
            return status and status["caught_up"] and all(it["leader"] is not None for it in status["shards"])

        assert within(PATIENCE, serves), f"no log has had a leader for {PATIENCE} s: {troubles_of(witness)}"


# --- Sealing makes progress under any throttle, and sends no object twice.

LONG_RANGES = {"log.capacity": "256MiB", "seal.interval": "10s"}


def left_by_deposed_leaders(cluster):
    """The objects of each upload of a range that a leader in another term has uploaded whole. Their keys say so."""
    ranges = defaultdict(lambda: defaultdict(list))
    for file in cluster.bucket.files("*"):
        if key := re.match(r"(\d+)-\d+-(0\w{7})(\w{8})\.(data|checkpoint)", file.name):
            ranges[file.parent.name, key[1]][key[2], key[3]].append(file)
    for uploads in ranges.values():
        assert len({term for term, _ in uploads}) == len(uploads), "one leader has uploaded a range twice"
    return [file for uploads in ranges.values() for upload in sorted(uploads.values(), key=len)[:-1] for file in upload]


def test_ranges_of_many_objects_are_sealed_through_a_tight_throttle(start_cluster):
    cluster = start_cluster(shards=3, settings=LONG_RANGES)
    topics = [Topic(cluster, f"topic-{n}", partitions=3) for n in range(40)]
    producer = topics[0].producer()
    cluster.bucket.set_faults(requests_per_s=8)
    for topic in topics:
        topic.send(producer, 30)
    topics[0].settle(producer)

    # Each shard's range is 41 objects. All three at once are far more than ten tries get through.
    cluster.wait_sealed()
    assert cluster.bucket.stats()["errors"] > 0, "nothing was throttled"
    cluster.bucket.set_faults()
    report = wait_until(cluster.verify, "the report")
    left = left_by_deposed_leaders(cluster)
    assert (report["records"], report["orphans"], report["pending"]) == (1200, len(left), 0)
    assert cluster.bucket.stats()["put_bytes"] - sum(it.stat().st_size for it in left) < 1.25 * 1200 * topics[0].record_size


@contextlib.contextmanager
def steady_load(topics):
    """At most 50 records a second to each topic."""
    producer, stop = topics[0].producer(), threading.Event()

    def run():
        due = time.monotonic()
        while not stop.wait(max(0, due - time.monotonic())):
            for topic in topics:
                topic.send(producer, 6)
            producer.poll(0)
            due += 6 / 50

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@pytest.mark.timed
def test_a_backlog_halves_when_the_bucket_has_three_tenths_of_its_requests_to_spare(start_cluster):
    """The promise is for 30 s and two minutes. This is that at half the scale."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "1GiB", "seal.size": "4MiB"})
    topics = [Topic(cluster, f"topic-{n}", partitions=3) for n in range(40)]
    load_bytes_per_s = len(topics) * 50 * topics[0].record_size

    def figures():
        unsealed = [shard["unsealed_bytes"] for shard in cluster.status()["shards"]]
        return None not in unsealed and unsealed

    def backlog():
        return sum(wait_until(figures, "every shard to have a leader", seconds=10))

    with steady_load(topics):
        before = cluster.bucket.stats()
        wait_until(lambda: cluster.bucket.stats()["put_bytes"] > 12 << 20, "some ranges")
        used = {name: count - before[name] for name, count in cluster.bucket.stats().items()}
        requests_per_byte = (used["puts"] + used["gets"] + used["lists"]) / used["put_bytes"]
        cluster.bucket.set_faults(down=True)
        time.sleep(15)
        cluster.bucket.set_faults(requests_per_s=1.3 * requests_per_byte * load_bytes_per_s)
        half, began = backlog() / 2, time.monotonic()
        while backlog() > half:
            assert time.monotonic() - began < 60, f"{backlog()} bytes are left of {2 * half}"
            time.sleep(0.5)
