"""What some scenarios do between their storms, all of it under load. Each returns whether the run can go on."""

import contextlib
import json
import os
import shutil
import signal
import threading
import time
from pathlib import Path

from chaos.batches.client import busy_partition
from chaos.batches.plan import PARTITIONS
from chaos.faults.catalogue import both_ways, comes_true, down, ids, kill_at_once
from chaos.faults.reshaping import move
from chaos.faults.runbooks import plan_revival, step
from chaos.faults.volumes import put_disk_back, take_disk_out
from chaos.network import BUCKET
from chaos.processes import Broker
from chaos.tempest import Tempest
from cluster import WEIR

# By then a follower has noted on its disk that a batch is committed.
SURVIVOR_KNOWS_SECONDS = 2.5
STATUS_LAGS_SECONDS = 5
# No client of the load commits offsets in a transaction.
RESUME = "resume", "--exactly-once-apps-stopped"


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


def restore(tempest: Tempest, *flags: str, sealed_until: float = 0) -> bool:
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
        if not start_a_restored_cluster(tempest, flags, sealed_until):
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


def restore_from_a_copy(tempest: Tempest) -> bool:
    """The copy is taken slowly, during a storm. It may miss a later revival. The rest of the objects may come late."""
    stage, era = tempest.stage, tempest.stage.generation + 1
    original, copy = stage.folder / "bucket" / stage.settings["bucket.name"], stage.folder / "bucket" / f"copy-{era}"
    # Each shard takes records all the time, so its commits are sealed as far as its records are.
    sealed_until = stage.recorder.now()

    def is_sealed() -> bool:
        ages = [shard["unsealed_ms"] for shard in stage.last_status["shards"]]
        return None not in ages and max(ages) / 1000 + STATUS_LAGS_SECONDS < stage.recorder.now() - sealed_until

    if not step(stage, "see a well cluster seal", comes_true(is_sealed, 120)):
        return False
    copying = threading.Thread(target=copy_slowly, args=[original, copy, tempest.moment(2, 15), tempest.happens(0.5)])
    copying.start()
    tempest.storm_of(tempest.random.choice([0, 2]))
    copying.join()
    if not tempest.settle() or (tempest.happens(0.4) and not revive(tempest)):
        return False
    stage.settings["bucket.name"] = copy.name
    flags = f"--era={era}", f"--from-era={stage.last_status['era']}", "--sole-writer", "--skip-missing", "--abort-undecided"
    if not restore(tempest, *flags, sealed_until=sealed_until):
        return False
    copy_slowly(original, copy, seconds=1, is_in_order=False)
    shutil.rmtree(original)
    return True


def copy_slowly(source: Path, destination: Path, seconds: float, is_in_order: bool) -> None:
    """Lists each top folder only when it gets there, as tools do, and passes over what has been deleted by its turn."""
    folders = sorted(source.iterdir(), reverse=not is_in_order)
    for top in folders:
        paths = sorted(Path(folder, name) for folder, _, names in os.walk(top) for name in names) if top.is_dir() else [top]
        for path in paths:
            if not (target := destination / path.relative_to(source)).exists():
                with contextlib.suppress(FileNotFoundError, FileExistsError):
                    target.parent.mkdir(parents=True, exist_ok=True)
                    # A link appears whole, as an object does.
                    os.link(path, target)
            time.sleep(seconds / len(folders) / len(paths))


def start_a_restored_cluster(tempest: Tempest, flags: tuple[str, ...], sealed_until: float) -> bool:
    stage = tempest.stage
    stage.generation += 1
    new, start = stage.new_machines(list(range(tempest.random.choice([3, len(stage.brokers), 5]))), []), stage.recorder.now()
    if not any(flag.startswith("--era") for flag in flags):
        flags = (*flags, "--original")
    attempts = (stage.offline("restore", "--json", "--accept-data-loss", *flags, brokers=new) for _ in range(3))
    said = next((done.stdout for done in attempts if done.returncode == 0), "")
    if not step(stage, "restore in three attempts", said):
        return False
    safe = max(sealed_until, min(shard["complete_until_ms"] or 0 for shard in json.loads(said)["shards"]) / 1000)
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
        comes_true(lambda: tempest.command(*RESUME, seconds=60), 120, every=1)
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
        is_alone = len(stage.brokers) == 3 and tempest.happens(0.5)
        for broker in [] if is_alone else lost:
            broker.start()
    stage.set_bucket_faults()
    if is_alone:
        revive_alone(tempest, survivor)
        start_the_second_and_third(tempest, *lost)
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


def revive_alone(tempest: Tempest, survivor: Broker) -> None:
    """Before any replacement has started."""

    def is_revived(which: str) -> bool:
        command = plan_revival(tempest.stage, survivor, "revive", which, "--dry-run")
        return bool(command) and tempest.command(*command, seconds=90)

    for which in "--catalog", "--shard=" + ",".join(str(shard["id"]) for shard in tempest.stage.last_status["shards"]):
        step(tempest.stage, f"revive {which} at a lone survivor", comes_true(lambda: is_revived(which), 120, every=2))


def start_the_second_and_third(tempest: Tempest, second: Broker, third: Broker) -> None:
    """Until the third is up, no write may be acknowledged."""
    start = tempest.recorder.now()
    time.sleep(4)
    second.start()
    time.sleep(4)
    tempest.recorder.record("too_few_brokers", start)
    third.start()


def grow(tempest: Tempest) -> bool:
    """A single broker meets some faults, and then becomes the first of three. An image of its disk from before comes back later."""
    stage, first = tempest.stage, tempest.stage.brokers[0]
    if len(stage.brokers) > 1:
        return True
    with down([first], tempest.random.choice([signal.SIGTERM, signal.SIGKILL])):
        shutil.copytree(first.data_dir, first.old_copy)
    for _ in range(3):
        tempest.strike(tempest.random.choice(["kill", "shut_down", "pause", "bucket_lies", "bucket_down"]), tempest.moment(3))
    if not tempest.settle():
        return False
    stage.recorder.record("fault", name="grow")
    with down([first], signal.SIGTERM):
        brokers = [first, *stage.new_machines([1, 2], [first])]
        has_grown = step(stage, "grow the single broker", stage.offline("grow", brokers=brokers).returncode == 0)
        first.configure(first.settings | {"join": [broker.peer for broker in brokers]})
    if not has_grown:
        return False
    stage.brokers = brokers
    stage.publish()
    start_the_second_and_third(tempest, *brokers[1:])
    with tempest.interference(0.7):
        pass
    if not tempest.settle():
        return False
    stage.recorder.record("fault", name="old_disk", brokers=[first.id])
    with down([first]):
        put_disk_back(first)
        first.lose_marks()
    time.sleep(6)
    with down([first]):
        first.wipe()
    return True


def finish_the_upgrade(tempest: Tempest) -> bool:
    """Storms meet a mixture of builds, and then the operator upgrades the rest and finishes, amid a fault."""
    stage = tempest.stage
    if len(stage.builds) == 1:
        return True
    for _ in range(4):
        with tempest.striking("change_build", tempest.moment(3), 0), tempest.striking("change_build", tempest.moment(6), 0):
            tempest.storm_of(tempest.random.choice([1, 2, 3]))
        if not tempest.settle():
            return False
    stage.builds = [WEIR]
    for broker in (broker for broker in stage.brokers if broker.binary != WEIR):
        with down([broker], signal.SIGTERM):
            broker.install(WEIR)
        if not tempest.settle():
            return False
    with tempest.interference(0.7):
        has_finished = comes_true(lambda: tempest.command("upgrade", "finish", seconds=60), 120, every=1)
    return step(stage, "finish the upgrade", has_finished)


def follow_the_advice(tempest: Tempest, asked: Broker) -> None:
    deadline = time.monotonic() + 200
    time.sleep(6)
    while time.monotonic() < deadline and not tempest.stage.is_well(despite_troubles=True):
        advice = (asked.status() or {}).get("advice", [])
        tempest.recorder.record("advice", said=advice)
        if logs := [item["log"] for item in advice if "Revive" in str(item["last_resort"]) and not item["bring_back"]]:
            which = "--catalog" if "Catalog" in logs else "--shard=" + ",".join(str(log["Shard"][0]) for log in logs)
            if command := plan_revival(tempest.stage, asked, "revive", which, "--dry-run"):
                with tempest.interference(0.7):
                    tempest.command(*command, seconds=90)
        time.sleep(3)
    comes_true(lambda: tempest.command("resume", seconds=60) and tempest.command(*RESUME, seconds=60), 120, every=1)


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
