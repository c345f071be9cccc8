"""Any partition can be moved."""

import pytest

import raw_kafka as kafka
from cluster import wait_until, weir
from kits import record_requests as wire
from raw_groups import ask
from traffic import Topic


@pytest.mark.parametrize("capacity", ["512MiB", "64MiB"])
def test_a_partition_with_many_producers_can_be_moved(start_cluster, capacity):
    cluster = start_cluster(brokers=1, shards=2, settings={"log.capacity": capacity})
    Topic(cluster, partitions=1)
    with kafka.connect(cluster.brokers[0].kafka) as link:
        for id in range(8200):
            batch = kafka.batch(kafka.record(b"a scan"), sequence=(id, 0, 0))
            assert kafka.produce_error("scans", ask(link, kafka.produce_frame("scans", 0, batch))) == 0
    for shard in [0, 1]:
        weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")


@pytest.mark.parametrize("vans", [46_000, 400_000])
def test_a_partition_takes_the_whole_fleet_along_and_knows_its_retries(start_cluster, vans):
    cluster = start_cluster(brokers=1, shards=2, settings={"log.capacity": "2GiB"})
    wire.create_topic(cluster.bootstrap, "scans")
    connection, record = wire.Connection(cluster.bootstrap), wire.record(b"a scan")

    def batch(van):
        return wire.batch(record, sequence=(van, 0, 0))

    wait_until(lambda: connection.produce("scans", 0, batch(0)).error == 0, "the first batch to be stored")
    for first in range(0, vans, 500):
        connection.send_produce([("scans", 0, batch(van)) for van in range(first, first + 500)])
        connection.receive_produce()
    assert connection.fetch("scans", 0, 0).end == vans
    for shard in [0, 1]:
        weir("move", "--topic=scans", "--partition=0", f"--to={shard}", f"--dir={cluster.dir}")
    for van in [0, vans // 2, vans - 1]:
        wait_until(lambda van=van: connection.produce("scans", 0, batch(van)).error == 0, "the retry to be answered")
    assert connection.fetch("scans", 0, 0).end == vans, "a retry is stored twice"
