"""promises.md: when a shard's `unsealed_bytes` is 0, all its records are sealed."""

import json
import time

import pytest

from cluster import wait_until, weir
from traffic import Topic


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="on the disks alone"), reason="an unknown backlog is shown as none")
def test_a_shard_without_a_leader_is_not_said_to_have_nothing_unsealed(start_cluster):
    settings = {"log.capacity": "256MiB", "seal.interval": "1h"}
    cluster = start_cluster(brokers=3, shards=1, settings=settings)
    topic = Topic(cluster, partitions=1)
    topic.write(5000)
    cluster.wait_for_all(lambda seen: seen["shards"][0]["unsealed_bytes"] > 4e6, "the figure")

    # A power cut, after which only one of the three machines starts.
    for broker in cluster.brokers:
        broker.kill()
    survivor = cluster.brokers[0]
    survivor.restart()
    wait_until(lambda: (seen := cluster.statuses()) and seen[0]["shards"], "it to read its catalog")
    time.sleep(5)

    assert cluster.verify()["records"] == 0, "the test needs the records to be unsealed"
    shard = survivor.status()["shards"][0]
    table = weir("status", f"--admin={survivor.admin}")
    config = cluster.dir / "broker-1.toml"
    rehearsal = weir("restore", f"--config={config}", "--dry-run")
    told = json.loads(weir("restore", f"--config={config}", "--dry-run", "--json"))
    (row,) = (line for line in table.splitlines() if line.startswith("0 ") and "none" in line)
    said = {
        "unsealed_bytes is 0": shard["unsealed_bytes"] == 0,
        "the table says nothing": row.endswith("nothing"),
        "the rehearsal says 0": told.get("unsealed_bytes") == 0,
    }
    assert not any(said.values()), f"5 MB are on the disks alone: {said}\n{table}\n{rehearsal}"
