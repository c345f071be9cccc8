"""`weir resume` and `weir drain` report success only if it is so."""

import contextlib
import subprocess

import pytest

from cluster import WEIR, wait_until
from kits.founding_by_hand import Site, Tap, answer
from traffic import Topic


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


def test_no_command_concludes_anything_from_a_broker_that_has_not_joined(tmp_path):
    """The admin ports are behind a load balancer, and the broker that is to take another's place starts."""
    with Site(tmp_path, brokers=5) as site:
        site.found(brokers=4)
        first, _, leaving, spare, new = site.brokers
        # With its only spare down, the drain cannot end.
        spare.kill()
        new.command += [f"--set=join=127.0.0.1:{site.port + 74}", f"--set=peer.listen=127.0.0.1:{site.port + 73}"]
        new.restart()
        wait_until(lambda: answer(f"{new.admin}/healthz"), "its admin port")
        assert not new.status()["writable"]

        for words in (["resume"], ["upgrade", "finish"], ["revive", "--shard=0", "--dry-run"]):
            ran = subprocess.run([WEIR, *words, site.admin(new.id)], capture_output=True, text=True, timeout=60)
            assert ran.returncode == 1 and "there is no shard" not in ran.stderr, ran

        # The drain's first look and its order reach a broker that has joined, and its next look does not.
        with Tap(first.admin, new.admin, choose=lambda number: int(number == 3)) as balancer:
            command = [WEIR, "drain", f"--broker={leaving.id}", f"--admin={balancer.url}"]
            drain = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            wait_until(lambda: drain.poll() is not None or len(balancer.seen) > 6, "the drain to look again")
            drain.kill()
        assert "switched off" not in drain.communicate()[0]
