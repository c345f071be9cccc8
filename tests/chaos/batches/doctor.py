"""Shows that the claims can fail: each function spoils a sound history in one way, and is listed with the claim that must then break."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from chaos.batches import check_answers, check_groups, check_records
from chaos.batches.encoding import FILLER_FIELDS, Fields, decode_batches, newest_time
from chaos.batches.facts import Event, Facts, Violations
from chaos.batches.plan import EARLIEST, LATEST, RETENTION_MS, topic_of
from chaos.batches.shortening import shorten
from chaos.facts import History
from chaos.history import read

Events = list[dict[str, Any]]
Claim = Callable[[Facts], Violations]
Doctor = Callable[[Events], None]
DOCTORS: dict[Doctor, Claim] = {}


def breaks(claim: Claim) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        DOCTORS[doctor] = claim
        return doctor

    return register


def unnoticed(folder: Path) -> list[str]:
    """The ways of spoiling this history that their claims miss."""

    def is_noticed(doctor: Doctor) -> bool:
        doctor(events := read(folder))
        return any(DOCTORS[doctor](Facts(History(events))))

    return [doctor.__name__ for doctor in DOCTORS if not is_noticed(doctor)]


def every(events: Events, op: str, **fields: object) -> Events:
    return [event for event in events if event["op"] == f"batches.{op}" and all(event[key] == it for key, it in fields.items())]


def last_row(events: Events, op: str, is_wanted: Callable[[list[Any]], object]) -> list[Any]:
    return [row for event in every(events, op) for row in event["rows"] if is_wanted(row)][-1]


def last_ack(events: Events, is_idempotent: bool = False) -> dict[str, Any]:
    return [it for it in every(events, "produce", partition="keep/0", error=0) if (it["producer"] >= 0) == is_idempotent][-1]


def last_sweep(events: Events) -> dict[str, Any]:
    return every(events, "sweep", partition="keep/0")[-1]


@breaks(check_records.no_batch_is_lost)
def lose_the_last_batches(events: Events) -> None:
    sweep, ack = last_sweep(events), last_ack(events)
    sweep["batches"] = [batch for batch in sweep["batches"] if batch[0] < ack["offset"]]


@breaks(check_records.batches_lie_densely_and_their_epochs_rise)
def leave_a_gap(events: Events) -> None:
    del last_sweep(events)["batches"][3]


@breaks(check_records.an_offset_holds_one_batch)
def reuse_an_offset(events: Events) -> None:
    last_ack(events)["offset"] = 0


@breaks(check_records.a_name_never_reuses_an_offset)
def begin_a_namesake_at_an_old_offset(events: Events) -> None:
    events += [last_ack(events) | {"partition": f"phoenix#{life}/0"} for life in (0, 1)]


@breaks(check_records.a_connections_batches_keep_their_order)
def overtake_on_one_connection(events: Events) -> None:
    ack = last_ack(events)
    events.append(ack | {"turn": ack["turn"] + 1, "offset": 0})


@breaks(check_records.a_batch_is_read_as_it_was_sent)
def store_a_refused_batch(events: Events) -> None:
    last_ack(events).update(error=19, offset=-1)


def read_a_shortened_batch(events: Events, topic: str, fields: list[Fields]) -> dict[str, Any]:
    """Adds a fetch that gets a batch without its first record. Gives the trim that would explain that."""
    ack = [it for it in every(events, "produce", error=0) if topic_of(it["partition"]) == topic and it["count"] > 1][-1]
    start, at = ack["offset"] + 1, {"start": events[-1]["end"] + 1, "end": events[-1]["end"] + 2}
    batch = decode_batches(shorten(Event(**ack), 1, fields))[0]._replace(offset=start)
    events.append({"op": "batches.fetch", "rows": [[ack["partition"], start, 0, start + batch.span, start, -1, [batch]]], **at})
    return {"op": "batches.trim", "partition": ack["partition"], "offset": start, "error": 0, **at}


@breaks(check_records.a_batch_is_read_as_it_was_sent)
def shorten_a_batch_without_a_trim(events: Events) -> None:
    read_a_shortened_batch(events, "keep", FILLER_FIELDS)


@breaks(check_records.a_batch_is_read_as_it_was_sent)
def change_a_record_of_a_shortened_batch(events: Events) -> None:
    key, _, headers = FILLER_FIELDS[1]
    events.append(read_a_shortened_batch(events, "trim", [FILLER_FIELDS[0], (key, b"changed", headers), *FILLER_FIELDS[2:]]))


@breaks(check_records.a_restored_cluster_waits_for_resume)
def write_before_resume(events: Events) -> None:
    at = {"start": 0, "end": 0, "generation": 1}
    events += [{"op": "disaster", "sealed_ends": {}, "safe": 0, **at}, {"op": "address", "host": "new", **at}]
    last_ack(events)["host"] = "new"


@breaks(check_records.a_start_moves_only_as_asked_and_for_good)
def undo_a_deletion_of_records(events: Events) -> None:
    every(events, "trim", error=0)[-1]["offset"] += 10**6


@breaks(check_records.no_batch_expires_early)
def expire_a_tenth_of_a_second_early(events: Events) -> None:
    ack = every(events, "produce", partition="aged/0", error=0)[-1]
    at = (newest_time(ack["time"], ack["count"]) + RETENTION_MS) / 1000 - 0.1
    row = [ack["partition"], EARLIEST, 0, -1, ack["offset"] + ack["count"], 0]
    events.append({"op": "batches.list", "start": at, "end": at, "rows": [row]})


@breaks(check_records.a_producers_batches_are_stored_once_and_in_order)
def store_a_batch_twice(events: Events) -> None:
    sweep, ack = last_sweep(events), last_ack(events, is_idempotent=True)
    sweep["batches"] += [[sweep["last"], *batch[1:]] for batch in sweep["batches"] if batch[0] == ack["offset"]]


@breaks(check_records.a_retry_is_answered_like_its_original)
def give_a_retry_another_offset(events: Events) -> None:
    events.append(last_ack(events, is_idempotent=True) | {"offset": 10**9})


@breaks(check_records.no_fetch_skips_a_batch)
def skip_a_batch(events: Events) -> None:
    del last_row(events, "fetch", lambda row: len(row[-1]) > 2)[-1][0]


@breaks(check_records.no_fetch_is_empty_for_want_of_data)
def answer_with_nothing(events: Events) -> None:
    for row in [fetch for fetch in every(events, "fetch") if any(row[-1] for row in fetch["rows"])][-1]["rows"]:
        row[-1] = []


@breaks(check_records.a_log_takes_no_write_before_it_has_three_voters)
def write_with_too_few_brokers(events: Events) -> None:
    ack = last_ack(events)
    events.append({"op": "too_few_brokers", "start": ack["start"] - 1, "end": ack["end"] + 1})


@breaks(check_records.no_end_is_stale)
def give_a_stale_end(events: Events) -> None:
    last_row(events, "list", lambda row: row[1:3] == [LATEST, 0] and row[4] > 0)[4] = 0


@breaks(check_records.a_search_finds_the_first_record_within_its_batch)
def find_the_second_record(events: Events) -> None:
    last_row(events, "list", lambda row: topic_of(row[0]) == "keep" and row[1] > 0 and row[2] == 0 and row[4] > 0)[4] += 1


@breaks(check_groups.no_group_offset_falls)
def forget_a_commit(events: Events) -> None:
    last_row(events, "committed", lambda row: row[1] > 0)[1] = -1


@breaks(check_groups.each_commit_gets_the_right_verdict)
def take_a_commit_beyond_the_end(events: Events) -> None:
    last_row(events, "commit", lambda row: row[2] == 1)[2] = 0


@breaks(check_groups.no_two_members_are_given_one_partition)
def add_a_second_owner(events: Events) -> None:
    events.append([event for event in every(events, "owns") if event["indexes"]][-1] | {"member": "another"})


@breaks(check_groups.a_member_that_is_heard_stays_a_member)
def rebalance_without_cause(events: Events) -> None:
    every(events, "heartbeat")[-1]["error"] = 27


@breaks(check_groups.applications_get_each_record_once_and_no_error)
def let_a_group_miss_records(events: Events) -> None:
    for poll in every(events, "polled", reader="consumer"):
        poll["rows"] = [row for row in poll["rows"] if row[1] != 5]


@breaks(check_answers.each_refusal_has_a_documented_code)
def refuse_with_an_unknown_error(events: Events) -> None:
    every(events, "produce", error=6)[-1]["error"] = -1


@breaks(check_answers.acknowledged_changes_to_topics_last)
def lose_the_topics(events: Events) -> None:
    every(events, "topics")[-1]["topics"] = {}


@breaks(check_answers.clients_are_told_only_of_their_own_listener)
def name_both_listeners(events: Events) -> None:
    every(events, "metadata")[-1]["ports"] = [9092, 9094]


@breaks(check_answers.no_request_hangs)
def leave_a_request_unanswered(events: Events) -> None:
    events.append(last_ack(events) | {"op": "batches.hang", "request": "produce"})
