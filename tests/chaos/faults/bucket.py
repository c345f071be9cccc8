"""A bucket that is slow, lies or is out of reach, and the full logs that follow."""

import contextlib
import random
import signal
import threading
import time

from chaos.faults.catalogue import both_ways, down, fault
from chaos.faults.network import partition
from chaos.network import BUCKET
from chaos.plan import FLOOD
from chaos.probe import Router, new_records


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
def wrong_bucket(nemesis):
    """One broker is restarted with a prefix that is empty, and later with the right one."""
    how = nemesis.random.choice([signal.SIGKILL, signal.SIGTERM])
    with nemesis.take(1) as [victim]:
        with down([victim], how):
            victim.configure(nemesis.stage.settings | {"bucket.prefix": "elsewhere"})
        yield {victim.id}
        with down([victim], how):
            victim.configure(nemesis.stage.settings)


@fault(2, alone=True)
def throttle_bucket(nemesis):
    """For long enough that a backlog grows, and then has to drain."""
    with nemesis.take_bucket():
        nemesis.stage.set_bucket_faults(requests_per_s=20, put_mb_per_s=5, latency_ms={"p50": 50, "p99": 2000})
        time.sleep(15)
        yield None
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
        until_full(nemesis)
        yield None


def until_full(nemesis):
    """Until some log is about to refuse batches, and then for a while. In a storm none may get there."""
    deadline, fullest = time.monotonic() + 60, 0
    time.sleep(8)
    while fullest < 0.87 and time.monotonic() < deadline:
        time.sleep(1)
        status = random.choice(nemesis.stage.brokers).status() or {"shards": []}
        fullest = max((shard["fullness"] or 0 for shard in status["shards"]), default=0)
    nemesis.note(fullest=fullest)
    time.sleep(4)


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
