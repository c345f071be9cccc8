"""Brokers die, join and leave under load, and the cluster makes itself whole and even again."""

import json
import select
import socket
import struct
import time
from collections import Counter

import pytest

from cluster import WEIR, Broker, wait_until, weir
from kits.founding_by_hand import Site, comes_true
from load import checked_load, operate
from traffic import Topic


def logs(status):
    return [status["catalog"], *status["shards"]]


def is_whole(status):
    return not status["changes"] and all(
        len(log["replicas"]) == 3 and set(log["in_sync"]) == set(log["replicas"])
        for log in logs(status)
    )


def is_even(status, brokers):
    held = Counter(broker for shard in status["shards"] for broker in shard["replicas"])
    led = Counter(shard["leader"] for shard in status["shards"])
    counts = [[counter[broker] for broker in brokers] for counter in (held, led)]
    return is_whole(status) and all(max(count) - min(count) <= 1 for count in counts)


def relies_on(status, broker):
    return any(broker in log["replicas"] for log in logs(status))


def join(cluster):
    """Starts one more broker, which is told of a single peer."""
    new, first = len(cluster.brokers), cluster.port
    kafka, peer, admin = (f"127.0.0.1:{first + block + new}" for block in (0, 25, 50))
    data_dir = cluster.dir / f"broker-{new}"
    settings = {"id": new, "data_dir": data_dir, "join": json.dumps([f"127.0.0.1:{first + 26}"])}
    settings |= {"kafka.listen": kafka, "peer.listen": peer, "admin.listen": admin}
    command = [WEIR, "broker", f"--config={cluster.dir / 'broker-0.toml'}"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    described = {"id": new, "pid": None, "command": command, "data_dir": data_dir}
    described |= {"kafka": kafka, "admin": f"http://{admin}"}
    cluster.brokers.append(Broker(described, cluster.dir / f"joined-{new}.log"))
    cluster.brokers[-1].restart()


def test_a_dead_broker_is_replaced_so_that_a_second_can_die_and_takes_its_share_when_back(start_cluster):
    cluster = start_cluster(brokers=4, shards=4, settings={"repair.after": "2s"})
    with checked_load(cluster, seconds=30):
        first = cluster.brokers[cluster.status()["catalog"]["leader"]]
        first.kill()
        cluster.wait_for_all(lambda s: is_whole(s) and not relies_on(s, first.id), "the repair")

        second = cluster.brokers[cluster.status()["catalog"]["leader"]]
        second.kill()
        is_led = lambda s: all(log["leader"] not in (None, second.id) for log in logs(s))
        cluster.wait_for_all(is_led, "every log to carry on with two of its three")

        second.restart()
        first.restart()
        cluster.wait_for_all(lambda s: is_even(s, range(4)), "both to have their share again")


def test_new_brokers_take_their_share_and_added_shards_give_each_one_to_lead(start_cluster):
    cluster = start_cluster(brokers=3, shards=4)
    with checked_load(cluster, seconds=20):
        join(cluster)
        join(cluster)
        cluster.wait_for_all(lambda s: is_even(s, range(5)), "the newcomers to have their share")
        operate(cluster, "add-shards", "--total=5")
        assert len(cluster.status()["shards"]) == 5
        cluster.wait_for_all(lambda s: is_even(s, range(5)), "every broker to lead one shard")


def test_a_drain_outlives_the_planner_retires_the_broker_and_can_be_undone(start_cluster):
    cluster = start_cluster(brokers=4, shards=8)
    with checked_load(cluster, seconds=25):
        planner = cluster.brokers[cluster.status()["catalog"]["leader"]]
        drained = cluster.brokers[(planner.id + 1) % 3]
        operate(cluster, "drain", f"--broker={drained.id}", "--no-wait")
        planner.kill()
        planner.restart()
        assert "retired" in operate(cluster, "drain", f"--broker={drained.id}")
        assert "add a broker" in operate(cluster, "drain", "--broker=3", succeeds=False)
        wait_until(lambda: not drained.status()["caught_up"], "it to stop answering clients")

        drained.kill()
        is_forgotten = lambda s: is_whole(s) and len(s["brokers"]) == 3 and not s["troubles"]
        cluster.wait_for_all(is_forgotten, "the cluster to do without it")
        with socket.create_server(("127.0.0.1", cluster.port + 25 + drained.id)) as its_port:
            assert not select.select([its_port], [], [], 2)[0], "a retired broker is still dialled"

        drained.restart()
        wait_until(lambda: "was drained and retired" in operate(cluster, "status"), "a complaint")
        operate(cluster, "drain", f"--broker={drained.id}", "--undo")
        cluster.wait_for_all(lambda s: is_even(s, range(4)), "it to have its share again")


def test_a_peer_that_speaks_a_newer_format_is_refused_by_name(start_cluster):
    cluster = start_cluster(brokers=1)
    with socket.create_connection(("127.0.0.1", cluster.port + 25), timeout=60) as peer:
        peer.sendall(b"WEIR" + struct.pack(">IB", 1, 200))
        while peer.recv(4096):
            pass
    wait_until(lambda: "written in format 200" in cluster.logs(), "the broker to say why")


def drain_and_cut_the_power(directory, seconds):
    """Returns what is wrong, when all but the retired broker have been on again for 15 s."""
    with Site(directory, brokers=4) as site:
        Topic(site.found()).write(100)
        assert "It can be switched off" in weir("drain", "--broker=1", site.admin())
        time.sleep(seconds)
        for broker in site.brokers:
            broker.child.kill()
        for broker in site.brokers:
            broker.kill()
        for mark in site.marks.iterdir():
            mark.unlink()

        for id in [0, 2, 3]:
            site.brokers[id].restart()
        if not comes_true(lambda: site.wait_whole(15), 1):
            return weir("status", site.admin())


@pytest.mark.parametrize("seconds", [0])
def test_a_power_cut_after_a_drain_does_not_need_the_retired_broker(tmp_path, seconds):
    """A cluster that lost power starts by itself when all voters are back. A retired broker is none.

    It is a race, so there are several tries.
    """
    for attempt in range(8):
        stuck = drain_and_cut_the_power(tmp_path / str(attempt), seconds)
        assert not stuck, f"try {attempt + 1}: {stuck}"
