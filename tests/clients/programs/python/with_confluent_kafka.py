"""confluent-kafka, which is the newest librdkafka."""

import faulthandler
import json
import sys

from confluent_kafka import Consumer, ElectionType, KafkaException, Producer, ShareConsumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from contract import emit, emit_record, emit_revoked, job, parse_records, watch_input

settings = {"bootstrap.servers": job.bootstrap}
if job.login:
    settings |= {"security.protocol": "SASL_SSL", "ssl.ca.location": job.login["ca"]}
    if own := job.login.get("certificate"):
        settings |= {"security.protocol": "SSL", "ssl.certificate.location": own, "ssl.key.location": own}
    elif endpoint := job.login.get("endpoint"):
        oauth = {"method": "oidc", "token.endpoint.url": endpoint}
        oauth |= {"client.id": job.login["user"], "client.secret": job.login["password"]}
        settings |= {"sasl.mechanism": "OAUTHBEARER"} | {f"sasl.oauthbearer.{key}": oauth[key] for key in oauth}
    else:
        settings |= {"sasl.username": job.login["user"], "sasl.password": job.login["password"]}
        settings |= {"sasl.mechanism": job.login["mechanism"]}


def create():
    admin = AdminClient(settings)
    admin.create_topics([NewTopic(job.topic, job.partitions)])[job.topic].result()


def delete():
    admin = AdminClient(settings)
    admin.delete_topics([job.topic])[job.topic].result()


def transact():
    Producer(settings | {"transactional.id": job.topic}).init_transactions()


def transactions():
    producer = Producer(settings | {"transactional.id": job.id})
    producer.init_transactions()
    for step in map(json.loads, sys.stdin):
        if "begin" in step:
            producer.begin_transaction()
            for record in step["begin"]:
                producer.produce(job.topic, record["value"], record["key"])
            producer.flush()
        elif step["end"] == "commit":
            producer.commit_transaction()
        else:
            producer.abort_transaction()
        emit("done")


def copy():
    timeout_s = 10
    producer = Producer(settings | {"transactional.id": job.id, "transaction.timeout.ms": 1000 * timeout_s})
    producer.init_transactions()
    group = {"group.id": job.group, "auto.offset.reset": job.reset or "earliest", "enable.auto.commit": False}
    consumer = Consumer(settings | group | {"session.timeout.ms": 6000, "heartbeat.interval.ms": 1000})
    records = []
    # A rebalance takes all its partitions, and whoever gets them starts at the committed offsets.
    consumer.subscribe([job.topic], on_revoke=lambda *_: records.clear())
    input_open = watch_input()
    while input_open():
        while len(records) < 50 and (record := consumer.poll(0 if records else 0.1)) is not None:
            if not record.error():
                records.append(record)
        if not records:
            continue
        producer.begin_transaction()
        for record in records:
            producer.produce(job.output, record.value(), record.key())
        ends = {record.partition(): record.offset() + 1 for record in records}
        records.clear()
        positions = [TopicPartition(job.topic, partition, end) for partition, end in ends.items()]
        # This call can ignore its own timeout, so the process exits once the transaction has run out (docs/transactions.md).
        faulthandler.dump_traceback_later(timeout_s, exit=True)
        producer.send_offsets_to_transaction(positions, consumer.consumer_group_metadata())
        faulthandler.cancel_dump_traceback_later()
        producer.commit_transaction()
    consumer.close()


def elect():
    admin = AdminClient(settings)
    (error,) = admin.elect_leaders(ElectionType.PREFERRED, [TopicPartition(job.topic, 0)]).result().values()
    raise KafkaException(error)


def share():
    consumer = ShareConsumer(settings | {"group.id": job.group})
    consumer.subscribe([job.topic])
    while True:
        consumer.poll(0.1)


def produce():
    def report(error, record):
        key = record.key().decode()
        if error:
            emit("failed", key=key, error=str(error))
        else:
            emit("acked", key=key, partition=record.partition(), offset=record.offset())

    options = {"compression.type": job.codec or "none", "enable.idempotence": job.idempotent}
    producer = Producer(settings | options)
    for line in sys.stdin:
        for _, timestamp, fields in parse_records(line):
            producer.produce(job.topic, timestamp=timestamp, on_delivery=report, **fields)
        producer.flush(-1 if getattr(job, "flush", True) else 0)
    producer.flush()


def consume():
    settings["group.id"] = job.group
    if not job.default_reset:
        settings["auto.offset.reset"] = "earliest"
    if job.rack:
        settings["client.rack"] = job.rack
    if job.instance:
        settings["group.instance.id"] = job.instance
    if job.assignor == "cooperative":
        settings["partition.assignment.strategy"] = "cooperative-sticky"
    elif job.assignor in ("uniform", "range"):
        settings.update({"group.protocol": "consumer", "group.remote.assignor": job.assignor})
    consumer = Consumer(settings)
    consumer.subscribe([job.pattern or job.topic], on_revoke=lambda _, partitions: emit_revoked(partitions))
    read(consumer)


def replay():
    consumer = Consumer(settings | {"group.id": job.group, "auto.offset.reset": "earliest"})
    consumer.subscribe([job.topic])
    for _ in range(job.count):
        consumer.poll()
    consumer.commit(offsets=consumer.position(consumer.assignment()), asynchronous=False)
    starts = [TopicPartition(job.topic, each.partition, 0) for each in consumer.assignment()]
    for start in starts:
        consumer.seek(start)
    consumer.commit(offsets=starts, asynchronous=False)
    consumer.committed(starts)
    read(consumer)


def seek():
    consumer = Consumer(settings | {"group.id": job.group})
    wanted = TopicPartition(job.topic, job.partition, job.timestamp)
    consumer.assign(consumer.offsets_for_times([wanted]))
    read(consumer)


def read(consumer):
    input_open = watch_input()
    while input_open():
        if (record := consumer.poll(0.1)) is None:
            continue
        if record.error():
            raise KafkaException(record.error())
        place = record.partition(), record.offset(), record.timestamp()[1]
        emit_record(*place, record.key(), record.value(), record.headers())
    consumer.close()


globals()[job.mode]()
