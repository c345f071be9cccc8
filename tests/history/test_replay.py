"""Replay takes only the memory that it is given, and shares it."""

import json
import re
import subprocess

import pytest

from cluster import WEIR, http
from traffic import MB

WARMUP_S = 20
REST_S = 6
REPLAY_S = 12
WANTED_MB_PER_S = 80

# The producers stop first. On a busy machine their backlog comes and goes by more than is measured here.
WORKLOAD = f"""
warmup = "{WARMUP_S}s"
duration = "{REST_S + REPLAY_S}s"
only_reads = true

[topics]
count = 40
partitions = 2

[producers.hubs]
count = 8
records_per_s = 16_000
record_bytes = 1000
linger = "5ms"

[consumers.replay]
groups = 200
topics_each = 1
replay = {{ pace = 1.0, seek_within = {0.4 * WARMUP_S / (WARMUP_S + REST_S)}, after = "{REST_S}s" }}
"""


def start_behind_a_slow_bucket(start_cluster, memory):
    settings = {"log.capacity": "256MiB", "seal.size": "8MiB", "seal.interval": "2s"}
    cluster = start_cluster(brokers=1, settings=settings | {"cold.memory": memory})
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 100})
    return cluster


def assert_shared(report, allowed):
    assert report["bucket"]["get_bytes"] > 2 * allowed, "too little came from the bucket to tell"
    # The groups are alike, so a starved one falls far below the mean, however slow the machine.
    mean_pace = report["replay"]["mb_per_s"] * (REST_S + REPLAY_S) / REPLAY_S / WANTED_MB_PER_S
    assert report["replay"]["slowest_pace"] > mean_pace / 4


# 128 MB is the least that has room for all that the allocator keeps. With 32 the groups must queue.
@pytest.mark.parametrize(("memory", "allowed"), [(32 * MB, 67 * MB), (128 * MB, 128 * MB)])
def test_200_groups_replay_within_cold_memory_and_none_is_starved(start_cluster, tmp_path, memory, allowed):
    cluster = start_behind_a_slow_bucket(start_cluster, memory)
    (tmp_path / "replay.toml").write_text(WORKLOAD)
    bench = [WEIR, "bench", tmp_path / "replay.toml", f"--cluster={cluster.dir}", "--json"]
    (broker,) = cluster.brokers
    with subprocess.Popen(bench, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        next(line for line in load.stderr if line.split()[0] == f"{WARMUP_S + 1}s")
        cluster.wait_sealed()
        # A new process has nothing left over from the producers that the replay could use unseen.
        broker.kill()
        broker.restart()
        cluster.wait_in_sync()
        before_the_replay = broker.peak_memory()
        report, complaint = load.communicate(timeout=300)
    assert load.returncode == 0, complaint
    report, grown = json.loads(report), broker.peak_memory() - before_the_replay

    assert grown < allowed
    assert_shared(report, allowed)


def test_200_groups_replay_beside_the_producers_and_none_is_starved(start_cluster, tmp_path):
    cluster = start_behind_a_slow_bucket(start_cluster, 32 * MB)
    workload = WORKLOAD.replace("only_reads = true", "")
    (tmp_path / "replay.toml").write_text(workload)
    bench = [WEIR, "bench", tmp_path / "replay.toml", f"--cluster={cluster.dir}", "--json"]
    held = []
    with subprocess.Popen(bench, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        for _ in load.stderr:
            metrics = http(f"{cluster.brokers[0].admin}/metrics")
            held.append(float(re.search("^weir_cold_memory_bytes (.*)$", metrics, re.MULTILINE)[1]))
        report = json.load(load.stdout)
    assert load.returncode == 0
    assert 0 < max(held) <= 32 * MB
    assert_shared(report, 67 * MB)
