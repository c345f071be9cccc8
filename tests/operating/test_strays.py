"""What comes to the admin and peer ports by mistake, or in numbers, does no harm."""

import contextlib
import resource
import time
import tomllib
import urllib.error

import pytest

import raw_kafka as kafka
from cluster import http, weir
from raw_peers import greeting_of_an_empty_broker, is_a_greeting_without_a_lineage
from traffic import Topic

from survivors import plan_that_names_nobody
SMALL = {"log.capacity": "64MiB", "seal.interval": "1s"}


def peer_address(cluster, broker):
    return tomllib.loads((cluster.dir / f"broker-{broker.id}.toml").read_text())["peer"]["listen"]


@pytest.mark.parametrize("port", ["admin", "peer"])
def test_silent_connections_cannot_take_all_of_a_brokers_files(start_cluster, port):
    cluster = start_cluster(brokers=1, settings=SMALL)
    broker = cluster.brokers[0]
    broker.kill()
    broker.command = ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", *broker.command]
    broker.restart()
    cluster.wait_in_sync()
    address = broker.admin.removeprefix("http://") if port == "admin" else peer_address(cluster, broker)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with contextlib.ExitStack() as strangers:
        for _ in range(300):
            strangers.enter_context(kafka.connect(address))
        time.sleep(0.3)
        assert broker.open_files() < 200
        assert http(f"{broker.admin}/healthz") == "ok\n"
        topic = Topic(cluster)
        topic.write(20_000)
        topic.check()


def test_a_vouch_that_reaches_another_broker_is_refused(start_cluster):
    """As when brokers on several machines all leave their admin ports on loopback."""
    cluster = start_cluster(settings=SMALL)
    reached, meant, _ = cluster.brokers
    meant.kill()
    meant.command += [f"--set=admin.advertise={reached.admin.removeprefix('http://')}"]
    meant.restart()
    cluster.wait_for_all(lambda status: status["brokers"][1]["admin"] == reached.admin, "the address")
    assert "is broker 0" in weir("vouch", "--broker=1", f"--admin={reached.admin}", succeeds=False)
    weir("vouch", "--broker=1", f"--admin={meant.admin}")
    assert "--broker" in weir("vouch", f"--dir={cluster.dir}", succeeds=False)


def test_a_shard_that_has_a_leader_is_not_revived_on_the_word_of_a_stale_status(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    with pytest.raises(urllib.error.HTTPError, match="409"):
        http(f"{cluster.brokers[0].admin}/v1/revive", "POST", {"broker": 0, "plan": plan_that_names_nobody(0, cluster.brokers[0])})
    assert cluster.status()["shards"][0]["incarnation"] == 0


def test_a_broker_that_joins_itself_under_another_name_raises_no_alarm(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    broker = cluster.brokers[0]
    broker.kill()
    broker.command += [f"--set=join={peer_address(cluster, broker).replace('127.0.0.1', 'localhost')}"]
    broker.restart()
    cluster.wait_in_sync()
    time.sleep(1)
    assert broker.status()["troubles"] == []


def test_two_empty_brokers_keep_no_connection_that_could_come_to_join_two_clusters(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    broker = cluster.brokers[0]
    broker.kill()
    broker.wipe()
    broker.restart()
    cluster.wait_for_trouble("has not caught up")
    with kafka.connect(peer_address(cluster, broker)) as connection:
        connection.sendall(greeting_of_an_empty_broker(7))
        connection.settimeout(10)
        heard = connection.makefile("rb").read()
    assert is_a_greeting_without_a_lineage(heard)
