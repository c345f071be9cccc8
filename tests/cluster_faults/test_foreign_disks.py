"""A disk of another cluster is kept out even if its catalog's checkpoint is damaged (P1, P9).

Two of the three brokers keep their disks and never stop.
"""

import pytest

from kits.old_disks import (
    LOGS_ALONE,
    forget_if_ended,
    holds_within,
    image_of,
    kill_at_once,
    put_back,
    reboot,
    spoil_the_catalogs_checkpoint,
    troubles_of,
)
from traffic import Topic


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="another cluster's damaged disk is let in, and does harm if its terms are the higher")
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
