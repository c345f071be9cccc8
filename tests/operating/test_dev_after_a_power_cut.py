"""A cluster that lost power starts again by itself (P9), also that of `weir dev`."""

import pytest

from cluster import Cluster
from kits.file_systems import LOGS_ALONE, Drives, family_of, run
from traffic import Topic


@pytest.mark.parametrize("folder", ["as it left it"])
def test_weir_dev_starts_after_a_power_cut(tmp_path, folder):
    with Drives(tmp_path, "ext4", 1) as drives:
        with Cluster(drives.disks[0].path / "weir", shards=1, settings=LOGS_ALONE) as cluster:
            cluster.dir.mkdir()
            cluster.marks = tmp_path / "marks"
            cluster.flags += [f"--set=log.mark_dir={cluster.marks}"]
            cluster.start()
            topic = Topic(cluster, partitions=1)
            topic.write(100)
            if folder != "as it left it":
                run("sync", "--file-system", cluster.dir)
            processes = family_of(cluster.dev.pid)
            drives.cut(lambda: processes)
            cluster.dev.wait()
            cluster.dev, cluster.bucket, cluster.brokers = None, None, []
            drives.power_on(0)
            for mark in cluster.marks.iterdir():
                mark.unlink()
            print({file.name: file.stat().st_size for file in cluster.dir.glob("*.toml")})

            cluster.start()
            topic.check()
