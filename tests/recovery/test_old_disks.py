"""No old disk leads while its peers or the bucket could tell it better (P1, P3, P9)."""

import re
import signal
import time

import pytest
from confluent_kafka.admin import NewTopic

from cluster import SLOWEST_BUCKET, wait_until, weir
from kits import any_request as wire
from kits.old_disks import (
    LOGS_ALONE,
    QUICK_SEALS,
    acknowledged_at,
    first_acknowledgement,
    forget_if_ended,
    grow,
    holds_within,
    image_of,
    is_whole,
    join,
    kill_at_once,
    put_back,
    reboot,
    status_of,
    troubles_of,
    vouch_when_asked,
    wait_until_whole,
)
from survivors import HOLE, assert_keeps, follow_the_advice, revive
from traffic import Topic


@pytest.mark.parametrize("bucket", ["up", "down"])
def test_a_disk_from_when_it_was_the_only_replica_leads_no_second_log(start_cluster, tmp_path, bucket):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    *others, old = cluster.brokers
    for broker in others:
        broker.kill()
        broker.wipe()
    follow_the_advice(old)
    # It is the only disk that is left, so the operator takes a snapshot of it.
    snapshot = image_of(old, tmp_path / "snapshot")
    cluster.bucket.set_faults(down=bucket == "down")
    for broker in others:
        broker.restart()
    wait_until(lambda: all(map(is_whole, cluster.brokers)), "every log to have three voters again")
    # Life goes on, with a few elections.
    for _ in range(3):
        topic.write(300)
        leader = cluster.leader()
        leader.kill()
        topic.write(1)
        leader.restart()
        wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")

    old.kill()
    put_back(old, snapshot)
    reboot(cluster, old)
    old.restart()
    caught_up = holds_within(10, lambda: is_whole(old))

    highest = max(topic.acknowledged[0])
    offset = first_acknowledgement([old, *others], topic.name, 0, b"another record", seconds=20)
    ended = [broker.id for broker in cluster.brokers if not broker.running()]
    forget_if_ended(*cluster.brokers)
    assert not ended, f"broker {ended} has ended"
    assert offset is not None, f"the shard takes no record: {troubles_of(others[0])}"
    assert offset > highest, f"it gave out the offsets of {highest - offset + 1} acknowledged records again"
    assert caught_up, f"the old disk does not catch up: {troubles_of(old)}"


def assert_reuses_no_offset(brokers, topic, seconds):
    sealed_end = max(topic.acknowledged[0]) + 1
    offset = first_acknowledgement(brokers, topic.name, 0, b"another record", seconds)
    forget_if_ended(*brokers)
    assert offset is None or offset >= sealed_end, (
        f"a new record was acknowledged at offset {offset}, and the bucket holds other records "
        f"up to {sealed_end}; the status says: {troubles_of(brokers[0]) or 'nothing'}"
    )


@pytest.mark.parametrize("brokers", [1, 3])
def test_a_cluster_that_is_put_back_to_a_backup_reuses_no_sealed_offset(start_cluster, tmp_path, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_sealed()
    images = [image_of(it, tmp_path / f"image-{it.id}") for it in cluster.brokers]
    topic.write(900)
    cluster.wait_sealed()

    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    for broker, image in zip(cluster.brokers, images):
        put_back(broker, image)
        broker.restart()
    # It has had all the time that it needs to look at the bucket.
    holds_within(10, lambda: "old cop" in troubles_of(cluster.brokers[0]))
    assert_reuses_no_offset(cluster.brokers, topic, seconds=10)


def test_old_disks_serve_nobody_while_a_slow_bucket_is_being_asked(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_sealed()
    images = [image_of(it, tmp_path / f"image-{it.id}") for it in cluster.brokers]
    topic.write(900)
    cluster.wait_sealed()

    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    cluster.bucket.set_faults(**SLOWEST_BUCKET)
    for broker, image in zip(cluster.brokers, images):
        put_back(broker, image)
    for broker in cluster.brokers:
        broker.restart()
    assert_reuses_no_offset(cluster.brokers, topic, seconds=12)


def test_old_disks_that_have_their_marks_stop_once_they_have_seen_the_bucket(start_cluster, tmp_path):
    """The brokers run on copies of their folders, and are later started with their former settings."""
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_sealed()
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.command.append(f"--set=data_dir={image_of(broker, tmp_path / f'image-{broker.id}')}")
        broker.restart()
    for _ in range(5):
        topic.write(200)
        cluster.wait_sealed()

    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.command.pop()
        broker.restart()
    wait_until(lambda: all("old cop" in troubles_of(it) for it in cluster.brokers), "them to see the bucket")
    takes_none = lambda: first_acknowledgement(cluster.brokers, topic.name, 0, b"another record", seconds=3) is None
    wait_until(takes_none, "them to stop", seconds=30)
    assert_reuses_no_offset(cluster.brokers, topic, seconds=10)


def test_a_single_broker_whose_proof_is_spent_reuses_no_sealed_offset(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK_SEALS)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    broker.kill(signal.SIGTERM)
    image = image_of(broker, tmp_path / "image")
    broker.restart()
    topic.write(900)
    cluster.wait_sealed()

    broker.kill(signal.SIGTERM)
    reboot(cluster, broker)
    put_back(broker, image)
    broker.restart()
    holds_within(10, lambda: "old cop" in troubles_of(broker))
    assert_reuses_no_offset([broker], topic, seconds=10)


def test_a_single_broker_whose_log_lost_its_end_after_a_clean_stop_reuses_no_offset(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(20)
    lost = first_acknowledgement([broker], topic.name, 0, b"the last record", seconds=60)
    broker.kill(signal.SIGTERM)
    reboot(cluster, broker)
    for file in broker.data_dir.glob("segment-*"):
        held = file.read_bytes()
        if (at := held.find(b"the last record")) >= 0:
            file.write_bytes(held[: at - at % 4096].ljust(len(held), b"\0"))
    broker.restart()

    def next_offset():
        # The catalog may have lost a write too.
        if advised := re.search("`weir revive (.*?) --dry-run`", troubles_of(broker)):
            revive(broker, *advised[1].split())
        return acknowledged_at(broker, topic.name, 0, b"another")

    assert wait_until(next_offset, "it to take a record") > lost


@pytest.mark.parametrize("others_are", ["down", "up"])
def test_the_first_broker_of_a_grown_cluster_does_not_lead_alone_on_an_old_disk(start_single, tmp_path, others_are):
    cluster = start_single(QUICK_SEALS)
    (first,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    cluster.wait_sealed()
    image = image_of(first, tmp_path / "image")
    others = grow(cluster)
    topic.write(900)
    cluster.wait_sealed()

    # One disk of three comes back old.
    kill_at_once(first, *(others if others_are == "down" else []))
    reboot(cluster, first)
    put_back(first, image)
    first.restart()
    holds_within(10, lambda: "gone on without" in troubles_of(first))
    assert_reuses_no_offset([first], topic, seconds=10)


@pytest.mark.parametrize("brokers", [1, 3])
def test_the_advice_brings_a_cluster_back_from_old_disks_with_all_that_was_sealed(start_cluster, tmp_path, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    images = [image_of(it, tmp_path / f"image-{it.id}") for it in cluster.brokers]
    topic.write(900)
    cluster.wait_sealed()

    kill_at_once(*cluster.brokers)
    reboot(cluster, *cluster.brokers)
    for broker, image in zip(cluster.brokers, images):
        put_back(broker, image)
        broker.restart()
    first = cluster.brokers[0]
    wait_until(lambda: "old cop" in troubles_of(first), "the status to say that the disks are old")
    follow_the_advice(first)
    assert sum(map(len, topic.read().values())) >= topic.count()
    assert first_acknowledgement(cluster.brokers, topic.name, 0, b"another record", 30) >= topic.count()


def test_one_disk_that_is_rolled_back_with_its_mark_dir_loses_no_record(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    witness, old, laggard = cluster.brokers
    old.kill()
    (marks := old.data_dir / "marks").mkdir()
    old.command = [*old.command, f"--set=log.mark_dir={marks}"]
    old.restart()
    holds_within(20, lambda: not old.running() or (status_of(old) or {}).get("caught_up"))
    forget_if_ended(old)
    if not old.pid:
        return
    topic.write(1000)
    cluster.wait_in_sync()
    snapshot = image_of(old, tmp_path / "snapshot")
    laggard.kill()
    topic.write(1000)

    kill_at_once(witness, old)
    put_back(old, snapshot)
    old.restart()
    laggard.restart()
    first_acknowledgement([old, laggard], probed.name, 0, b"a probe", seconds=5)
    witness.restart()
    wait_until(cluster.statuses, "the brokers to start")
    cluster.wait_in_sync()
    found = sum(map(len, topic.read().values()))
    assert found == topic.count(), f"{found} of {topic.count()} acknowledged records are left"


def test_a_disk_that_is_rolled_back_with_a_mark_dir_beside_its_data_dir_loses_no_record(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=1)
    witness, old, laggard = cluster.brokers
    topic.write(100)
    cluster.wait_in_sync()
    old.pause()
    snapshot = image_of(old, tmp_path / "snapshot")
    marks = {it: it.read_bytes() for it in cluster.marks.glob(f"weir-{old.id}-*")}
    old.resume()
    cluster.wait_in_sync()
    laggard.kill()
    topic.write(100)

    kill_at_once(witness, old)
    put_back(old, snapshot)
    for mark, content in marks.items():
        mark.write_bytes(content)
    old.restart()
    laggard.restart()
    offset = first_acknowledgement([old, laggard], topic.name, 0, b"another record", seconds=30)
    assert offset is None or offset > max(topic.acknowledged[0]), "the old disk passes for current"


@pytest.mark.parametrize("way_out", ["the bucket", "a vouch"])
def test_a_single_broker_that_lost_power_during_an_outage_says_what_it_waits_for(start_cluster, way_out):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(100)
    cluster.bucket.set_faults(down=True)
    broker.kill()
    reboot(cluster, broker)
    broker.restart()
    if way_out == "a vouch":
        vouch_when_asked(broker)
    else:
        wait_until(lambda: "it starts once that answers" in troubles_of(broker), "it to name the bucket")
        cluster.bucket.set_faults(down=False)
    assert first_acknowledgement([broker], topic.name, 0, b"another record", seconds=60) == topic.count()


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="it serves nobody"),
    reason="it cannot be told from a disk from before its cluster grew",
)
def test_a_single_broker_that_lost_power_starts_without_the_bucket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    cluster.bucket.set_faults(down=True)
    broker.kill()
    reboot(cluster, broker)
    broker.restart()
    assert first_acknowledgement([broker], topic.name, 0, b"a record", seconds=8) == 0, "it serves nobody"


# --- A log that was revived on fewer than three brokers takes no write, and its old disk overrules nobody (P1, P9).

COORDINATOR_NOT_AVAILABLE = 15


def revive_on_the_last_disk(start_cluster, settings=LOGS_ALONE):
    cluster = start_cluster(shards=1, settings=settings)
    topic = Topic(cluster, partitions=1)
    topic.write(100)
    topic.commit("billing", 10)
    first, *lost = cluster.brokers
    # So that the survivor is one of the two disks that have everything.
    lost[0].kill()
    topic.write(1)
    lost[1].kill()
    for broker in lost:
        broker.wipe()
    follow_the_advice(first)
    assert_keeps(topic, topic.acknowledged)
    return cluster, topic


@pytest.mark.parametrize("up", [1, 2])
def test_a_revived_cluster_serves_reads_and_takes_no_write_until_it_has_three_voters(start_cluster, up):
    cluster, topic = revive_on_the_last_disk(start_cluster)
    first = cluster.brokers[0]
    for broker in cluster.brokers[1:up]:
        broker.restart()
    for log in "the catalog", "shard 0":
        said = f"{log} has {up} of its 3 replicas, so it takes no writes; start {3 - up} more"
        wait_until(lambda: said in troubles_of(first), f"the status to say {said!r}")

    assert first_acknowledgement(cluster.brokers[:up], topic.name, 0, b"on too few disks", seconds=1) is None
    offsets = [{"Name": topic.name, "Partitions": [{"PartitionIndex": 0, "CommittedOffset": 20}]}]
    answer = wire.ask(cluster.leader().kafka, "OffsetCommit", 8, GroupId="billing", Topics=offsets)
    assert answer["Topics"][0]["Partitions"][0]["ErrorCode"] == COORDINATOR_NOT_AVAILABLE
    admin = topic.admin()
    assert admin.create_topics([NewTopic("newer", 1)], request_timeout=5, operation_timeout=2)["newer"].exception()
    assert topic.committed("billing") == 10
    with topic.consumer("billing") as member:
        member.subscribe([topic.name])
        assert wait_until(lambda: member.poll(1), "a group to read").offset() == 10

    for broker in cluster.brokers[up:]:
        broker.restart()
    topic.write(100)
    topic.commit("billing", 20)
    topic.check(dense=False)
    assert "newer" not in admin.list_topics(timeout=30).topics


def test_a_last_survivor_cannot_be_made_a_single_broker_by_draining_the_lost_ones(start_cluster):
    cluster, _ = revive_on_the_last_disk(start_cluster)
    drain = ["drain", "--broker=1", "--no-wait", f"--admin={cluster.brokers[0].admin}"]
    assert "add a broker first" in weir(*drain, succeeds=False)


@pytest.mark.parametrize("the_others", ["start on empty disks", "have new ids"])
def test_a_last_survivor_that_was_rebooted_goes_on_with_every_record(start_cluster, the_others):
    cluster, topic = revive_on_the_last_disk(start_cluster)
    first, *lost = cluster.brokers
    first.kill(signal.SIGTERM)
    reboot(cluster, first)
    first.restart()
    wait_until(lambda: "the catalog needs broker 1, 2" in troubles_of(first), "it to wait for the others")
    if the_others == "start on empty disks":
        for broker in lost:
            broker.restart()
    else:
        follow_the_advice(first)
        join(cluster), join(cluster)
    topic.write(100)
    assert max(topic.acknowledged[0]) > HOLE
    topic.check(dense=False)


@pytest.mark.parametrize("the_bucket", ["is up", "is down"])
@pytest.mark.parametrize("voters", ["the lost brokers", "new brokers"])
def test_a_last_survivors_old_disk_does_not_pass_for_the_cluster_that_grew_from_it(
    start_cluster, tmp_path, voters, the_bucket
):
    cluster, topic = revive_on_the_last_disk(start_cluster, LOGS_ALONE | {"repair.after": "1s"})
    first, *lost = cluster.brokers
    # A copy from before something that is archived would be told by that.
    time.sleep(3)
    cluster.bucket.set_faults(down=True)
    image = image_of(first, tmp_path / "image")
    if voters == "new brokers":
        others, bystanders = [join(cluster), join(cluster)], lost
        assert not holds_within(8, lambda: is_whole(first)), "it has voters that the archive does not know"
        cluster.bucket.set_faults(down=False)
    else:
        others, bystanders = lost, []
        for broker in others:
            broker.restart()
    wait_until_whole(first, *others)
    topic.write(900)

    kill_at_once(first, *others)
    reboot(cluster, *cluster.brokers)
    put_back(first, image)
    cluster.bucket.set_faults(down=the_bucket == "is down")
    for broker in first, *bystanders:
        broker.restart()
    wait_until(lambda: "broker 0: catalog: " in troubles_of(first), "it to start")
    assert "names no other voter" in weir("vouch", f"--admin={first.admin}", succeeds=False)
    offset = first_acknowledgement([first], topic.name, 0, b"on a fork", seconds=8)
    assert offset is None, f"it runs alone, and gives out offset {offset} again"
    assert not first.status()["caught_up"], "it serves old records"

    cluster.bucket.set_faults(down=False)
    for broker in others:
        broker.restart()
    wait_until_whole(first, *others)
    topic.check(dense=False)


def test_old_disks_with_their_marks_reuse_no_offset_while_the_catalog_has_no_leader(start_cluster, tmp_path):
    cluster = start_cluster(brokers=5, shards=5, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=5, record_size=50)
    topic.write(100)
    cluster.wait_sealed()
    cluster.wait_in_sync()
    voters = set(cluster.status()["catalog"]["replicas"])
    partitions = topic.admin().list_topics(topic.name, timeout=60).topics[topic.name].partitions
    partition = min(partitions.values(), key=lambda it: len(voters & set(it.replicas)))
    majority = [cluster.brokers[it] for it in sorted(partition.replicas, key=lambda it: it in voters)[:2]]
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.command.append(f"--set=data_dir={image_of(broker, tmp_path / f'image-{broker.id}')}")
        broker.restart()
    for _ in range(5):
        topic.write(200)
        cluster.wait_sealed()
    kill_at_once(*cluster.brokers)
    for broker in majority:
        broker.command.pop()
        broker.restart()
    time.sleep(10)  # The bucket has answered them by now.
    offset = first_acknowledgement(majority, topic.name, partition.id, b"another", seconds=6)
    assert offset is None or offset > max(topic.acknowledged[partition.id])
