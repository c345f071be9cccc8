"""A user with no ACL at all must not be able to stop other users' producers."""

import contextlib
import os
import time

import pytest
from confluent_kafka import Producer

import raw_kafka as kafka
from kits.hostile_user import MB, SETTINGS, Secured, ask, fetch_frame

# One thread for producers keeps the test small. With more, it takes so many connections for each.
ONE_THREAD = SETTINGS | {"tuning.client_threads": 1}
# Each names no topic, so it needs no ACL, and waits for 30 s. Those of one connection wait in turn.
WAITS = fetch_frame([], max_wait_ms=30_000) * 15


@pytest.mark.parametrize("is_padded", [False, True], ids=["small", "padded"])
def test_fetches_of_nothing_that_wait_keep_no_producer_out(tmp_path, is_padded):
    def send(requests, connections):
        for _ in range(connections):
            with contextlib.suppress(OSError):
                links.append(link := cluster.logged_in(broker.kafka, nobody))
                link.settimeout(5)
                # A refused produce keeps the connection on the thread that acknowledges.
                ask(link, kafka.produce_frame("nothing", 0, b""))
                link.sendall(requests)
        time.sleep(2)

    def padded(size):
        return fetch_frame([], max_wait_ms=30_000, padding=size if is_padded else 0)

    def acknowledged_within(seconds):
        """Of twenty records of 50 KB, from a stock producer."""
        fates = []
        for _ in range(20):
            producer.produce(topic, os.urandom(50_000), on_delivery=lambda error, _: fates.append(error))
        producer.flush(seconds)
        return fates.count(None)

    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD) as cluster:
        (broker,) = cluster.start().brokers
        topic = cluster.create_topic(1)
        nobody, hub = cluster.add_user(), cluster.add_user(("WRITE", "TOPIC", topic))
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0} | cluster.client_security(hub))
        assert acknowledged_within(30) == 20

        # These bring the thread to within a megabyte of its budget, and the next ones over it.
        links = []
        send(WAITS + padded(4 * MB - 100), 64)
        send(WAITS + padded(100_000), 12)
        # One connection at a time may overdraw, until all its requests are answered.
        send(padded(17_000) + WAITS, 1)

        began = time.monotonic()
        acknowledged = acknowledged_within(20)
        print(f"{acknowledged} of 20 acknowledged in {time.monotonic() - began:.1f} s")
        producer.purge()
        for link in links:
            link.close()
        assert acknowledged == 20, "a user with no ACL stopped another user's producer"
