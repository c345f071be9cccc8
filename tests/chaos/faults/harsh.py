"""Faults that are rare or last long. Each has been behind a bug, and `--harsh` adds them to the rest."""

import contextlib
import time

from chaos.faults.catalogue import Unavailable, both_ways, fault
from chaos.faults.network import partition
from chaos.network import BUCKET

MINUTE, DAY = 60, 86_400
# Beyond `seal.interval`. Only a shard that has stopped sealing has a record as old.
OVERDUE_SECONDS = 15


@fault(4, harsh=True)
def far_clock(nemesis):
    """One broker's time of day jumps, and later back. Meanwhile the bucket, and TLS, may turn it away.

    Backward it stays within the hour by which a record may be ahead, or that broker could rightly refuse producers.
    """
    with nemesis.take(1, among=[nemesis.a_leader()]) as [victim]:
        seconds = nemesis.random.choice([-50 * MINUTE, -10 * MINUTE, 10 * MINUTE, DAY, 300 * DAY, 3000 * DAY])
        nemesis.note(seconds=seconds)
        victim.shift_clock(seconds)
        time.sleep(3)
        yield set()
        victim.shift_clock(0)


@fault(3, alone=True, harsh=True)
def stay_without_the_bucket(nemesis):
    """One broker alone, for so long that the others must take over its part in sealing."""
    stage, victim = nemesis.stage, nemesis.a_leader()
    witness = stage.brokers[nemesis.random.choice(nemesis.others(victim))]
    overdue_ms = 1000 * (OVERDUE_SECONDS + nemesis.seal_seconds)

    def ages():
        return [shard["unsealed_ms"] for shard in (witness.status() or {"shards": []})["shards"]]

    def goes_on():
        return (seen := ages()) and all(age is not None and age < overdue_ms for age in seen)

    with partition(nemesis, both_ways([victim], [BUCKET])):
        start = stage.recorder.now()
        time.sleep(overdue_ms / 1000 + 5)
        went_on = any(goes_on() or time.sleep(1) for _ in range(90))
        stage.recorder.record("sealing", start, goes_on=went_on, without=victim, ages=ages())
        yield set()


@fault(4, alone=True, harsh=True)
def links_stay_cut(nemesis):
    """One or two links stay cut while other faults come and go.

    Progress is asked for only once they are mended.
    """
    one = nemesis.a_leader()
    links = both_ways([one], nemesis.random.sample(nemesis.others(one), nemesis.random.randint(1, 2)))
    with partition(nemesis, links):
        for _ in range(5):
            time.sleep(nemesis.random.uniform(1, 5))
            with contextlib.suppress(Unavailable), nemesis.draw(["kill", "terminate", "pause", "wipe", "move_partitions"]):
                time.sleep(nemesis.random.uniform(0.5, 4))
        yield None
