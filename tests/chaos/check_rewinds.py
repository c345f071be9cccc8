"""The claim about what `rewinders.py` records."""

from collections.abc import Iterator
from typing import Any

from chaos.check_transactions import Breach
from chaos.facts import claim


@claim
def offsets_go_back_only_as_asked_wholly_and_once(history: Any) -> Iterator[Breach]:
    events = sorted([*history.of("group_step"), *history.successes("group_offsets")], key=lambda it: it["end"])
    for group in sorted({event["group"] for event in events}):
        yield from breaches([event for event in events if event["group"] == group])
    finishes = [it["start"] for it in history.of("command") if it["command"][:2] == ["upgrade", "finish"]]
    for step in history.of("group_step"):
        if step["kind"] != "commit" and step["outcome"] == "done" and finishes and step["end"] < finishes[0]:
            yield "a cluster took this before its upgrade was finished", [step]


def breaches(events: list[Any]) -> Iterator[Breach]:
    """Of one group, whose steps and looks come one after the other."""
    last_look: Any = None
    step: Any = None
    in_doubt: dict[int, Any] = {}
    allows_rewind = False
    for event in events:
        if event["op"] == "group_step":
            if event["kind"] == "allow":
                allows_rewind = True
                continue
            step = event
            if step["kind"] == "late copy" and step["outcome"] == "done":
                yield "a rewind was made twice", [step]
            elif step["outcome"] == "done":
                # The group has changed, so no earlier rewind can act any more. A commit still can.
                in_doubt = {offset: it for offset, it in in_doubt.items() if it["kind"] == "commit"}
            elif step["outcome"] == "unknown" and step["kind"] != "late copy":
                in_doubt[step["offset"]] = step
            continue
        before = last_look["offsets"] if last_look else event["offsets"]
        # A late commit may have raised what a rewind had just lowered.
        may_be_rewound = any(it and it["kind"] == "rewind" and it["outcome"] != "refused" for it in [step, *in_doubt.values()])
        for was, now in zip(before, event["offsets"], strict=True):
            due = step["offset"] if step and step["outcome"] == "done" else was
            cause: Any = step if now == due else in_doubt.get(now)
            if now != due and not cause:
                yield f"an offset is {now}, and should be {due}", [last_look, step, event]
            elif now < was and cause["kind"] == "commit" and not allows_rewind and not may_be_rewound:
                yield f"a commit lowered an offset from {was} to {now}", [last_look, cause, event]
            elif now != was and cause["kind"] == "rewind" and any(map(int.__eq__, before, event["offsets"])):
                yield "a rewind was made only in part", [last_look, cause, event]
        last_look, step = event, None
