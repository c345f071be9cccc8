"""Whatever a client sends, the threads that acknowledge are not the ones that pay for it.

Nothing here is timed. What counts is which of the broker's threads used the processor.
"""

import contextlib
import os
import struct
from pathlib import Path

import pytest

import attacks
import raw_kafka as kafka
from attacks import ATTACKS, Target, attacking
from cluster import wait_until
from secured import Secured, connect

# Unsealed records are the ones that the node searches.
SETTINGS = {"log.capacity": "512MiB", "seal.interval": "10m"}
MB = 1 << 20
COSTLY = ["bombs", "empty_blocks", "searches_by_time", "repeated_partitions", "long_metadata"]
COSTLY += ["long_descriptions", "long_commands", "pipelined_versions", "peer_handshakes"]


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    with Secured(tmp_path_factory.mktemp("attacked"), brokers=1, shards=1, **SETTINGS) as cluster:
        yield Target(cluster.start())


def processor_seconds(broker):
    """Those of the whole process, and those of the threads that acknowledge."""

    def used(folder):
        fields = (folder / "stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    process, acknowledging = Path(f"/proc/{broker.pid}"), 0
    for thread in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text().startswith(("node", "producers-")):
                acknowledging += used(thread)
    return used(process), acknowledging


@pytest.mark.parametrize("name", COSTLY)
def test_a_costly_request_is_paid_for_by_other_threads(target, name):
    all_before, acknowledging_before = processor_seconds(target.broker)
    with attacking(target, {getattr(attacks, name): 2}) as answers:
        wait_until(lambda: processor_seconds(target.broker)[0] > all_before + 2, "the attack to cost")
    all_after, acknowledging_after = processor_seconds(target.broker)
    share = (acknowledging_after - acknowledging_before) / (all_after - all_before)
    print(f"{name}: {share:.0%} on the threads that acknowledge, for {answers[name]} answers")
    assert answers[name] and share < 1 / 3


def test_batches_keep_their_order_and_their_verdicts_wherever_they_are_inflated(target):
    topic = target.topic
    small, large = kafka.batch(kafka.record(b"a scan")), attacks.bomb()
    lying = kafka.batch(attacks.zstandard.compress(kafka.record(bytes(8 << 20))), 2, attacks.ZSTD)
    batches = [large, small, lying, small, large, large, small]
    with target.connect() as link, link.makefile("rb") as stream:
        link.sendall(b"".join(kafka.produce_frame(topic, 2, batch) for batch in batches))
        answers = [struct.unpack_from(">hq", kafka.receive(stream), 18 + len(topic)) for _ in batches]
    first = answers[0][1]
    assert answers.pop(2) == (kafka.INVALID_RECORD, -1)
    assert answers == [(0, first + number) for number in range(6)]


def test_a_produce_with_endless_lists_or_names_is_refused_unread(target):
    def produce(topic, partitions):
        parts = attacks.array([struct.pack(">ii", 0, 0)] * partitions)
        body = struct.pack(">hhi", -1, -1, 1000) + attacks.array([kafka.string(topic) + parts])
        return kafka.frame(kafka.PRODUCE, 3, body)

    def tagged(count):
        return kafka.frame(kafka.PRODUCE, 9, count + b"\0\xff\xff\0\0\0\0\1\0")

    assert target.ask(produce("x" * 249, 16_000)) and target.ask(tagged(b"\1\0\0"))
    assert target.ask(produce("x", 17_000)) is None
    assert target.ask(produce("x" * 30_000, 1)) is None
    assert target.ask(tagged(b"\x80\x80\x40" + bytes(2 << 20))) is None


def test_strangers_put_out_only_each_other_and_a_login_the_idlest(tmp_path):
    def is_served(link):
        with contextlib.suppress(OSError), link.makefile("rb") as answers:
            link.sendall(kafka.frame(attacks.API_VERSIONS, 0, b""))
            return kafka.receive(answers) is not None

    with Secured(tmp_path, brokers=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        (broker,), admin = cluster.start().brokers, cluster.login("admin", cluster.admin_password)
        broker.kill()
        broker.command = ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", *broker.command]
        broker.restart()

        def log_in():
            with contextlib.suppress(ConnectionRefusedError):
                return stack.enter_context(cluster.logged_in(broker.kafka, admin))

        clients = [wait_until(log_in, "the broker to listen") for _ in range(120)]
        assert all(map(is_served, clients))
        for _ in range(300):
            stack.enter_context(connect(broker.kafka))
        assert is_served(log_in())
        assert [bool(is_served(client)) for client in clients] == [False] + [True] * 119
        assert broker.open_files() < 256
