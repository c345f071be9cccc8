"""MirrorMaker 2, Kafka Connect, Kafka Streams and Spring, from Maven Central and on their defaults."""

import contextlib
import json
import shutil
import time
from collections import Counter
from pathlib import Path

import pytest
from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from cluster import ROOT, SMALL_LOG, WEIR, Cluster, claim_ports, http, pause_all, wait_until
from cluster import weir as run_weir
from estate import PARTITIONS, PATIENCE_S, Broker, apache_kafka, java, properties
from kits.older_clusters import finish, roll
from kits.previous_release import PREVIOUS, needs_previous
from kits.restores import lose_every_disk_and_restore


def documented_recipe():
    block = (ROOT / "docs/migration.md").read_text().split("```properties")[-1].split("```")[0]
    return dict(line.strip().split(" = ") for line in block.splitlines() if " = " in line)


def check_a_move(source, target, tmp_path, aborts=False, **more):
    """Runs MirrorMaker as docs/migration.md says, only quicker."""
    settings = {"cleanup.policy": "compact", "segment.ms": "3600000", "min.cleanable.dirty.ratio": "0.1"}
    source.create("scans", **settings)
    if aborts:
        source.write_and_abort("scans")
    source.write("scans", ((f"parcel {n}", f"scan {n}") for n in range(3000)))
    written = source.read("scans")
    ends = {index: len(records) for index, records in written.items()}
    # The aborted record and its marker take offsets only in the source.
    source_ends = ends | {0: ends[0] + 2 * aborts}
    offsets = [TopicPartition("scans", index, end) for index, end in source_ends.items()]

    # A Kafka that has only just started may refuse the commit for single partitions, which raises nothing.
    def is_committed():
        source.admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions("billing", offsets)])["billing"].result()
        listed = source.admin.list_consumer_groups().result().valid
        return source.committed("billing", "scans") == source_ends and "billing" in [group.group_id for group in listed]

    mirror = documented_recipe() | {
        "old.bootstrap.servers": source.bootstrap,
        "new.bootstrap.servers": target.bootstrap,
        "new.offset.flush.interval.ms": "2000",
        "emit.checkpoints.interval.seconds": "2",
        "sync.group.offsets.interval.seconds": "2",
    }
    with java("org.apache.kafka.connect.mirror.MirrorMaker", properties(tmp_path / "mm2.properties", mirror | more)):
        wait_until(lambda: target.read("scans") == written, "every record, and no other", PATIENCE_S)
        wait_until(is_committed, "the source to have a group that is newer than MirrorMaker", PATIENCE_S)
        wait_until(lambda: target.committed("billing", "scans") == ends, "the group's offsets", PATIENCE_S)
    assert target.settings_of("scans").items() >= settings.items()


def test_mirror_maker_copies_records_settings_and_group_offsets_from_kafka(start_cluster, tmp_path):
    weir = Broker(start_cluster(settings=SMALL_LOG).bootstrap)
    with apache_kafka(tmp_path / "kafka") as kafka:
        check_a_move(kafka, weir, tmp_path, aborts=True)


def test_mirror_maker_copies_them_back_to_kafka(start_cluster, tmp_path):
    weir = Broker(start_cluster(settings=SMALL_LOG).bootstrap)
    # This Kafka has only one broker to hold a topic.
    topics = ["", "checkpoints.topic.", "heartbeats.topic.", "offset-syncs.topic."]
    topics += [f"{kind}.storage." for kind in ["config", "offset", "status"]]
    with apache_kafka(tmp_path / "kafka") as kafka:
        check_a_move(weir, kafka, tmp_path, **{f"{topic}replication.factor": "1" for topic in topics})
        assert kafka.settings_of("scans")["retention.ms"] == weir.settings_of("scans")["retention.ms"]


def test_distributed_connect_carries_on_from_where_it_was_after_a_restart(start_cluster, tmp_path):
    weir, source, sink = Broker(start_cluster(settings=SMALL_LOG).bootstrap), tmp_path / "in", tmp_path / "out"
    lines = [f"scan {n}\n" for n in range(2000)]
    sink.touch()

    def add_connector(port, name, settings):
        with contextlib.suppress(OSError):
            return http(f"http://127.0.0.1:{port}/connectors/{name}/config", "PUT", settings)

    def wait_for_lines(count):
        wait_until(lambda: sink.read_text().count("\n") >= count, f"{count} lines", PATIENCE_S)

    claim, port = claim_ports()
    with claim:
        worker = {"bootstrap.servers": weir.bootstrap, "group.id": "connect", "listeners": f"http://127.0.0.1:{port}"}
        worker |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ["config", "offset", "status"]}
        worker |= {f"{part}.converter": "org.apache.kafka.connect.storage.StringConverter" for part in ["key", "value"]}
        connect = ["org.apache.kafka.connect.cli.ConnectDistributed", properties(tmp_path / "worker.properties", worker)]
        source.write_text("".join(lines[:1000]))
        with java(*connect):
            for name, settings in {
                "in": {"connector.class": "FileStreamSource", "file": str(source), "topic": "lines"},
                "out": {"connector.class": "FileStreamSink", "file": str(sink), "topics": "lines"},
            }.items():
                wait_until(lambda: add_connector(port, name, settings), "Connect", PATIENCE_S)
            wait_for_lines(1000)

        # It has nothing but its topics to tell it of the connectors, and of how far they had come.
        source.write_text("".join(lines))
        with java(*connect):
            wait_for_lines(2000)
    assert sorted(sink.read_text().splitlines(keepends=True)) == sorted(lines)


def test_streams_repartitions_counts_in_windows_and_restores_from_its_changelog(start_cluster, tmp_path):
    weir, now = Broker(start_cluster(settings=SMALL_LOG).bootstrap), int(time.time() * 1000)
    weir.create("scans")
    weir.create("counts")

    def counts():
        return {hub: int(count) for records in weir.read("counts").values() for hub, count, _ in records}

    for run in [1, 2]:
        weir.write("scans", ((f"parcel {n}", f"hub {n % 10}") for n in range(1000)), timestamp=now)
        expected = {f"hub {n}".encode(): 100 * run for n in range(10)}
        # Each run has an empty folder for its state.
        with java(Path(__file__).with_name("ScanCounts.java"), weir.bootstrap, tmp_path / f"state-{run}"):
            wait_until(lambda: counts() == expected, f"the counts of run {run}", PATIENCE_S)


@needs_previous
def test_streams_and_connect_restore_from_topics_that_are_compacted_after_an_upgrade(tmp_path, ports):
    quick = SMALL_LOG | {"seal.interval": "500ms", "tuning.chore_interval": "200ms", "backup.window": "0s"}
    source, lines, now = tmp_path / "in", [], int(time.time() * 1000)
    with Cluster(tmp_path / "weir", settings=quick, binary=PREVIOUS) as cluster:
        cluster.start().wait_in_sync()
        weir, url = Broker(cluster.bootstrap), f"http://127.0.0.1:{next(ports)}"
        for topic in ["scans", "counts", "lines"]:
            weir.create(topic)
        worker = {"bootstrap.servers": weir.bootstrap, "group.id": "connect", "listeners": url, "offset.flush.interval.ms": 500}
        worker |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ["config", "offset", "status"]}
        worker |= {f"{part}.converter": "org.apache.kafka.connect.storage.StringConverter" for part in ["key", "value"]}
        connect = ["org.apache.kafka.connect.cli.ConnectDistributed", properties(tmp_path / "worker.properties", worker)]
        values = lambda topic: [value for records in weir.read(topic).values() for _, value, _ in records]
        keys = lambda topic: [key for records in weir.read(topic).values() for key, _, _ in records]

        def add_connector():
            with contextlib.suppress(OSError):
                return http(f"{url}/connectors/in/config", "PUT", {"connector.class": "FileStreamSource", "file": str(source), "topic": "lines"})

        def counts():
            return {hub: int(count) for records in weir.read("counts").values() for hub, count, _ in records}

        def work(run):
            """Each program has nothing but its topics to tell it how far it had come."""
            weir.write("scans", ((f"parcel {n}", f"hub {n % 10}") for n in range(1000)), timestamp=now)
            lines.extend(f"scan {run} {n}" for n in range(500))
            source.write_text("".join(f"{line}\n" for line in lines))
            streams = [Path(__file__).with_name("ScanCounts.java"), weir.bootstrap, tmp_path / f"state-{run}", "statestore.cache.max.bytes=0"]
            with java(*streams), java(*connect):
                wait_until(lambda: run > 1 or add_connector(), "Connect", PATIENCE_S)
                wait_until(lambda: counts() == {f"hub {n}".encode(): 100 * run for n in range(10)}, "the counts", PATIENCE_S)
                wait_until(lambda: len(values("lines")) >= len(lines), "the lines", PATIENCE_S)
            assert sorted(values("lines")) == sorted(line.encode() for line in lines)

        work(1)
        roll(cluster, str(WEIR))
        finish(cluster)
        work(2)
        tables = [it for it in weir.admin.list_topics(timeout=60).topics if "compact" in weir.settings_of(it)["cleanup.policy"]]
        (changelog,) = [it for it in tables if it.endswith("-changelog")]
        assert len(tables) == 4 and len(keys(changelog)) == 2000, "they keep every record until they are given a deadline"
        for topic in tables:
            deadline = ConfigEntry("max.compaction.lag.ms", "1", incremental_operation=AlterConfigOpType.SET)
            (altered,) = weir.admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[deadline])]).values()
            altered.result()
        for topic in tables:
            wait_until(lambda: max(Counter(keys(topic)).values()) == 1, f"{topic} to be compacted", PATIENCE_S)
        work(3)


def test_a_spring_listener_seeks_back_reads_it_all_again_and_goes_on(start_cluster):
    weir = Broker(start_cluster(settings=SMALL_LOG).bootstrap)
    weir.create("scans")
    weir.create("seen")

    def scan(parcels):
        weir.write("scans", ((f"parcel {n}", "sorted") for n in parcels))

    def wait_until_seen(expected):
        def seen():
            return Counter(key.decode() for records in weir.read("seen").values() for key, _, _ in records)

        wait_until(lambda: seen() == {f"parcel {n}": times for n, times in expected.items()}, "each scan", PATIENCE_S)

    scan(range(1000))
    with java(Path(__file__).with_name("ReplayScans.java"), weir.bootstrap, "1000"):
        wait_until_seen(dict.fromkeys(range(1000), 2))
        scan(range(1000, 1100))
        wait_until_seen(dict.fromkeys(range(1000), 2) | dict.fromkeys(range(1000, 1100), 1))
    asked = weir.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("spring")])
    assert sum(it.offset for it in asked["spring"].result().topic_partitions) == 1100


# --- Exactly once

WITH_TRANSACTIONS = SMALL_LOG | {"producers.transactions": "true", "seal.interval": "1s"}


def strike_each_broker(cluster, feed):
    """`feed` gives the application more input, which it works on while a broker is away."""
    for broker in cluster.brokers:
        for strike, mend in [(broker.kill, broker.restart), (broker.pause, broker.resume)]:
            feed()
            strike()
            time.sleep(2)
            mend()
            cluster.wait_in_sync()


def test_streams_counts_exactly_once_while_it_and_the_brokers_are_killed(start_cluster, tmp_path):
    cluster = start_cluster(settings=WITH_TRANSACTIONS)
    weir, now, rounds = Broker(cluster.bootstrap), int(time.time() * 1000), []
    weir.create("scans")
    weir.create("counts")

    def feed():
        weir.write("scans", ((f"parcel {n}", f"hub {n % 10}") for n in range(500)), timestamp=now)
        rounds.append(50)

    def wait_for_counts():
        def counts():
            """With no cache, each hub's are 1, 2, 3 and so on."""
            found = sorted((hub, int(count)) for records in weir.read("counts").values() for hub, count, _ in records)
            return len(found) >= 10 * sum(rounds) and found

        expected = [(f"hub {n}".encode(), count + 1) for n in range(10) for count in range(sum(rounds))]
        assert wait_until(counts, "the counts", PATIENCE_S) == expected

    def streams(run):
        settings = ["processing.guarantee=exactly_once_v2", "statestore.cache.max.bytes=0", "session.timeout.ms=6000"]
        return java(Path(__file__).with_name("ScanCounts.java"), weir.bootstrap, tmp_path / f"state-{run}", *settings)

    with streams(1) as program:
        feed()
        wait_for_counts()
        strike_each_broker(cluster, feed)
        wait_for_counts()
        feed()
        program.kill()
    with streams(2):
        feed()
        wait_for_counts()


@pytest.mark.parametrize("state", ["deleted", "kept"])
def test_streams_counts_each_record_once_after_a_restore_has_lost_its_last_output(start_cluster, tmp_path, state):
    """By the steps of docs/transactions.md, and also if the operator leaves out that of the state folder."""
    cluster = start_cluster(brokers=1, shards=1, settings=WITH_TRANSACTIONS | {"seal.interval": "1s"})
    weir, now, folder = Broker(cluster.bootstrap), int(time.time() * 1000), tmp_path / "state"
    weir.create("scans")
    weir.create("counts")

    def counts():
        return [int(count) for records in weir.read("counts").values() for _, count, _ in records]

    def count_a_scan_at(hub):
        before = len(counts())
        weir.write("scans", [("parcel", hub)], timestamp=now)
        wait_until(lambda: len(counts()) > before, "its count", PATIENCE_S)

    def streams():
        settings = ["processing.guarantee=exactly_once_v2", "statestore.cache.max.bytes=0", "session.timeout.ms=6000"]
        return java(Path(__file__).with_name("ScanCounts.java"), weir.bootstrap, folder, *settings)

    with streams():
        count_a_scan_at("hub")
        # Until the transaction has settled, a restore would take its group back too.
        wait_until(lambda: not restore_would_tear_any(cluster), "the first count to settle", PATIENCE_S)
        cluster.bucket.set_faults(odd_answer_rate=1, odd_answer="bare_not_found", odd_answers_to="PUT ")
        count_a_scan_at("hub")
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    assert "state.dir" in run_weir("resume", f"--dir={cluster.dir}")
    if state == "deleted":
        shutil.rmtree(folder)
    run_weir("resume", "--exactly-once-apps-stopped", f"--dir={cluster.dir}")
    weir = Broker(cluster.bootstrap)
    assert counts() == [1], "the restore was to lose the second scan"
    with streams():
        count_a_scan_at("hub")
    assert counts() == [1, 2]


def test_a_global_table_forgets_the_keys_of_a_deleted_topic(start_cluster, tmp_path):
    weir = Broker(start_cluster(brokers=1, settings=SMALL_LOG).bootstrap)

    def create_with(count):
        weir.create("hubs", **{"cleanup.policy": "compact"})
        weir.write("hubs", ((f"hub {n}", "open") for n in range(count)), partition=0)

    def keys():
        listed = tmp_path / "keys"
        listed.unlink(missing_ok=True)
        with java(Path(__file__).with_name("ListHubs.java"), weir.bootstrap, tmp_path / "state", listed) as program:
            program.wait(PATIENCE_S)
        return listed.read_text().splitlines() if listed.exists() else None

    create_with(10)
    assert len(keys()) == 10
    weir.admin.delete_topics(["hubs"])["hubs"].result()
    wait_until(lambda: "hubs" not in weir.admin.list_topics(timeout=60).topics, "the deletion")
    create_with(1)
    # As on Kafka, Streams wipes the table and asks to be started again.
    keys()
    assert keys() == ["hub 0"]


def restore_would_tear_any(cluster):
    cluster.wait_sealed()
    report = json.loads(run_weir("restore", "--dry-run", "--json", f"--config={cluster.dir}/broker-0.toml"))
    return report["transactions_in_doubt"]["ids"]


def test_streams_at_latest_makes_a_clusters_first_commit_while_the_bucket_is_down(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=WITH_TRANSACTIONS)
    weir, now, rounds = Broker(cluster.bootstrap), int(time.time() * 1000), []
    weir.create("scans")
    weir.create("counts")

    def feed(number: int) -> None:
        for partition in range(PARTITIONS):
            weir.write("scans", [("parcel", f"{partition} {number}")], partition=partition, timestamp=now)

    def counted() -> list[list[int]]:
        """The rounds that have been counted, by the partition of the input."""
        hubs = [hub.split() for records in weir.read("counts").values() for hub, _, _ in records]
        return [sorted(int(number) for of, number in hubs if int(of) == partition) for partition in range(PARTITIONS)]

    def feed_and_count() -> bool:
        rounds.append(len(rounds))
        feed(rounds[-1])
        return all(counted())

    feed(-1)
    settings = ["processing.guarantee=exactly_once_v2", "statestore.cache.max.bytes=0", "auto.offset.reset=latest"]
    with java(Path(__file__).with_name("ScanCounts.java"), weir.bootstrap, tmp_path / "state", *settings):
        wait_until(lambda: len(weir.admin.list_topics(timeout=60).topics) >= 4, "its own topics", PATIENCE_S)
        cluster.bucket.set_faults(down=True)
        wait_until(feed_and_count, "the first counts", PATIENCE_S)
        wait_until(lambda: all(rounds[-1] in it for it in counted()), "the last counts", PATIENCE_S)
    for numbers in counted():
        assert numbers[0] >= 0, "it has gone back into history"
        assert numbers == rounds[numbers[0] :]


def test_a_connect_source_writes_each_line_once_while_it_and_the_brokers_are_killed(start_cluster, tmp_path, ports):
    cluster = start_cluster(settings=WITH_TRANSACTIONS)
    weir, source, lines, url = Broker(cluster.bootstrap), tmp_path / "in", [], f"http://127.0.0.1:{next(ports)}"
    weir.create("lines")

    def feed():
        with source.open("a") as file:
            for _ in range(500):
                # A line fills the source's buffer. What a full batch leaves in that waits until the file grows, on Kafka too.
                lines.append(f"scan {len(lines)}".ljust(1023).encode())
                print(lines[-1].decode(), file=file)

    def wait_for_lines():
        def written():
            found = [value for records in weir.read("lines").values() for _, value, _ in records]
            return set(found) == set(lines) and found

        assert sorted(wait_until(written, "every line", PATIENCE_S)) == sorted(lines)

    def add_connector():
        settings = {"connector.class": "FileStreamSource", "file": str(source), "topic": "lines"}
        settings |= {"exactly.once.support": "required", "transaction.boundary": "poll", "batch.size": 20}
        with contextlib.suppress(OSError):
            return http(f"{url}/connectors/in/config", "PUT", settings)

    worker = {"bootstrap.servers": weir.bootstrap, "group.id": "connect", "listeners": url}
    worker |= {"exactly.once.source.support": "enabled", "session.timeout.ms": 6000, "scheduled.rebalance.max.delay.ms": 0}
    worker |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ["config", "offset", "status"]}
    worker |= {f"{part}.converter": "org.apache.kafka.connect.storage.StringConverter" for part in ["key", "value"]}
    connect = ["org.apache.kafka.connect.cli.ConnectDistributed", properties(tmp_path / "worker.properties", worker)]
    feed()
    with java(*connect) as program:
        wait_until(add_connector, "Connect", PATIENCE_S)
        wait_for_lines()
        strike_each_broker(cluster, feed)
        wait_for_lines()
        feed()
        program.kill()
    with java(*connect):
        feed()
        wait_for_lines()
