"""No setting aborts a broker."""

import re

import pytest

from kits.slow_links import within


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="panicked"), reason="a sum of durations overflows")
@pytest.mark.parametrize("interval", ["584000000000y"])
def test_a_long_seal_interval_is_refused_or_works(start_cluster, interval):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "64MiB"})
    (broker,) = cluster.brokers
    broker.kill()
    broker.command.append(f"--set=seal.interval={interval}")
    broker.restart()
    if within(5, lambda: not broker.running()):
        code, broker.pid = broker.child.wait(), None
        assert code == 1, f"it ended with {code}: " + re.search("panicked.*\n.*", broker.log.read_text())[0]
