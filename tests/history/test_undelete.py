"""A deleted topic or group can be brought back until it is purged (P1)."""

import contextlib
import itertools
import os
import time

import pytest
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

import raw_kafka
from cluster import wait_until, weir
from kits import any_request
from kits.late_commands import Operator
from kits.restores import lose_every_disk_and_restore
from kits.single_links import SMALL, between, catalog_leader, relays_between
from test_wrong_clocks import DAY, clocks  # noqa: F401

QUICK = {"log.capacity": "128MiB", "seal.interval": "300ms", "tuning.chore_interval": "200ms", "topics.auto_create": "false"}


def with_scans(cluster):
    """The topic has 100 records, and the group billing has read 70 of them."""
    operator = Operator(cluster.brokers[0])
    operator.run("topic create scans --partitions 1 --set retention.ms=-1")
    operator.write("scans", 100)
    operator.run("group advance billing --topic scans --to 70")
    return operator


def offsets(operator):
    return {it["topic"]: it["committed"] for it in operator.json("group describe billing")["partitions"]}


def deleted(operator, kind):
    return [it["name"] for it in operator.json(f"{kind} list --deleted")]


def refusal(operator, line):
    return weir(*operator.arguments(line), succeeds=False)


@pytest.mark.parametrize("meanwhile", ["nothing", "a crash of every broker", "a restore"])
def test_an_undeleted_topic_has_its_records_its_settings_and_its_groups_offsets(start_cluster, meanwhile):
    cluster = start_cluster(settings=QUICK)
    operator = with_scans(cluster)
    cluster.wait_sealed()
    cluster.bucket.set_faults(down=True)
    operator.write("scans", 50, "unsealed")
    records = [f"record-{n}" for n in range(100)] + [f"unsealed-{n}" for n in range(50)]
    operator.run("topic delete scans")
    assert operator.topics() == {} and deleted(operator, "topic") == ["scans"]
    wait_until(lambda: operator.json("group list") == [], "the group to go with its only topic")
    if meanwhile == "a crash of every broker":
        for broker in cluster.brokers:
            broker.kill()
        for broker in cluster.brokers:
            broker.restart()
        cluster.wait_in_sync()
    cluster.bucket.set_faults()
    cluster.wait_sealed()
    if meanwhile == "a restore":
        lose_every_disk_and_restore(cluster)
        weir("resume", f"--admin={cluster.brokers[0].admin}")

    operator.run("topic undelete scans")
    assert offsets(operator) == {"scans": 70}
    assert operator.read("scans") == records and operator.retention("scans") == -1
    operator.write("scans", 1, "later")
    assert operator.read("scans") == [*records, "later-0"]
    end = operator.json("topic describe scans")["partitions"][0]["end"]
    assert end > 1 << 32 if meanwhile == "a restore" else end == 151
    assert deleted(operator, "topic") == []


def test_the_list_says_when_a_topic_was_deleted_even_before_that_is_dated(start_cluster):
    operator = with_scans(start_cluster(brokers=1, settings=QUICK))
    for _ in range(5):
        operator.run("topic delete scans")
        when = operator.run("topic list --deleted").splitlines()[-1].split()[2]
        assert when == "recently" or when[:4].isdigit(), when
        operator.run("topic create scans")


def test_a_topic_whose_name_is_taken_comes_back_under_another(start_cluster):
    operator = with_scans(start_cluster(brokers=1, settings=QUICK))
    for count in 2, 3:
        operator.run("topic delete scans")
        operator.run("topic create scans")
        operator.write("scans", count)
    assert "--as NAME" in refusal(operator, "topic undelete scans")
    first, _ = operator.json("topic list --deleted")
    operator.run(f"topic undelete scans --id {first['id']} --as first")
    operator.run("topic undelete scans --as second")
    assert {name: operator.count(name) for name in operator.topics()} == {"first": 100, "second": 2, "scans": 3}
    assert offsets(operator) == {"first": 70}


def test_a_name_that_another_topic_has_had_is_taken_back_only_on_the_operators_word(start_cluster):
    operator = with_scans(start_cluster(brokers=1, settings=QUICK))
    for line in "topic delete scans", "topic create scans", "topic delete scans":
        operator.run(line)
    first, _ = operator.json("topic list --deleted")
    assert "--consumers-stopped" in refusal(operator, f"topic undelete scans --id {first['id']}")
    operator.run(f"topic undelete scans --id {first['id']} --consumers-stopped")
    assert (operator.count("scans"), offsets(operator)) == (100, {"scans": 70})


def test_a_place_that_was_kept_through_a_deletion_does_not_move_backward(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator = Operator(cluster.brokers[0])
    operator.run("topic create scans --partitions 1")
    with contextlib.closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing"})) as member:
        member.subscribe(["scans"])
        wait_until(lambda: (member.poll(0.1), member.assignment())[1], "an assignment")
        operator.run("topic delete scans")
        operator.run("topic undelete scans")
        wait_until(lambda: (member.poll(0.1), any_request.committed(cluster.bootstrap, "billing", "scans", 0) == 0)[1], "its place")
    operator.write("scans", 100)
    operator.run("topic trim scans --partition 0 --before 50")
    wait_until(lambda: any_request.committed(cluster.bootstrap, "billing", "scans", 0) == 50, "the new start")
    assert any_request.commit(cluster.bootstrap, "billing", "scans", 0, 10) == 44
    assert any_request.committed(cluster.bootstrap, "billing", "scans", 0) == 50


def test_an_undeleted_topic_has_its_groups_offsets_though_their_owner_has_filled_the_room(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"log.capacity": "64MiB"})
    operator = Operator(cluster.brokers[0])

    def commit(group, topic, partitions):
        offsets = [{"PartitionIndex": it, "CommittedOffset": 0, "CommittedLeaderEpoch": -1, "CommittedMetadata": "m" * 4000} for it in partitions]

        def answered():
            answer = any_request.ask(cluster.bootstrap, "OffsetCommit", 8, GroupId=group, Topics=[{"Name": topic, "Partitions": offsets}])
            return (code := answer["Topics"][0]["Partitions"][0]["ErrorCode"]) not in any_request.RETRIABLE and [code]

        return wait_until(answered, "an answer")[0]

    operator.run("topic create scans --partitions 10")
    operator.run("topic create filler --partitions 1000")
    assert commit("billing", "scans", range(10)) == 0
    operator.run("topic delete scans")
    wait_until(lambda: operator.json("group list") == [], "the group to go with its only topic")
    assert any(commit("others", "filler", [it]) for it in range(1000)), "the room never filled"
    operator.run("topic undelete scans")
    assert any_request.committed(cluster.bootstrap, "billing", "scans", 0) == 0


def test_an_id_has_one_name_for_life(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator = with_scans(cluster)

    def described(**topic):
        return any_request.ask(cluster.brokers[0].kafka, "Metadata", 12, Topics=[topic])["Topics"][0]

    def id_of(name):
        return wait_until(lambda: (it := described(Name=name))["ErrorCode"] == 0 and it["TopicId"], f"the id of {name}")

    ids = [id_of("scans")]
    for old, new in ("scans", "scans"), ("scans", "old"), ("old", "old"), ("old", "scans"):
        operator.run(f"topic delete {old}")
        operator.run(f"topic undelete {old} --as {new}")
        ids.append(id_of(new))
    assert [ids.index(it) for it in ids] == [0, 0, 2, 2, 4]
    assert [described(TopicId=it, Name=None)["Name"] == "scans" for it in ids] == [False] * 4 + [True]


def fetched_offset(address, group, topic, stable=False):
    """The code and the offset that one OffsetFetch gets."""
    asked = [{"Name": topic, "PartitionIndexes": [0]}]
    answer = any_request.ask(address, "OffsetFetch", 7, GroupId=group, Topics=asked, RequireStable=stable)
    (partition,) = answer["Topics"][0]["Partitions"]
    return partition["ErrorCode"], partition["CommittedOffset"]


def test_a_consumer_that_starts_while_its_topic_is_deleted_waits_for_its_offset(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator, address = with_scans(cluster), cluster.brokers[0].kafka
    operator.run("topic delete scans")
    with contextlib.closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing"})) as consumer:
        consumer.assign([TopicPartition("scans", 0)])
        consumer.consume(10, 2)
        wait_until(lambda: fetched_offset(address, "billing", "scans", stable=True) == (88, -1), "an unstable offset")
        assert fetched_offset(address, "billing", "scans") == (14, -1)
        assert any_request.committed(address, "another", "scans", 0) == -1
        operator.run("topic undelete scans")
        first = wait_until(lambda: [it.offset() for it in consumer.consume(1, 0.1) if not it.error()], "the backlog")
        assert first == [70]
    for ending in "create", "purge":
        operator.run("topic delete scans")
        operator.run(f"topic {ending} scans")
        assert any_request.committed(address, "billing", "scans", 0) == -1


def test_a_deleted_topic_holds_up_no_member_of_a_group(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator = with_scans(cluster)
    operator.run("topic create gps --partitions 1")
    operator.run("topic delete scans")
    with contextlib.closing(Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing"})) as member:
        member.subscribe(["gps", "scans"])
        wait_until(lambda: (member.poll(0.1), member.assignment())[1], "an assignment")
        wait_until(lambda: fetched_offset(cluster.brokers[0].kafka, "billing", "scans", stable=True) == (0, 70), "its offset")


@pytest.mark.parametrize("name", ["scans", "old-scans", None])
def test_a_coordinator_that_missed_an_undeletion_does_not_say_no_offset(start_cluster, ports, name):
    """Without a name, a new topic takes the old one's place. A group with a member must not get the old offset for it."""
    is_new, name = name is None, name or "scans"
    expected = -1 if is_new else 5
    cluster = start_cluster(brokers=5, shards=5, settings=SMALL | {"topics.auto_create": "false"})
    with relays_between(cluster, ports) as network:
        status = cluster.status()
        voters, leader = set(status["catalog"]["replicas"]), catalog_leader(cluster)
        pairs = [(it["leader"], other) for it in status["shards"] for other in it["replicas"] if it["leader"] not in (None, other)]
        # A majority of some shard, but not of the catalog.
        pair = min((it for it in pairs if len(voters & set(it)) * 2 < len(voters)), key=lambda it: leader.id in it)
        coordinator, others = cluster.brokers[pair[0]].kafka, [it for it in cluster.brokers if it.id not in pair]
        names = (f"billing-{number}" for number in itertools.count())
        group = next(it for it in names if any_request.coordinator(others[0].kafka, it) == coordinator)
        operator = Operator(others[0])
        operator.run("topic create scans --partitions 1")
        operator.write("scans", 10)
        assert any_request.commit(others[0].kafka, group, "scans", 0, 5) == 0
        operator.run("topic delete scans")
        trial = {"Topics": [{"Name": "scans", "NumPartitions": 1, "ReplicationFactor": -1}], "validateOnly": True, "timeoutMs": 5000}
        wait_until(lambda: any_request.ask(others[0].kafka, "CreateTopics", 7, **trial)["Topics"][0]["ErrorCode"] == 0, "a free name")
        (deletion,) = operator.json("topic list --deleted")

        def is_back():
            # `weir` would ask the catalog's leader, which may be one of the pair. The others then hold an election.
            if is_new:
                any_request.ask(others[0].kafka, "CreateTopics", 7, **trial | {"validateOnly": False})
            else:
                raw_kafka.exchange(others[0].kafka, raw_kafka.undelete_frame({"undelete_topic": {"id": deletion["id"], "name": name}}))
            return any_request.ask(others[0].kafka, "Metadata", 12, Topics=[{"Name": name}])["Topics"][0]["Partitions"]

        if is_new:
            join = {"GroupId": group, "SessionTimeoutMs": 300_000, "ProtocolType": "test", "Protocols": [{"Name": "any", "Metadata": b""}]}
            wait_until(lambda: not any_request.ask(any_request.coordinator(coordinator, group), "JoinGroup", 0, **join)["ErrorCode"], "a member")
        with network.cut([link for it in pair for link in between(cluster.brokers[it], others)]):
            wait_until(is_back, "the undeletion")
            for _ in range(25):
                code, offset = fetched_offset(coordinator, group, name)
                assert code != 0 or offset == expected
                listed = any_request.ask(coordinator, "OffsetFetch", 7, GroupId=group, Topics=None)
                assert listed["ErrorCode"] != 0 or [it["Name"] for it in listed["Topics"]] == [name] * (not is_new)
                time.sleep(0.2)
        assert any_request.committed(others[0].kafka, group, name, 0) == expected


@pytest.mark.parametrize("deletion", ["group delete billing", "group delete billing --topic scans"])
def test_an_undeleted_group_keeps_the_higher_of_two_offsets(start_cluster, deletion):
    operator = with_scans(start_cluster(settings=QUICK))
    for meanwhile, expected in (10, 70), (90, 90):
        operator.run(deletion)
        assert [(it["name"], it["topics"]) for it in operator.json("group list --deleted")] == [("billing", ["scans"])]
        operator.run(f"group advance billing --topic scans --to {meanwhile}")
        operator.run("group undelete billing")
        assert offsets(operator) == {"scans": expected}
    assert "no deleted group billing" in refusal(operator, "group undelete billing")


@pytest.mark.parametrize("by", ["a command", "the time"])
def test_what_is_purged_cannot_come_back_and_leaves_the_bucket(start_cluster, by):
    cluster = start_cluster(brokers=1, settings=QUICK | ({"undelete.window": "2s"} if by == "the time" else {}))
    operator = with_scans(cluster)
    cluster.wait_sealed()
    assert cluster.bucket.files()
    for kind, name in ("group", "billing"), ("topic", "scans"):
        operator.run(f"{kind} delete {name}")
        if by == "a command":
            operator.run(f"{kind} purge {name}")
        wait_until(lambda: deleted(operator, kind) == [], "the purge")
        assert f"no deleted {kind}" in refusal(operator, f"{kind} undelete {name}")
    wait_until(lambda: not cluster.bucket.files(), "the records to leave the bucket")


@pytest.mark.parametrize("shift", [2 * DAY, -2 * DAY])
def test_one_wrong_clock_purges_nothing(clocks, start_cluster, shift):  # noqa: F811
    cluster = start_cluster(shards=1, settings=QUICK)
    operator, status = with_scans(cluster), cluster.status()
    for kind, name, leader in ("group", "billing", status["shards"][0]["leader"]), ("topic", "scans", status["catalog"]["leader"]):
        clocks.shift(cluster.brokers[leader], shift)
        # The bucket refuses that leader, so the deletion may not be archived in time.
        with operator.begin(f"{kind} delete {name}") as deletion:
            said = deletion.stdout.read()
        assert deletion.returncode == 0 or "in force, but" in said, said
        dated = wait_until(lambda: operator.json(f"{kind} list --deleted")[0]["deleted_at_ms"], "its time")
        assert abs(dated / 1000 - time.time()) < 600
        time.sleep(1)
        clocks.shift(cluster.brokers[leader], 0)
        time.sleep(1)
        operator.run(f"{kind} undelete {name}")
    assert offsets(operator) == {"scans": 70}


def test_a_purged_topic_among_a_hundred_that_never_expire_leaves_the_bucket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"seal.interval": "10s", "backup.window": "1s"})
    values = {f"t{number}": os.urandom(2000) for number in range(100)} | {"personal": os.urandom(100)}
    operator = Operator(cluster.brokers[0])
    for name in values:
        operator.run(f"topic create {name} --partitions 1 --set cleanup.policy=compact")
    producer = Producer({"bootstrap.servers": cluster.bootstrap})
    for name, value in values.items():
        producer.produce(name, value, "key")
    assert producer.flush(60) == 0
    wait_until(lambda: cluster.verify()["records"] == len(values), "the seal")
    operator.run("topic delete personal")
    operator.run("topic purge personal")

    def is_erased():
        with contextlib.suppress(FileNotFoundError):
            return not any(values["personal"] in file.read_bytes() for file in cluster.bucket.files())

    wait_until(is_erased, "its record to leave the bucket", 30)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="it still takes the topic for deleted"),
    reason="it ignores the topic's return for a while, and then asks again only after five minutes",
)
def test_librdkafka_writes_again_soon_after_its_topic_is_back(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    operator = with_scans(cluster)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "topic.metadata.propagation.max.ms": 5000})

    def takes_a_record():
        with contextlib.suppress(KafkaException):
            producer.produce("scans", b"a scan")
            producer.flush(30)
            return True

    assert takes_a_record()
    time.sleep(6)  # It believes in a deletion only once it has known the topic for that long.
    operator.run("topic delete scans")
    producer.list_topics("scans", 30)
    operator.run("topic undelete scans")
    producer.list_topics("scans", 30)
    time.sleep(10)
    assert takes_a_record(), "it still takes the topic for deleted"
