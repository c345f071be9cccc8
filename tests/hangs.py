"""A pytest plugin that ends a test which pytest-timeout cannot, and says where it stood.

That plugin raises an exception once, and only in Python's own code. So it does not end a call that blocks in a
client's library, nor a clean-up that blocks after a failure. Either would hold up the whole run without a word.
Here the worker prints every thread's stack and exits. The test fails by name, and a new worker takes the rest.

librdkafka can deadlock (docs/clients.md), and then merely gives no records. Its main thread otherwise wakes every
second, so a worker in which that thread has stood still ends sooner, with the library's own stacks if gdb is there.
"""

import contextlib
import faulthandler
import os
import shutil
import subprocess
import sys
import threading
from collections.abc import Generator
from pathlib import Path

import pytest

GRACE_SECONDS = 60
DEADLOCKED_AFTER_SECONDS = 120
STANDARD_ERROR = pytest.StashKey[int]()


def pytest_configure(config: pytest.Config) -> None:
    """pytest's own use of faulthandler is switched off, since it cancels the timer at a failure."""
    config.stash[STANDARD_ERROR] = os.dup(sys.stderr.fileno())
    faulthandler.enable(config.stash[STANDARD_ERROR])


def turns_of_librdkafkas_main_threads() -> set[tuple[str, str]]:
    """Each thread's id, with how much it has run."""
    found = set()
    for thread in Path("/proc/self/task").glob("*"):
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text() == "rdk:main\n":
                found.add((thread.name, (thread / "status").read_text().partition("voluntary_ctxt_switches")[2]))
    return found


def end_at_a_deadlock(test: str, has_ended: threading.Event, report: int) -> None:
    # What earlier tests have left behind is not this one's.
    earlier = {thread for thread, _ in turns_of_librdkafkas_main_threads()}
    before: set[tuple[str, str]] = set()
    while not before & (now := turns_of_librdkafkas_main_threads()):
        before = {it for it in now if it[0] not in earlier}
        if has_ended.wait(DEADLOCKED_AFTER_SECONDS):
            return
    os.write(report, f"librdkafka has deadlocked in {test}\n".encode())
    faulthandler.dump_traceback(report)
    if shutil.which("gdb"):
        subprocess.run(["gdb", "--batch", f"--pid={os.getpid()}", "-ex", "thread apply all bt 12"], stdout=report, stderr=report, check=False)
    os._exit(1)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    marker = item.get_closest_marker("timeout")
    seconds = float(marker.args[0] if marker else item.config.getoption("timeout") or item.config.getini("timeout"))
    faulthandler.dump_traceback_later(seconds + GRACE_SECONDS, exit=True, file=item.config.stash[STANDARD_ERROR])
    has_ended = threading.Event()
    threading.Thread(target=end_at_a_deadlock, args=[item.nodeid, has_ended, item.config.stash[STANDARD_ERROR]], daemon=True).start()
    try:
        return (yield)
    finally:
        has_ended.set()
        faulthandler.cancel_dump_traceback_later()
