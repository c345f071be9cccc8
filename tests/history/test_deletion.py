"""What may go from the bucket really goes, and nothing else does."""

import contextlib
import math
import os
import time

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from cluster import SLOWEST_BUCKET, http, wait_until, weir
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


def test_a_consumer_misses_nothing_though_erasure_replaces_the_objects_that_it_is_about_to_read(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"backup.window": "0s"})
    topic = Topic(cluster)
    for _ in range(30):
        topic.write(400)
        cluster.wait_sealed()
    expected = [(offset, topic.value_of(serial, topic.record_size)) for offset, serial in sorted(topic.acknowledged[0].items())]
    read = []

    def read_until(count):
        while len(read) < count:
            message = consumer.poll(120)
            assert message is not None and not message.error(), message and message.error()
            read.append((message.offset(), message.value()))

    def bytes_of_records():
        with contextlib.suppress(FileNotFoundError):
            return sum(file.stat().st_size for file in cluster.bucket.files())
        return math.inf

    quarter = bytes_of_records() / 4
    with topic.consumer(**{"queued.min.messages": 1, "max.partition.fetch.bytes": 1000}) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        for trimmed in 1, 2, 3:
            read_until(trimmed * 200)
            weir("topic", "trim", topic.name, f"--partition={trimmed}", "--before=end", f"--bootstrap={cluster.bootstrap}")
            wait_until(lambda left=4 - trimmed: bytes_of_records() < (left + 0.2) * quarter, "the trimmed records to leave the bucket", 240)
        read_until(len(expected))
    assert read == expected
    assert cluster.verify()["records"] == len(expected)


def test_small_topics_get_objects_of_their_own_under_a_consumer_and_one_is_then_purged_without_a_copy(start_cluster):
    # Ranges are cut by size, and so quickly that their topics share objects.
    settings = QUICK | {"backup.window": "0s", "seal.size": "64KiB", "seal.interval": "1h"}
    cluster = start_cluster(shards=1, settings=settings)
    topics = [Topic(cluster, f"van-{number}", partitions=1) for number in range(36)]
    kept, purged = topics[:2]
    producer = kept.producer()

    def steps():
        pages = [http(f"{broker.admin}/metrics") for broker in cluster.brokers]
        return sum(int(page.split("\nweir_regrouping_steps_total ")[1].split()[0]) for page in pages)

    with kept.consumer(**{"queued.min.messages": 1, "max.partition.fetch.bytes": 1000}) as consumer:
        consumer.assign([TopicPartition(kept.name, 0, 0)])
        for _ in range(100):
            for topic in topics:
                topic.send(producer, 2)
            assert producer.flush(120) == 0
        read = [consumer.poll(120)]
        shared = cluster.bucket.files()[0]
        wait_until(lambda: steps() and not shared.exists(), "the first shared object to be replaced")
        read += [consumer.poll(120) for _ in range(199)]
    for topic in topics:
        topic.settle(producer)
    assert [it.value() for it in read] == [kept.value_of(serial, kept.record_size) for serial in range(200)]

    before = set(cluster.bucket.files("*.topic-*"))
    assert len(before) >= len(topics)
    for verb in "delete", "purge":
        weir("topic", verb, purged.name, f"--dir={cluster.dir}")
    wait_until(lambda: before - set(cluster.bucket.files("*.topic-*")), "the purged topic's object to go")
    assert not cluster.bucket.files("*.topic-*.g*")
    topics[-1].check()
    cluster.verify()


def test_a_trimmed_record_leaves_the_bucket_though_the_next_one_is_kept(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"backup.window": "0s"})
    topic, trimmed = Topic(cluster, partitions=1), os.urandom(1000)
    producer = topic.producer(**{"linger.ms": 1000})
    for value in trimmed, os.urandom(1000):
        producer.produce(topic.name, value)
    assert producer.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"] == 2, "the seal")
    weir("topic", "trim", topic.name, "--before=1", f"--bootstrap={cluster.bootstrap}")

    def is_erased():
        with contextlib.suppress(FileNotFoundError):
            return not any(trimmed in file.read_bytes() for file in cluster.bucket.files())

    wait_until(is_erased, "the record to leave the bucket", 20)


@pytest.mark.parametrize("codec", ["none", "gzip", "snappy", "lz4", "zstd"])
def test_a_batch_that_is_trimmed_in_the_bucket_keeps_its_other_records_as_they_were(start_cluster, codec):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"backup.window": "0s"})
    topic, now = Topic(cluster, partitions=1), int(time.time() * 1000)
    sent = [(n, b"key %d" % n, b"value %d " % n * 20, [("n", b"%d" % n)], now - n * 7 % 10) for n in range(30)]
    producer = topic.producer(**{"linger.ms": 1000, "batch.num.messages": 10, "compression.type": codec})
    for _, key, value, headers, timestamp in sent:
        producer.produce(topic.name, value, key, headers=headers, timestamp=timestamp)
    assert producer.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"] == 30, "the seal")
    weir("topic", "trim", topic.name, "--before=13", f"--bootstrap={cluster.bootstrap}")
    wait_until(lambda: cluster.verify()["records"] == 17, "the extent to be trimmed")
    # So that nothing comes from memory.
    cluster.brokers[0].kill()
    cluster.brokers[0].restart()
    with topic.consumer(**{"check.crcs": True}) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 13)])
        read = [consumer.poll(120) for _ in sent[13:]]
    assert [(it.offset(), it.key(), it.value(), it.headers(), it.timestamp()[1]) for it in read] == sent[13:]


def test_a_sealed_record_leaves_the_disks_of_an_idle_cluster(start_cluster):
    cluster = start_cluster(settings=QUICK | {"log.overwrite_within": "10s"})
    topic, secret = Topic(cluster, partitions=1), os.urandom(100)

    def files_with_it():
        files = [file for broker in cluster.brokers for file in broker.data_dir.rglob("segment-*")]
        return [file for file in files if secret in file.read_bytes()]

    cluster.bucket.pause()
    producer = topic.producer()
    producer.produce(topic.name, secret)
    assert producer.flush(120) == 0
    wait_until(lambda: len(files_with_it()) >= 3, "every replica to have the record")
    cluster.bucket.resume()
    wait_until(lambda: not files_with_it(), "the record to leave the disks")
    with topic.consumer() as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        assert consumer.poll(120).value() == secret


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
    assert recreated.bounds(0)[0] == max(map(len, doomed.acknowledged.values())) and cluster.verify()["records"] == 1000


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


BRIEF_S = 12


def keep_for_ever(topic, broker):
    entry = ConfigEntry("retention.ms", "-1", incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic.name, incremental_configs=[entry])
    admin = AdminClient(topic.client_settings(**{"bootstrap.servers": broker.kafka}))
    admin.incremental_alter_configs([resource], request_timeout=5)[resource].result()


def test_a_catalog_leader_that_wakes_does_not_apply_a_retention_that_was_lengthened(start_cluster):
    """Retention "may be late, never early" (P1), however long a process pauses."""
    cluster = start_cluster(shards=1, settings=QUICK)
    # Whether the woken leader acts before it learns that it is deposed is a race, so try a few times.
    for attempt in range(4):
        cluster.wait_in_sync()
        topic = Topic(cluster, f"scans-{attempt}", config={"retention.ms": str(BRIEF_S * 1000)})
        written_at = time.monotonic()
        topic.write(1000)
        cluster.wait_sealed()
        time.sleep(0.5)

        old = cluster.brokers[cluster.status()["catalog"]["leader"]]
        other = cluster.brokers[(old.id + 1) % 3]
        old.pause()
        wait_until(lambda: other.status()["catalog"]["leader"] not in (None, old.id), "a leader")
        wait_until(lambda: not other.status()["brokers"][old.id]["up"], "it to count as down")
        keep_for_ever(topic, other)
        if time.monotonic() - written_at > BRIEF_S - 1:
            old.resume()
            pytest.skip("too slow: the records were due before the change was acknowledged")

        time.sleep(written_at + BRIEF_S + 3 - time.monotonic())
        assert [topic.bounds(it)[0] for it in topic.partitions] == [0] * 4, "the new leader is right"
        old.resume()
        time.sleep(3)

        starts = [topic.bounds(it)[0] for it in topic.partitions]
        assert starts == [0] * 4, f"attempt {attempt}: records went under retention.ms=-1"
        topic.check()


HALF_SECOND_RANGES = {"log.capacity": "128MiB", "seal.interval": "500ms", "tuning.chore_interval": "200ms"}


@pytest.mark.parametrize("larger", [8, 100], ids=["among ten topics", "among a hundred topics"])
def test_records_leave_the_bucket_by_their_own_retention(start_cluster, larger):
    """docs/history.md: "Where records must be erased by a date, rely on `retention.ms` as it was set
    when they were written".
    """
    erase_beside_a_neighbour(start_cluster, "-1", larger=larger)


def erase_beside_a_neighbour(start_cluster, neighbour_keeps, larger=8):
    cluster = start_cluster(brokers=1, shards=1, settings=HALF_SECOND_RANGES)
    names = [*(f"large-{number}" for number in range(larger)), "neighbour", "private"]
    *large, neighbour, private = (Topic(cluster, it, 1, config={"retention.ms": "8000"}) for it in names)
    producer = private.producer()
    for topic in [*large, neighbour, private]:
        producer.list_topics(topic.name)
    for topic in large:
        topic.send(producer, 10)
    neighbour.send(producer, 1)
    producer.produce(private.name, b"ERASE-ME", partition=0)
    private.settle(producer)
    cluster.wait_sealed()
    holders = lambda: [it.name for it in cluster.bucket.files() if b"ERASE-ME" in it.read_bytes()]
    assert holders()

    entry = ConfigEntry("retention.ms", neighbour_keeps, incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", neighbour.name, incremental_configs=[entry])
    admin = neighbour.admin()
    admin.incremental_alter_configs([resource])[resource].result()

    wait_until(lambda: private.bounds(0) == (1, 1), "the record to expire")
    time.sleep(10)
    assert not holders(), "this topic's retention was never changed"


def test_many_deletions_of_topics_on_one_connection_succeed_over_a_slow_bucket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB"})
    admin, names = AdminClient({"bootstrap.servers": cluster.bootstrap}), [f"scans-{number}" for number in range(60)]
    for creation in admin.create_topics([NewTopic(name, 1) for name in names]).values():
        creation.result()
    cluster.bucket.set_faults(**SLOWEST_BUCKET)
    deletions = [admin.delete_topics([name])[name] for name in names]
    failures = [failure for it in deletions if (failure := it.exception(120))]
    cluster.bucket.set_faults()
    assert not failures, f"{len(failures)} deletions failed, the last with {failures[-1]}"
