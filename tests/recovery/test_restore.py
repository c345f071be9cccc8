"""The bucket is enough by itself (P2), and no offset is ever handed out twice (P3)."""

import contextlib
import json
import re
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import Producer

import raw_kafka
from cluster import ROOT, WEIR, Cluster, http, pause_all, wait_until, weir
from kits.any_request import ask, commit
from kits.bucket_objects import keys, s3
from kits.founding_by_hand import Site
from kits.old_disks import first_acknowledgement, holds_within, kill_at_once, troubles_of
from kits.restores import HOLE, QUICK, assert_continues_past, ends, lose_every_disk_and_restore
from relay import Relay, Tap
from survivors import follow_the_advice, printed_command, replace_disks
from traffic import Topic


def write_what_will_be_lost(cluster, topic):
    """Returns the sealed ends, and the ends that consumers may have seen."""
    cluster.wait_sealed()
    sealed = ends(topic)
    cluster.bucket.set_faults(down=True)
    topic.write(400)
    seen = ends(topic)
    topic.forget(lambda partition, offset: offset >= sealed[partition])
    return sealed, seen


def test_a_restore_gives_every_sealed_record_and_reuses_no_offset_even_twice(start_cluster):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster, partitions=8)
    for _ in range(2):
        cluster.bucket.set_faults(error_rate=0.2, lost_reply_rate=0.2, late_put_rate=0.1)
        with topic.writing():
            for broker in cluster.brokers:
                time.sleep(0.7)
                broker.kill()
                broker.restart()
                cluster.wait_in_sync()
        committed = ends(topic)[0]
        topic.commit("readers", committed)
        # A range that is cut after the commit, on whichever shard holds the group.
        topic.write(400)
        sealed, seen = write_what_will_be_lost(cluster, topic)
        assert cluster.bucket.stats()["overwrites"] == 0

        lose_every_disk_and_restore(cluster)
        topic.check(dense=False)
        assert cluster.verify()["records"] == topic.count()
        assert {partition: topic.bounds(partition)[1] for partition in sealed} == sealed
        assert topic.committed("readers") == committed
        cluster.wait_for_trouble("read-only.*weir resume")
        for broker in cluster.brokers:
            assert raw_kafka.probe(broker, topic) in raw_kafka.RETRIABLE

        weir("resume", f"--dir={cluster.dir}")
        assert_continues_past(seen, topic)
        topic.check(dense=False)


def test_a_restore_keeps_every_commit_once_no_bytes_are_unsealed(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.interval": "5s"})
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    wait_until(lambda: cluster.verify()["records"] == 10, "the seal")
    cluster.wait_sealed()
    assert commit(cluster.brokers[0].kafka, "readers", topic.name, 0, 7) == 0
    time.sleep(1)  # The figure may lag a moment.
    cluster.wait_sealed()
    kill_at_once(*cluster.brokers)
    cluster.bucket.set_faults(down=True)
    lose_every_disk_and_restore(cluster)
    assert topic.committed("readers") == 7


@pytest.mark.parametrize("change", ["group", "retention"])
def test_a_restore_undoes_no_confirmed_deletion_of_a_group_or_change_of_retention(start_cluster, change):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic, at = Topic(cluster, partitions=1), f"--dir={cluster.dir}"
    topic.write(10)
    # A request waits for 9 s at most, which a machine that stands still can use up.
    for retention in "7654323", "7654322", "7654321":
        assert commit(cluster.brokers[0].kafka, "readers", topic.name, 0, 7) == 0
        topic.write(10)
        wait_until(lambda: cluster.verify()["records"] == topic.count(), "the seal")
        cluster.bucket.set_faults(latency_ms={"p50": 300, "p99": 300})
        began = time.monotonic()
        if change == "group":
            weir("group", "delete", "readers", at)
        else:
            weir("topic", "alter", topic.name, f"--set=retention.ms={retention}", at)
        if time.monotonic() - began < 9:
            break
    else:
        pytest.fail("each request waited its time out")
    kill_at_once(*cluster.brokers)
    cluster.bucket.kill()
    cluster.bucket.restart()
    lose_every_disk_and_restore(cluster)
    if change == "group":
        assert topic.committed("readers") < 0
    else:
        assert retention in weir("topic", "describe", topic.name, "--json", at)


def test_a_restore_undoes_not_even_the_first_of_deletions_that_were_sent_at_once(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    topic, groups = Topic(cluster, partitions=1), [f"readers-{number}" for number in range(20)]
    topic.write(10)
    # A request waits for 9 s at most, and is refused if it lies for one. A machine that stands still can cause either.
    for attempt in range(3):
        for group in groups:
            assert commit(cluster.brokers[0].kafka, f"{group}-{attempt}", topic.name, 0, 7) == 0
        cluster.wait_sealed()
        cluster.bucket.set_faults(latency_ms={"p50": 300, "p99": 300})
        began, names = time.monotonic(), [raw_kafka.string(f"{group}-{attempt}") for group in groups]
        requests = [struct.pack(">hhihi", 42, 0, 0, 0, 1) + name for name in names]
        first = raw_kafka.exchange(cluster.brokers[0].kafka, b"".join(struct.pack(">i", len(it)) + it for it in requests))
        if time.monotonic() - began < 9 and first.endswith(names[0] + bytes(2)):
            break
    else:
        pytest.fail("each deletion was refused, or waited its time out")
    kill_at_once(*cluster.brokers)
    cluster.bucket.kill()
    cluster.bucket.restart()
    lose_every_disk_and_restore(cluster)
    assert topic.committed(f"{groups[0]}-{attempt}") < 0


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_restore_undoes_no_deletion_that_was_confirmed_while_the_bucket_answered(start_cluster, leader_dies):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    cluster.bucket.set_faults(latency_ms={"p50": 400, "p99": 400})
    leader = cluster.brokers[wait_until(lambda: (it := cluster.status()["catalog"]["leader"]) is not None and [it], "a leader")[0]]
    follower = next(it for it in cluster.brokers if it is not leader)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, follower.kafka, "DeleteTopics", 1, TopicNames=[topic.name], TimeoutMs=30000)
        if leader_dies:
            wait_until(lambda: not ask(follower.kafka, "Metadata", 1, Topics=None)["Topics"], "the deletion to commit")
            leader.kill()
        assert answer.result()["Responses"][0]["ErrorCode"] == 0
    kill_at_once(*(it for it in cluster.brokers if it.pid))
    cluster.bucket.kill()
    cluster.bucket.restart()
    assert "with 0 topics" in weir("restore", "--dry-run", f"--config={cluster.dir}/broker-0.toml")


def test_a_deletion_waits_for_the_archive_though_an_attempt_at_archiving_has_failed(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    with Tap(cluster.bucket.url) as tap:
        kill_at_once(*cluster.brokers)
        for broker in cluster.brokers:
            broker.command.append(tap.flag)
            broker.restart()
        cluster.wait_in_sync()
        refusal = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"
        tap.handle = lambda request: refusal if re.match(rb"PUT \S*/archive/slots/", request) else tap.deliver(request)
        topic.write(10)
        cluster.wait_for_all(lambda status: "archive:" in str(status["troubles"]), "archiving to fail")

        broker = cluster.brokers[0]
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(ask, broker.kafka, "DeleteTopics", 1, TopicNames=[topic.name], TimeoutMs=30000)
            assert not holds_within(3, answer.done), f"answered before it was archived: {answer.result()}"
            tap.handle = None
            assert answer.result()["Responses"][0]["ErrorCode"] == 0
        kill_at_once(*cluster.brokers)
    assert "with 0 topics" in weir("restore", "--dry-run", f"--config={cluster.dir}/broker-0.toml")


def test_offsets_that_were_only_ever_unsealed_are_not_reused_by_a_second_restore(start_cluster):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    for _ in range(2):
        _, seen = write_what_will_be_lost(cluster, topic)
        lose_every_disk_and_restore(cluster)
        weir("resume", f"--dir={cluster.dir}")
    assert min(seen.values()) > HOLE
    assert_continues_past(seen, topic)
    topic.check(dense=False)


def go_through(relay, cluster):
    for broker in cluster.brokers:
        broker.kill()
        broker.command.append(f"--set=bucket.endpoint={relay.url}")
        broker.restart()


def test_survivors_of_the_old_cluster_change_nothing_that_the_new_one_reads(start_cluster):
    old = start_cluster(settings=QUICK)
    with Relay(old.bucket.url) as relay:
        go_through(relay, old)
        topic, stray = Topic(old), Topic(old, "stray")
        topic.write(4000)
        old.wait_sealed()

        # Cut off from the bucket, the old cluster cannot notice the restore.
        relay.cut()
        settings = QUICK | {"bucket.endpoint": old.bucket.url}
        new = start_cluster("--restore", "--accept-data-loss", settings=settings)
        stray.write(1000)
        admin = topic.admin()
        admin.delete_topics([topic.name])[topic.name].result()
        relay.mend()
        old.wait_for_trouble("was restored from this cluster's bucket")
        # Long enough for the survivors' maintenance to have run many times.
        time.sleep(3)

        # It is told to save what it alone has, and that can be done.
        advice = " ".join(old.status()["troubles"])
        assert "read them out" in advice and "resume" not in advice
        assert "read them out" in weir("resume", f"--dir={old.dir}", succeeds=False)
        stray.check()

        topic.cluster = stray.cluster = new
        topic.check()
        assert not any(stray.read().values())
        weir("resume", f"--dir={new.dir}")
        topic.write(1000)
        new.wait_sealed()
        topic.check(dense=False)
        assert old.verify()["records"] == 5000


def restore(cluster, data_dir, *flags, **options):
    config = [f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={data_dir}"]
    return weir("restore", "--original", *config, *flags, **options)


def heartbeats(cluster):
    return keys(cluster, "heartbeats/")


def forget_heartbeats(cluster):
    """As if the last were long ago."""
    client, name = s3(cluster)
    for key in heartbeats(cluster):
        client.delete_object(Bucket=name, Key=key)


def test_a_cluster_that_has_just_been_grown_is_not_restored_over(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=QUICK)
    Topic(cluster).write(1)
    wait_until(lambda: heartbeats(cluster), "a heartbeat")
    cluster.brokers[0].kill(signal.SIGTERM)
    weir("grow", f"--config={cluster.dir}/broker-0.toml")
    assert "lately was running" in restore(cluster, tmp_path / "new", succeeds=False)


@pytest.mark.parametrize("bucket", ["slow", "down"])
def test_a_single_broker_restarts_while_a_rehearsal_on_a_copy_calls_it(tmp_path, bucket):
    with Site(tmp_path / "real", brokers=1) as real:
        topic, (broker,) = Topic(real.found(), partitions=1), real.brokers
        topic.write(1)
        real.wait_sealed()
        real.bucket.pause()
        shutil.copytree(real.bucket.dir, tmp_path / "rehearsal/bucket")
        real.bucket.resume()
        with Site(tmp_path / "rehearsal", brokers=1) as rehearsal:
            rehearsal.brokers[0].command.append(f'--set=join=["127.0.0.1:{real.port + 25}"]')
            rehearsal.run("restore", "--era=1", "--sole-writer", "--brokers=1", "--accept-data-loss")
            rehearsal.start()
            real.bucket.set_faults(latency_ms={"p50": 500, "p99": 500}, down=bucket == "down")
            broker.kill()
            broker.restart()
            if bucket == "down":
                wait_until(lambda: "old disk" in troubles_of(broker), "the broker to doubt its disk")
                real.bucket.set_faults()
                wait_until(lambda: "old disk" not in troubles_of(broker), "the bucket to end the doubt", seconds=60)
            assert not holds_within(5, lambda: "old disk" in troubles_of(broker))
        assert first_acknowledgement([broker], topic.name, 0, b"next", seconds=60) is not None


def test_one_old_disk_of_three_can_be_read_out_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.interval": "1h"})
    topic = Topic(cluster, partitions=1)
    topic.write(5)
    written = [json.loads(line) for line in weir("consume", topic.name, "--json", f"--bootstrap={cluster.bootstrap}").splitlines()]
    found = cluster.leader()
    kill_at_once(*cluster.brokers)
    restore(cluster, tmp_path / "new", "--accept-data-loss")
    found.restart()
    wait_until(lambda: "was restored from" in troubles_of(found), "the old broker to notice")
    assert "weir read-out" in troubles_of(found)
    read_out = ["read-out", topic.name, f"--config={cluster.dir}/broker-{found.id}.toml"]
    weir(*read_out, succeeds=False)
    found.kill()
    # As if the disk were still being copied.
    segment = min(found.data_dir.glob("segment-*"))
    segment.rename(tmp_path / "segment")
    changed_at = {file: file.stat().st_mtime_ns for file in found.data_dir.iterdir()}
    subprocess.run([WEIR, *read_out], capture_output=True, timeout=300)
    assert {file: file.stat().st_mtime_ns for file in found.data_dir.iterdir()} == changed_at
    (tmp_path / "segment").rename(segment)

    records = [json.loads(line) for line in weir(*read_out).splitlines()]
    assert records == written and len(records) == 5
    assert [json.loads(line) for line in weir(*read_out, "--partition=0", "--from=3").splitlines()] == written[3:]


def test_the_runbook_keeps_what_was_acknowledged_though_another_disk_goes_further(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=QUICK | {"seal.interval": "1h"})
    topic = Topic(cluster, partitions=1)
    topic.write(1)
    unacknowledged = raw_kafka.produce_frame(topic.name, 0, raw_kafka.batch(raw_kafka.record(b"never acknowledged")))
    deposed = cluster.leader()
    others = [it for it in cluster.brokers if it is not deposed]
    with raw_kafka.connect(deposed.kafka) as link:
        pause_all(others)
        link.sendall(unacknowledged * 3)
        holds_within(5, lambda: any(b"never acknowledged" in it.read_bytes() for it in deposed.data_dir.glob("segment-*")))
        kill_at_once(*cluster.brokers)
    for broker in others:
        broker.restart()
    assert first_acknowledgement(others, topic.name, 0, b"acknowledged", seconds=60) is not None
    kill_at_once(*others)

    for name, broker in ("first", deposed), ("second", others[0]):
        (tmp_path / f"{name}.json").write_text(weir("read-out", "--from=1", f"--config={cluster.dir}/broker-{broker.id}.toml"))
    (merge,) = re.findall(r"keep the records of both: `(.+?)`", (ROOT / "docs/disasters.md").read_text())
    kept = subprocess.check_output(merge, shell=True, cwd=tmp_path, text=True)
    assert "acknowledged" in [json.loads(line)["value"] for line in kept.splitlines()]


def test_reading_out_fails_if_the_last_write_is_damaged_and_the_mark_is_gone(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"seal.interval": "1h"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    topic.write(5)
    last = b"the last record " * 1000
    assert first_acknowledgement([broker], topic.name, 0, last, seconds=60) is not None
    kill_at_once(broker)
    cluster.lose_marks(broker)
    read_out = ["read-out", f"--config={cluster.dir}/broker-0.toml"]
    assert "the last record" in weir(*read_out)

    for segment in broker.data_dir.glob("segment-*"):
        segment.write_bytes(segment.read_bytes().replace(b"the last record", b"the lost record"))
    assert "damaged" in weir(*read_out, succeeds=False)


@pytest.mark.parametrize("stop", ["kill", "pause"])
def test_a_cluster_that_stopped_lately_is_not_restored_over(start_cluster, tmp_path, stop):
    cluster = start_cluster(settings=QUICK | {"seal.interval": "1h"})
    topic = Topic(cluster)
    topic.write(400)
    wait_until(lambda: heartbeats(cluster), "a heartbeat")
    for broker in cluster.brokers:
        getattr(broker, stop)()

    refusal = restore(cluster, tmp_path / "new", succeeds=False)
    assert "lately was running" in refusal and "--accept-data-loss" in refusal
    assert "needs --accept-data-loss" in restore(cluster, tmp_path / "new", "--dry-run")
    for broker in cluster.brokers:
        broker.restart() if stop == "kill" else broker.resume()
    topic.write(400)
    topic.check()
    assert cluster.verify()["generation"] == 0


def test_a_running_cluster_is_restored_over_only_by_accepting_the_loss(start_cluster, tmp_path):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    cluster.wait_sealed()

    assert "--accept-data-loss" in restore(cluster, tmp_path / "new", succeeds=False)
    with Cluster(tmp_path / "dev", settings=QUICK | {"bucket.endpoint": cluster.bucket.url}) as dev:
        dev.marks.mkdir(parents=True)
        assert "--accept-data-loss" in weir("dev", *dev.flags, "--restore", succeeds=False)
    topic.write(400)
    cluster.wait_sealed()
    assert cluster.verify()["generation"] == 0

    # One broker is enough, though it has no majority: it may have what nobody else has.
    for broker in cluster.brokers[:2]:
        broker.kill()
    forget_heartbeats(cluster)
    assert "broker 2 answered" in restore(cluster, tmp_path / "new", succeeds=False)
    assert "generation 1" in restore(cluster, tmp_path / "new", "--accept-data-loss")


def test_a_restore_finds_a_running_cluster_that_is_cut_off_from_its_bucket(start_cluster, tmp_path):
    cluster = start_cluster(settings=QUICK)
    with Relay(cluster.bucket.url) as relay:
        go_through(relay, cluster)
        topic = Topic(cluster)
        topic.write(400)
        cluster.wait_sealed()
        relay.cut()
        topic.write(400)
        forget_heartbeats(cluster)
        refusal = restore(cluster, tmp_path / "new", succeeds=False)
        assert "answered" in refusal and "--accept-data-loss" in refusal
        rehearse = lambda: json.loads(restore(cluster, tmp_path / "new", "--dry-run", "--json"))
        # It is null while a shard is between leaders.
        known = lambda: (rehearsal := rehearse())["unsealed_bytes"] is not None and rehearsal
        assert wait_until(known, "the unsealed bytes to be known")["unsealed_bytes"] >= 400 * topic.record_size
        relay.mend()
        cluster.wait_sealed()
        assert cluster.verify()["records"] == 800


def test_shards_without_a_seal_leave_producers_a_time_from_which_to_send_again(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, shards=1, settings={"seal.interval": "200ms", "balance.partitions": "false"})
    began_ms = time.time() * 1000
    Topic(cluster, partitions=1).write(10)
    cluster.wait_sealed()
    weir("add-shards", "--total=3", f"--admin={cluster.brokers[0].admin}")

    def dry_run():
        return json.loads(restore(cluster, tmp_path / "new", "--dry-run", "--json"))

    wait_until(lambda: len(dry_run()["shards"]) == 3, "the new shards to be archived")
    report = dry_run()
    assert None in [shard["complete_until_ms"] for shard in report["shards"]]
    assert report["send_again"]["all_of"] == [] and began_ms < report["send_again"]["from_ms"] <= report["shards"][0]["complete_until_ms"]
    said = restore(cluster, tmp_path / "new", "--dry-run")
    assert "Send them again from 2" in said and "any record" not in said.lower()

    # These may have been acknowledged before that time, and never sealed.
    Topic(cluster, "quiet", partitions=3)
    wait_until(lambda: dry_run()["topics"] == 2, "the topic to be archived")
    shards, report = json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/quiet/shards?current")), dry_run()
    untimed = [f"quiet/{index}" for index, shard in enumerate(shards) if report["shards"][shard]["complete_until_ms"] is None]
    assert untimed and sorted(report["send_again"]["all_of"]) == untimed


def test_a_restore_is_rehearsed_and_says_until_when_each_shard_is_whole(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, settings=QUICK)
    topic = Topic(cluster)
    began_ms = time.time() * 1000 // 1
    topic.write(400)
    cluster.wait_sealed()
    sealed_ms = time.time() * 1000
    write_what_will_be_lost(cluster, topic)
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    cluster.bucket.restart()

    rehearsal = json.loads(restore(cluster, tmp_path / "new", "--dry-run", "--json"))
    assert [cluster.bucket.stats()[count] for count in ["puts", "deletes"]] == [0, 0]
    assert not (tmp_path / "new").exists()
    first, second = rehearsal["shards"]
    assert all(began_ms <= shard["complete_until_ms"] <= sealed_ms for shard in [first, second])
    assert first["complete_until"] in restore(cluster, tmp_path / "new", "--dry-run")

    # A cluster that died long ago needs no flag.
    assert rehearsal["lately_running"]
    forget_heartbeats(cluster)
    report = json.loads(restore(cluster, tmp_path / "new", "--json"))
    assert report == rehearsal | {"dry_run": False, "lately_running": False}


def test_a_restored_cluster_deletes_nothing_until_it_is_resumed(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    cluster.wait_sealed()
    # Without the catalog's log, an upload that was never archived is the only copy of its records.
    sealed, bucket, brokers = cluster.bucket.files()[0], cluster.bucket, cluster.brokers
    unarchived = sealed.with_name(sealed.name.replace(".data-", ".data-9"))
    cluster.stop()
    shutil.copy(sealed, unarchived)
    for broker in brokers:
        broker.wipe()
    before = set(bucket.files("*-*.*"))

    cluster.start("--restore")
    # Long enough for several searches for orphans.
    time.sleep(5)
    assert cluster.bucket.stats()["deletes"] == 0 and before <= set(bucket.files("*-*.*"))
    weir("resume", f"--dir={cluster.dir}")
    wait_until(lambda: not unarchived.exists(), "the orphan to go")
    topic.check()


def test_a_disk_from_before_the_restore_is_kept_out_of_the_new_cluster(start_cluster, tmp_path):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster)
    topic.write(400)
    cluster.wait_sealed()
    # Elections make the old catalog's log look better than the new one's.
    for _ in range(2):
        cluster.stop()
        cluster.start()
    cluster.brokers[1].kill()
    old_disk = shutil.copytree(cluster.brokers[1].data_dir, tmp_path / "old")
    lose_every_disk_and_restore(cluster)
    weir("resume", f"--dir={cluster.dir}")
    topic.write(400)

    survivor = cluster.brokers[1]
    survivor.kill()
    survivor.wipe()
    shutil.copytree(old_disk, survivor.data_dir)
    survivor.restart()
    cluster.wait_for_trouble("is from before this cluster was restored")
    wait_until(lambda: "move its old data_dir away" in survivor.log.read_text(), "the advice")
    Topic(cluster, "newer").write(400)
    topic.write(400)
    topic.check(dense=False)

    survivor.kill()
    survivor.wipe()
    survivor.restart()
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: not status["troubles"], "the alarm to end")
    topic.check(dense=False)


def test_a_shard_that_has_no_survivor_stops_until_it_is_revived_from_the_bucket(start_cluster):
    cluster = start_cluster(brokers=5, shards=2, settings=QUICK)
    status = cluster.status()
    shard = next(s for s in status["shards"] if {3, 4} <= set(s["replicas"]))
    topic = Topic(cluster, partitions=8)
    topic.keep_to_shard(shard)
    topic.write(4000)
    _, seen = write_what_will_be_lost(cluster, topic)
    revive = ["revive", f"--shard={shard['id']}", f"--dir={cluster.dir}"]
    assert "needs no revival" in weir(*revive, "--accept-data-loss", succeeds=False)

    survivor = next(cluster.brokers[id] for id in shard["replicas"] if id < 3)
    for broker in [survivor, *cluster.brokers[3:]]:
        broker.kill()
    for broker in [survivor, *cluster.brokers[3:]]:
        broker.wipe()
    # The bucket starts again without its faults, and without any upload that was on its way.
    cluster.bucket.kill()
    for process in [cluster.bucket, survivor, *cluster.brokers[3:]]:
        process.restart()
    cluster.wait_for_trouble("lost its majority.* from the bucket: `weir revive")
    assert "--accept-data-loss" in weir(*revive, succeeds=False)

    weir(*printed_command(weir(*revive, "--dry-run")))
    assert_continues_past(seen, topic)
    topic.check(dense=False)
    cluster.wait_in_sync()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()


def restore_and_read_the_time(site, *flags):
    """The time from which the report says to send again."""
    report = json.loads(site.run("restore", "--json", *flags).splitlines()[-1])
    return min(shard["complete_until_ms"] for shard in report["shards"])


@pytest.mark.parametrize("consumers", ["commit"])
@pytest.mark.parametrize("again", ["--dry-run"])
def test_a_restore_that_is_repeated_still_says_from_when_records_are_lost(tmp_path, again, consumers):
    """A restore gives each shard a time, and only what was acknowledged later may be lost."""
    with Site(tmp_path) as site:
        topic = Topic(site.found(), partitions=3)
        topic.write(300)
        site.wait_sealed()
        site.bucket.set_faults(down=True)
        topic.write(300)
        lost_ones_acknowledged_by = time.time() * 1000
        site.lose_every_disk()
        site.bucket.set_faults()
        assert restore_and_read_the_time(site, "--accept-data-loss") < lost_ones_acknowledged_by

        # The cluster is never resumed. Its consumers find it by themselves.
        site.start()
        for number in range(12 if consumers == "commit" else 0):
            topic.commit(f"service-{number}", 50)
        time.sleep(3)
        assert sum(map(len, topic.read().values())) == 300, "the second 300 are lost"
        assert "read-only" in weir("status", site.admin())
        if again != "--dry-run":
            site.lose_every_disk()

        late = (restore_and_read_the_time(site, again) - lost_ones_acknowledged_by) / 1000
        assert late < 0, f"it says that all is there until {late:.1f} s after 300 lost records were acknowledged"


SETTINGS = {"log.capacity": "96MiB", "seal.interval": "300ms"}
NAME = "a-topic-that-only-the-catalogs-checkpoint-names"


def spoil(broker, wanted):
    spoiled = 0
    for file in broker.data_dir.glob("segment-*"):
        with open(file, "r+b") as opened:
            for match in re.finditer(re.escape(wanted), opened.read()):
                opened.seek(match.start())
                opened.write(bytes([wanted[0] ^ 4]))
                spoiled += 1
    assert spoiled, "it is not on the disk"


@pytest.mark.parametrize("was_revived", [True])
def test_two_damaged_checkpoints_of_a_restored_catalog_are_repaired(start_cluster, was_revived):
    """Damaged checkpoints of the catalog are repaired from a peer (P1), whatever disasters the cluster has behind it."""
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster, NAME)
    topic.write(100)
    cluster.wait_in_sync()
    if was_revived:
        replace_disks(*cluster.brokers[:2])
        follow_the_advice(cluster.brokers[2])
    topic.write(100)
    time.sleep(2)
    cluster.wait_sealed()

    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", f"--dir={cluster.dir}")
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: len(status["catalog"]["in_sync"]) == 3, "three voters")
    time.sleep(3)

    for broker in cluster.brokers:
        broker.kill()
    *damaged, sound = cluster.brokers
    for broker in damaged:
        spoil(broker, NAME.encode())
    for broker in cluster.brokers:
        broker.restart()

    def is_whole():
        with contextlib.suppress(OSError):
            return len(sound.status()["catalog"]["in_sync"]) == 3

    with contextlib.suppress(AssertionError):
        wait_until(is_whole, "the repair", seconds=30)
    assert is_whole(), f"one disk has a good copy of everything, and the status says: {sound.status()['troubles']}"
    topic.write(100)


def test_a_check_goes_on_after_a_stop_and_reads_again_only_what_was_wrong(start_cluster, tmp_path):
    """`weir verify`'s quicker checks, and its progress file."""
    cluster = start_cluster(brokers=1, settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster)
    for _ in range(3):
        topic.write(1000)
        cluster.wait_sealed()
    wait_until(lambda: len(cluster.bucket.files()) >= 3, "three ranges")
    progress = tmp_path / "progress.json"
    verify = ["verify", f"--config={cluster.dir}/broker-0.toml", "--json"]
    resumed = [*verify, f"--progress-file={progress}"]
    wait_until(lambda: json.loads(weir(*verify, "--index-only"))["records"] == 3000, "the last seal")
    cluster.brokers[0].kill()

    cluster.bucket.set_faults(down=True)
    with subprocess.Popen([WEIR, *resumed], stderr=subprocess.PIPE, text=True) as stopped:
        assert stopped.stderr.readline() == "reading the archive\n"
        stopped.terminate()
        assert "goes on from here" in stopped.stderr.read()
    cluster.bucket.set_faults()

    victim = cluster.bucket.files()[0]
    sound = victim.read_bytes()
    victim.write_bytes(bytes(len(sound)))
    weir(*verify, "--index-only")
    assert victim.name in weir(*verify, "--sample=100%", "--topic=scans", succeeds=False)
    assert victim.name in weir(*resumed, succeeds=False)
    assert "other flags" in weir(*resumed, "--index-only", succeeds=False)
    # A copy of the bucket has the same cluster and the same keys, and none of it has been checked.
    assert "another bucket" in weir(*resumed, "--set=bucket.prefix=copy", succeeds=False)

    victim.write_bytes(sound)
    before = cluster.bucket.stats()["get_bytes"]
    report = json.loads(weir(*resumed))
    assert report["records"] == 3000 and not progress.exists()
    assert cluster.bucket.stats()["get_bytes"] - before < report["bytes"] / 2


def test_what_is_read_from_the_old_cluster_makes_a_transaction_whole_that_a_restore_aborts(start_cluster):
    """By the steps in docs/disasters.md, but that the old cluster is read before it is restored from."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK | {"producers.transactions": "true", "seal.interval": "1h"})
    topic, at = Topic(cluster, partitions=1), f"--dir={cluster.dir}"
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "bank", "transaction.timeout.ms": 900_000})
    producer.init_transactions(120)
    producer.begin_transaction()
    producer.produce(topic.name, "debit")
    assert producer.flush(120) == 0
    weir("produce", topic.name, at, input="plain")
    # A new leader seals at once.
    cluster.brokers[0].kill()
    cluster.brokers[0].restart()
    wait_until(lambda: cluster.verify()["records"] == 2, "the seal")
    producer.produce(topic.name, "credit")
    producer.commit_transaction(120)
    wait_until(lambda: "credit" in weir("consume", topic.name, at), "the marker")
    old_from = [weir("consume", topic.name, f"--from={offset}", "--json", at) for offset in range(3)]
    kill_at_once(*cluster.brokers)
    lose_every_disk_and_restore(cluster)

    described = lambda: json.loads(weir("topic", "describe", topic.name, "--json", at))["partitions"][0]
    noted = described()
    weir("resume", at)
    wait_until(lambda: described()["stable"] >= noted["end"], "the transaction to end")
    kept = weir("consume", topic.name, f"--from={noted['stable']}", f"--until={noted['end']}", "--json", at).splitlines()
    lacking = [line for line in old_from[noted["stable"]].splitlines() if line not in kept]
    weir("produce", topic.name, "--from-json", at, input="\n".join(lacking))
    assert weir("consume", topic.name, at).split() == ["plain", "debit", "credit"]


def test_the_rescue_leaves_each_key_of_a_compacted_topic_with_its_latest_value(start_cluster, tmp_path):
    """It runs the commands of docs/disasters.md. The old cluster is read before it is restored from."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    at = f"--dir={cluster.dir}"
    runbook = (ROOT / "docs/disasters.md").read_text().split("## A cluster that was restored from")[1]

    def run_the_command_after(words, partition, first=None):
        command = re.search(re.escape(words) + "[^`]*`([^`]+)`", runbook)[1]
        names = {"weir": f"{WEIR}", "TOPIC": f"parcels {at}", "N": str(partition), "FROM": first}
        (tmp_path / str(partition)).mkdir(exist_ok=True)
        subprocess.run(re.sub(r"\w+", lambda it: names.get(it[0], it[0]), command), shell=True, check=True, cwd=tmp_path / str(partition))

    def table():
        return {it["key"]: it["value"] for it in map(json.loads, weir("consume", "parcels", "--json", at).splitlines())}

    def described():
        return json.loads(weir("topic", "describe", "parcels", "--json", at))["partitions"]

    weir("topic", "create", "parcels", "--partitions=1", "--set=cleanup.policy=compact", at)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "hub", "transaction.timeout.ms": 900_000})
    producer.init_transactions(120)
    producer.begin_transaction()
    for key in "QM1", "QM2":
        producer.produce("parcels", key=key, value="sorted")
    assert producer.flush(120) == 0
    weir("produce", "parcels", "--key-separator=:", at, input="QM2:loaded\nQM3:loaded\nQM3:delivered")
    wait_until(lambda: cluster.verify()["records"] == 5, "the seal")
    cluster.bucket.set_faults(odd_answer_rate=1, odd_answer="bare_not_found", odd_answers_to="PUT ")
    producer.commit_transaction(120)
    weir("topic", "alter", "parcels", "--partitions=2", at)
    weir("produce", "parcels", "--partition=1", "--key-separator=:", at, input="QM4:sorted")
    wait_until(lambda: described()[0]["stable"] == 6, "the marker")
    before = table()
    for partition, first in enumerate(["0", "start"]):
        run_the_command_after("Then read each partition", partition, first)
    kill_at_once(*cluster.brokers)
    lose_every_disk_and_restore(cluster)

    (noted,) = described()
    assert noted["stable"] == 0
    weir("resume", at)
    weir("topic", "alter", "parcels", "--partitions=2", at)
    wait_until(lambda: described()[0]["stable"] >= noted["end"], "the transaction to end")
    for partition in 0, 1:
        run_the_command_after("If the topic is compacted", partition)
    assert table() == before == {"QM1": "sorted", "QM2": "loaded", "QM3": "delivered", "QM4": "sorted"}


def test_the_runbooks_record_lets_a_schema_registry_reach_the_end_after_a_restore(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    at = f"--dir={cluster.dir}"
    weir("topic", "create", "_schemas", "--partitions=1", "--set=cleanup.policy=compact", at)
    weir("produce", "_schemas", "--key=subject", at, input="schema")
    cluster.wait_sealed()
    lose_every_disk_and_restore(cluster)
    weir("resume", at)
    (step,) = re.findall(r"^`(echo .* weir produce _schemas .*)`$", (ROOT / "docs/disasters.md").read_text(), re.MULTILINE)
    subprocess.run(f"{step.replace('weir produce', f'{WEIR} produce')} {at}", shell=True, check=True)
    last = json.loads(weir("consume", "_schemas", "--json", at).splitlines()[-1])
    end = json.loads(weir("topic", "describe", "_schemas", "--json", at))["partitions"][0]["end"]
    assert (last["offset"], json.loads(last["key"])["keytype"]) == (end - 1, "NOOP")
