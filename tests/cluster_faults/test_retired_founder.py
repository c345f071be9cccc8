"""The old disk of a first broker that has been retired stops, and the broker that took over goes on (P9)."""

import pytest

from cluster import wait_until, weir
from kits.old_disks import LOGS_ALONE, first_acknowledgement, holds_within, image_of, join, put_back, reboot
from kits.old_disks import status_of, troubles_of
from traffic import Topic


def brokers_known_to(broker):
    return len((status_of(broker) or {}).get("brokers", []))


def leads_the_catalog(broker):
    status = status_of(broker)
    return status and status["caught_up"] and status["catalog"]["leader"] == broker.id


def has_stopped(broker):
    return f"broker {broker.id}: old disk" in troubles_of(broker)


def hand_over(cluster, images):
    """The second broker takes the first one's place, whose disk is copied before and after it joins."""
    (first,) = cluster.brokers
    image_of(first, images / "alone")
    # A new leader plans nothing for two seconds. After that the shard has two replicas, and a drain is refused.
    first.kill()
    second = join(cluster)
    first.restart()
    wait_until(lambda: brokers_known_to(first) == 2, "the second broker to register")
    image_of(first, images / "joined")
    try:
        weir("drain", f"--broker={first.id}", "--no-wait", f"--admin={first.admin}")
    except AssertionError:
        if not holds_within(10, lambda: len(first.status()["shards"][0]["replicas"]) == 2):
            raise
        pytest.skip("this machine is too busy to drain it within those two seconds")
    wait_until(lambda: leads_the_catalog(second) and brokers_known_to(second) == 1, "the first to be retired")
    first.kill()
    return first, second


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the old disk goes on"),
    reason="neither dials the other, or each could be the fork",
)
@pytest.mark.parametrize("image", ["alone", "joined"])
def test_a_retired_first_brokers_old_disk_stops_and_its_successor_goes_on(start_cluster, tmp_path, image):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    first, second = hand_over(cluster, tmp_path)
    second.kill()
    second.restart()
    assert first_acknowledgement([second], topic.name, 0, b"on the true log", seconds=120) is not None

    # They meet only once the old disk runs alone.
    second.pause()
    cluster.bucket.set_faults(down=True)
    reboot(cluster, first)
    put_back(first, tmp_path / image)
    first.restart()
    wait_until(lambda: "run `weir vouch" in troubles_of(first), "it to ask for a vouch")
    weir("vouch", f"--admin={first.admin}")
    wait_until(lambda: leads_the_catalog(first), "it to run alone")
    second.resume()

    holds_within(5, lambda: has_stopped(first))
    assert has_stopped(first), f"the old disk goes on; the sound one has stopped: {has_stopped(second)}"
    assert first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=1) is None
    assert first_acknowledgement([second], topic.name, 0, b"on the true log", seconds=120) is not None
