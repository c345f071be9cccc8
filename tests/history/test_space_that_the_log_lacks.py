"""A full disk stops no broker, also after a restart, and with the bucket up no producer either (P8)."""

import pytest

from kits.file_systems import LOGS_ALONE, FileSystem, cluster_on, forget_if_ended, holds_within, last_words, takes_a_record, troubles_of
from traffic import Topic


@pytest.mark.parametrize("kind", ["btrfs"])
def test_a_start_on_a_full_file_system_does_not_cost_the_mark(tmp_path, kind):
    """The broker crashes, is started while its disk is full, and again once there is room."""
    with (
        FileSystem(tmp_path / "full", kind.split()[0], 256) as full,
        FileSystem(tmp_path / "others", "tmpfs", 512) as others,
        cluster_on(tmp_path, [others, others, full], shards=1, settings=LOGS_ALONE) as cluster,
    ):
        cluster.start()
        _, missing, victim = cluster.brokers
        topic = Topic(cluster, partitions=1)
        # Enough for every segment to have been written once.
        topic.write(40_000, **{"batch.size": 50_000})
        cluster.wait_in_sync()
        victim.kill()
        full.fill()
        victim.restart()
        has_ended = holds_within(8, lambda: not victim.running())
        said = last_words(cluster, victim, 1)
        missing.kill()
        full.unfill()
        if has_ended:
            forget_if_ended(victim)
            victim.restart()
        up = [broker for broker in cluster.brokers if broker.pid]
        assert takes_a_record(up, topic.name, 20), f"it said {said}\nand now {troubles_of(victim)}"


@pytest.mark.parametrize("kind", ["ext3"])
def test_a_log_goes_on_in_its_own_space_where_there_is_no_fallocate(tmp_path, kind):
    """Ext3 has none, like NFS before 4.2. It does not copy on write."""
    settings = {"log.capacity": "256MiB", "seal.interval": "1s"}
    with (
        FileSystem(tmp_path / "disk", kind.split()[0], 400) as disk,
        cluster_on(tmp_path, [disk], shards=1, settings=settings) as cluster,
    ):
        cluster.start()
        topic = Topic(cluster, partitions=1)
        topic.write(100)
        disk.fill()
        producer = topic.producer(**{"batch.size": 50_000})
        topic.send(producer, 5000)
        left = producer.flush(30)
        troubles = troubles_of(cluster.brokers[0])
        disk.unfill()
        topic.settle(producer)
        topic.check()
        assert left == 0, f"{left} of 5,000 records waited for 30 s, until space was freed: {troubles}"
