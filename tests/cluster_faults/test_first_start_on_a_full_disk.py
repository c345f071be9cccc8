"""What a disk was like at a broker's first start must not harm the broker for good (P8)."""

import pytest

from cluster import weir
from kits.file_systems import FileSystem, cluster_on, holds_within, last_words, troubles_of
from traffic import Topic


@pytest.mark.parametrize("disk_was", ["full"])
def test_a_first_start_on_a_full_disk_leaves_no_lasting_harm(tmp_path, disk_was):
    settings = {"log.capacity": "1GiB", "seal.interval": "1s"}
    with (
        FileSystem(tmp_path / "disk", "tmpfs", 2048) as disk,
        cluster_on(tmp_path, [disk], shards=1, settings=settings) as cluster,
    ):
        if disk_was == "full":
            disk.resize("128k")
            assert "free some space" in weir("dev", *cluster.flags, succeeds=False)
            disk.resize("2048m")
        cluster.wrapper = ["prlimit", "--nofile=4096"]
        cluster.start()
        (broker,) = cluster.brokers
        size = (broker.data_dir / "segment-00000").stat().st_size >> 10

        # An outage of the bucket, with a backlog of 300 MB.
        topic = Topic(cluster, partitions=4, record_size=10_000)
        cluster.bucket.set_faults(down=True)
        producer = topic.producer()
        for _ in range(3):
            topic.send(producer, 10_000)
            holds_within(50, lambda: producer.flush(1) == 0 or not broker.running())
            told = f"with segments of {size} KiB, after {topic.count() // 100} MB"
            assert broker.running(), f"{told}: {last_words(cluster, broker, 1)}"
            assert producer.flush(1) == 0, f"{told}: {troubles_of(broker)}"
