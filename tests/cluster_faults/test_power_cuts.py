"""The power of every broker and of the bucket is cut at once, and their drives lose what was not flushed (P1)."""

from cluster import wait_until, weir
from kits.file_systems import LOGS_ALONE, Drives, cluster_on, forget_if_ended, reboot
from traffic import Topic


def cut_the_power(cluster, drives, seed):
    processes = [cluster.bucket, *cluster.brokers]
    drives.cut(lambda: [it.pid for it in processes])
    wait_until(lambda: not any(it.running() for it in processes), "every process to end")
    forget_if_ended(*processes)
    drives.power_on(seed)
    reboot(cluster, *cluster.brokers)
    for process in processes:
        process.restart()
    cluster.wait_in_sync()


def test_what_is_acknowledged_in_the_last_moment_outlives_a_power_cut(tmp_path):
    with (
        Drives(tmp_path, "ext4", 4) as drives,
        cluster_on(tmp_path, drives.disks[:3], bucket=drives.disks[3], shards=1, settings=LOGS_ALONE) as cluster,
    ):
        topic = Topic(cluster.start(), partitions=1)
        last_words = [
            lambda: topic.write(700),
            lambda: topic.commit("readers", 4),
            lambda: weir("topic", "create", "routes", f"--dir={cluster.dir}"),
        ]
        for seed, say in enumerate(last_words):
            topic.write(700)
            say()
            cut_the_power(cluster, drives, seed)
        topic.check()
        assert topic.committed("readers") == 4
        assert "routes" in topic.admin().list_topics(timeout=30).topics
