"""The runbook revives shards straight after the catalog, whose survivor may just then be handing on its lead (I4)."""

import contextlib
import subprocess

from cluster import WEIR, pause_all, wait_until
from kits.old_disks import LOGS_ALONE, troubles_of
from survivors import replace_disks, revival_command, revive


def test_a_shards_revival_waits_out_an_election_of_the_catalog(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    *others, survivor = cluster.brokers
    replace_disks(*others)
    wait_until(lambda: "revive --catalog --dry-run" in troubles_of(survivor), "the advice, once both are heard")
    revive(survivor, "--catalog")
    wait_until(lambda: "revive --shard 0 --dry-run" in troubles_of(survivor), "the shard's advice")
    wait_until(lambda: len(survivor.status()["catalog"]["in_sync"]) == 3, "the catalog's other voters")

    command = [WEIR, *revival_command(survivor, "--shard=0")]
    pause_all(others)
    wait_until(lambda: survivor.status()["catalog"]["leader"] is None, "the catalog to lose its leader")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as revival:
        with contextlib.suppress(subprocess.TimeoutExpired):
            revival.wait(1)
        for broker in others:
            broker.resume()
        said, _ = revival.communicate(timeout=120)
    assert revival.returncode == 0 and "serves again" in said, said
