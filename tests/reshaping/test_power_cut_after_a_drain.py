"""A cluster that lost power starts by itself when all voters are back. A retired broker is none."""

import time

import pytest

from cluster import weir
from kits.founding_by_hand import Site, comes_true
from traffic import Topic


def drain_and_cut_the_power(directory, seconds):
    """Returns what is wrong, when all but the retired broker have been on again for 15 s."""
    with Site(directory, brokers=4) as site:
        Topic(site.found()).write(100)
        assert "It can be switched off" in weir("drain", "--broker=1", site.admin())
        time.sleep(seconds)
        for broker in site.brokers:
            broker.child.kill()
        for broker in site.brokers:
            broker.kill()
        for mark in site.marks.iterdir():
            mark.unlink()

        for id in [0, 2, 3]:
            site.brokers[id].restart()
        if not comes_true(lambda: site.wait_whole(15), 1):
            return weir("status", site.admin())


@pytest.mark.parametrize("seconds", [0])
def test_a_power_cut_after_a_drain_does_not_need_the_retired_broker(tmp_path, seconds):
    """It is a race, so there are several tries."""
    for attempt in range(8):
        stuck = drain_and_cut_the_power(tmp_path / str(attempt), seconds)
        assert not stuck, f"try {attempt + 1}: {stuck}"
