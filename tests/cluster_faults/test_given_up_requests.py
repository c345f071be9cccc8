"""A request whose client has closed its connection does nothing, however late TCP delivers it.

No proxy takes part. The client's own kernel sends the request again, as it does after a cut.
"""

import contextlib
import ctypes
import json
import socket
import ssl
import struct
import subprocess
import time

import pytest

from cluster import SMALL_LOG, Cluster, http, wait_until, weir
from kits import any_request as wire
from raw_kafka import connect

TCP_MD5SIG, SO_ATTACH_FILTER, SO_DETACH_FILTER = 14, 26, 27


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), brokers=1, shards=1, settings=SMALL_LOG) as cluster:
        cluster.start().wait_in_sync()
        yield cluster.brokers[0].kafka


def set_cut(link, is_cut):
    """The broker's kernel drops every segment that has a signature."""
    peer = struct.pack("=H2x4s120x", socket.AF_INET, socket.inet_aton(link.socket.getpeername()[0]))
    try:
        link.socket.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, peer + struct.pack("=2xH4x80s", is_cut, b"k"))
    except OSError as error:
        pytest.skip(f"this kernel does not sign segments: {error}")


def deliver_late(link, request, meanwhile, gives_up=True):
    """Returns once the broker has answered the request or hung up."""
    link.ask("Metadata", 1, Topics=[])
    set_cut(link, True)
    request(link)
    time.sleep(1.2)
    if gives_up:
        # To the kernel this is a close, but the socket can still be reached to end the cut.
        socket.socket.shutdown(link.socket, socket.SHUT_RDWR)
    meanwhile()
    set_cut(link, False)
    if gives_up:
        closed = 7
        wait_until(lambda: link.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == closed, "the copy to arrive", 120)
        time.sleep(1)
    else:
        link.receive()


def trim(topic):
    topics = [{"Name": topic, "Partitions": [{"PartitionIndex": 0, "Offset": -1}]}]
    return lambda link: link.send("DeleteRecords", 2, Topics=topics, TimeoutMs=30_000)


def records_after_a_late_trim(address, link, topic, gives_up):
    with link:
        deliver_late(link, trim(topic), lambda: weir("produce", topic, f"--bootstrap={address}", input="later\n"), gives_up)
    return weir("consume", topic, f"--bootstrap={address}").split()


@pytest.mark.parametrize(("gives_up", "left"), [(True, ["later"]), (False, [])], ids=["gone", "waiting"])
def test_a_late_trim_takes_later_records_only_if_its_client_still_waits(broker, gives_up, left):
    wire.create_topic(broker, topic := f"trimmed-{gives_up}")
    assert records_after_a_late_trim(broker, wire.Link(broker), topic, gives_up) == left


@pytest.mark.parametrize(("gives_up", "left"), [(True, ["later"]), (False, [])], ids=["gone", "waiting"])
def test_a_late_trim_over_tls_takes_later_records_only_if_its_client_still_waits(start_cluster, tmp_path, ports, gives_up, left):
    def connected():
        with contextlib.suppress(ConnectionRefusedError):
            return wire.Link(f"127.0.0.1:{port}")

    certificate, key, port = tmp_path / "certificate.pem", tmp_path / "key.pem", next(ports)
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=weir -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*make.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,) = cluster.brokers
    wire.create_topic(broker.kafka, "scans")
    broker.kill()
    listener = {"listen": f"127.0.0.1:{port}", "certificate": certificate, "key": key}
    broker.command += [f"--set=listeners.tls.{name}={value}" for name, value in listener.items()]
    broker.restart()
    cluster.wait_in_sync()
    link = wait_until(connected, "the listener")
    link.stream.close()
    link.socket = ssl.create_default_context(cafile=certificate).wrap_socket(link.socket, server_hostname="127.0.0.1")
    link.stream = link.socket.makefile("rb")
    assert records_after_a_late_trim(broker.kafka, link, "scans", gives_up) == left


def test_a_waiting_client_is_served_though_its_probe_is_lost_for_over_a_second(broker):
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    with wire.Link(broker) as link:
        link.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))
        link.send("CreateTopics", 7, Topics=[{"Name": "patient", "NumPartitions": 1, "ReplicationFactor": -1}], timeoutMs=30_000)
        time.sleep(1.2)
        link.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        assert link.receive()["Topics"][0]["ErrorCode"] == 0


def test_a_late_deletion_takes_no_new_topic(broker):
    def recreate():
        weir("topic", "delete", "routes", f"--bootstrap={broker}")
        wire.create_topic(broker, "routes")

    wire.create_topic(broker, "routes")
    with wire.Link(broker) as link:
        deliver_late(link, lambda it: it.send("DeleteTopics", 5, TopicNames=["routes"], TimeoutMs=30_000), recreate)
    assert "routes" in weir("topic", "list", f"--bootstrap={broker}").split()


def test_a_late_commit_does_not_undo_a_rewind(broker):
    def rewind():
        assert wire.commit(broker, "billing", "scans", 0, 2) == 0
        weir("group", "rewind", "billing", "--topic=scans", "--to=1", f"--bootstrap={broker}")

    wire.create_topic(broker, "scans")
    weir("produce", "scans", f"--bootstrap={broker}", input="a\nb\n")
    topics = [{"Name": "scans", "Partitions": [{"PartitionIndex": 0, "CommittedOffset": 2}]}]
    with wire.Link(broker) as link:
        deliver_late(link, lambda it: it.send("OffsetCommit", 8, GroupId="billing", Topics=topics), rewind)
    assert wire.committed(broker, "billing", "scans", 0) == 1


def start_producer(broker, id):
    def started():
        answer = wire.ask(broker, "InitProducerId", 4, TransactionalId=id, TransactionTimeoutMs=300_000)
        return answer["ErrorCode"] == 0 and answer

    answer = wait_until(started, "a producer's id")
    return {"TransactionalId": id, "ProducerId": answer["ProducerId"], "ProducerEpoch": answer["ProducerEpoch"]}


def transaction_of(broker, id):
    return wire.ask(broker, "DescribeTransactions", 0, TransactionalIds=[id])["TransactionStates"][0]


def test_a_late_start_fences_no_producer(broker):
    running = {}
    with wire.Link(broker) as link:
        deliver_late(
            link,
            lambda it: it.send("InitProducerId", 4, TransactionalId="payer", TransactionTimeoutMs=300_000),
            lambda: running.update(start_producer(broker, "payer")),
        )
    assert transaction_of(broker, "payer")["ProducerEpoch"] == running["ProducerEpoch"]


def test_a_late_leave_puts_out_no_member(broker):
    def join():
        fields = {"MemberEpoch": 0, "RebalanceTimeoutMs": 30_000, "SubscribedTopicNames": ["vans"], "TopicPartitions": []}
        wait_until(lambda: wire.ask(broker, "ConsumerGroupHeartbeat", 1, **member, **fields)["ErrorCode"] == 0, "the join")

    wire.create_topic(broker, "vans")
    member = {"GroupId": "tracking", "MemberId": "ann"}
    with wire.Link(broker) as link:
        deliver_late(link, lambda it: it.send("ConsumerGroupHeartbeat", 1, **member, MemberEpoch=-1), join)
    (group,) = wire.ask(broker, "ConsumerGroupDescribe", 0, GroupIds=["tracking"])["Groups"]
    assert [it["MemberId"] for it in group["Members"]] == ["ann"]


@pytest.mark.parametrize("gives_up", [True, False], ids=["gone", "waiting"])
def test_an_order_to_the_admin_port_is_carried_out_only_if_its_caller_still_waits(start_cluster, gives_up):
    cluster = start_cluster(brokers=4, shards=1, settings=SMALL_LOG)
    cluster.wait_in_sync()
    admin, body = cluster.brokers[0].admin, json.dumps({"broker": 3})
    order = f"POST /v1/drain HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    with connect(admin.removeprefix("http://")) as link:
        # The order and the end of its stream arrive together.
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, gives_up)
        link.sendall(order.encode())
        if gives_up:
            link.shutdown(socket.SHUT_WR)
        answer = b""
        with contextlib.suppress(ConnectionError), link.makefile("rb") as stream:
            answer = stream.read()
    assert gives_up or answer.startswith(b"HTTP/1.1 200")
    time.sleep(1)
    assert json.loads(http(f"{admin}/v1/status?current"))["brokers"][3]["draining"] != gives_up
