"""`weir consume --follow --group` commits only what it has printed, also if its topic is created again."""

import os
import signal
import subprocess
import time

import pytest

from cluster import SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="`weir consume` knows its topic only by name, if no fetch of its meets the deletion")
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
