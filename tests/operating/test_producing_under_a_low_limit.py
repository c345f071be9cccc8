"""`weir produce` keeps its batches within the topic's limit."""

import subprocess

from cluster import SMALL_LOG, WEIR, weir


def test_produce_writes_small_records_to_a_topic_with_a_low_limit(start_cluster):
    at = f"--dir={start_cluster(brokers=1, settings=SMALL_LOG).dir}"
    weir("topic", "create", "scans", "--partitions=1", "--set=max.message.bytes=65536", at)
    lines = "".join(f"{number:0100}\n" for number in range(50_000))
    ran = subprocess.run([WEIR, "produce", "scans", at], input=lines, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, f"no record is over 100 bytes, and yet: {ran.stderr}"
    assert weir("consume", "scans", at).split() == lines.split()
