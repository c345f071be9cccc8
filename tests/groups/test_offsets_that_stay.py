"""A committed offset stays when the log start passes it, by a deletion or over a hole (P7)."""

import contextlib
import json
import os
import time

import pytest
from confluent_kafka import Consumer

from cluster import SMALL_LOG, wait_until, weir
from kits import any_request as wire
from survivors import follow_the_advice, replace_disks

QUICK = {**SMALL_LOG, "seal.interval": "500ms", "tuning.chore_interval": "500ms"}
DAY_MS = 86_400_000


def restore_and_resume(cluster):
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", "--admin", cluster.brokers[0].admin)


def lose_two_disks_and_revive(cluster):
    replace_disks(*cluster.brokers[1:])
    follow_the_advice(cluster.brokers[0])


def start_of(cluster):
    return json.loads(weir("topic", "describe", "scans", "--json", f"--dir={cluster.dir}"))["partitions"][0]["start"]


def fetch_codes(cluster, offset):
    topics = [{"Topic": "scans", "Partitions": [{"FetchOffset": offset, "PartitionMaxBytes": 1000}]}]
    answers = [wire.ask(broker.kafka, "Fetch", 4, ReplicaId=-1, Topics=topics) for broker in cluster.brokers]
    return {answer["Responses"][0]["Partitions"][0]["ErrorCode"] for answer in answers}


def read_as_the_group(cluster, count):
    """With `auto.offset.reset` at its default, which is `latest`."""
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "billing"}
    with contextlib.closing(Consumer(settings)) as consumer:
        consumer.subscribe(["scans"])
        read, deadline = [], time.monotonic() + 20
        while len(read) < count and time.monotonic() < deadline:
            read += consumer.consume(100, 0.2)
    return [it.value().decode() for it in read if not it.error()]


@pytest.mark.parametrize("disaster", [restore_and_resume, lose_two_disks_and_revive])
@pytest.mark.parametrize("old_records", [100], ids=["all-expired"])
def test_retention_does_not_take_a_group_past_records_that_are_kept(start_cluster, old_records, disaster):
    cluster = start_cluster(settings=QUICK)
    at = f"--dir={cluster.dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    # A quiet partition: whatever it had is older than the default retention. The group has read it all.
    old = json.dumps({"value": "old", "timestamp": int(time.time() * 1000) - 91 * DAY_MS})
    weir("produce", "scans", "--from-json", at, input=f"{old}\n" * old_records)
    assert wire.commit(cluster.brokers[0].kafka, "billing", "scans", 0, old_records) == 0
    wait_until(lambda: start_of(cluster) == old_records, "the old records to expire")
    time.sleep(3)  # For the commit to be sealed, which no status tells.

    disaster(cluster)
    assert wire.committed(cluster.brokers[0].kafka, "billing", "scans", 0) == old_records

    # The producers are back a little before the consumers.
    new = [f"new-{number}" for number in range(50)]
    weir("produce", "scans", at, input="\n".join(new))
    cluster.wait_sealed()
    time.sleep(4)  # Some passes of retention, which has nothing to delete.
    assert weir("consume", "scans", at).split() == new

    offset = wire.committed(cluster.brokers[0].kafka, "billing", "scans", 0)
    found = f"the group's offset is {offset}, the start is {start_of(cluster)}, a fetch gets {fetch_codes(cluster, old_records)}"
    assert read_as_the_group(cluster, len(new)) == new, f"the group skipped records that are kept: {found}"


@pytest.fixture
def overtaken(request):
    """A broker, and the name of a topic of 100 records that starts at 11 and of a group that is at 10."""
    address, name = os.environ.get("KAFKA_BOOTSTRAP"), f"scans-{os.urandom(4).hex()}"
    if not address:
        settings = {**SMALL_LOG, "tuning.chore_interval": "500ms"}
        address = request.getfixturevalue("start_cluster")(brokers=1, settings=settings).bootstrap
    at = f"--bootstrap={address}"
    weir("topic", "create", name, "--partitions=1", at)
    weir("produce", name, at, input="scan\n" * 100)
    assert wire.commit(address, name, name, 0, 10) == 0
    weir("topic", "trim", name, "--before=11", at)
    time.sleep(4)
    return address, name


def test_a_committed_offset_does_not_fall_when_the_start_passes_it(overtaken):
    address, name = overtaken
    assert wire.committed(address, name, name, 0) >= 10, "nobody deleted the offset, and groups.retention is not set"
