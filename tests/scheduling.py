"""A pytest plugin that orders the tests of a parallel run, so that all workers end together.

The longer a test takes, the earlier it must start. Within that limit its place is drawn from its name,
because neighbours in a file are alike: forty that each start a JVM or fill a log must not run at once.

Floods and timed tests are a part of their own, which scripts/test runs last and with fewer workers.

durations.json has each function's longest case, in seconds. `--record-durations` brings it up to date.
"""

import json
import math
import random
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")


def function_of(node_id: str) -> str:
    """Without its file and parameters, so that a test keeps its duration when it moves."""
    return node_id.partition("[")[0].rpartition("::")[2]


def part_of(item: pytest.Item) -> str:
    return "last" if item.get_closest_marker("flood") or item.get_closest_marker("timed") else "first"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"write how long each test took to {DURATIONS.name}")
    parser.addoption("--part", choices=["first", "last"], help="run only the floods and timed tests (last), or only the others (first)")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("--record-durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Stopwatch())


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if part := config.getoption("--part"):
        config.hook.pytest_deselected(items=[item for item in items if part_of(item) != part])
        items[:] = [item for item in items if part_of(item) == part]
    if not hasattr(config, "workerinput"):
        return
    durations: dict[str, int] = json.loads(DURATIONS.read_text())
    longest = max((durations.get(function_of(item.nodeid), 1) for item in items), default=1)

    def place(item: pytest.Item) -> float:
        # A test that was never timed starts in the first half.
        latest = 1 - durations.get(function_of(item.nodeid), longest / 2) / longest
        return latest * random.Random(item.nodeid).random()

    items.sort(key=place)


class Stopwatch:
    def __init__(self) -> None:
        self.seconds: Counter[str] = Counter()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        function = function_of(report.nodeid)
        self.seconds[function] = max(self.seconds[function], math.ceil(report.duration))

    def pytest_sessionfinish(self) -> None:
        sources = "".join(path.read_text() for path in DURATIONS.parent.rglob("test_*.py"))
        durations = json.loads(DURATIONS.read_text()) | dict(self.seconds)
        current = {function: seconds for function, seconds in durations.items() if f"def {function}(" in sources}
        DURATIONS.write_text(json.dumps(current, indent=0, sort_keys=True) + "\n")
