"""`weir link` from one Weir to another: what it follows, where it stops, and when it promotes."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time

import pytest
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions

from clients.proxy import Proxy
from cluster import ROOT, SMALL_LOG, WEIR, http, wait_until, weir
from estate import Broker
from kits.linking import WIDEST_GAP, Link, contents
from kits.older_clusters import finish, roll
from kits.previous_release import PREVIOUS, VERSION_7, needs_previous, needs_version_7
from kits.restores import lose_every_disk_and_restore
from kits.single_links import between, catalog_leader, relays_between, within
from survivors import follow_the_advice, replace_disks

QUICK = SMALL_LOG | {"seal.interval": "300ms", "tuning.chore_interval": "200ms", "backup.window": "0s"}
# Like Kafka with its active segment, such a source neither expires nor compacts what it has just been given.
UNSEALED = SMALL_LOG | {"seal.interval": "1h"}
DAY_MS = 86_400_000
DELETE_RECORDS, OFFSET_COMMIT, INCREMENTAL_ALTER_CONFIGS, CREATE_PARTITIONS = 21, 8, 44, 37


class Pair:
    def __init__(self, source, target):
        self.source, self.target, self.link = source, target, Link(source.bootstrap, target.bootstrap)
        self.there, self.here = Broker(source.bootstrap), Broker(target.bootstrap)

    def at_source(self, *words, **options):
        return weir(*words, f"--dir={self.source.dir}", **options)

    def at_target(self, *words, **options):
        return weir(*words, f"--dir={self.target.dir}", **options)

    def write(self, count, topic="scans"):
        self.there.write(topic, ((f"parcel {n % 7}", f"scan {n}") for n in range(count)), partition=0)

    def copy(self, *topics):
        with self.link.running():
            self.link.wait_caught_up(*topics or ["scans"])

    def has_a_copy(self, topic="scans"):
        return contents(self.target.bootstrap, topic) == contents(self.source.bootstrap, topic)

    def advance(self, group, offset):
        self.at_source("group", "advance", group, "--topic=scans", "--partition=0", f"--to={offset}")

    def commit(self, group, offset):
        """Unlike an advance, a client's own commit stays where it is when the start passes it."""
        with contextlib.closing(Consumer(self.there.settings | {"group.id": group})) as consumer:
            consumer.commit(offsets=[TopicPartition("scans", 0, offset)], asynchronous=False)


@pytest.fixture
def pair(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(brokers=1, settings=QUICK))
    pair.there.create("scans")
    return pair


@pytest.fixture
def unsealed_pair(start_cluster):
    return Pair(start_cluster(brokers=1, settings=UNSEALED), start_cluster(brokers=1, settings=QUICK))


@contextlib.contextmanager
def behind_a_proxy(cluster):
    (broker,) = cluster.brokers
    with Proxy(broker) as proxy:
        broker.kill()
        broker.command.append(f"--set=kafka.advertise={proxy.address}")
        broker.restart()
        cluster.wait_in_sync()
        yield proxy


def refusal_of_a_write(broker, topic="scans"):
    producer, answers = Producer(broker.settings), []
    producer.produce(topic, "mine", partition=0, on_delivery=lambda error, _: answers.append(error))
    assert producer.flush(120) == 0
    return answers[0]


def test_a_topic_is_promoted_only_once_its_source_stands_still_and_takes_no_writes_before(pair, ports):
    pair.write(100)
    pair.advance("billing", 40)
    metrics = f"127.0.0.1:{next(ports)}"
    with pair.link.running(f"--metrics={metrics}"):
        pair.link.wait_caught_up("scans")
        wait_until(lambda: 'weir_link_partitions{topic="scans"} 3' in http(f"http://{metrics}/metrics"), "the metrics")
    assert refusal_of_a_write(pair.here).code() == KafkaError.POLICY_VIOLATION
    assert "weir link promote" in pair.at_target("produce", "scans", input="mine\n", succeeds=False)

    producer = Producer(pair.there.settings | {"transactional.id": "van"})
    producer.init_transactions(120)
    producer.begin_transaction()
    producer.produce("scans", "undecided", partition=0)
    assert producer.flush(120) == 0
    assert "open transaction from offset 100" in pair.link.command("promote", succeeds=False)
    producer.abort_transaction(120)

    with contextlib.closing(Consumer(pair.there.settings | {"group.id": "billing", "enable.auto.commit": False})) as member:
        member.subscribe(["scans"])
        assert member.poll(120).offset() == 40
        assert "group billing still reads scans" in pair.link.command("promote", succeeds=False)

    promotion = subprocess.Popen([pair.target.binary, "link", "promote", *pair.link.flags, "--quiet-for=10s"], stderr=subprocess.PIPE, text=True)
    wait_until(lambda: pair.write(1) or promotion.poll() is not None, "the promotion to give up")
    assert "scans/0 is still written to" in promotion.communicate()[1]

    pair.advance("billing", 102)
    assert "can be promoted" in pair.link.command("promote", "--dry-run", "--quiet-for=0s")
    assert not pair.has_a_copy()
    assert "Topic scans was promoted" in pair.link.command("promote", "--quiet-for=0s")
    assert pair.has_a_copy() and pair.here.committed("billing", "scans") == {0: 102}
    assert refusal_of_a_write(pair.here) is None
    assert "open for writes already" in pair.link.command("promote")


def test_a_groups_offsets_follow_its_rewinds_until_it_has_members_on_weir(pair):
    pair.write(100)
    offsets = lambda group: pair.here.committed(group, "scans")
    with pair.link.running():
        pair.advance("billing", 60)
        wait_until(lambda: offsets("billing") == {0: 60}, "the offset")
        pair.at_source("group", "rewind", "billing", "--topic=scans", "--partition=0", "--to=20")
        wait_until(lambda: offsets("billing") == {0: 20}, "the rewind")
        with contextlib.closing(Consumer(pair.here.settings | {"group.id": "billing", "enable.auto.commit": False})) as member:
            member.subscribe(["scans"])
            assert member.poll(120).offset() == 20
            pair.advance("billing", 90)
            for offset in 10, 11:
                pair.advance("witness", offset)
                wait_until(lambda: offsets("witness") == {0: offset}, "another round of the link")
            assert offsets("billing") == {0: 20}


def test_no_group_is_promoted_past_records_that_it_would_read_at_the_source(pair):
    pair.write(100)
    groups = ["deleted", "moved", "rewound", "slow"]
    for group in groups:
        pair.advance(group, 5 if group == "slow" else 60)
    with pair.link.running():
        wait_until(lambda: [pair.here.committed(it, "scans") for it in groups] == [{0: 60}] * 3 + [{0: 5}], "the offsets")
    pair.at_source("group", "delete", "deleted")
    pair.at_source("group", "rewind", "rewound", "--topic=scans", "--partition=0", "--to=20")
    pair.at_target("group", "advance", "moved", "--topic=scans", "--partition=0", "--to=80")
    pair.at_target("topic", "trim", "scans", "--partition=0", "--before=10")

    refusal = lambda *flags: pair.link.command("promote", "--quiet-for=0s", "--accept-deleted-records", *flags, succeeds=False)
    for said in refusal("--dry-run"), refusal():
        assert "further on Weir than at the source: deleted in scans; moved in scans; rewound in scans." in said
    for group in "deleted", "rewound":
        pair.at_target("group", "delete", group, "--topic=scans")
    assert "have not read: slow in scans." in refusal("--accept-groups=moved")
    pair.advance("slow", 10)
    pair.link.command("promote", "--quiet-for=0s", "--accept-deleted-records", "--accept-groups=moved")
    assert [pair.here.committed(it, "scans") for it in groups] == [{}, {0: 80}, {0: 20}, {0: 10}]


def test_no_topic_is_promoted_while_one_that_was_asked_for_lacks_the_sources_records(pair):
    pair.copy()
    pair.there.create("changelog")
    pair.write(10, "changelog")
    refusal = lambda: pair.link.command("promote", "--quiet-for=0s", succeeds=False)
    assert "not linked: changelog." in refusal()
    pair.here.create("changelog")
    assert "records beyond their ends: changelog." in refusal()
    assert "Topic scans was promoted" in pair.link.command("promote", "--quiet-for=0s", "--topics=scans")


def test_a_copy_that_is_deleted_under_a_running_link_is_made_anew_though_the_source_is_idle(pair):
    pair.write(10)
    with pair.link.running("--reuse-names"):
        pair.link.wait_caught_up("scans")
        pair.at_target("topic", "delete", "scans")
        pair.link.wait_caught_up("scans")
    assert pair.has_a_copy()


# --- A link that has not heard of a promotion


@pytest.mark.parametrize("api", [DELETE_RECORDS, OFFSET_COMMIT, INCREMENTAL_ALTER_CONFIGS, CREATE_PARTITIONS])
def test_a_links_request_that_is_held_up_changes_nothing_after_a_promotion(start_cluster, api):
    def hold(sent):
        if sent == api and not is_held.is_set():
            is_held.set()
            may_go_on.wait()

    target, is_held, may_go_on = start_cluster(brokers=1, settings=QUICK), threading.Event(), threading.Event()
    with behind_a_proxy(target) as proxy:
        pair = Pair(start_cluster(brokers=1, settings=QUICK), target)
        pair.link = Link(pair.source.bootstrap, proxy.address)
        pair.there.create("scans")
        pair.write(100)
        pair.advance("billing", 40)

        def state():
            topic = json.loads(pair.at_target("topic", "describe", "scans", "--json"))
            return topic["settings"], pair.here.read("scans"), pair.here.committed("billing", "scans")

        with pair.link.running() as link:
            wait_until(lambda: pair.here.committed("billing", "scans") == {0: 40}, "the offset")
            proxy.before_request = hold
            if api == OFFSET_COMMIT:
                pair.advance("billing", 90)
            else:
                change = {DELETE_RECORDS: ["trim", "--partition=0", "--before=100"], CREATE_PARTITIONS: ["alter", "--partitions=4"]}
                verb, *flags = change.get(api, ["alter", "--set=retention.ms=1"])
                pair.at_source("topic", verb, "scans", *flags)
            assert is_held.wait(120)
            # Or else it would give that request up.
            link.send_signal(signal.SIGSTOP)
            pair.at_target("link", "promote", "--accept-data-loss")
            promoted = state()
            may_go_on.set()
            assert not within(3, lambda: state() != promoted)
            link.send_signal(signal.SIGCONT)
            assert not within(3, lambda: state() != promoted)


def test_a_promoted_topic_takes_records_at_a_leader_that_has_yet_to_hear_of_that(start_cluster, ports):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(settings=QUICK))
    pair.there.create("scans")
    with relays_between(pair.target, ports) as network:
        leader = catalog_leader(pair.target)
        pair.link = Link(pair.source.bootstrap, leader.kafka)
        pair.copy()
        producer, answers = Producer({"bootstrap.servers": leader.kafka}), []
        with network.cut(between(leader, [next(it for it in pair.target.brokers if it is not leader)])):
            pair.link.command("promote", "--quiet-for=0s")
            for index in range(3):
                producer.produce("scans", "mine", partition=index, on_delivery=lambda error, _: answers.append(error))
            assert producer.flush(120) == 0
    assert answers == [None] * 3


# --- What the status, a dry run and a promotion find


def check_all_refuse(pair, cause):
    for words in ["promote", "--quiet-for=0s", "--dry-run"], ["promote", "--quiet-for=0s"]:
        assert cause in pair.link.command(*words, succeeds=False)
    assert cause in pair.link.command("status")
    pair.link.command("status", "--check", succeeds=False)


def write_old_records(pair, count):
    pair.there.write("scans", [("parcel", "old")] * count, partition=0, timestamp=int(time.time() * 1000) - 10 * DAY_MS)


@pytest.mark.parametrize("limit", ["retention.ms", "retention.bytes"])
def test_a_linked_topic_keeps_what_its_source_keeps_past_its_retention(unsealed_pair, limit):
    pair = unsealed_pair
    pair.there.create("scans", **{limit: "100"})
    write_old_records(pair, 100)
    pair.write(20)
    pair.copy()
    pair.target.wait_sealed()
    assert not within(3, lambda: not pair.has_a_copy())

    # Its retention begins with the promotion, and would overtake this group.
    pair.advance("slow", 5)
    for flags in ["--dry-run"], []:
        assert "have not read: slow in scans." in pair.link.command("promote", "--quiet-for=0s", *flags, succeeds=False)
    pair.advance("slow", 120)
    pair.link.command("promote", "--quiet-for=0s")
    wait_until(lambda: len(pair.here.read("scans")[0]) <= 20, "the records to expire")


def test_a_group_with_no_offset_in_one_partition_is_not_overtaken_there(unsealed_pair):
    pair = unsealed_pair
    pair.there.create("scans", **{"retention.ms": str(DAY_MS)})
    write_old_records(pair, 10)
    pair.at_source("group", "advance", "slow", "--topic=scans", "--partition=1", "--to=0")
    pair.copy()
    check_all_refuse(pair, "have not read: slow in scans.")


def test_a_group_is_not_overtaken_behind_a_young_record_that_was_aborted(unsealed_pair):
    pair = unsealed_pair
    pair.there.create("scans", **{"retention.ms": str(DAY_MS)})
    pair.there.write_and_abort("scans")
    write_old_records(pair, 10)
    pair.write(10)
    pair.advance("slow", 5)
    pair.copy()
    assert "have not read: slow in scans." in pair.link.command("promote", "--quiet-for=0s", succeeds=False)


def test_a_linked_topic_keeps_its_tombstones_for_their_whole_time_after_its_promotion(unsealed_pair):
    pair = unsealed_pair
    pair.there.create("table", **{"cleanup.policy": "compact", "max.compaction.lag.ms": "1", "delete.retention.ms": "0"})
    pair.there.write("table", [("deleted", "value"), ("deleted", None), ("kept", "value")], partition=0)
    pair.copy("table")
    wait_until(lambda: table_keys(pair.here) == [b"deleted", b"kept"], "compaction")
    assert not within(8, lambda: table_keys(pair.here) == [b"kept"])
    pair.at_source("topic", "alter", "table", "--set=delete.retention.ms=8000")
    began = time.monotonic()
    pair.link.command("promote", "--quiet-for=0s")
    wait_until(lambda: table_keys(pair.here) == [b"kept"], "the tombstone to expire")
    assert time.monotonic() - began > 7


def test_a_copy_that_lacks_the_sources_first_records_is_promoted_only_if_that_is_accepted(pair):
    pair.write(100)
    pair.copy()
    pair.at_target("topic", "trim", "scans", "--partition=0", "--before=10")
    check_all_refuse(pair, "that their retention keeps: scans.")
    assert "Topic scans was promoted" in pair.link.command("promote", "--quiet-for=0s", "--accept-deleted-records")


@pytest.mark.parametrize("was_copied", [True, False])
def test_a_topic_of_the_same_name_and_length_is_not_taken_for_a_promoted_copy(pair, was_copied):
    pair.write(50)
    if was_copied:
        pair.copy()
        pair.at_target("topic", "delete", "scans")
    pair.here.create("scans")
    pair.here.write("scans", [("parcel", "another")] * 50, partition=0)
    check_all_refuse(pair, "not known to be its promoted copies: scans.")


def test_a_promotion_can_be_repeated_after_the_topic_was_trimmed_on_weir(pair):
    pair.write(50)
    pair.copy()
    pair.link.command("promote", "--quiet-for=0s")
    pair.at_target("topic", "trim", "scans", "--partition=0", "--before=50")
    assert "open for writes already" in pair.link.command("promote", "--quiet-for=0s")
    assert not [it for it in pair.here.settings_of("scans") if it.startswith("weir.")]


def test_the_status_counts_the_records_of_partitions_that_weir_lacks(pair):
    pair.copy()
    pair.at_source("topic", "alter", "scans", "--partitions=4")
    pair.at_source("produce", "scans", "--partition=3", input="first\nsecond\n")
    assert [(it["copied"], it["source_end"]) for it in pair.link.status()["partitions"]] == [(0, 0)] * 3 + [(0, 2)]
    assert "can be promoted" in pair.link.command("promote", "--quiet-for=0s", "--dry-run")
    pair.link.command("promote", "--quiet-for=0s")
    assert pair.has_a_copy()


def test_the_status_names_a_topic_that_is_left_out_for_its_name(pair):
    pair.there.create("__heartbeats")
    assert "topic __heartbeats is not copied" in pair.link.command("status")


@pytest.mark.parametrize("policy", ["compact", ""])
def test_a_trim_is_followed_whatever_the_topics_policy_is(unsealed_pair, policy):
    pair = unsealed_pair
    pair.there.create("scans", **{"cleanup.policy": policy, "min.compaction.lag.ms": str(DAY_MS)})
    pair.write(50)
    pair.copy()
    pair.at_source("topic", "trim", "scans", "--partition=0", "--before=20")
    pair.link.command("promote", "--quiet-for=0s")
    assert pair.has_a_copy()


def test_giving_up_one_source_leaves_the_topics_of_another_linked(pair, start_cluster):
    other = Pair(start_cluster(brokers=1, settings=QUICK), pair.target)
    other.there.create("vans")
    pair.copy()
    other.copy("vans")
    pair.source.stop()
    give_up = lambda *flags, **options: pair.link.command("promote", "--accept-data-loss", *flags, **options)
    assert "several clusters" in give_up(succeeds=False)
    assert "Topic scans was promoted" in give_up("--topics=scans")
    assert "several clusters" in give_up(succeeds=False)
    other.write(10, "vans")
    other.copy("vans")
    assert other.has_a_copy("vans")


# --- Deleted keys


def table_keys(broker):
    return [it[0] for it in broker.read("table")[0]]


def start_a_table(pair):
    pair.there.create("table", **{"cleanup.policy": "compact", "max.compaction.lag.ms": "1", "delete.retention.ms": "0"})
    pair.there.write("table", [("deleted", "value"), ("kept", "value")], partition=0)


def delete_a_key_without_a_trace(pair):
    pair.there.write("table", [("deleted", None)], partition=0)
    is_gone = lambda: pair.there.write("table", [("kept", "value")], partition=0) or b"deleted" not in table_keys(pair.there)
    wait_until(is_gone, "compaction", every=0.5)


def test_a_copy_that_has_missed_a_tombstone_is_promoted_only_once_it_is_made_anew(pair):
    start_a_table(pair)
    pair.copy("table")
    delete_a_key_without_a_trace(pair)
    why = "live on in Weir, since their tombstones expired before they were copied (1, the first at offset 0)"
    for flags in ["--dry-run"], [], []:
        assert why in pair.link.command("promote", "--quiet-for=0s", *flags, succeeds=False)
    stopped = [it for it in json.loads(pair.link.command("status", "--json", "--compare-keys"))["partitions"] if it["stopped"]]
    assert [it["topic"] for it in stopped] == ["table"] and why in stopped[0]["stopped"]
    assert "can be promoted" in pair.link.command("promote", "--quiet-for=0s", "--dry-run", "--accept-deleted-keys")

    pair.at_target("topic", "delete", "table")
    with pair.link.running("--reuse-names"):
        pair.link.wait_caught_up("table")
    assert "Topic table was promoted" in pair.link.command("promote", "--quiet-for=0s")
    assert set(table_keys(pair.here)) == {b"kept"}


def test_gaps_of_compaction_that_cost_the_copy_no_deletion_do_not_hold_up_a_promotion(pair):
    start_a_table(pair)
    delete_a_key_without_a_trace(pair)
    # More than one fetch holds.
    pair.there.write("table", [(f"parcel {n}", "scan" * 25_000) for n in range(50)], partition=1)
    pair.copy("table")
    pair.there.write("table", [("deleted", "again")], partition=0)
    pair.there.write_and_abort("table")
    delete_a_key_without_a_trace(pair)
    pair.link.command("status", "--compare-keys", "--check")
    assert "Topic table was promoted" in pair.link.command("promote", "--quiet-for=0s")
    assert b"deleted" not in table_keys(pair.here)


def check_no_deleted_key_is_caught_up(pair):
    table = lambda: [it for it in pair.link.status()["partitions"] if it["topic"] == "table"]
    wait_until(lambda: all(it["stopped"] or it["copied"] == it["source_end"] for it in table()), "the link to stop or catch up")
    assert any(it["stopped"] for it in table()) or b"deleted" not in table_keys(pair.here), "a deleted key lives on"


def test_a_link_that_was_away_misses_no_tombstone(pair):
    start_a_table(pair)
    pair.copy("table")
    delete_a_key_without_a_trace(pair)
    with pair.link.running():
        check_no_deleted_key_is_caught_up(pair)


def test_a_link_misses_no_tombstone_of_a_topic_that_is_no_longer_compacted(pair):
    start_a_table(pair)
    # A link stops anyway if the source lacks the last record that was copied.
    pair.there.write("table", [("last", "value")], partition=0)
    pair.copy("table")
    delete_a_key_without_a_trace(pair)
    policy = ConfigEntry("cleanup.policy", "delete", incremental_operation=AlterConfigOpType.SET)
    change = ConfigResource("topic", "table", incremental_configs=[policy])
    pair.there.admin.incremental_alter_configs([change])[change].result()
    with pair.link.running():
        wait_until(lambda: pair.here.settings_of("table")["cleanup.policy"] == "delete", "the setting to be copied")
        check_no_deleted_key_is_caught_up(pair)
    for flags in ["--dry-run"], []:
        assert "live on in Weir" in pair.link.command("promote", "--quiet-for=0s", *flags, succeeds=False)


def test_a_link_misses_no_tombstone_that_comes_and_goes_while_it_compares_keys(start_cluster, ports):
    def delete_between_two_fetches(request):
        # A comparison waits for 5 s, and asks for 2 MiB of one partition.
        asked = re.search(rb"\0\0\x13\x88.*\0{4}\xff{4}(.{8})\xff{12}\0\x20\0\0", request, re.DOTALL)
        if asked and not is_deleted.is_set():
            if has_read_the_value.is_set():
                delete_a_key_without_a_trace(pair)
                is_deleted.set()
            elif asked[1] == bytes(8):
                has_read_the_value.set()
        return request

    source = start_cluster(brokers=1, settings=QUICK)
    has_read_the_value, is_deleted = threading.Event(), threading.Event()
    with behind_a_proxy(source) as proxy:
        pair = Pair(source, start_cluster(brokers=1, settings=QUICK))
        start_a_table(pair)
        pair.there.write("table", [(f"parcel {n}", os.urandom(100_000)) for n in range(50)], partition=0)
        pair.copy("table")
        pair.there.write("table", [("twice", "old"), ("twice", "new")], partition=0)
        has_a_gap = lambda: pair.there.write("table", [("kept", "value")], partition=0) or table_keys(pair.there).count(b"twice") == 1
        wait_until(has_a_gap, "compaction", every=0.5)
        proxy.edit = delete_between_two_fetches
        metrics = f"127.0.0.1:{next(ports)}"
        with pair.link.running(f"--metrics={metrics}"):
            assert is_deleted.wait(120)
            has_stopped = lambda: 'weir_link_stopped_partitions{topic="table"} 1' in http(f"http://{metrics}/metrics")
            end = lambda cluster: contents(cluster.bootstrap, "table")[0][1]
            wait_until(lambda: has_stopped() or end(pair.target) == end(source), "the link to stop or catch up")
            assert has_stopped(), "a deleted key lives on"


def test_a_link_stops_before_the_gap_of_a_missed_tombstone_until_the_key_is_written_again(pair, ports):
    start_a_table(pair)
    pair.copy("table")
    delete_a_key_without_a_trace(pair)
    metrics = f"127.0.0.1:{next(ports)}"
    with pair.link.running(f"--metrics={metrics}"):
        pair.there.write("table", [("other", "value")], partition=1)
        wait_until(lambda: pair.here.read("table").get(1), "the other partitions to go on")
        wait_until(lambda: 'weir_link_stopped_partitions{topic="table"} 1' in http(f"http://{metrics}/metrics"), "the link to stop")
        assert contents(pair.target.bootstrap, "table")[0][1] == 2
        assert "live on in Weir" in pair.link.why_stopped("table")
        pair.there.write("table", [("deleted", "again")], partition=0)
        pair.link.wait_caught_up("table")


def test_a_promotion_crosses_the_gap_of_a_missed_tombstone_only_if_that_is_accepted(pair):
    start_a_table(pair)
    pair.copy("table")
    delete_a_key_without_a_trace(pair)
    assert "--accept-deleted-keys" in pair.link.command("promote", "--quiet-for=0s", succeeds=False)
    assert contents(pair.target.bootstrap, "table")[0][1] == 2
    assert "Topic table was promoted" in pair.link.command("promote", "--quiet-for=0s", "--accept-deleted-keys")


# --- Partitions that stop


def test_a_trim_of_uncopied_records_is_followed_only_if_every_group_has_passed_it(pair):
    pair.write(10)
    pair.copy()
    pair.write(90)
    pair.at_source("topic", "trim", "scans", "--partition=0", "--before=50")
    assert "deleted the offsets 10 to 49 before they were copied, and no group" in pair.link.why_stopped("scans")
    pair.advance("billing", 50)
    pair.commit("audit", 30)
    assert "before the group audit" in pair.link.why_stopped("scans")
    assert "has stopped" in pair.link.command("promote", succeeds=False) and pair.link.command("status", "--check", succeeds=False)
    with pair.link.running():
        pair.there.write("scans", [("parcel", "scan")], partition=1)
        wait_until(lambda: pair.here.read("scans")[1], "the other partitions to go on")
        assert len(pair.here.read("scans")[0]) == 10
        pair.advance("audit", 70)
        wait_until(pair.has_a_copy, "the trim to be followed")


def test_a_partition_that_was_empty_stops_if_the_source_deletes_uncopied_records(pair):
    pair.copy()
    pair.write(100)
    pair.commit("billing", 10)
    pair.at_source("topic", "trim", "scans", "--partition=0", "--before=50")
    assert "before the group billing" in str(pair.link.status()["partitions"][0]["stopped"]), "it goes on"


def grow(pair, count):
    admin = AdminClient(pair.there.settings)
    admin.create_partitions([NewPartitions("scans", count)])["scans"].result()


def test_a_partition_that_is_added_to_a_recreated_source_is_copied_though_it_begins_higher(pair):
    pair.write(10)
    pair.at_source("topic", "delete", "scans")
    pair.at_source("topic", "create", "scans", "--partitions=1")
    pair.copy()
    grow(pair, 2)
    pair.there.write("scans", [("parcel", "scan")], partition=1)
    pair.copy()
    assert pair.has_a_copy()


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it goes on"), reason="its first offset is not known")
def test_a_partition_that_was_added_stops_if_the_source_deletes_uncopied_records(pair):
    pair.copy()
    grow(pair, 21)
    pair.copy()
    pair.there.write("scans", [("parcel", "scan")] * 100, partition=20)
    pair.at_source("topic", "trim", "scans", "--partition=20", "--before=50")
    assert any(it["stopped"] for it in pair.link.status()["partitions"]), "it goes on"


def test_a_partition_that_was_trimmed_before_it_was_linked_is_copied_beside_a_stale_group(pair):
    pair.write(100)
    pair.commit("billing", 10)
    pair.at_source("topic", "trim", "scans", "--partition=0", "--before=50")
    pair.copy()
    assert pair.has_a_copy()
    assert "that the group billing had not read" in str(pair.link.status()["notes"])


def test_a_recreated_source_stops_its_copy_which_is_linked_again_only_with_a_flag(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK | {"topics.reuse_offsets": "true"}), start_cluster(brokers=1, settings=QUICK))
    pair.there.create("scans")
    pair.write(10)
    with pair.link.running():
        pair.link.wait_caught_up("scans")
        copied = pair.here.read("scans")
        pair.at_source("topic", "delete", "scans")
        assert pair.link.why_stopped("scans") == "the source's topic has been deleted"
        pair.at_source("topic", "create", "scans", "--partitions=3")
        pair.write(30)
        assert "created again" in pair.link.why_stopped("scans")
        pair.there.create("vans")
        pair.link.wait_caught_up("vans")
        assert pair.here.read("scans") == copied

        pair.at_target("topic", "delete", "scans")
        pair.there.create("hubs")
        pair.link.wait_caught_up("hubs")
        assert "topic scans: it is not linked yet" in "\n".join(pair.link.status()["notes"])
    with pair.link.running("--reuse-names"):
        pair.link.wait_caught_up("scans")
    assert pair.has_a_copy()


def test_a_source_without_topic_ids_changes_no_copy_of_a_deleted_namesake(start_cluster):
    source = start_cluster(brokers=1, settings=UNSEALED | {"topics.reuse_offsets": "true"})
    with behind_a_proxy(source) as proxy:
        pair = Pair(source, start_cluster(brokers=1, settings=QUICK))
        pair.link = Link(proxy.address, pair.target.bootstrap)
        # A topic's id begins with its cluster's.
        an_id = re.escape(bytes.fromhex(pair.there.admin.list_topics(timeout=120).cluster_id.removeprefix("weir-"))) + rb"\x80.{7}"
        proxy.pieces = lambda client, answer: [re.sub(an_id, bytes(16), answer, flags=re.DOTALL) if client == "weir-link" else answer]
        pair.there.create("scans")
        pair.write(10)
        pair.copy()
        copied = pair.here.read("scans"), pair.here.settings_of("scans")
        assert copied[1]["weir.link.source"].endswith("0" * 32)
        pair.at_source("topic", "delete", "scans")
        pair.at_source("topic", "create", "scans", "--partitions=3", "--set=retention.ms=1")
        pair.write(20)
        pair.at_source("topic", "trim", "scans", "--partition=0", "--before=5")
        with pair.link.running():
            assert "has another record at offset 9" in pair.link.why_stopped("scans")
            assert not within(3, lambda: (pair.here.read("scans"), pair.here.settings_of("scans")) != copied)


def test_a_source_that_has_lost_copied_records_stops_their_partition(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1h"}), start_cluster(brokers=1, settings=QUICK))
    pair.there.create("scans")
    pair.write(10)
    pair.copy()
    pair.at_source("topic", "alter", "scans", "--set=retention.ms=-1")  # It is answered once the catalog is archived.
    lose_every_disk_and_restore(pair.source)
    assert "truncated the partition to offset 0, but Weir's copy ends at 10" in pair.link.why_stopped("scans")
    pair.at_source("resume")
    pair.write(30)
    assert "has another record at offset 9" in pair.link.why_stopped("scans")


def test_gaps_survive_failover_moves_compaction_and_a_restore_after_which_the_link_stops(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(shards=2, settings=QUICK))
    pair.there.create("scans")
    pair.there.create("table", **{"cleanup.policy": "compact", "min.compaction.lag.ms": "86400000"})
    # The source then has a gap of over four billion offsets.
    pair.write(5)
    pair.source.wait_sealed()
    lose_every_disk_and_restore(pair.source)
    pair.at_source("resume")

    def write_with_gaps():
        for topic in "scans", "table":
            pair.write(20, topic)
            pair.there.write_and_abort(topic)

    with pair.link.running():
        for step, broker in enumerate(pair.target.brokers):
            write_with_gaps()
            broker.kill()
            write_with_gaps()
            broker.restart()
            pair.target.wait_in_sync()
            pair.at_target("move", "--topic=scans", "--partition=0", f"--to={step % 2}")
        pair.link.wait_caught_up("scans", "table")
    assert pair.has_a_copy() and pair.has_a_copy("table")

    (records, end), others = contents(pair.source.bootstrap, "table")[0], contents(pair.source.bootstrap, "table")
    latest = others | {0: (sorted({it[2]: it for it in records}.values()), end)}
    pair.at_target("topic", "alter", "table", "--set=min.compaction.lag.ms=0", "--set=max.compaction.lag.ms=1")
    wait_until(lambda: contents(pair.target.bootstrap, "table") == latest, "compaction")

    # This cuts into a batch that begins with a gap.
    scans = contents(pair.source.bootstrap, "scans")[0][0]
    pair.at_target("topic", "trim", "scans", "--partition=0", f"--before={scans[25][0] - 1}")
    pair.target.wait_sealed()
    pair.target.verify()
    lose_every_disk_and_restore(pair.target)
    pair.at_target("resume")
    assert contents(pair.target.bootstrap, "scans")[0][0] == scans[25:]
    assert "in a restore or a revival" in pair.link.why_stopped("scans")


def test_a_revival_keeps_unsealed_gaps_and_stops_the_link(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(shards=1, settings=SMALL_LOG | {"seal.interval": "1h"}))
    pair.there.create("scans")
    for _ in range(3):
        pair.there.write_and_abort("scans")
        pair.write(10)
    wait_until(lambda: len(pair.there.read("scans")[0]) == 30, "the last marker")
    pair.copy()
    pair.target.wait_in_sync()
    survivor = pair.target.leader()
    replace_disks(*(it for it in pair.target.brokers if it is not survivor))
    follow_the_advice(survivor)
    assert contents(pair.target.bootstrap, "scans")[0][0] == contents(pair.source.bootstrap, "scans")[0][0]
    assert "in a restore or a revival" in pair.link.why_stopped("scans")
    assert refusal_of_a_write(pair.here).code() == KafkaError.POLICY_VIOLATION


def test_a_promotion_without_the_source_needs_its_flag_and_uses_none_of_the_sources_offsets(pair):
    pair.write(10)
    pair.copy()
    pair.write(10)
    pair.source.stop()
    assert "--accept-data-loss" in pair.link.command("promote", succeeds=False)
    assert "was promoted" in pair.at_target("link", "promote", "--accept-data-loss")
    assert "already" in pair.at_target("link", "promote", "--accept-data-loss")
    assert refusal_of_a_write(pair.here) is None
    assert [it[0] for it in contents(pair.target.bootstrap, "scans")[0][0]] == [*range(10), 10 + WIDEST_GAP]


# --- Rights


def test_linking_is_a_right_of_its_own(start_cluster, tmp_path):
    source = start_cluster(brokers=1, settings=QUICK)
    target = start_cluster(*subprocess.check_output([ROOT / "scripts/secrets", tmp_path], text=True).split(), brokers=1, settings=QUICK)
    pair, password = Pair(source, target), tmp_path / "password"
    password.write_text("a pencil of some length")
    pair.at_target("user", "create", "mover", input=password.read_text())
    pair.at_target("acl", "create", "mover", "--operation=all", "--topic=*")
    login = [f"--dir={target.dir}", "--user=mover", f"--password-file={password}"]
    pair.link.flags += login
    pair.there.create("scans")
    pair.write(10)
    assert "ClusterAction" in pair.link.command("run", succeeds=False)

    right = ["mover", "--operation=cluster-action", "--cluster"]
    pair.at_target("acl", "create", *right)
    pair.copy()
    pair.at_target("acl", "delete", *right)
    assert "ClusterAction" in pair.link.command("promote", "--quiet-for=0s", succeeds=False)
    pair.write(10)
    assert "ClusterAction" in pair.link.command("promote", "--quiet-for=0s", succeeds=False)
    assert [it["copied"] for it in pair.link.status()["partitions"]] == [10, 0, 0]


def test_a_right_or_a_quota_that_ends_at_the_source_ends_on_weir_or_holds_up_the_promotion(start_cluster, tmp_path):
    pair = secured_pair(start_cluster, tmp_path)
    password = tmp_path / "password"
    password.write_text("a pencil of some length")
    pair.at_target("user", "create", "mover", input=password.read_text())
    # Just the rights that docs/migration.md asks for.
    for on in "--topic=*", "--group=*":
        pair.at_target("acl", "create", "mover", "--operation=all", on)
    operations = ["cluster-action", "alter", "alter-configs", "describe-configs"]
    pair.at_target("acl", "create", "mover", "--cluster", *(f"--operation={it}" for it in operations))
    pair.link.flags += ["--user=mover", f"--password-file={password}"]

    pair.at_source("produce", "scans", "--partition=0", input="first\nsecond\n")
    pair.advance("billing", 1)
    right = lambda user: [user, "--operation=read", "--topic=scans"]
    users = lambda: {it["user"] for it in json.loads(pair.at_target("acl", "list", "--json"))} - {"mover"}
    rates = lambda: {it["entity"]["user"]: it["rates"]["producer_byte_rate"] for it in json.loads(pair.at_target("quota", "list", "--json"))}
    pair.at_target("acl", "create", *right("own"))
    for user in "van", "hub":
        pair.at_source("acl", "create", *right(user))
        pair.at_source("quota", "set", f"--for-user={user}", "producer_byte_rate=1MB")
    with pair.link.running():
        wait_until(lambda: (users(), rates()) == ({"own", "van", "hub"}, {"van": 1e6, "hub": 1e6}), "the rights")
        pair.at_target("quota", "set", "--for-user=hub", "producer_byte_rate=3MB")
        pair.at_source("acl", "delete", *right("van"))
        for user in "hub", "van":
            pair.at_source("quota", "set", f"--for-user={user}", "producer_byte_rate=2MB")
        wait_until(lambda: (users(), rates()) == ({"own", "hub"}, {"van": 2e6, "hub": 3e6}), "the changes")
    pair.at_source("acl", "delete", *right("hub"))
    said = pair.link.command("promote", "--quiet-for=0s", succeeds=False)
    assert "the source has not: allow hub Read on topic scans from *; allow own Read on topic scans from *." in said
    assert "Topic scans was promoted" in pair.link.command("promote", "--quiet-for=0s", "--accept-acls")
    assert "billing" in pair.at_target("group", "list")


def secured_pair(start_cluster, tmp_path):
    secrets = subprocess.check_output([ROOT / "scripts/secrets", tmp_path], text=True).split()
    pair = Pair(start_cluster(*secrets, brokers=1, settings=QUICK), start_cluster(*secrets, brokers=1, settings=QUICK))
    (tmp_path / "source.properties").write_text(
        f"security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-256\nssl.truststore.location={tmp_path}/certificate.pem\n"
        "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required "
        f'username="admin" password="{(tmp_path / "admin-password").read_text().strip()}";\n'
    )
    pair.link.flags += [f"--from-config={tmp_path}/source.properties", f"--dir={pair.target.dir}"]
    pair.at_source("topic", "create", "scans")
    return pair


def test_a_right_that_was_revoked_on_weir_is_never_copied_again(start_cluster, tmp_path):
    pair = secured_pair(start_cluster, tmp_path)
    right = lambda user: [user, "--operation=read", "--topic=*"]
    users = lambda: {it["user"] for it in json.loads(pair.at_target("acl", "list", "--json"))}
    for user in "clerk", "van":
        pair.at_source("acl", "create", *right(user))
    with pair.link.running():
        wait_until(lambda: users() == {"clerk", "van"}, "the rights")
        pair.at_target("acl", "delete", *right("clerk"))
        pair.at_source("acl", "delete", *right("van"))
        wait_until(lambda: "van" not in users(), "the link to follow")
    # A link that knows nothing of the first, and a right that only the source has taken away.
    pair.at_source("acl", "create", *right("van"))
    assert "removed on Weir: allow clerk" in pair.link.command("promote", "--quiet-for=0s")
    assert users() == {"van"}


def test_a_running_link_brings_back_no_quota_that_was_deleted_on_weir(pair):
    quotas = lambda: json.loads(pair.at_target("quota", "list", "--json"))
    pair.at_source("quota", "set", "--for-client=van", "producer_byte_rate=1000")
    with pair.link.running():
        wait_until(quotas, "the quota")
        pair.at_target("quota", "delete", "producer_byte_rate", "--for-client=van")
        assert not within(4, quotas)


def test_a_denial_that_the_source_has_lifted_holds_up_the_promotion(start_cluster, tmp_path):
    pair = secured_pair(start_cluster, tmp_path)
    denial = ["van", "--operation=write", "--topic=scans", "--deny"]
    pair.at_source("acl", "create", *denial)
    with pair.link.running():
        wait_until(lambda: json.loads(pair.at_target("acl", "list", "--json")), "the denial")
    pair.at_source("acl", "delete", *denial)
    check_all_refuse(pair, "the source has not: deny van Write on topic scans from *.")


# --- Reaching the clusters


def test_a_link_copies_nothing_from_another_cluster_at_its_sources_address(start_cluster):
    source, third = (start_cluster(brokers=1, settings=QUICK) for _ in range(2))
    Broker(third.bootstrap).create("payroll")
    with behind_a_proxy(source) as proxy:
        pair = Pair(source, start_cluster(brokers=1, settings=QUICK))
        pair.there.create("scans")
        topics = lambda: [it["name"] for it in json.loads(pair.at_target("topic", "list", "--json"))]

        def lead_to(cluster):
            with proxy.closed():
                (proxy.broker,) = cluster.brokers

        with Link(proxy.address, pair.target.bootstrap).running():
            pair.link.wait_caught_up("scans")
            lead_to(third)
            assert not within(5, lambda: topics() != ["scans"])
            lead_to(source)
            pair.write(10)
            pair.link.wait_caught_up("scans")


def test_a_link_follows_its_sources_name_to_a_new_address(pair, tmp_path):
    (broker,), hosts = pair.source.brokers, tmp_path / "hosts"
    port = broker.kafka.split(":")[1]
    with_hosts = ["unshare", "-Urm", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh", WEIR]
    if subprocess.run([*with_hosts[:2], "true"]).returncode != 0:
        pytest.skip("this needs a mount namespace")

    def write_at(address):
        with open(hosts, "r+") as mounted:
            mounted.write(f"{address} source.test\n")
        broker.kill()
        broker.command += [f"--set=kafka.listen={address}:{port}", f"--set=kafka.advertise=source.test:{port}"]
        broker.restart()
        pair.source.wait_in_sync()
        write = [*with_hosts, "produce", "scans", "--partition=0", f"--bootstrap=source.test:{port}"]
        wait_until(lambda: subprocess.run(write, input=address, text=True).returncode == 0, "a write")

    hosts.touch()
    write_at("127.0.1.1")
    # No label may be that long, so no name server is asked.
    flags = [f"--from={'gone' * 20}.test:{port},source.test:{port}", f"--bootstrap={pair.target.bootstrap}"]
    link = subprocess.Popen([*with_hosts, "link", "run", *flags])
    try:
        has = lambda address: address.encode() in [it[1] for it in pair.here.read("scans").get(0, [])]
        wait_until(lambda: has("127.0.1.1"), "the first record")
        write_at("127.0.2.1")
        wait_until(lambda: has("127.0.2.1"), "the second record")
    finally:
        link.kill()
        link.wait()


def test_a_link_copies_over_a_network_on_which_one_fetch_takes_long(start_cluster):
    def trickle(_, answer):
        for start in range(0, len(answer), 10_000):
            time.sleep(0.15 if start else 0)
            yield answer[start : start + 10_000]

    source = start_cluster(brokers=1, settings=QUICK)
    with behind_a_proxy(source) as proxy:
        pair = Pair(source, start_cluster(brokers=1, settings=QUICK))
        pair.there.create("scans")
        pair.there.write("scans", [("parcel", os.urandom(800_000))], partition=0)
        proxy.pieces = trickle
        with pair.link.running():
            wait_until(lambda: pair.here.read("scans").get(0), "the record")


@needs_previous
def test_a_cluster_takes_a_link_only_once_its_upgrade_is_finished(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(settings=QUICK, binary=PREVIOUS))
    pair.there.create("scans")
    pair.write(10)
    pair.target.wait_in_sync()
    assert "cannot link topics" in pair.link.command("run", succeeds=False)
    roll(pair.target, str(WEIR))
    assert "weir upgrade finish" in pair.link.command("run", succeeds=False)
    finish(pair.target)
    pair.copy()
    assert pair.has_a_copy()


@needs_version_7
def test_a_link_goes_on_through_an_upgrade_and_its_promotion_can_be_repeated_afterwards(start_cluster):
    pair = Pair(start_cluster(brokers=1, settings=QUICK), start_cluster(settings=QUICK, binary=VERSION_7))
    pair.there.create("scans")
    pair.target.wait_in_sync()

    def check_it_follows(offset):
        pair.write(20)
        pair.advance("billing", offset)
        pair.at_source("topic", "trim", "scans", "--partition=0", f"--before={offset}")
        wait_until(lambda: pair.has_a_copy() and pair.here.committed("billing", "scans") == {0: offset}, "the link to follow")

    with pair.link.running():
        check_it_follows(5)
        roll(pair.target, str(WEIR))
        check_it_follows(10)
        assert "Topic scans was promoted" in pair.link.command("promote", "--quiet-for=0s")
    finish(pair.target, 8)
    pair.at_target("topic", "trim", "scans", "--partition=0", "--before=20")
    assert "open for writes already" in pair.link.command("promote", "--quiet-for=0s")


@pytest.mark.parametrize("down", ["source", "target"])
def test_a_link_waits_for_a_cluster_that_is_down_when_it_starts(pair, down, capfd):
    pair.write(10)
    (broker,) = getattr(pair, down).brokers
    broker.kill()
    with pair.link.running():
        said = f"waiting for a cluster that is down: cannot use {'the source' if down == 'source' else 'Weir'} at {broker.kafka}"
        wait_until(lambda: said in "".join(capfd.readouterr()), "the link to say so")
        broker.restart()
        getattr(pair, down).wait_in_sync()
        pair.link.wait_caught_up("scans")
    assert pair.has_a_copy()


def test_a_link_waits_for_weir_behind_a_proxy_that_hangs_up(pair, capfd):
    pair.write(10)
    (broker,) = pair.target.brokers
    with Proxy(broker) as proxy:
        broker.kill()
        with Link(pair.source.bootstrap, proxy.address).running():
            said = f"{proxy.address} hung up without a word; it may be a proxy whose brokers are down, or the settings for TLS"
            wait_until(lambda: said in "".join(capfd.readouterr()), "the link to say so")
            time.sleep(3)  # A refusal ends it within that time.
            broker.restart()
            pair.target.wait_in_sync()
            pair.link.wait_caught_up("scans")
    assert pair.has_a_copy()


def test_a_link_refuses_a_bad_login_though_other_brokers_are_down(start_cluster, tmp_path, ports):
    secrets = subprocess.check_output([ROOT / "scripts/secrets", tmp_path], text=True).split()
    target, down = start_cluster(*secrets, brokers=1, settings=QUICK), f"127.0.0.1:{next(ports)}"
    (tmp_path / "password").write_text("a crayon")
    login = [f"--tls-ca={tmp_path}/certificate.pem", f"--password-file={tmp_path}/password"]
    assert "cannot log in" in Link(down, f"{target.bootstrap},{down}", *login).command("run", succeeds=False)
    assert "whether it needs --tls-ca" in Link(down, f"{target.bootstrap},{down}").command("run", succeeds=False)
    assert "--password-file" in Link(down, f"{target.bootstrap},{down}", login[0]).command("run", succeeds=False)


def test_bad_input_gets_an_error_that_names_its_cause(pair, ports):
    here, there = f"--bootstrap={pair.target.bootstrap}", f"--from={pair.source.bootstrap}"
    pair.here.create("own")
    for words, cause in [
        (["link", "run", here], "--from HOST:PORT"),
        (["link", "run", here, "--from=kafka"], "in --from"),
        (["link", "status", here, f"--from=127.0.0.1:{next(ports)}"], "cannot use the source"),
        (["link", "status", there, f"--bootstrap=127.0.0.1:{next(ports)}"], "cannot use Weir"),
        (["link", "run", here, f"--from={pair.target.bootstrap}"], "the same cluster"),
        (["link", "run", here, there, "--from-config=absent.properties"], "cannot read absent.properties"),
        (["link", "run", here, there, "--topics=(scans"], "--topics"),
        (["link", "run", here, there, f"--metrics={pair.target.bootstrap}"], "check --metrics"),
        (["link", "promote", here, there, "--topics=scans"], "no topic that --topics matches is linked"),
        (["topic", "alter", "own", here, "--set=weir.link.source=a:b"], "left to `weir link`"),
    ]:
        assert cause in weir(*words, succeeds=False), words
    assert [it["name"] for it in json.loads(pair.at_target("topic", "list", "--json"))] == ["own"]
