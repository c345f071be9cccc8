"""The scenarios' faults of what surrounds the brokers: the network, the bucket and the clocks."""

from __future__ import annotations

import itertools
import signal
import time
from typing import TYPE_CHECKING

from chaos.faults.catalogue import Harm, Unavailable, both_ways, scenario_fault
from chaos.network import BUCKET

if TYPE_CHECKING:
    from chaos.tempest import Tempest

# Like S3, the bucket turns away a broker whose clock is further out.
SKEW_THAT_THE_BUCKET_ALLOWS = 15 * 60


@scenario_fault
def isolate_one(tempest: Tempest) -> Harm:
    """From the other brokers, and sometimes from the bucket too."""
    one = tempest.some(1)
    with tempest.stage.cut(both_ways(one, tempest.others(*one) + [BUCKET] * tempest.happens(0.3))):
        yield set(one)


@scenario_fault
def cut_a_third_of_the_links(tempest: Tempest) -> Harm:
    links = [link for link in itertools.combinations(tempest.others(), 2) if tempest.happens(0.35)]
    with tempest.stage.cut(links + [link[::-1] for link in links]):
        yield None


@scenario_fault
def cut_from_the_catalogs_leader(tempest: Tempest) -> Harm:
    leader = tempest.a_leader()
    with tempest.stage.cut(both_ways([leader], [tempest.random.choice(tempest.others(leader))])):
        yield set()


@scenario_fault
def stale_successor(tempest: Tempest) -> Harm:
    """A shard's followers stop hearing the catalog while their leader goes on. Then one of them must lead."""
    catalog, shards = tempest.stage.last_status["catalog"], tempest.stage.last_status["shards"]
    shards = [it for it in shards if it["leader"] is not None and catalog["leader"] not in set(it["replicas"]) - {it["leader"]}]
    if not shards:
        raise Unavailable
    shard = tempest.random.choice([it for it in shards if it["leader"] != catalog["leader"]] or shards)
    followers = set(shard["replicas"]) - {shard["leader"]}
    with tempest.stage.cut(both_ways(followers, set(catalog["replicas"]) - set(shard["replicas"]))):
        time.sleep(tempest.random.choice([1, 3, 8, 14]))
        with tempest.stage.cut(both_ways(followers, [shard["leader"]])):
            time.sleep(3)
            yield None


def ailing_bucket(tempest: Tempest, **ills: object) -> Harm:
    with tempest.take_bucket():
        tempest.stage.set_bucket_faults(**ills)
        yield set()
        tempest.stage.set_bucket_faults()


@scenario_fault
def bucket_down(tempest: Tempest) -> Harm:
    yield from ailing_bucket(tempest, down=True)


@scenario_fault
def bucket_slow(tempest: Tempest) -> Harm:
    yield from ailing_bucket(tempest, latency_ms={"p50": 400, "p99": 2000})


@scenario_fault
def bucket_throttled(tempest: Tempest) -> Harm:
    yield from ailing_bucket(tempest, requests_per_s=15, put_mb_per_s=1)


@scenario_fault
def bucket_lies(tempest: Tempest) -> Harm:
    yield from ailing_bucket(tempest, error_rate=0.1, lost_reply_rate=0.2, late_put_rate=0.2, corrupt_get_rate=0.2)


@scenario_fault
def bucket_answers_oddly(tempest: Tempest) -> Harm:
    """As a proxy might in its place: with a redirect, an error under status 200, or silence."""
    yield from ailing_bucket(tempest, odd_answer_rate=0.3)


@scenario_fault
def bucket_frozen(tempest: Tempest) -> Harm:
    with tempest.take_bucket():
        tempest.stage.bucket.child.send_signal(signal.SIGSTOP)
        time.sleep(tempest.random.uniform(1, 8))
        tempest.stage.bucket.child.send_signal(signal.SIGCONT)
    yield set()


@scenario_fault
def wrong_clock(tempest: Tempest) -> Harm:
    """It jumps by up to 50 minutes, and may stay wrong."""
    with tempest.take(1) as [victim]:
        seconds = tempest.random.choice([-1, 1]) * tempest.random.choice([5, 600, 600, 3000])
        tempest.note(seconds=seconds)
        victim.shift_clock(seconds)
        yield set()
        if tempest.happens(0.5) or abs(seconds) > SKEW_THAT_THE_BUCKET_ALLOWS:
            victim.shift_clock(0)


@scenario_fault
def clock_a_year_ahead(tempest: Tempest) -> Harm:
    """It leaves retention the time to act on that."""
    with tempest.take(1) as [victim]:
        victim.shift_clock(365 * 86_400)
        time.sleep(5)
        victim.shift_clock(0)
        time.sleep(20)
        yield set()
