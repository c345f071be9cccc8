"""History that the previous release sealed is regrouped by topic, and every record stays as it was."""

import os
import random
from contextlib import closing

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from cluster import WEIR, Cluster, http, wait_until, weir
from kits import older_clusters
from kits.old_disks import kill_at_once
from kits.previous_release import PREVIOUS, needs_previous
from kits.restores import from_a_copy
from kits.topics import create

SETTINGS = {
    "log.capacity": "128MiB",
    "seal.size": "64KiB",
    "seal.interval": "1s",
    "tuning.chore_interval": "200ms",
    "producers.transactions": "true",
}
# The 64 largest may get objects of their own.
TOPICS = [f"van-{number}" for number in range(100)]

Records = dict[str, list[bytes]]


def write_until_folded(cluster: Cluster) -> tuple[Records, Records]:
    """Every third transaction is aborted. Returns what was committed, and all that was written."""
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap})
    for name in TOPICS:
        create(admin, NewTopic(name, 1, config={"retention.ms": "-1"}))
    committed: Records = {name: [] for name in TOPICS}
    written: Records = {name: [] for name in TOPICS}
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "scanner"})
    producer.init_transactions(120)
    while not cluster.bucket.files("*.index-1"):
        is_aborted = len(written[TOPICS[0]]) % 3 == 1
        producer.begin_transaction()
        for name in TOPICS:
            value = os.urandom(700)
            producer.produce(name, value)
            written[name].append(value)
            committed[name] += [] if is_aborted else [value]
        assert producer.flush(120) == 0
        (producer.abort_transaction if is_aborted else producer.commit_transaction)(120)
    return committed, written


def read(cluster: Cluster, topics: Records, isolation: str) -> Records:
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "auditors", "enable.auto.commit": False}
    strict = {"isolation.level": isolation, "enable.partition.eof": True, "check.crcs": True}
    found: Records = {name: [] for name in topics}
    unfinished = set(topics)
    with closing(Consumer(settings | strict)) as consumer:
        consumer.assign([TopicPartition(name, 0, OFFSET_BEGINNING) for name in topics])
        while unfinished:
            message = consumer.poll(120)
            assert message is not None, f"{len(unfinished)} topics do not end"
            if error := message.error():
                assert error.code() == KafkaError._PARTITION_EOF, error
                unfinished.discard(str(message.topic()))
            else:
                found[str(message.topic())].append(message.value() or b"")
    return found


def steps(cluster: Cluster) -> int:
    pages = [http(f"{broker.admin}/metrics") for broker in cluster.brokers]
    return sum(int(page.split("\nweir_regrouping_steps_total ")[1].split()[0]) for page in pages)


def is_in_the_bucket(cluster: Cluster, value: bytes) -> bool:
    try:
        return any(value in file.read_bytes() for file in cluster.bucket.files("*-*.*-*"))
    except FileNotFoundError:
        return True


@needs_previous
def test_the_previous_releases_transactions_are_regrouped_and_restored_from_a_copy_that_lacks_some_of_that(start_cluster):
    cluster = start_cluster(binary=PREVIOUS, shards=1, settings=SETTINGS)
    committed, written = write_until_folded(cluster)

    def check() -> None:
        assert read(cluster, committed, "read_committed") == committed
        assert read(cluster, written, "read_uncommitted") == written

    older_clusters.roll(cluster, WEIR)
    sealed = cluster.bucket.files()
    assert not cluster.bucket.files("*.topic-*")
    older_clusters.finish(cluster)
    wait_until(lambda: steps(cluster), "a step of regrouping")
    check()
    cluster.wait_sealed()
    # It is answered once it is archived, and so is all before it.
    weir("topic", "delete", TOPICS[0], f"--dir={cluster.dir}")
    del committed[TOPICS[0]], written[TOPICS[0]]

    kill_at_once(*cluster.brokers)
    cluster.bucket.kill()
    late = random.Random(1).sample(cluster.bucket.files("*.topic-*"), 16)
    for file in late:
        file.unlink()
    cluster.bucket.restart()
    for broker in cluster.brokers:
        broker.wipe()
    # Without --skip-missing, it refuses to give up any record.
    weir("restore", "--accept-data-loss", *from_a_copy(), f"--config={cluster.dir}/broker-0.toml")
    for broker in cluster.brokers:
        broker.command.append("--set=backup.window=0s")
        broker.restart()
    wait_until(lambda: cluster.status()["shards"], "the shards")
    cluster.wait_in_sync()
    check()

    weir("resume", "--exactly-once-apps-stopped", f"--dir={cluster.dir}")
    wait_until(lambda: steps(cluster), "the restored cluster to regroup those ranges again")
    wait_until(lambda: sum(not file.exists() for file in sealed) >= 32, "the shared objects to be deleted")
    check()

    purged = TOPICS[-1]
    first = written.pop(purged)[0]
    del committed[purged]
    assert is_in_the_bucket(cluster, first)
    for verb in "delete", "purge":
        weir("topic", verb, purged, f"--dir={cluster.dir}")
    wait_until(lambda: not is_in_the_bucket(cluster, first), "the purged topic's record to leave the bucket")
    check()
    cluster.verify()
