"""The stock clients, what each can do, and a running program of one (README.md has the contract)."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster import ROOT, wait_until

PROGRAMS = Path(__file__).parent / "programs"
BUILT = ROOT / "target/clients"
# Many short-lived JVMs share the machine: optimising compilers and parallel collectors only cost.
SMALL_JVM = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx512m"


@dataclass
class Client:
    name: str
    command: list
    # Of: admin, cooperative, static, timestamps (it takes them from its caller),
    # patience (on default settings it retries for as long as a leader change may take),
    # idempotence (its program turns that on if asked), lasting_producer (one producer sends all its lines),
    # replay (a member of a group can seek), racks (its program takes one), and
    # recreated_topics (it goes on in a topic that has taken the name of the one that it was using).
    lacks: str = ""
    codecs: tuple = ("gzip", "snappy", "lz4", "zstd")
    idempotent: bool = False

    def has(self, ability):
        return ability not in self.lacks.split()


def python(program):
    return [sys.executable, PROGRAMS / "python" / program]


def go(client):
    return [BUILT / "go-clients", client]


JAVA = ["sh", "-c", f'exec java {SMALL_JVM} -cp "$1:$("$0" classpath)" JavaClient "$2"']
CLIENTS = [
    JAVA_CLIENT := Client("java", [*JAVA, ROOT / "scripts/kafka", BUILT], idempotent=True),
    LIBRDKAFKA := Client("confluent-kafka", python("with_confluent_kafka.py")),
    Client("kcat", python("with_kcat.py"), lacks="admin timestamps replay lasting_producer racks"),
    Client("kafka-python", python("with_kafka_python.py"), lacks="racks", idempotent=True),
    Client("aiokafka", python("with_aiokafka.py"), lacks="cooperative racks"),
    Client("franz-go", go("franz-go"), lacks="recreated_topics", idempotent=True),
    SARAMA := Client("sarama", go("sarama"), lacks="replay patience"),
    KAFKA_GO := Client("kafka-go", go("kafka-go"), lacks="cooperative static patience replay idempotence racks"),
    KAFKAJS := Client(
        "kafkajs",
        ["node", PROGRAMS / "node/with_kafkajs.js"],
        lacks="cooperative static patience racks",
        codecs=("gzip",),
    ),
]


# Those that speak KIP-848's protocol, which the assignors "uniform" and "range" ask for.
NEW_PROTOCOL_CLIENTS = [client for client in CLIENTS if client.name in ("java", "confluent-kafka", "franz-go")]
each_new_protocol_client = pytest.mark.parametrize("client", NEW_PROTOCOL_CLIENTS, ids=lambda client: client.name)


def each_client(able_to=""):
    clients = [client for client in CLIENTS if all(map(client.has, able_to.split()))]
    return pytest.mark.parametrize("client", clients, ids=lambda client: client.name)


class Program:
    """A client at work. What it says on standard error is in the report of a failed test."""

    def __init__(self, client, job, stderr=None):
        self.name = f"{client.name} ({job['mode']})"
        self.heard = []
        self.process = subprocess.Popen(
            [*client.command, json.dumps(job)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=stderr,
            text=True,
            start_new_session=True,
        )
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        for line in self.process.stdout:
            if line.startswith('{"'):
                self.heard.append(json.loads(line) | {"heard_at": time.monotonic()})
            else:
                print(f"{self.name}: {line}", end="")  # A library's log.

    def events(self, *kinds):
        assert self.process.poll() in (None, 0), f"{self.name} has failed"
        return [event for event in self.heard[:] if event["event"] in kinds]

    def tell(self, line):
        print(json.dumps(line), file=self.process.stdin, flush=True)

    def exit_code(self):
        self.process.stdin.close()
        wait_until(lambda: self.process.poll() is not None, f"{self.name} to exit")
        self.listener.join()
        return self.process.returncode

    def finish(self):
        assert self.exit_code() == 0, f"{self.name} has failed"

    def kill(self):
        if self.process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
