"""Disks and brokers of another cluster, or of the one before a restore, do no harm and come to none.

A disk of another cluster is kept out even if its catalog's checkpoint is damaged (P1, P9).

Two of the three brokers keep their disks and never stop.
"""

import contextlib
import itertools
import shutil
import threading
import time

import pytest

import raw_kafka
from cluster import SLOWEST_BUCKET, wait_until, weir
from kits.founding_by_hand import Site, comes_true
from kits.old_disks import (
    LOGS_ALONE,
    QUICK_SEALS,
    forget_if_ended,
    holds_within,
    image_of,
    kill_at_once,
    put_back,
    reboot,
    spoil_the_catalogs_checkpoint,
    status_of,
    troubles_of,
)
from relay import Tap
from traffic import Topic


@pytest.mark.parametrize("checkpoint", ["damaged"])
def test_a_volume_of_another_cluster_harms_no_other_broker(start_cluster, tmp_path, checkpoint):
    other = start_cluster(shards=1, settings=LOGS_ALONE)
    elsewhere = Topic(other, record_size=500)
    # It is the older of the two, so it has had more elections, and a few power cuts.
    for _ in range(3):
        elsewhere.write(200)
        kill_at_once(*other.brokers)
        reboot(other, *other.brokers)
        for broker in other.brokers:
            broker.restart()
    elsewhere.write(200)
    other.wait_in_sync()
    other_id = other.status()["cluster"]
    foreign = image_of(other.brokers[2], tmp_path / "foreign")
    other.stop()
    if checkpoint == "damaged":
        spoil_the_catalogs_checkpoint(foreign, other_id)

    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.wait_in_sync()
    *healthy, mistaken = cluster.brokers
    mistaken.kill()
    put_back(mistaken, foreign)
    reboot(cluster, mistaken)
    mistaken.restart()

    holds_within(8, lambda: not all(broker.running() for broker in healthy))
    ended = [broker.id for broker in healthy if not broker.running()]
    forget_if_ended(*cluster.brokers)
    assert not ended, f"broker {ended} ended"
    if mistaken.pid:
        mistaken.kill()
    cluster.bootstrap = ",".join(broker.kafka for broker in healthy)
    found = topic.read(seconds=20)
    assert found == topic.acknowledged, f"{sum(map(len, found.values()))} of {topic.count()} records"
    is_led = holds_within(20, lambda: healthy[0].status()["catalog"]["leader"] in (0, 1))
    assert is_led, f"the two that kept their disks have lost the catalog: {troubles_of(healthy[0])}"
    Topic(cluster, "newer").write(100)


@pytest.mark.parametrize("faults", [{}, SLOWEST_BUCKET], ids=["quick bucket", "slow bucket"])
def test_an_empty_broker_does_not_join_a_survivor_from_before_a_restore(start_cluster, tmp_path, faults):
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_sealed()
    old_disk = image_of(cluster.brokers[2], tmp_path / "survivor")
    cluster.stop()
    for folder in cluster.dir.glob("broker-?"):
        shutil.rmtree(folder)
    cluster.start("--restore")
    cluster.wait_in_sync()
    restored, empty, survivor = cluster.brokers

    # The survivor is the first to greet it.
    kill_at_once(*cluster.brokers)
    cluster.bucket.set_faults(**faults)
    empty.wipe()
    newer_disk = survivor.data_dir.rename(tmp_path / "newer")
    put_back(survivor, old_disk)
    survivor.restart()
    empty.restart()
    holds_within(5, lambda: "before this cluster was restored" in troubles_of(empty))
    survivor.kill()
    put_back(survivor, newer_disk)
    restored.restart()
    survivor.restart()
    wait_until(lambda: (status_of(empty) or {}).get("caught_up") or "stop this" in troubles_of(empty), "it to join")
    assert "stop this" not in troubles_of(empty)


@pytest.mark.parametrize("faults", [{}, SLOWEST_BUCKET], ids=["quick bucket", "slow bucket"])
def test_an_empty_broker_does_not_join_a_rehearsal_of_the_same_era(tmp_path, faults):
    with Site(tmp_path) as site:
        topic = restore_beside_a_rehearsal(site, "--era=1", "--sole-writer")
        restored, empty, leftover = site.brokers
        site.bucket.set_faults(**faults)
        leftover.restart()
        empty.restart()
        wait_until(lambda: "another restore" in troubles_of(empty), "it to turn the rehearsal away")
        site.bucket.set_faults()
        leftover.kill()
        leftover.wipe()
        site.start([restored, leftover])
        assert topic.read() == topic.acknowledged


def test_an_empty_broker_first_turns_away_an_era_that_its_bucket_does_not_show(tmp_path):
    with Site(tmp_path) as site:
        restore_beside_a_rehearsal(site)
        _, empty, leftover = site.brokers
        leftover.restart()
        empty.restart()
        wait_until(lambda: "bucket does not show" in (tmp_path / "broker-1.log").read_text(), "it to object")


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="waited 20 s for a whole cluster"),
    reason="after 5 s it takes its own bucket for an old copy",
)
def test_an_empty_broker_that_hears_only_a_rehearsal_of_a_later_era_does_not_join_it(tmp_path):
    with Site(tmp_path) as site:
        restore_beside_a_rehearsal(site)
        restored, empty, leftover = site.brokers
        leftover.restart()
        empty.restart()
        time.sleep(10)
        leftover.kill()
        leftover.wipe()
        leftover.restart()
        restored.restart()
        site.wait_whole(20)


def restore_beside_a_rehearsal(site, *flags):
    """Broker 0 has the real restore, broker 2 that of a copy in era 1, and none runs."""
    topic = Topic(site.found())
    topic.write(40)
    site.wait_sealed()
    site.lose_every_disk()
    with copy_of_the_bucket(site) as copy:
        site.run("restore", "--accept-data-loss", "--era=1", "--sole-writer", f"--set=bucket.endpoint={copy.url}", on=2)
    site.run("restore", "--accept-data-loss", *flags)
    return topic


EARLIER = ["from a copy of the bucket"]
REHEARSED = 10**6


@contextlib.contextmanager
def copy_of_the_bucket(site):
    site.bucket.kill()
    shutil.copytree(site.bucket.dir, site.dir / "copy")
    site.bucket.restart()
    copy = site.start_bucket(site.dir / "copy", site.port + 76)
    try:
        yield copy
    finally:
        copy.kill()


def cut_the_power(site):
    for broker in site.brokers:
        if broker.pid:
            broker.kill()
    for mark in site.marks.iterdir():
        mark.unlink()


def rehearse(site, bucket, has_a_power_cut):
    """A restore on all four machines. It is restarted, takes some records, and is switched off."""
    flag = f"--set=bucket.endpoint={bucket.url}"
    site.run("restore", "--accept-data-loss", "--brokers=4", flag)
    for broker in site.brokers:
        broker.command.append(flag)
    for _ in range(3):
        site.start()
        for broker in site.brokers:
            broker.kill()
        if has_a_power_cut:
            cut_the_power(site)
    site.start()
    weir("resume", site.admin())
    topic = Topic(site, exists=True)
    topic.serials, producer = itertools.count(REHEARSED), topic.producer()
    for _ in range(60):
        topic.send(producer, 8)
        topic.settle(producer)
    site.wait_sealed()
    time.sleep(1)
    for broker in site.brokers:
        broker.kill()
        broker.command.remove(flag)


def restore_twice(site, earlier, has_a_power_cut):
    """Returns the topic of a healthy cluster of three. The fourth machine is off, and still has its disk."""
    topic = Topic(site.found())
    topic.write(400)
    site.wait_sealed()
    site.lose_every_disk()
    with copy_of_the_bucket(site) as copy:
        rehearse(site, site.bucket if earlier.startswith("control") else copy, has_a_power_cut)

    for broker in site.brokers[:3]:
        broker.wipe()
        broker.command.append("--set=seal.interval=1m")
    print(site.run("restore", "--accept-data-loss", "--brokers=3"))
    site.start(site.brokers[:3])
    weir("resume", site.admin())
    topic.write(400)
    return topic


def serves(broker):
    status = broker.status()
    return status["caught_up"] and all(log["leader"] is not None for log in [status["catalog"], *status["shards"]])


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_machine_of_an_earlier_restore_is_switched_on_and_stops_nobody(tmp_path, earlier):
    """P1: a broker of an earlier restore cannot join the cluster of a later one, or harm it.

    Two restores of one archive, one of them from a copy of the bucket, get the same cluster id and generation.
    """
    with Site(tmp_path, brokers=4) as site:
        topic = restore_twice(site, earlier, has_a_power_cut=True)
        site.brokers[3].restart()
        time.sleep(5)
        site.brokers[3].kill()

        assert comes_true(lambda: serves(site.brokers[0]), 20), weir("status", site.admin())
        topic.write(400)


def test_an_old_cluster_that_reaches_the_bucket_stops_acknowledging_soon(start_cluster, tmp_path):
    """An old cluster that reaches the bucket looks into it every 4 s, and stops acknowledging then (P2)."""
    # With the default seal.interval, of a minute.
    old = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    topic = Topic(old)
    time.sleep(3)
    config = [f"--config={old.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new"]
    assert "generation 1" in weir("restore", *config, "--original", "--accept-data-loss")

    # As long as a restore's own roll call lasts, and more.
    time.sleep(35)
    code = raw_kafka.probe(old.leader(), topic)
    assert code != 0, f"acknowledged, and never to be sealed; troubles: {old.status()['troubles']}"


def long_dead_cluster(site):
    """Returns its topic, all sealed. It stopped over 15 minutes ago, as far as the bucket shows."""
    topic = Topic(site.found())
    topic.write(400)
    site.wait_sealed()
    for broker in site.brokers:
        broker.kill()
    site.bucket.kill()
    for file in site.bucket.files("*"):
        if "heartbeats" in str(file):
            file.unlink()
    site.bucket.restart()
    wait_until(lambda: not site.begin("restore", "--dry-run").wait(), "the bucket")
    return topic


def assert_it_was_spared(site, topic, restore):
    said = restore.communicate(timeout=90)[0]
    print(said)
    if restore.returncode == 0:
        # A cluster finds the claim when it next archives, and a record gives it cause to.
        for broker in site.brokers:
            raw_kafka.probe(broker, topic)
        site.wait_for_all(lambda status: not status["writable"], "the cluster to notice")
    answers = [raw_kafka.probe(broker, topic) for broker in site.brokers]
    assert restore.returncode != 0 and 0 in answers, f"{answers}: {site.status()['troubles'][:1]}"
    assert "running" in said


@pytest.mark.parametrize("back", ["while it reads the archive"])
def test_a_restore_spares_a_cluster_that_comes_back_before_the_claim(tmp_path, back):
    """Without --accept-data-loss, a restore refuses a cluster that runs, also one that starts while the restore is at work.

    The restore sees the archive grow under it, which only a running cluster can cause.
    """
    reached, go_on = threading.Event(), threading.Event()

    def hold(_, line):
        is_called_off = any("POST" in it or "DELETE" in it for it in tap.seen)
        is_the_moment = "question" in line if back.startswith("control") else is_called_off and "probe" in line
        if is_the_moment:
            reached.set()
            go_on.wait(25)

    with Site(tmp_path / "a") as site, Site(tmp_path / "b", brokers=1, bucket=site.bucket) as other:
        topic = long_dead_cluster(site)
        with Tap(site.bucket.url, before=hold) as tap:
            restore = other.begin("restore", tap.flag)
            assert reached.wait(60)
            site.start()
            topic.write(400)
            site.wait_sealed()
            go_on.set()
            assert_it_was_spared(site, topic, restore)
