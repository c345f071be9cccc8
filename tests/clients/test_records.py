"""Every client writes records, and finds them again by time."""

import pytest

from stock import CLIENTS, LIBRDKAFKA, each_client
from topic import check_read_once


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
