"""A minute of what `scripts/chaos` does for as long as you like."""

import pytest

from chaos.history import read
from chaos.report import report
from chaos.run import Options, run
from cluster import claim_ports


@pytest.mark.weir_only
def test_every_promise_holds_through_a_minute_of_faults(tmp_path):
    claim, port = claim_ports()
    with claim:
        run(tmp_path, port, Options(minutes=1, seed=1, rate=2000))
    assert report(tmp_path / "history"), f"the history and the brokers' logs are in {tmp_path}"
    served = (it.get("client") for it in read(tmp_path / "history") if it.get("records"))
    assert "neighbour" in served, "no follower served a probe"
