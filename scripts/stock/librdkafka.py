"""librdkafka's producer and a group's consumer on default settings. usage: librdkafka.py BOOTSTRAP TOPIC RATE OUT"""

import os
import sys
import time
from functools import partial

from confluent_kafka import Consumer, KafkaError, Message, Producer

bootstrap, topic, rate, path = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap})
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "earliest"})
consumer.subscribe([topic])


def report(number: int, due: float, error: KafkaError | None, sent: Message) -> None:
    outcome = error or f"{sent.partition()} {sent.offset()} {due}"
    print("E" if error else "A", number, time.time(), outcome, file=out)


with open(path, "w") as out:
    began, number, ends = time.time(), 0, float("inf")
    while time.time() < ends:
        is_stopping = os.path.exists(path + ".stop")
        while not is_stopping and (due := began + number / float(rate)) <= time.time():
            producer.produce(topic, "x" * 140, str(number), on_delivery=partial(report, number, due))
            number += 1
        producer.poll(0)
        for it in consumer.consume(500, 0.002):
            if not it.error() and (key := it.key()):
                print("R", key.decode(), time.time(), it.partition(), it.offset(), file=out)
        if is_stopping and len(producer) == 0:
            ends = min(ends, time.time() + 6)
os._exit(0)
