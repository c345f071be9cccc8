"""aiokafka."""

import asyncio
import contextlib
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, ConsumerRebalanceListener, TopicPartition
from aiokafka.admin import AIOKafkaAdminClient, NewTopic
from aiokafka.errors import KafkaError
from contract import emit, emit_record, emit_revoked, job, parse_records, watch_input

settings = {"bootstrap_servers": job.bootstrap}


@contextlib.asynccontextmanager
async def admin_client():
    admin = AIOKafkaAdminClient(**settings)
    await admin.start()
    try:
        yield admin
    finally:
        await admin.close()


async def create():
    async with admin_client() as admin:
        answer = await admin.create_topics([NewTopic(job.topic, job.partitions, 3)])
    assert answer.topic_errors[0][1] == 0, answer


async def delete():
    async with admin_client() as admin:
        answer = await admin.delete_topics([job.topic])
    assert answer.topic_error_codes[0][1] == 0, answer


async def transact():
    async with AIOKafkaProducer(**settings, transactional_id=job.topic) as producer:
        await producer.begin_transaction()


async def produce():
    options = {"compression_type": job.codec, "enable_idempotence": job.idempotent}
    async with AIOKafkaProducer(**settings, **options) as producer:
        while line := await asyncio.to_thread(sys.stdin.readline):
            sent = {key: await producer.send(job.topic, timestamp_ms=timestamp, **fields) for key, timestamp, fields in parse_records(line)}
            for key, future in sent.items():
                try:
                    at = await future
                    emit("acked", key=key, partition=at.partition, offset=at.offset)
                except KafkaError as error:
                    emit("failed", key=key, error=repr(error))


class Listener(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        pass

    def on_partitions_revoked(self, revoked):
        emit_revoked(revoked)


async def consume():
    settings.update(group_id=job.group, group_instance_id=job.instance)
    if not job.default_reset:
        settings["auto_offset_reset"] = "earliest"
    consumer = AIOKafkaConsumer(**settings)
    consumer.subscribe([job.topic], listener=Listener())
    async with consumer:
        await read(consumer)


async def replay():
    settings.update(group_id=job.group, auto_offset_reset="earliest")
    async with AIOKafkaConsumer(job.topic, **settings) as consumer:
        for _ in range(job.count):
            await consumer.getone()
        await consumer.commit()
        for partition in consumer.assignment():
            consumer.seek(partition, 0)
            await consumer.commit()
            await consumer.committed(partition)
        await read(consumer)


async def seek():
    partition = TopicPartition(job.topic, job.partition)
    async with AIOKafkaConsumer(**settings) as consumer:
        consumer.assign([partition])
        found = await consumer.offsets_for_times({partition: job.timestamp})
        consumer.seek(partition, found[partition].offset)
        await read(consumer)


async def read(consumer):
    input_open = watch_input()
    while input_open():
        for records in (await consumer.getmany(timeout_ms=100)).values():
            for r in records:
                emit_record(r.partition, r.offset, r.timestamp, r.key, r.value, r.headers)


asyncio.run(globals()[job.mode]())
