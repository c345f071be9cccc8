"""The claims about freight, whose history has digests in place of records: see freight/digest.go.

The first sweep is the yardstick. What every producer was told, and what every other reader got, must add up to the
same. Freight's watermarks, commits and errors are events like any others, which check.py judges.
"""

import collections
import itertools
import re

from chaos.facts import HOLE, claim

BLOCK, MODULUS = 1 << 15, 1 << 64


def rank(event):
    return event["offset"] % HOLE


def stretches(history, who, name):
    """{partition: [stretch]} of one client or one group."""
    found = collections.defaultdict(list)
    for event in history.of("stretch"):
        if event.get(who) == name:
            found[event["partition"]].append(event)
    return found


def first_missing(stretches):
    reached = 0
    for event in sorted(stretches, key=rank):
        if rank(event) <= reached:
            reached = max(reached, rank(event) + event["count"])
    return reached


@claim
def freight_is_kept_as_it_was_acknowledged(history):
    """Every record that was sent has been acknowledged, so a block holds exactly those that were given its offsets."""
    told = {(event["partition"], event["rank"]): event for event in history.of("acks")}
    for sweep in history.of("freight_sweep"):
        read = collections.defaultdict(lambda: (0, 0))
        for event in itertools.chain(*stretches(history, "client", sweep["client"]).values()):
            count, digest = read[block := (event["partition"], rank(event) // BLOCK * BLOCK)]
            read[block] = count + event["count"], (digest + event["digest"]) % MODULUS
        for block in sorted(told.keys() | read.keys()):
            acks = told.get(block, {"count": 0, "digest": 0})
            if read[block] != (acks["count"], acks["digest"]):
                yield f"from {block}, {sweep['client']} got {read[block][0]} records that are not the {acks['count']} acknowledged", []


@claim
def freight_is_stored_once_and_in_order(history):
    for event in history.of("leap"):
        yield f"a producer's record {event['number']} lies where its record {event['expected']} should", [event]


@claim
def every_reader_gets_the_same_freight(history):
    for sweep in itertools.islice(history.of("freight_sweep"), 1):
        below = collections.defaultdict(lambda: {0: 0})  # The digest of all before a rank.
        for partition, swept in stretches(history, "client", sweep["client"]).items():
            for event in swept:
                if (digest := below[partition].get(rank(event))) is not None:
                    below[partition][rank(event) + event["count"]] = digest + event["digest"]
        for event in history.of("stretch"):
            low, high = (below[event["partition"]].get(rank(event) + at) for at in (0, event["count"]))
            if low is None or high is None or (high - low) % MODULUS != event["digest"]:
                yield f"{event['client']} read what the sweep did not", [event]


@claim
def freight_is_read_without_a_gap(history):
    """A reader steps over a hole only after a revival, and may then get the records that moved a second time."""
    revivals = [event["start"] for event in history.of("disaster") if event["how"] == "revive"]
    for event in history.of("stretch"):
        expected, holes = event["expected"], sum(time < event["end"] for time in revivals)
        if event["offset"] // HOLE > holes:
            yield "a hole that no disaster explains", [event]
        elif expected not in (None, event["offset"]):
            if event["offset"] // HOLE <= expected // HOLE or rank(event) > expected % HOLE:
                yield f"{event['client']} was moved from {expected}", [event]


def tells_of_moved_records(history, failure):
    """Whether franz-go says that the log was cut just where a revival's hole begins. Other claims demand those records beyond it."""
    if not (told := re.fullmatch(r"(\S+): topic .* lost records; .* was reset to offset (\d+) epoch \d+", failure.get("why", ""))):
        return False
    was_revived = any(event["how"] == "revive" and event["start"] < failure["end"] for event in history.of("disaster"))
    return was_revived and any((event["partition"], event["offset"]) == (told[1], int(told[2]) + HOLE) for event in history.of("stretch"))


@claim
def groups_read_all_freight(history):
    ends = collections.Counter()
    for event in history.of("acks"):
        ends[event["partition"]] += event["count"]
    for done in history.of("group_done"):
        read = stretches(history, "group", done["group"])
        for partition, end in ends.items():
            if (missing := first_missing(read[partition])) < end:
                yield f"{done['group']} never got {partition} at {missing} of {end}", []


@claim
def a_partition_has_one_owner(history):
    """A member that was put out may read on, until it hears so. One that gave a partition up had it to itself."""
    last = {}
    for event in sorted(history.of("held"), key=lambda event: event["start"]):
        before = last.get(key := (event["group"], event["partition"]))
        if before and event["start"] < before["end"] and before["how"] == "revoked":
            yield "a partition was given to one member before another had given it up", [before, event]
        last[key] = event


@claim
def the_freight_history_is_complete(history):
    if any(history.of("rate")) and not all(any(history.of(op)) for op in ("acks", "freight_sweep", "group_done")):
        yield "freight flowed, but was never counted or read back", []
