"""Faults for a cluster whose leads are gathered on a few hosts. That takes six brokers, and `--zones`."""

import collections
import time
from typing import Any

from chaos.faults.catalogue import Harm, Unavailable, both_ways, by_name, down, ids
from chaos.faults.network import partition
from chaos.faults.processes import without_power
from chaos.plan import rack_of


def a_host(nemesis: Any) -> list[int]:
    """The broker that leads most. The history notes how many lead at all."""
    [anyone] = nemesis.some(1)
    shards = (nemesis.stage.brokers[anyone].status(timeout=1) or {"shards": []})["shards"]
    if not (leads := collections.Counter(shard["leader"] for shard in shards if shard["leader"] is not None)):
        raise Unavailable
    nemesis.note(leaders=len(leads))
    return [max(leads, key=lambda broker: (leads[broker], nemesis.random.random()))]


def a_zone(nemesis: Any) -> list[int]:
    if not (zones := nemesis.stage.target.zones):
        raise Unavailable
    [host] = a_host(nemesis)
    return [broker for broker in nemesis.others() if rack_of(broker, zones) == rack_of(host, zones)]


@by_name
def kill_a_host(nemesis: Any) -> Harm:
    with nemesis.take(1, among=a_host(nemesis)) as victims, down(victims):
        yield ids(victims)


@by_name
def press_a_host(nemesis: Any) -> Harm:
    """Its disk is slow for long enough that it gives its shards back."""
    with nemesis.take(1, among=a_host(nemesis)) as [victim]:
        (switch := nemesis.stage.folder / f"slow-{victim.child.pid}").touch()
        time.sleep(2)
        yield set()
        switch.unlink()


@by_name
def isolate_a_zone(nemesis: Any) -> Harm:
    zone = a_zone(nemesis)
    with partition(nemesis, both_ways(zone, nemesis.others(*zone))):
        yield set(zone)


@by_name
def lose_a_zones_power(nemesis: Any) -> Harm:
    zone = a_zone(nemesis)
    with nemesis.take(len(zone), among=zone, disks=True) as victims, without_power(nemesis, victims):
        yield ids(victims)
