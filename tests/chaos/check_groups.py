"""The claims about consumer groups and their offsets."""

import collections
import itertools

from chaos.facts import Floor, claim
from chaos.plan import CLASSIC_GROUPS, CLASSIC_SESSION_SECONDS, KIP_848_GROUP

POLICY_VIOLATION = 44
# Success, no answer and NOT_COORDINATOR.
MAYBE_COMMITTED = {0, None, 16}
SESSION_SECONDS, REBALANCE_SECONDS = 45, 60
# To hear of a new share, to read from it and to commit.
TAKE_OVER_SECONDS = 15


@claim
def committed_offsets_never_go_back(history):
    for event in history.successes("committed"):
        floor, proof = history.commit_before(event)
        if event["offset"] < floor:
            yield f"committed {event['offset']} after {floor}", [proof, event]
    for event in history.successes("commit"):
        floor, proof = history.commit_before(event)
        if event["offset"] < floor and not event.get("member"):
            yield "a rewind from outside the group was reported as done", [proof, event]


@claim
def committed_offsets_were_committed(history):
    sent, highest = {}, Floor()
    for event in sorted(history.of("commit"), key=lambda event: event["start"]):
        if event["error"] in MAYBE_COMMITTED:
            key = event["group"], event["partition"]
            sent.setdefault((key, event["offset"]), event["start"])
            highest.lift(key, event["offset"], {**event, "end": event["start"]})
    for event in history.successes("committed"):
        since = sent.get(((event["group"], event["partition"]), event["offset"]), event["end"])
        if event["offset"] != -1 and since >= event["end"]:
            yield "nobody had committed this offset", [event]
    for event in history.of("commit"):
        stored, _ = highest.before((event["group"], event["partition"]), event["end"])
        if event["error"] == POLICY_VIOLATION and event["offset"] >= stored:
            yield "a commit was refused as a rewind, but was none", [event]
    for event in history.successes("overshoot"):
        yield "a commit beyond the partition's end was taken", [event]


@claim
def groups_read_everything(history):
    reads = collections.defaultdict(list)
    for event in history.of("consume"):
        reads[event.get("group"), event["partition"]].append(event)
    for finish in history.of("groups_finished"):
        for group, partition in itertools.product(finish["groups"], finish["partitions"]):
            end, _ = history.ends.before(partition, finish["start"])
            missing = history.first_missing(partition, reads[group, partition], end)
            if missing is not None:
                yield f"{group} never got {partition} at {missing} of {end}", []


def longest_pause(group):
    """docs/groups.md: a dead member is put out within two sessions. Only a classic group then waits for all the others."""
    session = CLASSIC_SESSION_SECONDS if group in CLASSIC_GROUPS else SESSION_SECONDS
    return 2 * session + (TAKE_OVER_SECONDS if group in (KIP_848_GROUP, "freight-consumer") else REBALANCE_SECONDS)


@claim
def groups_go_on(history):
    answered, last = collections.defaultdict(set), {}
    for event in history.successes("committed"):
        answered[event["group"]].add(int(event["end"]))
    for event in history.successes("commit"):
        if event.get("member"):
            before = last.get(key := (event["group"], event["partition"]), event)
            seconds = answered[event["group"]].intersection(range(int(before["end"]), int(event["end"])))
            if len(seconds) > longest_pause(event["group"]):
                yield f"nobody read {key} for {len(seconds)} s in which its coordinator answered", [before, event]
            last[key] = event
