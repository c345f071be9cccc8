"""No broker exits by itself, but on a failed sync. One that can keep no mark runs without one."""

import pytest

from cluster import weir
from kits.file_systems import FileSystem, forget_if_ended, holds_within, last_words, said_by


@pytest.mark.parametrize("folder", ["full"])
def test_a_full_mark_dir_ends_no_broker(start_cluster, tmp_path, folder):
    with FileSystem(tmp_path / "shm", "tmpfs", 1) as shm:
        settings = {"log.capacity": "256MiB", "log.mark_dir": shm.path}
        cluster = start_cluster(brokers=1, shards=1, settings=settings)
        (broker,) = cluster.brokers
        try:
            if folder == "full":
                shm.fill()
            weir("add-shards", "--total=200", "--no-wait", f"--dir={cluster.dir}")
            holds_within(15, lambda: not broker.running())
            if not broker.running():
                said = [line for line in said_by(cluster, broker).splitlines() if "ERROR" in line]
                broker.restart()
                ends_again = holds_within(15, lambda: not broker.running())
                pytest.fail(f"{said}\nand at its next start: {ends_again and last_words(cluster, broker, 1)}")
        finally:
            forget_if_ended(broker)
            cluster.stop()
