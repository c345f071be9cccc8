"""TLS says goodbye even where an answer lies unread. That must not count as having heard it (P1)."""

import contextlib
import os
import select
import socket
import ssl
import struct
import time

from confluent_kafka import admin
from secured import Secured

from raw_kafka import frame, receive, sized, string

SOFTWARE = b"apache-kafka-java"
GREETING = sized(struct.pack(">hhi", 18, 3, 1) + string("raw") + b"\0" + bytes([len(SOFTWARE) + 1]) + SOFTWARE + b"\x021\0")
DELETE = frame(20, 1, struct.pack(">i", 1) + string("scans") + struct.pack(">i", 20_000))


def ask(link, request):
    """Returns the answer's last two bytes, which are a deletion's code."""
    link.sendall(request)
    with link.makefile("rb") as answers:
        return int.from_bytes(receive(answers)[-2:], "big")


def close_without_reading(link):
    """As Java and Go do. OpenSSL would read on after its close_notify, so it writes that to another socket."""
    near, far = socket.socketpair()
    with near, far, socket.socket(fileno=os.dup(link.fileno())) as real:
        os.dup2(near.fileno(), link.fileno())
        link.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            link.unwrap()
        real.sendall(far.recv(1024))


def test_a_deletion_that_is_repeated_after_tls_ended_with_its_answer_unread_is_refused(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        cluster.start().settle()
        connect = lambda: cluster.logged_in(cluster.brokers[0].kafka, cluster.login("admin", cluster.admin_password))
        client = cluster.client()
        create = lambda: client.create_topics([admin.NewTopic("scans", 1)])["scans"].result()
        with connect() as unheard, connect() as again:
            for link in unheard, again:
                ask(link, GREETING)
            create()
            unheard.sendall(DELETE)
            assert select.select([unheard], [], [], 30)[0]
            close_without_reading(unheard)
            time.sleep(0.2)
            create()
            assert [ask(again, DELETE), ask(again, DELETE)] == [7, 0]
