"""P1: an acknowledged record is never lost, whatever another user who may write the same topic sends.

A user can tell which producer ids will be given out next, and can write any id in a batch.
"""

import struct

from confluent_kafka import Consumer, Producer, TopicPartition

import raw_kafka as kafka
from cluster import wait_until
from kits.hostile_user import SETTINGS, Secured, ask

INIT_PRODUCER_ID = 22


def test_a_batch_under_the_next_producer_id_swallows_nobodys_record(tmp_path):
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster:
        (broker,) = cluster.start().brokers
        topic = cluster.create_topic(1)
        thief, van = [cluster.add_user(("WRITE", "TOPIC", topic)) for _ in range(2)]
        with cluster.logged_in(broker.kafka, thief) as link:
            answer = ask(link, kafka.frame(INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 1000)))
            (own_id,) = struct.unpack_from(">q", answer, 10)
            for later_id in range(own_id + 1, own_id + 11):
                for sequence in range(5):
                    batch = kafka.batch(kafka.record(b"forged"), sequence=(later_id, 0, sequence))
                    ask(link, kafka.produce_frame(topic, 0, batch))

        where, acknowledged = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}, {}

        def note(error, message):
            if not error:
                acknowledged[message.offset()] = message.value()

        producer = Producer(where | cluster.client_security(van) | {"enable.idempotence": True})
        for number in range(8):
            producer.produce(topic, b"scan %d" % number, on_delivery=note)
            producer.flush(30)

        consumer = Consumer(where | cluster.client_security() | {"group.id": "checking"})
        _, end = consumer.get_watermark_offsets(TopicPartition(topic, 0), 30)
        consumer.assign([TopicPartition(topic, 0, 0)])
        stored = {it.offset(): it.value() for it in consumer.consume(end, 30)}
        consumer.close()
        print(f"acknowledged {acknowledged}\nstored there {[stored.get(it) for it in acknowledged]}")
        assert len(acknowledged) == 8
        assert {offset: stored.get(offset) for offset in acknowledged} == acknowledged


def test_a_batch_under_another_users_very_id_takes_none_of_its_sequence_numbers(tmp_path):
    """Whoever may read the topic sees the id in every batch."""
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster:
        (broker,) = cluster.start().brokers
        topic = cluster.create_topic(1)
        users = [cluster.add_user(("WRITE", "TOPIC", topic)) for _ in range(2)]
        with cluster.logged_in(broker.kafka, users[0]) as thief, cluster.logged_in(broker.kafka, users[1]) as van:
            answer = ask(van, kafka.frame(INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 1000)))
            (id,) = struct.unpack_from(">q", answer, 10)

            def write(link, epoch, sequence):
                """Returns the error and the offset."""
                batch = kafka.batch(kafka.record(b"a scan"), sequence=(id, epoch, sequence))
                answer = ask(link, kafka.produce_frame(topic, 0, batch))
                return struct.unpack_from(">hq", answer, 18 + len(topic))

            wait_until(lambda: write(thief, 0, 0)[0] == 0, "a first write")
            assert write(thief, 9, 0) == (0, 1)
            assert [write(van, 0, 0), write(van, 0, 1), write(van, 0, 0)] == [(0, 2), (0, 3), (0, 2)]
