"""A broker that comes back with an old, empty or damaged disk catches up before it counts (P9)."""

import os
import shutil
import time

import pytest

import raw_kafka
from cluster import pause_all, wait_until, weir
from traffic import Topic, value_of

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


def segment_with_records(broker, topic):
    value = next(iter(topic.acknowledged[0].values()))
    wanted = value_of(value, topic.record_size)[:100]
    return next(
        (file, at)
        for file in broker.data_dir.iterdir()
        if (at := file.read_bytes().find(wanted)) >= 0
    )


def flip_bit(file, at):
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 4]), at)


def flip_a_bit_in_every_file(broker, _topic):
    for file in broker.data_dir.iterdir():
        flip_bit(file, 9)


def blank_both_identity_files(broker, _topic):
    for file in broker.data_dir.glob("identity*"):
        file.write_bytes(bytes(file.stat().st_size))


def roll_back(broker, image):
    broker.wipe()
    shutil.copytree(image, broker.data_dir)


HARMS = {
    "wiped": lambda broker, topic: broker.wipe(),
    "a bit flipped in a record": lambda broker, topic: flip_bit(
        *segment_with_records(broker, topic)
    ),
    "a bit flipped in every file": flip_a_bit_in_every_file,
    "both identity files blank": blank_both_identity_files,
    "a file truncated": lambda broker, topic: os.truncate(*segment_with_records(broker, topic)),
    "a file missing": lambda broker, topic: segment_with_records(broker, topic)[0].unlink(),
}


def check_that_it_alone_holds_everything(cluster, broker, topic):
    """Makes `broker` the only one that can lead: one peer is gone, and the other knows less."""
    cluster.wait_in_sync()
    behind, gone = (other for other in cluster.brokers if other is not broker)
    behind.kill()
    topic.write(100)
    gone.kill()
    behind.restart()
    assert cluster.leader() is broker
    topic.check()


def assert_waits(cluster, probed):
    wait_until(cluster.statuses, "the brokers to start")
    until = time.monotonic() + 3
    while time.monotonic() < until:
        for broker in [broker for broker in cluster.brokers if broker.pid]:
            assert raw_kafka.probe(broker, probed) in raw_kafka.RETRIABLE | {None}
        # A broker with an empty disk knows of no shard, but another does.
        assert {shard["leader"] for seen in cluster.statuses() for shard in seen["shards"]} == {
            None
        }


@pytest.mark.parametrize("rebooted", [False, True], ids=["crashed", "rebooted"])
@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_disk_is_repaired_from_its_peers(start_cluster, harm, rebooted):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(8000)
    with topic.writing(per_second=200):
        victim = cluster.leader()
        victim.kill()
        HARMS[harm](victim, topic)
        if rebooted:
            cluster.lose_marks(victim)
        topic.wait_for_progress()
        victim.restart()
        cluster.wait_in_sync()
    check_that_it_alone_holds_everything(cluster, victim, topic)


def test_a_bit_that_flips_under_a_running_broker_is_never_served(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(4000)
    cluster.wait_in_sync()
    leader = cluster.leader()
    victim, behind = (broker for broker in cluster.brokers if broker is not leader)
    behind.kill()
    topic.write(100)
    flip_bit(*segment_with_records(victim, topic))
    # Only the victim can win this election, and it must then read its disk.
    leader.kill()
    behind.restart()
    time.sleep(2)
    leader.restart()
    topic.check()
    cluster.wait_in_sync()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()


def test_every_disk_can_be_replaced_in_turn_under_load(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=12)
    topic.write(30_000)
    topic.commit("readers", 70)
    with topic.writing():
        for broker in cluster.brokers:
            broker.kill()
            broker.wipe()
            broker.restart()
            cluster.wait_in_sync()
            topic.wait_for_progress()
    topic.check()
    assert topic.committed("readers") == 70


def test_a_cluster_that_lost_power_starts_by_itself(start_cluster):
    cluster = start_cluster(settings=LOGS_ALONE)
    topic = Topic(cluster, partitions=12)
    with topic.writing():
        for _ in range(3):
            pause_all(cluster.brokers)
            for broker in cluster.brokers:
                broker.kill()
            cluster.lose_marks(*cluster.brokers)
            for broker in cluster.brokers:
                broker.restart()
            topic.wait_for_progress()
    topic.check()


@pytest.mark.parametrize("rebooted", [False, True], ids=["crashed", "rebooted"])
@pytest.mark.parametrize("disk", ["rolled back", "wiped"])
def test_a_forgetful_disk_and_a_stale_peer_elect_nobody(start_cluster, tmp_path, disk, rebooted):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    a, b, c = cluster.brokers
    b.kill()
    image = shutil.copytree(b.data_dir, tmp_path / "yesterday")
    b.restart()
    cluster.wait_in_sync()

    # A and B commit while C is away. Then A goes, and B forgets.
    c.kill()
    topic.write(1000)
    a.kill()
    b.kill()
    roll_back(b, image) if disk == "rolled back" else b.wipe()
    if rebooted:
        cluster.lose_marks(b)
    b.restart()
    c.restart()
    cluster.wait_for_trouble("broker 1: .*waits for broker 0")
    assert_waits(cluster, probed)

    a.restart()
    topic.write(1000)
    topic.check()


def test_a_rebooted_broker_waits_for_a_missing_one_until_it_is_vouched_for(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    _, rebooted, missing = cluster.brokers
    missing.kill()
    topic.write(1000)
    rebooted.kill()
    cluster.lose_marks(rebooted)
    rebooted.restart()
    cluster.wait_for_trouble("broker 1: shard 0.* waits for broker 2; .*vouch")
    assert_waits(cluster, probed)

    weir("vouch", "--broker=1", f"--dir={cluster.dir}")
    topic.write(1000)
    topic.check()


def test_a_broker_that_merely_crashed_does_not_wait_for_a_missing_one(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    _, crashed, missing = cluster.brokers
    missing.kill()
    topic.write(1000)
    crashed.kill()
    crashed.restart()
    topic.write(1000)
    topic.check()
