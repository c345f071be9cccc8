"""Replicas that were given up for lost, and come back within reach of the rest, acknowledge nothing that is then lost (P1)."""

import contextlib
import time

import pytest

import raw_kafka
from cluster import wait_until
from traffic import Topic, value_of

from survivors import revive
SETTINGS = {"log.capacity": "96MiB", "seal.interval": "1s", "balance.partitions": "false"}


def send_to_each(brokers, topic, seconds):
    """Returns the serials that one of them has acknowledged."""
    acknowledged, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        for broker in brokers:
            serial = next(topic.serials)
            batch = raw_kafka.batch(raw_kafka.record(value_of(serial, topic.record_size)))
            with contextlib.suppress(OSError):
                if raw_kafka.produce(broker, topic.name, topic.partitions[0], batch) == 0:
                    acknowledged.append(serial)
        time.sleep(0.05)
    return acknowledged


@pytest.mark.parametrize("catalog", ["has none"])
def test_replicas_that_come_back_to_a_revived_shard_take_no_record(start_cluster, catalog):
    cluster = start_cluster(brokers=6, shards=2, settings=SETTINGS)
    cluster.wait_in_sync()
    status = cluster.status()
    voters = status["catalog"]["replicas"]
    shard = min(status["shards"], key=lambda it: len(set(voters) & set(it["replicas"])))
    given_up = [cluster.brokers[id] for id in shard["replicas"] if id not in voters][:2]
    asked, *others = (cluster.brokers[id] for id in voters)
    topic = Topic(cluster, partitions=2, record_size=100)
    topic.keep_to_shard(shard)
    topic.write(100)
    time.sleep(2)

    for broker in given_up:
        broker.kill()
    wait_until(lambda: f"revive --shard {shard['id']}" in str(asked.status()["troubles"]), "the advice")
    revive(asked, f"--shard={shard['id']}")
    topic.write(100)

    # Nothing is cut off: they hear every broker that is up, and those all know of the revival.
    away = others if catalog == "has none" else []
    for broker in away:
        broker.kill()
    wait_until(lambda: not away or asked.status()["catalog"]["leader"] is None, "the catalog to stop")
    time.sleep(2)
    for broker in given_up:
        broker.restart()
    acknowledged = send_to_each(given_up, topic, seconds=10)
    for broker in away:
        broker.restart()
    cluster.wait_in_sync()
    time.sleep(5)

    lost = set(acknowledged) - set(topic.read(seconds=30)[topic.partitions[0]].values())
    assert not lost, f"{len(lost)} of the {len(acknowledged)} records that they acknowledged are gone"
