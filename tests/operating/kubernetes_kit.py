"""The Helm chart, and a real control plane of Kubernetes whose nodes run nothing."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import yaml

from cluster import ROOT, wait_until

CHART = ROOT / "deploy/chart"
NEEDS_KUBERNETES = "it needs helm, kubectl, etcd and Kubernetes' servers, which scripts/test fetches if there is a micromamba"
REQUIRED = ["--namespace=parcels", "--set=image=registry.example.internal/weir:1", "--set=settings.bucket.name=example-weir"]
CONTROLLERS = "statefulset,daemonset,disruption,persistentvolume-binder,serviceaccount"


def output_of(*command: object, stdin: str = "", succeeds: bool = True) -> str:
    ran = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True, timeout=300)
    assert (ran.returncode == 0) == succeeds, f"{command}\n{ran.stdout}{ran.stderr}"
    return ran.stdout if succeeds else ran.stderr


def render(*flags: str) -> list[Any]:
    return list(filter(None, yaml.safe_load_all(output_of("helm", "template", "weir", CHART, *REQUIRED, *flags))))


class ControlPlane(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self.config = folder, f"--kubeconfig={folder}/kubeconfig"

    def start(self, ports: Iterator[int]) -> None:
        folder, port = self.folder, next(ports)
        store, peers = (f"http://127.0.0.1:{next(ports)}" for _ in range(2))
        output_of("openssl", "genrsa", "-out", folder / "key.pem", 2048)
        (folder / "tokens").write_text("token,admin,admin,system:masters\n")
        config = {
            "clusters": [{"name": "it", "cluster": {"server": f"https://127.0.0.1:{port}", "insecure-skip-tls-verify": True}}],
            "users": [{"name": "it", "user": {"token": "token"}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it", "namespace": "parcels"}}],
            "current-context": "it",
        }
        (folder / "kubeconfig").write_text(json.dumps(config))
        urls = f"--listen-client-urls={store}", f"--advertise-client-urls={store}", f"--listen-peer-urls={peers}"
        self.serve("etcd", f"--data-dir={folder}/etcd", *urls)
        self.serve(
            "kube-apiserver", f"--etcd-servers={store}", "--bind-address=127.0.0.1", f"--secure-port={port}", f"--cert-dir={folder}",
            "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", f"--token-auth-file={folder}/tokens",
            f"--service-account-key-file={folder}/key.pem", f"--service-account-signing-key-file={folder}/key.pem",
            "--service-account-issuer=https://localhost", "--disable-admission-plugins=TaintNodesByCondition",
            # It copies a node's zone to its pods, as it does by default from 1.35 on.
            "--feature-gates=PodTopologyLabelsAdmission=true",
        )
        is_ready = ["kubectl", self.config, f"--cache-dir={folder}/cache", "get", "--raw=/readyz"]
        wait_until(lambda: subprocess.run(is_ready, capture_output=True).returncode == 0, "the API server", seconds=300, every=1)
        alone = [self.config, "--leader-elect=false", "--secure-port=0"]
        self.serve("kube-controller-manager", *alone, f"--controllers={CONTROLLERS}", "--pvclaimbinder-sync-period=1s")
        self.serve("kube-scheduler", *alone)

    def serve(self, *command: str) -> None:
        with open(self.folder / f"{command[0]}.log", "wb") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)

    def kubectl(self, *arguments: str, stdin: str = "", succeeds: bool = True) -> str:
        return output_of("kubectl", self.config, f"--cache-dir={self.folder}/cache", *arguments, stdin=stdin, succeeds=succeeds)

    def create(self, kind: str, name: str, labels: dict[str, str], **fields: object) -> None:
        described = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}, **fields}
        self.kubectl("create", "--filename=-", stdin=json.dumps(described))

    def placed_pods(self, app: str) -> list[Any]:
        pods = json.loads(self.kubectl("get", "pods", f"--selector=app={app}", "--output=json"))["items"]
        return [it for it in pods if "nodeName" in it["spec"]]
