"""What some scenarios do between their storms, all of it under load. Each returns whether the run can go on."""

import contextlib
import json
import re
import shutil
import threading
import time
from collections.abc import Callable

from chaos.batches.client import busy_partition
from chaos.batches.plan import PARTITIONS
from chaos.faults.catalogue import both_ways, down, ids, kill_at_once
from chaos.faults.reshaping import move
from chaos.faults.runbooks import plan_revival, step
from chaos.faults.volumes import put_disk_back, take_disk_out
from chaos.network import BUCKET
from chaos.processes import Broker
from chaos.tempest import Tempest

# By then a follower has noted on its disk that a batch is committed.
SURVIVOR_KNOWS_SECONDS = 2.5


def comes_true(condition: Callable[[], object], seconds: float, every: float = 0.3) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


def fill_the_logs(tempest: Tempest) -> bool:
    """The bucket goes down, and stays down while disks are lost and power is cut."""
    stage, flooding = tempest.stage, tempest.client.shared.flooding
    stage.recorder.record("fault", name="full_logs")
    with tempest.take_bucket():
        stage.set_bucket_faults(down=True)
        flooding.set()
        comes_true(lambda: sorted(shard["fullness"] or 0 for shard in stage.last_status["shards"])[1] >= 0.86, 60)
        for broker in stage.brokers if tempest.happens(0.6) else []:
            stage.recorder.record("fault", name="wipe_and_start", brokers=[broker.id])
            with down([broker]):
                broker.wipe()
            time.sleep(1)
            if not comes_true(lambda: stage.is_well(despite_troubles=True), 75):
                stage.record_stall("an empty disk does not catch up while the logs are full")
                return False
        tempest.strike(tempest.random.choice(["wipe_and_start", "wipe_and_start", "old_disk", "kill"]), tempest.moment(0.1, 0.5, 3))
        for _ in range(tempest.random.choice([1, 1, 3])):
            tempest.strike(tempest.random.choice(["blackout"] * 3 + ["shut_down_all", "kill_two"]), tempest.moment(1))
        tempest.storm_of(tempest.random.choice([0, 0, 2]))
        if silent := tempest.client.hear_from(PARTITIONS, 75):
            stage.record_stall(f"{len(silent)} partitions answer no read while the logs are full and every broker is up")
        flooding.clear()
        stage.set_bucket_faults()
    return True


def start_moves(tempest: Tempest) -> None:
    """So that a disaster finds partitions at every stage of a move."""
    for partition in {busy_partition() for _ in range(30)}:
        threading.Timer(tempest.moment(3), move, [tempest, partition]).start()
    time.sleep(tempest.moment(1))


def restore(tempest: Tempest) -> bool:
    """The old cluster is dead, or runs on, or is frozen or out of the bucket's reach meanwhile."""
    stage, old = tempest.stage, tempest.stage.brokers
    fate = tempest.random.choice(["dead", "running", "running", "paused", "cut_off"])
    stage.recorder.record("fault", name=f"restore_beside_{fate}")
    start_moves(tempest)
    with contextlib.ExitStack() as cut, contextlib.ExitStack() as pauses:
        if fate == "dead":
            kill_at_once(old)
        elif fate == "cut_off":
            cut.enter_context(stage.cut(both_ways(ids(old), [BUCKET])))
        for broker in old if fate == "paused" else []:
            pauses.enter_context(broker.paused())
        if not start_a_restored_cluster(tempest):
            return False
        cut.close()
        if tempest.happens(0.5):
            pauses.close()
        if not resume(tempest):
            return False
    time.sleep(5)
    for broker in old:
        broker.stop()
        broker.wipe()
    stage.outsiders = []
    stage.publish()
    return True


def start_a_restored_cluster(tempest: Tempest) -> bool:
    stage = tempest.stage
    stage.generation += 1
    new, start = stage.new_machines(list(range(tempest.random.choice([3, len(stage.brokers), 5]))), []), stage.recorder.now()
    attempts = (stage.offline("restore", "--json", "--accept-data-loss", brokers=new) for _ in range(3))
    said = next((done.stdout for done in attempts if done.returncode == 0), "")
    if not step(stage, "restore in three attempts", said):
        return False
    safe = min(shard["complete_until_ms"] or 0 for shard in json.loads(said)["shards"]) / 1000
    stage.recorder.record("disaster", start, how="restore", sealed_ends={}, generation=stage.generation, safe=safe)
    stage.brokers, stage.outsiders = new, stage.brokers
    stage.publish()
    for broker in new:
        broker.start()
    with tempest.interference(0.7):
        return True


def resume(tempest: Tempest) -> bool:
    if not tempest.settle(despite_troubles=True):
        return False
    time.sleep(tempest.moment(2))
    tempest.storm_of(tempest.random.choice([0, 0, 2]))
    tempest.recorder.record("resume", generation=tempest.stage.generation)
    with tempest.interference(1):
        comes_true(lambda: tempest.command("resume", seconds=60), 120, every=1)
    return True


def revive(tempest: Tempest) -> bool:
    """Two replicas of a shard lose their disks, while the third may lag. The operator does what the status says."""
    stage = tempest.stage
    survivor, *lost = (stage.brokers[id] for id in tempest.random.sample(tempest.random.choice(stage.last_status["shards"])["replicas"], 3))
    lags, disks_return = tempest.happens(0.5), tempest.happens(0.4)
    stage.recorder.record("fault", name="lose_two_disks", brokers=list(ids(lost)), lags=lags, disks_return=disks_return)
    time.sleep(3)
    start = stage.recorder.now()
    if tempest.happens(0.5):
        stage.set_bucket_faults(down=True)
        time.sleep(3)
    safe = stage.recorder.now() - SURVIVOR_KNOWS_SECONDS
    start_moves(tempest)
    with stage.cut(both_ways([survivor.id], tempest.others(survivor.id)) if lags else []):
        time.sleep(tempest.moment(4) if lags else 0)
        kill_at_once(lost)
        for broker in lost:
            take_disk_out(broker)
            broker.start()
    stage.set_bucket_faults()
    follow_the_advice(tempest, survivor)
    stage.recorder.record("disaster", start, how="revive", sealed_ends={}, generation=None, safe=safe)
    if not tempest.settle(30):
        return False
    for broker in lost:
        if not disks_return:
            shutil.rmtree(broker.old_copy)
            continue
        with down([broker]):
            put_disk_back(broker)
        if not tempest.settle():
            return False
    return True


def follow_the_advice(tempest: Tempest, asked: Broker) -> None:
    deadline = time.monotonic() + 200
    time.sleep(6)
    while time.monotonic() < deadline and not tempest.stage.is_well(despite_troubles=True):
        advice = (asked.status() or {}).get("advice", [])
        tempest.recorder.record("advice", said=advice)
        if logs := [str(item["log"]) for item in advice if "Revive" in str(item["last_resort"]) and not item["bring_back"]]:
            which = "--catalog" if "Catalog" in logs else "--shard=" + ",".join(re.findall(r"\d+", " ".join(logs)))
            if command := plan_revival(tempest.stage, asked, "revive", which, "--dry-run"):
                with tempest.interference(0.7):
                    tempest.command(*command, seconds=90)
        time.sleep(3)


def vouch_falsely(tempest: Tempest) -> bool:
    """The operator vouches for an old disk, which the documents say loses records."""
    leader, forgetful, absent = tempest.stage.brokers
    with down([forgetful]):
        shutil.copytree(forgetful.data_dir, forgetful.old_copy)
    tempest.settle()
    with down([absent]):
        time.sleep(4)
        leader.stop()
        with down([forgetful]):
            put_disk_back(forgetful)
            forgetful.lose_marks()
    time.sleep(4)
    tempest.stage.administer(forgetful.id, "vouch", f"--broker={forgetful.id}", seconds=120)
    time.sleep(6)
    leader.wipe()
    leader.start()
    return tempest.settle()
