"""Every client writes records, and finds them again by time."""

import time

import pytest

from cluster import wait_until, weir
from kits import any_request
from stock import CLIENTS, LIBRDKAFKA, each_client
from topic import Topic, check_read_once, records_of


@pytest.mark.parametrize(
    "client, codec",
    [pytest.param(c, codec, id=f"{c.name}-{codec}") for c in CLIENTS for codec in c.codecs],
)
def test_compressed_batches_are_stored_as_they_were_sent(topic, client, codec):
    topic.produce(client, rounds=2, codec=codec)
    _, codecs = topic.observer.stored(topic.name)
    # librdkafka silently stops compressing if it dislikes the versions that a broker lists. Any
    # client may leave a batch uncompressed when that is smaller.
    assert codecs - {None} == {codec}


@each_client()
def test_a_client_reads_every_codec_that_it_writes(topic, client):
    for codec in (None, *client.codecs):
        stored = topic.produce(client, codec=codec)
    check_read_once(stored, topic.start(client, "consume"))


def check_seek(topic, client, stored, fraction):
    """Seeks to the time of a record inside a batch, that far through its partition."""
    partition = [record for record in stored if record.partition == 1]
    timestamp = partition[int(len(partition) * fraction)].timestamp
    first = next(record for record in partition if record.timestamp >= timestamp)
    group = f"{topic.group}-{fraction}"
    reader = topic.start(client, "seek", partition=1, timestamp=timestamp, group=group)
    check_read_once(partition[first.offset :], reader)


@each_client()
def test_a_client_seeks_by_time(topic, client):
    check_seek(topic, client, topic.produce(LIBRDKAFKA, rounds=3, codec="gzip"), 0.5)


@pytest.mark.weir_only
@each_client()
def test_a_client_seeks_into_sealed_history_and_reads_on_into_the_tail(shared_cluster, topic, client):
    for _ in range(2):
        topic.produce(LIBRDKAFKA, rounds=2, codec="gzip")
        shared_cluster.wait_sealed()
    gets = shared_cluster.bucket.stats()["gets"]
    check_seek(topic, client, topic.produce(LIBRDKAFKA), 0.3)
    assert shared_cluster.bucket.stats()["gets"] > gets, "nothing was read from the bucket"


def membership(topic, group):
    """The group's one member and its generation, which only a heartbeat can find out."""
    (member,) = wait_until(lambda: topic.observer.assignments(group), f"the member of {group}")
    with any_request.Link(any_request.coordinator(topic.bootstrap.split(",")[0], group)) as link:
        beats = (link.ask("Heartbeat", 4, GroupId=group, MemberId=member, GenerationId=it) for it in range(100))
        return member, [beat["ErrorCode"] for beat in beats].index(0)


@pytest.mark.weir_only
@pytest.mark.parametrize("warm", [0, 1], ids=["all_partitions_cold", "one_partition_warm"])
def test_consumers_wait_out_an_outage_of_the_bucket_with_no_rebalance_and_skip_nothing(start_cluster, warm):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "256MiB", "seal.interval": "1s"})
    with Topic(cluster.bootstrap) as absent:
        topic = absent.create()
        topic.produce(LIBRDKAFKA)
        cluster.wait_sealed()
        if warm:
            weir("topic", "trim", topic.name, "--partition=0", "--before=end", "--yes", "--bootstrap", cluster.bootstrap)
        sealed = len(topic.given) - warm * sum(ack["partition"] == 0 for ack in topic.acks)
        # This empties the tail and the cache of cold reads.
        cluster.stop()
        cluster.start()
        cluster.bucket.set_faults(down=True)

        consumers = {client.name: topic.start(client, "consume", group=client.name) for client in CLIENTS}
        before = {group: membership(topic, group) for group in consumers}
        topic.acks.clear()
        assert not topic.send(topic.start(LIBRDKAFKA, "produce"), topic.new_records(100))
        readable = warm * sum(ack["partition"] == 0 for ack in topic.acks)
        # Longer than any client's wait and the hold together.
        time.sleep(15)
        for group, consumer in consumers.items():
            wait_until(lambda it=consumer: len(records_of(it)) == readable, f"{group} to read the warm records")
        assert {group: membership(topic, group) for group in consumers} == before

        cluster.bucket.set_faults()
        for group, consumer in consumers.items():
            wait_until(lambda it=consumer: len(records_of(it)) >= sealed + 100, f"{group} to read every record")
            assert len(set(records_of(consumer))) == len(records_of(consumer)) == sealed + 100
