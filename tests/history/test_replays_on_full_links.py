"""Replays that fill the brokers' links leave room for producers, and for consumers at the tail."""

import json
import os
import statistics
import subprocess

import pytest

from cluster import ROOT, WEIR, wait_until

CALM_S, REPLAYS_S = 8, 20
# The replays ask for 400 MB/s of links that carry 24.
LOAD = f"""
warmup = "{CALM_S}s"
duration = "{REPLAYS_S}s"
topics = {{ count = 1, partitions = 12 }}
producers.vans = {{ count = 2, records_per_s = 400, record_bytes = 5000, partitions_each = 12 }}
consumers.tail = {{ groups = 1 }}
consumers.replay = {{ groups = 200, topics_each = 1, replay = {{ pace = 1.0, seek_within = 0.2 }} }}
"""


@pytest.mark.weir_only
def test_200_replays_that_fill_the_links_stall_no_producer_and_no_consumer_at_the_tail(tmp_path):
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0 or subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("links of limited speed need root")
    (tmp_path / "load.toml").write_text(LOAD)
    settings = ["--set", "log.capacity=4GB", "--set", "seal.interval=1h", "--set", f"log.mark_dir={tmp_path}"]
    with subprocess.Popen([*unshare, ROOT / "scripts/machines", WEIR, "8", tmp_path, "3", "3", *settings]) as machines:
        try:
            wait_until((tmp_path / "cluster.json").exists, "the cluster")
            inside = ["nsenter", f"--net=/proc/{machines.pid}/ns/net"]
            bench = [WEIR, "bench", tmp_path / "load.toml", "--json", "--bootstrap", "10.0.0.10:9092"]
            report = json.loads(subprocess.run([*inside, *bench], check=True, stdout=subprocess.PIPE).stdout)
        finally:
            machines.kill()
    seconds = report["seconds"][CALM_S : CALM_S + REPLAYS_S]

    def usual_p99_ms(of):
        return statistics.median(it[of]["p99"] if it[of] else float("inf") for it in seconds)

    replayed = statistics.median(it["replayed_bytes"] for it in seconds)
    assert report["check"]["result"] == "passed"
    assert usual_p99_ms("ack_ms") < 1000 and usual_p99_ms("end_to_end_ms") < 2000
    assert replayed > 6_000_000, "a third of what the links have to spare"
