"""Groups that nobody uses go, and the rest stay within what the log can hold."""

import itertools
import json
import time

from confluent_kafka import TopicPartition

import raw_groups as groups
import raw_kafka as kafka
from cluster import wait_until
from traffic import Topic

QUICK = {"log.capacity": "64MiB", "tuning.chore_interval": "300ms", "seal.interval": "1s"}


def commit(link, group, topic, offsets):
    return groups.commit_errors(topic.name, groups.ask(link, groups.commit(group, topic.name, offsets)))


def wait_for_groups(broker, names):
    wait_until(lambda: groups.names(broker.kafka) == names, f"just {names} to be left", 60)


def test_a_group_goes_when_it_has_neither_members_nor_offsets(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=2)
    topic.write(20)
    with kafka.connect(broker.kafka) as link:
        me = groups.joined(groups.ask(link, groups.join("passing")))
        groups.ask(link, groups.sync("passing", me))
        assert commit(link, "overtaken", topic, [(0, 4, "")]) == [0]
        assert commit(link, "half", topic, [(0, 4, ""), (1, 4, "")]) == [0, 0]
        assert commit(link, "level", topic, [(0, 5, "")]) == [0]
        wait_for_groups(broker, {"passing", "overtaken", "half", "level"})
        groups.ask(link, groups.leave("passing", me))
    wait_for_groups(broker, {"overtaken", "half", "level"})

    admin = topic.admin()
    for deleted in admin.delete_records([TopicPartition(topic.name, 0, 5)]).values():
        deleted.result()
    time.sleep(2)  # Several passes over the groups.
    offsets = {("overtaken", 0): 4, ("half", 0): 4, ("half", 1): 4, ("level", 0): 5}
    for (group, partition), offset in offsets.items():
        assert groups.committed(broker.kafka, group, topic.name, partition) == offset
    (shard,) = cluster.status()["shards"]
    assert 0 < shard["group_bytes"] < shard["group_bytes_limit"]

    admin.delete_topics([topic.name])[topic.name].result()
    wait_for_groups(broker, set())
    cluster.wait_for_all(lambda status: status["shards"][0]["group_bytes"] == 0, "the room to be free")


def test_an_operator_may_have_idle_groups_expire_and_they_stay_gone(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK | {"groups.retention": "2s"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(20)
    with kafka.connect(broker.kafka) as link:
        me = groups.joined(groups.ask(link, groups.join("attended")))
        groups.ask(link, groups.sync("attended", me))
        assert commit(link, "idle", topic, [(0, 4, "")]) == [0]
    wait_for_groups(broker, {"attended"})

    # The log has the decision, so it does not depend on the setting.
    broker.kill()
    broker.command = [*broker.command, "--set=groups.retention=1year"]
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: broker.status()["brokers"][0]["up"], "the broker to be back")
    topic.write(1)
    wait_for_groups(broker, {"attended"})


def test_commits_cannot_outgrow_a_small_log_and_the_status_says_when_groups_are_full(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"log.capacity": "16MiB"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=16)
    heavy = [(partition, 0, "m" * 4096) for partition in range(16)]

    def is_taken(link, group):
        def answer():
            errors = commit(link, group, topic, heavy)
            return groups.RETRIABLE.isdisjoint(errors) and errors

        return groups.GROUP_MAX_SIZE_REACHED not in wait_until(answer, "room in the log", 60)

    with kafka.connect(broker.kafka) as link:
        names = (f"hog-{number}" for number in itertools.count())
        taken = list(itertools.takewhile(lambda name: is_taken(link, name), names))
        assert taken and is_taken(link, taken[0])
    cluster.wait_for_trouble("new groups are refused; delete those that are unused")

    topic.write(20_000)
    cluster.wait_sealed()
    assert broker.disk_bytes() <= 16 << 20
    assert max(file.stat().st_size for file in cluster.bucket.files("*.checkpoint")) < (16 << 20) / 24

    admin = topic.admin()
    for deleted in admin.delete_consumer_groups(taken).values():
        deleted.result()
    cluster.wait_for_all(lambda status: "new groups" not in json.dumps(status), "the trouble to end")
