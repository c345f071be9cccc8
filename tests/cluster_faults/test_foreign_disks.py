"""A disk of another cluster is kept out even if its catalog's checkpoint is damaged (P1, P9).

Two of the three brokers keep their disks and never stop.
"""

import shutil

import pytest

from cluster import wait_until
from kits.old_disks import (
    LOGS_ALONE,
    QUICK_SEALS,
    forget_if_ended,
    holds_within,
    image_of,
    kill_at_once,
    put_back,
    reboot,
    spoil_the_catalogs_checkpoint,
    status_of,
    troubles_of,
)
from traffic import Topic


@pytest.mark.parametrize("checkpoint", ["damaged"])
def test_a_volume_of_another_cluster_harms_no_other_broker(start_cluster, tmp_path, checkpoint):
    other = start_cluster(shards=1, settings=LOGS_ALONE)
    elsewhere = Topic(other, record_size=500)
    # It is the older of the two, so it has had more elections, and a few power cuts.
    for _ in range(3):
        elsewhere.write(200)
        kill_at_once(*other.brokers)
        reboot(other, *other.brokers)
        for broker in other.brokers:
            broker.restart()
    elsewhere.write(200)
    other.wait_in_sync()
    other_id = other.status()["cluster"]
    foreign = image_of(other.brokers[2], tmp_path / "foreign")
    other.stop()
    if checkpoint == "damaged":
        spoil_the_catalogs_checkpoint(foreign, other_id)

    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.wait_in_sync()
    *healthy, mistaken = cluster.brokers
    mistaken.kill()
    put_back(mistaken, foreign)
    reboot(cluster, mistaken)
    mistaken.restart()

    holds_within(8, lambda: not all(broker.running() for broker in healthy))
    ended = [broker.id for broker in healthy if not broker.running()]
    forget_if_ended(*cluster.brokers)
    assert not ended, f"broker {ended} ended"
    if mistaken.pid:
        mistaken.kill()
    cluster.bootstrap = ",".join(broker.kafka for broker in healthy)
    found = topic.read(seconds=20)
    assert found == topic.acknowledged, f"{sum(map(len, found.values()))} of {topic.count()} records"
    is_led = holds_within(20, lambda: healthy[0].status()["catalog"]["leader"] in (0, 1))
    assert is_led, f"the two that kept their disks have lost the catalog: {troubles_of(healthy[0])}"
    Topic(cluster, "newer").write(100)


def test_an_empty_broker_does_not_join_a_survivor_from_before_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_sealed()
    old_disk = image_of(cluster.brokers[2], tmp_path / "survivor")
    cluster.stop()
    for folder in cluster.dir.glob("broker-?"):
        shutil.rmtree(folder)
    cluster.start("--restore")
    cluster.wait_in_sync()
    restored, empty, survivor = cluster.brokers

    # The survivor is the first to greet it.
    kill_at_once(*cluster.brokers)
    empty.wipe()
    newer_disk = survivor.data_dir.rename(tmp_path / "newer")
    put_back(survivor, old_disk)
    survivor.restart()
    empty.restart()
    holds_within(5, lambda: "before this cluster was restored" in troubles_of(empty))
    survivor.kill()
    put_back(survivor, newer_disk)
    restored.restart()
    survivor.restart()
    wait_until(lambda: (status_of(empty) or {}).get("caught_up") or "stop this" in troubles_of(empty), "it to join")
    assert "stop this" not in troubles_of(empty)
