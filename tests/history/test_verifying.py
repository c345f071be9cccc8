"""`weir verify`'s quicker checks, and its progress file."""

import json
import subprocess

from cluster import WEIR, wait_until, weir
from traffic import Topic


def test_a_check_goes_on_after_a_stop_and_reads_again_only_what_was_wrong(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster)
    for _ in range(3):
        topic.write(1000)
        cluster.wait_sealed()
    wait_until(lambda: len(cluster.bucket.files()) >= 3, "three ranges")
    progress = tmp_path / "progress.json"
    verify = ["verify", f"--config={cluster.dir}/broker-0.toml", "--json"]
    resumed = [*verify, f"--progress-file={progress}"]
    wait_until(lambda: json.loads(weir(*verify, "--index-only"))["records"] == 3000, "the last seal")
    cluster.brokers[0].kill()

    cluster.bucket.set_faults(down=True)
    with subprocess.Popen([WEIR, *resumed], stderr=subprocess.PIPE, text=True) as stopped:
        assert stopped.stderr.readline() == "reading the archive\n"
        stopped.terminate()
        assert "goes on from here" in stopped.stderr.read()
    cluster.bucket.set_faults()

    victim = cluster.bucket.files()[0]
    sound = victim.read_bytes()
    victim.write_bytes(bytes(len(sound)))
    weir(*verify, "--index-only")
    assert victim.name in weir(*verify, "--sample=100%", "--topic=scans", succeeds=False)
    assert victim.name in weir(*resumed, succeeds=False)
    assert "other flags" in weir(*resumed, "--index-only", succeeds=False)
    # A copy of the bucket has the same cluster and the same keys, and none of it has been checked.
    assert "another bucket" in weir(*resumed, "--set=bucket.prefix=copy", succeeds=False)

    victim.write_bytes(sound)
    before = cluster.bucket.stats()["get_bytes"]
    report = json.loads(weir(*resumed))
    assert report["records"] == 3000 and not progress.exists()
    assert cluster.bucket.stats()["get_bytes"] - before < report["bytes"] / 2
