"""A restore gives each shard a time, and only what was acknowledged later may be lost."""

import json
import time

import pytest

from cluster import weir
from kits.founding_by_hand import Site
from traffic import Topic


def restore(site, *flags):
    """The time from which the report says to send again."""
    report = json.loads(site.run("restore", "--json", *flags).splitlines()[-1])
    return min(shard["complete_until_ms"] for shard in report["shards"])


@pytest.mark.parametrize("consumers", ["commit"])
@pytest.mark.parametrize("again", ["--dry-run"])
def test_a_restore_that_is_repeated_still_says_from_when_records_are_lost(tmp_path, again, consumers):
    with Site(tmp_path) as site:
        topic = Topic(site.found(), partitions=3)
        topic.write(300)
        site.wait_sealed()
        site.bucket.set_faults(down=True)
        topic.write(300)
        lost_ones_acknowledged_by = time.time() * 1000
        site.lose_every_disk()
        site.bucket.set_faults()
        assert restore(site, "--accept-data-loss") < lost_ones_acknowledged_by

        # The cluster is never resumed. Its consumers find it by themselves.
        site.start()
        for number in range(12 if consumers == "commit" else 0):
            topic.commit(f"service-{number}", 50)
        time.sleep(3)
        assert sum(map(len, topic.read().values())) == 300, "the second 300 are lost"
        assert "read-only" in weir("status", site.admin())
        if again != "--dry-run":
            site.lose_every_disk()

        late = (restore(site, again) - lost_ones_acknowledged_by) / 1000
        assert late < 0, f"it says that all is there until {late:.1f} s after 300 lost records were acknowledged"
