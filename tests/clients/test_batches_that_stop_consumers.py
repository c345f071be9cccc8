"""A batch that is accepted can be read by every consumer (crates/core/types/src/validation.rs).

librdkafka inflates only the first member of a gzip stream, and Weir validates all of them together.
"""

import contextlib
import gzip
import subprocess
import sys

import pytest
from kafka import KafkaConsumer, TopicPartition

import raw_kafka as kafka
from cluster import SMALL_LOG, wait_until, weir

GZIP = 1
RECORDS = kafka.record(b"odd 0") + kafka.record(b"odd 1", 1)
# In a process of its own, since it may abort.
READER = """
import sys, time
from confluent_kafka import Consumer, TopicPartition
consumer, ends = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing"}), time.monotonic() + 20
consumer.assign([TopicPartition("scans", 0, 0)])
while time.monotonic() < ends:
    if (message := consumer.poll(0.2)) is not None and not message.error():
        print(message.value().decode(), flush=True)
        if message.value() == b"after":
            break
"""


@pytest.mark.weir_only
@pytest.mark.parametrize("cut", [len(RECORDS) - 3])
def test_no_accepted_batch_stops_librdkafka(start_cluster, cut):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,) = cluster.brokers
    weir("topic", "create", "scans", "--partitions=1", f"--dir={cluster.dir}")
    members = [RECORDS] if cut is None else [RECORDS[:cut], RECORDS[cut:]]
    wait_until(lambda: kafka.produce(broker, "scans", 0, kafka.batch(kafka.record(b"before"))) == 0, "a first record")
    code = kafka.produce(broker, "scans", 0, kafka.batch(b"".join(map(gzip.compress, members)), 2, GZIP))
    assert kafka.produce(broker, "scans", 0, kafka.batch(kafka.record(b"after"))) == 0

    reader = subprocess.run([sys.executable, "-c", READER, cluster.bootstrap], capture_output=True, text=True)
    print(f"the batch got {code}; the reader ended with {reader.returncode}: {reader.stderr[-200:]}")
    odd = ["odd 0", "odd 1"] if code == 0 else []
    assert reader.stdout.splitlines() == ["before", *odd, "after"], "one batch stopped a consumer"


@pytest.mark.weir_only
@pytest.mark.parametrize("name, is_text", [(b"zon\xe9", False), ("zoné".encode(), True)])
def test_no_accepted_header_name_stops_kafka_python(start_cluster, name, is_text):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,) = cluster.brokers
    weir("topic", "create", "scans", "--partitions=1", f"--dir={cluster.dir}")
    wait_until(lambda: kafka.produce(broker, "scans", 0, kafka.batch(kafka.record(b"before"))) == 0, "a first record")
    null = kafka.varint(-1)
    header = kafka.varint(len(name)) + name + null
    body = b"\0\0\0" + null + kafka.varint(3) + b"odd" + kafka.varint(1) + header
    code = kafka.produce(broker, "scans", 0, kafka.batch(kafka.varint(len(body)) + body))
    assert kafka.produce(broker, "scans", 0, kafka.batch(kafka.record(b"after"))) == 0

    expected = [b"before", *[b"odd"] * (code == 0), b"after"]
    consumer = KafkaConsumer(bootstrap_servers=cluster.bootstrap, auto_offset_reset="earliest", consumer_timeout_ms=60_000)
    with contextlib.closing(consumer):
        consumer.assign([TopicPartition("scans", 0)])
        assert [next(consumer).value for _ in expected] == expected
    assert (code == 0) == is_text
