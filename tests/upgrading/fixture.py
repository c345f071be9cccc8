"""A small cluster's bucket and data folders, as one version left them, with an account of them.

To make the newest version's:  scripts/test python tests/upgrading/fixture.py
"""

import json
import signal
import tarfile
import tempfile
from pathlib import Path

from confluent_kafka import TopicPartition

from cluster import ROOT, Cluster, wait_until, weir
from traffic import TextTopic, Topic

FIXTURES = sorted(ROOT.glob("fixtures/v*/cluster.tar.xz"))
SETTINGS = {"log.capacity": "16MiB", "seal.interval": "1h"}
TOPIC = {"name": "scans", "partitions": 4, "record_size": 40}
# The records must outlive the ninety days of the default.
FOR_EVER = {"retention.ms": "-1"}


def unpack(fixture, cluster):
    """Returns the account."""
    with tarfile.open(fixture) as archive:
        archive.extractall(cluster.dir)
    return json.loads((cluster.dir / "account.json").read_text())


def topic_of(cluster, account, which):
    topic = (TextTopic if account.get("is_text") else Topic)(cluster, **TOPIC, exists=True)
    for partition, pairs in account[which].items():
        topic.acknowledged[int(partition)] = dict(pairs)
    topic.serials = iter(range(account["next_serial"], 1 << 40))
    return topic


def write_history(cluster):
    """A little of everything that can be in a bucket: a fold, a move, a start and a deletion."""
    topic, doomed = TextTopic(cluster, **TOPIC, config=FOR_EVER), Topic(cluster, "doomed", 1, 40)
    doomed.write(10)
    with topic.writing(per_second=100):
        wait_until(lambda: cluster.bucket.files("*.index-*"), "a fold")
        for shard in (0, 1):
            weir("move", f"--dir={cluster.dir}", "--topic=scans", "--partition=1", f"--to={shard}")
    for codec in ("none", "gzip", "snappy", "lz4", "zstd"):
        topic.write(40, **{"compression.type": codec})
    admin = topic.admin()
    admin.delete_topics([doomed.name])[doomed.name].result()
    # Otherwise its records would count for a day after the fixture is made, and then no longer.
    weir("topic", "purge", doomed.name, f"--dir={cluster.dir}")
    next(iter(admin.delete_records([TopicPartition(topic.name, 0, 5)]).values())).result()
    topic.forget(lambda partition, offset: partition == 0 and offset < 5)
    topic.commit("auditors", 7)
    # A commit is sealed with its shard's next range, and any shard may have the group.
    topic.write(8)
    cluster.wait_sealed()
    return topic


def make(folder):
    def pairs():
        return {partition: list(at.items()) for partition, at in topic.acknowledged.items()}

    with Cluster(folder, shards=2, settings=SETTINGS) as cluster:
        cluster.start("--set=seal.interval=100ms", "--set=tuning.chore_interval=1s")
        topic = write_history(cluster)
        account = {"sealed": pairs(), "sealed_commit": 7, "commit": 9, "is_text": True}
        cluster.stop()

        # What follows is only in the logs. One broker stops cleanly, and then two crash.
        cluster.start()
        cluster.wait_in_sync()
        topic.write(200)
        topic.commit("auditors", 9)
        account |= {"all": pairs(), "next_serial": next(topic.serials)}
        version = cluster.status()["cluster_version"]
        # A leader that transfers leadership makes a cut, so the one that stops must lead no shard.
        leaders = {shard["leader"] for shard in cluster.status()["shards"]}
        next(it for it in cluster.brokers if it.id not in leaders).kill(signal.SIGTERM)
        cluster.bucket.kill()
        cluster.stop()
        (folder / "account.json").write_text(json.dumps(account))

    fixture = ROOT / f"fixtures/v{version}/cluster.tar.xz"
    fixture.parent.mkdir(exist_ok=True)
    with tarfile.open(fixture, "w:xz") as archive:
        for name in ("account.json", "bucket", "broker-0", "broker-1", "broker-2"):
            archive.add(folder / name, name)
    print(f"{fixture}: {fixture.stat().st_size} bytes")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(Path(folder))
