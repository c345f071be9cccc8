"""One broker's bucket settings can cost its share of the work, and never a record (P2)."""

import contextlib
import json
import shutil
import subprocess
import time

import pytest

import raw_kafka
from cluster import WEIR, http, take_away, wait_until
from kits.bucket_objects import keys, s3
from kits.settling import settle
from relay import Relay, host_and_port
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "200ms"}
WRONG = "broker 0: bucket: .*leads nothing"


def copy(cluster, keys, prefix, to=None):
    (source, name), (target, _) = s3(cluster), s3(to or cluster)
    for key in keys:
        try:
            body = source.get_object(Bucket=name, Key=key)["Body"].read()
        except source.exceptions.NoSuchKey:
            continue
        target.put_object(Bucket=name, Key=prefix + key, Body=body)


def restart(broker, *settings):
    broker.kill()
    broker.command = [*broker.command[:4], *(f"--set={setting}" for setting in settings)]
    broker.restart()


def leaders(status):
    return [log["leader"] for log in [status["catalog"], *status["shards"]]]


def wait_until_it_stands_aside(cluster):
    cluster.wait_for_trouble(WRONG)
    cluster.wait_for_all(lambda status: set(leaders(status)) <= {1, 2}, "the others to lead")


def an_empty_prefix(cluster, start_cluster):
    return "bucket.prefix=typo"


def an_absent_bucket(cluster, start_cluster):
    return "bucket.name=absent"


def a_dead_endpoint(cluster, start_cluster):
    return "bucket.endpoint=http://127.0.0.1:1"


def a_copy(cluster, start_cluster):
    """Nothing has happened since it was made, so nothing in it tells it from the original."""

    def is_copied():
        before = keys(cluster, "archive/")
        copy(cluster, {key for key in keys(cluster) if not key.startswith("copy/")}, "copy/")
        return keys(cluster, "archive/") == before

    wait_until(is_copied, "the cluster to be idle")
    return "bucket.prefix=copy"


def a_restored_copy(cluster, start_cluster):
    """It has the cluster's id, and a claim that would fence the cluster."""
    a_copy(cluster, start_cluster)
    settings = {"bucket.endpoint": cluster.bucket.url, "bucket.prefix": "copy"}
    start_cluster("--restore", brokers=1, settings=QUICK | settings)
    return "bucket.prefix=copy"


@pytest.mark.parametrize("mistake", [an_empty_prefix, an_absent_bucket, a_dead_endpoint, a_copy, a_restored_copy])
def test_a_broker_with_the_wrong_bucket_says_so_leads_nothing_and_loses_nothing(start_cluster, mistake):
    cluster = start_cluster(shards=3, settings=QUICK)
    topic = Topic(cluster, partitions=6)
    topic.write(1000)
    cluster.wait_sealed()

    restart(cluster.brokers[0], mistake(cluster, start_cluster))
    with topic.writing(per_second=500):
        wait_until_it_stands_aside(cluster)
        # Other bucket settings cost it its mark, so it has no vote until it has rejoined.
        cluster.wait_in_sync()
        cluster.wait_for_all(lambda status: 0 in status["catalog"]["in_sync"], "its vote")
        # With its vote, the one right broker that is left leads everything, and seals.
        cluster.brokers[1].kill()
        topic.wait_for_progress()
    cluster.wait_sealed()
    cluster.wait_for_all(lambda status: set(leaders(status)) == {2}, "broker 2 to lead")
    cluster.brokers[1].restart()
    topic.check()
    assert cluster.verify()["records"] == topic.count()

    restart(cluster.brokers[0])
    cluster.wait_for_all(lambda status: 0 in leaders(status), "broker 0 to lead again")
    cluster.wait_for_all(lambda status: not status["troubles"], "the alarm to end")
    topic.check()


def test_brokers_that_all_have_the_wrong_bucket_are_not_ready_and_take_no_record(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.interval": "1h"})
    topic = Topic(cluster)
    topic.write(1000)
    for broker in cluster.brokers:
        restart(broker, "bucket.prefix=typo", "seal.interval=1h")
        cluster.wait_for_trouble(f"broker {broker.id}: bucket: .*takes no records")
        cluster.wait_in_sync()
        # A rolling restart would have ended here.
        with pytest.raises(OSError, match="503"):
            http(f"{broker.admin}/readyz")
    assert {raw_kafka.probe(broker, topic) for broker in cluster.brokers} <= raw_kafka.RETRIABLE
    assert sum(topic.bounds(partition)[1] for partition in topic.partitions) == 1000

    restart(cluster.brokers[0])
    topic.write(1000)
    topic.check()


def test_a_majority_that_starts_together_on_one_empty_prefix_seals_nothing_there(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    cluster.wait_sealed()
    for broker in cluster.brokers:
        broker.kill()
        broker.command.append("--set=bucket.prefix=typo")
        broker.log.unlink(missing_ok=True)
    for broker in cluster.brokers:
        broker.restart()
    for broker in cluster.brokers:
        wait_until(lambda: "holds no archive" in broker.log.read_text(), "it to find the mistake")
        assert "the bucket is the cluster's" not in broker.log.read_text()


@pytest.mark.parametrize("prefix", ["", "objects/0"], ids=["the same prefix", "a nested prefix"])
def test_a_broker_writes_nothing_into_another_clusters_bucket(start_cluster, prefix):
    cluster, other = start_cluster(settings=QUICK), start_cluster(brokers=1, settings=QUICK)
    topic, before = Topic(cluster, partitions=6), keys(other, "objects/")
    restart(cluster.brokers[0], f"bucket.endpoint={other.bucket.url}", f"bucket.prefix={prefix}")
    with topic.writing(per_second=500):
        wait_until_it_stands_aside(cluster)
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["records"] == topic.count()
    assert {key for key in keys(other, "objects/") - before if ".data" in key} == set()


def test_another_clusters_objects_are_never_taken_for_orphans(start_cluster):
    cluster, other = (start_cluster(brokers=1, settings=QUICK) for _ in range(2))
    Topic(other).write(400)
    other.wait_sealed()
    topic = Topic(cluster)
    for _ in range(5):
        topic.write(400)
        cluster.wait_sealed()

    # An orphan of the cluster's own goes in last, and shows that a search has been past them all.
    strangers = {key for key in keys(other, "objects/") if ".data" in key}
    planted = {key.replace(".data-", ".data-7") for key in strangers}
    own = min(key for key in keys(cluster, "objects/") if ".data" in key).replace(".data-", ".data-9")
    client, name = s3(cluster)
    for key in [*planted, own]:
        client.put_object(Bucket=name, Key=key, Body=b"planted")
    wait_until(lambda: own not in keys(cluster, "objects/"), "the orphan to go")
    assert planted and planted <= keys(cluster, "objects/")


def test_a_broker_that_starts_while_the_bucket_is_down_leads_its_share(start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK)
    topic = Topic(cluster, partitions=6)
    topic.write(600)
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    restart(cluster.brokers[0])
    cluster.wait_for_trouble("broker 0: .*cannot seal.*unavailable")
    cluster.wait_for_all(lambda status: 0 in leaders(status)[1:], "broker 0 to lead a shard")
    topic.write(600)

    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == 1200


def test_the_loss_of_the_archives_first_segment_mends_itself(start_cluster):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    cluster.wait_sealed()
    (client, name), first = s3(cluster), min(keys(cluster, "archive/slots/"))
    founding = client.get_object(Bucket=name, Key=first)["Body"].read()
    client.delete_object(Bucket=name, Key=first)

    for broker in cluster.brokers:
        restart(broker)
    topic.write(400)
    cluster.wait_sealed()
    assert client.get_object(Bucket=name, Key=first)["Body"].read() == founding
    assert cluster.verify()["records"] == 800


def gets_ready(broker):
    for _ in range(150):
        try:
            return bool(http(f"{broker.admin}/readyz"))
        except OSError:
            time.sleep(0.1)
    return False


def test_a_rolling_move_to_a_copy_during_an_outage_leaves_one_bucket_whole(start_cluster, ports, tmp_path):
    """No broker's bucket settings can cost a sealed record (P2), also while its bucket is down."""
    cluster = start_cluster(shards=3, settings=QUICK)
    topic = Topic(cluster, partitions=6)
    topic.write(1200)
    cluster.wait_sealed()
    time.sleep(2)

    # The bucket goes down. It has a replica that is up to date.
    cluster.bucket.set_faults(down=True)
    time.sleep(0.5)
    shutil.copytree(cluster.bucket.dir, tmp_path / "replica")
    address = f"127.0.0.1:{next(ports)}"
    command = [WEIR, "bucket", f"--dir={tmp_path}/replica", f"--listen={address}"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as replica:
        try:
            topic.write(1200)
            # The operator turns to the replica, one broker at a time, for as long as they get ready.
            for broker in cluster.brokers[:2]:
                broker.kill()
                broker.command.append(f"--set=bucket.endpoint=http://{address}")
                broker.restart()
                if not gets_ready(broker):
                    break
            time.sleep(10)

            # Before the last broker's turn, the first bucket comes back.
            cluster.bucket.set_faults()
            topic.write(1200)
            deadline = time.monotonic() + 45
            while time.monotonic() < deadline and not is_all_sealed(cluster):
                time.sleep(0.2)
            print("troubles:", cluster.status()["troubles"])

            # Whichever bucket has the cluster's archive must have all that the archive names.
            config = f"--config={cluster.dir}/broker-0.toml"
            for endpoint in [cluster.bucket.url, f"http://{address}"]:
                check = [WEIR, "verify", "--json", config, f"--set=bucket.endpoint={endpoint}"]
                report = json.loads(subprocess.run(check, capture_output=True).stdout)
                assert report["problems"] == [], f"{endpoint} has {report['records']} records of 3600"
        finally:
            replica.kill()


def is_all_sealed(cluster):
    return all(shard["unsealed_bytes"] == 0 for shard in cluster.status()["shards"])


# --- An endpoint leads to another store for a moment, as in a failover.


DECEIVES_THE_ARCHIVE = pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="the archive has a gap|'verify'"),
    reason="no broker can tell a whole copy from the bucket if all have it at once",
)


@pytest.mark.parametrize(
    "whose, other",
    [
        ("the followers'", "a copy"),
        ("the leader's", "a copy"),
        ("every broker's", "empty"),
        pytest.param("every broker's", "a copy", marks=DECEIVES_THE_ARCHIVE),
    ],
)
def test_what_was_uploaded_to_another_store_is_uploaded_again(request, start_cluster, ports, tmp_path, whose, other):
    cluster = start_cluster(shards=3, settings={"log.capacity": "128MiB", "seal.interval": "500ms"})
    with contextlib.ExitStack() as stack:
        relays = [stack.enter_context(Relay(cluster.bucket.url)) for _ in cluster.brokers]
        for broker, relay in zip(cluster.brokers, relays):
            cluster.wait_in_sync()
            restart(broker, f"bucket.endpoint={relay.url}")
        settle(cluster)
        cluster.wait_for_all(lambda it: len(set(leaders(it)) - {None}) > 1, "the leads to spread")
        topic = Topic(cluster, partitions=3)
        topic.write(300)
        cluster.wait_sealed()

        folder, address = tmp_path / "other", f"127.0.0.1:{next(ports)}"
        if other == "a copy":
            cluster.bucket.pause()
            shutil.copytree(cluster.bucket.dir, folder)
            cluster.bucket.resume()
        (folder / "weir").mkdir(parents=True, exist_ok=True)
        store = stack.enter_context(subprocess.Popen([WEIR, "bucket", f"--dir={folder}", f"--listen={address}"], stderr=subprocess.DEVNULL))
        stack.callback(store.kill)

        def lead_to(target):
            for relay in moved:
                relay.cut()
                relay.target = host_and_port(target)
                relay.mend()

        catalog = wait_until(lambda: (it := cluster.status()["catalog"])["leader"] is not None and it, "the catalog's leader")
        leader = relays[catalog["leader"]]
        moved = {"the followers'": set(relays) - {leader}, "the leader's": {leader}, "every broker's": relays}[whose]
        before = set(folder.rglob("*.data-*"))
        lead_to(address)
        topic.write(300)
        # On a busy machine, a broker's periodic check of its bucket may come first.
        wait_until(lambda: set(folder.rglob("*.data-*")) - before or cluster.status()["troubles"], "an upload to the other store")
        time.sleep(3)
        lead_to(cluster.bucket.url)
        if whose == "the followers'" and any(it["catalog"]["term"] != catalog["term"] for it in cluster.statuses()):
            # An election has given the catalog to a broker that had the copy.
            request.applymarker(DECEIVES_THE_ARCHIVE)

        topic.write(300)
        has_a_gap = lambda: other == "a copy" and "archive/slots/" in str(cluster.status()["troubles"])
        wait_until(lambda: is_all_sealed(cluster) or has_a_gap(), "the seals")
        assert not has_a_gap(), "the archive has a gap"
        cluster.wait_sealed()
        assert cluster.verify()["records"] == 900


def test_a_range_is_uploaded_again_though_one_of_its_topics_has_been_purged(start_cluster, ports, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "128MiB", "seal.interval": "1s"})
    folder, address = tmp_path / "other", f"127.0.0.1:{next(ports)}"
    (folder / "weir").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(subprocess.Popen([WEIR, "bucket", f"--dir={folder}", f"--listen={address}"], stderr=subprocess.DEVNULL))
        stack.callback(store.kill)
        relay = stack.enter_context(Relay(cluster.bucket.url))
        restart(cluster.brokers[0], f"bucket.endpoint={relay.url}")
        settle(cluster)
        topics = [Topic(cluster, "purged", partitions=1, config={"retention.ms": "86400000"})]
        topics += [Topic(cluster, f"small-{number}", partitions=1) for number in range(60)]
        topics[0].record_size = 10
        producer = topics[0].producer()

        def write_to(target):
            relay.cut()
            relay.target = host_and_port(target)
            relay.mend()
            for topic in topics:
                topic.send(producer, 1)
            topics[0].settle(producer)

        write_to(cluster.bucket.url)
        cluster.wait_sealed()
        write_to(address)
        wait_until(lambda: list(folder.rglob("*.data-*")), "an upload to the other store", seconds=30)
        time.sleep(1)
        write_to(cluster.bucket.url)
        for verb in "delete", "purge":
            take_away("topic", verb, "purged", f"--dir={cluster.dir}")
        wait_until(lambda: is_all_sealed(cluster), "the seals", seconds=40)
