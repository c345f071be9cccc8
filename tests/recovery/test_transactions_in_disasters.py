"""What a restore or a revival does to transactions, and what it says of them."""

import json
import os
import re
import shlex
import time
from collections.abc import Callable
from contextlib import closing, suppress
from itertools import combinations, permutations
from typing import Any

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from kafka import KafkaConsumer, KafkaProducer, OffsetAndMetadata
from kafka import errors as kafka_python
from test_restore_from_a_copy import FROM_A_COPY, RESTORE, lose_the_broker_and, restore_without

from cluster import SMALL_LOG, Broker, Cluster, http, pause_all, wait_until, weir
from kits import record_requests as wire
from kits.any_request import ask, committed
from kits.restores import lose_every_disk_and_restore, offered_command
from kits.single_links import settle
from survivors import replace_disks, revive

ON = SMALL_LOG | {"producers.transactions": "true"}
NO_SEAL = ON | {"seal.interval": "1h"}
APPS_STOPPED = "--exactly-once-apps-stopped"


def begin(cluster, id, *values, **settings):
    """Writes the first value to partition 0 of `payments`, the second to partition 1, and so on."""
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": id, "log_level": 0} | settings)
    producer.init_transactions(120)
    producer.list_topics("payments", 120)
    producer.begin_transaction()
    for partition, value in enumerate(values):
        producer.produce("payments", value, partition=partition)
    assert producer.flush(120) == 0
    return producer


def read(cluster, *flags):
    return sorted(weir("consume", "payments", f"--bootstrap={cluster.bootstrap}", *flags).split())


def shards_of(cluster, topic):
    return json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/{topic}/shards?current"))


def test_a_disk_is_read_out_without_aborted_or_open_transactions_unless_they_are_asked_for(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    wire.create_topic(cluster.bootstrap, "payments")
    begin(cluster, "billing", "aborted").abort_transaction(120)
    begin(cluster, "billing", "committed").commit_transaction(120)
    wait_until(lambda: read(cluster) == ["committed"], "the markers")
    begin(cluster, "billing", "open", **{"transaction.timeout.ms": 900_000})
    weir("produce", "payments", f"--bootstrap={cluster.bootstrap}", input="plain")
    cluster.brokers[0].kill()

    def read_out(*flags):
        return [json.loads(line)["value"] for line in weir("read-out", f"--config={cluster.dir}/broker-0.toml", *flags).splitlines()]

    assert read_out() == ["committed", "plain"]
    assert read_out("--uncommitted") == ["aborted", "committed", "open", "plain"]


def test_a_revival_names_a_transaction_that_only_its_survivor_knows(start_cluster):
    cluster = start_cluster(shards=1, settings=NO_SEAL)
    cluster.wait_in_sync()
    wire.create_topic(cluster.bootstrap, "payments")
    begin(cluster, "billing", "open", **{"transaction.timeout.ms": 900_000})
    survivor = cluster.leader()
    replace_disks(*(it for it in cluster.brokers if it is not survivor))

    def dry_run():
        try:
            return weir("revive", "--catalog", "--shard=0", "--dry-run", f"--admin={survivor.admin}")
        except AssertionError:
            return None

    assert '"billing"' in wait_until(dry_run, "a revival to be possible")


def test_a_revival_names_a_committed_transaction_that_it_tears_and_takes_its_group_back(start_cluster):
    """One half is lost with every disk of its shard. The other half and the group's offset are on a shard that has not sealed them."""
    cluster = start_cluster(brokers=6, shards=2, settings=NO_SEAL | {"log.capacity": "128MiB", "balance.partitions": "false"})
    settle(cluster)
    status = cluster.status()
    lost, live = sorted(status["shards"], key=lambda it: len(set(it["replicas"]) & set(status["catalog"]["replicas"])))
    assert set(lost["replicas"]).isdisjoint(live["replicas"]), "the shards share a broker"
    asked, group = cluster.brokers[live["replicas"][0]], group_led_by(cluster, set(live["replicas"]))
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic, 2)
    source, halves = shards_of(cluster, "orders").index(live["id"]), {live["id"]: "kept", lost["id"]: "lost"}
    weir("produce", "orders", f"--partition={source}", f"--bootstrap={cluster.bootstrap}", input="first")
    copier = begin(cluster, "copier", *(halves[shard] for shard in shards_of(cluster, "payments")))
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})) as member:
        copier.send_offsets_to_transaction([TopicPartition("orders", source, 1)], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    wait_until(lambda: read(cluster) == ["kept", "lost"] and committed(asked.kafka, group, "orders", source) == 1, "the markers")

    stricken = [cluster.brokers[id] for id in lost["replicas"]]
    pause_all(stricken)
    replace_disks(*stricken)
    cluster.wait_for_trouble(f"revive --shard {lost['id']}")
    dry_run = weir("revive", f"--shard={lost['id']}", "--dry-run", f"--admin={asked.admin}")
    for said in dry_run, revive(asked, f"--shard={lost['id']}"):
        assert '"copier"' in said and f'"{group}": orders/{source}' in said, said
    assert read(cluster) == ["kept"]
    wait_until(lambda: committed(asked.kafka, group, "orders", source) == 0, "the group to go back")


def test_a_cluster_that_was_restored_from_serves_the_records_behind_an_open_transaction(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    wire.create_topic(cluster.bootstrap, "payments")
    begin(cluster, "stuck", "open", **{"transaction.timeout.ms": 25_000})
    begin(cluster, "billing", "committed").commit_transaction(120)
    weir("restore", "--original", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new")
    cluster.wait_for_trouble("was restored from this cluster's bucket")
    assert wait_until(lambda: read(cluster), "the transaction to time out") == ["committed"]


def test_a_restore_from_a_copy_that_lacks_an_aborts_marker_shows_no_aborted_record(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    producer = begin(cluster, "billing", "aborted")
    wait_until(lambda: cluster.verify()["records"] == 1, "the record's seal")
    before = set(cluster.bucket.files())
    producer.abort_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 2, "the marker's seal")
    of_the_marker = set(cluster.bucket.files()) - before
    begin(cluster, "billing", "committed").commit_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 4, "the last seal")
    restore_without(cluster, lambda: of_the_marker)
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    assert read(cluster) == ["committed"]
    assert read(cluster, "--uncommitted") == ["aborted", "committed"]
    assert cluster.verify()["problems"] == []


def test_a_restore_keeps_a_transaction_whose_records_and_commit_are_all_in_the_bucket(start_cluster):
    by_size = {"log.capacity": "128MiB", "seal.size": "1MiB", "balance.partitions": "false"}
    cluster = start_cluster(brokers=1, shards=2, settings=NO_SEAL | by_size)
    shards = {}
    for topic in "payments", "filler":
        wire.create_topic(cluster.bootstrap, topic, 2)
        shards[topic] = shards_of(cluster, topic)
    first, second = (shards["filler"].index(shard) for shard in shards["payments"])

    def seal(partition):
        before, filler = cluster.verify()["records"], Producer({"bootstrap.servers": cluster.bootstrap})
        for _ in range(4):
            filler.produce("filler", os.urandom(300_000), partition=partition)
            assert filler.flush(120) == 0
        wait_until(lambda: cluster.verify()["records"] > before, "the seal")

    bank = begin(cluster, "bank", "debit", "credit")
    seal(second)
    bank.commit_transaction(120)
    for end in [bank.abort_transaction, bank.commit_transaction] * 9:
        bank.begin_transaction()
        bank.produce("filler", "later", partition=first)
        assert bank.flush(120) == 0
        end(120)
    seal(first)
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    weir("produce", "payments", "--partition=1", f"--bootstrap={cluster.bootstrap}", input="next")
    wait_until(lambda: "next" in read(cluster), "no transaction to be open")
    assert read(cluster) == ["credit", "debit", "next"]


@pytest.mark.parametrize("version", [6, 7])
def test_a_member_that_lives_through_a_restore_commits_nothing_past_the_lost_output(start_cluster, version):
    """Even though the operator wrongly says that it has been stopped."""
    cluster = start_cluster(f"--set=tuning.newest_version={version}", brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "copiers", "session.timeout.ms": 300_000}
    with closing(Consumer(settings | {"enable.auto.commit": False, "auto.offset.reset": "earliest"})) as member:

        def order(value):
            weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input=value)

        def copy_one():
            """With a producer of its own, as a framework would after a fence."""
            record = wait_until(lambda: (it := member.poll(0.1)) and not it.error() and it, "an order")
            producer = begin(cluster, "copier", record.value())
            try:
                position = TopicPartition("orders", 0, record.offset() + 1)
                producer.send_offsets_to_transaction([position], member.consumer_group_metadata(), 120)
            except KafkaException:
                producer.abort_transaction(120)
                return None
            producer.commit_transaction(120)
            return record.value()

        member.subscribe(["orders"])
        order("first")
        assert copy_one() == b"first"
        order("second")
        cluster.wait_sealed()
        cluster.bucket.kill()
        assert copy_one() == b"second"
        pause_all(cluster.brokers)
        cluster.bucket.restart()
        lose_every_disk_and_restore(cluster)
        weir("resume", APPS_STOPPED, f"--dir={cluster.dir}")
        order("third")
        wait_until(lambda: copy_one() == b"third", "the last copy")
    wait_until(lambda: "third" in read(cluster), "its marker")
    assert set(read(cluster)) == {"first", "second", "third"}


def run_the_printed_command(said):
    (command,) = re.findall(f"`weir (resume {APPS_STOPPED} .*?)`", said)
    weir(*shlex.split(command))


def lose_the_second_copy(cluster, order, copy_one):
    """Returns what `weir resume` says."""
    order("first")
    assert copy_one() == b"first"
    order("second")
    cluster.wait_sealed()
    cluster.bucket.kill()
    assert copy_one() == b"second"
    pause_all(cluster.brokers)
    cluster.bucket.restart()
    lose_every_disk_and_restore(cluster)
    return weir("resume", f"--dir={cluster.dir}")


def test_kafka_python_that_lives_through_a_restore_commits_nothing_past_the_lost_output(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    settings = {"bootstrap_servers": cluster.bootstrap, "group_id": "copiers", "session_timeout_ms": 300_000}

    def start():
        return closing(KafkaConsumer("orders", **settings, enable_auto_commit=False, auto_offset_reset="earliest"))

    def order(value):
        weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input=value)

    def copy_one():
        ((partition, (record,)),) = wait_until(lambda: member.poll(5000, max_records=1), "an order").items()
        with closing(KafkaProducer(bootstrap_servers=cluster.bootstrap, transactional_id="copier")) as producer:
            producer.init_transactions()
            producer.begin_transaction()
            producer.send("payments", record.value).get(120)
            try:
                producer.send_offsets_to_transaction({partition: OffsetAndMetadata(record.offset + 1, "", -1)}, member.group_metadata())
            except kafka_python.KafkaError:
                producer.abort_transaction()
                return None
            producer.commit_transaction()
        return record.value

    with start() as member:
        said = lose_the_second_copy(cluster, order, copy_one)
        order("third")
        assert copy_one() is None
        # As if a rebalance had begun just before that transaction was refused. It then keeps its position.
        member._coordinator.request_rejoin()
        order("fourth")
        assert copy_one() is None
    run_the_printed_command(said)
    with start() as member:
        wait_until(lambda: copy_one() == b"fourth", "the last copy")
    wait_until(lambda: "fourth" in read(cluster), "its marker")
    assert set(read(cluster)) == {"first", "second", "third", "fourth"}, "input was skipped"


@pytest.mark.parametrize("then", ["nothing", "a restart", "another restore"])
def test_a_copier_that_assigns_itself_partitions_skips_nothing_after_a_restore(start_cluster, then):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "copiers", "enable.auto.commit": False}

    def start():
        consumer = Consumer(settings | {"auto.offset.reset": "earliest"})
        consumer.assign([TopicPartition("orders", 0)])
        return closing(consumer)

    def order(value):
        weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input=value)

    def copy_one():
        record = wait_until(lambda: (it := reader.poll(0.1)) and not it.error() and it, "an order")
        producer = begin(cluster, "copier", record.value())
        try:
            position = TopicPartition("orders", 0, record.offset() + 1)
            producer.send_offsets_to_transaction([position], reader.consumer_group_metadata(), 120)
        except KafkaException:
            producer.abort_transaction(120)
            return None
        producer.commit_transaction(120)
        return record.value()

    with start() as reader:
        said = lose_the_second_copy(cluster, order, copy_one)
        if then == "a restart":
            cluster.stop()
            cluster.start()
        elif then == "another restore":
            lose_every_disk_and_restore(cluster)
            said = weir("resume", f"--dir={cluster.dir}")
        for value in "third", "fourth":
            order(value)
            assert copy_one() is None
        cluster.wait_for_trouble(f"`weir resume {APPS_STOPPED}`")
    begin(cluster, "writer", "unrelated").commit_transaction(120)
    run_the_printed_command(said)
    assert APPS_STOPPED not in str(cluster.status())
    with start() as reader:
        wait_until(lambda: copy_one() == b"fourth", "the last copy")
    wait_until(lambda: "fourth" in read(cluster), "its marker")
    assert set(read(cluster)) == {"first", "second", "third", "fourth", "unrelated"}, "input was skipped"


def coordinator_of(cluster, key, is_transactional_id=False):
    return ask(cluster.brokers[0].kafka, "FindCoordinator", 2, Key=key, KeyType=int(is_transactional_id))["NodeId"]


def group_led_by(cluster, ids):
    """A name whose coordinator is one of those brokers."""
    names = [f"copiers-{number}" for number in range(1000)]
    return wait_until(lambda: next((it for it in names if coordinator_of(cluster, it) in ids), None), "one of them to lead")


def replicas_beside_the_catalog(status):
    return max((set(it["replicas"]) for it in status["shards"]), key=lambda it: len(it.intersection(status["catalog"]["replicas"])))


@pytest.mark.parametrize("beside_an_id", [False, True])
@pytest.mark.parametrize("version", [6, 7])
def test_a_copier_that_drops_its_poll_when_fenced_skips_nothing_after_a_revival_that_loses_nothing(start_cluster, beside_an_id, version):
    settings = ON | {"log.capacity": "128MiB", "seal.interval": "300ms"}
    cluster = start_cluster(f"--set=tuning.newest_version={version}", brokers=6, shards=6, settings=settings)
    cluster.wait_in_sync()
    status = cluster.status()
    sound = replicas_beside_the_catalog(status)
    stricken = ",".join(str(id) for id, it in enumerate(status["shards"]) if it["leader"] not in sound)
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    group = group_led_by(cluster, sound - {coordinator_of(cluster, "copier", is_transactional_id=True)})
    if beside_an_id:  # One of the same name is on the group's shard.
        begin(cluster, group)
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": group, "session.timeout.ms": 300_000}
    with closing(Consumer(settings | {"enable.auto.commit": False, "auto.offset.reset": "earliest"})) as member:

        def order(value):
            weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input=value)

        def copy_one(producer):
            """Like Spring, it does not seek back after a failure."""
            record = wait_until(lambda: (it := member.poll(0.1)) and not it.error() and it, "an order")
            with suppress(KafkaException):
                producer.produce("payments", record.value())
                position = TopicPartition("orders", 0, record.offset() + 1)
                producer.send_offsets_to_transaction([position], member.consumer_group_metadata(), 120)
                producer.commit_transaction(120)
                producer.begin_transaction()
                return record.value()

        def revived():
            with suppress(AssertionError):
                return revive(cluster.brokers[min(sound)], f"--shard={stricken}")

        member.subscribe(["orders"])
        order("first")
        producer = begin(cluster, "copier")
        assert copy_one(producer) == b"first"
        order("second")
        cluster.wait_sealed()
        time.sleep(10)  # Nothing shows when the group's shard has forgotten the transaction.
        replace_disks(*[it for it in cluster.brokers if it.id not in sound][1:])
        said = wait_until(revived, "the revival")
        cluster.wait_in_sync()
        if version > 6:
            run_the_printed_command(said)  # Wrongly, since the copier runs on.
        copy_one(producer)
        order("third")
        wait_until(lambda: copy_one(begin(cluster, "copier")) == b"third", "the last copy")
    wait_until(lambda: "third" in read(cluster), "its marker")
    assert set(read(cluster)) == {"first", "second", "third"}


def test_a_restore_keeps_either_a_transactions_output_or_the_input_that_was_trimmed_behind_it(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL | {"log.capacity": "128MiB", "seal.size": "1MiB"})
    for topic in "orders", "payments", "filler":
        wire.create_topic(cluster.bootstrap, topic)
    client = {"bootstrap.servers": cluster.bootstrap}
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    filler, admin = Producer(client), AdminClient(client)
    for _ in range(4):
        filler.produce("filler", os.urandom(300_000))
        assert filler.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"], "the input's seal")
    copier, position = begin(cluster, "copier", "first"), TopicPartition("orders", 0, 1)
    with closing(Consumer(client | {"group.id": "copiers"})) as member:
        copier.send_offsets_to_transaction([position], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    asked_at = time.monotonic()
    (trim,) = admin.delete_records([position]).values()
    failure = trim.exception(120)
    assert not failure or failure.args[0].code() == KafkaError.REQUEST_TIMED_OUT
    assert time.monotonic() - asked_at < 20, "it held up the requests behind it"
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    assert read(cluster) or weir("consume", "orders", f"--bootstrap={cluster.bootstrap}"), "both are gone"


def test_a_restore_keeps_the_output_or_the_trimmed_input_of_a_group_that_is_on_other_brokers(start_cluster):
    by_size = {"log.capacity": "128MiB", "seal.size": "1MiB", "balance.partitions": "false"}
    cluster = start_cluster(brokers=4, shards=4, settings=NO_SEAL | by_size)
    settle(cluster)
    leader = wire.create_topic(cluster.bootstrap, "orders")[0]
    wire.create_topic(cluster.bootstrap, "payments")
    wire.create_topic(cluster.bootstrap, "filler", 4)
    beside = shards_of(cluster, "filler").index(*shards_of(cluster, "orders"))
    trimmer = next(it.id for it in cluster.brokers if it.kafka == leader)
    group = group_led_by(cluster, {it["leader"] for it in cluster.status()["shards"] if trimmer not in it["replicas"]})
    client = {"bootstrap.servers": cluster.bootstrap}
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    filler, admin = Producer(client), AdminClient(client)
    for _ in range(4):
        filler.produce("filler", os.urandom(300_000), partition=beside)
        assert filler.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"], "the input's seal")
    copier, position = begin(cluster, "copier", "first"), TopicPartition("orders", 0, 1)
    with closing(Consumer(client | {"group.id": group})) as member:
        copier.send_offsets_to_transaction([position], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    for trim in admin.delete_records([position], operation_timeout=3).values():
        with suppress(KafkaException):
            trim.result()
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    assert read(cluster) or weir("consume", "orders", f"--bootstrap={cluster.bootstrap}"), "both are gone"


def trim_topic(address: str, topic: str, offset: int, partition: int = 0) -> tuple[int, int]:
    """Returns the error code, and the start."""
    topics = [{"Name": topic, "Partitions": [{"PartitionIndex": partition, "Offset": offset}]}]
    result = ask(address, "DeleteRecords", 1, Topics=topics, TimeoutMs=20_000)["Topics"][0]["Partitions"][0]
    return result["ErrorCode"], result["LowWatermark"]


def trim_orders(address, offset, partition=0):
    return trim_topic(address, "orders", offset, partition)


@pytest.mark.parametrize("version", [6, 7])
def test_a_trim_up_to_a_commit_that_a_restore_has_lost_takes_no_input_that_is_read_again(start_cluster, version):
    cluster = start_cluster(f"--set=tuning.newest_version={version}", brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first\nsecond")
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "copiers", "session.timeout.ms": 300_000}

    def start_after_a_trim():
        def answer():
            _, start = trim_orders(cluster.brokers[0].kafka, 2)
            return start >= 0 and [start]

        return wait_until(answer, "the trim")[0]

    def copy(consumer, value, offset):
        producer = begin(cluster, "copier", value)
        producer.send_offsets_to_transaction([TopicPartition("orders", 0, offset)], consumer.consumer_group_metadata(), 120)
        producer.commit_transaction(120)

    with closing(Consumer(settings | {"enable.auto.commit": False, "auto.offset.reset": "earliest"})) as member:
        member.subscribe(["orders"])
        wait_until(lambda: (it := member.poll(0.1)) and not it.error(), "an order")
        member_id = member.memberid()
        copy(member, "first", 1)
        wait_until(lambda: member.committed([TopicPartition("orders", 0)], 120)[0].offset == 1, "the group's marker")
        cluster.wait_sealed()
        cluster.bucket.kill()
        copy(member, "second", 2)
        pause_all(cluster.brokers)
        cluster.bucket.restart()
        lose_every_disk_and_restore(cluster)
        weir("resume", f"--dir={cluster.dir}")
        assert start_after_a_trim() <= 1
    leave = {"GroupId": "copiers", "MemberId": member_id}
    wait_until(lambda: ask(cluster.brokers[0].kafka, "LeaveGroup", 1, **leave)["ErrorCode"] == KafkaError.UNKNOWN_MEMBER_ID, "it to go")
    assert start_after_a_trim() <= 1, "Java repeats a trim after its member has left"

    weir("resume", APPS_STOPPED, f"--dir={cluster.dir}")
    with closing(Consumer(settings)) as outsider:
        copy(outsider, "second", 2)
    wait_until(lambda: start_after_a_trim() == 2, "the trim to pass what was copied again")


def commit_in_a_transaction(cluster, topic, offset):
    copier = begin(cluster, "copier", "output")
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "copiers"})) as outsider:
        copier.send_offsets_to_transaction([TopicPartition(topic, 0, offset)], outsider.consumer_group_metadata(), 120)
    copier.commit_transaction(120)


def test_no_trim_takes_the_input_of_a_group_of_which_a_restore_has_lost_every_trace(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL | {"log.capacity": "128MiB", "seal.size": "1MiB"})
    for topic in "orders", "payments", "filler":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first\nsecond")
    filler = Producer({"bootstrap.servers": cluster.bootstrap})
    for _ in range(4):
        filler.produce("filler", os.urandom(300_000))
        assert filler.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"], "the input's seal")
    commit_in_a_transaction(cluster, "orders", 1)
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    said = weir("resume", f"--dir={cluster.dir}")
    trim = "topic", "trim", "orders", "--before=1", "--yes", f"--bootstrap={cluster.bootstrap}"
    assert "weir status" in weir(*trim, succeeds=False)
    assert weir("consume", "orders", f"--bootstrap={cluster.bootstrap}").split() == ["first", "second"]
    run_the_printed_command(said)
    weir(*trim)


def new_copier(cluster, reset):
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "copiers", "auto.offset.reset": reset}
    copier = Consumer(settings | {"enable.auto.commit": False, "enable.partition.eof": True})
    copier.assign([TopicPartition("orders", 0)])
    return closing(copier)


def record_or_end(copier):
    return wait_until(lambda: copier.consume(1, 0.1), "a record, or the end")[0]


@pytest.mark.parametrize("reset", ["earliest", "latest"])
def test_a_copier_whose_first_commit_a_restore_has_lost_reads_that_input_again(start_cluster, reset):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL | {"log.capacity": "128MiB", "seal.size": "1MiB"})
    for topic in "orders", "payments", "filler":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    filler = Producer({"bootstrap.servers": cluster.bootstrap})
    for _ in range(4):
        filler.produce("filler", os.urandom(300_000))
        assert filler.flush(120) == 0
    wait_until(lambda: cluster.verify()["records"], "the input's seal")
    commit_in_a_transaction(cluster, "orders", 1)
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    run_the_printed_command(weir("resume", f"--dir={cluster.dir}"))
    with new_copier(cluster, reset) as copier:
        assert read(cluster) or record_or_end(copier).value() == b"first", "input was skipped"


@pytest.mark.parametrize("disaster", ["a restore", "a revival"])
@pytest.mark.parametrize("after_a_plain_commit", [False, True])
def test_a_group_gets_a_start_just_where_a_disaster_has_taken_all_its_commits(start_cluster, disaster, after_a_plain_commit):
    """Neither the group's shard, nor any survivor, has a trace of them."""
    cluster = start_cluster(brokers=6, shards=2, settings=NO_SEAL | {"log.capacity": "128MiB", "balance.partitions": "false"})
    settle(cluster)
    status = cluster.status()
    lost, live = sorted(status["shards"], key=lambda it: len(set(it["replicas"]) & set(status["catalog"]["replicas"])))
    asked, group = cluster.brokers[live["replicas"][0]], group_led_by(cluster, set(lost["replicas"]))
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic, 2)
    source = shards_of(cluster, "orders").index(live["id"])
    weir("produce", "orders", f"--partition={source}", f"--bootstrap={cluster.bootstrap}", input="first")
    copier = begin(cluster, "copier", "output", "output")
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})) as member:
        if after_a_plain_commit:
            member.commit(offsets=[TopicPartition("orders", source, 0)], asynchronous=False)
        copier.send_offsets_to_transaction([TopicPartition("orders", source, 1)], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    wait_until(lambda: committed(asked.kafka, group, "orders", source) == 1, "the group's marker")

    if disaster == "a restore":
        pause_all(cluster.brokers)
        lose_every_disk_and_restore(cluster)
    else:
        stricken = [cluster.brokers[id] for id in lost["replicas"]]
        pause_all(stricken)
        replace_disks(*stricken)
        cluster.wait_for_trouble(f"revive --shard {lost['id']}")
        revive(asked, f"--shard={lost['id']}")
    assert [committed(asked.kafka, group, "orders", it) for it in (source, 1 - source)] == [0, -1]


def test_no_commit_waits_out_an_outage_of_the_bucket_or_leaves_a_start(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    for topic in "orders", "refunds", "payments":
        wire.create_topic(cluster.bootstrap, topic, 2)
        weir("produce", topic, "--partition=0", f"--bootstrap={cluster.bootstrap}", input="first\nsecond")
    cluster.bucket.set_faults(down=True)
    for topic, offset in ("orders", 1), ("orders", 2), ("refunds", 1):
        commit_in_a_transaction(cluster, topic, offset)
        wait_until(lambda: committed(cluster.brokers[0].kafka, "copiers", topic, 0) == offset, "the group's marker")
        assert committed(cluster.brokers[0].kafka, "copiers", topic, 1) == -1


def test_a_restore_holds_a_copier_though_the_bucket_was_down_since_before_the_clusters_first_commit(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first\nsecond")
    cluster.wait_sealed()
    cluster.bucket.kill()
    commit_in_a_transaction(cluster, "orders", 1)
    pause_all(cluster.brokers)
    cluster.bucket.restart()
    lose_every_disk_and_restore(cluster)
    said = weir("resume", f"--dir={cluster.dir}")
    trim = "topic", "trim", "orders", "--before=1", "--yes", f"--bootstrap={cluster.bootstrap}"
    assert "weir status" in weir(*trim, succeeds=False)
    with pytest.raises(KafkaException, match="UNKNOWN_MEMBER_ID"):
        commit_in_a_transaction(cluster, "orders", 2)
    assert weir("consume", "orders", f"--bootstrap={cluster.bootstrap}").split() == ["first", "second"]
    run_the_printed_command(said)
    commit_in_a_transaction(cluster, "orders", 1)


def apart_from_the_catalog(start_cluster: Callable[..., Cluster], *topics: str) -> tuple[Cluster, dict[str, Any], list[Broker]]:
    """Returns a shard too, and the voters without which the catalog has no majority. Each topic has a partition on it."""
    cluster = start_cluster(brokers=6, shards=2, settings=NO_SEAL | {"log.capacity": "128MiB", "balance.partitions": "false"})
    settle(cluster)
    status = cluster.status()
    voters = set(status["catalog"]["replicas"])
    live = min(status["shards"], key=lambda it: len(voters.intersection(it["replicas"])))
    for topic in *topics, "payments":
        wire.create_topic(cluster.bootstrap, topic, 2)
    return cluster, live, [cluster.brokers[id] for id in voters.difference(live["replicas"])]


@pytest.mark.parametrize("how", ["subscribe", "assign"])
def test_a_copier_at_latest_reads_no_history_though_its_first_commit_finds_no_catalog(start_cluster, how):
    """Nor does it skip input. It has the timeout of Kafka Streams, after which it would start again at the end."""
    inputs = ["orders", "refunds"]
    cluster, live, voters = apart_from_the_catalog(start_cluster, *inputs)
    asked, group = cluster.brokers[live["leader"]], group_led_by(cluster, {live["leader"]})
    sources = {topic: shards_of(cluster, topic).index(live["id"]) for topic in inputs}
    settings = {"bootstrap.servers": asked.kafka, "group.id": group, "enable.auto.commit": False, "enable.partition.eof": True}

    def write(topic, value):
        weir("produce", topic, f"--partition={sources[topic]}", f"--bootstrap={asked.kafka}", input=value)

    for topic in inputs:
        write(topic, "history")
    with closing(Consumer(settings | {"auto.offset.reset": "latest"})) as member:
        if how == "subscribe":
            member.subscribe(inputs)
        else:
            member.assign([TopicPartition(*it) for it in sources.items()])
        for _ in range(4 if how == "subscribe" else 2):
            assert record_or_end(member).error()
        copier = begin(cluster, group, **{"bootstrap.servers": asked.kafka, "transaction.timeout.ms": 10_000})
        for broker in voters:
            broker.kill()
        for topic in inputs:
            write(topic, "new")
            record = wait_until(lambda: (it := member.poll(0.1)) and not it.error() and it, "the new record")
            assert (record.topic(), record.value()) == (topic, b"new")
            position = TopicPartition(topic, record.partition(), record.offset() + 1)
            copier.send_offsets_to_transaction([position], member.consumer_group_metadata(), 10)
            copier.commit_transaction(120)
            copier.begin_transaction()
    for topic, source in sources.items():
        wait_until(lambda: committed(asked.kafka, group, topic, source) > 0, "the group's marker")
        assert [committed(asked.kafka, group, topic, it) for it in (source, 1 - source)] == [2, -1], "it would go back into history"


def revive_after_a_commit_without_the_catalog(start_cluster: Callable[..., Cluster], catalog_returns_first: bool) -> int:
    """It is the cluster's first. Checks that the copier is held, and returns its group's offset."""
    cluster, lost, voters = apart_from_the_catalog(start_cluster, "orders")
    asked, group = cluster.brokers[lost["leader"]], group_led_by(cluster, {lost["leader"]})
    source = shards_of(cluster, "orders").index(lost["id"])
    weir("produce", "orders", f"--partition={source}", f"--bootstrap={cluster.bootstrap}", input="first")

    def commit(copier):
        with closing(Consumer({"bootstrap.servers": asked.kafka, "group.id": group})) as outsider:
            copier.send_offsets_to_transaction([TopicPartition("orders", source, 1)], outsider.consumer_group_metadata(), 60)
        copier.commit_transaction(120)

    copier, stricken = begin(cluster, group, **{"bootstrap.servers": asked.kafka}), [cluster.brokers[id] for id in lost["replicas"]]
    for broker in voters:
        broker.kill()
    commit(copier)
    if not catalog_returns_first:
        replace_disks(*stricken)
    for broker in voters:
        broker.restart()
    if catalog_returns_first:
        wait_until(lambda: cluster.verify()["records"], "a seal, long before its interval is over")
        replace_disks(*stricken)
    cluster.wait_for_trouble(f"revive --shard {lost['id']}")
    assert APPS_STOPPED in revive(voters[0], f"--shard={lost['id']}")
    with pytest.raises(KafkaException, match="UNKNOWN_MEMBER_ID"):
        commit(begin(cluster, group))
    return committed(asked.kafka, group, "orders", source)


def test_a_first_commit_that_found_no_catalog_is_sealed_once_that_is_back(start_cluster):
    assert revive_after_a_commit_without_the_catalog(start_cluster, catalog_returns_first=True) in (0, 1), "input would be skipped"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="input would be skipped"),
    reason="only the lost shard knew of the commit",
)
def test_a_copier_at_latest_skips_nothing_though_a_revival_finds_no_trace_of_its_first_commit(start_cluster):
    """It is held all the same, although the catalog has never heard of a transaction."""
    assert revive_after_a_commit_without_the_catalog(start_cluster, catalog_returns_first=False) == 0, "input would be skipped"


def test_no_trim_passes_a_commit_that_a_shard_took_without_the_catalog_before_it_died(start_cluster):
    """Only the input's own shard can tell the catalog of that commit. Another topic's trim need not wait."""
    cluster = start_cluster(brokers=9, shards=3, settings=NO_SEAL | {"log.capacity": "128MiB", "balance.partitions": "false"})
    settle(cluster)
    status = cluster.status()
    voters, shards = set(status["catalog"]["replicas"]), [set(it["replicas"]) for it in status["shards"]]
    of_group, of_input, away = next(
        (first, second, away)
        for first, second in permutations(range(3), 2)
        for away in map(set, combinations(voters, len(voters) // 2 + 1))
        if len(away & shards[first]) < 2 and len(away & shards[second]) < 2 and len(shards[first] & voters) <= len(voters) // 2
    )
    assert not shards[of_group] & shards[of_input]
    group, asked = group_led_by(cluster, shards[of_group]), cluster.brokers[min(shards[of_input] - away)]
    sources = {}
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic, 3)
        sources[topic] = shards_of(cluster, topic).index(of_input)
        weir("produce", topic, f"--partition={sources[topic]}", f"--bootstrap={cluster.bootstrap}", input="first")
    copier = begin(cluster, group, **{"bootstrap.servers": asked.kafka})
    for id in away:
        cluster.brokers[id].kill()
    with closing(Consumer({"bootstrap.servers": asked.kafka, "group.id": group})) as outsider:
        copier.send_offsets_to_transaction([TopicPartition("orders", sources["orders"], 1)], outsider.consumer_group_metadata(), 60)
    copier.commit_transaction(120)
    for id in shards[of_group] - away:
        cluster.brokers[id].kill()
    for id in away - shards[of_group]:
        cluster.brokers[id].restart()

    def answers(topic):
        return {trim_topic(cluster.brokers[id].kafka, topic, 1, sources[topic])[0] for id in shards[of_input]}

    wait_until(lambda: 0 in answers("payments"), "the other topic's trim")
    for _ in range(2):
        codes = wait_until(lambda: answers("orders") & {0, KafkaError.REQUEST_TIMED_OUT}, "the partition's leader")
        assert codes == {KafkaError.REQUEST_TIMED_OUT}
    for id in shards[of_group]:
        cluster.brokers[id].restart()
    wait_until(lambda: committed(asked.kafka, group, "orders", sources["orders"]) == 1, "the group's offset")


def test_a_first_commit_over_a_slow_bucket_times_out_once_at_most_and_skips_nothing(start_cluster):
    """With the timeout of Kafka Streams, and an archive that is always busy with seals."""
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    cluster.bucket.set_faults(latency_ms={"p50": 2000, "p99": 2000})
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")

    def copy(group):
        copier = begin(cluster, "copier", "output", **{"transaction.timeout.ms": 10_000})
        with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})) as outsider, suppress(KafkaException):
            copier.send_offsets_to_transaction([TopicPartition("orders", 0, 1)], outsider.consumer_group_metadata(), 120)
            copier.commit_transaction(120)
            return True

    for group in "first", "second", "third":
        if not copy(group):
            begin(cluster, "copier")
            assert committed(cluster.brokers[0].kafka, group, "orders", 0) in (0, 1), "input would be skipped"
            assert copy(group)


@pytest.mark.parametrize("first_of", ["its group", "the cluster"])
def test_a_copier_at_latest_keeps_its_place_though_its_first_commit_meets_an_outage(start_cluster, first_of):
    """With the timeout of Kafka Streams, which would then also reset the partitions that it has yet to commit in."""
    cluster = start_cluster(brokers=1, shards=1, settings=ON)
    for topic in "orders", "refunds", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    if first_of == "its group":
        commit_in_a_transaction(cluster, "refunds", 0)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="history")
    with new_copier(cluster, "latest") as copier:
        assert record_or_end(copier).error()
        cluster.bucket.set_faults(down=True)
        weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="new")
        assert record_or_end(copier).value() == b"new"
        producer = begin(cluster, "copier", "copy", **{"transaction.timeout.ms": 10_000})
        with suppress(KafkaException):
            producer.send_offsets_to_transaction([TopicPartition("orders", 0, 2)], copier.consumer_group_metadata(), 10)
            producer.commit_transaction(120)
    cluster.bucket.set_faults()
    begin(cluster, "copier")
    with new_copier(cluster, "latest") as copier:
        assert record_or_end(copier).value() != b"history", "it has gone back into history"
    assert read(cluster).count("copy") == 1


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="input was skipped"),
    reason="what is restored has no trace of the group's commit",
)
@pytest.mark.parametrize("source", ["a copy that lags", "a bucket that was down"])
def test_a_copier_at_latest_skips_nothing_though_a_restore_finds_no_trace_of_its_first_commit(start_cluster, source):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "refunds", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    commit_in_a_transaction(cluster, "refunds", 0)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    cluster.wait_sealed()
    wait_until(lambda: cluster.verify()["records"] == 3, "the input's seal")

    def objects():
        return {it for it in cluster.bucket.dir.rglob("*") if it.is_file()}

    if source == "a copy that lags":
        copied = objects()
        commit_in_a_transaction(cluster, "orders", 1)
        restore_without(cluster, lambda: objects() - copied)
    else:
        cluster.bucket.set_faults(down=True)
        commit_in_a_transaction(cluster, "orders", 1)
        pause_all(cluster.brokers)
        lose_every_disk_and_restore(cluster)
    run_the_printed_command(weir("resume", f"--admin={cluster.brokers[0].admin}"))
    assert read(cluster) == ["output"], "only the first transaction's output is left"
    with new_copier(cluster, "latest") as copier:
        assert record_or_end(copier).value() == b"first", "input was skipped"


@pytest.mark.parametrize("commits_again", [False, True])
def test_a_group_that_was_deleted_just_after_its_first_commit_gets_a_start_only_if_it_has_lost_another(start_cluster, commits_again):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    commit_in_a_transaction(cluster, "orders", 1)
    wait_until(lambda: committed(cluster.bootstrap, "copiers", "orders", 0) == 1, "the group's marker")
    # So that the restore comes before the archive has forgotten the first commit.
    cluster.bucket.set_faults(latency_ms={"p50": 500, "p99": 500})
    wait_until(lambda: ask(cluster.bootstrap, "DeleteGroups", 1, GroupsNames=["copiers"])["Results"][0]["ErrorCode"] in (0, 69), "the deletion")
    if commits_again:
        cluster.bucket.set_faults()
        commit_in_a_transaction(cluster, "orders", 0)
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    assert committed(cluster.brokers[0].kafka, "copiers", "orders", 0) == (0 if commits_again else -1)


def test_a_restore_gives_no_start_to_a_deleted_group_whose_first_commit_was_sealed(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    commit_in_a_transaction(cluster, "orders", 1)
    for _ in range(5):  # Nothing shows when the catalog has forgotten it, which takes a seal and a segment of the archive.
        weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="more")
        cluster.wait_sealed()
    assert ask(cluster.brokers[0].kafka, "DeleteGroups", 1, GroupsNames=["copiers"])["Results"][0]["ErrorCode"] == 0
    pause_all(cluster.brokers)
    lose_every_disk_and_restore(cluster)
    assert committed(cluster.brokers[0].kafka, "copiers", "orders", 0) == -1


@pytest.mark.parametrize("commits_at_version", [6, 7])
def test_a_trim_takes_no_input_of_a_group_whose_shard_cannot_answer(start_cluster, commits_at_version):
    settings = NO_SEAL | {"log.capacity": "128MiB", "balance.partitions": "false"}
    cluster = start_cluster(f"--set=tuning.newest_version={commits_at_version}", brokers=6, shards=6, settings=settings)
    cluster.wait_in_sync()
    status = cluster.status()
    sound = replicas_beside_the_catalog(status)
    wire.create_topic(cluster.bootstrap, "orders", 6)
    wire.create_topic(cluster.bootstrap, "payments")
    shards = shards_of(cluster, "orders")
    partition = next(index for index, it in enumerate(shards) if set(status["shards"][it]["replicas"]) == sound)
    weir("produce", "orders", f"--partition={partition}", f"--bootstrap={cluster.bootstrap}", input="first")
    stricken = [it for it in cluster.brokers if it.id not in sound]
    copier, group = begin(cluster, "copier", "first"), group_led_by(cluster, {it.id for it in stricken})
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})) as member:
        copier.send_offsets_to_transaction([TopicPartition("orders", partition, 1)], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    if commits_at_version == 6:
        for broker in cluster.brokers:
            broker.kill()
            broker.command.append("--set=tuning.newest_version=7")
            broker.restart()
        cluster.wait_in_sync()
        weir("upgrade", "finish", f"--admin={cluster.brokers[0].admin}")
    for broker in stricken:
        broker.kill()

    def leaders_answer():
        codes = {trim_orders(cluster.brokers[id].kafka, 1, partition)[0] for id in sound}
        return codes & {0, KafkaError.REQUEST_TIMED_OUT}

    assert wait_until(leaders_answer, "the partition's leader") == {KafkaError.REQUEST_TIMED_OUT}
    for offset, start in (0, 0), (-1, 1):
        wait_until(lambda: any(trim_orders(cluster.brokers[id].kafka, offset, partition) == (0, start) for id in sound), f"start {start}")


def test_a_shard_without_a_majority_stops_no_trim_of_a_topic_that_no_group_reads(start_cluster):
    cluster = start_cluster(brokers=6, shards=6, settings=ON | {"log.capacity": "128MiB", "balance.partitions": "false"})
    cluster.wait_in_sync()
    status = cluster.status()
    sound = replicas_beside_the_catalog(status)
    wire.create_topic(cluster.bootstrap, "orders", 6)
    partition = next(index for index, it in enumerate(shards_of(cluster, "orders")) if set(status["shards"][it]["replicas"]) == sound)
    weir("produce", "orders", f"--partition={partition}", f"--bootstrap={cluster.bootstrap}", input="first")
    wire.create_topic(cluster.bootstrap, "payments")
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group_led_by(cluster, set(range(6)) - sound)})) as member:
        copier = begin(cluster, "copier", "of another topic")
        copier.send_offsets_to_transaction([TopicPartition("payments", 0, 0)], member.consumer_group_metadata(), 120)
        copier.commit_transaction(120)
    for broker in cluster.brokers:
        if broker.id not in sound:
            broker.kill()

    def leaders_answer():
        return {trim_orders(cluster.brokers[id].kafka, 1, partition)[0] for id in sound} & {0, KafkaError.REQUEST_TIMED_OUT}

    assert any(0 in wait_until(leaders_answer, "the partition's leader") for _ in range(3)), "every trim timed out"


def test_a_trim_that_is_held_back_names_its_cause(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    copier = begin(cluster, "copier", "first")
    with closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "copiers"})) as member:
        copier.send_offsets_to_transaction([TopicPartition("orders", 0, 1)], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)
    said = weir("topic", "trim", "orders", "--before=1", "--yes", f"--bootstrap={cluster.bootstrap}", succeeds=False)
    assert "transaction is not yet sealed" in said
    assert "weir status" in said


def test_a_plain_groups_member_holds_no_trim_once_the_hold_of_a_restore_is_lifted(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "orders")
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first\nsecond\nthird")
    settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "plain", "session.timeout.ms": 300_000}
    with closing(Consumer(settings | {"enable.auto.commit": False, "auto.offset.reset": "earliest"})) as member:
        member.subscribe(["orders"])
        wait_until(lambda: (it := member.poll(0.1)) and not it.error(), "an order")
        member.commit(asynchronous=False)
        cluster.wait_sealed()
        pause_all(cluster.brokers)
        lose_every_disk_and_restore(cluster)
        weir("resume", APPS_STOPPED, f"--dir={cluster.dir}")
        weir("topic", "trim", "orders", "--before=2", "--yes", f"--bootstrap={cluster.bootstrap}")


def test_a_trim_behind_a_transactions_offset_succeeds_once_that_is_sealed(start_cluster):
    cluster = start_cluster(brokers=1, shards=2, settings=ON | {"seal.interval": "1s"})
    for topic in "orders", "payments":
        wire.create_topic(cluster.bootstrap, topic)
    weir("produce", "orders", f"--bootstrap={cluster.bootstrap}", input="first")
    client, position = {"bootstrap.servers": cluster.bootstrap}, TopicPartition("orders", 0, 1)
    copier, admin = begin(cluster, "copier", "first"), AdminClient(client)
    with closing(Consumer(client | {"group.id": "copiers"})) as member:
        copier.send_offsets_to_transaction([position], member.consumer_group_metadata(), 120)
    copier.commit_transaction(120)

    def start():
        with suppress(KafkaException):
            (trim,) = admin.delete_records([position]).values()
            return trim.result().low_watermark

    assert wait_until(start, "the trim") == 1


def abort_in_an_object_of_its_own(cluster, producer, records):
    """Returns that object. The cluster has so many `records` before the marker."""
    wait_until(lambda: cluster.verify()["records"] == records, "the records' seal")
    before = set(cluster.bucket.files())
    producer.abort_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == records + 1, "the marker's seal")
    return set(cluster.bucket.files()) - before


def test_a_restore_from_a_copy_that_lacks_a_partitions_last_marker_shows_no_aborted_record(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments", 2)
    lost = abort_in_an_object_of_its_own(cluster, begin(cluster, "billing", "aborted"), 1)
    weir("produce", "payments", "-p1", f"--bootstrap={cluster.bootstrap}", input="elsewhere")
    wait_until(lambda: cluster.verify()["records"] == 3, "the last seal")
    restore_without(cluster, lambda: lost)
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    assert read(cluster) == ["elsewhere"]


@pytest.mark.parametrize("old_checkpoints", ["there", "put back", "lost"])
def test_a_restore_from_a_copy_keeps_a_transaction_that_spans_anothers_lost_abort(start_cluster, old_checkpoints):
    """Without those checkpoints nothing decides it, and it is hidden only at the operator's word."""
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    other, bank = begin(cluster, "other", "aborted"), begin(cluster, "bank", "debit")
    lost = abort_in_an_object_of_its_own(cluster, other, 2)
    lost |= abort_in_an_object_of_its_own(cluster, begin(cluster, "other", "aborted"), 4)
    first, *_, last = sorted(lost, key=lambda it: it.name)
    lost = {it for it in cluster.bucket.files() if first.name <= it.name <= last.name}
    bank.produce("payments", "credit", partition=0)
    bank.commit_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 7, "the last seal")
    old = sorted(cluster.bucket.dir.rglob("*.checkpoint"), key=lambda it: it.name)[:-1]
    late = {path: path.read_bytes() for path in old if old_checkpoints != "there"}
    command = lose_the_broker_and(cluster, lambda: {*lost, *late})
    if late:
        refusal = weir(*command, succeeds=False)
        assert '"bank", at offsets 1 to 1 of partition 0 of payments' in refusal and '"other"' not in refusal
        assert cluster.bucket.stats()["puts"] == 0
    if old_checkpoints == "lost":
        command = offered_command(refusal)
    else:
        cluster.bucket.kill()
        for path, content in late.items():
            path.write_bytes(content)
        cluster.bucket.restart()
    undecided = [it["transactional_id"] for it in restore_and_resume(cluster, command)["undecided"]]
    assert (undecided, read(cluster)) == ((["bank"], ["credit"]) if old_checkpoints == "lost" else ([], ["credit", "debit"]))


def restore_and_resume(cluster, command):
    report = json.loads(weir(*command))
    cluster.brokers[0].restart()
    cluster.wait_in_sync()
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    return report


def test_a_restore_from_a_copy_shows_no_aborted_record_though_its_gap_has_no_room_for_every_marker(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    patient = {"transaction.timeout.ms": 900_000}

    def write_and_seal(value, records):
        weir("produce", "payments", f"--bootstrap={cluster.bootstrap}", input=value)
        wait_until(lambda: cluster.verify()["records"] == records, "its seal")

    first, spanning, last = (begin(cluster, id, id, **patient) for id in ["first", "spanning", "last"])
    wait_until(lambda: cluster.verify()["records"] == 3, "their seal")
    write_and_seal("in-the-way", 4)
    before = set(cluster.bucket.files())
    first.abort_transaction(120)
    last.abort_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 6, "the markers' seal")
    lost = set(cluster.bucket.files()) - before
    spanning.commit_transaction(120)
    write_and_seal("later", 8)
    command = lose_the_broker_and(cluster, lambda: {*lost, *cluster.bucket.files("*.checkpoint")})

    refusal = weir(*command, succeeds=False)
    assert "all records at offsets 3 to 3 of partition 0 of payments are given up" in refusal
    report = restore_and_resume(cluster, offered_command(refusal))
    assert 1 in [it["first_offset"] for it in report["undecided"]]
    assert report["skipped"] == [{"topic": "payments", "partition": 0, "first_offset": 3, "last_offset": 5}]
    assert read(cluster) == ["later"]
    assert read(cluster, "--uncommitted") == ["first", "last", "later", "spanning"]
    assert cluster.verify()["problems"] == []


def test_a_restore_from_a_copy_asks_before_it_aborts_a_transaction_whose_commit_may_be_in_its_last_object(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    producer = begin(cluster, "billing", "paid")
    wait_until(lambda: cluster.verify()["records"] == 1, "the record's seal")
    before = set(cluster.bucket.files("*.data-*") + cluster.bucket.files("*.checkpoint"))
    producer.commit_transaction(120)
    wait_until(lambda: cluster.verify()["records"] == 2, "the marker's seal")
    command = lose_the_broker_and(cluster, lambda: set(cluster.bucket.files("*.data-*") + cluster.bucket.files("*.checkpoint")) - before)
    assert '"billing", at offsets 0 to 0 of partition 0 of payments' in weir(*command, succeeds=False)


def test_a_restore_from_a_copy_names_the_transaction_that_it_aborts_and_every_lost_offset(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    lost = abort_in_an_object_of_its_own(cluster, begin(cluster, "billing", "aborted"), 1)
    weir("produce", "payments", f"--bootstrap={cluster.bootstrap}", input="plain")
    wait_until(lambda: cluster.verify()["records"] == 3, "the last seal")
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    cluster.brokers[0].wipe()
    for path in lost:
        path.unlink()
    cluster.bucket.restart()
    for flags in ["--dry-run"], []:
        report = json.loads(weir(*RESTORE, *FROM_A_COPY, *flags, "--json", "--brokers=1", f"--config={cluster.dir}/broker-0.toml"))
        assert report["skipped"] == [{"topic": "payments", "partition": 0, "first_offset": 1, "last_offset": 1}]
        assert report["transactions_in_doubt"]["ids"] == ["billing"]


def test_a_restore_from_a_copy_makes_up_no_marker_for_a_transaction_that_was_aborted_after_the_gap(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=ON | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "payments")
    other, spanning = begin(cluster, "other", "aborted"), begin(cluster, "spanning", "aborted", **{"transaction.timeout.ms": 900_000})
    lost = abort_in_an_object_of_its_own(cluster, other, 2)
    before = set(cluster.bucket.files())
    weir("produce", "payments", f"--bootstrap={cluster.bootstrap}", input="lost")
    wait_until(lambda: cluster.verify()["records"] == 4, "its seal")
    lost |= set(cluster.bucket.files()) - before
    spanning.produce("payments", "aborted", partition=0)
    assert spanning.flush(120) == 0
    abort_in_an_object_of_its_own(cluster, spanning, 5)
    restore_without(cluster, lambda: lost)
    # Java would take a second made-up marker for the end of the later abort, and read its last record.
    assert cluster.verify()["records"] == 6 - 2 + 1


def test_an_operator_aborts_a_transaction_on_a_cluster_that_was_restored_from(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    wire.create_topic(cluster.bootstrap, "payments")
    begin(cluster, "stuck", "open", **{"transaction.timeout.ms": 900_000})
    begin(cluster, "billing", "committed").commit_transaction(120)
    weir("restore", "--original", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new")
    cluster.wait_for_trouble("was restored from this cluster's bucket")
    cluster.brokers[0].kill()
    cluster.brokers[0].restart()
    cluster.wait_for_trouble("was restored from this cluster's bucket")
    weir("transaction", "abort", "stuck", "--yes", f"--bootstrap={cluster.bootstrap}")
    assert wait_until(lambda: read(cluster), "the transaction to end") == ["committed"]


def test_an_operators_abort_returns_promptly_on_a_cluster_that_was_restored_from(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings=NO_SEAL)
    wire.create_topic(cluster.bootstrap, "payments")
    begin(cluster, "stuck", "open", **{"transaction.timeout.ms": 900_000})
    weir("restore", "--original", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new")
    cluster.wait_for_trouble("was restored from this cluster's bucket")
    started = time.monotonic()
    weir("transaction", "abort", "stuck", "--yes", f"--bootstrap={cluster.bootstrap}")
    assert time.monotonic() - started < 20, "the command is slow"
