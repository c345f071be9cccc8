"""An idempotent producer that has its id from cluster version 4 carries on after `weir upgrade finish`."""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ROOT, SMALL_LOG, wait_until, weir
from kits import record_requests as wire
from kits.forgetting import CROWD, FORGETFUL, forget_everybody
from proxy import put_proxies_before
from stock import each_client
from test_idempotence import check_acknowledged, ends, send_rounds
from test_kafkajs_sequences import MODULES, stored_values
from topic import Topic

pytestmark = pytest.mark.weir_only


def start_at_version_4(start_cluster):
    """Its broker knows the newest version, and waits for the upgrade to be finished."""
    settings = SMALL_LOG | FORGETFUL
    cluster = start_cluster("--set=tuning.newest_version=4", brokers=1, shards=1, settings=settings)
    (broker,) = cluster.brokers
    broker.kill(signal.SIGTERM)
    broker.command.append("--set=tuning.newest_version=999")
    broker.restart()
    cluster.wait_in_sync()
    return cluster


def finish(cluster):
    assert json.loads(weir("upgrade", "finish", f"--admin={cluster.brokers[0].admin}", "--json"))["from"] == 4
    cluster.wait_for_all(lambda status: status["cluster_version"] > 4, "the new version")


@each_client(able_to="idempotence lasting_producer")
def test_a_producer_carries_on_with_its_old_id(start_cluster, client):
    """One batch is stored before the upgrade, and retried after it."""
    cluster = start_at_version_4(start_cluster)
    (proxy,) = put_proxies_before(cluster).values()
    with Topic(proxy.address).create() as topic:
        producer = topic.start(client, "produce", idempotent=True)
        send_rounds(topic, producer)
        proxy.mutes = True
        with ThreadPoolExecutor() as pool:
            failures = pool.submit(topic.send, producer, topic.new_records(1))
            wait_until(lambda: proxy.muted, "an answer to be lost")
            finish(cluster)
            proxy.hang_up()
            assert not failures.result()
        send_rounds(topic, producer)
        forget_everybody(cluster, topic.name)
        send_rounds(topic, producer)
        producer.finish()

        check_acknowledged(topic, client)
        assert ends(cluster, topic) == len(topic.given) + CROWD, "some were stored twice"


def test_kafkajs_with_an_old_id_goes_on_after_one_partition_of_a_request_is_refused(start_cluster):
    cluster = start_at_version_4(start_cluster)
    leaders = wire.create_topic(cluster.bootstrap, "scans", 2, max_message_bytes="1000")
    command = ["node", ROOT / "tests/clients/programs/node/idempotent_sends.js", cluster.bootstrap, "scans", "one"]
    environment = os.environ | {"NODE_PATH": str(MODULES), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as producer:

        def failures(*values):
            messages = [{"value": value, "partition": at} for at, value in enumerate(values)]
            print(json.dumps([messages]), file=producer.stdin, flush=True)
            return json.loads(producer.stdout.readline())["failed"]

        assert not failures("scan 0")
        finish(cluster)
        assert failures("scan 1", "too large" * 200)
        assert not (failed := failures("scan 2")), failed
        assert stored_values(leaders, "scans") == {f"scan {it}": 1 for it in range(3)}
