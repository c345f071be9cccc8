"""The checker can fail: each claim is shown a small history that breaks it, and it alone."""

import pytest

from chaos.check import CLAIMS, violations
from chaos.facts import HOLE, History
from chaos.plan import CAPPED, TRIMMED

P = "scans/0"
A, B, C = ["a", 1], ["b", 2], ["c", 3]


def event(op, start, end=None, **fields):
    return {"op": op, "start": start, "end": end or start + 0.5, "partition": P, **fields}


def produce(start, record, offset, error=0, **more):
    return event("produce", start, sent=[record], offset=offset, error=error, **more)


def fetch(start, offset, records, error=0, **more):
    read = [[at, *record] for at, record in records.items()]
    return event("fetch", start, offset=offset, records=read, error=error, **more)


def consume(start, offset, records):
    read = [[at, *record] for at, record in records.items()]
    return event("consume", start, offset=offset, records=read, group="g")


def answer(op, start, offset, error=0, **more):
    return event(op, start, offset=offset, error=error, group="g", **more)


def trim(start, offset, start_now, error=0):
    return answer("trim", start, offset, error, partition=TRIMMED, start_now=start_now)


def capped(op, start, offset, error=0):
    return answer(op, start, offset, error, partition=CAPPED)


def trimmed(op, start, offset, error=0):
    return answer(op, start, offset, error, partition=TRIMMED)


def sweep(start, records, name="sweep"):
    read = fetch(start + 1, 0, records, client=name)
    return [read, event("sweep", start, start + 2, client=name, partitions=[P])]


# What follows the sweep, from time 10 on, is each case's own.
SOUND = [produce(1, A, 0), produce(2, B, 1), answer("commit", 3, 2), *sweep(4, {0: A, 1: B})]
UNKNOWN_C = produce(10, C, -1, error=7)
TIMED = fetch(10, 0, {0: A, 1: B}, times=[5000, 9000])
RESTORE = event("disaster", 10, how="restore", sealed_ends={P: 2})

BROKEN = {
    "nothing_acknowledged_or_seen_is_lost": {
        "an ack": sweep(10, {0: A}, "later"),
        "an ack without an offset": [produce(10, C, None), *sweep(12, {0: A, 1: B}, "later")],
        "a record seen but never acknowledged": [
            UNKNOWN_C,
            fetch(11, 2, {2: C}),
            *sweep(12, {0: A, 1: B}, "later"),
        ],
    },
    "an_offset_holds_one_record": {
        "another read there": [UNKNOWN_C, fetch(11, 1, {1: C})],
        "two acks at once": [produce(10, C, 2), produce(10, ["d", 4], 2)],
    },
    "a_record_has_one_offset": {
        "read twice": [fetch(10, 2, {2: A})],
        "a resend taken as new": [produce(10, B, 2)],
    },
    "only_what_was_sent_and_not_refused_is_read": {
        "refused": [produce(10, C, -1, error=6), fetch(11, 2, {2: C})],
        "altered": [UNKNOWN_C, fetch(11, 2, {2: ["c", 99]})],
        "sent to another life of the topic": [
            produce(10, C, -1, error=7, partition="scans#1/0"),
            fetch(11, 2, {2: C}),
        ],
        "never sent": [fetch(10, 2, {2: C})],
        "read before it was sent": [fetch(9, 2, {2: C}), UNKNOWN_C],
        "a bad checksum": [fetch(10, 0, {}, intact=False)],
    },
    "reads_are_dense": {
        "a gap": [UNKNOWN_C, fetch(11, 0, {0: A, 2: C})],
        "a fetch skips ahead": [fetch(10, 0, {1: B})],
        "a consumer is reset": [consume(10, 2, {0: A})],
        "the start moves": [answer("earliest", 10, 1)],
    },
    "offsets_follow_the_order_of_sending": {
        "behind an earlier ack": [produce(10, C, 3), produce(11, ["d", 4], 2)],
        "an ack without an offset": [
            produce(10, C, None, client="p", number=0),
            produce(10, ["d", 4], 2, client="p", number=1),
            fetch(11, 3, {3: C}),
        ],
        "within one producer": [
            produce(10, C, 3, client="p", number=0),
            produce(10, ["d", 4], 2, client="p", number=1),
        ],
    },
    "what_was_acknowledged_is_visible": {
        "a stale latest offset": [answer("latest", 10, 1)],
        "a stale empty fetch": [fetch(10, 1, {}, watermark=1)],
        "records with a stale watermark": [fetch(10, 0, {0: A}, watermark=1)],
        "a record beyond the watermark": [UNKNOWN_C, fetch(11, 2, {2: C}, watermark=2)],
    },
    "searches_find_the_first_record_of_that_time": {
        "a later one": [TIMED, answer("search", 11, 1, time=4000, found=9000)],
        "an earlier one": [TIMED, answer("search", 11, 0, time=6000, found=5000)],
        "none": [TIMED, answer("search", 11, -1, time=6000, found=-1)],
    },
    "retention_takes_only_what_is_due": {
        "the start moves early": [TIMED, answer("retained", 21, 2)],
        "out of range early": [TIMED, answer("glean", 21, 1, error=1)],
        "a batch too many": [capped("retained", 10, 11), capped("latest", 11, 30)],
        "out of range within the size": [capped("glean", 10, 10, 1), capped("latest", 11, 30)],
    },
    "retention_comes_to_rest_exactly": {
        "short": [event("rest", 10, offset=4, due=5)],
        "beyond": [event("rest", 10, offset=6, due=5)],
    },
    "deleting_records_is_exact_and_for_good": {
        "too few": [trim(10, 5, 4)],
        "too many": [trim(10, 5, 6)],
        "unasked": [trimmed("retained", 10, 1)],
        "the start goes back": [trim(10, 5, 5), trimmed("retained", 11, 4)],
        "a deleted record is served": [trim(10, 5, 5), trimmed("glean", 11, 4)],
        "the first one left is not": [trim(10, 5, 5), trimmed("glean", 11, 5, error=1)],
    },
    "a_misnumbered_batch_is_refused": {
        "a gap": [answer("gap", 10, 2)],
        "an old epoch": [answer("zombie", 10, 2)],
        "excused for ever": [answer("gap", 10, -1, error=6)] * 50,
    },
    "leader_epochs_never_go_back": {
        "along a partition": [fetch(10, 0, {0: A, 1: B}, stamps=[[0, 2], [1, 1]])],
        "between readers": [fetch(10, 0, {0: A}, stamps=[[0, epoch]]) for epoch in (1, 2)],
        "between leaders": [answer("latest", at, 2, epochs={P: 20 - at}) for at in (10, 11)],
        "after a restore": [
            event("metadata", 9, error=0, epochs={P: 5}),
            RESTORE,
            event("metadata", 11, error=0, epochs={P: 1}),
        ],
    },
    "a_disaster_reuses_no_offset": {
        "no hole": [RESTORE, produce(11, C, 2)],
        "not read-only": [RESTORE, answer("too_soon", 11, 2 + HOLE)],
    },
    "access_is_only_as_granted": {
        "a stranger is answered": [answer("trespass", 10, -1, error=6)],
        "a writer reads": [answer("forbidden", 10, 0)],
        "a grant is not heeded": [answer("allowed", 10, 0, error=30)],
    },
    "committed_offsets_never_go_back": {
        "forgotten": [answer("committed", 10, -1)],
        "an older one": [answer("commit", 10, 5), answer("committed", 11, 2)],
        "a rewind is reported": [answer("commit", 10, 1)],
    },
    "committed_offsets_were_committed": {
        "invented": [answer("committed", 10, 9)],
        "refused, yet stored": [
            answer("commit", 10, 9, error=None),
            answer("commit", 11, 5, error=44),
            answer("committed", 12, 5),
        ],
        "refused for a full log, yet stored": [
            answer("commit", 10, 9, error=15),
            answer("committed", 11, 9),
        ],
        "a step forward is refused": [answer("commit", 10, 9, error=44)],
    },
    "groups_read_everything": {
        "skipped": [
            consume(10, None, {1: B}),
            event("groups_finished", 11, groups=["g"], partitions=[P]),
        ],
    },
    "producer_ids_are_never_reused": {
        "twice": [event("producer_id", at, error=0, id=7) for at in (10, 11)],
    },
    "refusals_are_retriable": {
        "a produce": [produce(10, C, -1, error=89)],
        "a fetch": [fetch(10, 0, {}, error=7)],
        "a refusal with an offset": [produce(10, C, 0, error=6)],
        "a stock client gives up": [event("client_failed", 10)],
    },
    "answers_come_in_bounded_time": {
        "late": [answer("latest", 10, -1, error=6, end=21, broker=0)],
        "never, while another broker is paused": [
            answer("latest", 10, -1, error=None, end=25, broker=0),
            event("silence", 9, 24, broker=1),
        ],
    },
    "work_goes_on_where_promised": {
        "no ack": [event("progress", 10, 20, partitions=[P], groups=[]), answer("latest", 11, 2)],
        "no coordinator": [event("progress", 10, 20, partitions=[], groups=["g"])],
        "never in sync": [event("settle", 10, settled=False)],
    },
    "the_bucket_is_sound": {
        "an overwrite": [event("bucket", 10, overwrites=1)],
        "verify fails": [event("verify", 10, code=1)],
    },
    "brokers_stay_up_and_within_their_disks": {
        "an exit": [event("exit", 10, process="broker 0")],
        "a large log": [event("disk", 10, bytes=11, capacity=10)],
    },
}

ALLOWED = {
    "nothing more": [],
    "an unknown fate commits": [UNKNOWN_C, fetch(11, 2, {2: C})],
    "a refused batch is sent again": [
        produce(10, C, -1, error=6),
        produce(11, C, 2),
        fetch(12, 2, {2: C}),
    ],
    "an ack has no offset": [produce(10, C, None), *sweep(12, {0: A, 1: B, 2: C}, "later")],
    "a search finds the first": [TIMED, answer("search", 11, 1, time=6000, found=9000)],
    "a search finds nothing newer": [TIMED, answer("search", 11, -1, time=9001, found=-1)],
    "what is due is removed": [TIMED, answer("retained", 21, 1)],
    "the size is kept": [capped("retained", 10, 10), capped("latest", 11, 30)],
    "a deletion of unknown fate is done": [trim(10, 5, -1, error=7), trimmed("retained", 11, 5)],
    "a deletion below the start": [trim(10, 5, 5), trim(11, 2, 5), trimmed("glean", 12, 4, 1)],
    "a gap is excused, then refused": [answer("gap", 10, -1, error=code) for code in (6, 45)],
    "readers step over a hole": [
        RESTORE,
        produce(11, C, 2 + HOLE),
        fetch(12, 7, {2 + HOLE: C}),
        *sweep(13, {0: A, 1: B, 2 + HOLE: C}, "later"),
    ],
    "a resend gets its first offset": [produce(10, A, 0)],
    "an answer misses a concurrent write": [produce(10, C, 2), answer("latest", 10.2, 2)],
    "a slow bucket gives an empty fetch": [fetch(10, 0, {}, watermark=2)],
    "a batch starts before the offset asked for": [fetch(10, 1, {0: A, 1: B})],
    "a member's old commit is ignored": [answer("commit", 10, 1, member=True)],
    "a rewind is refused": [answer("commit", 10, 1, error=44)],
    "a paused broker is silent": [
        answer("latest", 10, -1, error=None, end=25, broker=0),
        event("silence", 9, 24, broker=0),
    ],
}


def broken_by(events):
    return set(violations(History([dict(event) for event in events])))


@pytest.mark.parametrize("claim, case", [(c, case) for c in BROKEN for case in BROKEN[c]])
def test_each_violation_is_caught_by_its_claim(claim, case):
    assert broken_by(SOUND + BROKEN[claim][case]) == {claim}


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_promises_allow_is_no_violation(case):
    assert broken_by(SOUND + ALLOWED[case]) == set()


def test_out_of_range_for_an_offset_that_exists_is_caught():
    assert "what_was_acknowledged_is_visible" in broken_by([*SOUND, fetch(10, 1, {}, error=1)])


def test_an_empty_history_proves_nothing():
    assert broken_by([]) == {"the_history_is_complete"}


def test_every_claim_has_a_case():
    assert {claim.__name__ for claim in CLAIMS} == {*BROKEN, "the_history_is_complete"}
