"""kafka-python."""

import sys

from contract import emit, emit_record, emit_revoked, job, parse_records, watch_input
from kafka import ConsumerRebalanceListener, KafkaAdminClient, KafkaConsumer, KafkaProducer
from kafka import TopicPartition
from kafka.coordinator.assignors.cooperative_sticky import CooperativeStickyAssignor
from kafka.errors import KafkaError

settings = {"bootstrap_servers": job.bootstrap.split(",")}


def create():
    KafkaAdminClient(**settings).create_topics({job.topic: {"num_partitions": job.partitions}})


def delete():
    KafkaAdminClient(**settings).delete_topics([job.topic])


def transact():
    KafkaProducer(**settings, transactional_id=job.topic).init_transactions()


def elect():
    KafkaAdminClient(**settings).elect_leaders(0, {job.topic: [0]})


def reassign():
    KafkaAdminClient(**settings).alter_partition_reassignments({TopicPartition(job.topic, 0): [0, 1, 2]})


def old_format():
    KafkaProducer(**settings, api_version=(0, 10, 2), enable_idempotence=False).send(job.topic, b"scan").get()


def produce():
    producer = KafkaProducer(**settings, compression_type=job.codec)
    for line in sys.stdin:
        sent = {key: producer.send(job.topic, timestamp_ms=timestamp, **fields) for key, timestamp, fields in parse_records(line)}
        for key, future in sent.items():
            try:
                at = future.get()
                emit("acked", key=key, partition=at.partition, offset=at.offset)
            except KafkaError as error:
                emit("failed", key=key, error=repr(error))
    producer.close()


class Listener(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        pass

    def on_partitions_revoked(self, revoked):
        emit_revoked(revoked)


def consume():
    settings.update(group_id=job.group, group_instance_id=job.instance)
    if job.assignor == "cooperative":
        settings["partition_assignment_strategy"] = [CooperativeStickyAssignor]
    if not job.default_reset:
        settings["auto_offset_reset"] = "earliest"
    consumer = KafkaConsumer(**settings)
    consumer.subscribe([job.topic], listener=Listener())
    read(consumer)


def replay():
    consumer = KafkaConsumer(job.topic, **settings, group_id=job.group, auto_offset_reset="earliest")
    for _ in range(job.count):
        next(consumer)
    consumer.commit()
    for partition in consumer.assignment():
        consumer.seek(partition, 0)
        consumer.commit()
        consumer.committed(partition)
    read(consumer)


def seek():
    consumer = KafkaConsumer(**settings)
    partition = TopicPartition(job.topic, job.partition)
    consumer.assign([partition])
    consumer.seek(partition, consumer.offsets_for_times({partition: job.timestamp})[partition].offset)
    read(consumer)


def read(consumer):
    input_open = watch_input()
    while input_open():
        for records in consumer.poll(timeout_ms=1000).values():
            for r in records:
                emit_record(r.partition, r.offset, r.timestamp, r.key, r.value, r.headers)
    consumer.close()


globals()[job.mode]()
