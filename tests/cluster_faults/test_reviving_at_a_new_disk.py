"""The runbook's commands run "on a broker", and the one whose disk was just replaced is the nearest to hand (I4)."""

import re
import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from kits.old_disks import LOGS_ALONE, troubles_of
from survivors import replace_disks


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="does not know broker"),
    reason="only the catalog has the survivor's admin address, and this broker has none",
)
def test_the_catalog_is_revived_as_a_broker_with_a_new_disk_advises(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    cluster.wait_in_sync()
    asked, other, survivor = cluster.brokers
    replace_disks(asked, other)

    advice = f"go on from broker {survivor.id}'s copy: `weir (revive --catalog[^`]*) --dry-run`"
    command = wait_until(lambda: re.search(advice, troubles_of(asked)), "the advice")[1].split()
    # The advice may name another broker's admin port.
    if not any(word.startswith("--admin") for word in command):
        command.append(f"--admin={asked.admin}")
    assert f"broker {survivor.id}'s copy" in weir(*command, "--dry-run")
    ran = subprocess.run([WEIR, *command, "--accept-data-loss"], capture_output=True, text=True, timeout=120)
    assert ran.returncode == 0, ran.stderr
