"""Brokers that are killed, paused or restarted, and machines that lose power."""

import contextlib
import signal
import threading
import time

from chaos.faults.catalogue import down, fault, ids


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


@contextlib.contextmanager
def without_power(nemesis, victims):
    start = nemesis.recorder.now()
    with nemesis.stage.network.without_power(victims):
        yield
    for victim in victims:
        victim.lose_marks()
        victim.start()
        nemesis.recorder.record("severed", start, broker=victim.id)


@fault(3)
def lose_power(nemesis):
    with nemesis.take(1, disks=True) as victims, without_power(nemesis, victims):
        yield ids(victims)


@fault(2)
def lose_all_power(nemesis):
    with nemesis.take(len(nemesis.stage.brokers), disks=True) as victims, without_power(nemesis, victims):
        yield None


@fault(2)
def lose_a_shards_power(nemesis):
    with nemesis.take(3, among=nemesis.a_shard(), disks=True) as victims, without_power(nemesis, victims):
        yield ids(victims)
