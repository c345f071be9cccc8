"""What scripts/release makes is installed away from the checkout, and carries the main job."""

import json
import os
import subprocess

import pytest

from cluster import ROOT, WEIR
from kubernetes_kit import output_of

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make namespaces")

# With a shell's own commands alone, since the image has no others. `weir dev` ends with its namespace.
MAIN_JOB = """
    weir dev --dir "$DATA/dev" --set log.capacity=128MiB --set seal.interval=1s >"$DATA/dev.log" 2>&1 &
    until [ -f "$DATA/dev/cluster.json" ]; do kill -0 $! || exit; weir --version >/dev/null; done
    weir bench peak --bootstrap 127.0.0.1:9092 --scale 0.001 --set producers.hubs.count=4 --set topics.count=2 \
        --set consumers.tail.members=2 --warmup 0 --duration 2 --json >"$DATA/report.json"
"""


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    folder = tmp_path_factory.mktemp("release")
    subprocess.run([ROOT / "scripts/release", folder], env=os.environ | {"WEIR_BIN": str(WEIR)}, check=True, timeout=600)
    subprocess.run(["sha256sum", "--check", "--quiet", "SHA256SUMS"], cwd=folder, check=True)
    return folder


def on_a_machine_of_its_own(script, tmp_path):
    """The script has its own processes, mounts and network, and must leave a report of the main job."""
    (tmp_path / "data").mkdir()
    (tmp_path / "data").chmod(0o777)
    (tmp_path / "data/job").write_text(f"set -e; cd /; DATA=/var/lib/weir\n{MAIN_JOB}")
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    output_of(*unshare, "bash", "-ec", f"cd {tmp_path}; ip link set lo up\n{script}")
    report = json.loads((tmp_path / "data/report.json").read_text())
    assert report["acked_mb_per_s"] > 0 and report["check"]["result"] == "passed"


def mounting_the_rest(root):
    return f"""mkdir -p {root}/{{proc,dev,var/lib/weir}}; mount -t proc proc {root}/proc; mount --rbind /dev {root}/dev
        mount -t tmpfs tmpfs {root}/dev/shm; mount --bind data {root}/var/lib/weir"""


def test_the_debian_package_installs_carries_the_main_job_and_leaves_the_log_when_it_is_purged(release, tmp_path):
    (package,) = release.glob("*.deb")
    script = f"""
        mkdir layers root; mount -t tmpfs tmpfs layers; mkdir layers/{{upper,work}}
        mount -t overlay overlay -o lowerdir=/,upperdir=layers/upper,workdir=layers/work root
        {mounting_the_rest("root")}
        cp {package} root/weir.deb
        chroot root dpkg --install /weir.deb
        chroot root dpkg --install /weir.deb
        grep -x 'ExecStart=/usr/bin/weir broker .*' root/lib/systemd/system/weir.service
        PATH=/usr/bin:/usr/sbin:/bin chroot --userspec=weir:weir root sh /var/lib/weir/job
        chroot root dpkg --purge weir
        test ! -e root/usr/bin/weir
    """
    on_a_machine_of_its_own(script, tmp_path)
    assert (tmp_path / "data/dev/broker-0").is_dir()


def test_the_images_files_alone_carry_the_main_job(release, tmp_path):
    (image,), version = release.glob("*.oci.tar"), output_of(WEIR, "--version").split()[1]
    script = f"""
        mkdir image; tar -xf {image} -C image; umoci unpack --image image:{version} bundle
        {mounting_the_rest("bundle/rootfs")}
        env -i PATH=/usr/local/bin:/bin "$(command -v chroot)" --userspec=65534:65534 bundle/rootfs sh /var/lib/weir/job
    """
    on_a_machine_of_its_own(script, tmp_path)
    process = json.loads((tmp_path / "bundle/config.json").read_text())["process"]
    assert (process["args"], process["user"]["uid"]) == (["weir", "broker", "--config", "/etc/weir/broker.toml"], 65534)
    assert (tmp_path / "bundle/rootfs/etc/ssl/certs/ca-certificates.crt").read_text().count("BEGIN CERTIFICATE") > 100


def test_the_tarball_has_the_binary_and_the_chart_has_its_version(release, tmp_path):
    (tarball,), (chart,), said = release.glob("*.tar.gz"), release.glob("*.tgz"), output_of(WEIR, "--version")
    output_of("tar", "-xf", tarball, "-C", tmp_path, "--strip-components=1")
    assert output_of(tmp_path / "weir", "--version") == said
    assert f"\nversion: {said.split()[1]}\n" in output_of("tar", "-xOf", chart, "weir/Chart.yaml")
    assert output_of("tar", "-xOf", chart, "weir/alerts.yml") == (ROOT / "deploy/alerts.yml").read_text()
