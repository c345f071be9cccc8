"""Links between brokers are cut, while clients still reach every broker.

P8 and the README: a broker that is cut off is replaced, and the rest carries on. Here the others take
over within a second. But clients still reach it, and ask no other broker who leads while it answers.
"""

import asyncio
import contextlib
import itertools
import ssl
import struct
import subprocess
import time
from urllib.error import HTTPError

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

import raw_groups
import raw_kafka
from cluster import ROOT, http, wait_until
from kits import any_request
from kits.single_links import SMALL, between, catalog_leader, relays_between, take_the_catalog_from, within
from raw_groups import array
from raw_kafka import string
from traffic import Topic

PATIENCE = 75


def leader_of(topic):
    found = topic.admin().list_topics(topic.name, timeout=30).topics[topic.name]
    return topic.cluster.brokers[found.partitions[0].leader]


def send(topic, producer, partition, acknowledged):
    def note(error, _):
        if not error:
            acknowledged.add(id(producer))

    producer.produce(topic.name, b"a record", partition=partition, on_delivery=note)


def all_acknowledged(producers, acknowledged):
    def is_so():
        for producer in producers:
            producer.poll(0)
        return len(acknowledged) == len(producers)

    return within(PATIENCE, is_so)


@pytest.mark.parametrize("age", ["running", "new"])
def test_producers_find_the_leaders_past_a_broker_that_is_cut_off(start_cluster, ports, age):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=1)
        ill = leader_of(topic)
        others = [it for it in cluster.brokers if it is not ill]

        def start():
            # Each is given the addresses of all three brokers.
            producers, acknowledged = [topic.producer() for _ in range(30)], set()
            for producer in producers:
                send(topic, producer, 0, acknowledged)
            return producers, acknowledged

        if age == "running":
            producers, acknowledged = start()
            assert all_acknowledged(producers, acknowledged)
        with network.cut(between(ill, others)):
            time.sleep(10)
            if age == "running":
                acknowledged.clear()
                for producer in producers:
                    send(topic, producer, 0, acknowledged)
            else:
                producers, acknowledged = start()
            all_acknowledged(producers, acknowledged)
            stuck = len(producers) - len(acknowledged)
            leaders = [it["leader"] for it in others[0].status()["shards"]]
            for producer in producers:
                producer.purge()
            assert not stuck, (
                f"broker {ill.id} is cut off from its peers, and the shards are led by {leaders}, "
                f"but {stuck} of {len(producers)} {age} producers wrote nothing in {PATIENCE} s"
            )


def test_consumers_find_the_leader_past_a_broker_that_is_cut_off(start_cluster, ports):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network, contextlib.ExitStack() as stack:
        topic = Topic(cluster, partitions=1)
        ill = leader_of(topic)
        others = [it for it in cluster.brokers if it is not ill]
        earliest = {"auto.offset.reset": "earliest"}
        consumers = [stack.enter_context(topic.consumer(f"group-{it}", **earliest)) for it in range(8)]
        for consumer in consumers:
            consumer.subscribe([topic.name])

        def those_that_miss_a_new_record():
            def is_stored():
                return any(raw_kafka.probe(it, topic) == 0 for it in [*others, ill] if it.pid)

            def all_have_it():
                waiting[:] = [it for it in waiting if not (got := it.poll(0)) or got.error()]
                return not waiting

            wait_until(is_stored, "a record to be acknowledged")
            waiting = list(consumers)
            within(PATIENCE, all_have_it)
            return len(waiting)

        assert not those_that_miss_a_new_record()
        with network.cut(between(ill, others)):
            time.sleep(10)
            with pytest.raises(OSError):
                http(f"{ill.admin}/readyz")
            stuck = those_that_miss_a_new_record()
            assert not stuck, f"{stuck} of {len(consumers)} consumers got nothing in {PATIENCE} s"


def leaders_named_by(broker, topic):
    """Those of its partitions, and the brokers that are listed, from Metadata v0."""
    with raw_kafka.connect(broker.kafka) as link, link.makefile("rb") as stream:
        link.sendall(raw_kafka.frame(raw_kafka.METADATA, 0, struct.pack(">i", 1) + raw_kafka.string(topic.name)))
        stream.read(8)

        def number(size=4):
            return int.from_bytes(stream.read(size), "big", signed=True)

        def listed_broker():
            id, _host, _port = number(), stream.read(number(2)), number()
            return id

        def leader():
            _error, _index, leader = number(2), number(), number()
            _replicas, _in_sync = stream.read(4 * number()), stream.read(4 * number())
            return leader

        listed = {listed_broker() for _ in range(number())}
        _topics, _error, _name = number(), number(2), stream.read(number(2))
        return {leader() for _ in range(number())}, listed


def test_one_cut_link_hides_no_leader_from_clients(start_cluster, ports):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic, third = Topic(cluster, partitions=6), catalog_leader(cluster)
        one, other = [it for it in cluster.brokers if it is not third]

        def names_live_leaders(broker):
            leaders, listed = leaders_named_by(broker, topic)
            return leaders <= listed and leaders == leaders_named_by(third, topic)[0]

        with network.cut(between(one, [other])):
            time.sleep(3)
            assert within(30, lambda: names_live_leaders(one) and names_live_leaders(other))


def test_a_broker_names_a_leader_all_through_the_first_seconds_of_a_cut_from_it(start_cluster, ports):
    """kafka-go fails its writes without a retry once it has been told that nobody leads."""
    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=1)
        leader, catalogs = leader_of(topic), catalog_leader(cluster)
        asked = next(it for it in cluster.brokers if it not in (leader, catalogs))
        wait_until(lambda: leaders_named_by(asked, topic)[0] == {leader.id}, "it to know the topic")
        with network.cut(between(asked, [leader])):
            until = time.monotonic() + 5
            while time.monotonic() < until:
                leaders, listed = leaders_named_by(asked, topic)
                assert leaders <= listed, "it names no leader"
                time.sleep(0.02)


COORDINATOR_NOT_AVAILABLE = 15


def coordinator_named_by(broker, tls):
    with raw_kafka.connect(broker.kafka) as plain, tls(plain) as link, link.makefile("rb") as stream:
        link.sendall(raw_kafka.frame(raw_groups.FIND_COORDINATOR, 0, raw_kafka.string("billing")))
        error, named = struct.unpack(">8xhi", stream.read(14))
        return error, named


def end_tls(network, port, broker, context):
    """A proxy, which dials the broker once the handshake is over."""

    async def carry(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(*broker.kafka.split(":"))
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    listening = asyncio.start_server(serve, "127.0.0.1", port, ssl=context)
    network.servers.append(asyncio.run_coroutine_threadsafe(listening, network.loop).result())


@pytest.mark.parametrize("ended_by", ["the broker", "a proxy"])
def test_a_broker_that_is_cut_off_names_only_peers_that_run(start_cluster, ports, tmp_path, ended_by):
    """A broker that is cut off tells running peers from dead ones, also where their ports have TLS (P8)."""
    subprocess.run([ROOT / "scripts/secrets", tmp_path], check=True, capture_output=True)
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    cluster = start_cluster(shards=1, settings=SMALL)
    proxies = {broker: next(ports) for broker in cluster.brokers if ended_by == "a proxy"}
    for broker in cluster.brokers:
        if proxies:
            broker.command += [f"--set=kafka.advertise=127.0.0.1:{proxies[broker]}"]
        else:
            broker.command += [f"--set=tls.certificate={certificate}", f"--set=tls.key={key}"]
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=certificate)
    server.load_cert_chain(certificate, key)
    tls = contextlib.nullcontext if proxies else lambda it: client.wrap_socket(it, server_hostname="localhost")

    with relays_between(cluster, ports) as network:
        for broker, port in proxies.items():
            end_tls(network, port, broker, server)
        ill = cluster.leader()
        others = [it for it in cluster.brokers if it is not ill]
        with network.cut(between(ill, others)):
            named = [(0, it.id) for it in others]
            wait_until(lambda: coordinator_named_by(ill, tls) in named, "it to name another", 30)
            for broker in others:
                broker.kill()
            names_none = lambda: coordinator_named_by(ill, tls)[0] == COORDINATOR_NOT_AVAILABLE
            wait_until(names_none, "it to miss them", 30)
            for _ in range(4):
                time.sleep(0.5)
                assert names_none(), "it names a dead broker"


def check_that_topics_can_be_created(cluster, witness):
    names, errors = (f"topic-{number}" for number in itertools.count()), []

    def is_created():
        admin, name = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), next(names)
        asked = admin.create_topics([NewTopic(name, 1)], request_timeout=10, operation_timeout=5)
        try:
            return asked[name].result() is None
        except KafkaException as error:
            errors.append(str(error))

    time.sleep(10)
    # Several on end, since a client may happen to ask a broker that does not hear broker 0.
    assert within(60, lambda: all(is_created() for _ in range(8))), (
        f"broker {witness.status()['catalog']['leader']} leads the catalog with a majority, "
        f"but in 60 s {len(errors)} of {next(names)[6:]} new admin clients were refused: {errors[-1]}"
    )


@pytest.mark.parametrize("fault", ["one link", "hears nobody"])
def test_topics_can_be_created_while_one_broker_is_out_of_touch(start_cluster, ports, fault):
    """P8: changes to topics are refused only without the catalog's majority. Here it has one, and two
    brokers of three would serve the request. But Metadata sends every admin client to the third.
    """
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        first = cluster.brokers[0]
        take_the_catalog_from(cluster, first)
        leader = catalog_leader(cluster)
        (third,) = [it for it in cluster.brokers if it not in [first, leader]]
        cuts = {
            "one link": between(first, [leader]),
            "hears nobody": [(leader.id, first.id), (third.id, first.id)],
        }.get(fault, between(third, [leader]))
        with network.cut(cuts):
            check_that_topics_can_be_created(cluster, leader)


DESCRIBE_CONFIGS, UNKNOWN_TOPIC = 32, 3


def describe_configs(broker, name):
    resource = b"\2" + string(name) + struct.pack(">i", -1)
    answer = raw_kafka.exchange(broker.kafka, raw_kafka.frame(DESCRIBE_CONFIGS, 1, array([resource]) + b"\0"))
    return struct.unpack_from(">h", answer, 12)[0]


def test_an_admin_request_is_not_told_that_a_topic_which_exists_is_unknown(start_cluster):
    """P8: "never a wrong answer". A broker that is out of touch with the catalog must not say that a topic does not exist."""
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB"})
    Topic(cluster).write(100)
    gone, rebooted, absent = cluster.brokers
    absent.kill()
    missed = Topic(cluster, "missed")
    gone.kill()
    rebooted.kill()
    cluster.lose_marks(rebooted)
    rebooted.restart()
    absent.restart()
    assert wait_until(lambda: raw_kafka.probe(absent, missed), "it to serve") in raw_kafka.RETRIABLE

    # An admin client hands this code to its caller, who takes it for "gone".
    assert describe_configs(absent, missed.name) != UNKNOWN_TOPIC, "it says that the topic does not exist"


RECORDS = 100_000


@pytest.mark.parametrize("fault", ["leader"])
def test_a_shard_drains_though_the_catalogs_leader_cannot_reach_it(start_cluster, ports, fault):
    """P8: "A shard with a majority and a bucket always drains", and the catalog has its majority too. Here
    the catalog's leader cannot reach one shard's three brokers. Its two other voters reach everybody.
    """
    cluster = start_cluster(brokers=6, shards=2, settings=SMALL)
    with relays_between(cluster, ports) as network:
        topic = Topic(cluster, partitions=4)
        leader, status = catalog_leader(cluster), cluster.status()
        shard = next(it for it in status["shards"] if leader.id not in it["replicas"])
        voters = [cluster.brokers[it] for it in shard["replicas"]]
        followers = [it for it in status["catalog"]["replicas"] if it not in [leader.id, *shard["replicas"]]]
        ill = leader if fault == "leader" else cluster.brokers[followers[0]]
        topic.keep_to_shard(shard)
        # It has met its leaders, and has its producer id, before the cut.
        producer = topic.producer()
        topic.send(producer, 100)
        topic.settle(producer)

        with network.cut(between(ill, voters)):
            deadline = time.monotonic() + 90
            while topic.count() < RECORDS and time.monotonic() < deadline:
                if len(producer) < 5000:
                    topic.send(producer, 1000)
                producer.poll(0.01)
            producer.purge()
            seen = voters[0].status()["shards"][status["shards"].index(shard)]
            assert topic.count() >= RECORDS, (
                f"broker {ill.id} cannot reach brokers {shard['replicas']}; after 90 s broker "
                f"{leader.status()['catalog']['leader']} leads the catalog, and their shard has "
                f"{seen['unsealed_bytes']} bytes unsealed: {seen}"
            )


def test_a_rolling_restart_is_held_up_by_a_cut_between_two_followers(start_cluster, ports):
    """The shard is in sync, but would have no majority once its leader was stopped."""
    cluster = start_cluster(shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network:
        leader = cluster.leader()
        one, other = (it for it in cluster.brokers if it is not leader)
        with network.cut(between(one, [other])):
            assert within(PATIENCE, lambda: f"broker {one.id}: it does not reach broker {other.id}" in str(leader.status()["troubles"]))
            with pytest.raises(HTTPError, match="503"):
                http(f"{leader.admin}/readyz?cluster")
        cluster.wait_for_all(lambda it: not it["troubles"], "the link to be back")


def test_a_restarted_broker_does_not_call_a_shard_whole_before_it_has_heard_every_voter(start_cluster, ports):
    """It learns of a cut only from the heartbeats of its ends, and one of those is late."""
    cluster = start_cluster(brokers=4, shards=1, settings=SMALL)
    with relays_between(cluster, ports) as network:
        leader, one, other = (cluster.brokers[it] for it in cluster.status()["shards"][0]["replicas"])
        (restarted,) = set(cluster.brokers) - {leader, one, other}

        def passes():
            with contextlib.suppress(HTTPError):
                return http(f"{restarted.admin}/readyz?cluster")

        def has_the_leaders_report():
            with contextlib.suppress(OSError):
                return [len(it["in_sync"]) for it in restarted.status()["shards"]] == [3]

        restarted.kill()
        with network.cut(between(one, [other, restarted])):
            restarted.restart()
            wait_until(has_the_leaders_report, "the leader's report")
            assert not within(3, passes)
        wait_until(passes, "the links to be back")


@pytest.mark.xfail(strict=False, raises=pytest.RaisesExc(AssertionError, match="all are ready"), reason="the cut's 10 s begin again")
def test_a_pause_at_one_end_of_a_cut_does_not_make_every_broker_ready(start_cluster, ports):
    cluster = start_cluster(shards=1, settings=SMALL)

    def all_are_ready():
        with contextlib.suppress(HTTPError):
            return all(http(f"{it.admin}/readyz") for it in cluster.brokers)

    with relays_between(cluster, ports) as network:
        leader = cluster.leader()
        one, other = (it for it in cluster.brokers if it is not leader)
        with network.cut(between(one, [other])):
            named = f"broker {other.id}: it does not reach broker {one.id}"
            wait_until(lambda: named in str(leader.status()["troubles"]), "the cut to be named")
            one.pause()
            time.sleep(3)
            one.resume()
            assert not within(5, all_are_ready), "all are ready beside the cut"


@pytest.mark.parametrize("shards", [1, 3])
def test_some_broker_is_not_ready_beside_a_cut_between_two_followers(start_cluster, ports, shards):
    cluster = start_cluster(shards=shards, settings=SMALL)

    def refuses(broker):
        with contextlib.suppress(HTTPError):
            return not http(f"{broker.admin}/readyz")
        return True

    with relays_between(cluster, ports) as network:
        leader = cluster.leader()
        one, other = (it for it in cluster.brokers if it is not leader)
        with network.cut(between(one, [other])):
            named = f"broker {other.id}: it does not reach broker {one.id}"
            wait_until(lambda: named in str(leader.status()["troubles"]), "the cut to be named")
            assert within(PATIENCE, lambda: list(filter(refuses, cluster.brokers)) in ([one], [other]))
        wait_until(lambda: not any(map(refuses, cluster.brokers)), "every broker to be ready")


def test_a_client_that_knows_an_epoch_is_not_told_that_its_partition_is_unknown(start_cluster):
    """A broker cannot tell at once that it is cut from the catalog, and librdkafka resets its position at error 3."""
    broker = start_cluster(shards=1, settings=SMALL).brokers[0]

    def code(epoch):
        partitions = [{"PartitionIndex": 0, "CurrentLeaderEpoch": epoch, "Timestamp": -2}]
        answer = any_request.ask(broker.kafka, "ListOffsets", 5, ReplicaId=-1, Topics=[{"Name": "fresh", "Partitions": partitions}])
        return answer["Topics"][0]["Partitions"][0]["ErrorCode"]

    wait_until(lambda: code(-1) == 3, "the broker to trust its catalog")
    assert code(0) == 6
