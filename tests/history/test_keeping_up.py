"""Sealing keeps up over a slow bucket, and says so when it does not. scripts/sealing measures these at full size."""

import re
import threading
from collections import Counter

from confluent_kafka.admin import NewTopic

from cluster import wait_until
from kits.settling import restart_with
from kits.stalled_archive import stalled_archive
from relay import Tap
from traffic import MB, Topic

SMALL = {"log.capacity": "128MiB", "seal.interval": "1s"}


def test_records_are_sealed_while_every_listing_is_refused(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL)
    with Tap(cluster.bucket.url) as tap:
        restart_with(cluster, f"bucket.endpoint={tap.url}")
        topic = Topic(cluster, partitions=1)
        topic.write(10)
        cluster.wait_sealed()
        refusal = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n"
        tap.handle = lambda request: refusal if re.match(rb"GET \S*list-type", request) else tap.deliver(request)
        tap.seen.clear()
        for _ in range(2):
            topic.write(100)
            cluster.wait_sealed()
        assert any("list-type" in line for line in tap.seen)
        topic.check()


def test_two_ranges_go_up_at_once_though_each_takes_a_fifth_of_the_tail(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "1GB", "memory": "128MiB"})
    ranges, released = set(), threading.Event()

    def hold_records(_, line):
        if line.startswith("PUT") and ".data-" in line:
            ranges.add(line.split(".data-")[0])
            released.wait()

    with Tap(cluster.bucket.url, before=hold_records) as tap:
        try:
            restart_with(cluster, f"bucket.endpoint={tap.url}")
            topic = Topic(cluster, partitions=1, record_size=MB // 10)
            topic.write(600)
            wait_until(lambda: len(ranges) >= 2, "a second range to go up")
            assert len(ranges) == 2
        finally:
            released.set()
        topic.check()


def test_a_range_that_filled_quickly_is_few_objects_however_many_topics_it_has(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB", "seal.size": "1MiB"})
    scans = Topic(cluster, partitions=1)
    admin, producer = scans.admin(), scans.producer()
    topics = [NewTopic(f"team-{number}", 1) for number in range(200)]
    for created in admin.create_topics(topics, request_timeout=100).values():
        created.result()
    for _ in range(40):
        for topic in topics:
            producer.produce(topic.topic, bytes(1000), partition=0)
        scans.settle(producer)
    wait_until(lambda: len({it.stem for it in cluster.bucket.files()}) >= 5, "five ranges to go up")
    # One that a busy machine took long to fill may keep its largest topics apart.
    assert sorted(Counter(it.stem for it in cluster.bucket.files()).values())[2] == 1


def test_the_status_says_when_uploads_wait_for_the_archive(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL)
    topic = Topic(cluster, partitions=1)
    with stalled_archive(cluster) as tap:
        topic.write(10)
        cluster.wait_for_trouble("sealing is behind, as uploads wait for the catalog's archive")
        assert cluster.status()["shards"][0]["unsealed_ms"] < 60_000
        tap.handle = None
        cluster.wait_sealed()
        cluster.wait_for_all(lambda status: not status["troubles"], "the trouble to end")
