"""HAProxy with deploy/haproxy.cfg, before a cluster on loopback."""

import contextlib
import csv
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import ROOT, Broker, Cluster, wait_until
from kits.settling import restart_with


def configuration(any_broker: int, brokers: dict[int, tuple[str, int]]) -> str:
    """`brokers` has each one's address and admin port, by the front's port for it."""
    shipped = (ROOT / "deploy/haproxy.cfg").read_text()
    text = shipped[: shipped.index("    server ")].replace(":9092", f":{any_broker}")
    servers = {port: f"    server broker-{id} {address} port {admin}\n" for id, (port, (address, admin)) in enumerate(brokers.items())}
    return text + "".join(servers.values()) + "".join(f"listen on-{port}\n    bind 127.0.0.1:{port}\n{it}" for port, it in servers.items())


class Front(contextlib.AbstractContextManager["Front"]):
    def __init__(self, cluster: Cluster, ports: Iterator[int], folder: Path) -> None:
        any_broker, self.statistics, self.folder = next(ports), next(ports), folder
        self.ports = {broker: next(ports) for broker in cluster.brokers}
        self.bootstrap = f"127.0.0.1:{any_broker}"
        text = configuration(any_broker, {port: (it.kafka, int(it.admin.rpartition(":")[2])) for it, port in self.ports.items()})
        (folder / "haproxy.cfg").write_text(f"global\n    maxconn 1000\n    nbthread 2\n    stats socket 127.0.0.1:{self.statistics}\n{text}")
        for broker, port in self.ports.items():
            broker.command.append(f"--set=kafka.advertise=127.0.0.1:{port}")
        restart_with(cluster)
        self.start()

    def start(self) -> None:
        with open(self.folder / "haproxy.log", "ab") as log:
            self.process = subprocess.Popen(["haproxy", "-db", "-f", self.folder / "haproxy.cfg"], stdout=log, stderr=log)
        wait_until(lambda: (rows := self.rows()) and all(it["status"] in ("UP", "OPEN") for it in rows), "the front")

    def rows(self) -> list[dict[str, str]]:
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", self.statistics), 60) as asked:
            asked.sendall(b"show stat\n")
            return list(csv.DictReader(asked.makefile()))
        return []

    def has_left(self, broker: Broker) -> bool:
        return {(it["status"], it["scur"]) for it in self.rows() if it["svname"] == f"broker-{broker.id}"} == {("DOWN", "0")}

    def restart(self) -> None:
        self.__exit__()
        self.start()

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
