"""Every client reads a linked topic across the gaps that its source has, and reaches its end."""

import itertools

import pytest
from confluent_kafka import Producer

from cluster import SMALL_LOG, wait_until
from kits.linking import WIDEST_GAP, Link, contents
from observer import Record
from stock import CLIENTS, KAFKA_GO
from topic import PARTITIONS, Topic, records_of, wait_to_read


@pytest.mark.weir_only
def test_every_client_reads_across_the_gaps_of_a_linked_topic_and_goes_on_after_its_promotion(start_cluster):
    source, target = (start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "300ms"}) for _ in range(2))
    link, clock = Link(source.bootstrap, target.bootstrap), itertools.count(1_700_000_000_000)

    def write(bootstrap, *ends):
        producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": "van", "compression.type": "gzip"})
        producer.init_transactions(120)
        for end in ends:
            producer.begin_transaction()
            for partition, n in itertools.product(range(PARTITIONS), range(5)):
                producer.produce(topic.name, f"{end} " * 30, f"parcel {n}", partition, timestamp=next(clock), headers={"origin": topic.name})
            assert producer.flush(120) == 0
            getattr(producer, f"{end}_transaction")(120)

    def check_all_have_read(bootstrap):
        stored = contents(bootstrap, topic.name).items()
        expected = [Record(index, it[0], it[2].decode(), it[4].decode(), topic.name, it[1][1]) for index, (records, _) in stored for it in records]
        for client, consumer in consumers:
            wait_to_read(expected, consumer)
            # It hands over markers, on Kafka too.
            read = [it for it in records_of(consumer) if client is not KAFKA_GO or it.key != "\0\0\0\1"]
            assert sorted(read) == expected, client.name

    with Topic(source.bootstrap) as topic:
        topic.create(**{"retention.ms": "-1"})
        write(source.bootstrap, "abort", "commit", "abort", "abort", "commit", "commit", "abort")
        with link.running():
            link.wait_caught_up(topic.name)
            target.wait_sealed()
            topic.bootstrap = target.bootstrap
            consumers = [(client, topic.start(client, "consume", group=client.name)) for client in CLIENTS]
            check_all_have_read(source.bootstrap)
            write(source.bootstrap, "abort", "commit", "abort")
            wait_until(lambda: contents(target.bootstrap, topic.name) == contents(source.bootstrap, topic.name), "the same records and ends")
            check_all_have_read(source.bootstrap)
        link.command("promote", "--accept-data-loss")
        write(target.bootstrap, "commit")
        assert all(records[-1][0] > WIDEST_GAP for records, _ in contents(target.bootstrap, topic.name).values())
        check_all_have_read(target.bootstrap)
