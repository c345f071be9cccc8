"""Says what a history holds, and what is wrong with it."""

import collections
import datetime
import gc
import itertools
import json

from chaos import history as files
from chaos.batches.check_answers import answers
from chaos.batches.facts import facts_of
from chaos.check import CLAIMS, RETRIABLE, violations
from chaos.facts import History

EXAMPLES = 3


def report(folder):
    """Prints the verdict, and returns whether every claim held."""
    # A history is millions of objects in no cycle, and looking for one would take most of the time.
    gc.disable()
    history = History(files.read(folder))
    print(*summary(history), sep="\n")
    broken = violations(history)
    gc.enable()
    for name, found in broken.items():
        print(f"\nBROKEN, {len(found)} times: {name.replace('_', ' ')}")
        for what, events in found[:EXAMPLES]:
            print(f"  {what}")
            for event in filter(None, events):
                print(f"    {show(event)}")
    print(f"\n{len(CLAIMS) - len(broken)} of {len(CLAIMS)} claims held")
    return not broken


def summary(history):
    minutes = (history.events[-1]["end"] - history.events[0]["end"]) / 60
    faults = collections.Counter(event["name"] for event in history.of("fault"))
    yield f"{minutes:.1f} minutes, {faults.total()} faults: {tally(faults)}"
    commands = (event["command"][0] for event in history.of("command") if event["worked"])
    yield f"commands that worked: {tally(collections.Counter(commands))}"
    yield from batches_summary(history) if any(history.of("scenario")) else records_summary(history)


def batches_summary(history):
    facts = facts_of(history)
    acknowledged = {ack.digest: ack.count for ack in facts.acks}
    yield f"{sum(acknowledged.values())} records acknowledged, {sum(batch.records for *_, batch in facts.batches_read())} read"
    yield f"{len(facts.acks) - len(acknowledged)} batches were acknowledged again, and librdkafka delivered {len(facts.of['delivered'])} records"
    yield f"followers served {sum(fetch.from_follower for fetch in facts.of['fetch'])} reads"
    codes = collections.defaultdict(collections.Counter)
    for event, _, error, _ in answers(facts):
        codes[event.op.removeprefix("batches.")][error] += 1
    yield from (f"  {op}: {tally(counts)}" for op, counts in codes.items())


def records_summary(history):
    acknowledged = {key for event in history.successes("produce") for key, _ in event["sent"]}
    read = sum(len(event["records"]) for event in history.reads())
    operations = sum(event["error"] is not None for event in history.of(*RETRIABLE))
    yield f"{operations} requests answered"
    yield f"{len(acknowledged)} records acknowledged, {read} read"
    yield from freight_summary(history)
    if outcomes := collections.Counter(event["outcome"] for event in history.of("transaction")):
        yield f"  transactions: {tally(outcomes)}"
    if rows := sum(len(event["rows"]) for event in history.of("rows")):
        yield f"  a compacted topic: {rows} records written, and its table rebuilt {sum(it['is_whole'] for it in history.of('table'))} times"
    for op in filter(history.by_op.get, RETRIABLE):
        codes = collections.Counter(event["error"] for event in history.of(op))
        yield f"  {op}: {tally(codes)}"
    for op in "employed", "revoked":
        if codes := collections.Counter(event["error"] for event in history.of(op)):
            yield f"  creations by users while {op}: {tally(codes)}"
    for name in "crowd", "producer-sarama", "producer-kafkajs":
        if codes := collections.Counter(e["error"] for e in history.of("produce") if e.get("client", "").startswith(name)):
            yield f"  {name}: {tally(codes)}"
    expired = {event["partition"]: event["offset"] for event in history.successes("retained")}
    yield f"starts moved to {expired}"
    acks = [event["end"] for event in history.successes("produce") if "number" in event]
    if gaps := [(later - one, one) for one, later in itertools.pairwise(acks)]:
        longest, since = max(gaps)
        yield f"stock producers went without an ack for {longest:.1f} s at most, from {clock(since)}"
    for group in sorted({event["group"] for event in history.of("commit") if event.get("member")}):
        commits = [event["end"] for event in history.successes("commit") if event["group"] == group]
        longest, since = max(((later - one, one) for one, later in itertools.pairwise(commits)), default=(0, 0))
        yield f"{group} went without a commit for {longest:.1f} s at most, from {clock(since)}"
    served = collections.Counter(event.get("client") for event in history.reads())
    yield f"followers served {served['neighbour'] + served['lodger']} of the probes' reads"
    for event in history.of("disaster"):
        yield f"{event['how']} touched {len(event['sealed_ends'])} partitions"
    if slow := len(list(history.of("slow_relay"))):
        yield f"the relays themselves held up {slow} connections between brokers"
    if waits := sorted(event["end"] - event["start"] for event in history.of("progress")):
        yield f"progress took {waits[len(waits) // 2]:.1f} s, and {waits[-1]:.1f} s at worst"


def freight_summary(history):
    if not (rates := sorted(e["count"] / (e["end"] - e["start"]) for e in history.of("rate"))):
        return
    acknowledged, read = (sum(event["count"] for event in history.of(op)) for op in ("acks", "stretch"))
    yield f"freight: {acknowledged:,} records acknowledged, {read:,} read"
    mean, median, best = sum(rates) / len(rates), rates[len(rates) // 2], rates[len(rates) * 9 // 10]
    yield f"  a second: {mean:,.0f} on average, {median:,.0f} at the median, {best:,.0f} in the best tenth"
    followers, leaders = (sum(event[who] for event in history.of("sources")) for who in ("followers", "leaders"))
    yield f"  followers served {followers / max(followers + leaders, 1):.0%} of the groups' batches"
    yield f"  members gave up partitions: {tally(collections.Counter(e['how'] for e in history.of('held')))}"


def tally(counts):
    names = {0: "ok", None: "no answer"}
    return ", ".join(f"{names.get(what, what)} x{count}" for what, count in counts.most_common())


def clock(time):
    """As the brokers' logs have it."""
    return datetime.datetime.fromtimestamp(time, datetime.UTC).strftime("%T.%f")


def show(event):
    start, end = clock(event["start"]), clock(event["end"])
    rest = {key: value for key, value in event.items() if key not in ("start", "end")}
    for key in ("records", "sent", "times", "stamps"):
        if len(rest.get(key, [])) > 3:
            rest[key] = [rest[key][0], "...", rest[key][-1]]
    return f"{start} to {end} {json.dumps(rest)[:3000]}"
