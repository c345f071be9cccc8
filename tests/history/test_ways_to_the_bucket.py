"""GETs have a client of their own. Like every other request, they use TLS, check the certificate and obey a proxy."""

import contextlib
import select
import socket
import ssl
import subprocess
import threading

import pytest

from cluster import ROOT, SMALL_LOG, wait_until
from relay import Relay, Tap, carry
from traffic import Topic


class TlsFront(Relay):
    """Speaks TLS for a bucket that does not."""

    def __init__(self, url, folder):
        self.present_a_new_certificate(folder)
        self.requests, self.refusals = [], []
        super().__init__(url)

    def present_a_new_certificate(self, folder):
        """No earlier connection carries another request."""
        subprocess.run([ROOT / "scripts/secrets", folder], check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
        self.certificate, self.context = folder / "certificate.pem", context

    def serve(self, near):
        try:
            near = self.context.wrap_socket(near, server_side=True)
        except OSError as refusal:
            return self.refusals.append(refusal)
        with contextlib.suppress(OSError), near, socket.create_connection(self.target) as far:
            while (data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 20)) and near.context is self.context:
                (far if source is near else near).sendall(data)
                if source is near:
                    self.requests.append(data[:300])

    def was_asked_for_records(self):
        return any(it.startswith(b"GET ") and b".data-" in it for it in self.requests)


class Proxy(Relay):
    """Makes every tunnel to its target, whatever is asked for."""

    def carry_requests(self, source, sink):
        assert source.recv(4096).startswith(b"CONNECT ")
        source.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        carry(source, sink)


@pytest.fixture
def sealed(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "200ms"})
    topic = Topic(cluster, partitions=2)
    topic.write(5000)
    cluster.wait_sealed()
    return cluster, topic


def restart(cluster, endpoint, **variables):
    broker = cluster.brokers[0]
    broker.kill()
    broker.command = ["env", *(f"{name}={value}" for name, value in variables.items()), *broker.command]
    broker.command.append(f"--set=bucket.endpoint=https://{endpoint}")
    broker.restart()


@pytest.mark.parametrize("has_proxy", [False, True], ids=["direct", "proxy"])
def test_history_is_read_over_tls(sealed, tmp_path, ports, has_proxy):
    cluster, topic = sealed
    with TlsFront(cluster.bucket.url, tmp_path / "tls") as front, Proxy(front.address) as proxy:
        # Nothing listens at that port, so only the proxy leads to the bucket.
        endpoint, proxy_url = (f"127.0.0.1:{next(ports)}", proxy.url) if has_proxy else (front.address, "")
        restart(cluster, endpoint, SSL_CERT_FILE=front.certificate, HTTPS_PROXY=proxy_url, NO_PROXY="", no_proxy="")
        cluster.wait_in_sync()
        topic.check()
        assert front.was_asked_for_records()


def test_no_record_is_asked_of_a_bucket_whose_certificate_is_not_trusted(sealed, tmp_path):
    cluster, topic = sealed
    with TlsFront(cluster.bucket.url, tmp_path / "tls") as front:
        restart(cluster, front.address, SSL_CERT_FILE=front.certificate, HTTPS_PROXY="")
        cluster.wait_in_sync()
        front.present_a_new_certificate(tmp_path / "other")
        front.requests.clear()
        assert not any(topic.read(seconds=4).values())
        wait_until(lambda: front.refusals, "a handshake to fail")
        assert not front.was_asked_for_records()


def test_sealing_goes_on_beside_a_sick_server_of_the_bucket(start_cluster):
    def answer(request):
        """The name has several servers. The connections that have been made so far are to the one that falls sick."""
        connections.add(connection := threading.current_thread())
        return b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n" if connection in sick else gateways.deliver(request)

    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "500ms"})
    (broker,), gateways, connections, sick = cluster.brokers, Tap(cluster.bucket.url), set(), set()
    gateways.handle = answer
    broker.kill()
    broker.command.append(gateways.flag)
    broker.restart()
    cluster.wait_in_sync()
    topic = Topic(cluster, partitions=1)
    topic.write(3)
    cluster.wait_sealed()
    sick.update(list(connections))
    topic.write(3)
    cluster.wait_sealed()
