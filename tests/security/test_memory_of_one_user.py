"""One user's requests and unread answers take bounded memory, on however many connections."""

import contextlib
import os
import struct
import time

import crc32c
import pytest
from confluent_kafka import admin

import raw_groups
import raw_kafka as kafka
from kits.hostile_user import MB, MOST_GROWTH_MB, SETTINGS, Secured, ask, fetch_frame

DESCRIBE_LOG_DIRS = 35
ONE_THREAD = SETTINGS | {"tuning.client_threads": 1}


def growth_mb(cluster, login, request, connections, seconds=12):
    """Sends the request once on each connection, and reads nothing."""
    (broker,) = cluster.brokers
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(cluster.logged_in(broker.kafka, login)) for _ in range(connections)]
        before = broker.peak_memory()
        for part in [request[:-1], request[-1:]]:
            for link in links:
                link.sendall(part)
        time.sleep(seconds)
        growth = (broker.peak_memory() - before) // MB
    print(f"{connections} requests of {len(request)} bytes made the broker grow by {growth} MB")
    return growth


def test_a_user_with_no_acl_who_asks_for_the_coordinators_of_empty_names_takes_bounded_memory(tmp_path):
    keys = 65_000
    request = kafka.frame(raw_groups.FIND_COORDINATOR, 4, b"\0\0" + raw_groups.compact(b"\1" * keys, keys) + b"\0")
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD) as cluster:
        assert growth_mb(cluster.start(), cluster.add_user(), request, 200) < MOST_GROWTH_MB


def test_a_user_who_fetches_on_many_connections_and_reads_nothing_takes_bounded_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(kafka, "crc32c", crc32c.crc32c)
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD, **{"seal.interval": "10m"}) as cluster:
        topic = cluster.start().create_topic(1)
        writer, reader = [cluster.add_user((it, "TOPIC", topic)) for it in ["WRITE", "READ"]]
        with cluster.logged_in(cluster.brokers[0].kafka, writer) as link:
            for _ in range(15):
                request = kafka.produce_frame(topic, 0, kafka.batch(kafka.record(os.urandom(1_000_000))))
                assert kafka.produce_error(topic, ask(link, request)) == 0
        # It asks for more than there is, and so waits out its two seconds.
        request = fetch_frame([topic], max_wait_ms=2000, min_bytes=100 * MB)
        assert growth_mb(cluster, reader, request, 300) < MOST_GROWTH_MB


@pytest.mark.parametrize("api", ["DescribeLogDirs", "Metadata"])
def test_small_requests_whose_large_answers_are_built_after_a_wait_take_bounded_memory(tmp_path, api):
    with Secured(tmp_path, brokers=1, shards=1, **ONE_THREAD, **{"topics.auto_create": "true"}) as cluster:
        user = cluster.start().add_user(("ALL", "TOPIC", "*"), ("DESCRIBE", "BROKER", "kafka-cluster"))
        names = [cluster.create_topic(10_000) for _ in range(12)] + ["the catalog rejects this name"]
        log_dirs = kafka.frame(DESCRIBE_LOG_DIRS, 1, struct.pack(">i", -1))
        metadata = kafka.frame(kafka.METADATA, 1, raw_groups.array([kafka.string(it) for it in names]))
        assert growth_mb(cluster, user, metadata if api == "Metadata" else log_dirs, 400, 5) < MOST_GROWTH_MB


def test_a_deleted_user_loses_its_connections_whether_they_wait_or_are_idle(tmp_path):
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        (broker,), thief, van = cluster.start().brokers, cluster.add_user(), cluster.add_user()
        idle, waiting, honest = [stack.enter_context(cluster.logged_in(broker.kafka, it)) for it in [thief, thief, van]]
        waiting.sendall(fetch_frame([], max_wait_ms=30_000, padding=MB) * 2)
        client, user = cluster.client(), thief["user"]
        for mechanism in admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512:
            client.alter_user_scram_credentials([admin.UserScramCredentialDeletion(user, mechanism)])[user].result()
        for link in idle, waiting:
            link.settimeout(20)
            with contextlib.suppress(ConnectionResetError):
                assert link.recv(1) == b""
        assert ask(honest, fetch_frame([], max_wait_ms=0))
