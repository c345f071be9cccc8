"""A consumer that sets its rack, and nothing else, reads from the replica there (KIP-392)."""

import re
import time

import pytest

from chaos.history import Recorder
from chaos.plan import rack_of
from chaos.relays import Relays
from chaos.stage import Stage
from cluster import claim_ports, http, wait_until
from stock import LIBRDKAFKA, each_client
from topic import Topic, check_read_once, records_of

pytestmark = pytest.mark.weir_only


@pytest.fixture
def stage(tmp_path):
    """Three brokers in three racks, with one shard, and links that can be cut."""
    claim, port = claim_ports()
    recorder = Recorder(tmp_path / "history", "test")
    with claim, Stage(tmp_path, Relays(port, recorder), 3, recorder, {}, False) as stage:
        stage.start_bucket()
        founded = stage.weir("found", f"--config={stage.brokers[0].config}", "--brokers=3", "--shards=1")
        assert founded.returncode == 0, founded.stderr
        for broker in stage.brokers:
            broker.start()
        wait_until(lambda: all(broker.ready() for broker in stage.brokers), "the brokers")
        assert stage.settle(0)
        yield stage


def served(broker, rack):
    """The bytes that it has sent to readers in the `same` rack, or an `other`."""
    metrics = http(f"{broker.admin}/metrics")
    return int(re.search(rf'by_rack_total{{rack="{rack}"}} (\d+)', metrics)[1])


def a_follower(stage):
    """One that leads nothing, once the shard is with the broker that it will stay with."""

    def find():
        status = stage.brokers[0].status()
        (shard,), catalog = status["shards"], status["catalog"]
        others = [it for it in stage.brokers if it.id not in (shard["leader"], catalog["leader"])]
        return shard["leader"] == shard["replicas"][0] and others[0]

    return wait_until(find, "the shard's preferred leader")


@each_client("racks")
def test_a_consumer_reads_in_its_rack_and_leaves_a_follower_that_is_cut_off_or_dead(stage, client):
    follower = a_follower(stage)
    others = [broker for broker in stage.brokers if broker is not follower]
    with Topic(",".join(stage.target.addresses)).create() as topic:
        producer = topic.start(LIBRDKAFKA, "produce", idempotent=True)

        def write_and_read():
            assert not topic.send(producer, topic.new_records(40))
            wait_until(lambda: len(set(records_of(consumer))) >= len(topic.given), "the reader")

        def wait_for_its_return():
            def is_back():
                before = [served(broker, "other") for broker in others]
                write_and_read()
                return before == [served(broker, "other") for broker in others]

            wait_until(is_back, "the consumer to read from the follower alone")

        # History comes through the follower as well.
        assert not topic.send(producer, topic.new_records(100))
        assert stage.settle(0)
        consumer = topic.start(client, "consume", rack=rack_of(follower.id))
        write_and_read()
        assert served(follower, "same") > 50_000
        wait_for_its_return()

        links = [(follower.id, broker.id) for broker in others]
        with stage.network.cut([*links, *(link[::-1] for link in links)]):
            began = time.monotonic()
            write_and_read()
            print(f"{client.name} left a follower that was cut off in {time.monotonic() - began:.1f} s")
        wait_for_its_return()

        follower.stop()
        began = time.monotonic()
        write_and_read()
        print(f"{client.name} left a dead follower in {time.monotonic() - began:.1f} s")
        follower.start()
        wait_until(follower.ready, "the follower to return")
        wait_for_its_return()
        check_read_once(topic.check_stored(LIBRDKAFKA), consumer)

        leader = stage.brokers[follower.status()["shards"][0]["leader"]]
        leader.stop()
        began = time.monotonic()
        write_and_read()
        print(f"{client.name} went on after the leader's death in {time.monotonic() - began:.1f} s")
        leader.start()
        wait_until(leader.ready, "the old leader to return")

        producer.finish()
        # Each program ends at the first error that reaches it.
        # One that loses its coordinator may go back to its last commit.
        assert set(records_of(consumer)) == set(topic.check_stored(LIBRDKAFKA))
        consumer.finish()
