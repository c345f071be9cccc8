"""An object that was deleted on purpose is not "missing from the bucket; put it back"."""

import contextlib
import socket
import threading
import time
from urllib.parse import urlsplit

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import wait_until
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "1s", "backup.window": "0s"}
HOUR_MS = 3_600_000


class SlowReads:
    """A way to the bucket on which GETs of records wait until they are let through."""

    def __init__(self, url):
        self.target = (urlsplit(url).hostname, urlsplit(url).port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_holding, self.lets_through = threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(self.target)
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if data.startswith(b"GET ") and b".data-" in data.split(b"\r\n")[0]:
                    self.is_holding.set()
                    self.lets_through.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def slow(start_cluster):
    """A cluster with one sealed object of 100 records, the nth of which is 100 - n hours old."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1, config={"retention.ms": "-1"})
    producer, now = topic.producer(**{"linger.ms": 1000}), int(time.time() * 1000)
    for n in range(100):
        producer.produce(topic.name, bytes(1000), partition=0, timestamp=now - (100 - n) * HOUR_MS)
    topic.settle(producer)
    cluster.wait_sealed()
    reads, (broker,) = SlowReads(cluster.bucket.url), cluster.brokers
    broker.kill()
    broker.command.append(f"--set=bucket.endpoint={reads.url}")
    broker.restart()
    cluster.wait_in_sync()
    with reads.listener:
        yield cluster, topic, reads


def delete_under_the_read(cluster, topic, reads):
    assert reads.is_holding.wait(30)
    admin = topic.admin()
    (deleted,) = admin.delete_records([TopicPartition(topic.name, 0, 100)]).values()
    assert deleted.result().low_watermark == 100
    wait_until(lambda: not cluster.bucket.files(), "the object to be deleted", 20)
    reads.lets_through.set()


def assert_no_alarm(cluster):
    said = set()
    for _ in range(100):
        said |= {it for it in cluster.status()["troubles"] if "missing" in it}
        time.sleep(0.02)
    assert cluster.verify()["problems"] == []
    assert not said


def test_a_cold_read_that_deletion_overtakes_raises_no_alarm(slow):
    cluster, topic, reads = slow
    with topic.consumer(**{"fetch.wait.max.ms": 20_000}) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        delete_under_the_read(cluster, topic, reads)
        assert_no_alarm(cluster)


def test_retention_that_deletion_overtakes_raises_no_alarm(slow):
    cluster, topic, reads = slow
    entry = ConfigEntry("retention.ms", str(50 * HOUR_MS), incremental_operation=AlterConfigOpType.SET)
    resource, admin = ConfigResource("topic", topic.name, incremental_configs=[entry]), topic.admin()
    admin.incremental_alter_configs([resource])[resource].result()
    delete_under_the_read(cluster, topic, reads)
    assert_no_alarm(cluster)


def test_an_object_that_is_lost_under_a_read_raises_the_alarm(slow):
    cluster, topic, reads = slow
    with topic.consumer() as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        assert reads.is_holding.wait(30)
        (lost,) = cluster.bucket.files()
        lost.unlink()
        reads.lets_through.set()
        alarm = f"{lost.name} is missing from the bucket; put it back"
        wait_until(lambda: any(alarm in it for it in cluster.status()["troubles"]), "the alarm")
