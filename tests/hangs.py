"""A pytest plugin that ends a test which pytest-timeout cannot, and says where it stood.

That plugin raises an exception once, and only in Python's own code. So it does not end a call that blocks in a
client's library, nor a clean-up that blocks after a failure. Either would hold up the whole run without a word.
Here the worker prints every thread's stack and exits. The test fails by name, and a new worker takes the rest.
"""

import faulthandler
import os
import sys
from collections.abc import Generator

import pytest

GRACE_SECONDS = 60
STANDARD_ERROR = pytest.StashKey[int]()


def pytest_configure(config: pytest.Config) -> None:
    """pytest's own use of faulthandler is switched off, since it cancels the timer at a failure."""
    config.stash[STANDARD_ERROR] = os.dup(sys.stderr.fileno())
    faulthandler.enable(config.stash[STANDARD_ERROR])


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    marker = item.get_closest_marker("timeout")
    seconds = float(marker.args[0] if marker else item.config.getoption("timeout") or item.config.getini("timeout"))
    faulthandler.dump_traceback_later(seconds + GRACE_SECONDS, exit=True, file=item.config.stash[STANDARD_ERROR])
    try:
        return (yield)
    finally:
        faulthandler.cancel_dump_traceback_later()
