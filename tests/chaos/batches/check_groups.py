"""The claims about groups, and about the applications that read in them."""

from collections import defaultdict

from chaos.batches.applications import MOST_PRODUCERS, PROTOCOLS
from chaos.batches.facts import Event, Facts, Highest, Violations, claim_about_batches
from chaos.batches.plan import FAR_BEYOND, SESSION_SECONDS
from chaos.batches.roles import FENCED_MEMBER_EPOCH, MUST_REJOIN, OFFSET_OUT_OF_RANGE
from chaos.check_groups import MAYBE_COMMITTED, POLICY_VIOLATION


class Offsets:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts
        self.commits = [(event, partition, offset, error) for event in facts.of["commit"] for partition, offset, error in event.rows]
        answers = (event for event in facts.of["committed"] if event.error == 0)
        self.reads = [(event, partition, offset, note) for event in answers for partition, offset, note, error in event.rows if error == 0]
        confirmed = [row[:3] for row in self.commits if row[3] == 0] + [row[:3] for row in self.reads]
        self.lasting = Highest(((it.end, (it.group, partition), offset) for it, partition, offset in confirmed if not facts.may_be_lost(it)), -1)
        self.for_now = Highest(((it.end, (it.group, partition, spell), at) for it, partition, at in confirmed if (spell := self.spell(it))), -1)

    def spell(self, event: Event) -> tuple[int, int] | None:
        """Between which two disasters the event lies. Within that time even an offset that will be lost must hold."""
        revivals = [it for it in self.facts.disasters if not it.generation and it.start < event.end]
        return None if any(event.start < it.end for it in revivals) else (event.generation, len(revivals))

    def least(self, event: Event, partition: str) -> int:
        lasting = -1 if self.facts.was_restored_from(event) else self.lasting.before((event.group, partition), event.start)
        return max(lasting, self.for_now.before((event.group, partition, self.spell(event)), event.start))


@claim_about_batches
def no_group_offset_falls(facts: Facts) -> Violations:
    offsets = Offsets(facts)
    for event, partition, offset, _ in offsets.reads:
        if offset < (least := offsets.least(event, partition)):
            yield f"{partition} is at {offset} after {least}", [event]


@claim_about_batches
def each_commit_gets_the_right_verdict(facts: Facts) -> Violations:
    offsets = Offsets(facts)
    sent_at: dict[tuple[str, str, int], float] = {}
    for event, partition, offset, error in sorted(offsets.commits, key=lambda row: row[0].start):
        if error in MAYBE_COMMITTED and offset < FAR_BEYOND:
            sent_at.setdefault((event.group, partition, offset), event.start)
    most = Highest(((start, (group, partition), offset) for (group, partition, offset), start in sent_at.items()), -1)
    for event, partition, offset, note in offsets.reads:
        if offset != -1 and (sent_at.get((event.group, partition, offset), event.end) >= event.end or note != f"at {offset}"):
            yield f"nobody had committed {offset} for {partition}", [event]
    for event, partition, offset, error in offsets.commits:
        if error == 0 and (offset >= FAR_BEYOND or (not event.member and offset < offsets.least(event, partition))):
            yield f"a rewind of {partition}, or a commit beyond its end, succeeded", [event]
        if error == POLICY_VIOLATION and (event.member or most.before((event.group, partition), event.end) <= offset):
            yield f"a commit for {partition} was refused as a rewind, and was none", [event]
        if error == OFFSET_OUT_OF_RANGE and offset <= facts.end_before(event, partition):
            yield f"a commit within {partition} was refused as beyond it", [event]


def lapses(facts: Facts) -> dict[str, float]:
    """When each member first went so long unheard that its session may have run out."""
    heard: dict[str, float] = {}
    lapsed: dict[str, float] = {}
    for beat in facts.of["heartbeat"]:
        if beat.end - heard.get(beat.member, beat.start) > SESSION_SECONDS - 1:
            lapsed.setdefault(beat.member, beat.end)
        if beat.error == 0:
            heard[beat.member] = beat.start
    return lapsed


@claim_about_batches
def a_member_that_is_heard_stays_a_member(facts: Facts) -> Violations:
    lapsed = lapses(facts)
    for beat in facts.of["heartbeat"]:
        if beat.error in (*MUST_REJOIN, FENCED_MEMBER_EPOCH) and beat.end < lapsed.get(beat.member, beat.end + 1) and not facts.disasters:
            yield f"it was heard within its session, and got {beat.error}", [beat]


@claim_about_batches
def no_two_members_are_given_one_partition(facts: Facts) -> Violations:
    lapsed = lapses(facts)
    groups: dict[str, dict[str, Event]] = defaultdict(dict)
    for event in facts.of["owns"]:
        if event.member not in lapsed and not facts.disasters:
            groups[event.group][event.member] = event
            for other in groups[event.group].values():
                if other is not event and set(other.indexes) & set(event.indexes):
                    yield "a partition has two owners", [other, event]


def polled(facts: Facts, reader: str) -> list[tuple[int, int, int]]:
    """The partition's index, the offset and the value of each record."""
    return [(index, offset, value) for poll in facts.of["polled"] if poll.reader == reader for index, offset, value in poll.rows]


@claim_about_batches
def applications_get_each_record_once_and_no_error(facts: Facts) -> Violations:
    for event in facts.of["application_error"]:
        # A producer that lost acknowledged batches in a disaster may be told so.
        if not (facts.disasters and event.is_producer):
            yield "an application saw an error", [event]
    if not facts.of["applications_done"]:
        return
    audited = {value for _, _, value in polled(facts, "audit")}
    deliveries = {event.value: event for event in facts.of["delivered"]}
    kept = {value for value, event in deliveries.items() if value in audited or not facts.may_be_lost(event)}
    for reader in "audit", *PROTOCOLS:
        log: dict[tuple[int, int], int] = {}
        for index, offset, value in polled(facts, reader):
            if log.setdefault((index, offset), value) != value:
                yield f"{reader} read two records in partition {index} at {offset}", []
        last: dict[tuple[int, int], int] = {}
        # A group can meet a record that a revival has moved in both of its places.
        may_repeat = facts.disasters and reader != "audit"
        for (index, offset), value in sorted(log.items()):
            if value <= last.get((index, value % MOST_PRODUCERS), 0) and not may_repeat:
                yield f"{value} is repeated or out of order in partition {index} at {offset}", []
            last[index, value % MOST_PRODUCERS] = value
            if value in deliveries and log.get((index, deliveries[value].offset), value) != value:
                yield f"a record is at {offset}, and another where its producer was told", [deliveries[value]]
        if missing := sorted(kept - set(log.values())):
            yield f"{reader} missed {len(missing)} records", [deliveries[value] for value in missing[:3]]
