"""A broker that is slow, but never silent for long enough to lose an election."""

import contextlib
import ctypes
import os
import select
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import raw_kafka
from chaos.network import Network, put_relays_between
from cluster import wait_until
from traffic import Topic

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RETURN = 26, 27, 6


@contextlib.contextmanager
def stuttering(broker):
    is_over = threading.Event()

    def keep_stopping():
        while not is_over.wait(0.03):
            os.kill(broker.pid, signal.SIGSTOP)
            time.sleep(0.15)
            os.kill(broker.pid, signal.SIGCONT)

    stopping = threading.Thread(target=keep_stopping)
    stopping.start()
    try:
        yield
    finally:
        is_over.set()
        stopping.join()


def leaders(broker):
    status = broker.status()
    return [log["leader"] for log in [status["catalog"], *status["shards"]]]


def test_a_broker_that_limps_is_named_leads_nothing_and_leads_again_once_it_is_well(start_cluster):
    cluster = start_cluster(shards=3)
    topic = Topic(cluster, partitions=12, record_size=200)
    cluster.wait_in_sync()
    victim = cluster.brokers[cluster.status()["catalog"]["leader"]]
    witness = cluster.brokers[(victim.id + 1) % 3]
    with topic.writing(per_second=500):
        wait_until(lambda: victim.id in leaders(witness)[1:], "the victim to lead a shard")
        with stuttering(victim):
            named = f"broker {victim.id} limps: it keeps pausing"
            wait_until(lambda: any(named in it for it in witness.status()["troubles"]), named)
            wait_until(lambda: not {victim.id, None} & {*leaders(witness)}, "others to lead")
            topic.wait_for_progress()
        wait_until(lambda: victim.id in leaders(witness), "the victim to lead again")
        cluster.wait_for_all(lambda status: f"broker {victim.id} limps" not in str(status["troubles"]), "the complaint to end")
    topic.check()


def test_a_broker_that_limps_for_long_loses_its_replicas(start_cluster):
    cluster = start_cluster(brokers=4, shards=4, settings={"repair.after": "2s"})
    topic = Topic(cluster, partitions=12, record_size=200)
    cluster.wait_in_sync()
    witness, victim = cluster.brokers[0], cluster.brokers[3]

    def is_replaced():
        shards = witness.status()["shards"]
        return all(len({*it["replicas"]} & {*it["in_sync"]} - {victim.id}) == 3 for it in shards)

    assert not is_replaced()
    with topic.writing(per_second=500), stuttering(victim):
        wait_until(is_replaced, "three other replicas of every shard to be in sync")
        topic.wait_for_progress()
    topic.check()


def test_a_broker_whose_link_is_slow_hangs_up_on_its_clients(start_cluster, ports):
    cluster = start_cluster(shards=3)
    topic = Topic(cluster, partitions=12, record_size=200)
    victim, witness, _ = cluster.brokers
    for broker in cluster.brokers:
        broker.kill()
    with contextlib.closing(Network()) as network:
        processes = {it.id: (it, cluster.peer_port(it)) for it in cluster.brokers}
        put_relays_between(network, processes, ports)
        for broker in cluster.brokers:
            broker.restart()
        cluster.wait_in_sync()
        with topic.writing(per_second=500), raw_kafka.connect(victim.kafka) as stuck:
            wait_until(lambda: victim.id in leaders(witness)[1:], "the victim to lead a shard")
            # As a client whose request is stuck on the way: only a reset makes it look for another leader.
            stuck.sendall(raw_kafka.sized(b"\0\x12\0\0\0\0\0\1" + raw_kafka.string("stuck")))
            assert stuck.recv(1 << 16)
            network.delays[victim.id] = 0.1
            cluster.wait_for_trouble(f"broker {victim.id} limps: .*check its link")
            wait_until(lambda: not {victim.id, None} & {*leaders(witness)}, "others to lead")
            wait_until(lambda: select.select([stuck], [], [], 0)[0], "the victim to hang up")
            topic.wait_for_progress()
            network.delays.clear()
        topic.check()


@contextlib.contextmanager
def losing_packets(connection):
    """The kernel drops every packet that comes for it, before TCP sees that."""
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))
    yield
    connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def test_a_client_learns_of_the_hang_up_once_a_link_that_lost_it_is_mended(start_cluster, ports):
    cluster = start_cluster(shards=3)
    victim, witness, _ = cluster.brokers
    for broker in cluster.brokers:
        broker.kill()
    with contextlib.closing(Network()) as network:
        put_relays_between(network, {it.id: (it, cluster.peer_port(it)) for it in cluster.brokers}, ports)
        for broker in cluster.brokers:
            broker.restart()
        cluster.wait_in_sync()
        wait_until(lambda: victim.id in leaders(witness)[1:], "the victim to lead a shard")
        hang_ups = lambda: Path(victim.log).read_text().count("resets its clients' connections")
        # As a producer with five requests in flight: it sends nothing that would draw another reset.
        with raw_kafka.connect(victim.kafka) as stuck:
            stuck.sendall(raw_kafka.sized(b"\0\x12\0\0\0\0\0\1" + raw_kafka.string("stuck")))
            assert stuck.recv(1 << 16)
            with losing_packets(stuck):
                before, network.delays[victim.id] = hang_ups(), 0.1
                wait_until(lambda: hang_ups() > before, "the victim to hang up", seconds=30)
                time.sleep(1.5)
                network.delays.clear()
            assert select.select([stuck], [], [], 5)[0], "the client waits on a connection that the broker has forgotten"
