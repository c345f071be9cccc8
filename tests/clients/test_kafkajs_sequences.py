"""A producer that a partition has forgotten must lose nothing that it is told was stored. No fault is injected.

With KAFKA_BOOTSTRAP set it runs against Kafka, which needs `producer.id.expiration.ms=2000` and
`producer.id.expiration.check.interval.ms=500`.
"""

import itertools
import json
import os
import subprocess
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from kafka.record import MemoryRecords

from kits import record_requests as wire
from cluster import ROOT, SMALL_LOG
from kits.forgetting import FORGETFUL, forget_everybody

KAFKA = os.environ.get("KAFKA_BOOTSTRAP")
MODULES = os.environ.get("NODE_PATH", ROOT / "tests/clients/programs/node/node_modules")
PARTITIONS = 4


def stored_values(leaders, topic):
    values = []
    for partition, address in leaders.items():
        connection, offset, end = wire.Connection(address), 0, 1
        while offset < end:
            fetched = connection.fetch(topic, partition, offset)
            end, batches = fetched.end, MemoryRecords(fetched.records)
            while (batch := batches.next_batch()) is not None:
                for record in batch:
                    values.append(record.value.decode())
                    offset = record.offset + 1
    return Counter(values)


@pytest.mark.parametrize("sends", ["one_by_one_without_keys", "together_with_keys"])
def test_kafkajs_loses_no_acknowledged_record_once_a_partition_has_forgotten_it(start_cluster, sends):
    settings = SMALL_LOG | FORGETFUL
    cluster = None if KAFKA else start_cluster(brokers=1, shards=1, settings=settings)
    bootstrap = KAFKA or cluster.bootstrap
    topic, serials, acknowledged = f"scans-{uuid.uuid4().hex[:8]}", itertools.count(), []
    leaders = wire.create_topic(bootstrap, topic, PARTITIONS)
    program = ROOT / "tests/clients/programs/node/idempotent_sends.js"
    command = ["node", program, bootstrap, topic, sends.split("_")[0]]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    producer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)

    def send(count, partitions=range(PARTITIONS)):
        def messages():
            if sends == "one_by_one_without_keys" and len(partitions) == PARTITIONS:
                return [{"value": f"scan {next(serials)}"} for _ in range(2)]
            # A key decides the partition just as this does.
            return [{"value": f"scan {next(serials)}", "partition": it} for it in partitions]

        print(json.dumps([messages() for _ in range(count)]), file=producer.stdin, flush=True)
        outcome = json.loads(producer.stdout.readline())
        assert not outcome["failed"]
        acknowledged.extend(outcome["acknowledged"])

    try:
        for round in range(1, 6):
            send(10)
            # Partition 0 forgets the producer, and the others do not.
            if KAFKA:
                for _ in range(8):
                    time.sleep(0.5)
                    send(1, range(1, PARTITIONS))
            else:
                with ThreadPoolExecutor() as pool:
                    forgotten = pool.submit(forget_everybody, cluster, topic, round * 10**9, but_for=PARTITIONS - 1)
                    while wait([forgotten], timeout=0.2).not_done:
                        send(1, range(1, PARTITIONS))
                    forgotten.result()
        send(10)
    finally:
        producer.kill()
        producer.wait()

    stored = stored_values(leaders, topic)
    lost = [value for value in acknowledged if not stored[value]]
    twice = [value for value in acknowledged if stored[value] > 1]
    print(f"{len(acknowledged)} acknowledged; not stored: {lost}; stored twice: {twice}")
    assert not lost, f"{len(lost)} of {len(acknowledged)} acknowledged records are not stored"
    assert not twice, f"{len(twice)} records are stored twice"


@pytest.mark.weir_only
def test_kafkajs_loses_no_acknowledged_record_when_one_partition_of_a_request_is_refused(start_cluster):
    """It gives the sequence numbers of the batch that was stored to its next one, which has other records."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    leaders = wire.create_topic(cluster.bootstrap, "scans", 2, max_message_bytes="1000")
    command = ["node", ROOT / "tests/clients/programs/node/idempotent_sends.js", cluster.bootstrap, "scans", "one"]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    sends = [
        [{"value": "scan 0", "partition": 0}],
        [{"value": "scan 1", "partition": 0}, {"value": "too large" * 200, "partition": 1}],
        [{"value": "scan 2", "partition": 0}],
        [{"value": "scan 3", "partition": 0}],
    ]
    said = subprocess.run(command, input=json.dumps(sends), stdout=subprocess.PIPE, text=True, env=environment, timeout=120)
    outcome = json.loads(said.stdout)
    assert (outcome["acknowledged"], len(outcome["failed"])) == (["scan 0", "scan 2", "scan 3"], 1)
    assert stored_values(leaders, "scans") == Counter(f"scan {it}" for it in range(4))
