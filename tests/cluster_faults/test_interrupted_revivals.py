"""A survivor that crashes in the middle of `weir revive --catalog` still has its copy, and can be asked again (P1)."""

import contextlib
import re
import subprocess
import time

import pytest

from cluster import ROOT, WEIR, wait_until
from kits.late_commands import relays_between, within
from survivors import assert_keeps, replace_disks, revival_command
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "96MiB", "seal.interval": "1h"}


@pytest.fixture
def stall(tmp_path, monkeypatch):
    """`stall(broker)` keeps that process's next write from ending."""
    library = tmp_path / "slow_disk.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, ROOT / "scripts/slow_disk.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("BAD_DISKS", str(tmp_path))
    return lambda broker: (tmp_path / f"stall-{broker.pid}").touch()


def status_of(broker):
    with contextlib.suppress(OSError):
        return broker.status()


def advised(broker):
    troubles = (status_of(broker) or {}).get("troubles", [])
    found = re.search("`weir (revive .*?) --dry-run`", "\n".join(troubles))
    with contextlib.suppress(AssertionError):  # The log may have found a leader since.
        return found and [WEIR, *revival_command(broker, *found[1].split()[1:])]


def is_mended_by_the_advice(broker, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        status = status_of(broker)
        if status and all(log["leader"] is not None for log in [status["catalog"], *status["shards"]]):
            return True
        if command := advised(broker):
            subprocess.run(command, capture_output=True, timeout=90)
        time.sleep(0.5)
    return False


@pytest.mark.parametrize("crashes", [2])
def test_a_survivor_that_crashes_while_it_revives_the_catalog_can_revive_it_again(stall, start_cluster, crashes):
    cluster = start_cluster(settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=6)
    topic.write(3000)
    cluster.wait_in_sync()
    *lost, survivor = cluster.brokers
    replace_disks(*lost)
    command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
    assert "--catalog" in command

    if crashes:
        # It dies in the write that begins the revived catalog. Its disk keeps all that it had.
        stall(survivor)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            time.sleep(5)
            revival.kill()
    for _ in range(crashes):
        survivor.kill()
        survivor.restart()
        time.sleep(4)

    if not is_mended_by_the_advice(survivor, seconds=30):
        tries = [[], [f"--from={survivor.id}"]]
        said = [subprocess.run([*command, *more], capture_output=True, text=True, timeout=90) for more in tries]
        said = [ran.stderr.strip() for ran in said]
        troubles = survivor.status()["troubles"]
        pytest.fail(f"the survivor's disk is whole, and the status leads nowhere: {troubles}\nweir revive says: {said}")
    assert_keeps(topic, topic.acknowledged)


def test_a_survivor_that_is_lost_before_anybody_has_copied_its_catalog_costs_no_record(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster)
        topic.write(1000)
        cluster.wait_in_sync()
        *others, survivor = cluster.brokers

        # The others hear of the revival, but cannot ask for a copy.
        with network.cut([(it.id, survivor.id) for it in others]):
            command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
                wait_until(lambda: survivor.status()["catalog_incarnation"], "the revival")
                revival.kill()
            within(10, lambda: all("catalog: it has no log" in str(it.status()["troubles"]) for it in others))
            for broker in cluster.brokers:
                broker.kill()
        survivor.wipe()
        for broker in cluster.brokers:
            broker.restart()
        assert is_mended_by_the_advice(others[0], seconds=15), "two of the shard's disks are whole, and no catalog is left"
        assert_keeps(topic, topic.acknowledged)


@pytest.mark.parametrize("how", ["it is called off"])
def test_voters_that_come_back_to_a_revival_that_did_not_finish_seal_again(stall, start_cluster, how):
    cluster = start_cluster(settings={"log.capacity": "96MiB", "seal.interval": "500ms"})
    topic = Topic(cluster, partitions=6)
    topic.write(1000)
    time.sleep(2)
    cluster.wait_sealed()
    *away, survivor = cluster.brokers
    for broker in away:
        broker.kill()
    command = wait_until(lambda: advised(survivor), "the advice to revive the catalog")
    assert "--catalog" in command

    if how == "the survivor crashes":
        stall(survivor)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            time.sleep(5)
            revival.kill()
        survivor.kill()
        survivor.restart()
    elif how == "it is called off":
        # The bucket is slow. `weir revive` says: "to call that off, restart it".
        segments = len(cluster.bucket.files("slots/*"))
        cluster.bucket.set_faults(latency_ms={"p50": 1500, "p99": 2000})
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
            wait_until(lambda: len(cluster.bucket.files("slots/*")) > segments, "the claim")
            survivor.kill()
            revival.kill()
        cluster.bucket.set_faults()
        survivor.restart()

    # The status advises this first, since it loses nothing.
    for broker in away:
        broker.restart()
    wait_until(lambda: (status_of(survivor) or {}).get("catalog", {}).get("leader") is not None, "a leader")
    assert is_mended_by_the_advice(survivor, seconds=30)
    topic.write(1000)
    time.sleep(2)

    def is_sealed():
        if command := advised(survivor):
            subprocess.run(command, capture_output=True, timeout=90)
        return all(shard["unsealed_bytes"] == 0 for shard in survivor.status()["shards"])

    with contextlib.suppress(AssertionError):
        wait_until(is_sealed, "sealing", seconds=40)
    if not is_sealed():
        said = subprocess.run(command, capture_output=True, text=True, timeout=90).stderr.strip()
        troubles = survivor.status()["troubles"]
        pytest.fail(f"every broker, disk and the bucket are well, and nothing is sealed: {troubles}\nweir revive says: {said}")
