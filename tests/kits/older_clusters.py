"""Carries out "From an older version" in docs/upgrades.md, with the releases that it names."""

import json
import signal
import subprocess
from pathlib import Path

from cluster import Cluster, wait_until, weir
from kits.previous_release import PREVIOUS, VERSION_4

# The archive has a snapshot after this many changes at the latest, and every log long before.
MOST_TURNS = 4500

NEWEST = 8


def roll(cluster: Cluster, binary: str | None) -> None:
    assert binary, "scripts/test builds that release"
    cluster.binary = binary
    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.command[0] = binary
        broker.restart()
        cluster.wait_in_sync()


def finish(cluster: Cluster, version: int = NEWEST) -> None:
    cluster.wait_for_all(lambda seen: all(it["knows_version"] == version for it in seen["brokers"]), "the registrations")
    weir("upgrade", "finish", f"--dir={cluster.dir}", executable=cluster.binary)
    cluster.wait_for_all(lambda seen: seen["cluster_version"] == version, f"version {version}")


def change_nothing(cluster: Cluster, binary: str | None) -> None:
    """One turn of the documented loop."""
    command = [str(binary), "topic", "alter", "scans", "--unset", "0" * 4000, f"--dir={cluster.dir}"]

    def is_done() -> bool:
        ran = subprocess.run(command, capture_output=True, text=True)
        # The command of b988c235 gives up if a broker hangs up, as one that has stalled does.
        assert ran.returncode == 0 or "the broker hung up" in ran.stderr, ran.stderr
        return ran.returncode == 0

    wait_until(is_done, "a change of nothing")


def snapshot_the_catalogs_logs(cluster: Cluster, binary: str | None = PREVIOUS) -> None:
    """A log of 16 MiB has a snapshot of the catalog after 420 KB at most."""
    for _ in range(110):
        change_nothing(cluster, binary)


def snapshots_in_the_archive(cluster: Cluster) -> set[Path]:
    return {it for it in cluster.bucket.files("*") if "snapshots" in it.parts}


def snapshot_the_archive(cluster: Cluster, binary: str | None = PREVIOUS) -> None:
    before = snapshots_in_the_archive(cluster)
    for _ in range(MOST_TURNS):
        change_nothing(cluster, binary)
        if snapshots_in_the_archive(cluster) - before:
            return
    wait_until(lambda: snapshots_in_the_archive(cluster) - before, "a snapshot in the bucket")


def seal_every_shard(cluster: Cluster) -> None:
    """A new topic has a partition on each shard, if it has as many."""
    shards, where = len(cluster.status()["shards"]), f"--dir={cluster.dir}"
    weir("topic", "create", "weir-upgrade", f"--partitions={shards}", where, executable=PREVIOUS)
    for partition in range(shards):
        weir("produce", "weir-upgrade", f"--partition={partition}", where, input="seal\n", executable=PREVIOUS)

    def count() -> int:
        command = [str(PREVIOUS), "verify", "--json", "--topic=weir-upgrade", where]
        return int(json.loads(subprocess.run(command, capture_output=True, text=True).stdout or "{}").get("records", 0))

    wait_until(lambda: count() == shards, "every shard to seal")
    cluster.wait_sealed()
    for step in "delete", "purge":
        weir("topic", step, "weir-upgrade", where, executable=PREVIOUS)


def go_through_version_4(cluster: Cluster) -> None:
    """For one that runs b988c235."""
    finish(cluster, 4)
    snapshot_the_catalogs_logs(cluster, VERSION_4)
    snapshot_the_archive(cluster, VERSION_4)
    roll(cluster, PREVIOUS)


def go_through_the_previous_release(cluster: Cluster) -> None:
    """Afterwards it runs that release, and this build can take over."""
    if cluster.binary == VERSION_4:
        go_through_version_4(cluster)
    finish(cluster, 6)
    seal_every_shard(cluster)
    snapshot_the_catalogs_logs(cluster)
    snapshot_the_archive(cluster)
