"""The claims about refusals, addresses and changes to the catalog."""

from collections import defaultdict
from collections.abc import Iterator

from chaos.batches.facts import Event, Facts, Violations, claim_about_batches
from chaos.batches.plan import TOPICS, topic_of
from chaos.batches.roles import MARKED_SETTING, MUST_REJOIN
from chaos.check_groups import POLICY_VIOLATION

UNKNOWN_TOPIC = 3


def answers(facts: Facts) -> Iterator[tuple[Event, str | None, int | None, set[int]]]:
    """Each answer's topic and code, and the refusals that the documents allow for it."""
    for event in facts.of["produce"]:
        yield event, topic_of(event.partition), event.error, {6, 7, 19, 20, 45}
    for event, partition, _, row in facts.fetched:
        yield event, topic_of(partition), row.error, {1, 6}
    for event, partition, time, listed in facts.listed:
        yield event, topic_of(partition), listed.error, {6, 7, 56} if time >= 0 else {6, 56}
    for event in facts.of["commit"]:
        for partition, _, error in event.rows:
            yield event, topic_of(partition), error, {1, 3, 14, 15, 16, 44} | (MUST_REJOIN if event.member else set())
    for event in facts.of["committed"]:
        yield event, None, event.error, {14, 15, 16}
    for event in facts.of["trim"]:
        yield event, topic_of(event.partition), event.error, {1, 6, 7, 41, 44} if facts.disasters else {6, 7, 41}
    for event in facts.of["metadata"]:
        for topic, error in event.errors.items():
            yield event, topic, error, {5}
    for event in facts.of["change"]:
        # A cluster that has been restored from is right to refuse every change for good.
        yield event, event.topic, event.error, {7, 41, POLICY_VIOLATION} if facts.was_restored_from(event) else {7, 41}


@claim_about_batches
def each_refusal_has_a_documented_code(facts: Facts) -> Violations:
    for event, topic, error, allowed in answers(facts):
        may_be_unknown = topic is not None and topic not in TOPICS
        if error and error not in allowed and not (error == UNKNOWN_TOPIC and may_be_unknown):
            yield f"{topic or 'a group'} got {error}", [event]
    for event in facts.of["produce"]:
        if event.error and event.offset != -1:
            yield "a refusal carries an offset", [event]


@claim_about_batches
def clients_are_told_only_of_their_own_listener(facts: Facts) -> Violations:
    for event in facts.of["metadata"] + facts.of["coordinator"]:
        if set(event.ports) - {event.port}:
            yield "an answer names another listener", [event]


@claim_about_batches
def no_request_hangs(facts: Facts) -> Violations:
    for hang in facts.of["hang"]:
        if not any(pause.host == hang.host and pause.start < hang.end and hang.start <= pause.end for pause in facts.pauses):
            yield f"{hang.request} had no answer for {hang.end - hang.start:.0f} s", [hang]


@claim_about_batches
def acknowledged_changes_to_topics_last(facts: Facts) -> Violations:
    changes: dict[str, dict[str, Event]] = defaultdict(dict)
    for change in facts.of["change"]:
        changes[change.topic][change.request] = change
    for listing in facts.of["topics"]:
        for topic, by_request in changes.items():
            partitions, setting = listing.topics.get(topic, (0, None))
            holds = {
                "create_topic": partitions > 0 or "delete_topic" in by_request,
                "delete_topic": partitions == 0,
                "grow_topic": partitions == 2,
                "change_setting": setting == MARKED_SETTING[1],
            }
            for request, change in by_request.items():
                if change.error == 0 and not holds[request] and not facts.may_be_lost(change):
                    yield f"{topic} has {partitions} partitions and the setting {setting}", [change]
