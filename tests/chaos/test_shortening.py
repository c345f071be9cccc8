"""The claims about batches accept one without its first records where erasure may have taken those, and nowhere else."""

from types import SimpleNamespace

import pytest

from chaos.batches.encoding import FILLER_FIELDS, GZIP, ZSTD, decode_batches
from chaos.batches.shortening import shorten
from chaos.check import violations
from chaos.facts import History

NEVER_SENT, OVERLAP = "a_batch_is_read_as_it_was_sent", "an_offset_holds_one_batch"
SENT = dict(partition="trim/0", error=0, offset=10, count=5, digest="sent", size=99, time=5000, producer=7, producer_epoch=0, sequence=20)


def broken_by(codec=0, trim=None, sent=None, served=None, fields=FILLER_FIELDS, offset=12, asked=12):
    """Five records are sent to offset 10, those below 12 are deleted, and a reader gets the rest."""
    whole = SENT | {"codec": codec, "misnumbered": False}
    batch = decode_batches(shorten(SimpleNamespace(**whole | (served or {})), 2, fields))[0]._replace(offset=offset)
    events = [
        {"op": "batches.produce", "start": 100, "end": 101, **whole, "offset": 5, "digest": "earlier", "sequence": 15},
        {"op": "batches.produce", "start": 101, "end": 102, **whole, **(sent or {})},
        {"op": "batches.trim", "start": 103, "end": 104, "partition": "trim/0", "offset": 12, "error": 0, **(trim or {})},
        {"op": "batches.fetch", "start": 105, "end": 106, "rows": [["trim/0", asked, 0, 15, 12, -1, [batch]]]},
        {"op": "batches.sweep", "start": 105, "end": 107, "partition": "trim/0", "first": asked, "last": 15, "batches": [batch]},
    ]
    return set(violations(History(events)))


@pytest.mark.parametrize("codec", [0, GZIP, ZSTD])
def test_a_batch_may_lack_the_records_that_were_deleted(codec):
    assert broken_by(codec) == set()


def test_that_batch_need_not_have_been_acknowledged():
    assert broken_by(sent={"error": None, "offset": -1}) == set()


SPOILED = {
    "the trim was of less": (NEVER_SENT, dict(trim={"offset": 11})),
    "the trim was of another partition": (NEVER_SENT, dict(trim={"partition": "trim/1"})),
    "the trim came later": (NEVER_SENT, dict(trim={"start": 108, "end": 109})),
    "the batch was refused": (NEVER_SENT, dict(sent={"error": 19, "offset": -1})),
    "its last record is gone too": (NEVER_SENT, dict(served={"count": 4})),
    "a value has changed": (NEVER_SENT, dict(fields=[*FILLER_FIELDS[:4], (FILLER_FIELDS[4][0], b"changed", FILLER_FIELDS[4][2])])),
    "its times have changed": (NEVER_SENT, dict(served={"time": 5001})),
    "its sequence has changed": (NEVER_SENT, dict(served={"sequence": 18})),
    "its records have moved": (OVERLAP, dict(offset=11)),
    "an erased record was asked for": ("no_fetch_skips_a_batch", dict(asked=11)),
}


@pytest.mark.parametrize("case", SPOILED)
def test_any_other_shortened_batch_is_caught(case):
    claim, how = SPOILED[case]
    assert claim in broken_by(**how)
