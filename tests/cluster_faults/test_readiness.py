"""`/readyz` says that the next broker may be stopped."""

import contextlib
import signal

import raw_kafka
from cluster import http, wait_until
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
