"""kafka-python keeps its positions through every rebalance, even if it comes back as a newcomer.

If its topic has been created again meanwhile, it must skip none of the new one.
"""

import contextlib
import shutil

import pytest
from kafka import ConsumerRebalanceListener, KafkaConsumer
from kafka.errors import CommitFailedError, RebalanceInProgressError

from cluster import SMALL_LOG, Cluster, wait_until
from stock import LIBRDKAFKA
from test_groups import replace
from topic import Topic

pytestmark = pytest.mark.weir_only


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # With one broker the coordinator never changes. The consumer must not create the topic itself, while there is none.
    with Cluster(tmp_path_factory.mktemp("weir"), brokers=1, settings=SMALL_LOG | {"topics.auto_create": "false"}) as cluster:
        yield cluster.start()
    shutil.rmtree(cluster.dir)


@pytest.fixture
def topic(cluster):
    with Topic(cluster.bootstrap).create() as topic:
        yield topic


class Reader(ConsumerRebalanceListener):
    """It commits by itself only just before it joins."""

    def __init__(self, topic, commits_by_itself, seeks):
        self.topic, self.seeks, self.read = topic, seeks, set()
        self.consumer = KafkaConsumer(
            bootstrap_servers=topic.bootstrap.split(","),
            group_id=topic.group,
            auto_offset_reset="earliest",
            enable_auto_commit=commits_by_itself,
            auto_commit_interval_ms=600_000,
        )
        self.consumer.subscribe([topic.name], listener=self if seeks else None)

    def on_partitions_revoked(self, revoked):
        pass

    def on_partitions_assigned(self, assigned):
        for partition in assigned:
            self.consumer.seek(partition, 0)

    def poll(self, timeout_ms=1000):
        self.read |= {(it.partition, it.offset) for records in self.consumer.poll(timeout_ms).values() for it in records}
        return self.read

    def commit(self):
        with contextlib.suppress(CommitFailedError, RebalanceInProgressError):
            self.consumer.commit()

    def knows_its_topic(self):
        self.consumer._coordinator._cluster.request_update()
        return bool(self.consumer._coordinator._cluster.partitions_for_topic(self.topic.name))

    def join_again(self):
        self.consumer._coordinator.request_rejoin()
        wait_until(lambda: self.consumer._coordinator.poll(10_000), "it to join again")

    def check_it_reads_the_new_topic(self):
        def has_committed_the_end():
            self.poll(5000)
            self.commit()
            return self.topic.committed() == ends

        stored = {(it.partition, it.offset) for it in self.stored}
        ends = {partition: offset + 1 for partition, offset in sorted(stored)}
        wait_until(has_committed_the_end, "its commit of the new topic's end")
        assert stored <= self.read, "records of the new topic were skipped"


@contextlib.contextmanager
def outliving_its_topic(topic, how, seeks=False):
    """A reader of 100 records, whose topic has given way to one of 400, and which has joined again since."""
    topic.produce(LIBRDKAFKA)
    reader = Reader(topic, how == "put out as it joins", seeks)
    try:
        wait_until(lambda: len(reader.poll(10_000)) == 100, "the old topic's records")
        reader.commit()
        if how == "put out as it joins":
            replace(topic)
        else:
            miss_an_empty_assignment(topic, reader)
        reader.read, reader.stored = set(), topic.produce(LIBRDKAFKA, count=400)
        wait_until(reader.knows_its_topic, "it to hear of the new topic")
        reader.join_again()
        yield reader
    finally:
        reader.consumer.close(autocommit=False)


def miss_an_empty_assignment(topic, reader):
    def has_nothing():
        group = topic.observer.describe_group(topic.group)
        return group.state.name == "STABLE" and not group.members[0].assignment.topic_partitions

    topic.observer.admin.delete_topics([topic.name])[topic.name].result()
    wait_until(lambda: not reader.knows_its_topic(), "it to hear of the deletion")
    # It drops the outcome of a rebalance that ends between two polls.
    wait_until(lambda: has_nothing() or not reader.poll(1), "an empty assignment")
    topic.given, topic.acks = {}, []
    topic.create()


@pytest.mark.parametrize("how", ["put out as it joins", "misses an assignment"])
def test_kafka_python_reads_all_of_a_recreated_topic_though_it_has_joined_again(topic, how):
    with outliving_its_topic(topic, how) as reader:
        reader.check_it_reads_the_new_topic()


def test_kafka_python_reads_all_of_a_recreated_topic_at_version_6_too(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"topics.auto_create": "false", "tuning.newest_version": "6"})
    with Topic(cluster.bootstrap).create() as topic, outliving_its_topic(topic, "put out as it joins") as reader:
        reader.check_it_reads_the_new_topic()


def test_kafka_python_that_seeks_by_itself_can_commit_in_a_recreated_topic(topic):
    with outliving_its_topic(topic, "put out as it joins", seeks=True) as reader:
        reader.check_it_reads_the_new_topic()


@pytest.mark.parametrize("mishap", ["reconnects", "asks"])
def test_kafka_python_reads_all_of_a_recreated_topic_whatever_precedes_its_commit(topic, mishap):
    with outliving_its_topic(topic, "put out as it joins") as reader:
        if mishap == "asks":
            for partition in reader.consumer.assignment():
                reader.consumer.committed(partition)
        else:
            coordinator = reader.consumer._coordinator
            coordinator._net.run(coordinator._manager.close, coordinator.coordinator_id)
        reader.check_it_reads_the_new_topic()
