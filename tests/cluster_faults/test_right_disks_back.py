""""Put the old disks back" loses nothing, also after a start on the wrong snapshots (P1, P9).

"A mark that is older than its disk, or another disk's, is no proof, and nothing worse."
"""

import pytest

from cluster import wait_until
from kits.old_disks import LOGS_ALONE, first_acknowledgement, image_of, kill_at_once, put_back, troubles_of
from traffic import Topic


@pytest.mark.parametrize("started_on", ["old snapshots"])
def test_whole_disks_serve_again_after_a_start_on_the_wrong_ones(start_cluster, tmp_path, started_on):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(500)
    cluster.wait_in_sync()
    *mistaken, third = cluster.brokers
    snapshots = [image_of(it, tmp_path / f"snapshot-{it.id}") for it in mistaken]
    topic.write(500)
    Topic(cluster, "newer")
    cluster.wait_in_sync()

    kill_at_once(*mistaken)
    right = [it.data_dir.rename(tmp_path / f"right-{it.id}") for it in mistaken]
    for broker, snapshot in zip(mistaken, snapshots):
        if started_on == "old snapshots":
            put_back(broker, snapshot)
        broker.restart()
    wait_until(lambda: "put the old disks back" in troubles_of(third), "the advice")

    # The right disks have not been touched. All three are whole, and all three brokers are up.
    kill_at_once(*mistaken)
    for broker, disk in zip(mistaken, right):
        put_back(broker, disk)
        broker.restart()
    offset = first_acknowledgement(cluster.brokers, probed.name, 0, b"a probe", seconds=30)
    assert offset is not None, f"every disk is whole, and the shard is down: {troubles_of(third)}"
    topic.check()
