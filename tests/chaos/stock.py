"""Applications on librdkafka, with its own retries: producers, consumer groups and replayers."""

import itertools
import random
import time
from functools import partial

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from chaos.history import fingerprint
from chaos.plan import CLASSIC_SESSION_SECONDS, CLASSIC_GROUPS, KIP_848_GROUP, SCANS, rack_of, split
from chaos.probe import Target, new_records

CODECS = ["none", "lz4", "zstd"]
RECORDS_A_SECOND = 100  # For each producer.
QUIET = {"log_level": 0, "reconnect.backoff.max.ms": 1000}


def producers(target, recorder, stop):
    return [partial(produce, target, recorder, codec, stop) for codec in CODECS]


def consumers(target, recorder, stop):
    return [*members(CLASSIC_GROUPS, target, recorder, stop), partial(replay, target, recorder, stop)]


def kip_848_consumers(target, recorder, stop):
    return members([KIP_848_GROUP], target, recorder, stop)


def members(groups, target, recorder, stop):
    for group, member in itertools.product(groups, range(2)):
        yield partial(consume_in_group, target, recorder, group, f"{group}-{member}", stop)
    for broker, group in enumerate(groups):
        local = Target(target.addresses, {**target.settings, "client.rack": rack_of(broker, target.zones)})
        yield partial(consume_in_group, local, recorder, group, f"{group}-local", stop)


def produce(target, recorder, codec, stop):
    client = f"producer-{codec}"
    settings = {"enable.idempotence": True, "compression.type": codec, "client.id": client}
    producer = Producer({**target.settings, **QUIET, **settings})
    waiting = {}

    def delivered(number, error, message):
        start, partition, sent = waiting.pop(number)
        got = {"error": None} if error else {"error": 0, "offset": message.offset()}
        recorder.record("produce", start, client=client, number=number, partition=partition, sent=[sent], **got)
        if error:
            recorder.record("client_failed", client=client, why=str(error))

    try:
        for number in itertools.count():
            partition = random.choice(SCANS)
            topic, index = split(partition)
            [(key, value, timestamp)] = new_records(1, random.choice([150, 1500]))
            waiting[number] = recorder.now(), partition, fingerprint(key, value, timestamp)
            report = partial(delivered, number)
            producer.produce(topic, value, key, index, on_delivery=report, timestamp=timestamp)
            producer.poll(0)
            if stop.wait(random.expovariate(RECORDS_A_SECOND)):
                break
        producer.flush(90)
    finally:
        for number in list(waiting):
            delivered(number, "never delivered", None)


def new_consumer(target, group, client):
    settings = {
        "group.id": group,
        "client.id": client,
        "enable.auto.commit": False,
        "auto.offset.reset": "earliest",
        "check.crcs": True,
        "queued.max.messages.kbytes": 1000,
        "fetch.queue.backoff.ms": 100,
    }
    classic = {"session.timeout.ms": CLASSIC_SESSION_SECONDS * 1000, "heartbeat.interval.ms": 1000}
    protocol = {"group.protocol": "consumer"} if group == KIP_848_GROUP else classic
    return Consumer({**target.settings, **QUIET, **settings, **protocol})


def poll(consumer, recorder, positions, **who):
    """Records what one poll brought, with where each partition was expected to go on."""
    start, read = recorder.now(), {}
    for message in consumer.consume(1000, 0.2):
        if error := message.error():
            # The group's members do learn of a lost session; nothing else should get this far.
            if error.code() != KafkaError._MAX_POLL_EXCEEDED:
                recorder.record("client_failed", why=str(error), **who)
            continue
        record = fingerprint(message.key(), message.value() or b"", message.timestamp()[1])
        partition = f"{message.topic()}/{message.partition()}"
        read.setdefault(partition, []).append([message.offset(), *record])
    for partition, records in read.items():
        expected = positions.get(partition)
        recorder.record("consume", start, partition=partition, offset=expected, records=records, **who)
        positions[partition] = records[-1][0] + 1
    return read


def consume_in_group(target, recorder, group, client, stop):
    """A member that commits what it has read, and every minute or so leaves and comes back."""
    while not stop.is_set():
        consumer, positions = new_consumer(target, group, client), {}
        forget = lambda *_: positions.clear()
        consumer.subscribe(["scans"], on_assign=forget, on_revoke=forget, on_lost=forget)
        leave = time.monotonic() + random.uniform(20, 100)
        while not stop.is_set() and time.monotonic() < leave:
            poll(consumer, recorder, positions, client=client, group=group)
            if positions:
                commit(consumer, recorder, dict(positions), client=client, group=group)
        consumer.close()


def commit(consumer, recorder, positions, **who):
    start = recorder.now()
    offsets = [TopicPartition(*split(partition), at) for partition, at in positions.items()]
    try:
        answers = consumer.commit(offsets=offsets, asynchronous=False)
        done = {f"{each.topic}/{each.partition}" for each in answers if not each.error}
    except KafkaException:
        done = set()
    for partition, offset in positions.items():
        error = 0 if partition in done else None
        recorder.record("commit", start, partition=partition, offset=offset, error=error, member=True, **who)


def replay(target, recorder, stop):
    """Reads one partition after another from its start, at a pace that leaves the others room."""
    consumer = new_consumer(target, "replay", "replayer")
    while not stop.is_set():
        partition = random.choice(SCANS)
        consumer.assign([TopicPartition(*split(partition), 0)])
        positions, until = {partition: 0}, time.monotonic() + 20
        while time.monotonic() < until and not stop.wait(0.7):
            poll(consumer, recorder, positions, client="replayer")
    consumer.close()
