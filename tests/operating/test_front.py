"""deploy/haproxy.cfg finds a broker by its name, as the broker's own clients would."""

import contextlib
import csv
import re
import socket
import struct
import subprocess
import threading
import time

import pytest

from cluster import SMALL_LOG, wait_until
from kits.front import configuration


def serve_names(server, addresses):
    """A name server that has these addresses for every name, or knows no name if there are none."""
    with contextlib.suppress(OSError):
        while True:
            asked, client = server.recvfrom(512)
            end = asked.index(0, 12) + 5
            (kind,) = struct.unpack_from(">H", asked, end - 4)
            found = [it for it in addresses if len(it) == {1: 4, 28: 16}.get(kind)]
            head = asked[:2] + struct.pack(">5H", 0x8580 if addresses else 0x8583, 1, len(found), 0, 0)
            answers = b"".join(struct.pack(">HHHIH", 0xC00C, kind, 1, 1, len(it)) + it for it in found)
            server.sendto(head + asked[12:end] + answers, client)


ONLY_DNS_IS_ASKED = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the front has given up"),
    reason="HAProxy's resolver differs from the system's",
)


@pytest.mark.parametrize(
    "in_dns",
    [[bytes([127, 0, 0, 1]), bytes(15) + b"\1"], pytest.param([], marks=ONLY_DNS_IS_ASKED)],
    ids=["with IPv6 too", "only in the hosts file"],
)
def test_the_front_keeps_a_broker_that_the_system_can_resolve(start_cluster, tmp_path, ports, in_dns):
    def states():
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", statistics), 60) as asked:
            asked.sendall(b"show stat\n")
            return {it["status"] for it in csv.DictReader(asked.makefile()) if it["svname"] == "broker-0"}

    (broker,), statistics = start_cluster(brokers=1, settings=SMALL_LOG).brokers, next(ports)
    text = configuration(next(ports), {next(ports): (broker.kafka.replace("127.0.0.1", "localhost"), int(broker.admin.rpartition(":")[2]))})
    with socket.socket(type=socket.SOCK_DGRAM) as names:
        names.bind(("127.0.0.1", 0))
        threading.Thread(target=serve_names, args=[names, in_dns], daemon=True).start()
        # The 24 days pass in 2 s. Its first address comes from the name server, where that has one.
        text = re.sub(r"(hold \w+) 24d", r"\1 2s", text).replace("parse-resolv-conf", f"nameserver it 127.0.0.1:{names.getsockname()[1]}")
        text = text.replace("init-addr libc,", "init-addr " if in_dns else "init-addr 127.0.0.1,")
        (tmp_path / "haproxy.cfg").write_text(f"global\n    maxconn 100\n    nbthread 1\n    stats socket 127.0.0.1:{statistics}\n{text}")
        with subprocess.Popen(["haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]) as front:
            try:
                wait_until(states, "the front")
                time.sleep(10)
                assert states() == {"UP"}, "the front has given up a healthy broker"
            finally:
                front.kill()
