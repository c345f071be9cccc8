"""`/readyz` says that the next broker may be stopped."""

import contextlib
import os
import signal
import socket
import subprocess
import time

import pytest

import raw_kafka
from cluster import WEIR, http, wait_until
from kits.old_disks import troubles_of
from kits.operating import comes_true, operate
from kits.settling import settle
from relay import SlowUplink
from traffic import Topic

LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


def is_ready(broker, query=""):
    with contextlib.suppress(OSError):
        return http(f"{broker.admin}/readyz{query}")


def test_a_broker_is_ready_only_once_its_replicas_are_in_sync(start_cluster):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    cluster.bucket.set_faults(down=True)
    Topic(cluster, record_size=10_000).write(10_000)
    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.wipe()
        broker.restart()
        # Without a pause, so as to see it at the first moment at which it says so.
        wait_until(lambda: any(is_ready(broker) for _ in range(1000)), "it to be ready")
        status = broker.status()
        assert all(broker.id in log["in_sync"] for log in [status["catalog"], *status["shards"]])


def test_the_cluster_is_not_ready_while_another_stop_would_cost_a_majority(start_cluster):
    first, second, _ = start_cluster(settings={"log.capacity": "64MiB"}).brokers
    for broker in first, second:
        broker.kill()
    second.restart()
    wait_until(lambda: is_ready(second), "it to be ready itself")
    assert not is_ready(second, "?cluster")
    first.restart()
    wait_until(lambda: is_ready(second, "?cluster"), "every replica to be in sync")


def test_brokers_that_start_together_get_ready_though_one_shard_is_down(start_cluster):
    cluster = start_cluster(brokers=5, shards=5, settings={"log.capacity": "64MiB"})
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    learners = {broker.id for broker in cluster.brokers} - voters
    doomed = next(shard["id"] for shard in status["shards"] if learners <= set(shard["replicas"]))
    for broker in cluster.brokers:
        broker.kill()
    for id in voters:
        cluster.brokers[id].restart()
    for id in voters:
        wait_until(lambda: is_ready(cluster.brokers[id]), f"broker {id} to be ready")
    assert cluster.status()["shards"][doomed]["leader"] is None


def test_a_broker_that_is_alone_names_the_others_so_that_clients_can_leave_it(start_cluster):
    alone, *others = start_cluster().brokers

    def brokers_listed():
        with raw_kafka.connect(alone.kafka) as client:
            # Metadata v1, about no topic.
            client.sendall(raw_kafka.sized(b"\0\3\0\1\0\0\0\1" + raw_kafka.string("") + bytes(4)))
            return int.from_bytes(client.recv(1 << 16)[8:12], "big")

    others[0].kill()
    wait_until(lambda: brokers_listed() == 2, "a dead broker to be left out")
    others[1].kill()
    wait_until(lambda: brokers_listed() == 3, "every broker to be listed", seconds=60)


# --- operations.md, A wrong bucket: "Its bucket is empty, another cluster's, a copy, or out of its
# reach. […] Its `/readyz` fails meanwhile, so a rolling restart goes no further."


def readyz(broker):
    """What the Helm chart waits for."""

    def is_ready():
        with contextlib.suppress(OSError):
            return http(f"{broker.admin}/readyz?cluster")

    return comes_true(is_ready, 20)


def status_wait(broker):
    """What "A rolling restart" waits for."""
    wait = [WEIR, "status", "--wait", "--timeout=20s", f"--admin={broker.admin}"]
    return subprocess.run(wait, capture_output=True).returncode == 0


@pytest.mark.parametrize("may_go_on", [readyz, status_wait])
@pytest.mark.parametrize("mistake", ["prefix", "refused", "silent"])
def test_a_rolling_restart_stops_at_the_first_broker_with_a_wrong_bucket(
    start_cluster, ports, mistake, may_go_on
):
    """A wrong prefix is the control. An endpoint behind a firewall is silent."""
    cluster = start_cluster(brokers=3, settings={"log.capacity": "128MiB"})
    Topic(cluster, partitions=3).write(100)
    cluster.wait_sealed()
    operate(cluster.brokers[0], "status", "--wait")

    port, passed = next(ports), []
    endpoint = f"bucket.endpoint=http://127.0.0.1:{port}"
    setting = "bucket.prefix=other" if mistake == "prefix" else endpoint
    with contextlib.ExitStack() as stack:
        if mistake == "silent":
            stack.enter_context(socket.create_server(("127.0.0.1", port), backlog=1024))
        for broker in cluster.brokers:
            broker.kill(signal.SIGTERM)
            broker.command.append(f"--set={setting}")
            broker.restart()
            began = time.monotonic()
            if not may_go_on(broker):
                break
            passed.append(f"broker {broker.id} after {time.monotonic() - began:.1f} s")
        assert not passed, f"none of these can reach the bucket, and each was let pass: {passed}"


def test_a_rolling_restart_stops_at_a_broker_that_alone_uploads_too_slowly(start_cluster):
    """Its small requests get through, so it reaches the bucket like the others."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "128MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    settle(cluster)
    batch = raw_kafka.batch(raw_kafka.record(os.urandom(500_000)))
    (broker,) = [it for it in cluster.brokers if raw_kafka.produce(it, topic.name, 0, batch) == 0]
    with SlowUplink(cluster.bucket.url) as uplink:
        broker.kill(signal.SIGTERM)
        broker.command.append(f"--set=bucket.endpoint=http://{uplink.address}")
        broker.restart()
        settle(cluster)
        uplink.bytes_per_s = 20_000

        def is_held_back():
            raw_kafka.produce(broker, topic.name, 0, raw_kafka.batch(raw_kafka.record(os.urandom(900_000))))
            return "producers are held back" in troubles_of(broker)

        wait_until(is_held_back, "its log to fill")
        wait = [WEIR, "status", "--wait", "--timeout=3s", f"--admin={broker.admin}"]
        waited = subprocess.run(wait, capture_output=True, text=True)
        assert waited.returncode != 0, f"the next broker would get that endpoint too:\n{waited.stdout}"


def test_the_age_of_the_oldest_unsealed_record_outlasts_a_change_of_leader(start_cluster):
    cluster = start_cluster(shards=1)
    topic = Topic(cluster)
    cluster.wait_in_sync()
    cluster.bucket.set_faults(down=True)
    topic.write(100)
    cluster.wait_for_all(lambda it: (it["shards"][0]["unsealed_ms"] or 0) >= 10_000, "the records to age")
    leader = cluster.leader()
    leader.kill(signal.SIGTERM)

    def under_its_successor():
        shard = cluster.status()["shards"][0]
        return shard["leader"] not in (None, leader.id) and shard["unsealed_ms"]

    assert wait_until(under_its_successor, "an election") >= 10_000


def test_the_age_of_the_oldest_unsealed_record_outlasts_a_restart_of_all_brokers(start_cluster):
    cluster = start_cluster(shards=1, settings={"seal.interval": "200ms"})
    topic = Topic(cluster)
    cluster.wait_in_sync()
    cluster.bucket.set_faults(down=True)
    topic.write(100)
    cluster.wait_for_all(lambda it: (it["shards"][0]["unsealed_ms"] or 0) >= 15_000, "the records to age")
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.restart()

    ages = lambda: [it["unsealed_ms"] for it in cluster.status()["shards"] if it["unsealed_ms"]]
    assert wait_until(ages, "an election")[0] >= 10_000
