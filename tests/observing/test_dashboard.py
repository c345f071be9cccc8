"""Every query of the Grafana dashboard, in a real Prometheus that scrapes a real cluster."""

import contextlib
import json
import re
import subprocess
from urllib.parse import urlencode

import raw_kafka
from cluster import ROOT, http, wait_until
from security.secured import Secured
from traffic import Topic

DASHBOARD = json.loads((ROOT / "deploy/dashboard.json").read_text())
# What Grafana puts in their place.
VARIABLES = {"$__rate_interval": "2m", "$instance": ".*", "$topic": ".*"}


@contextlib.contextmanager
def prometheus(cluster, directory, port):
    """With the configuration in deploy/, but for its targets and its pace."""
    targets = "".join(f"          - {broker.admin.removeprefix('http://')}\n" for broker in cluster.brokers)
    config = re.sub(r"( +- weir-\d.*\n)+", targets, (ROOT / "deploy/prometheus.yml").read_text())
    config = config.replace("15s", "1s").replace("alerts.yml", str(ROOT / "deploy/alerts.yml"))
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
