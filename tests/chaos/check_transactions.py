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
