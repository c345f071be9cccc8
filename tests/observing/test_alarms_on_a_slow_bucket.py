"""A bucket that is merely slow must not make the status say that the catalog's voters are old copies.

`check_standing` notes the archive's next segment, makes two GETs, and then lists the snapshots beyond that
segment. If this very catalog has written a snapshot meanwhile, it must not take that for somebody else's.
"""

import itertools
import time

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from traffic import Topic

SETTINGS = {"log.capacity": "256MiB", "seal.interval": "50ms", "tuning.chore_interval": "20ms"}


def test_a_healthy_cluster_on_a_slow_bucket_is_never_told_that_its_disks_are_old(start_cluster):
    cluster = start_cluster(brokers=1, shards=8, settings=SETTINGS)
    # So there is always something to delete.
    topic = Topic(cluster, partitions=16, record_size=100, config={"retention.ms": 100})
    cluster.bucket.set_faults(latency_ms={"p50": 1, "p99": 300})
    admin, log = topic.admin(), cluster.dir / "broker-0.log"

    def false_alarms():
        return [line for line in log.read_text().splitlines() if "has gone on past slot" in line]

    # A snapshot is written every 512 segments, which at full load is every few minutes. Changes hurry that.
    with topic.writing(per_second=500):
        deadline = time.monotonic() + 100
        for number in itertools.count(1 << 20):
            change = ConfigEntry("max.message.bytes", str(number), incremental_operation=AlterConfigOpType.SET)
            resource = ConfigResource("topic", topic.name, incremental_configs=[change])
            admin.incremental_alter_configs([resource])[resource].result()
            if number % 100 == 0 and (false_alarms() or time.monotonic() > deadline):
                break
    assert not false_alarms(), false_alarms()[0]
