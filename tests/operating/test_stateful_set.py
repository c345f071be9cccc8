"""Plays Kubernetes's part for the Helm chart, with a process for each container."""

import json
import re
import shutil
import signal
import subprocess

import pytest

from cluster import WEIR, wait_until
from kubernetes_kit import NEEDS_KUBERNETES, render
from machines import Machine, Site, answer, write_script

if not shutil.which("helm"):
    pytest.skip(NEEDS_KUBERNETES, allow_module_level=True)

MANIFEST = {it["kind"]: it for it in render() if it["metadata"]["name"] == "weir"}
STATEFUL_SET = MANIFEST["StatefulSet"]["spec"]
POD = STATEFUL_SET["template"]["spec"]
(INIT,), (BROKER,) = POD["initContainers"], POD["containers"]
MAKE_SECRETS = """openssl rand -hex 32 > secret; openssl rand -hex 32 > admin-password
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=weir -keyout key.pem -out certificate.pem \
      -addext 'subjectAltName=DNS:*.weir.parcels.svc' 2>/dev/null"""


class Pod(Machine):
    def __init__(self, site, index, secrets):
        super().__init__(site, f"weir-{index}.weir.parcels.svc", f"weir-{index}.weir")
        self.index = index
        write_script(self.root / "usr/local/bin/weir", f'exec {WEIR} "$@"')
        mounts = {it["name"]: self.root / it["mountPath"][1:] for it in BROKER["volumeMounts"]}
        shutil.copytree(secrets, mounts["secrets"])
        mounts["config"].mkdir()
        for name, text in MANIFEST["ConfigMap"]["data"].items():
            (mounts["config"] / name).write_text(self.here(text))
        fields = {
            "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{index % 3}",
        }
        assert INIT["env"] == BROKER["env"] and INIT["volumeMounts"] == BROKER["volumeMounts"]
        for it in BROKER["env"]:
            value = it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
            self.variables[it["name"]] = re.sub(r"\$\((\w+)\)", lambda it: self.variables[it[1]], self.here(value))

    def start(self, container, **options):
        return subprocess.Popen(list(map(self.here, container["command"])), env=self.variables, **options)

    def create(self):
        """A new pod has a new address and an empty /dev/shm. Returns what its init container said."""
        self.reboot()
        self.take_new_address()
        init = self.start(INIT, stdout=subprocess.PIPE, text=True)
        said, _ = init.communicate(timeout=120)
        assert init.returncode == 0
        with open(self.root / "log", "ab") as log:
            self.broker = self.start(BROKER, stdout=log, stderr=log)
        (self.root / "pid").write_text(str(self.broker.pid))
        return said

    def delete(self):
        self.broker.terminate()
        assert self.broker.wait(120) == 0
        (self.root / "pid").unlink()

    def wait_ready(self):
        for probe in BROKER["startupProbe"]["httpGet"], BROKER["readinessProbe"]["httpGet"]:
            wait_until(lambda: answer(f"http://{self.address}:{probe['port']}{probe['path']}"), f"pod {self.index}")

    def status(self):
        return json.loads(self.run("weir status --json"))


def make_pods(site, count):
    secrets = site.folder / "secrets"
    secrets.mkdir()
    subprocess.run(["bash", "-ec", MAKE_SECRETS], cwd=secrets, check=True)
    return [Pod(site, index, secrets) for index in range(count)]


def test_pods_found_one_cluster_and_keep_it_through_a_rollout_and_the_loss_of_the_first_volume(tmp_path):
    assert STATEFUL_SET["podManagementPolicy"] == "Parallel"
    assert MANIFEST["Service"]["spec"]["publishNotReadyAddresses"]
    with Site(tmp_path) as site:
        pods = make_pods(site, STATEFUL_SET["replicas"])
        first, records = pods[0], []

        def write(at):
            new = [f"parcel-{len(records) + number}" for number in range(50)]
            at.run("weir produce scans --key-separator - --timeout 2m", input="\n".join(f"{it[7:]}-{it}" for it in new))
            records.extend(new)

        assert ["Founded" in pod.create() for pod in reversed(pods)] == [False] * 8 + [True]
        for pod in pods:
            pod.wait_ready()
        first.run("weir topic create scans --partitions 18")
        cluster = first.status()["cluster"]

        # With the bucket down, the disks alone have the records, and no stop leaves a proof.
        site.bucket.set_faults(down=True)
        for pod in reversed(pods):
            pod.delete()
            # Every shard must have its majority without this pod, as the last one's readiness promised.
            write(pods[(pod.index + 1) % len(pods)])
            pod.create()
            pod.wait_ready()
        site.bucket.set_faults()

        first.lose_disk()
        assert "none was founded" in first.create()
        first.wait_ready()
        write(first)

        for pod in pods:
            pod.kill()
        for pod in pods:
            pod.create()
        for pod in pods:
            pod.wait_ready()
        status = first.status()
        assert (status["cluster"], status["brokers"][4]["rack"]) == (cluster, "zone-1")
        assert sorted(first.run("weir consume scans --timeout 2m").split()) == sorted(records)
        assert "is ignored" not in first.log()


def test_a_founding_that_crashed_after_its_claim_is_finished_by_its_own_disk_alone(tmp_path):
    with Site(tmp_path) as site:
        (pod,) = make_pods(site, 1)
        disk = pod.root / "var/lib/weir"
        site.bucket.set_faults(latency_ms={"p50": 1000, "p99": 1000})
        init = pod.start(INIT, stdout=subprocess.PIPE, text=True)
        wait_until((disk / "log/founding.json").exists, "the claim to begin")
        # The disk as a crash would leave it. The claim then lands.
        init.send_signal(signal.SIGSTOP)
        crashed = shutil.copytree(disk, tmp_path / "crashed")
        init.send_signal(signal.SIGCONT)
        site.bucket.set_faults()
        founded, _ = init.communicate(timeout=120)

        pod.lose_disk()
        assert "none was founded" in pod.create()
        pod.lose_disk()
        crashed.rename(disk)
        assert pod.create() == founded
