"""Under LogAppendTime, the answer to a retry gives the time that the record has, as Kafka's does."""

import time
import uuid

import pytest

from cluster import SMALL_LOG
from kits import record_requests as wire


@pytest.mark.weir_only
def test_a_duplicate_is_acknowledged_with_the_time_of_its_record(start_cluster):
    bootstrap = start_cluster(brokers=1, settings=SMALL_LOG).bootstrap
    topic = f"scans-{uuid.uuid4().hex[:8]}"
    connection = wire.Connection(wire.create_topic(bootstrap, topic, message_timestamp_type="LogAppendTime")[0])
    batch = wire.batch(wire.record(b"a scan"), sequence=(7, 0, 0))
    first = connection.produce(topic, 0, batch)
    time.sleep(0.5)
    retry = connection.produce(topic, 0, batch)
    (stored,) = wire.batches(connection.fetch(topic, 0, 0).records)

    assert (first.error, first.base, first.append_time) == (0, 0, stored.max_timestamp)
    assert (retry.error, retry.base) == (0, 0)
    assert retry.append_time == stored.max_timestamp, f"it is {retry.append_time - stored.max_timestamp} ms late"
