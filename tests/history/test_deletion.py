"""What may go from the bucket really goes, and nothing else does."""

import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import wait_until, weir
from traffic import MB, Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "200ms"}


def stored(cluster):
    return cluster.bucket.stats()["bytes"]


def write_in_ranges(cluster, ranges, *topics):
    """One MB of each topic in each range."""
    for _ in range(ranges):
        for topic in topics:
            topic.write(1000)
        cluster.wait_sealed()


def alter(topic, name, value):
    entry = ConfigEntry(name, str(value), incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic.name, incremental_configs=[entry])
    admin = topic.admin()
    admin.incremental_alter_configs([resource])[resource].result()


def test_expired_records_leave_the_bucket_though_a_topic_beside_them_is_kept(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    kept = Topic(cluster, "kept", partitions=1)
    brief = Topic(cluster, "brief", partitions=1, config={"retention.ms": "2000"})
    with kept.writing(per_second=100):
        brief.write(10_000)
    cluster.wait_sealed()
    assert cluster.bucket.stats()["put_bytes"] > 10 * MB

    wait_until(lambda: brief.bounds(0) == (10_000, 10_000), "the log start to reach the end")
    wait_until(lambda: stored(cluster) < kept.count() * 1100 + MB // 2, "the bucket to shrink")
    kept.check()
    assert cluster.verify()["records"] == kept.count()


def test_retention_by_size_keeps_the_newest_records_and_no_more(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1)
    write_in_ranges(cluster, 8, topic)
    assert topic.bounds(0) == (0, 8000) and stored(cluster) > 8 * MB

    alter(topic, "retention.bytes", 2_500_000)
    wait_until(lambda: stored(cluster) < 4 * MB, "the bucket to shrink")
    start = wait_until(lambda: topic.bounds(0)[0], "the log start to move")
    assert 2450 <= 8000 - start <= 3500
    topic.forget(lambda _, offset: offset < start)
    topic.check()


def test_retention_moves_the_start_of_an_idle_partition_exactly_within_an_extent(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.interval": "2s"})
    topic = Topic(cluster, partitions=1, config={"retention.ms": "-1"})
    producer, hour = topic.producer(**{"batch.num.messages": 10, "linger.ms": 1000}), 3_600_000
    now = int(time.time() * 1000)
    # The nth record is 100 - n hours old. All are in one extent, in batches of ten.
    for n in range(100):
        producer.produce(topic.name, bytes(1000), partition=0, timestamp=now - (100 - n) * hour)
    topic.settle(producer)

    # Most likely they are not even sealed yet.
    alter(topic, "retention.ms", 76 * hour + hour // 2)
    assert wait_until(lambda: topic.bounds(0)[0], "the log start to move") == 20, "the batch of the first young record, 24"
    assert len(cluster.bucket.files()) == 1

    # Three batches are too little, so four are kept.
    alter(topic, "retention.bytes", 35_000)
    wait_until(lambda: topic.bounds(0)[0] > 20, "the log start to move again")
    assert topic.bounds(0) == (60, 100)


def test_deleting_records_moves_the_log_start_exactly_and_for_good(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1)
    write_in_ranges(cluster, 6, topic)
    admin = topic.admin()
    (deleted,) = admin.delete_records([TopicPartition(topic.name, 0, 4321)]).values()
    assert deleted.result().low_watermark == 4321
    assert topic.bounds(0) == (4321, 6000)
    wait_until(lambda: stored(cluster) < 2.5 * MB, "the bucket to shrink")

    cluster.stop()
    cluster.start()
    assert topic.bounds(0) == (4321, 6000)
    topic.forget(lambda _, offset: offset < 4321)
    topic.check()


def test_a_deleted_topic_leaves_the_bucket_and_starts_empty_when_recreated(start_cluster):
    cluster = start_cluster(settings=QUICK)
    doomed = Topic(cluster, partitions=6)
    write_in_ranges(cluster, 5, doomed)
    admin = doomed.admin()
    admin.delete_topics([doomed.name])[doomed.name].result()
    weir("topic", "purge", doomed.name, f"--dir={cluster.dir}")
    wait_until(lambda: not cluster.bucket.files(), "every object of records to go")

    recreated = Topic(cluster, partitions=6)
    write_in_ranges(cluster, 1, recreated)
    recreated.check()
    assert recreated.bounds(0)[0] == 0 and cluster.verify()["records"] == 1000


def test_a_deleted_topic_leaves_the_bucket_though_its_neighbours_are_kept_for_ever(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    for_ever = {"retention.ms": "-1"}
    kept, doomed, shortened = (Topic(cluster, name, partitions=8, config=for_ever) for name in ["kept", "doomed", "short"])
    with kept.writing(), doomed.writing(), shortened.writing():
        wait_until(lambda: stored(cluster) > 10 * MB, "many ranges that have all three")
    cluster.wait_sealed()

    admin = doomed.admin()
    admin.delete_topics([doomed.name])[doomed.name].result()
    weir("topic", "purge", doomed.name, f"--dir={cluster.dir}")
    alter(shortened, "retention.ms", 1)
    wait_until(lambda: stored(cluster) < kept.count() * 1100 + MB // 2, "the bucket to shrink")
    kept.check()
    assert cluster.verify()["records"] == kept.count()


def test_history_survives_the_folding_of_its_index_and_can_still_be_deleted(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.size": "64KiB"})
    topic = Topic(cluster)
    with topic.writing(per_second=5000):
        wait_until(lambda: len(cluster.bucket.files("*.index-1")) >= 2, "two folds")
    cluster.wait_sealed()
    topic.check()
    admin = topic.admin()
    admin.delete_topics([topic.name])[topic.name].result()
    weir("topic", "purge", topic.name, f"--dir={cluster.dir}")
    wait_until(lambda: not cluster.bucket.files(), "every object of records to go")
    assert cluster.verify()["records"] == 0


def test_orphans_are_removed_even_when_their_put_lands_late(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster)
    write_in_ranges(cluster, 1, topic)
    sealed = set(cluster.bucket.files())

    # The leader dies with its upload failed but on its way, and its successor seals the range.
    leader = cluster.leader()
    cluster.bucket.set_faults(late_put_rate=1.0)
    topic.write(1000)
    (orphan, *_) = wait_until(lambda: set(cluster.bucket.files()) - sealed, "a PUT to land late")
    leader.kill()
    body = orphan.read_bytes()
    cluster.bucket.set_faults()
    leader.restart()
    cluster.wait_in_sync()
    write_in_ranges(cluster, 1, topic)
    wait_until(lambda: not orphan.exists(), "the orphan to go")

    # However long after that the same PUT lands again, it goes again.
    cluster.bucket.kill()
    orphan.parent.mkdir(parents=True, exist_ok=True)
    orphan.write_bytes(body)
    assert cluster.verify()["orphans"] >= 1
    cluster.bucket.restart()
    wait_until(lambda: cluster.verify()["orphans"] == 0, "every orphan to go")
    assert not orphan.exists()
    topic.check()
    assert cluster.verify()["records"] == 3000
