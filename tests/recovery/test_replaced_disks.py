"""A broker that comes back with an old, empty or damaged disk catches up before it counts (P9)."""

import contextlib
import os
import shutil
import signal
import struct
import time

import pytest

import raw_kafka
from chaos.network import Network, put_relays_between
from cluster import Broker, pause_all, wait_until, weir
from traffic import Topic, value_of

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LARGE_LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


def segment_with_records(broker, topic):
    value = next(iter(topic.acknowledged[0].values()))
    wanted = value_of(value, topic.record_size)[:100]
    return next(
        (file, at)
        for file in broker.data_dir.iterdir()
        if (at := file.read_bytes().find(wanted)) >= 0
    )


def flip_bit(file, at):
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 4]), at)


def flip_a_bit_in_every_file(broker, _topic):
    for file in broker.data_dir.iterdir():
        flip_bit(file, 9)


def blank_both_identity_files(broker, _topic):
    for file in broker.data_dir.glob("identity*"):
        file.write_bytes(bytes(file.stat().st_size))


def roll_back(broker, image):
    broker.wipe()
    shutil.copytree(image, broker.data_dir)


HARMS = {
    "wiped": lambda broker, topic: broker.wipe(),
    "a bit flipped in a record": lambda broker, topic: flip_bit(
        *segment_with_records(broker, topic)
    ),
    "a bit flipped in every file": flip_a_bit_in_every_file,
    "both identity files blank": blank_both_identity_files,
    "a file truncated": lambda broker, topic: os.truncate(*segment_with_records(broker, topic)),
    "a file missing": lambda broker, topic: segment_with_records(broker, topic)[0].unlink(),
}


def check_that_it_alone_holds_everything(cluster, broker, topic):
    """Makes `broker` the only one that can lead: one peer is gone, and the other knows less."""
    cluster.wait_in_sync()
    behind, gone = (other for other in cluster.brokers if other is not broker)
    behind.kill()
    topic.write(100)
    gone.kill()
    behind.restart()
    assert cluster.leader() is broker
    topic.check()


def assert_waits(cluster, probed):
    wait_until(cluster.statuses, "the brokers to start")
    until = time.monotonic() + 3
    while time.monotonic() < until:
        for broker in [broker for broker in cluster.brokers if broker.pid]:
            assert raw_kafka.probe(broker, probed) in raw_kafka.RETRIABLE | {None}
        # A broker with an empty disk knows of no shard, but another does.
        assert {shard["leader"] for seen in cluster.statuses() for shard in seen["shards"]} == {
            None
        }


@pytest.mark.parametrize("rebooted", [False, True], ids=["crashed", "rebooted"])
@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_disk_is_repaired_from_its_peers(start_cluster, harm, rebooted):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(8000)
    with topic.writing(per_second=200):
        victim = cluster.leader()
        victim.kill()
        HARMS[harm](victim, topic)
        if rebooted:
            cluster.lose_marks(victim)
        topic.wait_for_progress()
        victim.restart()
        cluster.wait_in_sync()
    check_that_it_alone_holds_everything(cluster, victim, topic)


def test_a_bit_that_flips_under_a_running_broker_is_never_served(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(4000)
    cluster.wait_in_sync()
    leader = cluster.leader()
    victim, behind = (broker for broker in cluster.brokers if broker is not leader)
    behind.kill()
    topic.write(100)
    flip_bit(*segment_with_records(victim, topic))
    # Only the victim can win this election, and it must then read its disk.
    leader.kill()
    behind.restart()
    time.sleep(2)
    leader.restart()
    topic.check()
    cluster.wait_in_sync()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()


def test_every_disk_can_be_replaced_in_turn_under_load(start_cluster):
    cluster = start_cluster(settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=12)
    topic.write(30_000)
    topic.commit("readers", 70)
    with topic.writing():
        for broker in cluster.brokers:
            broker.kill()
            broker.wipe()
            broker.restart()
            cluster.wait_in_sync()
            topic.wait_for_progress()
    topic.check()
    assert topic.committed("readers") == 70


def test_a_cluster_that_lost_power_starts_by_itself(start_cluster):
    cluster = start_cluster(settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster, partitions=12)
    with topic.writing():
        for _ in range(3):
            pause_all(cluster.brokers)
            for broker in cluster.brokers:
                broker.kill()
            cluster.lose_marks(*cluster.brokers)
            for broker in cluster.brokers:
                broker.restart()
            topic.wait_for_progress()
    topic.check()


@pytest.mark.parametrize("rebooted", [False, True], ids=["crashed", "rebooted"])
@pytest.mark.parametrize("disk", ["rolled back", "wiped"])
def test_a_forgetful_disk_and_a_stale_peer_elect_nobody(start_cluster, tmp_path, disk, rebooted):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    a, b, c = cluster.brokers
    b.kill()
    image = shutil.copytree(b.data_dir, tmp_path / "yesterday")
    b.restart()
    cluster.wait_in_sync()

    # A and B commit while C is away. Then A goes, and B forgets.
    c.kill()
    topic.write(1000)
    a.kill()
    b.kill()
    roll_back(b, image) if disk == "rolled back" else b.wipe()
    if rebooted:
        cluster.lose_marks(b)
    b.restart()
    c.restart()
    cluster.wait_for_trouble("broker 1: .*waits for broker 0")
    assert_waits(cluster, probed)

    a.restart()
    topic.write(1000)
    topic.check()


def test_a_rebooted_broker_waits_for_a_missing_one_until_it_is_vouched_for(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic, probed = Topic(cluster), Topic(cluster, "probed")
    topic.write(1000)
    _, rebooted, missing = cluster.brokers
    missing.kill()
    topic.write(1000)
    rebooted.kill()
    cluster.lose_marks(rebooted)
    rebooted.restart()
    cluster.wait_for_trouble("broker 1: shard 0.* waits for broker 2; .*vouch")
    assert_waits(cluster, probed)

    weir("vouch", "--broker=1", f"--dir={cluster.dir}")
    topic.write(1000)
    topic.check()


def test_a_vouch_for_an_empty_disk_is_refused(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    topic.write(100)
    _, emptied, missing = cluster.brokers
    missing.kill()
    emptied.kill()
    emptied.wipe()
    emptied.restart()
    cluster.wait_for_trouble("broker 1: catalog")
    assert "no copy to vouch for" in weir("vouch", f"--admin={emptied.admin}", succeeds=False)

    missing.restart()
    topic.write(100)
    topic.check()


def test_a_broker_that_merely_crashed_does_not_wait_for_a_missing_one(start_cluster):
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
    topic = Topic(cluster)
    _, crashed, missing = cluster.brokers
    missing.kill()
    topic.write(1000)
    crashed.kill()
    crashed.restart()
    topic.write(1000)
    topic.check()


# --- A broker's id outlives its disks and processes, and the one that was replaced is fenced (P9).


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
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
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
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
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
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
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
    cluster = start_cluster(shards=1, settings=LARGE_LOGS_ALONE)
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
