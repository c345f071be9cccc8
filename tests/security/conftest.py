"""Secured clusters, and the stock clients' programs to point at them."""

import shutil
import sys
from pathlib import Path

import pytest

from cluster import SMALL_LOG

sys.path.append(str(Path(__file__).parent.parent / "clients"))

from secured import Secured  # noqa: E402
from stock import Program  # noqa: E402


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """For tests that do it no harm."""
    with Secured(tmp_path_factory.mktemp("secured"), **SMALL_LOG) as cluster:
        cluster.start().wait_in_sync()
        yield cluster
    shutil.rmtree(cluster.dir)


@pytest.fixture
def own_cluster(tmp_path):
    with Secured(tmp_path, **SMALL_LOG) as cluster:
        yield cluster.start()
        print(cluster.logs())


@pytest.fixture
def run(cluster, tmp_path):
    """Starts a program. Its `complaints()` are all that it has said on standard error."""
    programs = []

    def start(client, mode, topic, login):
        job = {"mode": mode, "bootstrap": cluster.bootstrap, "topic": topic, "group": topic}
        errors = tmp_path / f"{len(programs)}.stderr"
        with open(errors, "w") as stderr:
            programs.append(Program(client, job | {"partitions": 1, "login": login}, stderr))
        programs[-1].complaints = errors.read_text
        return programs[-1]

    yield start
    for program in programs:
        program.kill()
        print(program.complaints()[-3000:])
