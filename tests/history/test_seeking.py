"""A crowd that seeks by time is answered, though the history does not fit in memory.

To time it at another size: COLD_MIB=256 TOPICS=1 scripts/test python -m pytest -s tests/history/test_seeking.py
"""

import contextlib
import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, TopicPartition

from traffic import Topic, value_of

TOPICS = int(os.environ.get("TOPICS", 40))
GROUPS = 200
PARTITIONS = 100
RECORD_BYTES = 2000
COLD_MEMORY = int(os.environ.get("COLD_MIB", 32)) << 20


def write_history(topics, records, first_time):
    """In every partition, the record at offset N has the time `first_time + N`."""
    producer = topics[0].producer(**{"linger.ms": 50})
    for offset in range(records):
        for topic, partition in itertools.product(topics, range(PARTITIONS)):
            value = value_of(offset * PARTITIONS + partition, RECORD_BYTES)
            producer.produce(topic.name, value, partition=partition, timestamp=first_time + offset)
        while len(producer) > 20_000:
            producer.poll(0.01)
    assert producer.flush(240) == 0


def seek_together(topics, times):
    """For each time, what a consumer of its own found in all partitions, and how long that took."""
    everybody = threading.Barrier(len(times))

    def seek(consumer, topic, when):
        consumer.list_topics(topic.name, timeout=120)
        everybody.wait()
        started = time.monotonic()
        try:
            wanted = [TopicPartition(topic.name, p, when) for p in topic.partitions]
            found = {it.error or it.offset for it in consumer.offsets_for_times(wanted, 120)}
        except KafkaException as error:
            found = {error.args[0].name()}
        return found, time.monotonic() - started

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(times)) as threads:
        consumers = [stack.enter_context(topics[0].consumer()) for _ in times]
        return list(threads.map(seek, consumers, itertools.cycle(topics), times))


def test_200_groups_seek_at_once_in_a_history_ten_times_cold_memory(start_cluster):
    settings = {"cold.memory": COLD_MEMORY, "seal.size": COLD_MEMORY, "seal.interval": "5s"}
    cluster = start_cluster(settings=settings | {"log.capacity": 16 * COLD_MEMORY})
    topics = [Topic(cluster, f"scans-{n}", PARTITIONS) for n in range(TOPICS)]
    records = 10 * COLD_MEMORY // RECORD_BYTES // PARTITIONS // TOPICS
    first_time = int(time.time() * 1000) - records
    write_history(topics, records, first_time)
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 50, "p99": 200})

    offsets = [group * records // GROUPS for group in range(GROUPS)]
    random.Random(0).shuffle(offsets)
    before = cluster.bucket.stats()
    answers = seek_together(topics, [first_time + offset for offset in offsets])
    fetched, gets = (cluster.bucket.stats()[key] - before[key] for key in ("get_bytes", "gets"))
    wrong = [found for offset, (found, _) in zip(offsets, answers) if found != {offset}]
    slowest = max(seconds for _, seconds in answers)
    print(f"seeks: {len(wrong)} failed, the last took {slowest:.1f} s, {gets} GETs, {fetched >> 20} MiB")
    assert not wrong
    assert fetched > COLD_MEMORY, "too little came from the bucket to tell"
