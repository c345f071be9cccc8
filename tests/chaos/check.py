"""Checks a history against each claim in README.md. It needs nothing but the history.

A claim is a function that yields (what is wrong, the events that show it).
"""

import bisect
import collections
import itertools

# The slowest of the stock clients' timeouts gives up after this long, beyond any wait it asked for.
ANSWER_SECONDS = 10

OFFSET_OUT_OF_RANGE, POLICY_VIOLATION = 1, 44
# Success, no answer and REQUEST_TIMED_OUT. Every other code says "not written".
MAYBE_WRITTEN = {0, None, 7}
# For each request, the refusals that every stock client retries.
RETRIABLE = {
    "produce": {3, 5, 6, 7, 19, 20, 56},
    "chaff": {3, 5, 6, 7, 19, 20, 56},
    "fetch": {3, 6, 56},
    "latest": {3, 5, 6, 56},
    "earliest": {3, 5, 6, 56},
    "metadata": {3, 5},
    "coordinator": {14, 15},
    "commit": {3, 14, 15, 16, POLICY_VIOLATION},  # The last is judged by its own claim.
    "committed": {14, 15, 16},
    "producer_id": {14},
    "create": {36, 41},  # 36: it exists already.
    "delete": {3, 41},
}

CLAIMS = []


def claim(function):
    CLAIMS.append(function)
    return function


class Floor:
    """For each key, the highest value that some client had been told of by a given time."""

    def __init__(self):
        self.steps = collections.defaultdict(list)

    def lift(self, key, value, event):
        """Events must come in the order in which they ended."""
        steps = self.steps[key]
        if not steps or value > steps[-1][1]:
            steps.append((event["end"], value, event))

    def before(self, key, time):
        steps = self.steps[key]
        index = bisect.bisect_left(steps, time, key=lambda step: step[0])
        return steps[index - 1][1:] if index else (-1, None)


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["end"])
        self.by_op = collections.defaultdict(list)
        self.attempts = collections.defaultdict(list)  # A record's key: the produces that sent it.
        self.ends, self.commits = Floor(), Floor()
        for event in self.events:
            self.by_op[event["op"]].append(event)
            if event["op"] == "produce":
                for key, _ in event["sent"]:
                    self.attempts[key].append(event)
            if (end := proven_end(event)) is not None:
                self.ends.lift(event["partition"], end, event)
            if event["op"] in ("commit", "committed") and event["error"] == 0:
                self.commits.lift((event["group"], event["partition"]), event["offset"], event)

    def of(self, *ops):
        return itertools.chain.from_iterable(self.by_op[op] for op in ops)

    def successes(self, *ops):
        return (event for event in self.of(*ops) if event["error"] == 0)

    def placed(self):
        """The acks that name an offset.

        librdkafka gives none when it takes a later batch's ack for that of one whose answer it lost.
        """
        return (event for event in self.successes("produce") if event["offset"] is not None)

    def reads(self):
        return (event for event in self.of("fetch", "consume") if event.get("records"))

    def sightings(self):
        """(event, offset, key, checksum) for each record that was acknowledged or read."""
        for event in self.placed():
            for offset, (key, checksum) in enumerate(event["sent"], event["offset"]):
                yield event, offset, key, checksum
        for event in self.reads():
            for offset, key, checksum in event["records"]:
                yield event, offset, key, checksum

    def end_before(self, event):
        return self.ends.before(event["partition"], event["start"])

    def commit_before(self, event):
        return self.commits.before((event["group"], event["partition"]), event["start"])


def proven_end(event):
    """How far this event shows that its partition reaches."""
    if event.get("error", 0) != 0:
        return None
    match event["op"]:
        case "produce" if event["offset"] is not None:
            return event["offset"] + len(event["sent"])
        case "latest":
            return event["offset"]
        case "fetch" | "consume":
            read = event["records"][-1][0] + 1 if event["records"] else 0
            return max(read, event.get("watermark", 0))


def first_missing(events, end):
    """The first offset below `end` that none of these reads brought."""
    seen = {record[0] for event in events for record in event["records"]}
    return next((offset for offset in range(end) if offset not in seen), None)


@claim
def nothing_acknowledged_or_seen_is_lost(history):
    for sweep in history.of("sweep"):
        reads = [event for event in history.reads() if event.get("client") == sweep["client"]]
        for partition in sweep["partitions"]:
            end, proof = history.ends.before(partition, sweep["start"])
            missing = first_missing((e for e in reads if e["partition"] == partition), end)
            if missing is not None:
                yield f"{sweep['client']} did not get {partition} at {missing} of {end}", [proof]
        keys = {record[1] for event in reads for record in event["records"]}
        for event in history.successes("produce"):
            unplaced = event["offset"] is None and event["end"] < sweep["start"]
            if unplaced and not all(key in keys for key, _ in event["sent"]):
                yield f"{sweep['client']} did not get this record", [event]


@claim
def an_offset_holds_one_record(history):
    holders = {}
    for event, offset, key, checksum in history.sightings():
        first = holders.setdefault((event["partition"], offset), (key, checksum, event))
        if first[:2] != (key, checksum):
            yield f"{event['partition']} has two records at {offset}", [first[2], event]


@claim
def a_record_has_one_offset(history):
    places = {}
    for event, offset, key, _ in history.sightings():
        first = places.setdefault(key, (event["partition"], offset, event))
        if first[:2] != (event["partition"], offset):
            yield f"{key} is at {first[:2]} and at {offset}", [first[2], event]


@claim
def only_what_was_sent_and_not_refused_is_read(history):
    for event in history.reads():
        for _, key, checksum in event["records"]:
            attempts = history.attempts.get(key, [])
            possible = (
                attempt["start"] < event["end"]
                and attempt["error"] in MAYBE_WRITTEN
                and attempt["partition"] == event["partition"]
                and [key, checksum] in attempt["sent"]
                for attempt in attempts
            )
            if not any(possible):
                yield f"{key} was refused, altered or not yet sent", [*attempts[:3], event]
    for event in history.successes("fetch"):
        if not event.get("intact", True):
            yield "a batch failed its checksum", [event]


@claim
def reads_are_dense(history):
    for event in history.reads():
        offsets, asked = [record[0] for record in event["records"]], event["offset"]
        if offsets != list(range(offsets[0], offsets[0] + len(offsets))):
            yield "a read has a gap or goes back", [event]
        # A fetch may begin before the offset asked for, at the start of its batch.
        elif event["op"] == "fetch" and asked not in offsets:
            yield "a fetch missed the offset asked for", [event]
        elif event["op"] == "consume" and asked not in (None, offsets[0]):
            yield "a consumer was moved", [event]
    for event in history.successes("earliest"):
        if event["offset"] != 0:
            yield "the start of a partition moved", [event]


@claim
def offsets_follow_the_order_of_sending(history):
    for event in history.placed():
        first = min(history.attempts[event["sent"][0][0]], key=lambda attempt: attempt["start"])
        end, proof = history.end_before(first)
        if event["offset"] < max(end, 0):
            yield f"given {event['offset']}, though the end was already {end}", [proof, event]
    numbered = (event for event in history.placed() if "number" in event)
    last = {}
    for event in sorted(numbered, key=lambda event: event["number"]):
        previous = last.get(stream := (event["client"], event["partition"]))
        if previous and previous["offset"] > event["offset"]:
            yield "an idempotent producer's records were reordered", [previous, event]
        last[stream] = event


@claim
def what_was_acknowledged_is_visible(history):
    for event in history.successes("latest"):
        end, proof = history.end_before(event)
        if event["offset"] < end:
            yield f"a stale latest offset: the end was already {end}", [proof, event]
    for event in history.of("fetch"):
        end, proof = history.end_before(event)
        if event["error"] == OFFSET_OUT_OF_RANGE and event["offset"] <= max(end, 0):
            yield f"out of range, though the end was already {end}", [proof, event]
        # A slow bucket may leave a fetch empty, but its watermark still tells the truth.
        if event["error"] == 0 and event.get("watermark", end) < end:
            yield f"a stale watermark: the end was already {end}", [proof, event]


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
        if event["error"] != POLICY_VIOLATION:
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


@claim
def groups_read_everything(history):
    reads = collections.defaultdict(list)
    for event in history.of("consume"):
        reads[event.get("group"), event["partition"]].append(event)
    for finish in history.of("groups_finished"):
        for group, partition in itertools.product(finish["groups"], finish["partitions"]):
            end, _ = history.ends.before(partition, finish["start"])
            if (missing := first_missing(reads[group, partition], end)) is not None:
                yield f"{group} never got {partition} at {missing} of {end}", []


@claim
def producer_ids_are_never_reused(history):
    given = {}
    for event in history.successes("producer_id"):
        if (first := given.setdefault(event["id"], event)) is not event:
            yield f"producer id {event['id']} was given twice", [first, event]


@claim
def refusals_are_retriable(history):
    for op, retriable in RETRIABLE.items():
        for event in history.of(op):
            if event["error"] not in (None, 0, *retriable):
                yield f"{op} was refused with code {event['error']}", [event]
    for event in history.of("produce"):
        if event["error"] and event["offset"] != -1:
            yield "a refusal carries an offset", [event]
    for event in history.of("client_failed"):
        yield "an application saw an error", [event]


@claim
def answers_come_in_bounded_time(history):
    silences = list(history.of("silence"))
    for event in history.of(*RETRIABLE):
        allowed = ANSWER_SECONDS + event.get("wait", 0)
        if "broker" in event and event["end"] - event["start"] > allowed:
            # The clock starts again when a paused broker, or a starved client, runs again.
            excuses = [
                silence["end"]
                for silence in silences
                if silence["broker"] in (None, event["broker"]) and silence["start"] < event["end"]
            ]
            if event["end"] - max([event["start"], *excuses]) > allowed:
                yield f"{event['op']} took {event['end'] - event['start']:.1f} s", [event]


@claim
def work_goes_on_where_promised(history):
    done = collections.defaultdict(list)
    for event in history.successes("produce", "latest", "committed"):
        done[event["op"], event.get("group") or event["partition"]].append(event)
    for window in history.of("progress"):
        wanted = [
            *itertools.product(["produce", "latest"], window["partitions"]),
            *itertools.product(["committed"], window["groups"]),
        ]
        for op, name in wanted:
            events = done[op, name]
            index = bisect.bisect_left(events, window["start"], key=lambda event: event["end"])
            within = itertools.takewhile(lambda e: e["end"] <= window["end"], events[index:])
            if not any(event["start"] >= window["start"] for event in within):
                yield f"no {op} succeeded for {name}", [window]
    for event in history.of("settle"):
        if not event["settled"]:
            yield "replicas or sealing did not catch up after healing", [event]


@claim
def the_bucket_is_sound(history):
    for event in history.of("bucket"):
        if event["overwrites"]:
            yield "an object was overwritten", [event]
    for event in history.of("verify"):
        if event["code"] != 0:
            yield "weir verify found fault", [event]


@claim
def brokers_stay_up_and_within_their_disks(history):
    for event in history.of("exit"):
        yield f"{event['process']} did not run and stop as asked", [event]
    for event in history.of("disk"):
        if event["bytes"] > event["capacity"]:
            yield "a log outgrew log.capacity", [event]


@claim
def the_history_is_complete(history):
    """An empty history would keep every other claim."""
    if not any(history.successes("produce")) or not any(history.of("sweep")):
        yield "nothing was acknowledged, or it was never read back", []


def violations(history):
    """{claim: [(what, events)]} for the claims that are broken."""
    found = {claim.__name__: list(claim(history)) for claim in CLAIMS}
    return {name: broken for name, broken in found.items() if broken}
