"""/metrics tells the truth, and the alert rules that rest on it fire when they should."""

import contextlib
import json
import re
import shutil
import ssl
import struct
import subprocess
import time
import urllib.error
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewTopic

import raw_groups
import raw_kafka
from cluster import ROOT, basic_login, http, wait_until, weir
from security.secured import Secured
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


def test_the_alert_rules_and_the_guide_name_only_metrics_that_exist(shared_cluster):
    exported = set(re.findall(r"\bweir_\w+", scrape(shared_cluster.brokers[0])))
    for file in [ALERTS, ROOT / "docs/monitoring.md"]:
        assert set(re.findall(r"\bweir_\w+[a-z]\b", file.read_text())) <= exported


def test_every_alert_names_a_runbook_that_exists():
    runbooks = (ROOT / "docs/operations.md").read_text() + (ROOT / "docs/disasters.md").read_text()
    headings = re.findall(r"^#+ (.*)", runbooks, re.MULTILINE)
    assert set(re.findall(r"runbook: (.*)", ALERTS.read_text())) <= set(headings)


def test_an_acknowledgement_is_timed_from_its_arrival_in_the_socket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(1)
    request = raw_kafka.produce_frame(topic.name, 0, raw_kafka.batch(raw_kafka.record(b"a scan")))
    with raw_kafka.connect(broker.kafka) as link, link.makefile("rb") as answers:
        link.sendall(request)
        assert raw_kafka.produce_error(topic.name, raw_kafka.receive(answers)) == 0
        before = totals(cluster)
        broker.pause()
        link.sendall(request)
        time.sleep(1)
        broker.resume()
        assert raw_kafka.produce_error(topic.name, raw_kafka.receive(answers)) == 0
    wait_for(cluster, "weir_ack_seconds_count", lambda count: count == 3)
    assert totals(cluster)["weir_ack_seconds_sum"] - before["weir_ack_seconds_sum"] >= 1


def test_what_is_produced_sealed_and_read_is_counted(start_cluster):
    cluster = start_cluster(settings={"seal.interval": "1s"})
    topic = Topic(cluster, partitions=6)
    topic.write(600, **{"batch.num.messages": 1})
    # A batch that is sent again is acknowledged again.
    wait_for(cluster, "weir_ack_seconds_count", lambda batches: 600 <= batches < 700)
    now = totals(cluster)
    assert 600_000 < now["weir_produced_bytes_total"] < 800_000
    for stage in ["intake", "commit"]:
        assert now[f"weir_ack_{stage}_seconds_count"] == now["weir_ack_seconds_count"]
    assert 0 < now["weir_ack_commit_seconds_sum"] < now["weir_ack_seconds_sum"]
    assert now["weir_log_write_seconds_sum"] > 0

    cluster.wait_sealed()
    wait_for(cluster, 'weir_bucket_bytes_total{operation="put"}', lambda size: size > 600_000)
    # New leaders have nothing in memory, so this is read from the bucket.
    cluster.stop()
    cluster.start()
    topic.check()
    wait_for(cluster, 'weir_fetched_bytes_total{source="cold"}', lambda size: size > 600_000)
    now = totals(cluster)
    assert now["weir_cold_gets_total"] > 0 and now['weir_fetch_seconds_count{source="cold"}'] > 0
    assert 600_000 < now['weir_topic_sealed_bytes{topic="scans"}'] < 800_000


def test_a_slow_bucket_shows_in_its_latency(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"seal.interval": "1s"})
    cluster.bucket.set_faults(latency_ms={"p50": 300, "p99": 300})
    Topic(cluster).write(100)
    cluster.wait_sealed()
    now = totals(cluster)
    quick, every = (now[f'weir_bucket_request_seconds_bucket{{operation="put",le="{it}"}}'] for it in ["0.25", "+Inf"])
    assert every - quick >= 2


def test_produced_and_fetched_bytes_are_counted_alike_for_each_topic(start_cluster):
    cluster = start_cluster(brokers=1)
    (broker,), batch = cluster.brokers, raw_kafka.batch(raw_kafka.record(b"scan") + raw_kafka.record(b"scan", 1), 2)
    for name, batches in [("scans", 3), ("positions", 5)]:
        topic = Topic(cluster, name, partitions=1)
        for _ in range(batches):
            wait_until(lambda: raw_kafka.produce(broker, name, 0, batch) == 0, "an acknowledgement")
        with topic.consumer() as consumer:
            consumer.assign([TopicPartition(name, 0, 0)])
            assert len(consumer.consume(2 * batches, 60)) == 2 * batches
        for metric in ["produced_bytes", "fetched_bytes"]:
            wait_for(cluster, f'weir_topic_{metric}_total{{topic="{name}"}}', lambda it: it == batches * len(batch))
    now = totals(cluster)
    assert now["weir_produced_bytes_total"] == now['weir_fetched_bytes_total{source="tail"}'] == 8 * len(batch)
    assert now["weir_produced_records_total"] == 16
    assert now['weir_requests_total{api="Produce"}'] == now['weir_request_seconds_count{api="Produce"}'] >= 8
    assert now['weir_fetch_seconds_count{source="tail"}'] == 2

    admin = topic.admin()
    admin.delete_topics(["scans"])["scans"].result()
    wait_until(lambda: '"scans"' not in scrape(broker), "the deleted topic's series to go")
    assert totals(cluster)["weir_produced_bytes_total"] == 8 * len(batch)


def test_no_client_can_add_series_without_end(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (broker,), batch = cluster.brokers, raw_kafka.batch(raw_kafka.record(b"scan"))
    names, admin = [f"t-{number}" for number in range(1100)], Topic(cluster).admin()
    for some in range(0, len(names), 100):
        for created in admin.create_topics([NewTopic(name, 1) for name in names[some : some + 100]]).values():
            created.result()

    def produce(name):
        wait_until(lambda: raw_kafka.produce(broker, name, 0, batch) == 0, "an acknowledgement")
        raw_kafka.produce(broker, f"no-{name}", 0, batch)

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(produce, names))
    wait_for(cluster, "weir_produced_records_total", lambda records: records == 1100)
    now = totals(cluster)
    by_topic = [count for series, count in now.items() if series.startswith("weir_topic_produced_records")]
    assert sorted(by_topic) == [1] * 1000 + [100]
    assert now['weir_partition_errors_total{api="Produce",error="UnknownTopicOrPartition"}'] >= 1100
    assert "no-t" not in scrape(broker)


def test_connections_failed_logins_denials_and_the_certificate_are_counted(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        (broker,), topic, van = cluster.start().brokers, cluster.create_topic(), cluster.add_user()
        wait_for(cluster, 'weir_connections{state="serving"}', lambda open: open == 0)
        with cluster.logged_in(broker.kafka, van) as link, cluster.tls(broker.kafka):
            wait_for(cluster, 'weir_connections{state="serving"}', lambda open: open == 1)
            wait_for(cluster, 'weir_connections{state="logging_in"}', lambda open: open == 1)
            # A list of all topics leaves out what the van may not see, which denies it nothing.
            raw_groups.ask(link, raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", -1)))
            raw_groups.ask(link, raw_kafka.produce_frame(topic, 0, raw_kafka.batch(raw_kafka.record(b"scan"))))
        wait_for(cluster, 'weir_requests_total{api="Produce"}', lambda requests: requests == 1)
        assert totals(cluster)['weir_denials_total{resource="topic"}'] == 1
        wait_for(cluster, 'weir_connections{state="serving"}', lambda open: open == 0)

        wrong = 'weir_failed_logins_total{reason="wrong_password"}'
        with pytest.raises(urllib.error.HTTPError):
            http(broker.admin, headers=basic_login(van["user"], "a guess"))
        wait_for(cluster, wrong, lambda logins: logins == 1)
        assert not cluster.admits(van | {"password": "a guess"})
        wait_for(cluster, wrong, lambda logins: logins > 1)
        with raw_kafka.connect(broker.kafka) as plain:
            plain.sendall(raw_kafka.frame(raw_kafka.METADATA, 1, bytes(4)))
            wait_for(cluster, 'weir_failed_logins_total{reason="tls"}', lambda logins: logins == 1)

        said = subprocess.check_output(["openssl", "x509", "-enddate", "-noout", "-in", cluster.certificate], text=True)
        expiry = ssl.cert_time_to_seconds(said.strip().removeprefix("notAfter="))
        assert totals(cluster)['weir_certificate_expiry_timestamp_seconds{section="tls"}'] == expiry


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
    wait_until(lambda: sum("weir_group_lag{" in scrape(it) for it in cluster.brokers) > 1, "groups at several brokers")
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


DASHBOARD = json.loads((ROOT / "deploy/dashboard.json").read_text())
# What Grafana puts in their place.
VARIABLES = {"$__rate_interval": "2m", "$instance": ".*", "$topic": ".*"}


@contextlib.contextmanager
def prometheus(cluster, directory, port):
    """With the configuration in deploy/, but for its targets and its pace, and with the login that it describes."""
    targets = "".join(f"          - {broker.admin.removeprefix('http://')}\n" for broker in cluster.brokers)
    config = re.sub(r"( +- weir-\d.*\n)+", targets, (ROOT / "deploy/prometheus.yml").read_text())
    config = config.replace("15s", "1s").replace("alerts.yml", str(ROOT / "deploy/alerts.yml"))
    config = re.sub(r"# (scheme|tls_config|basic_auth):", r"\1:", config).replace("viewer", "admin")
    config = config.replace("/etc/prometheus/weir-ca.pem", str(cluster.certificate))
    config = config.replace("/etc/prometheus/weir-password", str(cluster.secrets / "admin-password"))
    (directory / "prometheus.yml").write_text(config)
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=samples"]
    with open(directory / "prometheus.log", "w") as log:
        server = subprocess.Popen([*command, f"--web.listen-address=127.0.0.1:{port}"], cwd=directory, stderr=log)

    def ask(path, **query):
        return json.loads(http(f"http://127.0.0.1:{port}/api/v1/{path}?{urlencode(query)}"))["data"]

    def is_ready():
        with contextlib.suppress(OSError):
            return ask("query", query="up")["result"]

    try:
        wait_until(is_ready, "Prometheus to scrape")
        yield ask
    finally:
        server.kill()
        server.wait()


def test_every_query_of_the_dashboard_finds_numbers(tmp_path, ports):
    """Every query of the Grafana dashboard, in a real Prometheus that scrapes a real cluster."""
    queries = {it["expr"] for panel in DASHBOARD["panels"] for it in panel.get("targets", [])}
    for name, value in VARIABLES.items():
        queries = {query.replace(name, value) for query in queries}
    assert len(queries) > 40

    with Secured(tmp_path, **{"seal.interval": "2s"}) as cluster, prometheus(cluster.start(), tmp_path, next(ports)) as ask:
        topic = Topic(cluster)
        topic.commit("billing", 0)

        def has_numbers(query):
            return any(series["value"][1] != "NaN" for series in ask("query", query=query)["result"])

        def all_have_numbers():
            # Some panels are empty until something has gone wrong.
            for request in [raw_kafka.produce_frame("nowhere", 0, b""), b"\xff" * 8]:
                with cluster.logged_in(cluster.brokers[0].kafka, admin) as link, contextlib.suppress(OSError):
                    link.sendall(request)
                    link.recv(1)
            consumer.consume(10_000, 0.2)
            queries.difference_update([query for query in queries if has_numbers(query)])
            return not queries

        admin = cluster.login("admin", cluster.admin_password)
        with topic.writing(per_second=200), topic.consumer(**{"auto.offset.reset": "earliest"}) as consumer:
            consumer.subscribe([topic.name])
            try:
                wait_until(all_have_numbers, "every query to find numbers", 60)
            finally:
                print("without numbers:", *queries, sep="\n")

        for variable in DASHBOARD["templating"]["list"][1:]:
            metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable["query"]).groups()
            assert ask(f"label/{label}/values", **{"match[]": metric})
        rules = [rule for group in ask("rules")["groups"] for rule in group["rules"]]
        assert rules and not [rule for rule in rules if rule["health"] == "err"]
