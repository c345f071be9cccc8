"""For `scripts/limp --stock`: librdkafka on its defaults sends 1,000 records a second to `stock`."""

import sys
import time

from confluent_kafka import Producer

producer, seconds = Producer({"bootstrap.servers": sys.argv[1]}), int(sys.argv[2])
waits, began = [], time.monotonic()


def on_delivery(error, record):
    waits.append(float("inf") if error else record.latency())


for number in range(seconds * 1000):
    time.sleep(max(0, began + number / 1000 - time.monotonic()))
    producer.produce("stock", b"x" * 2000, key=str(number), on_delivery=on_delivery)
    producer.poll(0)
producer.flush()
print(f"{max(waits) * 1000:.0f} ms max latency")
