"""A disk that has less than `log.capacity` holds producers back, and stops no broker."""

import re

import raw_kafka
from cluster import http, wait_until, weir
from small_disk import cluster_on_small_disk
from traffic import Topic

QUICK = {"seal.interval": "1s"}
SMALL_BATCHES = {"batch.size": 50_000}
PROBE = raw_kafka.batch(raw_kafka.record(bytes(100_000)))


def all_run(cluster):
    assert all(broker.running() for broker in cluster.brokers), "a broker has crashed"
    return True


def wait_until_refused(cluster):
    def is_refused():
        codes = [raw_kafka.produce(broker, "probed", 0, PROBE) for broker in cluster.brokers]
        assert set(codes) <= raw_kafka.RETRIABLE | {0, None}
        return raw_kafka.NOT_ENOUGH_REPLICAS in codes

    wait_until(lambda: all_run(cluster) and is_refused(), "producers to be refused")


def restart_all(cluster):
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()
    cluster.wait_for_all(lambda status: status["caught_up"], "every broker to serve again")


def free_disk_in_metrics(broker):
    return int(re.search(r"^weir_disk_free_bytes (\d+)", http(f"{broker.admin}/metrics"), re.M)[1])


def wait_until_all_is_well(cluster):
    cluster.wait_sealed()
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: not status["troubles"], "every trouble to end")


def test_brokers_that_share_a_small_disk_ride_out_an_outage_of_the_bucket(tmp_path):
    settings = QUICK | {"log.capacity": "256MiB"}
    with cluster_on_small_disk(tmp_path, 160, shards=2, settings=settings) as (cluster, disk):
        topic, _ = Topic(cluster, partitions=8), Topic(cluster, "probed")
        with topic.writing(per_second=10_000, at_most=70_000, **SMALL_BATCHES):
            cluster.bucket.set_faults(down=True)
            wait_until_refused(cluster)
            cluster.wait_for_trouble("disk: .* MiB free")
            topic.commit("readers", 1)
            restart_all(cluster)
            wait_until_refused(cluster)
            least_free = disk.free_bytes()
            cluster.bucket.set_faults()
            topic.wait_for_progress()
        wait_until_all_is_well(cluster)
        topic.check()
        wait_until(lambda: disk.free_bytes() > least_free, "the logs to give space back")


def test_a_disk_that_is_filled_all_at_once_stops_no_broker_and_no_sealing(tmp_path):
    settings = QUICK | {"log.capacity": "96MiB"}
    with cluster_on_small_disk(tmp_path, 320, shards=2, settings=settings) as (cluster, disk):
        topic, _ = Topic(cluster, partitions=8), Topic(cluster, "probed")
        with topic.writing(per_second=5000, at_most=100_000, **SMALL_BATCHES):
            cluster.bucket.set_faults(down=True)
            topic.wait_for_progress()
            disk.fill()
            wait_until_refused(cluster)
            # A log that looked at the disk while it was being filled may give segments back afterwards.
            with disk.kept_full():
                cluster.wait_for_trouble("disk: it has 0 MiB free")
                wait_until(lambda: free_disk_in_metrics(cluster.brokers[0]) == 0, "the metric")
            restart_all(cluster)

            # With the bucket back, more goes through than the logs can hold.
            cluster.bucket.set_faults()
            taken = topic.count()
            wait_until(lambda: topic.count() > taken + 25_000, "producers to go on")
        disk.unfill()
        wait_until_all_is_well(cluster)
        topic.check()
        weir("status", f"--dir={cluster.dir}")


def test_the_default_capacity_works_on_a_tiny_disk(tmp_path):
    settings = QUICK | {"log.capacity": "64GB"}
    with cluster_on_small_disk(tmp_path, 120, shards=1, settings=settings) as (cluster, _):
        topic = Topic(cluster, record_size=10_000)
        topic.write(8000)
        wait_until_all_is_well(cluster)
        topic.check()
