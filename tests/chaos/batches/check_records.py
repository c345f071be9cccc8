"""The claims about what is stored, and what readers get."""

import bisect
import itertools
from collections import defaultdict

from chaos.batches.encoding import TIME_DELTAS, newest_time
from chaos.batches.facts import Event, Facts, Highest, Violations, claim_about_batches, name_and_life
from chaos.batches.plan import EARLIEST, FATE_UNKNOWN, GROWING_TOPIC, LASTING, LATEST, RETENTION_BYTES, RETENTION_MS, SHRINKING, topic_of
from chaos.batches.roles import FATAL_TO_A_PRODUCER, OFFSET_OUT_OF_RANGE
from chaos.plan import split


def in_any_life(partition: str) -> tuple[str, int]:
    topic, index = split(partition)
    return topic.split("#")[0], index


@claim_about_batches
def a_batch_is_read_as_it_was_sent(facts: Facts) -> Violations:
    epochs: dict[tuple[str, int], int] = {}
    for fetch, partition, batch in facts.batches_read():
        if not batch.intact or batch.records not in (0, batch.span):
            yield f"{partition} is damaged at {batch.offset}", [fetch]
        if batch.records:
            if epochs.setdefault((partition, batch.offset), batch.epoch) != batch.epoch:
                yield f"readers disagree on the epoch of {partition} at {batch.offset}", [fetch]
            possible = (it for it in facts.attempts[batch.digest] if it.start < fetch.end and it.error in (0, *FATE_UNKNOWN))
            if not any(it.partition == partition or in_any_life(it.partition) == in_any_life(partition) for it in possible):
                yield f"{partition} at {batch.offset} was refused, or never sent there", [*facts.attempts[batch.digest][:3], fetch]


@claim_about_batches
def an_offset_holds_one_batch(facts: Facts) -> Violations:
    for seen in facts.sightings():
        first = facts.known[seen.partition][seen.offset]
        if (first.records, first.digest) != (seen.records, seen.digest):
            yield f"{seen.partition} has two batches at {seen.offset}", [first.witness, seen.witness]
    for partition, known in facts.known.items():
        for one, other in itertools.pairwise(sorted(known)):
            if one + known[one].records > other:
                yield f"the batches of {partition} at {one} and {other} overlap", [known[one].witness, known[other].witness]
    for ack in facts.acks:
        if ack.offset < (end := facts.ends.before((ack.partition, ack.generation), facts.first_sent(ack.digest))):
            yield f"a new batch got an offset below {end}, which was known as the end", [ack]


@claim_about_batches
def a_name_never_reuses_an_offset(facts: Facts) -> Violations:
    """A disaster may bring an earlier topic back, and the history then takes that for a later one."""
    highest: dict[str, dict[int, Event]] = defaultdict(dict)
    for ack in sorted((it for it in facts.acks if it.start > facts.upgraded_at), key=lambda ack: ack.offset + ack.count):
        name, life = name_and_life(ack.partition)
        highest[name][life] = ack
    for ack in facts.acks:
        name, life = name_and_life(ack.partition)
        for earlier in (it for its_life, it in highest[name].items() if its_life < life and it.generation == ack.generation):
            if ack.offset < earlier.offset + earlier.count and not any(earlier.start < it.end and it.start < ack.end for it in facts.disasters):
                yield f"{ack.partition} has the offset {ack.offset}, which is below the end of {earlier.partition}", [earlier, ack]


@claim_about_batches
def a_connections_batches_keep_their_order(facts: Facts) -> Violations:
    last: dict[tuple[int, str], Event] = {}
    for ack in sorted((ack for ack in facts.acks if ack.producer < 0), key=lambda ack: ack.turn):
        if ack.offset < (previous := last.get((ack.link, ack.partition), ack)).offset:
            yield "two batches changed places", [previous, ack]
        last[ack.link, ack.partition] = ack


@claim_about_batches
def no_fetch_skips_a_batch(facts: Facts) -> Violations:
    for fetch, partition, asked, row in facts.fetched:
        at = asked
        for index, batch in enumerate(row.batches):
            holds_it = batch.offset == at or (index == 0 and batch.offset <= at < batch.offset + batch.span)
            if not holds_it and not (batch.offset > at and facts.may_skip(partition, at, batch.offset)):
                yield f"{partition} goes on at {batch.offset}, not at {at}", [fetch]
            at = batch.offset + batch.span
        if row.error == OFFSET_OUT_OF_RANGE and asked <= facts.end_before(fetch, partition) and partition not in SHRINKING:
            yield f"{partition} at {asked} exists, and is called out of range", [fetch]


@claim_about_batches
def no_fetch_is_empty_for_want_of_data(facts: Facts) -> Violations:
    """Beside another partition's records, one may be empty, as it is from Kafka at a limit of bytes."""
    fruitful = {id(fetch) for fetch, _, _ in facts.batches_read()}
    for fetch, partition, asked, row in facts.fetched:
        if row.error == 0 and row.preferred_replica < 0 and id(fetch) not in fruitful:
            if asked < row.watermark and not facts.may_skip(partition, asked, row.watermark):
                yield f"{partition} has records from {asked} on, and the answer has neither those nor an error", [fetch]


@claim_about_batches
def no_end_is_stale(facts: Facts) -> Violations:
    for fetch, partition, _, row in facts.fetched:
        is_a_referral = row.preferred_replica >= 0 and row.watermark < 0
        if row.error == 0 and not is_a_referral and row.watermark < (end := facts.end_before(fetch, partition)):
            yield f"{partition} has the watermark {row.watermark}, though its end was already {end}", [fetch]
        if row.batches and row.batches[-1].offset + row.batches[-1].span > row.watermark:
            yield f"a batch of {partition} lies beyond its own answer's watermark", [fetch]
    for listing, partition, asked, listed in facts.listed:
        if (asked, listed.error) == (LATEST, 0) and listed.offset < (end := facts.end_before(listing, partition)):
            yield f"{partition} has the latest offset {listed.offset}, though its end was already {end}", [listing]


@claim_about_batches
def batches_lie_densely_and_their_epochs_rise(facts: Facts) -> Violations:
    for partition, batches in facts.swept.items():
        for one, other in itertools.pairwise(batches):
            if one.offset + one.span != other.offset and not facts.is_a_hole(one.offset, other.offset):
                yield f"{partition} has a gap from {one.offset + one.span} to {other.offset}", []
            if other.epoch < one.epoch:
                yield f"the epoch of {partition} falls from {one.epoch} to {other.epoch} at {other.offset}", []


@claim_about_batches
def no_batch_is_lost(facts: Facts) -> Violations:
    for partition, sweep in facts.last_sweeps.items():
        offsets = {batch.offset for batch in facts.swept[partition]}
        for seen in facts.known[partition].values():
            if seen.offset + seen.records > sweep.first and seen.offset not in offsets and seen.witness.end < sweep.start:
                was_moved = facts.disasters and seen.digest in facts.kept_at[partition]
                if not was_moved and not facts.may_be_lost(seen.witness):
                    yield f"{partition} at {seen.offset} was acknowledged or read, and is gone", [seen.witness]
    for ack in facts.acks:
        if topic_of(ack.partition) == GROWING_TOPIC and facts.swept and ack.partition not in facts.swept and not facts.may_be_lost(ack):
            yield "a partition with acknowledged records is gone", [ack]


@claim_about_batches
def a_restored_cluster_waits_for_resume(facts: Facts) -> Violations:
    restored = {disaster.generation for disaster in facts.disasters}
    for ack in facts.acks:
        if ack.generation in restored and ack.end < facts.resumed_at.get(ack.generation, ack.end + 1):
            yield "it took a write before it was resumed", [ack]


@claim_about_batches
def a_log_takes_no_write_before_it_has_three_voters(facts: Facts) -> Violations:
    for spell in facts.spells_of_too_few_brokers:
        for ack in facts.acks:
            if spell.start < ack.start and ack.end < spell.end and spell.start < facts.first_sent(ack.digest):
                yield "a batch was acknowledged", [spell, ack]


@claim_about_batches
def a_producers_batches_are_stored_once_and_in_order(facts: Facts) -> Violations:
    for partition, batches in facts.swept.items():
        expected: dict[int, int] = {}
        stored, is_whole = set(), not facts.last_sweeps[partition].first and not facts.disasters
        for batch in batches:
            if not (attempts := facts.attempts[batch.digest]):
                continue
            producer, sequence = attempts[0].producer, attempts[0].sequence
            due = expected.get(producer, 0 if is_whole else sequence)
            if batch.digest in stored:
                yield f"{partition} has a batch again at {batch.offset}", attempts[-4:]
            elif producer >= 0 and (sequence < due or (sequence > due and not facts.disasters)):
                yield f"{partition} at {batch.offset} has the sequence {sequence}, not {due}", attempts[-4:]
            stored.add(batch.digest)
            expected[producer] = sequence + batch.records


@claim_about_batches
def a_retry_is_answered_like_its_original(facts: Facts) -> Violations:
    lost = (ack for ack in facts.acks if facts.may_be_lost(ack) and facts.kept_at.get(ack.partition, {}).get(ack.digest) != ack.offset)
    may_be_refused = {(ack.partition, ack.producer) for ack in lost}
    for attempts in facts.attempts.values():
        for one, other in itertools.pairwise(it for it in attempts if it.error == 0):
            if one.offset != other.offset and not facts.may_be_lost(one):
                yield "a retry got another offset", [one, other]
        for it in attempts:
            if it.misnumbered and it.error == 0:
                yield "a batch after a gap was stored", [it]
            if it.error in FATAL_TO_A_PRODUCER and not it.misnumbered and (it.partition, it.producer) not in may_be_refused:
                yield f"a producer that kept the rules got {it.error}", attempts[-4:]


def told_starts(facts: Facts) -> list[tuple[Event, str, int]]:
    starts = [(fetch, partition, row.log_start) for fetch, partition, _, row in facts.fetched if row.error == 0 and row.preferred_replica < 0]
    return starts + [(listing, partition, row.offset) for listing, partition, asked, row in facts.listed if (asked, row.error) == (EARLIEST, 0)]


def least_starts(facts: Facts) -> list[tuple[Event, str, int]]:
    """Each answer that says that all below some offset is gone."""
    denials = [(fetch, partition, asked) for fetch, partition, asked, row in facts.fetched if row.error == OFFSET_OUT_OF_RANGE]
    return told_starts(facts) + [(fetch, partition, asked + 1) for fetch, partition, asked in denials if asked <= facts.end_before(fetch, partition)]


@claim_about_batches
def a_start_moves_only_as_asked_and_for_good(facts: Facts) -> Violations:
    asked = Highest((trim.start, trim.partition, trim.offset) for trim in facts.of["trim"])
    lasting = (trim for trim in facts.of["trim"] if trim.error == 0 and not facts.may_be_lost(trim))
    done = Highest((trim.end, (trim.partition, trim.generation), trim.offset) for trim in lasting)
    for event, partition, start in told_starts(facts):
        if topic_of(partition) == "trim" and start < (least := done.before((partition, event.generation), event.start)):
            yield f"{partition} starts at {start}, though all below {least} was deleted", [event]
    for event, partition, start in least_starts(facts):
        if topic_of(partition) == "trim" and start > (most := asked.before(partition, event.end)) and not facts.disasters:
            yield f"{partition} was deleted up to {start}, not {most}", [event]
        if partition not in SHRINKING and start > facts.first_starts.get(partition, 0) and not facts.is_a_hole(0, start):
            yield f"the start of {partition} moved to {start} for no reason", [event]
    for fetch, partition, offset, row in facts.fetched:
        was_served = row.batches and row.batches[0].records and row.batches[0].offset <= offset
        if was_served and offset < done.before((partition, fetch.generation), fetch.start):
            yield f"{partition} at {offset} was deleted, and is served", [fetch]


@claim_about_batches
def no_batch_expires_early(facts: Facts) -> Violations:
    if facts.disasters:
        return
    # Here the offset takes the place of the time: the newest timestamp below each offset.
    aged = (seen for partition, known in facts.known.items() if topic_of(partition) == "aged" for seen in known.values())
    newest = Highest((seen.offset + seen.records - 1, seen.partition, newest_time(seen.time, seen.records)) for seen in aged)
    first_told: dict[tuple[str, int], Event] = {}
    for event, partition, start in least_starts(facts):
        if not facts.had_wrong_clocks and newest.before(partition, start) > event.end * 1000 - RETENTION_MS + 20:
            yield f"a batch of {partition} below {start} was removed before its time", [event]
        if topic_of(partition) == "sized" and start:
            first_told.setdefault((partition, start), event)
    for (partition, start), event in first_told.items():
        size, at = 0, start
        while (seen := facts.known[partition].get(at)) and size < RETENTION_BYTES:
            if facts.first_sent(seen.digest) > event.end:
                yield f"from {start}, {partition} had only {size} bytes", [event]
                break
            size, at = size + facts.attempts[seen.digest][0].size, at + seen.records


@claim_about_batches
def a_search_finds_the_first_record_within_its_batch(facts: Facts) -> Violations:
    newest_so_far: dict[str, list[int]] = defaultdict(list)
    for partition in facts.swept.keys() & LASTING:
        newest_so_far[partition] += itertools.accumulate((newest_time(it.time, it.records) for it in facts.swept[partition]), max)
    for listing, partition, time, row in facts.listed:
        is_final = all(listing.start > it.end and listing.generation >= (it.generation or 0) for it in facts.disasters)
        if time >= 0 and row.error == 0 and partition in newest_so_far and is_final:
            first = -1, -1
            if (index := bisect.bisect_left(newest_so_far[partition], time)) < len(facts.swept[partition]):
                batch = facts.swept[partition][index]
                first = next((batch.offset + at, batch.time + delta) for at, delta in enumerate(TIME_DELTAS) if batch.time + delta >= time)
            if (row.offset, row.time) != first and (row.offset != -1 or first[0] < facts.end_before(listing, partition)):
                yield f"the first of {partition} from {time} on is {first}", [listing]
