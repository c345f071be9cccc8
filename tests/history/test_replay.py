"""Replay takes only the memory that it is given, and shares it."""

import json

import pytest

from cluster import weir
from traffic import MB

WARMUP_S = 20
WANTED_MB_PER_S = 80

WORKLOAD = f"""
warmup = "{WARMUP_S}s"
duration = "12s"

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
replay = {{ pace = 1.0, seek_within = 0.4 }}
"""


# 128 MB is the least that has room for all that the allocator keeps. With 32 the groups must queue.
@pytest.mark.parametrize(("memory", "allowed"), [(32 * MB, 67 * MB), (128 * MB, 128 * MB)])
def test_200_groups_replay_within_cold_memory_and_none_is_starved(
    start_cluster, tmp_path, memory, allowed
):
    settings = {"log.capacity": "256MiB", "seal.size": "8MiB", "seal.interval": "2s"}
    cluster = start_cluster(brokers=1, settings=settings | {"cold.memory": memory})
    cluster.bucket.set_faults(latency_ms={"p50": 20, "p99": 100})
    (tmp_path / "replay.toml").write_text(WORKLOAD)
    bench = ["bench", tmp_path / "replay.toml", f"--cluster={cluster.dir}", "--json"]
    report = json.loads(weir(*bench, f"--save={tmp_path}/outcome.json"))
    seconds = json.loads((tmp_path / "outcome.json").read_text())["seconds"]
    before_the_replay = max(second["broker_rss_bytes"] for second in seconds[:WARMUP_S])
    grown = cluster.brokers[0].peak_memory() - before_the_replay

    assert report["bucket"]["get_bytes"] > 2 * allowed, "too little came from the bucket to tell"
    assert grown < allowed
    # The groups are alike, so a starved one falls far below the mean, however slow the machine.
    mean_pace = report["replay"]["mb_per_s"] / WANTED_MB_PER_S
    assert report["replay"]["slowest_pace"] > mean_pace / 4
