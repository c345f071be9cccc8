"""Clusters whose links can be cut one at a time. Clients and the bucket reach every broker throughout."""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

from chaos.network import Network, put_relays_between
from cluster import wait_until

SMALL = {"log.capacity": "128MiB", "seal.interval": "1s"}


@contextlib.contextmanager
def relays_between(cluster, ports, kind=Network):
    """A cut holds bytes back, and they arrive when it ends, unless `reset` has dropped them."""
    cluster.wait_in_sync()
    for broker in cluster.brokers:
        broker.kill()
    with contextlib.closing(kind()) as network:
        processes = {it.id: (it, cluster.peer_port(it)) for it in cluster.brokers}
        put_relays_between(network, processes, ports)
        for broker in cluster.brokers:
            broker.restart()
        settle(cluster)
        yield network


def settle(cluster):
    """Waits until all are in sync, and each shard is led by its preferred leader."""
    cluster.wait_in_sync()
    cluster.wait_for_all(
        lambda status: all(it["leader"] == it["replicas"][0] for it in status["shards"]),
        "the preferred leaders to lead",
    )


def catalog_leader(cluster):
    def known():
        leader = cluster.status()["catalog"]["leader"]
        return leader is not None and cluster.brokers[leader]

    return wait_until(known, "the catalog to have a leader")


def take_the_catalog_from(cluster, broker):
    while catalog_leader(cluster) is broker:
        broker.kill(signal.SIGTERM)
        broker.restart()
        settle(cluster)


def between(one, others):
    """Both directions of each link."""
    return [link for it in others for link in [(one.id, it.id), (it.id, one.id)]]


def within(seconds, condition):
    """Like `wait_until`, but returns what it found instead of failing."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def preload_faults(cluster, folder):
    """Restarts the brokers with process_faults.c. Returns the folder of each one's switches."""
    library, source = folder / "process_faults.so", Path(__file__).with_name("process_faults.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    switches = [folder / f"faults-{broker.id}" for broker in cluster.brokers]
    cluster.wait_in_sync()
    for broker, own in zip(cluster.brokers, switches):
        own.mkdir()
        broker.kill()
        broker.command = ["env", f"LD_PRELOAD={library}", f"PARTIAL_FAULTS={own}", *broker.command]
        broker.restart()
        cluster.wait_in_sync()
    settle(cluster)
    return switches
