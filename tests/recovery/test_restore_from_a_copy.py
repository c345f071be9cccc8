"""docs/operations.md, Backups: "A restore from the copy has what had arrived there", although
"objects reach a copy in any order"."""

import contextlib
import itertools
import json
import shutil
import struct
import subprocess
import threading
import time

import pytest
from confluent_kafka import KafkaError, KafkaException

import raw_kafka as kafka
from cluster import WEIR, wait_until, weir
from kits import bucket_objects
from kits.founding_by_hand import Site
from kits.old_disks import kill_at_once
from kits.restores import from_a_copy, offered_command
from survivors import follow_the_advice, replace_disks
from traffic import Topic

# Nothing is deleted, so the copy also has every earlier checkpoint.
SETTINGS = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "1h"}
RESTORE = ["restore", "--accept-data-loss"]
FROM_A_COPY = ["--skip-missing", *from_a_copy()]


def the_last_segment_but_one(bucket):
    return sorted(bucket.dir.glob("*/archive/slots/*"))[-2]


def segments(bucket):
    return set(bucket.dir.glob("*/archive/slots/*"))


def the_last_checkpoint(bucket):
    return bucket.files("*.checkpoint")[-1]


def commit_during_a_split(topic, group, offset):
    """A name that a shard passes on gets NOT_COORDINATOR until the catalog has the split too.
    librdkafka gives up after three tries in a third of a second, and leaves the rest to its caller."""

    def is_taken():
        try:
            topic.commit(group, offset)
        except KafkaException as refusal:
            if refusal.args[0].code() != KafkaError.NOT_COORDINATOR:
                raise
            return False
        return True

    wait_until(is_taken, f"a coordinator for {group}", 10)


@pytest.mark.parametrize("late", [the_last_segment_but_one, the_last_checkpoint])
def test_one_object_of_the_last_second_does_not_cost_all_earlier_history(start_cluster, late):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster)
    topic.write(4000)
    cluster.wait_sealed()
    earlier = {partition: dict(offsets) for partition, offsets in topic.acknowledged.items()}
    for _ in range(3):
        topic.write(40)
        cluster.wait_sealed()

    # The region is lost, and the copy lacks one small object of its last second.
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    late(cluster.bucket).unlink()
    cluster.bucket.restart()

    command = [WEIR, *RESTORE, *FROM_A_COPY, f"--config={cluster.dir}/broker-0.toml"]
    restored = subprocess.run(command, capture_output=True, text=True)
    assert restored.returncode == 0, f"nothing can be restored: {restored.stderr}"
    for broker in cluster.brokers:
        broker.restart()
    found = topic.read(seconds=30)
    served = sum(len(earlier[it].items() & found[it].items()) for it in earlier)
    assert served == 4000, f"all that these need has arrived: {cluster.status()['troubles']}"


def test_a_shard_whose_checkpoint_is_gone_takes_its_groups_from_one_that_the_archive_never_named(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster)
    topic.write(400)
    topic.commit("readers", 50)
    cluster.wait_sealed()
    named = set(cluster.bucket.dir.glob("*/archive/slots/*"))
    topic.write(40)
    cluster.wait_sealed()

    # The newest checkpoint has arrived, and so has the deletion of the others, but not its seal.
    for process in [cluster.bucket, *cluster.brokers]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    for late in {*cluster.bucket.dir.glob("*/archive/slots/*"), *cluster.bucket.files("*.checkpoint")[:-1]} - named:
        late.unlink()
    cluster.bucket.restart()

    command = [WEIR, *RESTORE, f"--config={cluster.dir}/broker-0.toml"]
    assert "--skip-missing" in subprocess.run(command, capture_output=True, text=True).stderr
    assert "lacks its checkpoint" in weir(*command[1:], *FROM_A_COPY)
    for broker in cluster.brokers:
        broker.restart()
    assert sum(map(len, topic.read().values())) == 400
    assert topic.committed("readers") == 50
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    topic.write(40)
    cluster.wait_sealed()
    assert sum(map(len, topic.read().values())) == 440


def test_an_object_that_one_topic_lacks_costs_another_no_record(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    whole, lacking = Topic(cluster, "whole"), Topic(cluster, "lacking", partitions=1)
    for _ in range(2):
        before = set(cluster.bucket.files())
        lacking.write(1)
        wait_until(lambda before=before: set(cluster.bucket.files()) - before, "its object")
        cluster.wait_sealed()
    late = set(cluster.bucket.files()) - before
    lacking.write(100)
    whole.write(400)
    whole.commit("readers", 50)
    whole.write(40)
    cluster.wait_sealed()
    # The status may lag, so the bucket is asked too.
    wait_until(lambda: cluster.verify()["records"] == 542, "every record to be sealed")

    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    for path in late:
        path.unlink()
    cluster.bucket.restart()
    said = weir(*RESTORE, *FROM_A_COPY, f"--config={cluster.dir}/broker-0.toml")
    assert "partition 0 of lacking skips offsets 1 to 1" in said and all(path.name in said for path in late)
    for broker in cluster.brokers:
        broker.restart()
    assert whole.read() == whole.acknowledged
    del lacking.acknowledged[0][1]
    assert lacking.read() == lacking.acknowledged
    assert whole.committed("readers") == 50

    cluster.wait_in_sync()
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    for topic in (lacking, whole):
        topic.write(40)
    cluster.wait_sealed()
    assert [sum(map(len, topic.read().values())) for topic in (lacking, whole)] == [141, 480]


def test_shards_that_were_added_since_a_late_object_cost_no_group_its_offsets(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS | {"balance.partitions": "false"})
    topic, groups = Topic(cluster, partitions=1), [f"readers-{number}" for number in range(4)]

    def seal(count):
        before = segments(cluster.bucket)
        topic.write(count)
        wait_until(lambda: cluster.verify()["records"] == topic.count(), "every record to be sealed")
        return segments(cluster.bucket) - before

    seal(10)
    for group in groups:
        topic.commit(group, 5)
    late = seal(1)
    weir("add-shards", "--total=2", f"--admin={cluster.brokers[0].admin}")
    newer = (f"newer-{number}" for number in itertools.count())

    def has_passed_a_group_on():
        commit_during_a_split(topic, next(newer), 5)
        return any(shard["group_bytes"] for shard in cluster.status()["shards"][1:])

    wait_until(has_passed_a_group_on, "a group on the new shard")
    seal(1)

    # The only checkpoint that is left passes groups on to a shard which the restore gives up.
    for process in [cluster.bucket, *cluster.brokers]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    checkpoints = [path for path in cluster.bucket.files("*.checkpoint") if "-s0-" in path.parent.name]
    for path in [*late, *checkpoints[:-1]]:
        path.unlink()
    cluster.bucket.restart()
    weir(*RESTORE, *FROM_A_COPY, f"--config={cluster.dir}/broker-0.toml")
    for broker in cluster.brokers:
        broker.restart()
    assert [topic.committed(group) for group in groups] == [5] * len(groups)
    for number in range(8):
        topic.commit(f"newer-{number}", 6)


def test_a_split_that_is_given_up_leaves_no_group_that_is_listed_and_out_of_reach(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS | {"balance.partitions": "false"})
    topic = Topic(cluster, partitions=1)
    admin, newer = topic.admin(), (f"newer-{number}" for number in itertools.count())
    # The route of this name goes from shard 0 to shard 1, and not on to shard 2.
    group = "sorters"

    def seal():
        before = segments(cluster.bucket)
        write_and_seal_one(cluster, topic)
        cluster.wait_sealed()
        return segments(cluster.bucket) - before

    def add_shard(number):
        def has_a_group():
            commit_during_a_split(topic, next(newer), 1)
            return any(shard["group_bytes"] for shard in cluster.status()["shards"][number:])

        weir("add-shards", f"--total={number + 1}", f"--admin={cluster.brokers[0].admin}")
        wait_until(has_a_group, "a group on the new shard")
        seal()

    topic.write(10)
    topic.commit("readers", 1)
    cluster.wait_sealed()
    # The first split keeps the name, and the second passes it on.
    topic.commit(group, 1)
    add_shard(1)
    late = seal()
    admin.delete_consumer_groups([group])[group].result()
    seal()
    add_shard(2)
    commit_during_a_split(topic, group, 2)
    seal()

    for process in [cluster.bucket, *cluster.brokers]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    for path in late:
        path.unlink()
    cluster.bucket.restart()
    assert "may have no offsets" in weir(*RESTORE, *FROM_A_COPY, f"--config={cluster.dir}/broker-0.toml")
    for broker in cluster.brokers:
        broker.restart()
    cluster.wait_in_sync()
    admin = topic.admin()

    def listing():
        with contextlib.suppress(KafkaException):
            found = admin.list_consumer_groups(request_timeout=30).result()
            return not found.errors and [it.group_id for it in found.valid]

    assert [name for name in wait_until(listing, "the groups") if topic.committed(name) < 0] == []


def new_producer(broker):
    answer = kafka.exchange(broker.kafka, kafka.frame(22, 0, struct.pack(">hi", -1, 1000)))
    error, *id_and_epoch = struct.unpack(">hqh", answer[-12:])
    return error == 0 and id_and_epoch


def retry_a_batch_that_the_restore_kept(start_cluster, lacks_newer_checkpoints):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    whole, lacking = Topic(cluster, "whole", partitions=1), Topic(cluster, "lacking", partitions=1)
    for _ in range(2):
        before = set(cluster.bucket.files())
        lacking.write(1)
        wait_until(lambda before=before: set(cluster.bucket.files()) - before, "its object")
        cluster.wait_sealed()
    late = set(cluster.bucket.files()) - before

    record = kafka.record(whole.value_of(7, whole.record_size))
    batch = kafka.batch(record, sequence=(*wait_until(lambda: new_producer(broker), "a producer id"), 0))

    def send():
        wait_until(lambda: kafka.produce(broker, whole.name, 0, batch) == 0, "the batch to be taken")

    checkpoints = set(cluster.bucket.files("*.checkpoint"))
    send()
    wait_until(lambda: cluster.verify()["records"] == 3, "every record to be sealed")
    for process in [broker, cluster.bucket]:
        process.kill()
    broker.wipe()
    if lacks_newer_checkpoints:
        late |= set(cluster.bucket.files("*.checkpoint")) - checkpoints
    for path in late:
        path.unlink()
    cluster.bucket.restart()
    weir(*RESTORE, *FROM_A_COPY, "--brokers=1", f"--config={cluster.dir}/broker-0.toml")
    broker.restart()
    assert whole.read() == {0: {0: 7}}
    weir("resume", f"--admin={broker.admin}")
    send()
    assert whole.read() == {0: {0: 7}}, "it is stored twice"


@pytest.mark.parametrize("lacks_newer_checkpoints", [False, True], ids=["in a checkpoint", "newer than every checkpoint in the copy"])
def test_a_retry_of_a_batch_that_the_restore_kept_is_stored_once(start_cluster, lacks_newer_checkpoints):
    retry_a_batch_that_the_restore_kept(start_cluster, lacks_newer_checkpoints)


def test_a_retry_of_a_batch_that_later_seals_follow_is_stored_once_if_the_copy_has_no_checkpoint(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    producer = wait_until(lambda: new_producer(broker), "a producer id")

    def send(number):
        batch = kafka.batch(kafka.record(topic.value_of(number, topic.record_size)), sequence=(*producer, number))
        wait_until(lambda: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")

    for number in range(3):
        send(number)
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
    restore_without(cluster, lambda: cluster.bucket.files("*.checkpoint"))
    weir("resume", f"--admin={broker.admin}")
    for number in range(4):
        send(number)
    assert list(topic.read()[0].values()) == [0, 1, 2, 3]


def test_a_retry_of_a_batch_that_the_restore_gave_up_is_stored(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    topic = Topic(cluster, partitions=1)
    producer = wait_until(lambda: new_producer(broker), "a producer id")

    def send(number):
        batch = kafka.batch(kafka.record(topic.value_of(number, topic.record_size)), sequence=(*producer, number))
        wait_until(lambda: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")

    for number in range(2):
        before = set(cluster.bucket.files())
        send(number)
        wait_until(lambda number=number: cluster.verify()["records"] > number, "its seal")
    for process in [broker, cluster.bucket]:
        process.kill()
    broker.wipe()
    for path in set(cluster.bucket.files()) - before:
        path.unlink()
    cluster.bucket.restart()
    assert "takes its producers" in weir(*RESTORE, *FROM_A_COPY, "--brokers=1", f"--config={cluster.dir}/broker-0.toml")
    broker.restart()
    assert topic.read() == {0: {0: 0}}
    weir("resume", f"--admin={broker.admin}")
    send(0)
    send(1)
    assert list(topic.read()[0].values()) == [0, 1]


def test_a_copy_that_is_older_than_a_revival_uses_no_offset_again(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    cluster.bucket.kill()
    shutil.copytree(cluster.bucket.dir, tmp_path / "copy")
    cluster.bucket.restart()
    replace_disks(*cluster.brokers[:2])
    follow_the_advice(cluster.brokers[2])
    topic.write(10)
    used = set(topic.acknowledged[0])

    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    shutil.rmtree(cluster.bucket.dir)
    shutil.move(tmp_path / "copy", cluster.bucket.dir)
    cluster.bucket.restart()
    weir(*RESTORE, *FROM_A_COPY, f"--config={cluster.dir}/broker-0.toml")
    for broker in cluster.brokers:
        broker.restart()
    cluster.wait_in_sync()
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    topic.acknowledged[0].clear()
    topic.write(10)
    assert used.isdisjoint(topic.acknowledged[0]), "offsets are given out twice"


def test_a_restore_from_a_copy_needs_a_new_era_and_suggests_none(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, (broker,) = Topic(cluster, partitions=1), cluster.brokers
    write_and_seal_one(cluster, topic)
    restore_without(cluster, set)
    assert cluster.status()["era"] == 1
    broker.kill()
    broker.wipe()

    command = [*RESTORE, "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]
    for flags, why in (["--skip-missing"], "your own records"), (from_a_copy(1), "already had era 1"), (from_a_copy(16), "1 to 15"):
        refused = subprocess.run([WEIR, *command, *flags], capture_output=True, text=True)
        assert refused.returncode != 0 and why in refused.stderr and "era 2" not in refused.stderr
    assert "Record it outside the bucket" in weir(*command, *from_a_copy(15), "--from-era=1")
    broker.restart()
    cluster.wait_in_sync()
    weir("resume", f"--admin={broker.admin}")
    topic.write(1)
    assert list(topic.read()[0]) == [0, 2**52 + 15 * 2**48]
    assert "in era 15" in weir("status", f"--admin={broker.admin}")


def test_the_status_warns_of_an_era_that_is_used_up_and_the_next_era_keeps_every_record(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, (broker,) = Topic(cluster, partitions=1), cluster.brokers
    write_and_seal_one(cluster, topic)
    command = [*RESTORE, "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]

    def troubles_after(*restores):
        broker.kill()
        for flags in restores:
            broker.wipe()
            weir(*command, *flags)
        broker.restart()
        cluster.wait_in_sync()
        return " ".join(cluster.status()["troubles"])

    assert "era 1 has room for only 0 more" in troubles_after(from_a_copy(1), *[["--original"]] * 15)
    refused = subprocess.run([WEIR, *command, "--dry-run"], capture_output=True, text=True)
    assert refused.returncode != 0 and "era 1 has no more" in refused.stderr
    assert "has room" not in troubles_after([*from_a_copy(2), "--from-era=1"])
    assert topic.read() == {0: {0: 0}}


def test_a_copy_under_another_prefix_is_not_restored_without_an_era(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    write_and_seal_one(cluster, Topic(cluster, partitions=1))
    wait_until(lambda: cluster.bucket.files("archive/home/*"), "the cluster to say where it runs")
    for process in [broker, cluster.bucket]:
        process.kill()
    broker.wipe()
    (archive,) = cluster.bucket.dir.glob("*/archive")
    shutil.move(shutil.copytree(archive.parent, tmp_path / "copy"), archive.parent / "copy")
    cluster.bucket.restart()

    command = [*RESTORE, "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]
    assert "Would restore" in weir(*command, "--dry-run")
    refused = subprocess.run([WEIR, *command, "--original", "--set=bucket.prefix=copy"], capture_output=True, text=True)
    assert refused.returncode != 0 and "this is a copy; give --era" in refused.stderr
    assert "begins era 1" in weir(*command, "--set=bucket.prefix=copy", *from_a_copy())


def test_no_bucket_is_taken_for_the_original_without_the_operators_word(start_cluster):
    """A backup that was put back under the bucket's own name would have its offsets used again."""
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    write_and_seal_one(cluster, Topic(cluster, partitions=1))
    broker.kill()
    broker.wipe()
    command = [*RESTORE, "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]
    refusal = weir(*command, succeeds=False)
    assert "add --original" in refusal and "give --era" in refusal
    assert "as generation 1," in weir(*command, "--original")


def test_a_dry_run_with_an_era_notices_a_running_cluster(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    write_and_seal_one(cluster, Topic(cluster, partitions=1))
    wait_until(lambda: cluster.bucket.files("heartbeats/*/*"), "a heartbeat")
    said = weir("restore", *FROM_A_COPY, "--dry-run", f"--config={cluster.dir}/broker-0.toml")
    assert "It is or lately was running" in said


@pytest.mark.parametrize("faults", [{}, {"latency_ms": {"p50": 2000, "p99": 2000}}], ids=["quick bucket", "slow bucket"])
def test_a_copy_is_restored_only_at_the_word_that_replication_has_stopped(start_cluster, faults):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic = Topic(cluster, partitions=1)
    write_and_seal_one(cluster, topic)
    lose_the_broker_and(cluster, set)
    refusal = weir("restore", "--era=1", "--brokers=1", f"--config={cluster.dir}/broker-0.toml", succeeds=False)
    assert "stop the replication" in refusal and cluster.bucket.stats()["puts"] == 0
    cluster.bucket.set_faults(**faults)
    restored = subprocess.run([WEIR, *offered_command(refusal)], capture_output=True, text=True, timeout=600)
    assert "Restored cluster" in restored.stdout, restored.stderr
    cluster.bucket.set_faults()
    cluster.brokers[0].restart()
    assert topic.read() == topic.acknowledged


@pytest.mark.parametrize(("change", "folder"), [("delete", "objects/0"), ("put", "objects/f"), ("put", "archive/slots")])
def test_a_copy_that_still_changes_is_not_restored(start_cluster, change, folder):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    write_and_seal_one(cluster, Topic(cluster, partitions=1))
    command, has_ended = lose_the_broker_and(cluster, set), threading.Event()
    client, name = bucket_objects.s3(cluster)
    client.put_object(Bucket=name, Key=f"{folder}/replicated-0", Body=b"late")
    before = bucket_objects.keys(cluster)

    def replicate():
        for number in itertools.takewhile(lambda _: not has_ended.wait(0.2), itertools.count()):
            client.put_object(Bucket=name, Key=f"{folder}/replicated-{number + 1}", Body=b"late")
            if change == "delete":
                client.delete_object(Bucket=name, Key=f"{folder}/replicated-{number}")

    replication = threading.Thread(target=replicate)
    replication.start()
    try:
        refusal = weir(*command, succeeds=False)
    finally:
        has_ended.set()
        replication.join()
    assert f"{folder}/replicated-" in refusal and "stop the replication" in refusal
    assert [it for it in bucket_objects.keys(cluster) - before if "replicated" not in it] == []
    weir(*offered_command(refusal))


def test_a_checkpoints_deletion_that_reaches_the_copy_after_its_restore_takes_nothing_that_it_needs(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    (broker,) = cluster.brokers
    write_and_seal_one(cluster, Topic(cluster, partitions=1))
    broker.kill()
    broker.wipe()
    # The lost cluster deletes these once it has sealed again.
    replaced = cluster.bucket.files("*.checkpoint")
    weir(*RESTORE, *FROM_A_COPY, "--brokers=1", f"--config={cluster.dir}/broker-0.toml")
    cluster.bucket.kill()
    for path in replaced:
        path.unlink()
    cluster.bucket.restart()
    assert cluster.verify()["records"] == 1


def test_objects_that_reach_the_copy_after_its_restore_stop_neither_sealing_nor_the_next_restore(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, (broker,) = Topic(cluster, partitions=1), cluster.brokers
    write_and_seal_one(cluster, topic)
    arrived = segments(cluster.bucket)
    later = Topic(cluster, "later", partitions=1)
    while len(segments(cluster.bucket) - arrived) < 20:
        later.write(1)
    backlog = {}

    def hold_back():
        backlog.update({path: path.read_bytes() for path in segments(cluster.bucket) - arrived})
        return backlog

    restore_without(cluster, hold_back)
    cluster.bucket.kill()
    for path, content in backlog.items():
        path.write_bytes(content)
    cluster.bucket.restart()
    weir("resume", f"--admin={broker.admin}")
    write_and_seal_one(cluster, topic)
    assert "with 1 topics" in weir("restore", "--dry-run", f"--config={cluster.dir}/broker-0.toml")


@pytest.mark.parametrize("tried", ["never started", "resumed"])
def test_a_restore_that_was_tried_on_a_backup_hides_nothing_that_is_copied_there_later(start_cluster, tmp_path, tried):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    bucket, brokers, config = cluster.bucket, cluster.brokers, f"--config={cluster.dir}/broker-0.toml"

    def lose_every_disk():
        kill_at_once(*brokers)
        for broker in brokers:
            broker.wipe()

    def start_and_resume():
        for broker in brokers:
            broker.restart()
        wait_until(lambda: cluster.status()["shards"], "the shards")
        cluster.wait_in_sync()
        weir("resume", f"--admin={brokers[0].admin}")

    topic = Topic(cluster)
    topic.write(40)
    cluster.wait_sealed()
    bucket.kill()
    backup = shutil.copytree(bucket.dir, tmp_path / "rehearsal/bucket")
    bucket.restart()
    with Site(tmp_path / "rehearsal", brokers=1) as rehearsal:
        rehearsal.run(*RESTORE, *from_a_copy(), "--brokers=1")
        if tried == "resumed":
            rehearsal.start()
            weir("resume", rehearsal.admin())
            Topic(rehearsal, exists=True).write(8)
            rehearsal.wait_sealed()

    # The real cluster goes on, is copied over the backup, and is lost with its bucket.
    topic.write(40)
    cluster.wait_sealed()
    lose_every_disk()
    bucket.kill()
    shutil.copytree(bucket.dir, backup, dirs_exist_ok=True)
    shutil.copytree(backup, bucket.dir, dirs_exist_ok=True)
    bucket.restart()

    for flags in [[], ["--dry-run"], ["--skip-missing"]]:
        assert "Add --from-era" in weir(*RESTORE, config, *from_a_copy(2), *flags, succeeds=False)
    assert "already had era 1" in weir(*RESTORE, config, *from_a_copy(1), "--from-era=0", succeeds=False)
    assert "no history of era 2" in weir(*RESTORE, config, *from_a_copy(3), "--from-era=2", succeeds=False)
    reports = [weir(*RESTORE, config, "--era=2", f"--from-era={era}", "--dry-run", "--json") for era in (0, 1)]
    real, rehearsed = (json.loads(it)["shards"][0]["complete_until_ms"] for it in reports)
    assert real > rehearsed

    weir(*RESTORE, config, *from_a_copy(2), "--from-era=0")
    start_and_resume()
    topic.write(40)
    cluster.wait_sealed()
    assert topic.read() == topic.acknowledged
    weir("verify", config)

    lose_every_disk()
    weir(*RESTORE, config, *from_a_copy(3), "--from-era=2")
    start_and_resume()
    topic.write(40)
    assert topic.read() == topic.acknowledged


def lose_the_broker_and(cluster, find_late):
    """For a single broker. Returns the command that restores what is left."""
    (broker,) = cluster.brokers
    for process in [broker, cluster.bucket]:
        process.kill()
    broker.wipe()
    for path in find_late():
        path.unlink()
    cluster.bucket.restart()
    return [*RESTORE, *FROM_A_COPY, "--json", "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]


def restore_without(cluster, find_late, is_interrupted=False):
    """For a single broker. Returns the time, in seconds, up to which its shard is said to be complete."""
    (broker,) = cluster.brokers
    command = lose_the_broker_and(cluster, find_late)
    if is_interrupted:
        # The new era's archive is the last thing that it writes to the bucket.
        weir(*command)
        broker.wipe()
        cluster.bucket.kill()
        for path in [max(segments(cluster.bucket)), *cluster.bucket.dir.glob("*/archive/snapshots/*")]:
            path.unlink()
        cluster.bucket.restart()
    said = weir(*command)
    broker.restart()
    cluster.wait_in_sync()
    return json.loads(said)["shards"][0]["complete_until_ms"] / 1000


def write_and_seal_one(cluster, topic):
    topic.write(1)
    wait_until(lambda: cluster.verify()["records"] == topic.count(), "its seal")


def commit_before_the_last_seal(start_cluster, lacks_newer_checkpoints, is_interrupted=False, has_donor=True):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic = Topic(cluster, partitions=1)
    write_and_seal_one(cluster, topic)
    topic.commit("readers", 1)
    write_and_seal_one(cluster, topic)
    older = set(cluster.bucket.files("*.checkpoint") if has_donor else [])
    topic.commit("readers", 2)
    committed_at = time.time()
    for _ in range(2):
        write_and_seal_one(cluster, topic)

    newer = lambda: set(cluster.bucket.files("*.checkpoint")) - older
    complete_until = restore_without(cluster, newer if lacks_newer_checkpoints else set, is_interrupted)
    assert topic.committed("readers") == 2 or complete_until < committed_at, "a commit from before that time is lost"


@pytest.mark.parametrize(
    ("lacks_newer_checkpoints", "how"),
    [
        pytest.param(False, {}, id="every checkpoint"),
        pytest.param(True, {}, id="only older checkpoints"),
        pytest.param(True, {"is_interrupted": True}, id="only older checkpoints, run again"),
        pytest.param(True, {"has_donor": False}, id="no checkpoint"),
        # The second try must not take an empty stand-in for a checkpoint.
        pytest.param(True, {"is_interrupted": True, "has_donor": False}, id="no checkpoint, run again"),
    ],
)
def test_a_commit_from_before_the_time_that_the_restore_gives_is_kept(start_cluster, lacks_newer_checkpoints, how):
    commit_before_the_last_seal(start_cluster, lacks_newer_checkpoints, **how)


def test_producers_are_still_given_a_time_if_the_copy_has_no_checkpoint(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic, began_ms = Topic(cluster, partitions=1), time.time() * 1000
    write_and_seal_one(cluster, topic)
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for path in cluster.bucket.files("*.checkpoint"):
        path.unlink()
    cluster.bucket.restart()
    command = [*RESTORE, *FROM_A_COPY, "--dry-run", f"--config={cluster.dir}/broker-0.toml"]
    (shard,) = json.loads(weir(*command, "--json"))["shards"]
    assert shard["complete_until_ms"] == 0 and shard["records_until_ms"] > began_ms
    assert f"has its records until {shard['records_until']}" in weir(*command)


def lose_the_newest_object(start_cluster, retention_minutes):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS)
    topic = Topic(cluster, partitions=1, config={"retention.ms": str(retention_minutes * 60_000)})
    for _ in range(2):
        before = set(cluster.bucket.files("*.data*"))
        write_and_seal_one(cluster, topic)
    restore_without(cluster, lambda: set(cluster.bucket.files("*.data*")) - before)
    assert topic.bounds(0) == (0, 1), "the partition ends beyond what can be read"
    assert topic.read() == {0: {0: 0}}


@pytest.mark.parametrize("retention_minutes", [60, 10], ids=["far from expiry", "soon to expire"])
def test_a_partition_ends_before_an_object_that_never_reached_the_copy(start_cluster, retention_minutes):
    lose_the_newest_object(start_cluster, retention_minutes)
