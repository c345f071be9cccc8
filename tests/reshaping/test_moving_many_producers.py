"""Any partition can be moved."""

import pytest

import raw_kafka as kafka
from cluster import weir
from raw_groups import ask
from traffic import Topic


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="called off"), reason="a move carries at most 8,192 producers")
@pytest.mark.parametrize("producers", [8200])
def test_a_partition_with_many_producers_can_be_moved(start_cluster, producers):
    cluster = start_cluster(brokers=1, shards=2, settings={"log.capacity": "512MiB"})
    Topic(cluster, partitions=1)
    with kafka.connect(cluster.brokers[0].kafka) as link:
        for id in range(producers):
            batch = kafka.batch(kafka.record(b"a scan"), sequence=(id, 0, 0))
            assert kafka.produce_error("scans", ask(link, kafka.produce_frame("scans", 0, batch))) == 0
    for shard in [0, 1]:
        weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")
