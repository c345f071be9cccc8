"""What a user who may read one group can try on its coordinator.

Each attack is `attack(connect, stop, group, topic)`, and runs until the event `stop` is set.
`connect()` gives a socket to the coordinator of `group`, logged in if need be. An attack returns how
many answers it got. Only `many_groups` uses other groups, whose names begin with `group`.
"""

import contextlib
import itertools
import struct

import raw_groups as groups
import raw_kafka as kafka
from raw_groups import array
from raw_kafka import string


def repeat(connect, stop, requests):
    """Sends one request after another, on a new connection if the broker closes the old."""
    answers = 0
    while not stop.is_set():
        with contextlib.suppress(OSError), connect() as link, link.makefile("rb") as stream:
            while not stop.is_set():
                link.sendall(next(requests))
                if kafka.receive(stream) is None:
                    break
                answers += 1
    return answers


def long_member_ids(connect, stop, group, _):
    """Leads under an id of 3 MB, which the answer to each of 150 small joins would repeat."""
    answers = 0
    while not stop.is_set():
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            leader = stack.enter_context(connect())
            offered = groups.joined(groups.ask(leader, groups.join(group, version=4))).member
            leader.sendall(groups.flexible_join(group, "!" * 3_000_000 + offered))
            others = [stack.enter_context(connect()) for _ in range(150)]
            for other in others:
                other.sendall(groups.flexible_join(group, "", instance=f"{answers}-{other.fileno()}"))
            answers += sum(bool(other.recv(4)) for other in others)
            stop.wait(1)
    return answers


def long_leaves(connect, stop, group, _):
    """Fills the group with static members, and has 65,000 others leave."""
    with contextlib.suppress(OSError):
        for number in itertools.takewhile(lambda _: not stop.is_set(), range(2000)):
            with connect() as link:
                link.sendall(groups.join(group, version=5, instance=f"van-{number:04}"))
    leavers = [string("") + string("van-none")] * 65_000
    leaves = [kafka.frame(groups.LEAVE, 3, string(group) + array(leavers[:n])) for n in (65_000, 4096)]
    return repeat(connect, stop, itertools.cycle(leaves))


def long_names(connect, stop, group, _):
    """A protocol type that no older version of ListGroups can hold."""
    return repeat(connect, stop, itertools.repeat(groups.flexible_join(group, "", "i", "x" * 40_000)))


def heavy_metadata(connect, stop, group, _):
    """A static member whose every return, of a hundred bytes, saves 3 MB of group metadata."""
    with contextlib.suppress(OSError), connect() as link:
        me = groups.joined(groups.ask(link, groups.join(group, version=5, instance="restless")))
        groups.ask(link, groups.sync(group, me, b"\xff" * 3_000_000))
    returns = groups.join(group, version=5, instance="restless")
    describe = kafka.frame(groups.DESCRIBE, 0, array([string(group)]))
    return repeat(connect, stop, itertools.cycle([returns, returns, describe]))


def unread_answers(connect, stop, group, _):
    """Asks for an assignment of 3 MB, and for its group's description, and reads neither."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        link = stack.enter_context(connect())
        me = groups.joined(groups.ask(link, groups.join(group, version=5, instance="deaf")))
        groups.ask(link, groups.sync(group, me, b"\xff" * 3_000_000))
        requests = [groups.sync(group, me), kafka.frame(groups.DESCRIBE, 0, array([string(group)]))]
        for request in requests * 150:
            with contextlib.suppress(OSError):
                stack.enter_context(connect()).sendall(request * 4)
        stop.wait()
        return 2
    return 0


def long_lists_of_offsets(connect, stop, group, topic):
    """Commits, reads and deletes one partition's offset 60,000 times in a request."""
    zeros = array([string(topic) + array([struct.pack(">i", 0)] * 60_000)])
    requests = [
        groups.commit(group, topic, [(0, 0, "")] * 60_000),
        groups.commit(group, topic, [(0, 1 << 60, "")] * 60_000),
        groups.commit(group, topic, [(0, 0, "m" * 4096)] * 900),
        kafka.frame(groups.FETCH_OFFSETS, 1, string(group) + zeros),
        kafka.frame(groups.DELETE_OFFSETS, 0, string(group) + zeros),
    ]
    return repeat(connect, stop, itertools.cycle(requests))


def many_commits_at_once(connect, stop, group, topic):
    """On each of 200 connections, 4,096 offsets that have to be checked against their partition's end."""
    request, answers = groups.commit(group, topic, [(0, 1 << 60, "")] * 4096), 0
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        links = [stack.enter_context(connect()) for _ in range(200)]
        streams = [stack.enter_context(link.makefile("rb")) for link in links]
        while not (answers and stop.is_set()):
            for link in links:
                link.sendall(request)
            answers += sum(kafka.receive(stream) is not None for stream in streams)
    return answers


def long_lists_of_groups(connect, stop, group, _):
    names = array([string(f"{group}{number:x}") for number in range(20_000)])
    requests = [kafka.frame(api, 0, names) for api in (groups.DESCRIBE, groups.DELETE)]
    return repeat(connect, stop, itertools.cycle([*requests, kafka.frame(groups.LIST, 0, b"")]))


def many_groups(connect, stop, group, topic):
    """Makes groups for as long as any are taken, each with all the metadata that it may have."""
    names = (f"{group}-{number}" for number in itertools.count())
    return repeat(connect, stop, (groups.commit(it, topic, [(0, 0, "m" * 4096)]) for it in names))


def costly_patterns(connect, stop, group, _):
    """Each takes as long to compile as is allowed, or longer."""
    patterns = [".*a.{13}", ".*a.{30}", "((a{999}){999}){999}", "(.?){999}(.*[a-m].{9}){99}", "(" * 60_000]
    patterns += ["(?iu)" + r"[\S]" * count for count in (23, 1000)]
    return repeat(connect, stop, itertools.cycle(groups.consumer_heartbeat(group, "m", pattern=it) for it in patterns))


def heavy_subscriptions(connect, stop, group, topic):
    """Joins with 1 MB of names, has them saved again by heartbeats of 50 bytes, and describes them."""
    join = groups.consumer_heartbeat(group, "m", topics=[topic] * 60_000)
    heavy = groups.consumer_heartbeat(group, "m", topics=[f"{topic}-{number:090}" for number in range(10_000)])
    small = [groups.consumer_heartbeat(group, "m", epoch, rack=rack) for epoch in range(1, 20) for rack in "ab"]
    return repeat(connect, stop, itertools.cycle([join, heavy, *small, groups.describe_consumers(group)]))


def restless_consumers(connect, stop, group, topic):
    """Fills a consumer group, and then has its members join again and again, each time for new targets."""
    members = itertools.cycle(range(5000))
    return repeat(connect, stop, (groups.consumer_heartbeat(group, str(it), topics=[topic]) for it in members))


ATTACKS = {
    attack.__name__: attack
    for attack in [
        long_member_ids,
        long_leaves,
        long_names,
        heavy_metadata,
        unread_answers,
        long_lists_of_offsets,
        many_commits_at_once,
        long_lists_of_groups,
        many_groups,
        costly_patterns,
        heavy_subscriptions,
        restless_consumers,
    ]
}
