"""`weir consume --follow --group` commits only what it has printed, also if its topic is created again."""

import os
import signal
import subprocess
import time

from cluster import SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire


def test_consume_skips_nothing_of_a_topic_that_took_the_place_of_its_own(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    at, address, printed = f"--dir={cluster.dir}", cluster.brokers[0].kafka, tmp_path / "printed"
    weir("topic", "create", "scans", "--partitions=1", at)
    weir("produce", "scans", at, input="".join(f"old-{number}\n" for number in range(100)))
    with printed.open("w") as out:
        reader = subprocess.Popen([WEIR, "consume", "scans", "--follow", "--group=billing", at], stdout=out)
    try:
        wait_until(lambda: wire.committed(address, "billing", "scans", 0) == 100, "the old topic to be read")
        # As when whatever it prints to is slow. Its last fetch is answered before the deletion.
        os.kill(reader.pid, signal.SIGSTOP)
        time.sleep(1)
        weir("topic", "delete", "scans", at)
        weir("topic", "create", "scans", "--partitions=1", at)
        weir("produce", "scans", at, input="".join(f"new-{number}\n" for number in range(150)))
        os.kill(reader.pid, signal.SIGCONT)

        def is_done():
            # It may also end, with an error.
            return reader.poll() is not None or wire.committed(address, "billing", "scans", 0) == 150

        wait_until(is_done, "the new topic to be read")
    finally:
        reader.kill()
        reader.wait()
    read = printed.read_text().split() + weir("consume", "scans", "--group=billing", at).split()
    skipped = [number for number in range(150) if f"new-{number}" not in read]
    assert not skipped, f"the group is past {len(skipped)} records that were never printed"


def test_consume_commits_nothing_in_a_topic_that_took_the_place_of_its_own(start_cluster):
    at = f"--dir={start_cluster(brokers=1, settings=SMALL_LOG).dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    weir("produce", "scans", at, input=f"{'old' * 1000}\n" * 100)
    command = [WEIR, "consume", "scans", "--count=100", "--group=billing", at]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as reader:
        # What it has fetched does not fit in the pipe, so its commit waits.
        reader.stdout.read(1)
        weir("topic", "delete", "scans", at)
        weir("topic", "create", "scans", "--partitions=1", at)
        new = [f"new-{number}" for number in range(150)]
        weir("produce", "scans", at, input="\n".join(new))
        _, complaint = reader.communicate(timeout=60)
    assert weir("consume", "scans", "--group=billing", at).split() == new
    assert b"deleted and created again" in complaint
