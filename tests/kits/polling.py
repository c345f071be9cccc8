"""Reading many records with librdkafka, one at a time."""

import time

from confluent_kafka import Consumer, Message


def poll_many(consumer: Consumer, most: int, seconds: float) -> list[Message]:
    """As `Consumer.consume`."""
    messages: list[Message] = []
    deadline = time.monotonic() + seconds
    while len(messages) < most and (left := deadline - time.monotonic()) > 0:
        if (message := consumer.poll(left)) is not None:
            messages.append(message)
    return messages
