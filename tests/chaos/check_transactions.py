"""The claims about what `transactions.py` records."""

from collections.abc import Iterator
from typing import Any

from chaos.facts import claim

Breach = tuple[str, list[Any]]


@claim
def a_transaction_is_read_wholly_once_and_only_if_committed(history: Any) -> Iterator[Breach]:
    by_key = {key: event for event in history.of("transaction") for key in event["keys"]}
    read: dict[str, set[str]] = {"follower": set(), "sweeper": set()}
    for event in history.of("committed_read"):
        for key in event["keys"]:
            if key in read[event["client"]]:
                yield f"{key} was read twice", [event]
            if key not in by_key or by_key[key]["outcome"] not in ("committed", "unknown"):
                yield f"{key} was read, and never committed", [event, by_key.get(key)]
            read[event["client"]].add(key)
    is_swept = any(not sweep["held_back"] for sweep in history.of("transactions_swept"))
    for event in history.of("transaction"):
        keys = set(event["keys"])
        if event["outcome"] == "committed by a zombie":
            yield "a producer that had been fenced committed", [event]
        is_owed = event["outcome"] == "committed" or any(keys & seen for seen in read.values())
        if is_swept and is_owed and not keys <= read["sweeper"]:
            yield f"the sweep lacks {sorted(keys - read['sweeper'])}", [event]


@claim
def no_transaction_hangs(history: Any) -> Iterator[Breach]:
    for sweep in history.of("transactions_swept"):
        if sweep["held_back"]:
            yield "readers were still held back long after the last timeout", [sweep]
    outcomes = {event["outcome"] for event in history.of("transaction")}
    if outcomes and ("committed" not in outcomes or not any(history.of("transactions_swept"))):
        yield "no transaction was committed, or they were never read back", []


@claim
def a_copy_has_just_the_records_below_its_offsets(history: Any) -> Iterator[Breach]:
    for event in history.of("copied"):
        if not any(event["copies"]):
            yield "nothing was copied", []
        for index, (end, originals, copies) in enumerate(zip(event["offsets"], event["originals"], event["copies"], strict=True)):
            owed = [key for offset, key in originals if offset < end]
            if owed != [key for _, key in copies]:
                yield f"partition {index} has {len(owed)} records below {end}, and its {len(copies)} copies differ from them", []


@claim
def a_disaster_tears_only_the_transactions_that_it_names(history: Any) -> Iterator[Breach]:
    for sweep in history.of("stranded_swept"):
        name, read = sweep["name"], keys_of(sweep["originals"] + sweep["held"])
        during = [it for it in history.of("advice", "command", "disaster") if sweep["start"] < it["end"] < sweep["end"]]
        report = "".join(str(it.get("said")) for it in during)
        struck = max(it["end"] for it in during if it["op"] == "disaster")
        if not sweep["have_ended"]:
            yield f"transactions in {name} were still open long after the disaster", []
        if not read or not any(sweep["copies"]):
            yield f"nothing was committed in {name}, or nothing copied", []
        for event in (it for it in history.of("stranded") if it["client"].startswith(f"{name}-")):
            kept, lost = read.intersection(event["keys"]), set(event["keys"]) - read
            if kept and event["outcome"] not in ("committed", "unknown"):
                yield f"{sorted(kept)} were read, and never committed", [event]
            elif kept and lost and f'"{event["client"]}"' not in report:
                yield f"a transaction lacks {sorted(lost)}, and no report names its id", [event]
            elif lost and event["outcome"] == "committed" and event["decided"] > struck and sweep["is_same_address"]:
                yield f"a transaction was committed after the disaster, and lacks {sorted(lost)}", [event]
        may_skip = f'"{name}-copy":' in report and "may skip input" in report
        for end, originals, copies in zip(sweep["offsets"], sweep["originals"], sweep["copies"], strict=True):
            if not may_skip and (skipped := {key for offset, key in originals if offset < end} - keys_of([copies])):
                yield f"the copy of {name} skipped {sorted(skipped)}", []


def keys_of(partitions: list[Any]) -> set[str]:
    return {key for records in partitions for _, key in records}
