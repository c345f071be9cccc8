"""The claims about what `tables.py` records."""

import collections
import math
from collections.abc import Iterator
from typing import Any

from chaos.facts import claim
from chaos.plan import TOMBSTONE_SECONDS

Breach = tuple[str, list[Any]]


@claim
def a_rebuilt_table_has_the_latest_value_of_every_key(history: Any) -> Iterator[Breach]:
    # By key: the offset of each tombstone that may have been committed, and when it was sent.
    tombstones = collections.defaultdict(list)
    for event in history.of("rows"):
        for row, (key, offset) in event["rows"].items():
            if row.endswith("-tombstone") and event["outcome"] != "aborted":
                tombstones[key].append((math.inf if offset is None else offset, event["start"]))
    commits = sorted((it for it in history.of("rows") if it["outcome"] == "committed"), key=lambda it: -it["end"])
    retention = min((it["seconds"] for it in history.of("rows_expire")), default=math.inf)
    # By key: the offset of its last committed record, and when that was sent.
    owed: dict[str, tuple[int, float]] = {}
    for read in sorted((it for it in history.of("table") if it["is_whole"]), key=lambda it: it["start"]):
        while commits and commits[-1]["end"] < read["start"]:
            commit = commits.pop()
            for key, offset in commit["rows"].values():
                if offset is not None:
                    owed[key] = max(owed.get(key, (0, 0)), (offset, commit["start"]))
        is_slow = read["end"] - read["start"] >= TOMBSTONE_SECONDS
        for key, (offset, written) in owed.items():
            if written + retention <= read["end"]:
                continue
            at, row = read["table"].get(key, (-1, "no-tombstone"))
            may_have_expired = (it >= offset and sent + TOMBSTONE_SECONDS <= read["end"] for it, sent in tombstones[key])
            if at < offset and not (any(may_have_expired) and (is_slow or row.endswith("-tombstone"))):
                yield f"{key} was written at {offset}, and a reader at the end has {read['table'].get(key)}", [read]


@claim
def compaction_alters_and_revives_no_record(history: Any) -> Iterator[Breach]:
    written = {row: (key, offset, event) for event in history.of("rows") for row, (key, offset) in event["rows"].items()}
    for read in history.of("table"):
        if read["wrong"]:
            yield f"{read['wrong'][0]} has another value, or is out of order", [read]
        for row in read["transactional"]:
            if row in written and written[row][2]["outcome"] == "aborted":
                yield f"{row} was read, and never committed", [written[row][2], read]
        for key, (offset, row) in read["table"].items():
            if row not in written or written[row][:2] not in [(key, offset), (key, None)]:
                yield f"{row} was not written as {key} at {offset}", [read]


@claim
def compaction_comes_to_rest_with_only_the_latest_values(history: Any) -> Iterator[Breach]:
    for event in history.of("tables_settled"):
        if not event["is_clean"]:
            yield "a reader still got old values or tombstones, or never got to the end", [event]
    outcomes = {event["outcome"] for event in history.of("rows")}
    if outcomes and ("committed" not in outcomes or not any(history.of("tables_settled"))):
        yield "no row was committed, or they were never read back", []
