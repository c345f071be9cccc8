"""A pytest plugin that names a failure as it happens, and keeps what shows its cause.

A test's data is deleted unless it failed. If FAILED_TESTS names a folder, each failure also leaves
its report and its brokers' logs there, and a line in the file `names`.
"""

import contextlib
import os
import re
import shutil
from collections.abc import Generator
from pathlib import Path

import pytest

from cluster import Cluster

KEPT = os.environ.get("FAILED_TESTS")
HAS_FAILED = pytest.StashKey[bool]()


def folder_of(node_id: str) -> Path:
    assert KEPT
    folder = Path(KEPT, re.sub(r"[^\w.-]+", "-", node_id.rpartition("::")[2])[:200].strip("-"))
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def copy_logs(source: Path, destination: Path) -> None:
    for folder, _, names in os.walk(source):
        for log in (Path(folder, name) for name in names if name.endswith(".log") or name == "history"):
            copy = destination / log.relative_to(source)
            # The test may have made a pipe of it, or broken its disk.
            with contextlib.suppress(OSError):
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(log, copy)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    own = [path for name, path in (getattr(item, "funcargs", None) or {}).items() if name == "tmp_path"]
    if report.failed:
        item.stash[HAS_FAILED] = True
    if report.failed and KEPT:
        shared = [it.dir for it in Cluster.started if it.dev and not any(map(it.dir.is_relative_to, own))]
        for source in own + shared:
            copy_logs(source, folder_of(item.nodeid) / source.name)
    # Only now, since a broker that died unasked is found as the test's fixtures end.
    if report.when == "teardown" and HAS_FAILED not in item.stash:
        for path in own:
            shutil.rmtree(path, ignore_errors=True)
    return report


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(Announcer(config))


class Announcer:
    def __init__(self, config: pytest.Config) -> None:
        self.config = config

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if not report.failed:
            return
        crash = getattr(report.longrepr, "reprcrash", None)
        why = (crash.message if crash else report.longreprtext).strip().partition("\n")[0]
        terminal = self.config.get_terminal_writer()
        terminal.line(f"\nFAILED tests/{report.nodeid}: {why[:300]}", red=True)
        terminal.flush()
        if KEPT:
            with open(folder_of(report.nodeid) / "report.txt", "a") as file:
                print(report.longreprtext, report.capstdout, report.capstderr, sep="\n", file=file)
            with open(Path(KEPT, "names"), "a") as names:
                print(f"tests/{report.nodeid}", file=names)
