"""`weir bench` in the background, as a load that checks every answer, and a few questions."""

import contextlib
import json
import socket
import struct
import subprocess

from cluster import WEIR, http, wait_until, weir

TOPIC = "bench-t-0"
WORKLOAD = """
warmup = "0s"
duration = "{seconds}s"
topics = {{ count = 1, partitions = {partitions} }}
consumers.tail = {{ members = 2, commit_every = "1s" }}
[producers.hubs]
count = 6
records_per_s = 6000
record_bytes = 150
partitions_each = {partitions}
linger = "5ms"
"""


def operate(cluster, *arguments, succeeds=True):
    return weir(*arguments, f"--dir={cluster.dir}", succeeds=succeeds)


@contextlib.contextmanager
def checked_load(cluster, seconds, partitions=12):
    """Fails at its end if a record was lost, repeated or reordered, or an offset skipped."""
    workload = cluster.dir / "workload.toml"
    workload.write_text(WORKLOAD.format(seconds=seconds, partitions=partitions))
    command = [WEIR, "bench", workload, f"--bootstrap={cluster.bootstrap}", "--run-id=t"]
    with open(cluster.dir / "bench.log", "w") as log:
        bench = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        wait_until(lambda: any(s["unsealed_bytes"] for s in cluster.status()["shards"]), "the load")
        yield bench
        assert bench.wait() == 0, (cluster.dir / "bench.log").read_text()
    finally:
        bench.kill()
        bench.wait()


def verify(cluster):
    """Audits the bucket: every partition's history is dense, whichever shards sealed it."""
    cluster.wait_sealed()
    weir("verify", f"--config={cluster.dir / 'broker-0.toml'}")


def shards_of(cluster, broker=0):
    """The shard of each partition, by that broker's copy of the catalog."""
    return json.loads(http(f"{cluster.brokers[broker].admin}/v1/topics/{TOPIC}/shards"))


def leader_epoch(broker):
    """What a Metadata request (version 7) is told of the topic's first partition."""
    name = struct.pack(">h", len(TOPIC)) + TOPIC.encode()
    request = struct.pack(">hhihi", 3, 7, 1, -1, 1) + name + b"\0"
    host, port = broker.kafka.split(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        answer = stream.read(struct.unpack(">i", stream.read(4))[0])
    _internal, _count, _code, _index, _leader, epoch = struct.unpack_from(
        ">?ihiii", answer, answer.index(name) + len(name)
    )
    return epoch
