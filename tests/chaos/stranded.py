"""Transactions that a disaster finds at every stage: some flow, some lie open, and a copier commits offsets in its own."""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterator
from typing import Any

from confluent_kafka import Consumer, KafkaException, TopicPartition

from chaos import copier, tellers
from chaos.faults.catalogue import comes_true
from chaos.load import create_topic
from chaos.probe import Router, Target
from chaos.transactions import PARTITIONS, SWEEP_SECONDS

ROUNDS = itertools.count()


@contextlib.contextmanager
def transacting(stage: Any) -> Iterator[Callable[[], None]]:
    """The block is the disaster, up to when the cluster takes writes again. Yields a function that adds to the open transactions."""
    name, began, before = f"till-{next(ROUNDS)}", stage.recorder.now(), target_of(stage)
    topics = name, f"{name}-copy", f"{name}-held"
    with Router(before, stage.recorder, "setup") as router:
        for topic in topics:
            create_topic(router, topic, PARTITIONS)
    with tellers.at_work(before, stage.recorder, "stranded", *topics) as wake_the_sleepers:
        wake_the_sleepers()
        time.sleep(4)
        yield wake_the_sleepers
    after = target_of(stage)
    have_ended = comes_true(lambda: are_stable(after, topics), SWEEP_SECONDS)
    originals, copies, held = (copier.read(after, topic, time.monotonic() + SWEEP_SECONDS) for topic in topics)
    with Router(after, stage.recorder, "stranded") as router:
        offsets = [offset_of(router, topics[1], f"{name}/{index}") for index in range(PARTITIONS)]
    found = {"originals": originals, "copies": copies, "held": held, "offsets": offsets, "have_ended": bool(have_ended)}
    stage.recorder.record("stranded_swept", began, name=name, is_same_address=before.addresses == after.addresses, **found)


def target_of(stage: Any) -> Any:
    return Target([broker.kafka for broker in stage.brokers])


def are_stable(target: Any, topics: tuple[str, ...]) -> bool:
    def ends(isolation: str) -> list[int]:
        with contextlib.closing(Consumer({**target.settings, "group.id": "none", "isolation.level": isolation})) as consumer:
            return [consumer.get_watermark_offsets(TopicPartition(*it), 10)[1] for it in itertools.product(topics, range(PARTITIONS))]

    with contextlib.suppress(KafkaException):
        return ends("read_committed") == ends("read_uncommitted")
    return False


def offset_of(router: Any, group: str, partition: str) -> int:
    return int(router.at_coordinator(group, lambda probe: probe.committed(group, partition, "copied_to"), time.monotonic() + SWEEP_SECONDS)["offset"])
