"""Disks that limp, fill up, forget or are damaged."""

import contextlib
import os
import shutil
import signal
import threading
import time

from chaos.faults.bucket import flooded, until_full
from chaos.faults.catalogue import Unavailable, both_ways, down, fault, ids


@fault(3)
def limping_disk(nemesis):
    """Its writes are slow, few, or do not end: see scripts/slow_disk.c."""
    with nemesis.take(1) as [victim]:
        how = nemesis.random.choice(["slow", "iops", "stall"])
        nemesis.note(how=how)
        switch = nemesis.stage.folder / f"{how}-{victim.child.pid}"
        switch.touch()
        yield {victim.id}
        switch.unlink()


@contextlib.contextmanager
def filled(nemesis, victims):
    """Something else takes all the room that is left, and goes on taking what comes free. One restarts meanwhile."""
    enough = threading.Event()

    def fill(victim):
        with open(victim.disk / "filler", "wb") as filler:
            while not enough.wait(0.05):
                with contextlib.suppress(OSError):
                    free = shutil.disk_usage(victim.disk).free
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, max(free, 4096))
        os.unlink(filler.name)

    fillers = [threading.Thread(target=fill, args=[victim], daemon=True) for victim in victims]
    for filler in fillers:
        filler.start()
    time.sleep(4)
    with down(victims[:1], nemesis.random.choice([signal.SIGKILL, signal.SIGTERM])):
        pass
    yield
    enough.set()
    for filler in fillers:
        filler.join()


# A broker with no log yet may refuse to start on a full disk, so these wait until none has been wiped.
@fault(alone=True)
def fill_a_disk(nemesis):
    with nemesis.take(1, disks=True) as victims, filled(nemesis, victims):
        yield ids(victims)


@fault(alone=True)
def fill_every_disk(nemesis):
    """With the bucket up, even producers are promised to carry on."""
    with nemesis.take(len(nemesis.stage.brokers), disks=True) as victims, filled(nemesis, victims):
        yield set()


@fault(alone=True)
def fill_every_disk_without_the_bucket(nemesis):
    with nemesis.take(len(nemesis.stage.brokers), disks=True) as victims, filled(nemesis, victims):
        with flooded(nemesis):
            until_full(nemesis)
            with down(victims[-1:]):
                pass
        yield set()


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
        # Most segments are laid out ahead of need, and damage to those proves little.
        files = sorted(p for p in victim.data_dir.rglob("*") if p.is_file())
        path = nemesis.random.choice([p for p in files if is_written(p)] or files)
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


@fault(2, alone=True)
def damage_two(nemesis):
    """Flips a bit in every segment of two of a shard's replicas, while much is unsealed. The third has good copies."""
    with nemesis.take(2, among=nemesis.a_shard(), destroy=True) as victims, flooded(nemesis):
        time.sleep(3)
        with down(victims):
            for victim in victims:
                for path in filter(is_written, sorted(victim.data_dir.glob("segment-*"))):
                    data = bytearray(path.read_bytes())
                    data[nemesis.random.randrange(len(data.rstrip(b"\0")))] ^= 1
                    path.write_bytes(data)
        time.sleep(3)
    yield set()


def is_written(path):
    with open(path, "rb") as file:
        return any(file.read(4096))


@fault(2)
def tempt_stale_majority(nemesis):
    """A and B commit while C is cut off. A dies, B forgets, and C is back: they must wait for A."""
    with nemesis.take(3, among=nemesis.a_shard(), destroy=True) as [a, b, c]:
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
    with nemesis.take(2, among=nemesis.a_shard(), destroy=True) as [missing, rebooted], down([missing]):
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
