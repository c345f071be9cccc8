"""A Kafka client that makes one attempt at a time, at the broker it is told to, and records it.

Stock clients retry and reroute, which hides the very things to check: the exact code, how long the
answer took, and what a deposed leader says. `error` is None when no answer came.
"""

import contextlib
import itertools
import random
import socket
import ssl
import time
import uuid

from kafka.protocol.admin import CreateAclsRequest, CreateAclsResponse
from kafka.protocol.admin import CreateTopicsRequest, CreateTopicsResponse
from kafka.protocol.admin import DeleteAclsRequest, DeleteAclsResponse
from kafka.protocol.admin import DeleteRecordsRequest, DeleteRecordsResponse
from kafka.protocol.admin import DeleteTopicsRequest, DeleteTopicsResponse
from kafka.protocol.consumer import FetchRequest, FetchResponse
from kafka.protocol.consumer import ListOffsetsRequest, ListOffsetsResponse
from kafka.protocol.consumer import OffsetCommitRequest, OffsetCommitResponse
from kafka.protocol.consumer import OffsetFetchRequest, OffsetFetchResponse
from kafka.protocol.metadata import FindCoordinatorRequest, FindCoordinatorResponse
from kafka.protocol.metadata import MetadataRequest, MetadataResponse
from kafka.protocol.producer import InitProducerIdRequest, InitProducerIdResponse
from kafka.protocol.producer import ProduceRequest, ProduceResponse
from kafka.protocol.sasl import SaslAuthenticateRequest, SaslAuthenticateResponse
from kafka.protocol.sasl import SaslHandshakeRequest, SaslHandshakeResponse
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.memory_records import MemoryRecords

from chaos.history import fingerprint
from chaos.plan import split

# Longer than the checker allows an answer to take, so that a hang shows as one.
PATIENCE_SECONDS = 15
SEARCH_SECONDS = 20  # What a search by time may wait for the bucket.
LATEST, EARLIEST = -1, -2
NEWEST_FETCH = 17


def new_records(count, size, ahead_ms=0):
    now_ms = int(time.time() * 1000) + ahead_ms
    return [(uuid.uuid4().hex[-16:].encode(), random.randbytes(size), now_ms) for _ in range(count)]


def encode_batch(records, producer_id=-1, sequence=-1, epoch=0):
    epoch = -1 if producer_id < 0 else epoch
    batch = DefaultRecordBatchBuilder(2, 0, False, producer_id, epoch, sequence, 1 << 30)
    for delta, (key, value, timestamp) in enumerate(records):
        batch.append(delta, timestamp, key, value, [])
    return bytes(batch.build())


def decode_batches(data):
    """The records, their times, each batch's leader epoch, and whether every checksum held."""
    records, times, stamps, intact = [], [], [], True
    for batch in MemoryRecords(bytes(data or b"")):
        if not batch.validate_crc():
            intact = False
            continue
        stamps.append([batch.base_offset, batch.leader_epoch])
        if batch.is_control_batch and batch.producer_id == 2**63 - 1:
            continue  # The marker at the end of a hole.
        for record in batch:
            key, checksum = fingerprint(record.key, record.value, record.timestamp)
            records.append([record.offset, key, checksum])
            times.append(record.timestamp)
    return {"records": records, "times": times, "stamps": stamps, "intact": intact}


class Probe:
    def __init__(self, target, broker, recorder, client, rack=""):
        self.target, self.broker, self.recorder, self.client = target, broker, recorder, client
        self.rack = rack
        self.socket = None
        self.correlation_ids = itertools.count()

    def close(self):
        if self.socket:
            self.socket.close()
        self.socket = None

    def exchange(self, request, response_type, wait):
        """The response, or None if the connection failed or stayed silent."""
        try:
            if not self.socket:
                self.socket = self.target.connect(self.broker, PATIENCE_SECONDS)
                self.log_in()
            self.socket.settimeout(PATIENCE_SECONDS + wait)
            return self.round_trip(request, response_type)
        except OSError:
            self.close()
            return None

    def log_in(self):
        if token := self.target.plain_token():
            self.round_trip(SaslHandshakeRequest(version=1, mechanism="PLAIN"), SaslHandshakeResponse)
            request = SaslAuthenticateRequest(version=1, auth_bytes=token)
            answer = self.round_trip(request, SaslAuthenticateResponse)
            assert answer.error_code == 0, f"a good login was refused: {answer}"

    def round_trip(self, request, response_type):
        correlation_id = next(self.correlation_ids)
        request.with_header(correlation_id, self.client)
        self.socket.sendall(request.encode(header=True, framed=True))
        frame = self.receive(int.from_bytes(self.receive(4), "big"))
        response = response_type.decode(frame, version=request.API_VERSION, header=True)
        assert response.header.correlation_id == correlation_id, "an answer to another request"
        return response

    def receive(self, size):
        data = bytearray()
        while len(data) < size:
            if not (more := self.socket.recv(size - len(data))):
                raise ConnectionError
            data += more
        return bytes(data)

    def attempt(self, op, request, response_type, outcome, **asked):
        start = self.recorder.now()
        response = self.exchange(request, response_type, asked.get("wait", 0))
        got = {"error": None} if response is None else outcome(response)
        return self.recorder.record(op, start, client=self.client, broker=self.broker, **asked, **got)

    def placement(self, topics):
        """{partition: (leader, replicas)} as this broker sees it; empty if it does not answer."""
        placed, epochs = {}, {}

        def outcome(response):
            errors = [topic.error_code for topic in response.topics]
            for topic in response.topics:
                if topic.error_code == 0:
                    self.target.topic_ids[topic.name] = topic.topic_id
                for each in topic.partitions:
                    name = f"{topic.name}/{each.partition_index}"
                    placed[name] = (each.leader_id, list(each.replica_nodes))
                    errors.append(each.error_code)
                    if each.leader_id >= 0:
                        epochs[name] = each.leader_epoch
            return {"error": max(errors, key=abs, default=0), "epochs": epochs}

        named = [MetadataRequest.MetadataRequestTopic(name=topic) for topic in topics]
        request = MetadataRequest(version=12, topics=named, allow_auto_topic_creation=False)
        self.attempt("metadata", request, MetadataResponse, outcome)
        return placed

    def topic_id(self, topic):
        """The id to ask by, or None to ask by name. `name#id` is one life of a topic: always by id."""
        if "#" in topic:
            return uuid.UUID(topic.split("#")[1])
        return random.choice([None, self.target.topic_ids.get(topic)])

    def produce(self, partition, records, producer_id=-1, sequence=-1, epoch=0, op="produce"):
        def outcome(response):
            answer = response.responses[0].partition_responses[0]
            return {"error": answer.error_code, "offset": answer.base_offset}

        topic, index = split(partition)
        Topic = ProduceRequest.TopicProduceData
        batch = encode_batch(records, producer_id, sequence, epoch)
        topic_id = self.topic_id(topic)
        data = [Topic.PartitionProduceData(index=index, records=batch)]
        request = ProduceRequest(
            version=13 if topic_id else 8,
            transactional_id=None,
            acks=random.choice([-1, 1]),
            timeout_ms=30_000,
            topic_data=[Topic(name=topic, topic_id=topic_id, partition_data=data)],
        )
        sent = [fingerprint(*record) for record in records]
        asked = {"partition": partition, "sent": sent, "times": [time for *_, time in records]}
        return self.attempt(op, request, ProduceResponse, outcome, **asked)

    def fetch(self, partition, offset, max_bytes=1 << 20, wait_ms=0, op="fetch"):
        def outcome(response):
            if response.error_code:
                return {"error": response.error_code}
            if not response.responses:  # The records are still on their way from the bucket.
                return {"error": 0, **decode_batches(b"")}
            answer = response.responses[0].partitions[0]
            read = decode_batches(answer.records)
            return {"error": answer.error_code, "watermark": answer.high_watermark, **read}

        topic, index = split(partition)
        Topic = FetchRequest.FetchTopic
        wanted = Topic.FetchPartition(partition=index, fetch_offset=offset, partition_max_bytes=max_bytes)
        topic_id = self.topic_id(topic)
        request = FetchRequest(
            version=random.randint(13, NEWEST_FETCH) if topic_id else 11,
            replica_id=-1,
            max_wait_ms=wait_ms,
            min_bytes=1,
            max_bytes=max_bytes,
            topics=[Topic(topic=topic, topic_id=topic_id, partitions=[wanted])],
            forgotten_topics_data=[],
            rack_id=self.rack,
        )
        asked = {"partition": partition, "offset": offset, "wait": wait_ms / 1000}
        return self.attempt(op, request, FetchResponse, outcome, **asked)

    def list_offset(self, partition, which=LATEST, op=None):
        """`which` may also be a time to search for."""

        def outcome(response):
            answer = response.topics[0].partitions[0]
            got = {"error": answer.error_code, "offset": answer.offset, "found": answer.timestamp}
            if which == LATEST and answer.error_code == 0:
                got["epochs"] = {partition: answer.leader_epoch}
            return got

        topic, index = split(partition)
        Topic = ListOffsetsRequest.ListOffsetsTopic
        wanted = [Topic.ListOffsetsPartition(partition_index=index, timestamp=which)]
        request = ListOffsetsRequest(version=5, replica_id=-1, topics=[Topic(name=topic, partitions=wanted)])
        op = op or {LATEST: "latest", EARLIEST: "earliest"}.get(which, "search")
        asked = {"partition": partition, "time": which, "wait": SEARCH_SECONDS * (op == "search")}
        return self.attempt(op, request, ListOffsetsResponse, outcome, **asked)

    def delete_records(self, partition, offset):
        def outcome(response):
            answer = response.topics[0].partitions[0]
            return {"error": answer.error_code, "start_now": answer.low_watermark}

        topic, index = split(partition)
        Topic = DeleteRecordsRequest.DeleteRecordsTopic
        wanted = [Topic.DeleteRecordsPartition(partition_index=index, offset=offset)]
        request = DeleteRecordsRequest(version=1, topics=[Topic(name=topic, partitions=wanted)], timeout_ms=3000)
        asked = {"partition": partition, "offset": offset, "wait": 3}
        return self.attempt("trim", request, DeleteRecordsResponse, outcome, **asked)

    def coordinator(self, group):
        def outcome(response):
            return {"error": response.error_code, "coordinator": response.node_id}

        request = FindCoordinatorRequest(version=2, key=group, key_type=0)
        event = self.attempt("coordinator", request, FindCoordinatorResponse, outcome)
        return event["coordinator"] if event["error"] == 0 else None

    def commit(self, group, partition, offset, op="commit"):
        """Commits from outside the group, as a reset tool does."""

        def outcome(response):
            return {"error": response.topics[0].partitions[0].error_code}

        topic, index = split(partition)
        Topic = OffsetCommitRequest.OffsetCommitRequestTopic
        offsets = [Topic.OffsetCommitRequestPartition(partition_index=index, committed_offset=offset)]
        request = OffsetCommitRequest(version=7, group_id=group, topics=[Topic(name=topic, partitions=offsets)])
        asked = {"group": group, "partition": partition, "offset": offset}
        return self.attempt(op, request, OffsetCommitResponse, outcome, **asked)

    def committed(self, group, partition):
        def outcome(response):
            if response.error_code:
                return {"error": response.error_code}
            answer = response.topics[0].partitions[0]
            return {"error": answer.error_code, "offset": answer.committed_offset}

        topic, index = split(partition)
        wanted = OffsetFetchRequest.OffsetFetchRequestTopic(name=topic, partition_indexes=[index])
        request = OffsetFetchRequest(version=5, group_id=group, topics=[wanted])
        asked = {"group": group, "partition": partition}
        return self.attempt("committed", request, OffsetFetchResponse, outcome, **asked)

    def producer_id(self):
        def outcome(response):
            return {"error": response.error_code, "id": response.producer_id}

        request = InitProducerIdRequest(version=1, transactional_id=None, transaction_timeout_ms=30_000)
        return self.attempt("producer_id", request, InitProducerIdResponse, outcome)

    def create_topic(self, topic, partitions, settings=None, op="create"):
        Topic = CreateTopicsRequest.CreatableTopic
        configs = [Topic.CreatableTopicConfig(name=k, value=v) for k, v in (settings or {}).items()]
        wanted = Topic(
            name=topic,
            num_partitions=partitions,
            replication_factor=-1,
            assignments=[],
            configs=configs,
        )
        request = CreateTopicsRequest(version=4, topics=[wanted], timeout_ms=3000)
        outcome = lambda response: {"error": response.topics[0].error_code}
        return self.attempt(op, request, CreateTopicsResponse, outcome, topic=topic, wait=3)

    def delete_topic(self, topic):
        request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=3000)
        outcome = lambda response: {"error": response.responses[0].error_code}
        return self.attempt("delete", request, DeleteTopicsResponse, outcome, topic=topic, wait=3)

    def grant(self, user, group):
        """Lets the user describe the group."""
        acl = CreateAclsRequest.AclCreation(
            resource_type=3,
            resource_name=group,
            resource_pattern_type=3,
            principal=f"User:{user}",
            host="*",
            operation=8,
            permission_type=3,
        )
        request = CreateAclsRequest(version=1, creations=[acl])
        outcome = lambda response: {"error": response.results[0].error_code}
        return self.attempt("acl", request, CreateAclsResponse, outcome, group=group, wait=25)

    def revoke(self, group):
        every = DeleteAclsRequest.DeleteAclsFilter(
            resource_type_filter=3,
            resource_name_filter=group,
            pattern_type_filter=3,
            principal_filter=None,
            host_filter=None,
            operation=1,
            permission_type=1,
        )
        request = DeleteAclsRequest(version=1, filters=[every])
        outcome = lambda response: {"error": response.filter_results[0].error_code}
        return self.attempt("acl", request, DeleteAclsResponse, outcome, group=group, wait=25)

    def describe_group(self, group, op):
        request = FindCoordinatorRequest(version=2, key=group, key_type=0)
        outcome = lambda response: {"error": response.error_code}
        return self.attempt(op, request, FindCoordinatorResponse, outcome, group=group)


class Target:
    """Where the brokers are, and librdkafka's settings. Of those, probes heed TLS and SASL PLAIN."""

    def __init__(self, addresses, settings=None, zones=0):
        self.zones = zones
        self.puts_clients_in_a_zone = False
        self.addresses = list(addresses)  # Broker i is at addresses[i].
        self.settings = {"bootstrap.servers": ",".join(self.addresses), **(settings or {})}
        self.topic_ids = {}  # As some broker last gave them.

    def connect(self, broker, seconds):
        host, port = self.addresses[broker].rsplit(":", 1)
        connection = socket.create_connection((host, int(port)), seconds)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.settings.get("security.protocol", "").upper().endswith("SSL"):
            tls = ssl.create_default_context(cafile=self.settings.get("ssl.ca.location"))
            return tls.wrap_socket(connection, server_hostname=host)
        return connection

    def plain_token(self):
        if "sasl.username" in self.settings:
            return f"\0{self.settings['sasl.username']}\0{self.settings['sasl.password']}".encode()


class Router(contextlib.AbstractContextManager):
    """Probes for several brokers, and the retries that it takes to get one thing done."""

    def __init__(self, target, recorder, client, brokers=None):
        brokers = range(len(target.addresses)) if brokers is None else brokers
        self.probes = {broker: Probe(target, broker, recorder, client) for broker in brokers}
        self.target, self.recorder, self.known = target, recorder, {}

    def __exit__(self, *_):
        for probe in self.probes.values():
            probe.close()

    def any(self):
        return random.choice(list(self.probes.values()))

    def at_leader(self, partition, attempt, deadline):
        """Repeats `attempt(probe)` at the partition's leader. Returns the success, or None."""
        find = lambda: self.any().placement([split(partition)[0]]).get(partition, [None])[0]
        return self.persist(partition, find, attempt, deadline)

    def at_coordinator(self, group, attempt, deadline):
        return self.persist(group, lambda: self.any().coordinator(group), attempt, deadline)

    def persist(self, key, find, attempt, deadline):
        while time.monotonic() < deadline:
            broker = self.known.pop(key) if key in self.known else find()
            if broker in self.probes and (event := attempt(self.probes[broker]))["error"] == 0:
                self.known[key] = broker
                return event
            time.sleep(0.05)
        return None
