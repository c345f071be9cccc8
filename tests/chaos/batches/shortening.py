"""Erasure takes the deleted records out of the batch in which a partition starts. This tells which batch such a one was.

The claims then judge the whole batch, so it must end where the one that was sent ends. A shortened batch that is not
recognised here stays as it was read, and they find that it was never sent.
"""

from collections import defaultdict
from types import SimpleNamespace as Event

from chaos.batches.encoding import FILLER_FIELDS, TIME_DELTAS, Fields, Sequence, StoredBatch, encode_shortened, plain_digest
from chaos.batches.plan import FATE_UNKNOWN


def shorten(sent: Event, erased: int, fields: list[Fields] = FILLER_FIELDS) -> bytes:
    return encode_shortened(sent.count, erased, sent.time, Sequence(sent.producer, sent.producer_epoch, sent.sequence), sent.codec, fields)


class Originals:
    def __init__(self, produces: list[Event], fetches: list[Event], trims: list[Event]) -> None:
        self.trims = trims
        self.sent: dict[str, list[Event]] = defaultdict(list)
        self.digests = {it.digest for it in produces}
        # Where each batch was acknowledged, or read whole.
        self.places: dict[str, set[int]] = defaultdict(set)
        for it in produces:
            if it.error in (0, *FATE_UNKNOWN):
                self.sent[it.partition].append(it)
            if it.error == 0:
                self.places[it.digest].add(it.offset)
        for batch in (StoredBatch(*it) for fetch in fetches for row in fetch.rows for it in row[-1]):
            self.places[batch.digest].add(batch.offset)

    def restore(self, read: Event, partition: str, asked: int, batch: StoredBatch) -> StoredBatch:
        """The batch as it was sent, if it lacks only records that were deleted, and that the reader did not ask for."""
        if batch.digest in self.digests or not 0 < batch.records == batch.span or asked < batch.offset:
            return batch
        if not any(it.partition == partition and it.start < read.end and batch.offset <= it.offset for it in self.trims):
            return batch
        originals = [
            batch._replace(offset=batch.offset - erased, span=sent.count, records=sent.count, digest=sent.digest, time=sent.time)
            for sent in self.sent[partition]
            if (erased := sent.count - batch.records) > 0
            and sent.time + TIME_DELTAS[erased] == batch.time
            and plain_digest(shorten(sent, erased)) == batch.plain_digest
        ]
        # Two batches of one millisecond may differ only in their first records. Take the one that lay here, or else nowhere.
        return min(originals, key=lambda it: (it.offset not in self.places[it.digest], bool(self.places[it.digest])), default=batch)
