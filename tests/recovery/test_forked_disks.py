"""A single broker's old disk harms nobody, and gives no bad advice, whatever else has happened (P1, P9)."""

import re
import time

import pytest

from cluster import WEIR, wait_until, weir
from kits.old_disks import (
    first_acknowledgement,
    grow,
    holds_within,
    image_of,
    is_whole,
    join,
    kill_at_once,
    put_back,
    reboot,
    spoil_the_catalogs_checkpoint,
    status_of,
    troubles_of,
    vouch_when_asked,
)
from survivors import follow_the_advice, revive
from traffic import Topic

# What a fork takes goes here, so that the other topic shows only what the cluster has lost.
PROBED = "probed"


def run_alone(start_single, tmp_path, the_bucket, starts, entries=0):
    """The first broker runs alone on its old disk, and crashes. The others' log has so many `entries` more."""
    cluster = start_single()
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    cluster_id = first.status()["cluster"]
    Topic(cluster, PROBED, partitions=1)
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    objects = set(cluster.bucket.files("*"))
    others = grow(cluster)
    for _ in range(entries):
        assert first_acknowledgement(cluster.brokers, PROBED, 0, b"on three disks", seconds=60) is not None
    topic.write(900)
    # Two disks are enough for an acknowledgement, and one test is left with only the third.
    others[0].pause()
    assert first_acknowledgement([first], PROBED, 0, b"on the third disk", seconds=60) is not None
    others[0].resume()

    kill_at_once(first, *others)
    segments = len(cluster.bucket.files("slots/*"))
    cluster.bucket.set_faults(down=the_bucket == "is down")
    if the_bucket == "forgets the growth":
        for file in set(cluster.bucket.files("*")) - objects:
            file.unlink()
    reboot(cluster, first)
    put_back(first, image)
    # Each start takes it to a higher term.
    for start in range(starts):
        first.restart()
        if the_bucket == "is down" and not start:
            vouch_when_asked(first)
        assert first_acknowledgement([first], PROBED, 0, b"on a fork", seconds=60) is not None
        # The others would take a shorter archive than their own for the wrong bucket.
        while (written := len(cluster.bucket.files("slots/*"))) <= segments and the_bucket != "is down":
            weir("topic", "create", f"forked-{written}", "--partitions=1", f"--dir={cluster.dir}")
            wait_until(lambda: len(cluster.bucket.files("slots/*")) > written, "that to be archived")
        time.sleep(1)
        first.kill()
    return cluster, cluster_id, topic


def fork(start_single, tmp_path, the_bucket):
    """Then every machine is rebooted."""
    cluster, cluster_id, topic = run_alone(start_single, tmp_path, the_bucket, starts=4)
    reboot(cluster, *cluster.brokers)
    cluster.bucket.set_faults(down=False)
    return cluster, cluster_id, topic


def assert_it_stops_and_is_replaced(cluster):
    first = cluster.brokers[0]
    for broker in cluster.brokers:
        if not broker.pid:
            broker.restart()
    assert holds_within(30, lambda: "old disk:" in troubles_of(first)), f"it goes on: {troubles_of(first)}"
    first.kill()
    first.wipe()
    first.restart()


def assert_nothing_is_lost(cluster, topic):
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
    cluster.bucket.set_faults(down=False)
    assert sum(map(len, topic.read().values())) == topic.count()


def test_a_fork_that_the_archive_could_not_know_of_harms_no_other_log(start_single, tmp_path):
    """The bucket has also lost what the growth sealed, so those records cannot be read."""
    cluster, _, topic = fork(start_single, tmp_path, "forgets the growth")
    assert_it_stops_and_is_replaced(cluster)
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
    wait_until(lambda: "the bucket lacks this cluster's archive" in troubles_of(cluster.brokers[1]), "the status to say so")
    assert topic.bounds(0) == (0, topic.count())


def test_a_fork_whose_checkpoint_is_damaged_harms_nobody(start_single, tmp_path):
    cluster, cluster_id, topic = fork(start_single, tmp_path, "is down")
    spoil_the_catalogs_checkpoint(cluster.brokers[0].data_dir, cluster_id)
    assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)


def test_a_fork_that_comes_back_after_the_catalog_was_revived_harms_nobody(start_single, tmp_path):
    cluster, _, topic = fork(start_single, tmp_path, "is down")
    survivor = cluster.brokers[1]
    survivor.restart()
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice")
    revive(survivor, "--catalog")
    wait_until(lambda: survivor.status()["catalog"]["leader"] == survivor.id, "the revival")
    assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)


@pytest.mark.parametrize("disk", ["new", "wiped"])
def test_a_fork_that_first_meets_an_empty_disk_harms_nobody(start_single, tmp_path, disk):
    cluster, _, topic = run_alone(start_single, tmp_path, "is down", starts=3)
    first, second, third = cluster.brokers
    first.restart()
    if disk == "new":
        join(cluster)
    else:
        second.wipe()
        second.restart()
    holds_within(8, lambda: (status := status_of(first)) and len(status["shards"][0]["in_sync"]) > 1)
    assert_it_stops_and_is_replaced(cluster)
    cluster.bucket.set_faults(down=False)
    if disk == "wiped":
        follow_the_advice(third)
    assert_nothing_is_lost(cluster, topic)


def test_a_fork_that_has_crashed_since_still_stops_when_it_hears_the_bucket(start_single, tmp_path):
    cluster, _, topic = run_alone(start_single, tmp_path, "is down", starts=1)
    first = cluster.brokers[0]
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=60) is not None
    cluster.bucket.set_faults(down=False)
    holds_within(30, lambda: re.search("the archive has gone on|generation 1", troubles_of(first)))
    offset = first_acknowledgement([first], topic.name, 0, b"lost", seconds=2)
    assert offset is None, f"it still takes records, at {offset}: {troubles_of(first)}"


@pytest.mark.parametrize("rebooted", ["nobody", "the fork", "all"])
def test_a_fork_stops_and_harms_nobody_once_it_hears_the_others(start_single, tmp_path, rebooted):
    cluster, _, topic = run_alone(start_single, tmp_path, "is down", starts=4, entries=50)
    first, *others = cluster.brokers
    reboot(cluster, *{"nobody": [], "the fork": [first], "all": cluster.brokers}[rebooted])
    first.restart()
    if rebooted == "nobody":
        assert first_acknowledgement([first], PROBED, 0, b"on a fork", seconds=60) is not None
    for broker in others:
        broker.restart()
    wait_until(lambda: "old disk:" in troubles_of(first), "it to say that its disk is old")
    assert first_acknowledgement([first], PROBED, 0, b"lost", seconds=2) is None
    if rebooted != "all":
        assert first_acknowledgement(others, PROBED, 0, b"another record", seconds=60) > 50
    assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)


def test_a_fork_that_has_been_told_so_takes_no_record_after_a_restart(start_single, tmp_path):
    cluster, _, _ = run_alone(start_single, tmp_path, "is down", starts=1)
    first = cluster.brokers[0]
    for broker in cluster.brokers:
        broker.restart()
    wait_until(lambda: "old disk:" in troubles_of(first), "it to say that its disk is old")
    kill_at_once(*cluster.brokers)
    first.restart()
    assert first_acknowledgement([first], PROBED, 0, b"lost", seconds=30) is None, "it has forgotten"

    # If the others are gone for good, it is all that is left.
    weir("vouch", f"--broker={first.id}", f"--admin={first.admin}")
    assert first_acknowledgement([first], PROBED, 0, b"kept", seconds=60) is not None


def put_back_the_first_broker(start_single, tmp_path, restarts=0):
    """On its disk from before the others joined, and after so many restarts. Every broker is then down."""
    cluster = start_single()
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    for _ in range(restarts):
        first.kill()
        first.restart()
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    grow(cluster)
    topic.write(900)
    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    return cluster, topic


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("the_bucket", ["is up", "is down"])
def test_a_single_brokers_old_disk_that_hears_nobody_acknowledges_nothing(start_single, tmp_path, the_bucket, restarts):
    cluster, topic = put_back_the_first_broker(start_single, tmp_path, restarts)
    first, *others = cluster.brokers
    cluster.bucket.set_faults(down=the_bucket == "is down")
    first.restart()
    offset = first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=12)
    assert offset is None, f"it runs alone, and the record at {offset} is lost"
    assert not first.status()["caught_up"], "it serves old records"
    for broker in others:
        broker.restart()
    # A disk of version 4 that has run only once holds the start of the others' logs, and catches up.
    if restarts or cluster.binary == WEIR:
        assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)
