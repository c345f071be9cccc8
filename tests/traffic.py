"""Records sent and read through librdkafka, with an account of every acknowledgement.

Each value follows from its serial number, so the account stays small however much is sent.
"""

import contextlib
import itertools
import random
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from cluster import wait_until
from kits.topics import create

NOISE = random.Random(0).randbytes(1 << 20)
MB = 1_000_000


def value_of(serial, size):
    start = serial * 7919 % (len(NOISE) - size)
    return serial.to_bytes(8, "big") + NOISE[start : start + size - 8]


def scan_of(serial, size):
    """Text, which Weir compresses."""
    scan = f'{{"parcel":"QM{serial * 7919:010}GB","event":"SORTED","lane":{serial % 64}}}'.encode()
    return serial.to_bytes(8, "big") + (scan * (size // len(scan) + 1))[: size - 8]


class Topic:
    value_of = staticmethod(value_of)

    def __init__(
        self, cluster, name="scans", partitions=4, record_size=1000, config=None, exists=False
    ):
        self.cluster, self.name, self.record_size = cluster, name, record_size
        self.serials = itertools.count()
        self.sent = 0
        self.failures = []
        # The serial at each offset, as the acknowledgements gave it.
        self.acknowledged = {partition: {} for partition in range(partitions)}
        # librdkafka reports no offsets for a batch that it takes for stored because the next one was.
        self.implied = []
        self.partitions = list(self.acknowledged)
        admin = self.admin()
        if not exists:
            create(admin, NewTopic(name, partitions, config=config or {}))
        wait_until(lambda: name in admin.list_topics(timeout=30).topics, "the new topic")

    def client_settings(self, **more):
        quick = {"bootstrap.servers": self.cluster.bootstrap, "reconnect.backoff.max.ms": 500}
        return quick | {"log_level": 0} | self.cluster.client_security() | more

    def admin(self):
        return AdminClient(self.client_settings())

    def producer(self, **more):
        """Idempotent, and never gives up on a retriable error, so a failure is the broker's."""
        patient = {"enable.idempotence": True, "message.timeout.ms": 0}
        return Producer(self.client_settings(**patient | more))

    def consumer(self, group="auditors", **more):
        strict = {"enable.auto.commit": False, "auto.offset.reset": "error", "check.crcs": True}
        quick = {"group.id": group, "fetch.wait.max.ms": 100, "fetch.queue.backoff.ms": 10}
        return contextlib.closing(Consumer(self.client_settings(**strict | quick | more)))

    def keep_to_shard(self, shard):
        """From now on, uses only the partitions of the one shard that has these replicas."""
        found = self.admin().list_topics(self.name, timeout=30).topics[self.name].partitions
        self.partitions = sorted(
            p for p in found if set(found[p].replicas) == set(shard["replicas"])
        )

    def count(self):
        return sum(map(len, self.acknowledged.values())) + len(self.implied)

    def send(self, producer, count):
        """Does not wait for the acknowledgements."""
        for serial in itertools.islice(self.serials, count):

            def note(error, message, serial=serial):
                offsets = self.acknowledged[message.partition()]
                if not error and message.offset() is None:
                    self.implied.append((message.partition(), serial))
                elif error or offsets.setdefault(message.offset(), serial) != serial:
                    self.failures.append((serial, error or f"offset {message.offset()} reused"))

            partition = self.partitions[serial % len(self.partitions)]
            value = self.value_of(serial, self.record_size)
            while len(producer) >= 20_000:
                producer.poll(0.01)
            producer.produce(self.name, value, partition=partition, on_delivery=note)
            self.sent += 1

    def settle(self, producer):
        assert producer.flush(240) == 0, "some records were never acknowledged"
        assert not self.failures, self.failures[:3]
        if self.implied:
            self.find_implied()

    def find_implied(self):
        """Each must be stored once, at an offset that was given to no other record."""
        found = self.read()
        while self.implied:
            partition, serial = self.implied.pop()
            offsets = [offset for offset, stored in found[partition].items() if stored == serial]
            assert len(offsets) == 1, f"record {serial} was acknowledged, and is at {offsets}"
            assert self.acknowledged[partition].setdefault(offsets[0], serial) == serial

    def write(self, count, **settings):
        producer = self.producer(**settings)
        self.send(producer, count)
        self.settle(producer)

    @contextlib.contextmanager
    def writing(self, per_second=2000, at_most=200_000, **settings):
        """One producer writes all through the block, and everything is acknowledged by its end."""
        producer, stop, limit = self.producer(**settings), threading.Event(), self.sent + at_most

        def run():
            while not stop.wait(0.01):
                if self.sent < limit and len(producer) < 10_000:
                    self.send(producer, per_second // 100)
                producer.poll(0)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        try:
            self.wait_for_progress()
            yield
        finally:
            stop.set()
            thread.join()
        self.settle(producer)

    def wait_for_progress(self):
        """Waits until a record that is sent from now on has been acknowledged."""
        sent = self.sent
        wait_until(lambda: self.count() > sent or self.failures, "more acknowledgements")
        assert not self.failures, self.failures[:3]

    def bounds(self, partition):
        def ask():
            # Once librdkafka has heard that the partition has no leader, this call never asks again.
            with self.consumer() as consumer, contextlib.suppress(KafkaException):
                return consumer.get_watermark_offsets(TopicPartition(self.name, partition), 5)

        return wait_until(ask, "the partition's bounds")

    def commit(self, group, offset):
        with self.consumer(group) as consumer:
            place = TopicPartition(self.name, self.partitions[0], offset)
            assert not consumer.commit(offsets=[place], asynchronous=False)[0].error

    def committed(self, group):
        with self.consumer(group) as consumer:
            return consumer.committed([TopicPartition(self.name, self.partitions[0])], 60)[0].offset

    def read(self, seconds=240):
        """The serial at each offset, up to each partition's end or for as long as it is given."""
        found = {partition: {} for partition in self.partitions}
        unfinished, deadline = set(found), time.monotonic() + seconds
        with self.consumer(**{"enable.partition.eof": True}) as consumer:
            consumer.assign([TopicPartition(self.name, p, OFFSET_BEGINNING) for p in found])
            while unfinished and time.monotonic() < deadline:
                for message in consumer.consume(1000, 0.05):
                    if error := message.error():
                        assert error.code() == KafkaError._PARTITION_EOF, error
                        unfinished.discard(message.partition())
                        continue
                    offsets, serial = (
                        found[message.partition()],
                        int.from_bytes(message.value()[:8], "big"),
                    )
                    assert message.value() == self.value_of(serial, self.record_size), (
                        "a value is altered"
                    )
                    assert message.offset() > next(reversed(offsets), -1), "offsets go backward"
                    offsets[message.offset()] = serial
        return found

    def check(self, dense=True):
        """The topic holds just what was acknowledged: once each, in order, at the offsets given."""
        assert self.count() > 0
        for partition, found in self.read().items():
            acknowledged = self.acknowledged[partition]
            differing = sorted(found.items() ^ acknowledged.items())
            assert not differing, f"partition {partition}: {len(differing)} differ: {differing[:5]}"
            assert list(found.values()) == sorted(found.values()), "records are out of order"
            if dense and found:
                assert max(found) - min(found) + 1 == len(found), "offsets are not dense"

    def forget(self, is_gone):
        """Takes out of the account each `(partition, offset)` that is meant to be gone."""
        for partition, offsets in self.acknowledged.items():
            for offset in [offset for offset in offsets if is_gone(partition, offset)]:
                del offsets[offset]


class TextTopic(Topic):
    value_of = staticmethod(scan_of)
