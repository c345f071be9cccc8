"""A restore from a copy of the bucket uses no offset again (P3), whichever version the copy is of."""

import shutil
import subprocess

from cluster import WEIR, wait_until, weir
from kits.old_disks import QUICK_SEALS, status_of
from kits.previous_release import PREVIOUS, needs_previous
from survivors import follow_the_advice, replace_disks
from traffic import Topic

pytestmark = needs_previous


def test_a_copy_of_the_previous_version_that_is_older_than_a_revival_uses_no_offset_again(start_cluster, tmp_path):
    cluster = start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    sealed = dict(topic.acknowledged[0])
    cluster.bucket.kill()
    shutil.copytree(cluster.bucket.dir, tmp_path / "copy")
    cluster.bucket.restart()
    for broker in cluster.brokers:
        broker.kill()
        broker.command[0] = WEIR
    cluster.brokers[2].restart()
    wait_until(lambda: status_of(cluster.brokers[2]), "the survivor to start")
    replace_disks(*cluster.brokers[:2])
    follow_the_advice(cluster.brokers[2])
    topic.write(10)
    used = set(topic.acknowledged[0])

    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    shutil.rmtree(cluster.bucket.dir)
    shutil.move(tmp_path / "copy", cluster.bucket.dir)
    cluster.bucket.restart()
    weir("restore", "--accept-data-loss", "--skip-missing", "--era=1", f"--config={cluster.dir}/broker-0.toml")
    objects = set(cluster.bucket.dir.rglob("*"))
    for command in ["verify"], ["restore", "--accept-data-loss"], ["restore", "--accept-data-loss", "--skip-missing"]:
        old = subprocess.run([PREVIOUS, *command, f"--config={cluster.dir}/broker-1.toml"], capture_output=True, text=True)
        assert old.returncode != 0 and "use a newer one" in old.stdout + old.stderr
    assert set(cluster.bucket.dir.rglob("*")) == objects, "the previous build has changed the bucket"
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    kept = topic.read()[0]
    assert kept.items() <= sealed.items() and topic.bounds(0) == (0, len(kept))
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    topic.acknowledged[0].clear()
    topic.write(10)
    assert used.isdisjoint(topic.acknowledged[0]), "offsets are given out twice"
    cluster.wait_sealed()
    assert topic.read() == {0: kept | topic.acknowledged[0]}


def test_offsets_rise_through_restores_of_a_bucket_that_the_previous_release_restored_by_the_clock(start_cluster):
    cluster = start_cluster(binary=PREVIOUS, brokers=1, shards=1, settings=QUICK_SEALS)
    topic, (broker,) = Topic(cluster, partitions=1), cluster.brokers
    topic.write(1)
    for binary, flags in (PREVIOUS, ["--skip-missing"]), (WEIR, []), (WEIR, ["--era=1"]):
        wait_until(lambda: cluster.verify()["records"] == topic.count(), "the seal")
        broker.kill()
        broker.wipe()
        command = [binary, "restore", "--accept-data-loss", "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]
        subprocess.run([*command, *flags], check=True)
        broker.command[0] = binary
        broker.restart()
        cluster.wait_in_sync()
        weir("resume", f"--admin={broker.admin}")
        topic.write(1)
    offsets = topic.read()[0]
    assert offsets == topic.acknowledged[0] and list(offsets.values()) == [0, 1, 2, 3]
    assert max(offsets) == 2**52 + 2**48
