"""A broker's id outlives its disks and processes, and the one that was replaced is fenced (P9)."""

import contextlib
import signal
import struct
import time

import pytest

import raw_kafka
from chaos.network import Network, put_relays_between
from cluster import Broker, wait_until
from traffic import Topic

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


@pytest.fixture
def another(tmp_path, ports):
    """Makes a second machine for a broker's id: its own ports, `data_dir` and marks."""
    made = []

    def make(broker):
        folder = tmp_path / f"machine-{len(made)}"
        (folder / "marks").mkdir(parents=True)
        kafka, peer, admin = (f"127.0.0.1:{next(ports)}" for _ in range(3))
        settings = {
            "data_dir": folder / "data",
            "log.mark_dir": folder / "marks",
            "kafka.listen": kafka,
            "peer.listen": peer,
            "admin.listen": admin,
        }
        command = [*broker.command, *(f"--set={key}={value}" for key, value in settings.items())]
        description = {"pid": None, "command": command, "id": broker.id, "kafka": kafka}
        description |= {"admin": f"http://{admin}", "data_dir": folder / "data"}
        made.append(Broker(description, broker.log.with_name(f"machine-{len(made)}.log")))
        made[-1].peer_port = int(peer.split(":")[1])
        return made[-1]

    yield make
    for broker in made:
        if broker.running():
            broker.kill()


def troubles_of(broker):
    with contextlib.suppress(OSError):
        return " ".join(broker.status()["troubles"])
    return ""


def wait_for_trouble(broker, words):
    wait_until(lambda: words in troubles_of(broker), f"broker {broker.id} to say {words!r}")


def is_whole(broker):
    with contextlib.suppress(OSError):
        status = broker.status()
        logs = [status["catalog"], *status["shards"]]
        return status["caught_up"] and all(log["in_sync"] == sorted(log["replicas"]) for log in logs)


METADATA = raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", -1))


def answers_metadata(broker):
    with contextlib.suppress(ConnectionRefusedError):
        return raw_kafka.exchange(broker.kafka, METADATA) is not None
    return False


def assert_never(seconds, condition, what):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        assert not condition(), what
        time.sleep(0.05)


def test_a_replaced_disk_that_comes_back_with_its_mark_elects_nobody(start_cluster, another):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    witness, old, laggard = cluster.brokers
    old.kill()
    new = another(old)
    new.restart()
    wait_until(lambda: is_whole(new), "the new disk to rejoin")
    laggard.kill()
    topic.write(1000)
    witness.kill()
    new.kill()

    # With nobody to tell it that it was replaced, it does not believe its mark enough to answer.
    old.restart()
    wait_until(cluster.statuses, "the old disk to start")
    assert_never(1, lambda: answers_metadata(old), "the old disk answers Metadata")
    laggard.restart()
    takes_a_write = lambda: 0 in [raw_kafka.probe(broker, probed) for broker in (old, laggard)]
    assert_never(3, takes_a_write, "the old disk and the laggard have elected a leader")
    wait_for_trouble(old, "superseded")
    assert not answers_metadata(old)

    witness.restart()
    wait_until(lambda: is_whole(old), "the old disk to rejoin")
    assert "superseded" not in troubles_of(old)
    topic.write(1000)
    topic.check()


def between(ours, theirs):
    return [pair for a in ours for b in theirs for pair in [(a, b), (b, a)]]


def test_a_replaced_broker_that_never_stopped_leads_no_second_log(start_cluster, another, ports):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    zero, old, two = cluster.brokers
    new = another(old)
    for broker in cluster.brokers:
        broker.kill()
    processes = {"0": zero, "old": old, "2": two}
    processes = {name: (it, cluster.peer_port(it)) for name, it in processes.items()}
    with contextlib.closing(Network()) as network:
        put_relays_between(network, processes | {"new": (new, new.peer_port)}, ports)
        for broker in cluster.brokers:
            broker.restart()
        wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")

        with network.cut(between(["old"], ["0", "new"])):
            with network.cut(between(["old"], ["2"])):
                # As TCP does after a few seconds.
                network.reset("old")
                wait_for_trouble(zero, "broker 1 is down")
                new.restart()
                wait_until(lambda: is_whole(new), "the new broker to rejoin")
                client = raw_kafka.connect(old.kafka)
                apart = network.cut(between(["2"], ["0", "new"]))
                apart.__enter__()
            # Each side now has two of the three ids.
            network.reset("2")
            wait_until(lambda: "broker 2 is down" not in troubles_of(old), "the old side to meet")
            takes_a_write = lambda: 0 in [raw_kafka.probe(it, probed) for it in (old, two)]
            assert_never(5, takes_a_write, "the replaced broker's side has a leader too")
            wait_for_trouble(old, "superseded")
            with client:
                client.sendall(METADATA)
                assert raw_kafka.receive(client.makefile("rb")) is None
            cluster.bootstrap = f"{zero.kafka},{new.kafka}"
            topic.write(1000)
            apart.__exit__(None, None, None)

        wait_for_trouble(zero, "duplicate broker id 1")
        wait_for_trouble(old, "duplicate broker id 1")
        wait_until(lambda: is_whole(new), "the new broker to be heard by all")
        assert not answers_metadata(old)
        topic.write(1000)
        topic.check()


def test_a_second_process_with_a_taken_id_is_named_and_puts_nobody_out(start_cluster, another):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    topic = Topic(cluster)
    cluster.wait_in_sync()
    first = cluster.leader()
    second = another(first)
    with topic.writing(per_second=200):
        second.restart()
        cluster.wait_for_trouble(f"duplicate broker id {first.id}: .*:{second.peer_port}")
        wait_for_trouble(second, f"duplicate broker id {first.id}")
        assert_never(3, lambda: answers_metadata(second), "the second process serves clients")
    assert "superseded" not in cluster.logs(lines=10_000)

    # It is a replacement after all, once the first has gone.
    first.kill(signal.SIGTERM)
    wait_until(lambda: is_whole(second), "the second process to rejoin")
    topic.write(1000)
    topic.check()


def test_a_broker_that_has_only_just_begun_to_serve_keeps_its_id(start_cluster, another):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    first, *others = cluster.brokers
    # Between two that do not serve, chance decides.
    for _ in range(4):
        second = another(first)
        first.kill()
        for other in others:
            wait_for_trouble(other, f"broker {first.id} is down")
        first.restart()
        cluster.wait_for_all(lambda it: all(b["ready"] for b in it["brokers"]), "it to serve again")
        second.restart()
        wait_for_trouble(second, f"duplicate broker id {first.id}")
        second.kill()
        assert "superseded" not in cluster.logs(lines=10_000)
