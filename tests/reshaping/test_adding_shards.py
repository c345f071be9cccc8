"""Shards are added while the bucket is down or a broker crashes.

With the bucket down, produces and commits carry on until the logs fill.
"""

import subprocess
import time

import pytest

import raw_groups as groups
import raw_kafka as kafka
from cluster import WEIR, wait_until, weir
from kits.founding_by_hand import Site, comes_true
from kits.late_commands import Operator, within
from kits.old_disks import status_of, troubles_of
from kits.settling import settle
from traffic import Topic


@pytest.mark.parametrize("total", [6])
def test_shards_that_cannot_start_yet_take_nothing_from_those_that_serve(tmp_path, total):
    with Site(tmp_path) as site:
        first, topic = site.brokers[0], Topic(site.found(), partitions=3)
        topic.write(3)
        fullness = lambda: [round(shard["fullness"], 2) for shard in first.status()["shards"][:3]]
        site.bucket.set_faults(down=True)
        while min(fullness()) < 0.47:
            topic.write(1500)
        before = fullness()

        # It may be refused, for as long as the bucket is down.
        code = subprocess.run([WEIR, "add-shards", f"--total={total}", "--no-wait", site.admin()], timeout=300).returncode
        time.sleep(3)
        assert (code, len(first.status()["shards"])) in [(0, total), (1, 3)]
        # One of the three leads the partition. The others answer 6.
        produced = [kafka.probe(broker, topic) for broker in site.brokers]
        commit = groups.commit("readers", topic.name, [(0, 10, "")])
        coordinator = groups.coordinator(site, "readers")
        committed = groups.commit_errors(topic.name, kafka.exchange(coordinator.kafka, commit))
        assert 0 in produced and committed == [0], f"{produced}, {committed}; from {before} to {fullness()}"

        site.bucket.set_faults()
        site.wait_sealed()
        weir("add-shards", f"--total={total}", site.admin())
        assert len(first.status()["shards"]) == total


def test_only_so_many_shards_are_added_as_the_old_logs_have_room_beside(tmp_path):
    with Site(tmp_path) as site:
        first, topic = site.brokers[0], Topic(site.found(), partitions=3)
        topic.write(3)
        fullness = lambda: [shard["fullness"] for shard in first.status()["shards"][:3]]
        site.bucket.set_faults(down=True)
        while min(fullness()) < 0.2:
            topic.write(1500)
        before = max(fullness())

        add = [WEIR, "add-shards", "--no-wait", site.admin()]
        refused = subprocess.run([*add, "--total=18"], timeout=300, capture_output=True, text=True)
        assert refused.returncode == 1 and "add fewer shards" in refused.stderr
        subprocess.run([*add, "--total=6"], timeout=300, check=True)
        time.sleep(1)
        assert max(fullness()) < 1.5 * before, "they have no share until they can start"


def test_new_shards_wait_for_the_old_logs_to_drain(tmp_path):
    with Site(tmp_path) as site:
        first, topic = site.brokers[0], Topic(site.found(), partitions=3)
        topic.write(3)
        fullness = lambda: [round(shard["fullness"], 2) for shard in first.status()["shards"][:3]]
        site.bucket.set_faults(down=True)
        while min(fullness()) < 0.47:
            topic.write(1500)
        before = fullness()
        subprocess.run([WEIR, "add-shards", "--total=6", "--no-wait", site.admin()], timeout=300)

        # For a moment it takes enough for the catalog's archive, and too little for a range.
        site.bucket.set_faults(put_mb_per_s=0.5)
        comes_true(lambda: all(shard["leader"] is not None for shard in first.status()["shards"]), 20)
        site.bucket.set_faults(down=True)
        time.sleep(3)
        produced = [kafka.probe(broker, topic) for broker in site.brokers]
        assert 0 in produced, f"{produced}; from {before} to {fullness()}"


def test_a_deleted_name_can_be_used_again_while_added_shards_wait_for_the_bucket(start_cluster):
    cluster = start_cluster()
    operator = Operator(cluster.brokers[0])
    operator.run("topic create scans --partitions 3")
    operator.write("scans", 10, "old")
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    weir("add-shards", "--total=6", "--no-wait", f"--dir={cluster.dir}")

    operator.run("topic delete scans")
    operator.run("topic create scans --partitions 3")
    cluster.bucket.set_faults()
    weir("add-shards", "--total=6", f"--dir={cluster.dir}")
    operator.write("scans", 5, "new")
    assert operator.count("scans") == 5


LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


@pytest.mark.parametrize("after", [0.15])
def test_a_new_shard_needs_only_a_majority_after_a_crash(start_cluster, after):
    """A crash needs only a majority, also in a shard that is new.

    Broker 2 hangs for good just as shards are added. Broker 1 crashes, and is back at once with its disk and its mark.
    """
    cluster = start_cluster(shards=3, settings=LOGS_ALONE)
    settle(cluster)
    asked = cluster.brokers[cluster.status()["catalog"]["leader"]]
    crashed, hung = [it for it in cluster.brokers if it is not asked]
    hung.pause()
    weir("add-shards", "--total=6", "--no-wait", f"--admin={asked.admin}")
    time.sleep(after)
    crashed.kill()
    crashed.restart()

    wait_until(lambda: (status_of(crashed) or {}).get("caught_up"), "the broker to be back")
    leaderless = lambda: [it["id"] for it in asked.status()["shards"] if it["leader"] not in [asked.id, crashed.id]]
    within(30, lambda: not leaderless())
    assert not leaderless(), f"two of three brokers are up, and {troubles_of(asked)}"
