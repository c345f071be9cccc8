"""P3: a retry is stored once, however many producers there are.

The large cases are one shard's share of a cluster of nine brokers with the default settings. They send as fast as they
can. With REAL_TIME=1 and --timeout=1500 they keep to the fleet's pace and wait for each retry, which takes a quarter of an hour.
"""

import itertools
import os
import threading
import time

import pytest
from confluent_kafka import Producer
from kafka.record import MemoryRecords

from cluster import wait_until, weir
from kits import record_requests as wire
from kits.forgetting import FORGETFUL, forget_everybody, producer_rows
from proxy import put_proxies_before
from test_records import restore_and_resume

pytestmark = pytest.mark.weir_only

VANS, PARTITIONS, PAIRS_PER_S = 40_000, 444, 8_900
REAL_TIME = bool(os.environ.get("REAL_TIME"))
# A broker with three replicas has 8GiB and 64GB by default. These brokers have two.
TWO_THIRDS = {"memory": (8 << 30) * 2 // 3, "log.capacity": 64 * 10**9 * 2 // 3, "seal.interval": "60s"}
NOT_ENOUGH_REPLICAS = 19


@pytest.mark.flood
def test_a_retry_after_one_lost_answer_is_stored_once_at_the_fleets_scale(start_cluster):
    """Keyed by parcel, nearly each of the vans' records goes to a partition that is new to its van."""
    cluster = start_cluster(brokers=1, shards=1)
    (broker,) = cluster.brokers
    wire.create_topic(broker.kafka, "scans", PARTITIONS)
    (proxy,) = put_proxies_before(cluster).values()
    connection, rounds, record = wire.Connection(broker.kafka), itertools.count(), wire.record(b"a scan")

    def send_a_round():
        """One more van has written to every partition."""
        batch = wire.batch(record, sequence=(10**9 + next(rounds) % VANS, 0, 0))
        connection.send_produce([("scans", partition, batch) for partition in range(PARTITIONS)])
        connection.receive_produce()

    for _ in range(500_000 // PARTITIONS):
        send_a_round()
    stop = threading.Event()

    def fleet():
        due = time.monotonic()
        while not stop.wait(max(0, (due := due + PARTITIONS / PAIRS_PER_S) - time.monotonic())):
            send_a_round()

    thread = threading.Thread(target=fleet)
    thread.start()
    try:
        van, outcomes = Producer({"bootstrap.servers": proxy.address, "enable.idempotence": True}), []
        # The van drives into a tunnel just as its answer is on the way.
        proxy.mutes = True
        van.produce("scans", b"our scan", partition=0, on_delivery=lambda *outcome: outcomes.append(outcome))
        wait_until(lambda: proxy.muted, "its answer to be lost")
        proxy.mutes, lost_at = False, time.monotonic()
        assert van.flush(100) == 0 and outcomes[0][0] is None
    finally:
        stop.set()
        thread.join()

    offsets, offset, end = [], 0, 1
    while offset < end:
        fetched = connection.fetch("scans", 0, offset, wait=500)
        end, batches = fetched.end, MemoryRecords(fetched.records)
        while (batch := batches.next_batch()) is not None:
            offsets += [it.offset for it in batch if it.value == b"our scan"]
            offset = batch.base_offset + 1
    print(f"the client retried after {time.monotonic() - lost_at:.0f} s, and was told offset {outcomes[0][1].offset()}")
    assert len(offsets) == 1, f"the record is stored at {offsets}"


class Fleet:
    """Producers that each write one batch to every partition of shard 0, and remember where it went."""

    def __init__(self, cluster):
        self.cluster, self.began, self.connections, self.written = cluster, time.monotonic(), {}, []
        cluster.wait_for_all(lambda it: all(s["leader"] == s["replicas"][0] for s in it["shards"]), "the preferred leaders")
        wire.create_topic(cluster.brokers[0].kafka, "scans", 2 * PARTITIONS)
        self.find_leaders()
        leader = cluster.leader().kafka
        self.partitions = [it for it in range(2 * PARTITIONS) if self.leaders[it] == leader]
        assert len(self.partitions) == PARTITIONS

    def find_leaders(self):
        self.connections.clear()
        self.leaders = wire.Connection(self.cluster.leader().kafka).leaders("scans")

    def send(self, producer, first=0):
        """Returns each partition's offset. Nothing is refused, but for the want of a leader."""
        batch, offsets = wire.batch(wire.record(b"a scan"), sequence=(producer, 0, first)), {}

        def is_answered():
            try:
                for leader in {self.leaders[it] for it in self.partitions} - {None}:
                    led = [it for it in self.partitions if self.leaders[it] == leader]
                    connection = self.connections.get(leader) or self.connections.setdefault(leader, wire.Connection(leader))
                    connection.send_produce([("scans", it, batch) for it in led])
                    for partition, answer in zip(led, connection.receive_produce(), strict=True):
                        assert answer.error in (0, 6, 7), f"producer {producer} is refused with {answer.error}"
                        offsets.update({} if answer.error else {partition: answer.base})
            except OSError:
                pass
            return len(offsets) == PARTITIONS or self.find_leaders()

        wait_until(is_answered, "every partition's leader")
        return offsets

    def arrive(self, count):
        for producer in range(len(self.written), len(self.written) + count):
            if REAL_TIME:
                time.sleep(max(0, self.began + producer * PARTITIONS / PAIRS_PER_S - time.monotonic()))
            self.written.append(time.monotonic())
            assert set(self.send(producer).values()) == {producer}

    def retry(self, producers, after_minutes):
        for producer in producers:
            if REAL_TIME:
                time.sleep(max(0, self.written[producer] + 60 * after_minutes - time.monotonic()))
            assert set(self.send(producer).values()) == {producer}, "a retry is stored twice"

    def lose_the_leader(self):
        leader = self.cluster.leader()
        leader.kill()
        leader.restart()

    def move_a_partition(self):
        weir("move", "--topic=scans", f"--partition={self.partitions[0]}", "--to=1", f"--dir={self.cluster.dir}")


@pytest.mark.flood
def test_retries_of_3000_producers_that_write_to_every_partition_are_stored_once(start_cluster):
    fleet = Fleet(start_cluster(shards=2, settings=TWO_THIRDS))
    fleet.arrive(3000)
    assert wait_until(lambda: producer_rows(fleet.cluster), "the leader's metrics") == 3000 * PARTITIONS
    fleet.retry(range(0, 3000, 100), after_minutes=2)
    fleet.lose_the_leader()
    # These go on at the new leader, so that their first batch is no longer among their last five.
    for producer, first in itertools.product(range(0, 3000, 100), range(1, 7)):
        fleet.send(producer, first)
    fleet.move_a_partition()
    fleet.retry(range(3000), after_minutes=9)


@pytest.mark.flood
def test_retries_of_400000_vans_that_take_a_new_id_every_five_minutes_are_stored_once(start_cluster):
    """Their 80,000 records a second are each a new pair of producer and partition."""
    fleet, in_a_minute = Fleet(start_cluster(shards=2, settings=TWO_THIRDS)), 60 * PAIRS_PER_S // PARTITIONS
    for minute in range(1, 16 if REAL_TIME else 12):
        fleet.arrive(in_a_minute)
        {7: fleet.lose_the_leader, 10: fleet.move_a_partition}.get(minute, lambda: None)()
        for age in {2, 9} & set(range(minute + 1)):
            fleet.retry(range((minute - age) * in_a_minute, (minute - age) * in_a_minute + 20), after_minutes=age)
    print(f"the brokers took {[broker.peak_memory() >> 20 for broker in fleet.cluster.brokers]} MiB at most")


def test_an_address_that_invents_ids_waits_alone_and_the_status_names_it(start_cluster):
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB", "tuning.max_producers": 1000})
    wire.create_topic(cluster.brokers[0].kafka, "scans")

    def errors(source, ids):
        def ask():
            connection = wire.Connection(cluster.leader().kafka, source=source)
            connection.send_produce([("scans", 0, wire.batch(wire.record(b"a scan"), sequence=(id, 0, 0))) for id in ids])
            codes = [it.error for it in connection.receive_produce()]
            return set(codes) <= {0, NOT_ENOUGH_REPLICAS} and codes

        return wait_until(ask, "a leader's answer")

    assert errors("127.0.0.1", [0]) == [0]
    assert 700 < errors("127.0.0.2", range(1000, 3000)).count(0) < 800
    old = cluster.leader()
    old.kill()
    cluster.wait_for_all(lambda it: it["shards"][0]["leader"] not in (None, old.id), "a new leader")

    def is_named():
        assert errors("127.0.0.2", [1000, 5000]) == [0, NOT_ENOUGH_REPLICAS], "only its new producers wait"
        return any("127.0.0.2" in str(status) for status in cluster.statuses())

    wait_until(is_named, "the status to name it")
    assert errors("127.0.0.1", range(50)) == [0] * 50
    cluster.wait_for_all(lambda status: "127.0.0.2" not in str(status), "the trouble to end")


def test_a_cut_uploads_only_the_rows_that_changed_and_a_restore_knows_them_all(start_cluster):
    settings = {"seal.size": "1MiB", "seal.interval": "1s", "backup.window": "0s", "tuning.chore_interval": "200ms"}
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB"} | settings)
    wire.create_topic(cluster.brokers[0].kafka, "scans")

    def offsets(ids):
        def ask():
            connection = wire.Connection(cluster.leader().kafka)
            connection.send_produce([("scans", 0, wire.batch(wire.record(b"a scan"), sequence=(id, 0, 0))) for id in ids])
            answers = connection.receive_produce()
            return not any(it.error for it in answers) and [it.base for it in answers]

        return wait_until(ask, "every batch to be acknowledged")

    offsets(range(10_000))
    for id in range(10_000, 10_006):
        cluster.wait_sealed()
        before = cluster.bucket.stats()["put_bytes"]
        assert offsets([id]) == [id]
    cluster.wait_sealed()
    assert cluster.bucket.stats()["put_bytes"] - before < 20_000, "the rows take 110 kB"
    assert max(it.stat().st_size for it in cluster.bucket.files("*.checkpoint")) > 100_000
    assert cluster.verify()["records"] == 10_006

    restore_and_resume(cluster)
    assert offsets(range(10_006)) == list(range(10_006))


def test_a_small_users_new_producer_is_admitted_to_a_table_that_small_users_have_overfilled(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB"})
    (broker,) = cluster.brokers
    wire.create_topic(broker.kafka, "scans")

    def codes_for(address, ids):
        """Where nobody logs in, an address is a user."""
        with wire.Connection(broker.kafka, source=address) as link:
            link.send_produce([("scans", 0, wire.batch(wire.record(b"scan"), sequence=(id, 0, 0))) for id in ids])
            return {it.error for it in link.receive_produce()}

    for user in range(1200):
        codes_for(f"127.1.{user // 250}.{user % 250 + 1}", range(10**9 + user * 8, 10**9 + user * 8 + 8))
    broker.kill()
    broker.command.append("--set=tuning.max_producers=8000")
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: codes_for("127.2.0.1", [2 * 10**9]) == {0}, "the newcomer's batch", seconds=20)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="it is stored twice"),
    reason="a shard keeps nothing of a producer that it has forgotten",
)
def test_a_retry_that_comes_after_its_producer_was_forgotten_is_stored_once(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=FORGETFUL)
    wire.create_topic(cluster.bootstrap, "scans")
    batch = wire.batch(wire.record(b"scan"), sequence=(7, 0, 0))

    def acknowledgement():
        with wire.Connection(cluster.bootstrap) as link:
            link.send_produce([("scans", 0, batch)])
            return [it.base for it in link.receive_produce() if not it.error]

    first = wait_until(acknowledgement, "the batch to be stored")
    forget_everybody(cluster, "scans")
    assert wait_until(acknowledgement, "its retry to be answered") == first, "it is stored twice"
