"""The checker can fail: each claim is shown a small history that breaks it, and it alone."""

import pytest

from chaos.batches.doctor import DOCTORS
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


def stretch(start, offset, count, digest, client="member", expected=None, **more):
    return event("stretch", start, offset=offset, count=count, digest=digest, client=client, expected=expected, **more)


def member_commits(*times):
    return [answer("commit", at, 2, member=True) for at in times]


def pause_of(group, seconds):
    events = [*member_commits(10, 200), *(answer("committed", 20 + at, 2) for at in range(seconds))]
    return [{**each, "group": group} for each in events]


def alarm(start, said):
    return event("alarm", start, process="broker 0", said=said)


def held(start, end, how):
    return event("held", start, end, group="g", how=how)


def freight(start, swept, name="swept"):
    """Each of `swept` is an offset, a count and a digest."""
    return [*(stretch(start, *each, client=name) for each in swept), event("freight_sweep", start + 1, client=name)]


# What follows the sweep, from time 10 on, is each case's own.
SOUND = [produce(1, A, 0), produce(2, B, 1), answer("commit", 3, 2), *sweep(4, {0: A, 1: B})]
UNKNOWN_C = produce(10, C, -1, error=7)
TIMED = fetch(10, 0, {0: A, 1: B}, times=[5000, 9000])
RESTORE = event("disaster", 10, how="restore", sealed_ends={P: 2})
REVIVAL = event("disaster", 10, how="revive", sealed_ends={})
# Five records of freight. The digest of the first two is 30, and of the others 70.
ACKS = event("acks", 10, rank=0, count=5, digest=100)
FREIGHT = [ACKS, *freight(11, [(0, 2, 30), (2, 3, 70)])]

def transaction(outcome, *keys):
    return event("transaction", 10, keys=keys, outcome=outcome)


def swept(*keys, held_back=()):
    read = event("committed_read", 20, client="sweeper", keys=["paid", *keys])
    return [transaction("committed", "paid"), read, event("transactions_swept", 20, held_back=held_back)]


def moved(*turns):
    """Each turn is a step of one group, or the offsets that a look at it gives."""
    look = lambda at, offsets: event("group_offsets", at, group="g", error=0, offsets=offsets)
    step = lambda at, kind, offset, outcome: event("group_step", at, group="g", kind=kind, offset=offset, outcome=outcome)
    return [look(at, turn) if isinstance(turn, list) else step(at, *turn) for at, turn in enumerate([[8, 8], *turns], 10)]


def rows(outcome="committed", **written):
    return event("rows", 10, outcome=outcome, rows={row.replace("_", "-"): ["k", offset] for row, offset in written.items()})


def rebuilt(at, *last, transactional=(), wrong=(), is_clean=True):
    read = event("table", at, table={"k": last} if last else {}, transactional=transactional, wrong=wrong, is_whole=True)
    return [read, event("tables_settled", at, is_clean=is_clean)]


BROKEN = {
    "a_rebuilt_table_has_the_latest_value_of_every_key": {
        "a key is lost": [rows(a=0), *rebuilt(50)],
        "a key expires early": [event("rows_expire", 1, seconds=60), rows(a=0), *rebuilt(50)],
        "a value is stale": [rows(a=0, b=1), *rebuilt(50, 0, "a")],
        "a deleted value is back": [rows(a=0, b_tombstone=1), *rebuilt(50, 0, "a")],
        "a tombstone goes early": [rows(a=0, b_tombstone=1), *rebuilt(15)],
    },
    "compaction_alters_and_revives_no_record": {
        "at another offset": [rows(a=0), *rebuilt(50, 1, "a")],
        "with another value": [rows(a=0), *rebuilt(50, 0, "a", wrong=["a"])],
        "aborted": [rows("aborted", a=0), rows(b=1), *rebuilt(50, 1, "b", transactional=["a"])],
    },
    "compaction_comes_to_rest_with_only_the_latest_values": {"old values stay": [rows(a=0), *rebuilt(50, 0, "a", is_clean=False)]},
    "offsets_go_back_only_as_asked_wholly_and_once": {
        "a commit lowers them": moved(("commit", 3, "done"), [3, 3]),
        "a late commit lowers them": moved(("commit", 3, "unknown"), [8, 8], [3, 3]),
        "a rewind is lost": moved(("rewind", 3, "done"), [8, 8]),
        "a rewind is undone": moved(("rewind", 3, "done"), [3, 3], [8, 8]),
        "a rewind is torn": moved(("rewind", 3, "unknown"), [3, 8]),
        "a refused rewind acts": moved(("rewind", 3, "refused"), [3, 3]),
        "a copy acts": moved(("late copy", 3, "unknown"), [3, 3]),
        "a rewind acts after a later commit": moved(("rewind", 3, "unknown"), [8, 8], ("commit", 9, "done"), [9, 9], [3, 3]),
        "a rewind before the upgrade": [*moved(("rewind", 3, "done"), [3, 3]), event("command", 30, command=["upgrade", "finish"], worked=True)],
    },
    "a_transaction_is_read_wholly_once_and_only_if_committed": {
        "lost": [transaction("committed", "a"), *swept()],
        "torn": [transaction("unknown", "a", "b"), *swept("a")],
        "repeated": [transaction("committed", "a"), *swept("a", "a")],
        "aborted": [transaction("aborted", "a"), *swept("a")],
        "a zombie's": [transaction("committed by a zombie", "a"), *swept()],
    },
    "no_transaction_hangs": {"readers are held back": swept(held_back=[2]), "none commits": [transaction("unknown", "a")]},
    "freight_is_kept_as_it_was_acknowledged": {
        "the last are lost": [ACKS, *freight(11, [(0, 2, 30)])],
        "all are lost": [ACKS, *freight(11, [])],
        "one is altered, or not at its offset": [ACKS, *freight(11, [(0, 5, 101)])],
        "one was never acknowledged": [ACKS, *freight(11, [(0, 5, 100), (5, 1, 9)])],
        "an offset was given twice": [{**ACKS, "count": 6}, *freight(11, [(0, 5, 100)])],
        "a restore loses some": [*FREIGHT, *freight(20, [(0, 2, 30)], "restored")],
    },
    "freight_is_stored_once_and_in_order": {"a repeat": [event("leap", 10, number=3, expected=5)]},
    "every_reader_gets_the_same_freight": {
        "other records": [*FREIGHT, stretch(9, 2, 3, 71)],
        "records that are gone": [*FREIGHT, stretch(9, 2, 4, 70)],
    },
    "freight_is_read_without_a_gap": {
        "a reader skips": [*FREIGHT, stretch(9, 2, 3, 70, expected=1)],
        "a reader is reset": [*FREIGHT, stretch(9, 0, 2, 30, expected=5)],
        "a hole without a disaster": [*FREIGHT, stretch(12, 2 + HOLE, 3, 70, expected=2)],
        "a reader skips beyond a hole": [*FREIGHT, REVIVAL, stretch(12, 2 + HOLE, 3, 70, expected=1)],
    },
    "groups_read_all_freight": {
        "skipped": [*FREIGHT, stretch(9, 2, 3, 70, group="g"), event("group_done", 10, group="g")],
        "stopped short": [*FREIGHT, stretch(9, 0, 2, 30, group="g"), event("group_done", 10, group="g")],
    },
    "a_partition_has_one_owner": {"two at once": [held(10, 20, "revoked"), held(19, 30, "revoked")]},
    "the_freight_history_is_complete": {"never counted": [event("rate", 10, count=5)]},
    "the_runbooks_work": {"a step fails": [event("step", 10, what="finish the upgrade", worked=False)]},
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
        "a follower is behind an ack of freight": [answer("reached", 10, 9), fetch(11, 0, {}, watermark=8)],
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
        "the old secret still works": [event("old_secret", 10, worked=True)],
        "a deleted user is served": [answer("revoked", 10, 0)],
        "a writer reads": [answer("forbidden", 10, 0)],
        "a grant is not heeded": [answer("allowed", 10, 0, error=30)],
    },
    "committed_offsets_never_go_back": {
        "forgotten": [answer("committed", 10, -1)],
        "an older one": [answer("commit", 10, 5), answer("committed", 11, 2)],
        "a rewind is reported": [answer("commit", 10, 1)],
    },
    "committed_offsets_were_committed": {
        "beyond the end": [answer("overshoot", 10, 1 << 50)],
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
    "groups_go_on": {
        "a rebalance without end": [*member_commits(10, 200), *(answer("committed", at, 2) for at in range(20, 180))],
        "a short session": pause_of("sorters", 81),
        "no rebalance to wait for": pause_of("tracking", 106),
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
        "never, after the power is back": [
            answer("latest", 10, -1, error=None, end=25, broker=0),
            event("severed", 5, 9, broker=0),
        ],
        "never, while another broker is paused": [
            answer("latest", 10, -1, error=None, end=25, broker=0),
            event("silence", 9, 24, broker=1),
        ],
    },
    "work_goes_on_where_promised": {
        "no ack": [event("progress", 10, 20, partitions=[P], groups=[]), answer("latest", 11, 2)],
        "no coordinator": [event("progress", 10, 20, partitions=[], groups=["g"])],
        "one broker stops the sealing": [event("sealing", 10, goes_on=False)],
        "never in sync": [event("settle", 10, settled=False)],
    },
    "no_alarm_is_false": {
        "a missing object": [REVIVAL, alarm(11, "retention: 7 is missing from the bucket; put it back")],
        "old disks": [event("fault", 10, name="roll_back"), alarm(11, "its voters' disks are old copies")],
        "a taken id, too soon": [alarm(10, "duplicate broker id 1"), event("fault", 11, name="replaced_broker_returns")],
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
    "a rewind of unknown fate acts late": moved(("rewind", 3, "unknown"), [8, 8], [3, 3]),
    "a group that allows it takes a lower commit": moved(("allow", None, "done"), ("commit", 3, "done"), [3, 3]),
    "a true alarm": [event("fault", 10, name="replaced_broker_returns"), alarm(11, "duplicate broker id 1")],
    "two sessions and a rebalance": pause_of("sorters", 80),
    "a group waits while it has no coordinator": [*member_commits(10, 200), *(answer("committed", at, 2) for at in range(20, 99))],
    "a group reads freight in other stretches": [
        *FREIGHT,
        stretch(8, 0, 2, 30, group="g"),
        stretch(9, 0, 5, 100, group="g"),
        event("group_done", 10, group="g"),
    ],
    "freight that a revival moved is read again": [*FREIGHT, REVIVAL, stretch(12, 2 + HOLE, 3, 70, expected=5)],
    "a member that was put out reads on": [held(10, 20, "lost"), held(19, 30, "revoked")],
    "a machine without power never answers": [
        answer("latest", 10, -1, error=None, end=25, broker=0),
        event("severed", 11, 12, broker=0),
    ],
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
    "a deleted user is refused or put out": [answer("revoked", 10, 0, error=code) for code in (29, 41, None)],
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


@pytest.mark.parametrize("at, host, is_allowed", [(12, "old", True), (9, "old", False), (12, "new", False)])
def test_only_a_cluster_that_was_restored_from_may_refuse_a_change_for_good(at, host, is_allowed):
    restore = [event("disaster", 10, how="restore", sealed_ends={}, generation=1, safe=8), event("address", 10, host="new", generation=1)]
    refusal = event("batches.change", at, host=host, topic="note-1", request="create_topic", error=44)
    assert broken_by([*SOUND, *restore, refusal]) == (set() if is_allowed else {"each_refusal_has_a_documented_code"})


@pytest.mark.parametrize("at, offset, is_allowed", [(12, 2, True), (9, 2, False), (12, 1, False)])
def test_a_consumer_may_be_told_of_a_truncation_only_where_a_revival_made_a_hole(at, offset, is_allowed):
    why = f"{P}: topic scans partition 0 lost records; the client consumed to offset 5 epoch 3 but was reset to offset {offset} epoch 3"
    moved = [*FREIGHT, REVIVAL, stretch(12, 2 + HOLE, 3, 70, expected=5)]
    assert broken_by([*SOUND, *moved, event("client_failed", at, why=why)]) == (set() if is_allowed else {"refusals_are_retriable"})


def test_an_empty_history_proves_nothing():
    assert broken_by([]) == {"the_history_is_complete"}


def test_every_claim_has_a_case():
    assert {claim.__name__ for claim in CLAIMS} == {*BROKEN, *(claim.__name__ for claim in DOCTORS.values()), "the_history_is_complete"}
