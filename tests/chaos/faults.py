"""The faults. To add one, write a generator that does harm, yields, and undoes it.

It yields the brokers that it has put out of action: every partition with a majority outside them
must go on taking writes. It yields None if nothing can be expected while it lasts.
"""

import contextlib
import itertools
import shutil
import signal
import threading
import time

from chaos.network import BUCKET
from chaos.plan import FLOOD, SCANS
from chaos.probe import Router, new_records, split

FAULTS = {}


class Unavailable(Exception):
    """The fault cannot strike now, as when what it needs is in the hands of another."""


def fault(weight=1):
    def register(generator):
        FAULTS[generator.__name__] = contextlib.contextmanager(generator), weight
        return generator

    return register


def ids(brokers):
    return {broker.id for broker in brokers}


def both_ways(one, other):
    return [*itertools.product(one, other), *itertools.product(other, one)]


@contextlib.contextmanager
def down(brokers, how=signal.SIGKILL):
    for broker in brokers:
        broker.stop(how)
    yield
    for broker in brokers:
        broker.start()


# Processes


@fault(3)
def kill(nemesis):
    with nemesis.take(1) as victims, down(victims):
        yield ids(victims)


@fault()
def terminate(nemesis):
    with nemesis.take(1) as victims, down(victims, signal.SIGTERM):
        yield ids(victims)


@fault(3)
def pause(nemesis):
    with nemesis.take(1) as [victim], victim.paused():
        yield {victim.id}


@fault(2)
def stutter(nemesis):
    """Stops that are too short for an election, and leave a fifth of the time."""
    is_over = threading.Event()

    def keep_stopping(victim):
        while not is_over.wait(0.02):
            with victim.paused():
                time.sleep(0.08)

    with nemesis.take(1) as [victim]:
        stopping = threading.Thread(target=keep_stopping, args=[victim])
        stopping.start()
        try:
            yield {victim.id}
        finally:
            is_over.set()
            stopping.join()


@fault(2)
def reboot(nemesis):
    with nemesis.take(1) as [victim], down([victim]):
        victim.lose_marks()
        yield {victim.id}


@fault()
def kill_all(nemesis):
    with nemesis.take(len(nemesis.stage.brokers)) as victims, down(victims):
        for victim in victims:
            if nemesis.random.random() < 0.7:
                victim.lose_marks()
        yield None


@fault(2)
def lose_catalog(nemesis):
    voters = nemesis.catalog_voters
    with nemesis.take(len(voters) // 2 + 1, among=voters) as victims, down(victims):
        yield ids(victims)


@fault()
def crash_loop(nemesis):
    """Kills a broker again and again as it starts, so also in the middle of rejoining."""
    with nemesis.take(1) as [victim], down([victim]):
        victim.lose_marks()
        for _ in range(5):
            victim.start()
            time.sleep(nemesis.random.uniform(0.02, 0.8))
            victim.stop()
        yield {victim.id}


@fault(2)
def restart_in_turn(nemesis):
    """As in an upgrade, but by an operator who waits only a moment for each to be ready."""
    with nemesis.take(len(nemesis.stage.brokers)) as victims:
        for victim in victims:
            victim.stop(signal.SIGTERM)
            victim.start()
            any(victim.ready() or time.sleep(0.1) for _ in range(30))
    yield set()


# Disks


@fault(2)
def wipe(nemesis):
    with nemesis.take(1, destroy=True) as [victim], down([victim]):
        victim.wipe()
        maybe_lose_marks(nemesis, victim)
        yield {victim.id}


@fault(2)
def roll_back(nemesis):
    with nemesis.take(1, destroy=True) as [victim]:
        keep_old_copy(nemesis, victim)
        with down([victim]):
            restore_old_copy(nemesis, victim)
            yield {victim.id}


@fault(2)
def damage(nemesis):
    """Flips bits in one file, cuts it short, or loses it."""
    with nemesis.take(1, destroy=True) as [victim], down([victim]):
        path = nemesis.random.choice(sorted(p for p in victim.data_dir.rglob("*") if p.is_file()))
        data = bytearray(path.read_bytes())
        written = len(data.rstrip(b"\0"))
        how = nemesis.random.choice(["flip", "flip", "truncate", "remove"]) if written else "remove"
        places = [nemesis.random.randrange(written) for _ in range(3 if written else 0)]
        nemesis.note(how=how, file=path.name, places=places)
        for place in places:
            data[place] ^= 1 << nemesis.random.randrange(8)
        if how == "remove":
            path.unlink()
        else:
            path.write_bytes(data if how == "flip" else data[: min(places)])
        maybe_lose_marks(nemesis, victim)
        yield {victim.id}


@fault(2)
def tempt_stale_majority(nemesis):
    """A and B commit while C is cut off. A dies, B forgets, and C is back: they must wait for A."""
    with nemesis.take(3, destroy=True) as [a, b, c]:
        with nemesis.stage.network.cut(both_ways([c.id], nemesis.others(c.id))):
            keep_old_copy(nemesis, b)
            a.stop()
            with down([b]):
                restore_old_copy(nemesis, b) if nemesis.random.random() < 0.7 else b.wipe()
            nemesis.stage.network.reset(c.id)
        yield None
        a.start()


@fault(2)
def interrupt_copying(nemesis):
    """Wipes a broker that has much to copy, and breaks its connections again and again as it does."""
    if "bucket" in nemesis.taken:
        raise Unavailable
    with nemesis.take(1, destroy=True) as [victim], flooded(nemesis):
        time.sleep(3)
        with down([victim]):
            victim.wipe()
        for _ in range(6):
            time.sleep(nemesis.random.uniform(0.05, 0.5))
            nemesis.stage.network.reset(victim.id)
        yield None


@fault()
def vouch(nemesis):
    """One broker reboots while another is down, and the operator truthfully vouches for its disk."""
    with nemesis.take(2, destroy=True) as [missing, rebooted], down([missing]):
        with down([rebooted]):
            rebooted.lose_marks()
        time.sleep(2)
        command = "vouch", f"--broker={rebooted.id}"
        vouched = nemesis.stage.administer(rebooted.id, *command, seconds=5)
        yield {missing.id} if vouched else None


def maybe_lose_marks(nemesis, victim):
    if nemesis.random.random() < 0.5:
        nemesis.note(lost_marks=victim.id)
        victim.lose_marks()


def keep_old_copy(nemesis, victim):
    """Takes an image of the disk, unless one from long ago will do, and lets it grow stale."""
    if not victim.old_copy.exists() or nemesis.random.random() < 0.7:
        shutil.rmtree(victim.old_copy, ignore_errors=True)
        with victim.paused():
            time.sleep(0.1)
            shutil.copytree(victim.data_dir, victim.old_copy)
    time.sleep(nemesis.random.uniform(0.5, 4))


def restore_old_copy(nemesis, victim):
    victim.wipe()
    shutil.copytree(victim.old_copy, victim.data_dir)
    maybe_lose_marks(nemesis, victim)


# The network


@contextlib.contextmanager
def partition(nemesis, directions):
    """When it heals, what was held either arrives late or is lost with its connection."""
    nemesis.note(cut=directions)
    with nemesis.stage.network.cut(directions):
        yield
        if nemesis.random.random() < 0.3:
            nemesis.stage.network.reset(directions[0][0])


@fault(3)
def isolate(nemesis):
    """Cuts a minority off from the other brokers. Clients still reach both sides."""
    few = nemesis.some(nemesis.random.randint(1, len(nemesis.stage.brokers) // 2))
    with partition(nemesis, both_ways(few, nemesis.others(*few))):
        yield set(few)


@fault(2)
def cut_one_way(nemesis):
    one = nemesis.some(1)
    sides = nemesis.random.sample([one, nemesis.others(*one)], 2)
    with partition(nemesis, list(itertools.product(*sides))):
        yield set(one)


@fault(2)
def cut_one_link(nemesis):
    a, b = nemesis.some(2)
    with partition(nemesis, both_ways([a], [b])):
        yield set()


@fault()
def cut_at_random(nemesis):
    links = list(itertools.permutations(nemesis.others(), 2))
    with partition(nemesis, nemesis.random.sample(links, len(links) // 2)):
        yield None


@fault()
def slow_network(nemesis):
    [slow] = nemesis.some(1)
    nemesis.stage.network.delays[slow] = nemesis.random.uniform(0.05, 0.6)
    nemesis.note(delays=dict(nemesis.stage.network.delays))
    yield set()
    nemesis.stage.network.delays.pop(slow, None)


@fault(2)
def limping_link(nemesis):
    """One broker's link is thin, loses packets, or passes only small ones. Its heartbeats get through."""
    [slow] = nemesis.some(1)
    limp = nemesis.random.choice([{"bytes_per_s": 100_000}, {"loss": 0.05}, {"mtu": 1400}])
    nemesis.note(limping=slow, **limp)
    nemesis.stage.network.limps[slow] = limp
    yield {slow}
    nemesis.stage.network.limps.pop(slow, None)


# The operator, whose changes go on in the background while other faults strike


@fault(4)
def move_partitions(nemesis):
    for partition in nemesis.random.sample(SCANS, 3):
        topic, index = split(partition)
        shard = nemesis.random.randrange(nemesis.shards)
        nemesis.ask("move", f"--topic={topic}", f"--partition={index}", f"--to={shard}")
    yield set()


@fault(2)
def drain(nemesis):
    if len(nemesis.stage.brokers) - len(nemesis.drained) <= 3:
        raise Unavailable
    [victim] = nemesis.some(1)
    nemesis.drained.add(victim)
    nemesis.ask("drain", f"--broker={victim}")
    yield {victim}


@fault()
def add_shard(nemesis):
    # Each one more makes every quota smaller.
    if nemesis.shards >= len(nemesis.stage.brokers) + 2:
        raise Unavailable
    nemesis.ask("add-shards", f"--total={nemesis.shards + 1}")
    yield set()


# The bucket


@fault()
def cut_from_bucket(nemesis):
    """Its uploads land when the cut heals, perhaps long after another leader has sealed the range."""
    with partition(nemesis, both_ways(nemesis.some(1), [BUCKET])):
        yield set()


@fault(3)
def sicken_bucket(nemesis):
    ills = {
        "latency_ms": {"p50": 50, "p99": 2000},
        "put_mb_per_s": 1,
        "requests_per_s": 10,
        "error_rate": 0.3,
        "lost_reply_rate": 0.3,
        "late_put_rate": 0.3,
        "corrupt_get_rate": 0.3,
    }
    chosen = dict(nemesis.random.sample(sorted(ills.items()), nemesis.random.randint(1, 5)))
    with nemesis.take_bucket():
        nemesis.note(**chosen)
        nemesis.stage.set_bucket_faults(**chosen)
        yield set()
        nemesis.stage.set_bucket_faults()


@fault()
def kill_bucket(nemesis):
    with nemesis.take_bucket():
        nemesis.stage.record_bucket()
        nemesis.stage.bucket.stop()
        yield set()
        nemesis.stage.start_bucket()


@fault()
def fill_log(nemesis):
    with flooded(nemesis):
        time.sleep(12)
        yield None


@contextlib.contextmanager
def flooded(nemesis):
    """Floods the cluster while the bucket is down."""
    stage, enough = nemesis.stage, threading.Event()

    def flood(partition):
        with Router(stage.target, stage.recorder, "flood") as router:
            send = lambda probe: probe.produce(partition, new_records(4, 50_000))
            while not enough.wait(0.02):
                router.at_leader(partition, send, time.monotonic() + 1)

    with nemesis.take_bucket():
        stage.set_bucket_faults(down=True)
        floods = [threading.Thread(target=flood, args=[p], daemon=True) for p in FLOOD]
        for thread in floods:
            thread.start()
        yield
        enough.set()
        stage.set_bucket_faults()
    for thread in floods:
        thread.join()
