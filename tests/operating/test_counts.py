"""A small case of each row of scripts/counts, with its kills and its restore."""

import subprocess

import pytest

from cluster import ROOT


@pytest.mark.parametrize(
    ("row", "scale", "verdict"),
    [
        ("partitions", 0.005, "all 15000 records are right"),
        ("topics", 0.003, "all 600 records are right"),
        ("users", 0.001, "all 1000 users are there"),
        ("members", 0.05, "each has a partition of its own"),
    ],
)
def test_all_that_the_benchmark_of_counts_makes_is_found_again(row, scale, verdict):
    small = [f"--scale={scale}", "--brokers=3", "--shards=1", "--unpaced", "--set=log.capacity=512MiB", "--set=seal.interval=1s"]
    ran = subprocess.run([ROOT / "scripts/counts", row, *small], capture_output=True, text=True)
    assert (ran.returncode, ran.stdout.count(verdict)) == (0, 2), ran.stdout + ran.stderr
