"""The tests share a few blocks of ports, so no client may outlive its test."""

import subprocess
import sys

from cluster import ROOT

TWO_TESTS = """
from pathlib import Path

import pytest
from confluent_kafka import Producer


@pytest.mark.xfail
def test_that_fails():
    producer = Producer({"log_level": 0})
    producer.poll(0.1)
    assert producer is None


def test_that_follows():
    assert "rdk:main" not in [it.read_text().strip() for it in Path("/proc/self/task").glob("*/comm")]
"""


def test_a_test_that_fails_leaves_no_producer_behind(tmp_path):
    tests = tmp_path / "test_two.py"
    tests.write_text(TWO_TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "-p", "no:cacheprovider", tests]
    ran = subprocess.run(command, cwd=ROOT / "tests", capture_output=True, text=True)
    assert "1 passed, 1 xfailed" in ran.stdout, ran.stdout + ran.stderr
