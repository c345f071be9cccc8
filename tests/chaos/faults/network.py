"""Links that are cut, or limp."""

import contextlib
import itertools

from chaos.faults.catalogue import both_ways, fault


@contextlib.contextmanager
def partition(nemesis, directions):
    """When it heals, what was held either arrives late or is lost with its connection."""
    nemesis.note(cut=directions)
    with nemesis.stage.cut(directions):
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
    with limping(nemesis, slow, "delay"):
        yield set()


@fault(2)
def limping_link(nemesis):
    """One broker's link is thin, loses packets, or passes only small ones. Its heartbeats get through."""
    [slow] = nemesis.some(1)
    with limping(nemesis, slow, how := nemesis.random.choice(["bytes_per_s", "loss", "mtu"])):
        # A token bucket drops nothing of a light load, and then that broker rightly goes on leading.
        yield set() if how == "loss" and nemesis.stage.network.are_machines else {slow}


@contextlib.contextmanager
def limping(nemesis, slow, how):
    start, network = nemesis.recorder.now(), nemesis.stage.network
    nemesis.note(limping=slow, how=how)
    with network.limping(slow, how):
        yield
    if network.are_machines:  # A machine's clients share its link.
        nemesis.recorder.record("severed", start, broker=slow)
