"""Checks a history against each claim in README.md. It needs nothing but the history.

A claim is a function that yields (what is wrong, the events that show it).
"""

import bisect
import collections
import itertools
import math
from functools import partial

from chaos import check_freight, check_rewinds, check_status, check_tables, check_transactions  # noqa: F401 (they add claims)
from chaos.batches import check_answers, check_groups, check_records  # noqa: F401 (so do these)
from chaos.check_groups import POLICY_VIOLATION
from chaos.facts import CLAIMS, Floor, claim
from chaos.plan import CAPPED, CAPPED_BATCHES, RETENTION_MS, TRIMMED

# The slowest of the stock clients' timeouts gives up after this long, beyond any wait it asked for.
ANSWER_SECONDS = 10

OFFSET_OUT_OF_RANGE, UNKNOWN_TOPIC_ID = 1, 100
OUT_OF_ORDER_SEQUENCE_NUMBER, INVALID_PRODUCER_EPOCH = 45, 47
NOT_AUTHORIZED = {29, 30}  # For a topic, and for a group.
# Success, no answer and REQUEST_TIMED_OUT. Every other code says "not written".
MAYBE_WRITTEN = {0, None, 7}
# For each request, the refusals that every stock client retries.
WRITE_AGAIN = {3, 5, 6, 7, 19, 20, 56, UNKNOWN_TOPIC_ID}
READ_AGAIN = {3, 6, 56, UNKNOWN_TOPIC_ID}
RETRIABLE = {
    "produce": WRITE_AGAIN,
    "chaff": WRITE_AGAIN,
    "gap": {*WRITE_AGAIN, OUT_OF_ORDER_SEQUENCE_NUMBER},
    "zombie": {*WRITE_AGAIN, INVALID_PRODUCER_EPOCH},
    "trim": {3, 5, 6, 7, 56},
    "acl": {41},
    "user": {41},
    "fetch": READ_AGAIN,
    "glean": {*READ_AGAIN, OFFSET_OUT_OF_RANGE},  # The last is judged with retention.
    "search": {3, 5, 6, 56},
    "retained": {3, 5, 6, 56},
    "latest": {3, 5, 6, 56},
    "earliest": {3, 5, 6, 56},
    "metadata": {3, 5},
    "coordinator": {14, 15},
    "commit": {3, 14, 15, 16, POLICY_VIOLATION},  # The last is judged by its own claim.
    "overshoot": {OFFSET_OUT_OF_RANGE, 3, 14, 15, 16},
    "committed": {14, 15, 16},
    "producer_id": {14},
    "create": {36, 41},  # 36: it exists already.
    "delete": {3, 7, 41},  # 7: it may have been made, and so must not be repeated unasked.
}


@claim
def nothing_acknowledged_or_seen_is_lost(history):
    for sweep in history.of("sweep"):
        reads = [event for event in history.reads() if event.get("client") == sweep["client"]]
        for partition in sweep["partitions"]:
            end, proof = history.ends.before(partition, sweep["start"])
            own = (event for event in reads if event["partition"] == partition)
            if (missing := history.first_missing(partition, own, end)) is not None:
                yield f"{sweep['client']} did not get {partition} at {missing} of {end}", [proof]
        for event in history.successes("produce"):
            if event["offset"] is None and event["end"] < sweep["start"]:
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
        past_holes = partial(history.past_holes, event["partition"])
        if any(past_holes(one + 1) != other for one, other in itertools.pairwise(offsets)):
            yield "a read has a gap or goes back", [event]
        # A fetch may begin before the offset asked for, at the start of its batch.
        elif event["op"] != "consume" and past_holes(asked) not in offsets:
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
    for event in history.reads():
        if event["records"][-1][0] >= event.get("watermark", math.inf):
            yield "a record lies beyond its own answer's watermark", [event]


@claim
def searches_find_the_first_record_of_that_time(history):
    timestamps = history.timestamps()
    newest_so_far = {partition: list(itertools.accumulate((time for _, time in records), max)) for partition, records in timestamps.items()}
    for event in history.successes("search"):
        records = timestamps[event["partition"]]
        index = bisect.bisect_left(newest_so_far.get(event["partition"], []), event["time"])
        first = records[index] if index < len(records) else None
        if event["offset"] == -1:
            end, proof = history.end_before(event)
            if first and first[0] < end:
                yield f"found nothing, though {first} was there", [proof, event]
        elif (event["offset"], event["found"]) != first:
            yield f"the first is {first}", [event]


def starts(history):
    """(event, offset) for each answer that says that all below the offset is gone."""
    for event in history.successes("retained"):
        yield event, event["offset"]
    for event in history.successes("trim"):
        yield event, event["start_now"]
    for event in history.of("glean"):
        if event["error"] == OFFSET_OUT_OF_RANGE:
            yield event, event["offset"] + 1


@claim
def retention_takes_only_what_is_due(history):
    timestamps = history.timestamps()
    ends = [event for event in history.successes("latest") if event["partition"] == CAPPED]
    for event, start in starts(history):
        if event["partition"] == CAPPED:
            # One probe asks, so these are in order. The next is no less than the end was then.
            index = bisect.bisect_left(ends, event["end"], key=lambda end: end["start"])
            for end in ends[index : index + 1]:
                if start > max(end["offset"] - CAPPED_BATCHES, 0):
                    yield f"from {start} there is less than retention.bytes", [event, end]
        elif event["partition"] != TRIMMED:
            records = timestamps[event["partition"]]
            taken = records[: bisect.bisect_left(records, (start,))]
            if max((time for _, time in taken), default=0) > event["end"] * 1000 - RETENTION_MS:
                yield f"a record below {start} was removed before its time", [event]


@claim
def retention_comes_to_rest_exactly(history):
    for event in history.of("rest"):
        if event["offset"] != event["due"]:
            yield f"{event['partition']} starts at {event['offset']}, not {event['due']}", [event]


@claim
def deleting_records_is_exact_and_for_good(history):
    asked, done = Floor(), Floor()
    for event in history.of("trim"):
        asked.lift(TRIMMED, event["offset"], {**event, "end": event["start"]})
        if event["error"] == 0:
            done.lift(TRIMMED, event["offset"], event)
            if event["start_now"] < event["offset"]:
                yield "DeleteRecords was answered before it was done", [event]
    for event, start in starts(history):
        most, proof = asked.before(event["partition"], event["end"])
        if event["partition"] == TRIMMED and start > max(most, 0):
            yield f"records were deleted up to {start}, not {most}", [proof, event]
    for event in history.successes("retained", "glean"):
        least, proof = done.before(event["partition"], event["start"])
        if event["offset"] < least:
            yield f"records below {least} were deleted, and are back", [proof, event]


@claim
def a_misnumbered_batch_is_refused(history):
    """Were one stored all the same, it would be read as a record that nobody sent."""
    for event in history.successes("gap", "zombie"):
        yield "a batch with a gap or an old epoch was acknowledged", [event]
    for op, code in ("gap", OUT_OF_ORDER_SEQUENCE_NUMBER), ("zombie", INVALID_PRODUCER_EPOCH):
        codes = [event["error"] for event in history.of(op)]
        if len(codes) >= 50 and code not in codes:
            yield f"every {op} was excused, and none got {code}", []


@claim
def leader_epochs_never_go_back(history):
    stamps = {}
    for event in history.reads():
        for offset, epoch in event.get("stamps", []):
            first = stamps.setdefault((event["partition"], offset), (epoch, event))
            if first[0] != epoch:
                yield f"the batch at {offset} has two epochs", [first[1], event]
    for one, other in itertools.pairwise(sorted(stamps)):
        if one[0] == other[0] and stamps[one][0] > stamps[other][0]:
            yield f"the epoch falls from {one} to {other}", [stamps[one][1], stamps[other][1]]
    # A broker's Metadata may be stale, but not a confirmed leader's, nor any after a restore.
    confirmed, told = Floor(), Floor()
    restores = [event["end"] for event in history.of("disaster") if event["how"] == "restore"]
    for event in history.events:
        for partition, epoch in event.get("epochs", {}).items():
            floors = [confirmed.before(partition, event["start"])] * (event["op"] == "latest")
            floors += [told.before(partition, time) for time in restores if time < event["start"]]
            for floor, proof in floors:
                if epoch < floor:
                    yield f"{partition} has epoch {epoch} after {floor}", [proof, event]
            told.lift(partition, epoch, event)
            if event["op"] == "latest":
                confirmed.lift(partition, epoch, event)


@claim
def a_disaster_reuses_no_offset(history):
    for event, offset, _, _ in history.sightings():
        if history.past_holes(event["partition"], offset) != offset:
            yield f"{offset} lies in a hole", [event]
    for event in history.successes("too_soon"):
        yield "a restored cluster took a write before it was resumed", [event]


@claim
def access_is_only_as_granted(history):
    for event in history.of("trespass"):
        if event["error"] is not None:
            yield "a request was answered without a login", [event]
    for event in history.of("forbidden"):
        if event["error"] not in (None, *NOT_AUTHORIZED):
            yield "a read that no ACL allows was not refused as such", [event]
    for event in history.of("allowed"):
        if event["error"] in NOT_AUTHORIZED:
            yield "a broker did not heed an ACL that it had acknowledged", [event]
    for event in history.successes("revoked"):
        yield "a user whose deletion had been acknowledged was served", [event]
    for event in history.of("old_secret"):
        if event["worked"]:
            yield "a secret that was replaced still opens the admin port", [event]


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
        if not check_freight.tells_of_moved_records(history, event):
            yield "an application saw an error", [event]


@claim
def answers_come_in_bounded_time(history):
    silences, severed = list(history.of("silence")), list(history.of("severed"))
    for event in history.of(*RETRIABLE):
        allowed = ANSWER_SECONDS + event.get("wait", 0)
        if "broker" in event and event["end"] - event["start"] > allowed:
            # A machine that lost power, or its link, can tell its clients nothing.
            cuts = (cut for cut in severed if cut["broker"] == event["broker"])
            if any(cut["start"] < event["end"] and event["start"] < cut["end"] for cut in cuts):
                continue
            # The clock starts again when a paused broker, or a starved client, runs again.
            excuses = [silence["end"] for silence in silences if silence["broker"] in (None, event["broker"]) and silence["start"] < event["end"]]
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
    for event in history.of("stall"):
        yield event["what"], [event]
    for event in history.of("sealing"):
        if not event["goes_on"]:
            yield "sealing stopped, though one broker alone lacked the bucket", [event]


@claim
def the_runbooks_work(history):
    for event in history.of("step"):
        if not event["worked"]:
            yield f"the operator could not {event['what']}", [event]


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
    if not any(history.successes("produce", "batches.produce")) or not any(history.of("sweep", "batches.sweep")):
        yield "nothing was acknowledged, or it was never read back", []
    for event in history.of("run_failed"):
        yield "the run itself failed", [event]


def violations(history):
    """{claim: [(what, events)]} for the claims that are broken."""
    found = {claim.__name__: list(claim(history)) for claim in CLAIMS}
    return {name: broken for name, broken in found.items() if broken}
