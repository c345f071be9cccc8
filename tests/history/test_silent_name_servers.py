"""P8: without the bucket, all but cold reads carries on. Here the bucket is lost because the name servers
are silent, as when a site's uplink fails. The records that are read are in the logs, and not in the bucket."""

import time

import pytest

from history.relay import Relay
from kits.single_links import preload_faults
from traffic import Topic

# So little memory that a short outage leaves a backlog which is only on the disks.
SETTINGS = {"log.capacity": "512MiB", "memory": "128MiB", "seal.interval": "1s"}


@pytest.mark.parametrize("fault", ["dns_is_silent"])
def test_unsealed_records_are_read_while_the_buckets_name_cannot_be_looked_up(start_cluster, tmp_path, fault):
    cluster = start_cluster(shards=9, settings=SETTINGS)
    with Relay(cluster.bucket.url) as relay:
        for broker in cluster.brokers:
            broker.command.append(f"--set=bucket.endpoint={relay.url.replace('127.0.0.1', 'bucket.test')}")
        switches = preload_faults(cluster, tmp_path)
        # It is sealed, which shows that the name works. It is not read again.
        Topic(cluster, name="earlier", partitions=9).write(90)
        cluster.wait_sealed()
        topic = Topic(cluster, partitions=9)

        for own in switches:
            (own / fault).touch()
        relay.cut()
        with topic.writing(per_second=5000, at_most=120_000):
            time.sleep(30)

        for _ in range(3):
            found = sum(map(len, topic.read(seconds=15).values()))
            assert found == topic.count(), f"in 15 s, {found} of {topic.count()} unsealed records were read"
