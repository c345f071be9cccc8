"""What the probes do all day.

Most stay with one broker and believe what it says of itself, so a deposed leader keeps being asked
while its successor takes writes. That is where stale answers come from.
"""

import collections
import itertools
import random
import threading
import time
from functools import partial

from chaos import van
from chaos.plan import CONSUMER_GROUPS, LEDGERS, SCANS, rack_of
from chaos.probe import EARLIEST, Probe, Router, Target, new_records

FAR_BEYOND = 1 << 50


def clients(target, recorder, stop):
    ends = collections.defaultdict(int)  # The newest end that any probe has been acknowledged.
    offsets, began = Offsets(ends), time.time()
    for broker in range(len(target.addresses)):
        probe = partial(Probe, target, broker, recorder)
        yield partial(stay, probe("writer"), led_partitions, partial(write, ends), stop)
        yield partial(stay, probe("tailer"), led_partitions, partial(read_tail, ends), stop)
        yield partial(stay, probe("digger"), led_partitions, partial(read_history, ends), stop)
        yield partial(stay, probe("searcher"), led_partitions, partial(search, began), stop)
        local = partial(probe, rack=rack_of(broker, target.zones))
        yield partial(stay, local("neighbour"), followed_partitions, partial(follow, ends), stop)
        yield partial(stay, local("lodger"), followed_partitions, partial(read_history, ends), stop)
        yield partial(stay, probe("clerk"), coordinated_groups, partial(commit, offsets), stop)
        yield partial(stay, probe("auditor"), coordinated_groups, read_commits, stop)
    for _ in range(2):
        yield partial(resend, Router(target, recorder, "resender"), stop)
    yield partial(churn_topics, Router(target, recorder, "admin"), stop)
    yield partial(recreate_topic, Router(target, recorder, "midwife"), stop)
    yield partial(misnumber, Router(target, recorder, "muddler"), stop)
    if target.plain_token():
        no_login = {key: value for key, value in target.settings.items() if "sasl." not in key}
        yield partial(trespass, Router(Target(target.addresses, no_login), recorder, "x"), stop)
        yield partial(van.change_rights, target, recorder, stop)


def stay(probe, claimed, act, stop):
    while not stop.is_set():
        mine = claimed(probe)
        for _ in range(50 if mine else 0):
            time.sleep(random.uniform(0, 0.06))
            if stop.is_set() or act(probe, random.choice(mine))["error"] != 0:
                break
        time.sleep(0.1)


def led_partitions(probe):
    """What this broker says it leads, and now and then one that it may not."""
    placed = probe.placement(["scans"])
    mine = [partition for partition, (leader, _) in placed.items() if leader == probe.broker]
    return mine + random.sample(SCANS, random.random() < 0.1)


def followed_partitions(probe):
    """What this broker says it has a replica of, and does not lead."""
    placed = probe.placement(["scans"]).items()
    here = probe.broker
    return [name for name, (leader, replicas) in placed if here in replicas and here != leader]


def coordinated_groups(probe):
    groups = random.sample(LEDGERS + CONSUMER_GROUPS, 6)
    mine = [group for group in groups if probe.coordinator(group) == probe.broker]
    return mine + random.sample(LEDGERS, random.random() < 0.1)


def write(ends, probe, partition):
    records = new_records(random.randint(1, 3), random.choice([0, 100, 100, 2000]))
    event = probe.produce(partition, records)
    if event["error"] == 0:
        ends[partition] = max(ends[partition], event["offset"] + len(records))
    return event


def read_tail(ends, probe, partition):
    """Asks for the last record that anyone was acknowledged, or for where this broker ends."""
    if random.random() < 0.5:
        return probe.fetch(partition, max(ends[partition] - 1, 0), 10_000, random.choice([0, 50]))
    latest = probe.list_offset(partition)
    return probe.fetch(partition, latest["offset"], 10_000) if latest["error"] == 0 else latest


def follow(ends, probe, partition):
    """Asks a follower for the last record that anyone was acknowledged, or for the one after it."""
    offset = max(ends[partition] - random.randint(0, 1), 0)
    return probe.fetch(partition, offset, 10_000, random.choice([0, 0, 50]))


def read_history(ends, probe, partition):
    time.sleep(0.1)
    if random.random() < 0.1 and not probe.rack:
        return probe.list_offset(partition, EARLIEST)
    # Half of the reads fall near the end, where the log gives way to the bucket.
    span = random.choice([ends[partition], min(ends[partition], 500)])
    offset = ends[partition] - random.randint(0, span)
    return probe.fetch(partition, offset, random.choice([1, 1000, 50_000]), wait_ms=500)


def search(began, probe, partition):
    """For a time in the bucket, in the log, or yet to come."""
    time.sleep(0.1)
    now = time.time()
    since = random.choice([began - 1, now - 3])
    return probe.list_offset(partition, int(random.uniform(since, now + 0.2) * 1000))


class Offsets:
    """Each of 1, 2, 3... once, as the partition's records allow: a commit beyond them is refused."""

    def __init__(self, ends):
        self.ends, self.last, self.lock = ends, 0, threading.Lock()

    def take(self):
        with self.lock:
            if self.last < self.ends[SCANS[0]]:
                self.last += 1
                return self.last


def commit(offsets, probe, group):
    if group not in LEDGERS:
        return read_commits(probe, group)
    if random.random() < 0.02:
        return probe.commit(group, SCANS[0], FAR_BEYOND, op="overshoot")
    if (offset := offsets.take()) is None:
        return read_commits(probe, group)
    backward = random.random() < 0.05
    return probe.commit(group, SCANS[0], offset // 2 if backward else offset)


def read_commits(probe, group):
    return probe.committed(group, SCANS[0] if group in LEDGERS else random.choice(SCANS))


def resend(router, stop):
    """An idempotent producer that also repeats batches after their ack, seconds or faults later."""
    while not stop.is_set():
        if (given := router.any().producer_id())["error"] != 0:
            time.sleep(0.2)
            continue
        sequences = collections.Counter()
        recent = collections.defaultdict(lambda: collections.deque(maxlen=5))
        for _ in range(300):
            partition = random.choice(SCANS)
            if recent[partition] and random.random() < 0.4:
                records, sequence = random.choice(recent[partition])
            else:
                records, sequence = new_records(random.randint(1, 3), 100), sequences[partition]
                sequences[partition] += len(records)
                recent[partition].append((records, sequence))
            send = lambda probe: probe.produce(partition, records, given["id"], sequence)
            while not stop.is_set() and not router.at_leader(partition, send, time.monotonic() + 1):
                pass
            if stop.wait(0.1):
                return


def misnumber(router, stop):
    """Between good batches, sends some that skip ahead or have an old epoch. None may be stored.

    It sends them wherever the last good one went, so new leaders, who excuse a gap, get them too.
    """
    while not stop.is_set():
        if (given := router.any().producer_id())["error"] != 0:
            time.sleep(0.2)
            continue
        partition = random.choice(SCANS)
        for sequence in range(40):
            good, bad = new_records(1, 100), new_records(1, 100)
            send = lambda probe: probe.produce(partition, good, given["id"], sequence, epoch=1)
            while not (stored := router.at_leader(partition, send, time.monotonic() + 1)):
                if stop.is_set():
                    return
            for probe in router.probes[stored["broker"]], router.any():
                if stop.wait(0.1):
                    return
                # A client in a zone is told of a gap only at its third attempt (tests/PROMISES.md).
                for _ in range(3 if router.target.puts_clients_in_a_zone else 1):
                    probe.produce(partition, bad, given["id"], sequence + 1000, epoch=1, op="gap")
                probe.produce(partition, bad, given["id"], sequence + 1, epoch=0, op="zombie")


def recreate_topic(router, stop):
    """Deletes a topic and creates it again, and goes on asking for its earlier lives by their ids."""
    lives = collections.deque(maxlen=3)
    while not stop.is_set():
        router.any().create_topic("reborn", 1)
        for _ in range(10):
            leader, _ = router.any().placement(["reborn"]).get("reborn/0", (None, None))
            if leader in router.probes:
                if (life := f"reborn#{router.target.topic_ids['reborn']}/0") not in lives:
                    lives.append(life)
                for life in lives:
                    router.probes[leader].produce(life, new_records(1, 100))
                    router.probes[leader].fetch(life, 0)
            if stop.wait(0.3):
                return
        router.any().delete_topic("reborn")


def trespass(router, stop):
    """Writes without logging in, also to brokers that are just starting or have no catalog."""
    while not stop.wait(0.2):
        router.any().produce(random.choice(SCANS), new_records(1, 9), op="trespass")


def churn_topics(router, stop):
    """Keeps the catalog busy, and gives retention and deletion something to take beside our data."""
    for number in itertools.count():
        topic = f"chaff-{number}"
        if router.any().create_topic(topic, 1, {"retention.ms": "3000"})["error"] == 0:
            send = lambda probe: probe.produce(f"{topic}/0", new_records(1, 20_000), op="chaff")
            router.at_leader(f"{topic}/0", send, time.monotonic() + 2)
        if number >= 5:
            router.any().delete_topic(f"chaff-{number - 5}")
        router.any().producer_id()
        if stop.wait(2):
            return
