"""Every client leaves a leader that is cut off from its peers, though that one still answers it."""

import time

import pytest

from cluster import wait_until
from kits.single_links import SMALL, between, relays_between
from stock import each_client
from topic import Topic, records_of

pytestmark = pytest.mark.weir_only

# A client that is sent to a replica at random may need many tries, with seconds between them.
PATIENCE = 150


@each_client()
def test_a_client_produces_and_reads_past_a_broker_that_is_cut_off(start_cluster, ports, client):
    def write_and_read():
        records = topic.new_records(20)

        def all_are_acknowledged():
            # A client that gives up early has told its caller so, and the caller sends again.
            records[:] = topic.send(producer, records[:])
            return not records

        wait_until(all_are_acknowledged, "acknowledgements", seconds=PATIENCE)
        acked = {ack["key"] for ack in topic.acks[:]}
        wait_until(lambda: acked <= {it.key for it in records_of(consumer)}, "the reader", seconds=PATIENCE)

    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network, Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(client, "produce", acks="all" if client.name == "kafka-go" else None)
        consumer = topic.start(client, "consume")
        write_and_read()
        ill = cluster.leader()
        with network.cut(between(ill, [it for it in cluster.brokers if it is not ill])):
            time.sleep(2)
            write_and_read()
        producer.kill()
        consumer.kill()
