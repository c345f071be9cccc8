"""A restore deletes nothing before it is resumed, and a revival brings nothing back that was trimmed."""

import json
import time

import pytest
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient

from cluster import SMALL_LOG, pause_all, wait_until, weir
from kits import any_request
from kits import record_requests as wire
from kits.restores import lose_every_disk_and_restore
from kits.stalled_archive import stalled_archive
from survivors import follow_the_advice, replace_disks


def test_a_restored_cluster_neither_expires_nor_purges_a_group_before_it_is_resumed(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "300ms"})
    (broker,), bootstrap = cluster.brokers, f"--bootstrap={cluster.bootstrap}"

    def deleted():
        groups = json.loads(weir("group", "list", "--deleted", "--json", bootstrap))
        return [it["name"] for it in groups if it["deleted_at_ms"]]

    wire.create_topic(cluster.bootstrap, "scans")
    weir("produce", "scans", bootstrap, input="first")
    for group in "idle", "deleted":
        any_request.commit(broker.kafka, group, "scans", 0, 1)
    weir("group", "delete", "deleted", bootstrap)
    wait_until(deleted, "the deletion's date")
    weir("produce", "scans", bootstrap, input="second")
    wait_until(lambda: cluster.verify()["records"] == 2, "the seal")
    cluster.flags += ["--set=undelete.window=1s", "--set=groups.retention=1s"]
    lose_every_disk_and_restore(cluster)
    (broker,), bootstrap = cluster.brokers, f"--bootstrap={cluster.bootstrap}"
    any_request.committed(broker.kafka, "idle", "scans", 0)
    time.sleep(10)
    assert (deleted(), any_request.committed(broker.kafka, "idle", "scans", 0)) == (["deleted"], 1)

    weir("resume", f"--dir={cluster.dir}")
    wait_until(lambda: any_request.committed(broker.kafka, "idle", "scans", 0) != 1, "the group to expire")


def test_a_restore_brings_back_no_group_of_those_deleted_together_over_a_slow_bucket(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "60s"})
    groups = [f"readers-{number}" for number in range(20)]
    wire.create_topic(cluster.bootstrap, "scans")
    for group in *groups, "sealer":
        any_request.commit(cluster.brokers[0].kafka, group, "scans", 0, 0)
    admin, other = (AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0}) for _ in range(2))
    admin.delete_consumer_groups(["sealer"])["sealer"].result(120)  # A deletion starts a seal.
    cluster.wait_sealed()

    cluster.bucket.set_faults(latency_ms={"p50": 2000, "p99": 2000})
    first = admin.delete_consumer_groups(groups[:1])
    time.sleep(0.5)  # Its seal begins. Within one call, that is a race.
    failures = {name: it.exception(120) for name, it in (first | other.delete_consumer_groups(groups[1:])).items()}
    pause_all(cluster.brokers)
    cluster.bucket.kill()
    cluster.bucket.restart()
    assert {it.args[0].code() for it in failures.values() if it} <= {KafkaError.REQUEST_TIMED_OUT}
    lose_every_disk_and_restore(cluster)
    back = [it["name"] for it in json.loads(weir("group", "list", "--json", f"--bootstrap={cluster.bootstrap}"))]
    assert [name for name in back if not failures[name]] == [], "confirmed deletions were undone"


@pytest.mark.parametrize("what", ["topic", "group"])
def test_a_repeated_deletion_is_told_not_found_only_once_the_first_is_in_the_bucket(start_cluster, what):
    def delete():
        deletions = admin.delete_topics(["scans"]) if what == "topic" else admin.delete_consumer_groups(["readers"])
        (deletion,) = deletions.values()
        return deletion.exception(120).args[0].code()

    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "scans")
    assert any_request.commit(cluster.brokers[0].kafka, "readers", "scans", 0, 0) == 0
    with stalled_archive(cluster) as tap:
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        assert [delete(), delete()] == [KafkaError.REQUEST_TIMED_OUT] * 2
        tap.handle = None
        not_found = KafkaError.UNKNOWN_TOPIC_OR_PART if what == "topic" else KafkaError.GROUP_ID_NOT_FOUND
        wait_until(lambda: delete() == not_found, "the bucket to have the deletion")
        cluster.brokers[0].kill()
    cluster.brokers[0].command.remove(tap.flag)
    lose_every_disk_and_restore(cluster)
    assert json.loads(weir(what, "list", "--json", f"--bootstrap={cluster.bootstrap}")) == []


def test_a_trim_says_that_the_bucket_lacks_it(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG | {"seal.interval": "300ms"})
    wire.create_topic(cluster.bootstrap, "scans")
    weir("produce", "scans", f"--dir={cluster.dir}", input="first\nsecond")
    with stalled_archive(cluster):
        assert "a restore would undo it" in weir("topic", "trim", "scans", "--before=1", f"--dir={cluster.dir}", succeeds=False)


@pytest.mark.parametrize("before", [2, 1])
def test_a_revival_brings_no_trimmed_record_back(start_cluster, before):
    """The survivor crashes before it has written down that the records are committed."""
    cluster = start_cluster(shards=1, settings=SMALL_LOG | {"seal.interval": "1h"})
    wire.create_topic(cluster.bootstrap, "scans")
    cluster.wait_in_sync()
    leaders = cluster.status()["catalog"]["leader"], cluster.leader().id
    survivor = next(it for it in cluster.brokers if it.id not in leaders)
    lost = [it for it in cluster.brokers if it is not survivor]
    values, bootstrap = ["first", "second"], f"--bootstrap={lost[0].kafka}"
    weir("produce", "scans", bootstrap, input="\n".join(values))
    survivor.kill()
    weir("topic", "trim", "scans", f"--before={before}", bootstrap)
    wire.create_topic(lost[0].kafka, "later")
    wait_until(lambda: cluster.verify()["topics"] == 2, "the archive to have the trim")
    replace_disks(*lost)
    survivor.restart()
    wait_until(cluster.statuses, "every admin port")
    follow_the_advice(survivor)
    assert weir("consume", "scans", f"--bootstrap={cluster.bootstrap}").split() == values[before:]
