"""A sole broker's old disk harms nobody, and gives no bad advice, whatever else has happened (P1, P9)."""

import time

import pytest

from cluster import wait_until, weir
from kits.old_disks import LOGS_ALONE, QUICK_SEALS, first_acknowledgement, holds_within, image_of, join, kill_at_once
from kits.old_disks import put_back, reboot, spoil_the_catalogs_checkpoint, status_of, troubles_of, vouch_when_asked
from survivors import HOLE, follow_the_advice, replace_disks, revive
from traffic import Topic

# What a fork takes goes here, so that the other topic shows only what the cluster has lost.
PROBED = "probed"


def is_whole(broker):
    status = status_of(broker)
    logs = [status["catalog"], *status["shards"]] if status and status["caught_up"] else []
    return logs and all(len(log["in_sync"]) == 3 for log in logs)


def run_alone(start_cluster, tmp_path, the_bucket, starts, entries=0):
    """The first broker runs alone on its old disk, and crashes. The others' log has so many `entries` more."""
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    cluster_id = first.status()["cluster"]
    Topic(cluster, PROBED, partitions=1)
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    objects = set(cluster.bucket.files("*"))
    others = [join(cluster), join(cluster)]
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "every log to have three voters")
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


def fork(start_cluster, tmp_path, the_bucket):
    """Then every machine is rebooted."""
    cluster, cluster_id, topic = run_alone(start_cluster, tmp_path, the_bucket, starts=4)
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
    assert sum(map(len, topic.read().values())) == topic.count()


def test_a_fork_that_the_archive_could_not_know_of_harms_no_other_log(start_cluster, tmp_path):
    cluster, _, _ = fork(start_cluster, tmp_path, "forgets the growth")
    assert_it_stops_and_is_replaced(cluster)
    # The fork has written to the archive, so the operator has to choose, and still can.
    wait_until(lambda: "the archive has gone on" in troubles_of(cluster.brokers[1]), "the others to elect a leader")


def test_a_fork_that_the_archive_could_not_know_of_costs_the_others_no_record(start_cluster, tmp_path):
    """The cluster grows as far as it will while the bucket is down. Whatever two disks have acknowledged is kept."""
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    cluster.bucket.set_faults(down=True)
    others = [join(cluster), join(cluster)]
    has_grown = lambda: all(map(is_whole, cluster.brokers))
    if not holds_within(8, has_grown):
        cluster.bucket.set_faults(down=False)
        wait_until(has_grown, "every log to have three voters")
        cluster.bucket.set_faults(down=True)
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=False)
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8) is None, "it runs alone"
    for broker in others:
        broker.restart()
    assert_nothing_is_lost(cluster, topic)


def test_a_longer_log_that_a_fork_has_sealed_over_is_read_but_takes_no_record(start_cluster, tmp_path):
    cluster, _, topic = run_alone(start_cluster, tmp_path, "forgets the growth", starts=2, entries=40)
    reboot(cluster, *cluster.brokers)
    assert_it_stops_and_is_replaced(cluster)
    survivor = cluster.brokers[1]
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice")
    assert follow_the_advice(survivor) == ["revive --catalog"]
    assert_nothing_is_lost(cluster, topic)
    offset = first_acknowledgement(cluster.brokers, PROBED, 0, b"never sealed", seconds=3)
    assert offset is None, f"it takes records that it can never seal, at {offset}"
    wait_until(lambda: "another log's records" in troubles_of(survivor), "the status to say so")

    # What docs/operations.md says to do then, where a majority of the shard's brokers is one of the catalog's too.
    emptied = cluster.brokers[0]
    replace_disks(emptied, cluster.brokers[2])
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice")
    revive(survivor, "--catalog")
    wait_until(lambda: "weir revive --shard" in troubles_of(survivor), "the advice for the shard")
    revive(survivor, "--shard=0", f"--from={emptied.id}")
    assert first_acknowledgement(cluster.brokers, PROBED, 0, b"sealed", seconds=60) >= HOLE


def test_a_fork_whose_checkpoint_is_damaged_harms_nobody(start_cluster, tmp_path):
    cluster, cluster_id, topic = fork(start_cluster, tmp_path, "is down")
    spoil_the_catalogs_checkpoint(cluster.brokers[0].data_dir, cluster_id)
    assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)


def test_nor_does_one_that_comes_back_after_the_catalog_was_revived(start_cluster, tmp_path):
    cluster, _, topic = fork(start_cluster, tmp_path, "is down")
    survivor = cluster.brokers[1]
    survivor.restart()
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice")
    revive(survivor, "--catalog")
    wait_until(lambda: survivor.status()["catalog"]["leader"] == survivor.id, "the revival")
    assert_it_stops_and_is_replaced(cluster)
    assert_nothing_is_lost(cluster, topic)


@pytest.mark.parametrize("disk", ["new", "wiped"])
def test_nor_does_one_that_first_meets_an_empty_disk(start_cluster, tmp_path, disk):
    cluster, _, topic = run_alone(start_cluster, tmp_path, "is down", starts=3)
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


def test_a_fork_that_has_crashed_since_still_stops_when_it_hears_the_bucket(start_cluster, tmp_path):
    cluster, _, topic = run_alone(start_cluster, tmp_path, "is down", starts=1)
    first = cluster.brokers[0]
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=60) is not None
    cluster.bucket.set_faults(down=False)
    holds_within(30, lambda: "the archive has gone on" in troubles_of(first))
    offset = first_acknowledgement([first], topic.name, 0, b"lost", seconds=2)
    assert offset is None, f"it still takes records, at {offset}: {troubles_of(first)}"


def test_a_single_broker_that_restarted_during_an_outage_grows_once_that_is_over(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    cluster.bucket.set_faults(down=True)
    first.kill()
    first.restart()
    join(cluster), join(cluster)
    wait_until(lambda: "takes in no new broker" in troubles_of(first), "it to say why they wait")
    topic.write(100)
    cluster.bucket.set_faults(down=False)
    assert_nothing_is_lost(cluster, topic)


def test_a_disk_from_when_the_others_had_joined_but_did_not_vote_waits_for_them(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    # A new leader plans nothing for two seconds, in which they register.
    first.kill()
    others = [join(cluster), join(cluster)]
    first.restart()
    wait_until(lambda: sum(it["ready"] for it in (status_of(first) or {}).get("brokers", [])) == 3, "them to join")
    image = image_of(first, tmp_path / "image")
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "every log to have three voters")
    topic.write(900)

    kill_at_once(first, *others)
    cluster.bucket.set_faults(down=True)
    reboot(cluster, first)
    put_back(first, image)
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=10) is None, "it runs alone"
    assert "the catalog needs broker" in troubles_of(first)
    for broker in others:
        broker.restart()
    cluster.bucket.set_faults(down=False)
    assert_nothing_is_lost(cluster, topic)


def test_an_old_disk_advises_no_revival_while_the_others_can_mend_it(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK_SEALS)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    image = image_of(first, tmp_path / "image")
    others = [join(cluster), join(cluster)]
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "every log to have three voters")
    for _ in range(10):
        topic.write(10)
        cluster.wait_sealed()

    kill_at_once(first, *others)
    reboot(cluster, first)
    put_back(first, image)
    listens_until = time.monotonic() + 2
    first.restart()
    while (troubles := troubles_of(first)) is not None and time.monotonic() < listens_until:
        assert "revive" not in troubles, "it has not listened for the others"
        time.sleep(0.02)
    wait_until(lambda: "voters' disks are old" in troubles_of(first), "it to give up on them")

    others[0].restart()
    wait_until(lambda: "the catalog needs broker 2" in troubles_of(first), "it to hear of the third")
    wait_until(lambda: "voters' disks are old" not in troubles_of(first), "it to blame only its own disk")
    others[1].restart()
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "it to rejoin")


@pytest.mark.parametrize("restart", ["after a crash", "after a power cut", "of a revived catalog"])
def test_a_single_broker_shares_no_log_before_the_archive_knows_of_the_others(start_cluster, tmp_path, restart):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    if restart == "of a revived catalog":
        image = image_of(first, tmp_path / "image")
        Topic(cluster, PROBED, partitions=1)
        wait_until(lambda: any(PROBED.encode() in it.read_bytes() for it in cluster.bucket.files("slots/*")), "the archive")
        first.kill()
        reboot(cluster, first)
        put_back(first, image)
        first.restart()
        wait_until(lambda: "weir revive --catalog" in troubles_of(first), "the advice")
        follow_the_advice(first)
    topic.write(100)
    cluster.bucket.set_faults(down=True)
    join(cluster), join(cluster)
    wait_until(lambda: len(first.status()["brokers"]) > 1, "one to register")
    first.kill()
    if restart == "after a power cut":
        reboot(cluster, first)
    first.restart()
    if restart == "after a power cut":
        vouch_when_asked(first)
    topic.write(900)

    def is_shared():
        status = first.status()
        return any(len(log["in_sync"]) > 1 for log in [status["catalog"], *status["shards"]])

    assert not holds_within(5, is_shared), "an old disk of the first could now seal over what the others hold"
    assert "takes in no new broker" in troubles_of(first)
    cluster.bucket.set_faults(down=False)
    assert_nothing_is_lost(cluster, topic)
