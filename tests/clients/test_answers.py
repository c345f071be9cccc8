"""Single requests that Weir answers as Apache Kafka does. With KAFKA_BOOTSTRAP they run against that."""

import contextlib
import signal
import struct
import time
import uuid

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

import raw_kafka
from cluster import SMALL_LOG, wait_until
from kits import any_request as wire
from kits import record_requests
from raw_kafka import sized, string, varint
from stock import LIBRDKAFKA

UNKNOWN_TOPIC, INVALID_TOPIC, UNSUPPORTED_VERSION, GROUP_ID_NOT_FOUND, UNKNOWN_TOPIC_ID = 3, 17, 35, 69, 100
TOPIC, BROKER = 2, 4
LATIN_1, REPLACED = "grün".encode("latin-1"), "gr\N{REPLACEMENT CHARACTER}n"


def ask(topic, api, version, **fields):
    return wire.ask(topic.bootstrap.split(",")[0], api, version, **fields)


def ask_leader(topic, api, version, **fields):
    leader = topic.observer.leaders(topic.name)[0]
    return wire.ask(f"{leader.host}:{leader.port}", api, version, **fields)


def ask_group(topic, group, api, version, code_of, **fields):
    """Returns the first answer that is not about the coordinator."""

    def answered():
        answer = wire.ask(wire.coordinator(topic.bootstrap.split(",")[0], group), api, version, **fields)
        return code_of(answer)["ErrorCode"] not in wire.RETRIABLE and answer

    return wait_until(answered, f"an answer to {api}")


def commit(topic, group, version, named, **offset):
    def first(answer):
        return answer["Topics"][0]["Partitions"][0]

    topics = [{**named, "Partitions": [offset]}]
    return first(ask_group(topic, group, "OffsetCommit", version, first, GroupId=group, Topics=topics))["ErrorCode"]


def committed(topic, group, version, topics=None):
    groups = [{"GroupId": group, "Topics": topics}]
    answer = ask_group(topic, group, "OffsetFetch", version, lambda it: it["Groups"][0], Groups=groups)
    return answer["Groups"][0]["Topics"]


def create(topic, name):
    asked = {"Name": name, "NumPartitions": 1, "ReplicationFactor": -1}
    return ask(topic, "CreateTopics", 7, Topics=[asked], timeoutMs=20_000)["Topics"][0]["ErrorCode"]


def settings(topic, kind, name):
    resource = {"ResourceType": kind, "ResourceName": name, "ConfigurationKeys": None}
    (result,) = ask(topic, "DescribeConfigs", 4, Resources=[resource])["Results"]
    return result["ErrorCode"] or {it["Name"]: it["Value"] for it in result["Configs"]}


def metadata(topic, name):
    return ask(topic, "Metadata", 12, Topics=[{"Name": name}], AllowAutoTopicCreation=False)["Topics"][0]


@pytest.mark.parametrize("name", ["scans ", "", "..", "x" * 300, LATIN_1], ids=["space", "empty", "dots", "long", "latin_1"])
def test_a_name_that_no_topic_can_have_is_invalid_and_not_unknown(absent_topic, name):
    assert metadata(absent_topic, name)["ErrorCode"] == INVALID_TOPIC
    assert create(absent_topic, name) == INVALID_TOPIC
    assert settings(absent_topic, TOPIC, name) == INVALID_TOPIC
    resource = {"ResourceType": TOPIC, "ResourceName": name or " ", "Configs": [{"Name": "retention.ms", "Value": "5"}]}
    assert ask(absent_topic, "IncrementalAlterConfigs", 1, Resources=[resource])["Responses"][0]["ErrorCode"] == INVALID_TOPIC


def test_metadata_v13_has_no_error_of_its_own_for_a_topic_that_is_unknown(absent_topic):
    answer = ask(absent_topic, "Metadata", 13, Topics=[{"Name": absent_topic.name}], AllowAutoTopicCreation=False)
    assert (answer["ErrorCode"], answer["Topics"][0]["ErrorCode"]) == (0, UNKNOWN_TOPIC)


def test_names_that_differ_only_in_dots_and_underscores_collide(absent_topic):
    codes = [create(absent_topic, absent_topic.name + end) for end in [".a_b", "_a.b", "_a_b", "-a_b", "-a.b"]]
    assert codes == [0, INVALID_TOPIC, INVALID_TOPIC, 0, INVALID_TOPIC]
    first = absent_topic.name + ".a_b"
    absent_topic.observer.admin.delete_topics([first])[first].result()
    assert create(absent_topic, absent_topic.name + "_a.b") == 0


def test_a_produce_or_a_fetch_of_a_name_that_is_not_utf8_is_answered(absent_topic):
    parts = [{"Name": LATIN_1, "PartitionData": [{"Records": b""}]}]
    produced = ask(absent_topic, "Produce", 7, TransactionalId=None, Acks=-1, TopicData=parts)
    assert produced["Responses"][0]["PartitionResponses"][0]["ErrorCode"] == UNKNOWN_TOPIC
    fetched = ask(absent_topic, "Fetch", 12, Topics=[{"Topic": LATIN_1, "Partitions": [{}]}])
    assert fetched["Responses"][0]["Partitions"][0]["ErrorCode"] == UNKNOWN_TOPIC


def test_a_commit_with_text_that_is_not_utf8_is_stored_with_replacements(topic):
    group = topic.group.encode() + LATIN_1
    assert commit(topic, group, 8, {"Name": topic.name}, CommittedOffset=0, CommittedMetadata=LATIN_1) == 0
    assert committed(topic, group, 8)[0]["Partitions"][0]["Metadata"] == REPLACED


def test_a_join_with_text_that_is_not_utf8_keeps_its_bytes_as_they_are(absent_topic):
    group = absent_topic.group.encode() + LATIN_1
    join = {"GroupId": group, "SessionTimeoutMs": 10_000, "RebalanceTimeoutMs": 1000, "ProtocolType": LATIN_1}
    protocols = [{"Name": LATIN_1, "Metadata": LATIN_1}]
    joined = ask_group(absent_topic, group, "JoinGroup", 3, lambda it: it, **join, Protocols=protocols)
    assert (joined["ProtocolName"], joined["Members"][0]["Metadata"]) == (REPLACED, LATIN_1)


def test_a_brokers_settings_are_the_defaults_of_a_topic(topic):
    of_broker, of_topic = settings(topic, BROKER, "0"), settings(topic, TOPIC, topic.name)
    assert of_broker["node.id"] == "0"
    for brokers_name, topics_name in [
        ("message.max.bytes", "max.message.bytes"),
        ("min.insync.replicas", "min.insync.replicas"),
        ("log.cleanup.policy", "cleanup.policy"),
        ("log.message.timestamp.type", "message.timestamp.type"),
        ("log.retention.bytes", "retention.bytes"),
    ]:
        assert of_broker[brokers_name] == of_topic[topics_name]
    assert int(of_broker["log.retention.hours"]) * 3_600_000 == int(of_topic["retention.ms"])


@pytest.mark.parametrize("codec", ["uncompressed", "gzip", "snappy", "lz4", "zstd"])
def test_a_topic_takes_a_compression_type_which_reads_back(absent_topic, codec):
    topic = absent_topic.create(**{"compression.type": codec})
    assert settings(topic, TOPIC, topic.name)["compression.type"] == codec
    assert topic.produce(LIBRDKAFKA)


def test_topics_and_brokers_are_listed_as_having_settings(topic):
    listed = {(it["ResourceType"], it["ResourceName"]) for it in ask(topic, "ListConfigResources", 1)["ConfigResources"]}
    assert {(TOPIC, topic.name), (BROKER, "0")} <= listed
    brokers = ask(topic, "ListConfigResources", 1, ResourceTypes=[BROKER])["ConfigResources"]
    assert {it["ResourceType"] for it in brokers} == {BROKER}
    assert ask(topic, "ListConfigResources", 1, ResourceTypes=[99])["ErrorCode"] == UNSUPPORTED_VERSION


def test_the_quorum_has_its_leader_among_its_voters(topic):
    answer = ask(topic, "DescribeQuorum", 2, Topics=[{"TopicName": "__cluster_metadata", "Partitions": [{}]}])
    (quorum,) = answer["Topics"][0]["Partitions"]
    ends = {voter["ReplicaId"]: voter["LogEndOffset"] for voter in quorum["CurrentVoters"]}
    assert ends[quorum["LeaderId"]] >= quorum["HighWatermark"] > 0
    assert {node["NodeId"] for node in answer["Nodes"]} == set(ends)


@pytest.mark.parametrize("version, code", [(5, 0), (6, GROUP_ID_NOT_FOUND)])
def test_an_unknown_group_is_dead_and_from_v6_not_found(absent_topic, version, code):
    group = absent_topic.group
    (it,) = ask_group(absent_topic, group, "DescribeGroups", version, lambda it: it["Groups"][0], Groups=[group])["Groups"]
    assert (it["GroupState"], it["ErrorCode"]) == ("Dead", code)


@pytest.mark.parametrize("epoch", [-1, 1 << 30])
def test_an_epoch_that_there_has_not_been_has_no_end(topic, epoch):
    topic.produce(LIBRDKAFKA)
    answer = ask_leader(topic, "OffsetForLeaderEpoch", 4, Topics=[{"Topic": topic.name, "Partitions": [{"LeaderEpoch": epoch}]}])
    assert answer["Topics"][0]["Partitions"] == [{"ErrorCode": 0, "Partition": 0, "LeaderEpoch": -1, "EndOffset": -1}]


@pytest.mark.weir_only
def test_what_is_sealed_counts_as_tiered(topic):
    def offsets():
        asked = ([{"Name": topic.name, "Partitions": [{"Timestamp": it}]}] for it in (-4, -5, -6))
        answers = (ask_leader(topic, "ListOffsets", 11, ReplicaId=-1, Topics=it) for it in asked)
        return [answer["Topics"][0]["Partitions"][0]["Offset"] for answer in answers]

    wait_until(lambda: offsets() == [0, -1, -1], "an empty partition to have nothing tiered")
    end = sum(record.partition == 0 for record in topic.produce(LIBRDKAFKA))
    wait_until(lambda: offsets() == [end, end - 1, end], "every record to be tiered")


def test_offsets_that_name_a_topic_by_its_id_never_count_for_a_later_topic_of_its_name(topic):
    def by_id(topic_id):
        (answer,) = committed(topic, topic.group, 10, [{"TopicId": topic_id, "PartitionIndexes": [0]}])
        return answer["Partitions"][0]["ErrorCode"], answer["Partitions"][0]["CommittedOffset"]

    topic.produce(LIBRDKAFKA)
    old = metadata(topic, topic.name)["TopicId"]
    assert commit(topic, topic.group, 10, {"TopicId": old}, CommittedOffset=2) == 0
    assert by_id(old) == (0, 2)
    assert [it["TopicId"] for it in committed(topic, topic.group, 10)] == [old]

    topic.observer.admin.delete_topics([topic.name])[topic.name].result()
    topic.given, topic.acks = {}, []
    topic.create().produce(LIBRDKAFKA)
    assert commit(topic, topic.group, 10, {"TopicId": old}, CommittedOffset=3) == UNKNOWN_TOPIC_ID
    assert by_id(old) == (UNKNOWN_TOPIC_ID, -1)
    assert by_id(metadata(topic, topic.name)["TopicId"]) == (0, -1)


RECORDS = 100


def is_listening(broker):
    with contextlib.suppress(ConnectionRefusedError), raw_kafka.connect(broker.kafka):
        return True


def history_under_an_earlier_leader(start_cluster):
    """Returns the bootstrap list, a topic, and the time of its first record. Each is a millisecond later."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,), topic, began = cluster.brokers, f"scans-{uuid.uuid4().hex[:8]}", int(time.time() * 1000) - 60_000
    record_requests.create_topic(broker.kafka, topic)
    connection = record_requests.Connection(broker.kafka)
    for serial in range(RECORDS):
        assert connection.produce(topic, 0, record_requests.batch(record_requests.record(b"a scan"), first=began + serial)).error == 0
    broker.kill(signal.SIGTERM)
    broker.restart()
    cluster.wait_in_sync()
    # Its port opens a moment later.
    wait_until(lambda: is_listening(broker), "its Kafka port")
    return broker.kafka, topic, began


@pytest.mark.weir_only
def test_a_search_by_time_gives_the_epoch_of_the_record_that_it_finds(start_cluster):
    """ListOffsets names the epoch of the record that it finds. Clients order their positions by epoch first."""
    address, topic, began = history_under_an_earlier_leader(start_cluster)
    connection = record_requests.Connection(address)
    found = wait_until(lambda: (it := connection.list_offset(topic, 0, began + 10)).error == 0 and it, "an answer")
    batch = wait_until(lambda: next(record_requests.batches(connection.fetch(topic, 0, found.offset).records), None), "the record")
    assert (found.offset, found.epoch) == (batch.base, batch.epoch)


def record(delta, key):
    key = varint(-1) if key is None else varint(len(key)) + key
    body = b"\0\0" + varint(delta) + key + varint(4) + b"scan" + b"\0"
    return varint(len(body)) + body


def refusal(address, topic, keys):
    """The code, and the places in the batch that the broker blames. None if it is not the leader."""
    records = raw_kafka.batch(b"".join(record(*it) for it in enumerate(keys)), len(keys))
    body = struct.pack(">hhii", -1, -1, 10_000, 1) + string(topic) + struct.pack(">ii", 1, 0)
    answer = raw_kafka.exchange(address, raw_kafka.frame(raw_kafka.PRODUCE, 8, body + sized(records)))
    at = 4 + 4 + len(string(topic)) + 4 + 4
    code, _, _, _, count = struct.unpack_from(">hqqqi", answer, at)
    at, blamed = at + 30, []
    for _ in range(count):
        place, length = struct.unpack_from(">ih", answer, at)
        at += 6 + max(length, 0)
        blamed.append(place)
    return None if code == 3 or code in raw_kafka.RETRIABLE else (code, blamed)


@pytest.mark.weir_only
def test_a_refusal_names_the_records_that_lack_a_key(start_cluster):
    """When one record spoils a batch, the answer must say which (KIP-467, Produce v8 and later).

    Clients use that to tell the bad records from the good ones, which may be sent again. Without it
    librdkafka reports every record of the batch as INVALID_RECORD.
    """
    bootstrap = start_cluster(settings=SMALL_LOG).bootstrap
    topic, admin = f"parcels-{uuid.uuid4().hex[:8]}", AdminClient({"bootstrap.servers": bootstrap})
    admin.create_topics([NewTopic(topic, 1, config={"cleanup.policy": "compact"})])[topic].result()

    def from_the_leader():
        answers = (refusal(it, topic, [b"a", None, b"b", None, b"c"]) for it in bootstrap.split(","))
        return next(filter(None, answers), None)

    assert wait_until(from_the_leader, "the partition's leader") == (raw_kafka.INVALID_RECORD, [1, 3])
