"""The traffic on which `scripts/guide record` profiles the brokers.

usage: scripts/test python tests/training.py FOLDER

Each broker of $WEIR_BIN leaves its counts there, as PID.broker. The rates are low, because counting is slow.
"""

import contextlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster import ROOT, WEIR, Cluster, wait_until
from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient, NewTopic

CODECS = ["none", "lz4", "zstd", "snappy", "gzip"]
LOADS = [
    "peak --scale 0.2 --duration 8s",
    "peak --scale 0.1 --set data=events",
    "peak --scale 0.1 --set producers.hubs.partitions_each=4000",
    "peak --scale 0.05 --set data=events --set producers.*.compression=lz4 --set consumers.*.fetch_sessions=false",
    "bulk --scale 0.3",
    "lone --duration 2s",
]
SECURE_LOADS_IN_RACKS = [
    "peak --scale 0.1 --set data=events --set consumers.*.client_rack=true",
    "replay --scale 0.03 --warmup 8s --set data=events",
]


@contextlib.contextmanager
def counting_cluster(counts: Path, brokers: int, *flags: str) -> Iterator[Cluster]:
    settings = {"log.capacity": "512MiB", "seal.interval": "2s", "tuning.chore_interval": "1s"}
    with tempfile.TemporaryDirectory() as folder, Cluster(folder, brokers, brokers, settings) as cluster:
        yield cluster.start(*flags)
        # Only a process that ends by itself writes its counts.
        pids = [broker.pid for broker in cluster.brokers]
        cluster.dev.terminate()
        cluster.dev.wait()
        cluster.brokers, cluster.bucket = [], None
        for pid in pids:
            (counts / str(pid)).rename(counts / f"{pid}.broker")


def bench(cluster: Cluster, load: str, *flags: str) -> None:
    print(load, flush=True)
    times = [f"{flag}={value}" for flag, value in (("--warmup", "1s"), ("--duration", "4s")) if flag not in load]
    command = [WEIR, "bench", *load.split(), *times, f"--cluster={cluster.dir}", "--delete-topics", *flags]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr


def copy_in_transactions(bootstrap: str, codec: str) -> None:
    """Writes a topic, and copies it to the compacted one as a stream processor would."""
    common = {"bootstrap.servers": bootstrap, "log_level": 0}
    source = Producer({**common, "compression.type": codec})
    copier = Producer({**common, "compression.type": codec, "transactional.id": codec})
    protocol = ["classic", "consumer"][CODECS.index(codec) % 2]
    consumer = Consumer({**common, "group.id": codec, "group.protocol": protocol, "auto.offset.reset": "earliest"})
    consumer.subscribe([codec])
    copier.init_transactions(60)
    end = time.monotonic() + 8
    while time.monotonic() < end:
        for _ in range(random.choice([3, 30, 600])):
            scan = {"parcel": random.randrange(20_000), "at": time.time(), "hub": random.randrange(300)}
            source.produce(codec, json.dumps(scan), str(scan["parcel"]), headers={"trace": random.randbytes(8)})
        source.flush(60)
        if records := consumer.consume(1000, 0.005):
            copier.begin_transaction()
            for record in records:
                copier.produce("table", record.value(), record.key())
            positions = consumer.position(consumer.assignment())
            copier.send_offsets_to_transaction(positions, consumer.consumer_group_metadata(), 60)
            copier.commit_transaction(60)
    consumer.close()


def run_stock_clients(cluster: Cluster) -> None:
    print("groups, transactions and compaction", flush=True)
    compacted = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"}
    topics = [NewTopic("table", 6, config=compacted), *(NewTopic(codec, 12) for codec in CODECS)]
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    for creation in admin.create_topics(topics).values():
        creation.result(60)
    with ProcessPoolExecutor(len(CODECS), max_tasks_per_child=1) as pool:
        list(pool.map(copy_in_transactions, [cluster.bootstrap] * len(CODECS), CODECS))

    def has_compacted() -> bool:
        pages = (urllib.request.urlopen(f"{broker.admin}/metrics").read().decode() for broker in cluster.brokers)
        return any(re.search(r"(?m)^weir_compaction_rounds_total\S* [1-9]", page) for page in pages)

    wait_until(has_compacted, "a round of compaction")


def train(counts: Path) -> None:
    os.environ["LLVM_PROFILE_FILE"] = str(counts / "%p")
    with counting_cluster(counts, 6) as cluster:
        for load in LOADS:
            bench(cluster, load)
    with counting_cluster(counts, 3) as cluster:
        run_stock_clients(cluster)
    with tempfile.TemporaryDirectory() as secrets:
        flags = subprocess.check_output([ROOT / "scripts/secrets", secrets], text=True).splitlines()
        with counting_cluster(counts, 3, "--racks=3", *flags) as cluster:
            for load in SECURE_LOADS_IN_RACKS:
                bench(cluster, load, f"--tls-ca={secrets}/certificate.pem", f"--password-file={secrets}/admin-password")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    train(Path(sys.argv[1]).resolve())
