"""`fetch.min.bytes` holds a fetch back whether or not its first record is sealed."""

from confluent_kafka import TopicPartition

from traffic import Topic


def test_a_few_sealed_records_wait_until_new_ones_make_up_min_bytes(start_cluster):
    cluster = start_cluster(settings={"seal.interval": "200ms"})
    topic = Topic(cluster, partitions=1)
    for _ in range(3):
        topic.write(1)
        cluster.wait_sealed()

    patient = {"fetch.min.bytes": 50_000, "fetch.wait.max.ms": 30_000}
    with topic.consumer(**patient) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])
        assert consumer.poll(3) is None
        topic.write(100)
        assert [record.offset() for record in consumer.consume(50, 120)] == list(range(50))
