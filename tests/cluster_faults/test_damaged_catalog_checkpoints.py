"""A catalog whose checkpoint is damaged on every disk that is left costs no record (P1).

"Any number of replicas may be damaged at once, in entries or in checkpoints, as long as each entry
has a good copy on one of them." "The status advises nothing that loses a record which could have
been kept." The archive in the bucket has the whole catalog.
"""

import re
import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from kits.old_disks import LOGS_ALONE, holds_within, kill_at_once, spoil_the_catalogs_checkpoint, status_of, troubles_of
from survivors import assert_keeps, revival_command
from traffic import Topic


@pytest.mark.parametrize("brokers, wiped", [(3, 0), (1, 0)])
def test_the_shards_records_outlive_the_catalogs_checkpoint(start_cluster, brokers, wiped):
    cluster = start_cluster(brokers=brokers, shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.wait_in_sync()
    cluster_id, asked = cluster.status()["cluster"], cluster.brokers[-1]
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        if broker.id < wiped:
            broker.wipe()
        else:
            spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
        broker.restart()

    def revive(command):
        try:
            return weir(*revival_command(asked, *command.split()[1:]))
        except AssertionError as refusal:
            return str(refusal)

    def is_mended():
        if advised := re.search("`weir (revive .*?) --dry-run`", troubles_of(asked)):
            revive(advised[1])
        status = status_of(asked)
        logs = [status["catalog"], *status["shards"]] if status and status["caught_up"] else []
        return logs and all(log["leader"] is not None for log in logs)

    if not holds_within(20, is_mended):
        said = revive("revive --catalog")
        assert holds_within(10, is_mended), f"weir revive: {said}\nweir status: {troubles_of(asked)}"
    assert_keeps(topic, topic.acknowledged)


def test_a_disk_without_a_catalog_does_not_take_that_of_a_later_generation(start_cluster):
    """By that catalog it would drop the shard's log, which has the only copy of these records."""
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    Topic(cluster).write(100)
    cluster_id, broker = cluster.status()["cluster"], cluster.brokers[0]
    broker.kill()
    weir("restore", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={cluster.dir}/other")
    spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    broker.restart()
    wait_until(lambda: "weir revive --catalog" in troubles_of(broker), "the advice")
    command = [WEIR, *revival_command(broker, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        is_refused = holds_within(30, lambda: "another generation" in str(broker.status()["catalog"]))
        revival.kill()
    assert is_refused and broker.status()["generation"] == 0
