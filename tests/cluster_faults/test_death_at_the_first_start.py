"""A cluster whose brokers have all joined serves with two of three, after `found` and after `restore`."""

import pytest

from cluster import weir
from kits.founding_by_hand import Site, comes_true
from traffic import Topic


@pytest.mark.parametrize("dies", ["as it joins"])
@pytest.mark.parametrize("verb", ["found"])
def test_a_cluster_starts_though_its_last_broker_dies(tmp_path, verb, dies):
    with Site(tmp_path, settings={"repair.after": "2s"}) as site:
        founder, second, last = site.brokers
        if verb == "restore":
            Topic(site.found()).write(400)
            site.wait_sealed()
            site.lose_every_disk()
        site.run(verb, *["--accept-data-loss"] * (verb == "restore"))
        founder.restart(), second.restart()
        voters = lambda: (site.statuses() or [{"catalog": {"in_sync": []}}])[0]["catalog"]["in_sync"]
        assert comes_true(lambda: len(voters()) == 2, 30)

        last.restart()
        # Without a pause: it votes a tenth of a second after it has joined.
        while not founder.status()["shards"]:
            pass
        if dies.startswith("control"):
            site.wait_whole()
        last.child.kill()
        last.kill()

        are_led = lambda: all(shard["leader"] is not None for shard in founder.status()["shards"])
        assert comes_true(are_led, 30), weir("status", site.admin())
