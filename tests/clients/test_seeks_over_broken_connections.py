"""KafkaJS seeks back, and its connection breaks just then."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import threading

import pytest

from cluster import ROOT, SMALL_LOG, weir
from raw_groups import COMMIT, FETCH_OFFSETS
from raw_kafka import connect, receive, sized

# The second record fails once, and is to be tried again. Every connection goes through the proxy.
CONSUMER = """
const { Kafka, logLevel } = require("kafkajs");
const [port, topic] = process.argv.slice(1);
const socketFactory = ({ onConnect }) => require("net").connect({ host: "127.0.0.1", port }, onConnect);
const kafka = new Kafka({ brokers: [`127.0.0.1:${port}`], socketFactory, logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId: topic });
const [handled, errors] = [[], []];
const finish = () => (console.log(JSON.stringify({ handled, errors })), process.exit(0));
let hasFailed = false;
async function eachBatch({ batch: { partition, messages } }) {
  for (const { offset } of messages) {
    if (offset === "1" && !hasFailed) {
      hasFailed = true;
      return consumer.seek({ topic, partition, offset });
    }
    if (handled.push(Number(offset)) === 15 || offset === "15") finish();
  }
}
consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || (errors.push(String(payload.error)), finish()));
consumer.connect().then(() => consumer.subscribe({ topic, fromBeginning: true })).then(() => consumer.run({ eachBatch }));
setTimeout(finish, 40000);
"""


def is_the_question(api, request, has_committed):
    return api == FETCH_OFFSETS and has_committed


def is_the_seeks_commit(api, request, has_committed):
    """It ends with offset 1, and no metadata."""
    return api == COMMIT and request.endswith(struct.pack(">qh", 1, -1))


def proxy(listener, address, has_cut, cut_at, meanwhile):
    """Cuts a connection once, and drops the request that `cut_at` picks."""

    def answers(broker, client):
        with contextlib.suppress(OSError):
            while data := broker.recv(1 << 16):
                client.sendall(data)

    def requests(client):
        broker, has_committed = connect(address), False
        threading.Thread(target=answers, args=[broker, client], daemon=True).start()
        with contextlib.suppress(OSError):
            stream = client.makefile("rb")
            while request := receive(stream):
                (api,) = struct.unpack_from(">h", request)
                has_committed |= api == COMMIT
                if cut_at(api, request, has_committed) and not has_cut.is_set():
                    has_cut.set()
                    meanwhile()
                    break
                broker.sendall(sized(request))
            broker.shutdown(socket.SHUT_RDWR)
            client.shutdown(socket.SHUT_RDWR)

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=requests, args=[listener.accept()[0]], daemon=True).start()


@pytest.mark.weir_only
def test_a_seek_back_is_done_or_fails_though_the_connection_breaks(start_cluster, ports):
    seek_back(start_cluster(brokers=1, settings=SMALL_LOG).bootstrap, ports)


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="skipped in silence"),
    reason="only the coordinator's memory has the seek",
)
def test_a_seek_back_is_done_or_fails_though_the_coordinator_dies(start_cluster, ports):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)

    def restart(topic):
        cluster.brokers[0].kill()
        cluster.brokers[0].restart()
        cluster.wait_in_sync()
        weir("produce", topic, f"--bootstrap={cluster.bootstrap}", input="the end\n")

    seek_back(cluster.bootstrap, ports, restart)


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="skipped in silence"),
    reason="no broker hears of the seek, and KafkaJS does not repeat it",
)
def test_a_seek_back_is_done_or_fails_though_its_commit_never_arrives(start_cluster, ports):
    address = start_cluster(brokers=1, settings=SMALL_LOG).bootstrap

    def end(topic):
        weir("produce", topic, f"--bootstrap={address}", input="the end\n")

    seek_back(address, ports, end, is_the_seeks_commit)


def seek_back(address, ports, meanwhile=lambda topic: None, cut_at=is_the_question):
    topic, port, has_cut = f"scans-{os.urandom(4).hex()}", next(ports), threading.Event()
    weir("topic", "create", topic, "--partitions=1", f"--bootstrap={address}")
    weir("produce", topic, f"--bootstrap={address}", input="scan\n" * 15)
    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=proxy, args=[listener, address, has_cut, cut_at, lambda: meanwhile(topic)], daemon=True).start()
        command = ["node", "-e", CONSUMER, str(port), topic]
        outcome = json.loads(subprocess.check_output(command, cwd=ROOT / "tests/clients/programs/node"))
    assert outcome["errors"] or set(outcome["handled"]) == set(range(15)), f"skipped in silence: {outcome}"
