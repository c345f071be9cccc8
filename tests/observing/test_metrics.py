"""/metrics tells the truth, and the alert rules that rest on it fire when they should."""

import re
import shutil
import subprocess
from collections import Counter
from pathlib import Path

from cluster import ROOT, http, wait_until, weir
from traffic import Topic

ALERTS = ROOT / "deploy/alerts.yml"


def promtool(*arguments, text=None):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def scrape(broker):
    return http(f"{broker.admin}/metrics")


def totals(cluster):
    """Each series, summed over the brokers that are up."""
    sums = Counter()
    for broker in filter(lambda broker: broker.pid, cluster.brokers):
        for series, value in re.findall(r"^(weir_.*) (\S+)$", scrape(broker), re.MULTILINE):
            sums[series] += float(value)
    return sums


def wait_for(cluster, series, holds):
    wait_until(lambda: series in (now := totals(cluster)) and holds(now[series]), series)


def test_the_alert_rules_fire_when_they_should_and_only_then():
    promtool("check", "rules", ALERTS)
    promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))


def test_the_alert_rules_name_only_metrics_that_exist(shared_cluster):
    exported = set(re.findall(r"\bweir_\w+", scrape(shared_cluster.brokers[0])))
    assert set(re.findall(r"\bweir_\w+", ALERTS.read_text())) <= exported


def test_what_is_produced_sealed_and_read_is_counted(start_cluster):
    cluster = start_cluster(settings={"seal.interval": "1s"})
    topic = Topic(cluster, partitions=6)
    topic.write(600, **{"batch.num.messages": 1})
    # A batch that is sent again is acknowledged again.
    wait_for(cluster, "weir_ack_seconds_count", lambda batches: 600 <= batches < 700)
    now = totals(cluster)
    assert 600_000 < now["weir_produced_bytes_total"] < 800_000
    stages = now["weir_ack_intake_seconds_sum"] + now["weir_ack_commit_seconds_sum"]
    assert stages > 0 and abs(now["weir_ack_seconds_sum"] - stages) < 1e-6
    assert now["weir_log_write_seconds_sum"] > 0

    cluster.wait_sealed()
    wait_for(cluster, 'weir_bucket_bytes_total{operation="put"}', lambda size: size > 600_000)
    # New leaders have nothing in memory, so this is read from the bucket.
    cluster.stop()
    cluster.start()
    topic.check()
    wait_for(cluster, 'weir_fetched_bytes_total{source="cold"}', lambda size: size > 600_000)
    assert totals(cluster)["weir_cold_gets_total"] > 0


def test_lag_is_exact_wherever_a_group_and_its_partition_are_led(start_cluster):
    cluster = start_cluster(settings={"seal.interval": "1h"})
    topic = Topic(cluster, partitions=1)
    topic.write(500)
    # Enough groups that some are on another broker than the partition.
    for number in range(8):
        topic.commit(f"group-{number}", 10 * number)
    topic.commit('a"b\\c\nweir_ready 7', 499)
    for number in range(8):
        lag = 500 - 10 * number
        wait_for(cluster, f'weir_group_lag{{group="group-{number}"}}', lambda it: it == lag)
    wait_for(cluster, r'weir_group_lag{group="a\"b\\c\nweir_ready 7"}', lambda it: it == 1)

    topic.check()
    wait_for(cluster, 'weir_fetched_bytes_total{source="tail"}', lambda size: size > 500_000)
    assert sum("weir_group_lag{" in scrape(broker) for broker in cluster.brokers) > 1
    for broker in cluster.brokers:
        promtool("check", "metrics", text=scrape(broker))


def test_the_hole_after_a_restore_is_no_lag(start_cluster):
    cluster = start_cluster(brokers=1, settings={"seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    topic.commit("billing", 4)
    topic.write(10)
    cluster.wait_sealed()
    (broker,) = cluster.brokers
    cluster.stop()
    shutil.rmtree(broker.data_dir)
    cluster.start("--restore")
    weir("resume", f"--dir={cluster.dir}")
    topic.write(5)
    wait_for(cluster, 'weir_group_lag{group="billing"}', lambda lag: lag == 21)


def test_a_log_that_fills_shows_why_and_how_soon(start_cluster):
    cluster = start_cluster(shards=1, settings={"log.capacity": "16MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    cluster.bucket.set_faults(down=True)
    topic.write(1000)
    wait_for(cluster, 'weir_shard_unsealed_age_seconds{shard="0"}', lambda age: age > 2)
    wait_for(cluster, 'weir_bucket_errors_total{work="sealing"}', lambda errors: errors > 0)
    # A tenth of the log filled in that time, and about eight tenths are left.
    now = totals(cluster)
    age, left = (now[f'weir_shard_{it}_seconds{{shard="0"}}'] for it in ["unsealed_age", "until_full"])
    assert 5 < left / age < 12

    producer = topic.producer()
    topic.send(producer, 12_000)
    wait_for(cluster, 'weir_refusals_total{reason="log_full"}', lambda refused: refused > 0)
    wait_for(cluster, 'weir_shard_fullness_ratio{shard="0"}', lambda share: share > 0.7)
    cluster.bucket.set_faults()
    topic.settle(producer)
    wait_for(cluster, 'weir_shard_unsealed_bytes{shard="0"}', lambda size: size == 0)


def test_a_dead_leader_shows_as_an_election_and_a_missing_replica(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.brokers[cluster.status()["shards"][0]["leader"]].kill()
    wait_for(cluster, "weir_elections_total", lambda elections: elections >= 1)
    wait_for(cluster, 'weir_shard_replicas_behind{shard="0"}', lambda behind: behind == 1)
    wait_for(cluster, "weir_brokers_down", lambda down: down == 2)  # Each survivor counts it.
