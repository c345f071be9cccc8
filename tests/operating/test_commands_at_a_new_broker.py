"""`weir resume` and `weir drain` report success only if it is so."""

import contextlib
import subprocess

import pytest

from cluster import WEIR, wait_until
from kits.founding_by_hand import Site, answer
from traffic import Topic


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="The cluster takes writes"),
    reason="commands believe a broker that has no catalog",
)
@pytest.mark.parametrize("asked", ["before it has joined"])
def test_resume_at_a_new_broker_resumes_or_fails(tmp_path, asked):
    with Site(tmp_path) as site:
        Topic(site.found()).write(100)
        site.wait_sealed()
        site.lose_every_disk()
        site.run("restore", "--accept-data-loss")

        # The guide starts the brokers "in any order".
        founder, first, last = site.brokers
        first.restart()
        wait_until(lambda: answer(f"{first.admin}/healthz"), "its admin port")
        if asked.startswith("control"):
            site.start([founder, last])
        resume = subprocess.Popen([WEIR, "resume", site.admin(first.id)], stdout=subprocess.PIPE, text=True)
        # It may wait for the others.
        with contextlib.suppress(subprocess.TimeoutExpired):
            resume.wait(60)
        if not asked.startswith("control"):
            site.start([founder, last])
        said = resume.communicate(timeout=60)[0]

        assert resume.returncode != 0 or site.status()["writable"], f"{said}{site.status()['troubles']}"
