"""P3: "After a disaster, a retry of a batch that was kept gets its offset." Also if no checkpoint in the copy has it."""

import struct
import time

import raw_kafka as kafka
from cluster import wait_until, weir
from test_restore_from_a_copy import SETTINGS, restore_without
from traffic import Topic


def batch_from(seconds_ago, value, sequence):
    dated = int((time.time() - seconds_ago) * 1000)
    checked = struct.pack(">hiqqqhii", 0, 0, dated, dated, *sequence, 1) + kafka.record(value)
    return struct.pack(">q", 0) + kafka.sized(struct.pack(">ibI", -1, 2, kafka.crc32c(checked)) + checked)


def test_a_retry_is_stored_once_however_far_back_its_batch_lies_in_a_copy_with_no_checkpoint(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SETTINGS | {"seal.interval": "20ms"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)

    def send(batch):
        wait_until(lambda: kafka.produce(broker, topic.name, 0, batch) == 0, "the batch to be taken")

    # A van that has been out of reach for an hour never hears the answer.
    late_scan = batch_from(3600, topic.value_of(0, topic.record_size), (7, 0, 0))
    send(late_scan)
    wait_until(lambda: cluster.verify()["records"] == 1, "its seal, in a range of its own")
    for number in range(1, 2000):
        send(batch_from(0, topic.value_of(number, topic.record_size), (8, 0, number - 1)))
        time.sleep(0.02)
        if len(cluster.bucket.files("*.data*")) > 70:
            break
    wait_until(lambda: cluster.verify()["records"] > number, "every record to be sealed")

    restore_without(cluster, lambda: cluster.bucket.files("*.checkpoint"))
    weir("resume", f"--admin={broker.admin}")
    send(late_scan)
    assert list(topic.read()[0].values()).count(0) == 1, "the retry was stored again"
