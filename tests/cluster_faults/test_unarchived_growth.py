"""A single broker's old disk never passes for a cluster that grew during an outage of the bucket (P1, P9)."""

import re
import signal
import time

import pytest

from cluster import wait_until, weir
from kits.old_disks import LOGS_ALONE, first_acknowledgement, holds_within, image_of, join, kill_at_once
from kits.old_disks import put_back, reboot, status_of, troubles_of, vouch_when_asked
from survivors import HOLE, follow_the_advice, revive
from traffic import Topic


def has_grown(first):
    status = status_of(first) or {}
    return [len(log["in_sync"]) for log in status.get("shards", [])] == [3] and len(status["catalog"]["in_sync"]) == 3


def join_and_freeze(cluster):
    """The archive knows of the newcomer, which has been given nothing yet."""
    first = cluster.brokers[0]
    cluster.bucket.set_faults(down=True)
    newcomer = join(cluster)
    wait_until(lambda: len(first.status()["brokers"]) == len(cluster.brokers), "it to register")
    newcomer.pause()
    segments = len(cluster.bucket.files("slots/*"))
    holds_within(2, lambda: "takes in no new" in troubles_of(first))
    cluster.bucket.set_faults(down=False)
    wait_until(lambda: len(cluster.bucket.files("slots/*")) > segments, "the archive")
    wait_until(lambda: "takes in no new" not in troubles_of(first), "the catalog to know that")
    return newcomer


@pytest.mark.parametrize("the_others", ["come back", "are gone", "are gone, and it is vouched for"])
def test_a_catalog_revived_on_the_old_disk_does_not_let_its_shard_run_alone(start_cluster, tmp_path, the_others):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    others = [join_and_freeze(cluster), join_and_freeze(cluster)]
    cluster.bucket.set_faults(down=True)
    for broker in others:
        broker.resume()
    wait_until(lambda: has_grown(first), "every log to have three voters")
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=False)
    first.restart()
    wait_until(lambda: "weir revive --catalog" in troubles_of(first), "the advice")
    revive(first, "--catalog")
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=5) is None, "it runs alone"

    if the_others == "are gone":
        assert "start the other brokers" in troubles_of(first)
        revive(first, "--shard=0", f"--from={first.id}")
        assert first_acknowledgement([first], topic.name, 0, b"beyond the hole", seconds=60) == HOLE + 100
    elif the_others == "are gone, and it is vouched for":
        wait_until(lambda: re.search(r"shard 0: .*run `weir vouch --broker N`", troubles_of(first)), "a command to be named")
        weir("vouch", f"--broker={first.id}", f"--admin={first.admin}")
        assert first_acknowledgement([first], topic.name, 0, b"on its word", seconds=60) is not None
    else:
        for broker in others:
            broker.restart()
        wait_until(lambda: has_grown(first), "the cluster to be whole")
        assert sum(map(len, topic.read().values())) == topic.count()


@pytest.mark.parametrize("the_second", ["died as it joined", "was retired, and is taken back"])
def test_a_second_broker_that_holds_nothing_lets_no_other_in_early(start_cluster, tmp_path, the_second):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    admin = f"--admin={first.admin}"
    topic.write(100)
    second = join_and_freeze(cluster)
    second.kill()
    if the_second != "died as it joined":
        weir("drain", f"--broker={second.id}", admin)
    # A copy from before something that is archived would be told by that.
    time.sleep(3)
    image = image_of(first, tmp_path / "image")
    cluster.bucket.set_faults(down=True)
    if the_second == "died as it joined":
        others = [join(cluster), join(cluster)]
    else:
        weir("drain", f"--broker={second.id}", "--undo", admin)
        second.restart()
        others = [second, join(cluster)]
    if not holds_within(8, lambda: has_grown(first)):
        cluster.bucket.set_faults(down=False)
        wait_until(lambda: has_grown(first), "every log to have three voters")
        cluster.bucket.set_faults(down=True)
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=False)
    first.restart()
    if second not in others:
        second.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8) is None, "it runs alone"
    for broker in others:
        broker.restart()
    wait_until(lambda: has_grown(first), "the cluster to be whole")
    assert sum(map(len, topic.read().values())) == topic.count()


def choose_a_voter_that_cannot_be_promoted(cluster):
    """The second broker is chosen while the third's registration waits for the bucket. Returns both."""
    first = cluster.brokers[0]
    second = join_and_freeze(cluster)
    second.kill()
    # A new leader plans nothing for 2 s, so the second can catch up without being chosen.
    first.kill()
    first.restart()
    second.restart()
    has_caught_up = lambda it: it and it["shards"] and "not caught up" not in str(it["troubles"])
    wait_until(lambda: has_caught_up(status_of(second)), "it to catch up", every=0.02)
    second.pause()
    cluster.bucket.set_faults(down=True)
    if len(first.status()["catalog"]["replicas"]) > 1:
        pytest.skip("the machine is so slow that the second broker was chosen first")
    third = join(cluster)
    is_chosen = lambda: len(first.status()["catalog"]["replicas"]) > 1
    wait_until(lambda: is_chosen() or "has recorded that" in troubles_of(first), "the third to register")
    if is_chosen():
        pytest.skip("the machine is so slow that the second broker was chosen first")
    second.resume()
    if not holds_within(10, is_chosen):
        pytest.skip("the second broker was away for so long that it is not ready")
    return second, third


def test_a_voter_that_was_only_chosen_lets_no_other_in_early(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE | {"repair.after": "3s"})
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    dead = choose_a_voter_that_cannot_be_promoted(cluster)
    kill_at_once(*dead)
    cluster.bucket.set_faults(down=False)
    wait_until(lambda: "takes in no new" not in troubles_of(first), "the archive")
    # A copy from before something that is archived would be told by that.
    time.sleep(3)
    image = image_of(first, tmp_path / "image")
    cluster.bucket.set_faults(down=True)
    others = [join(cluster), join(cluster)]
    if not holds_within(8, lambda: has_grown(first)):
        cluster.bucket.set_faults(down=False)
        wait_until(lambda: has_grown(first), "every log to have three voters")
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=False)
    for broker in first, *dead:
        broker.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8) is None, "it runs alone"


def test_a_voter_that_was_only_chosen_is_not_needed_to_confirm_the_bucket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    first = cluster.brokers[0]
    second, third = choose_a_voter_that_cannot_be_promoted(cluster)
    kill_at_once(first, second)
    first.restart()
    cluster.bucket.set_faults(down=False)
    has_joined = lambda: third.id in (status_of(first) or {}).get("catalog", {}).get("in_sync", [])
    wait_until(has_joined, "the third to get the catalog", 60)


def revive_on_the_last_disk(cluster):
    first, *lost = cluster.brokers
    for broker in lost:
        broker.kill()
        broker.wipe()
    follow_the_advice(first)
    return first, lost


def test_the_last_survivors_old_disk_does_not_pass_for_the_cluster_that_grew_from_it(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE | {"repair.after": "1s"})
    topic = Topic(cluster, partitions=1)
    first, lost = revive_on_the_last_disk(cluster)
    topic.write(100)
    # A copy from before something that is archived would be told by that.
    time.sleep(3)
    cluster.bucket.set_faults(down=True)
    image = image_of(first, tmp_path / "image")
    others = [join(cluster), join(cluster)]
    if not holds_within(8, lambda: has_grown(first)):
        cluster.bucket.set_faults(down=False)
        wait_until(lambda: has_grown(first), "every log to have three voters")
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=False)
    for broker in first, *lost:
        broker.restart()
    offset = first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8)
    assert offset is None, f"it runs alone, and gives out offset {offset} again"


def test_the_last_survivor_starts_by_itself_once_the_others_are_retired(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    first, lost = revive_on_the_last_disk(cluster)
    for broker in lost:
        weir("drain", f"--broker={broker.id}", "--no-wait", f"--admin={first.admin}")
    wait_until(lambda: len(first.status()["brokers"]) == 1, "the others to be retired")
    first.kill(signal.SIGTERM)
    reboot(cluster, first)
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"a record", seconds=6) is not None, "it serves nobody"


@pytest.mark.parametrize("the_bucket", ["is up", "is down"])
def test_nor_does_its_old_disk_then_pass_for_the_cluster_that_grew_from_it(start_cluster, tmp_path, the_bucket):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    first, lost = revive_on_the_last_disk(cluster)
    for broker in lost:
        weir("drain", f"--broker={broker.id}", "--no-wait", f"--admin={first.admin}")
    wait_until(lambda: len(first.status()["brokers"]) == 1, "the others to be retired")
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    others = [join(cluster), join(cluster)]
    wait_until(lambda: has_grown(first), "every log to have three voters")
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, first, *others)
    put_back(first, image)
    cluster.bucket.set_faults(down=the_bucket == "is down")
    first.restart()
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=5) is None, "it runs alone"
    if the_bucket == "is down":
        # A false vouch begins a fork, which its disk remembers.
        vouch_when_asked(first)
        assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=60) is not None
        first.kill()
        reboot(cluster, first)
        for broker in first, *others:
            broker.restart()
        wait_until(lambda: "old disk:" in troubles_of(first), "the fork to stop")
        first.kill()
        first.wipe()
        first.restart()
        cluster.bucket.set_faults(down=False)
    else:
        for broker in others:
            broker.restart()
    wait_until(lambda: has_grown(first), "the cluster to be whole")
    assert sum(map(len, topic.read().values())) == topic.count()


@pytest.mark.parametrize("restarts", [0, 36])
def test_its_fork_stops_too_if_the_cluster_grew_by_taking_the_retired_brokers_back(start_cluster, tmp_path, restarts):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    first, others = revive_on_the_last_disk(cluster)
    for broker in others:
        weir("drain", f"--broker={broker.id}", "--no-wait", f"--admin={first.admin}")
    wait_until(lambda: len(first.status()["brokers"]) == 1, "the others to be retired")
    wait_until(lambda: first.status()["catalog"]["replicas"] == [first.id], "its log to do without them")
    topic.write(100)
    image = image_of(first, tmp_path / "image")
    for broker in others:
        weir("drain", "--undo", f"--broker={broker.id}", f"--admin={first.admin}")
        broker.restart()
    wait_until(lambda: has_grown(first), "every log to have three voters")
    topic.write(900)

    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=True)
    first.restart()
    vouch_when_asked(first)
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=60) is not None
    # So many terms make the fork's catalog take a checkpoint, at an index that the others have not reached.
    for _ in range(restarts):
        first.kill()
        first.restart()
        wait_until(lambda: (status := status_of(first)) and status["catalog"]["leader"] == first.id, "a new term")
    for broker in others:
        broker.restart()
    assert holds_within(20, lambda: "old disk:" in troubles_of(first)), "the fork goes on beside the cluster"
    first.kill()
    first.wipe()
    first.restart()
    cluster.bucket.set_faults(down=False)
    wait_until(lambda: has_grown(first), "the cluster to be whole")
    assert sum(map(len, topic.read().values())) == topic.count()


def test_nor_can_its_fork_take_them_back_itself_and_so_forget_that_they_were_retired(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    first, others = revive_on_the_last_disk(cluster)
    for broker in others:
        weir("drain", f"--broker={broker.id}", "--no-wait", f"--admin={first.admin}")
    wait_until(lambda: len(first.status()["brokers"]) == 1, "the others to be retired")
    wait_until(lambda: first.status()["catalog"]["replicas"] == [first.id], "its log to do without them")
    take_back = lambda it, **how: weir("drain", "--undo", f"--broker={it.id}", f"--admin={first.admin}", **how)
    leads = lambda: (status := status_of(first)) and status["catalog"]["leader"] == first.id
    # A disk that is current takes them back after a restart too.
    first.kill(signal.SIGTERM)
    reboot(cluster, first)
    first.restart()
    wait_until(leads, "it to lead")
    Topic(cluster, partitions=1).write(100)
    image = image_of(first, tmp_path / "image")
    for broker in others:
        take_back(broker)
        broker.restart()
    wait_until(lambda: has_grown(first), "every log to have three voters")

    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=True)
    first.restart()
    vouch_when_asked(first)
    wait_until(leads, "the fork to lead")
    for broker in others:
        assert "its disk is current" in take_back(broker, succeeds=False)
    for broker in others:
        broker.restart()
    assert holds_within(20, lambda: "old disk:" in troubles_of(first)), "the fork goes on beside the cluster"
