"""A minute of what `scripts/chaos` does for as long as you like."""

import os
import subprocess

import pytest

from chaos.campaign import play_apart
from chaos.history import read
from chaos.report import report
from chaos.run import Options, run
from cluster import claim_ports

# A minute holds about ten faults, and each that is added to the catalogue changes which a seed draws. From these,
# in this order, it always draws the same: among them a sick bucket, a full log, a move and the loss of the catalog.
PINNED = """
    kill terminate pause stutter reboot kill_all lose_catalog crash_loop restart_in_turn wipe roll_back damage
    tempt_stale_majority interrupt_copying vouch isolate cut_one_way cut_one_link cut_at_random slow_network
    limping_link move_partitions drain add_shard cut_from_bucket sicken_bucket kill_bucket fill_log
""".split()
RUNS = {
    "pinned": Options(minutes=1, seed=1, faults=PINNED, era=2),
    "freight": Options(minutes=1, seed=1, rate=2000),
    "transactions": Options(minutes=1, seed=1, faults=PINNED, transactions=True),
    "compaction": Options(minutes=1, seed=1, faults=PINNED, era=2, compaction=True),
    "zones": Options(minutes=1, seed=1, faults=PINNED, transactions=True, settings=[("client_rack", "rack-1")]),
}


@pytest.mark.weir_only
@pytest.mark.parametrize("name", RUNS)
def test_every_promise_holds_through_a_minute_of_faults(tmp_path, name):
    claim, port = claim_ports()
    with claim:
        run(tmp_path, port, RUNS[name])
    assert report(tmp_path / "history"), f"the history and the brokers' logs are in {tmp_path}"
    served = (it.get("client") for it in read(tmp_path / "history") if it.get("records"))
    assert "neighbour" in served, "no follower served a probe"


@pytest.mark.weir_only
@pytest.mark.parametrize("name", ["storms", "doctored"])
def test_every_promise_holds_through_a_short_scenario(tmp_path, name):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        pytest.skip("this needs the right to make namespaces")
    played = play_apart(name, seed=1, seconds=20, folder=tmp_path)
    assert played.returncode == 0, f"{played.stdout}\nthe history and the brokers' logs are in {tmp_path}"
