"""The Helm chart, as Helm and Kubernetes take it. test_stateful_set.py runs its brokers."""

import json
import shutil
from collections import Counter

import pytest
import tomllib
import yaml

from cluster import ROOT, wait_until
from kubernetes_kit import CHART, NEEDS_KUBERNETES, REQUIRED, ControlPlane, output_of, render

pytestmark = pytest.mark.skipif(not shutil.which("helm") or not shutil.which("kube-apiserver"), reason=NEEDS_KUBERNETES)

ZONE = "topology.kubernetes.io/zone"


def test_kubernetes_admits_the_charts_pods_as_restricted_and_spreads_the_brokers_over_its_zones(tmp_path, ports):
    zones = "aaaaaabbbccc"
    with ControlPlane(tmp_path) as plane:
        plane.start(ports)
        plane.create("Namespace", "parcels", {"pod-security.kubernetes.io/enforce": "restricted"})
        for number, zone in enumerate(zones):
            name, room = f"machine-{number}", {"cpu": "16", "memory": "64Gi", "pods": "10"}
            plane.create("Node", name, {ZONE: zone, "kubernetes.io/hostname": name}, status={"allocatable": room, "capacity": room})
            volume = {"capacity": {"storage": "500Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/nowhere"}}
            plane.create("PersistentVolume", name, {}, spec=volume)
        output_of("helm", "install", "weir", CHART, plane.config, *REQUIRED)

        brokers = wait_until(lambda: len(pods := plane.placed_pods("weir")) == 9 and pods, "nine brokers", seconds=300, every=1)
        assert Counter(it["metadata"]["labels"][ZONE] for it in brokers) == dict.fromkeys("abc", 3)
        assert len({it["spec"]["nodeName"] for it in brokers}) == 9
        wait_until(lambda: len(plane.placed_pods("weir-front")) == len(zones), "a front on every node", every=1)

        def budget():
            return json.loads(plane.kubectl("get", "poddisruptionbudget", "weir", "--output=json"))["status"]

        wait_until(lambda: (budget()["expectedPods"], budget()["desiredHealthy"]) == (9, 8), "the budget", every=1)
        assert "violates PodSecurity" in plane.kubectl("run", "careless", "--image=any", succeeds=False)


def named(kind, name, *flags):
    return next(it for it in render(*flags) if (it["kind"], it["metadata"]["name"]) == (kind, name))


def test_a_changed_setting_restarts_the_brokers_and_an_added_broker_does_not():
    before, larger, changed = (named("StatefulSet", "weir", f"--set={it}")["spec"] for it in ("brokers=9", "brokers=12", "settings.memory=9GiB"))
    assert before["template"] == larger["template"] != changed["template"]


def test_settings_keep_their_types(tmp_path):
    settings = {"cold": {"threads": 4, "bandwidth": 400_000_000}, "auth": {"super_users": ['a "b" <c>']}, "logging": {"json": False}}
    (tmp_path / "values.yaml").write_text(yaml.safe_dump({"settings": settings}))
    found = tomllib.loads(named("ConfigMap", "weir", f"--values={tmp_path}/values.yaml")["data"]["broker.toml"])
    for table, given in settings.items():
        assert {key: repr(found[table][key]) for key in given} == {key: repr(value) for key, value in given.items()}
    assert "secret_file" in found["auth"]


def test_a_setting_under_its_documented_name_replaces_a_default(tmp_path):
    (tmp_path / "values.yaml").write_text(yaml.safe_dump({"settings": {"log.capacity": "100GB", "kafka.listen": "[::]:9092"}}))
    found = tomllib.loads(named("ConfigMap", "weir", f"--values={tmp_path}/values.yaml")["data"]["broker.toml"])
    assert (found["log"]["capacity"], found["kafka"]["listen"]) == ("100GB", "[::]:9092")


@pytest.mark.parametrize("name", ["bucket.secret_key", r"bucket\.secret_key"])
def test_the_buckets_key_is_only_in_a_secret(name):
    flag = f"--set=settings.{name}=hidden-key"
    assert [it["kind"] for it in render(flag) if "hidden-key" in json.dumps(it)] == ["Secret"]
    assert named("Secret", "weir-bucket-key", flag)["stringData"] == {"secret-key": "hidden-key"}
    pod = named("StatefulSet", "weir", flag)["spec"]["template"]["spec"]
    for container in pod["initContainers"] + pod["containers"]:
        (variable,) = (it for it in container["env"] if it["name"] == "WEIR_BUCKET_SECRET_KEY")
        assert variable["valueFrom"] == {"secretKeyRef": {"name": "weir-bucket-key", "key": "secret-key"}}


def test_haproxy_takes_the_fronts_configuration_and_it_has_the_port_that_each_broker_advertises(tmp_path):
    text = named("ConfigMap", "weir-front", "--set=brokers=12")["data"]["haproxy.cfg"]
    (tmp_path / "haproxy.cfg").write_text(text.replace("init-addr libc,", "init-addr ").replace("parse-resolv-conf", "nameserver it 127.0.0.1:53"))
    output_of("haproxy", "-c", "-f", tmp_path / "haproxy.cfg")
    assert "bind :9211\n    server broker-11 weir-11.weir.parcels.svc.cluster.local:9093" in text
    assert {it["port"] for it in named("Service", "weir-front", "--set=brokers=12")["spec"]["ports"]} == {9092, *range(9200, 9212)}
    (broker,) = named("StatefulSet", "weir")["spec"]["template"]["spec"]["containers"]
    assert "advertise=weir-front.parcels.svc:$((9200 + WEIR_ID))" in broker["command"][-1]


def test_the_alert_rules_are_installed_where_the_prometheus_operator_is():
    assert not {"PodMonitor", "PrometheusRule"} & {it["kind"] for it in render()}
    flags = "--api-versions=monitoring.coreos.com/v1", "--set=monitoring.loginSecretName=viewer"
    assert named("PrometheusRule", "weir", *flags)["spec"] == yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())
    assert named("PodMonitor", "weir", *flags)["spec"]["podMetricsEndpoints"][0]["scheme"] == "https"


@pytest.mark.parametrize(
    ("value", "cause"), [("image=", "image"), ("settings.bucket.name=", "bucket/name"), ("brokers=2", "three and more"), ("replicas=3", "replicas")]
)
def test_a_wrong_value_is_refused_by_its_name(value, cause):
    assert cause in output_of("helm", "template", "weir", CHART, *REQUIRED, f"--set={value}", succeeds=False)
