"""An old cluster that reaches the bucket looks into it every 4 s, and stops acknowledging then (P2)."""

import time

import raw_kafka
from cluster import weir
from traffic import Topic


def test_an_old_cluster_that_reaches_the_bucket_stops_acknowledging_soon(start_cluster, tmp_path):
    # With the default seal.interval, of a minute.
    old = start_cluster(shards=1, settings={"log.capacity": "128MiB"})
    topic = Topic(old)
    time.sleep(3)
    config = [f"--config={old.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new"]
    assert "generation 1" in weir("restore", *config, "--accept-data-loss")

    # As long as a restore's own roll call lasts, and more.
    time.sleep(35)
    code = raw_kafka.probe(old.leader(), topic)
    assert code != 0, f"acknowledged, and never to be sealed; troubles: {old.status()['troubles']}"
