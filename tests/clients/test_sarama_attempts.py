"""P3: a producer that a partition does not know carries on.

sarama makes four attempts. One dead connection can cost it two: its refresh of the metadata closes the
connection again under the retry, which fails at once with "broker not connected". So it cannot make
the three that a new leader wants of other producers. That befalls one in twenty or fifty, hence the crowd.
"""

import pytest

from cluster import wait_until
from stock import SARAMA
from test_holes import restore_and_resume
from test_idempotence import ends
from topic import PARTITIONS, Topic

CROWD = 150


def send_from_all(topic, producers):
    """Returns what failed. They send a few at a time, so that no starved machine is to blame."""
    for at in range(0, len(producers), 10):
        some = producers[at : at + 10]
        before = [len(it.events("acked", "failed")) for it in some]
        for producer in some:
            producer.tell(topic.new_records(40))
        for producer, had in zip(some, before):
            wait_until(lambda: len(producer.events("acked", "failed")) >= had + 40, "every answer")
    return [event for producer in producers for event in producer.events("failed")]


@pytest.mark.weir_only
def test_no_sarama_producer_fails_a_send_after_a_restore(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap).create() as topic:
        producers = [topic.start(SARAMA, "produce", idempotent=True) for _ in range(CROWD)]
        assert not send_from_all(topic, producers)
        restore_and_resume(cluster)
        wait_until(lambda: ends(cluster, topic) > PARTITIONS << 32, "every partition's hole")
        cluster.wait_in_sync()
        failed = send_from_all(topic, producers)
        assert not failed, f"{len(failed)} records failed on a healthy cluster: {failed[0]}"
