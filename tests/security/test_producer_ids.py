"""P1: an acknowledged record is never lost, whatever another user who may write the same topic sends.

A user can tell which producer ids will be given out next, and can write any id in a batch.
"""

import struct
import time
from functools import partial

import crc32c
import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

import raw_kafka as kafka
from cluster import wait_until
from kits.elections import no_election_without_a_stall
from kits.hostile_user import SETTINGS, ask
from kits.settling import settle
from secured import Secured
from traffic import Topic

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


IN_A_REQUEST, REQUESTS = 14_000, 4
# rustc-hash multiplies by this and rotates left by 26, so its results can be chosen.
INVERSE = pow(0xF1357AEA2E62A9C5, -1, 1 << 64)


def colliding_ids():
    """Their hashes agree in the 24 lowest bits, which pick the bucket, and the 7 highest, which are the tag."""
    for number in range(1, 1 << 31):
        if (producer := number * INVERSE % (1 << 64)) < 1 << 63:
            yield producer


def ordinary_ids():
    yield from range(1 << 62, 1 << 63)


def batch(producer):
    now = int(time.time() * 1000)
    checked = struct.pack(">hiqqqhii", 0, 0, now, now, producer, 0, 0, 1) + kafka.record(b"")
    return struct.pack(">q", 0) + kafka.sized(struct.pack(">ibI", -1, 2, crc32c.crc32c(checked)) + checked)


def produce_frame(topic, ids):
    """One megabyte: a record from each of 14,000 producers."""
    parts = [struct.pack(">i", 0) + kafka.sized(batch(next(ids))) for _ in range(IN_A_REQUEST)]
    head = struct.pack(">hhii", -1, -1, 30_000, 1) + kafka.string(topic)
    return kafka.frame(kafka.PRODUCE, 3, head + struct.pack(">i", len(parts)) + b"".join(parts))


@pytest.mark.parametrize("ids", [ordinary_ids, colliding_ids])
@pytest.mark.timed
def test_chosen_producer_ids_hold_up_no_shard_of_a_cluster_without_logins(start_cluster, ids):
    """A producer id is whatever the client writes in its batch, and every replica keeps those in a hash table.

    docs/security.md: no step of what a client sends holds a thread that acknowledges for more than a few
    milliseconds. SECURITY.md: no client causes an election.

    With logins a forged id may be refused before it reaches a table. Here it cannot be.
    """
    cluster = start_cluster(shards=1, settings={"log.capacity": "512MiB"})
    topic = Topic(cluster, partitions=1)
    topic.write(1)
    ids = ids()
    requests = [produce_frame(topic.name, ids) for _ in range(2 * REQUESTS)]

    def is_taken(request):
        leader, began = cluster.leader(), time.monotonic()
        answer = kafka.exchange(leader.kafka, request)
        assert (waited := time.monotonic() - began) < 2, f"the shard was held up for {waited:.1f} s"
        codes = {it[1] for it in struct.iter_unpack(">ihqq", answer[14 + len(topic.name) : -4])} if answer else {None}
        return codes == {0} or blame(*codes)

    settle(cluster)
    with no_election_without_a_stall(cluster) as blame:
        for request in requests:
            wait_until(partial(is_taken, request), "the batches to be taken")
    assert topic.bounds(0)[1] == 1 + 2 * REQUESTS * IN_A_REQUEST
