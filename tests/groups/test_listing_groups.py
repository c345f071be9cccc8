"""`weir group list` gives every group, or fails."""

import json
import subprocess
import time

from cluster import SMALL_LOG, WEIR
from kits import any_request as wire


def test_a_list_of_groups_is_whole_though_a_coordinator_changes_meanwhile(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "scans")
    groups = {f"service-{number}" for number in range(30)}
    for group in groups:
        assert wire.commit(address, group, "scans", 0, 0) == 0
    for attempt in range(24):
        cluster.wait_in_sync()
        time.sleep(1)
        paused = cluster.leader(attempt % 3)
        asked = next(broker for broker in cluster.brokers if broker is not paused)
        paused.pause()
        command = [WEIR, "group", "list", "--json", f"--bootstrap={asked.kafka}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as listing:
            time.sleep(2)
            paused.resume()
            printed, _ = listing.communicate()
        if listing.returncode == 0:
            missing = groups - {group["name"] for group in json.loads(printed)}
            assert not missing, f"it succeeded, and left out {len(missing)} of {len(groups)} groups"
