"""One machine's clock must not delete what the other brokers know to be young (P1, P2)."""

import subprocess
import time

import pytest
from confluent_kafka import KafkaError, TopicPartition
from confluent_kafka.admin import ConfigResource

from cluster import ROOT, WEIR, wait_until, weir
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms", "tuning.chore_interval": "200ms"}
DAY = 86_400


class Clocks:
    def __init__(self, folder):
        self.folder = folder

    def shift(self, broker, seconds):
        draft = self.folder / "draft"
        draft.write_text(str(seconds))
        draft.rename(self.folder / f"shift-{broker.pid}")

    def shift_restarted(self, seconds):
        """Steps the clocks of those that `restart_shifted` has started."""
        draft = self.folder / "draft"
        draft.write_text(str(seconds))
        draft.rename(self.folder / "shift")

    def restart_shifted(self, brokers, seconds):
        """Stops all of these before it starts any, so that no process sees its clock jump."""
        file = self.folder / "shift"
        for broker in brokers:
            broker.kill()
        file.write_text(str(seconds))
        for broker in brokers:
            broker.command = ["env", f"SHIFTED_CLOCK_FILE={file}", *broker.command]
            broker.restart()


@pytest.fixture
def clocks(tmp_path, monkeypatch):
    source, library = ROOT / "tests/kits/shifted_clock.c", tmp_path / "shifted_clock.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("SHIFTED_CLOCK", str(tmp_path))
    return Clocks(tmp_path)


def assert_nothing_is_lost(cluster, topic):
    kept = sum(end - start for start, end in map(topic.bounds, topic.partitions))
    said = f"{len(cluster.bucket.files())} data objects, troubles: {cluster.status()['troubles']}"
    assert kept == topic.count(), f"seconds old, with an hour of retention; {said}"
    topic.check()


@pytest.mark.parametrize("whose", ["a follower's (control)", "the catalog leader's"])
def test_one_clock_that_is_far_ahead_for_a_moment_expires_nothing(clocks, start_cluster, whose):
    cluster = start_cluster(shards=3, settings=QUICK)
    topic = Topic(cluster, partitions=6, config={"retention.ms": "3600000"})
    topic.write(6000)
    cluster.wait_sealed()
    # A partition is looked at again after a thousandth of its retention: two hours at 90 days.
    time.sleep(5)

    leader = cluster.status()["catalog"]["leader"]
    wrong = cluster.brokers[(leader + 1) % 3 if "control" in whose else leader]
    clocks.shift(wrong, DAY)
    time.sleep(2)
    clocks.shift(wrong, 0)
    time.sleep(3)

    assert_nothing_is_lost(cluster, topic)


def test_one_clock_that_is_far_behind_does_not_get_new_records_deleted(clocks, start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK)
    config = {"retention.ms": "3600000", "message.timestamp.type": "LogAppendTime"}
    topic = Topic(cluster, partitions=6, config=config)
    cluster.wait_in_sync()

    status = cluster.status()
    others = {shard["leader"] for shard in status["shards"]} - {status["catalog"]["leader"]}
    wrong = cluster.brokers[min(others)]
    clocks.shift(wrong, -DAY)
    topic.write(6000)
    # The bucket refuses requests that are signed so far off, so they are sealed only now.
    clocks.shift(wrong, 0)
    cluster.wait_sealed()
    time.sleep(3)

    assert_nothing_is_lost(cluster, topic)


def test_a_lone_broker_doubts_a_jump_of_its_own_clock(clocks, start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    config = {"retention.ms": "3600000", "message.timestamp.type": "LogAppendTime"}
    topic = Topic(cluster, config=config)
    clocks.shift(cluster.brokers[0], -DAY)
    topic.write(1000)
    clocks.shift(cluster.brokers[0], 0)
    cluster.wait_sealed()
    time.sleep(5)
    clocks.shift(cluster.brokers[0], DAY)
    time.sleep(2)
    clocks.shift(cluster.brokers[0], 0)

    assert_nothing_is_lost(cluster, topic)


@pytest.mark.parametrize("brokers", [1, 3])
@pytest.mark.parametrize("ahead", [840, 2 * DAY], ids=["the bucket accepts it", "the bucket refuses it"])
def test_a_restart_does_not_make_a_jump_count(clocks, start_cluster, brokers, ahead):
    cluster = start_cluster(brokers=brokers, shards=1, settings=QUICK | {"undelete.window": "10m"})
    topic = Topic(cluster, config={"retention.ms": "600000"})
    topic.write(1000)
    Topic(cluster, "returns")
    weir("topic", "delete", "returns", "--yes", f"--dir={cluster.dir}")
    cluster.wait_sealed()
    time.sleep(3)  # The deletion is dated.

    clocks.restart_shifted(cluster.brokers, ahead)
    cluster.wait_in_sync()
    time.sleep(8)  # Many turns of retention and of purges.
    clocks.restart_shifted(cluster.brokers, 0)
    cluster.wait_in_sync()

    assert "returns" in weir("topic", "list", "--deleted", f"--dir={cluster.dir}")
    assert_nothing_is_lost(cluster, topic)


def test_a_lone_broker_dates_no_record_by_a_time_that_the_bucket_refuses(clocks, start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    stamped = Topic(cluster, config={"retention.ms": "3600000", "message.timestamp.type": "LogAppendTime"})
    clocks.restart_shifted(cluster.brokers, -DAY)
    cluster.wait_for_trouble("clock")
    time.sleep(3)  # Its look for a roll call has been refused too.
    producer = stamped.producer()
    stamped.send(producer, 1000)
    assert producer.flush(3) >= 1000

    clocks.restart_shifted(cluster.brokers, 0)
    stamped.settle(producer)
    cluster.wait_sealed()
    time.sleep(3)

    assert_nothing_is_lost(cluster, stamped)
    assert stamped.count() == 1000


def test_a_lone_broker_whose_clock_was_set_right_in_a_stop_dates_records_by_it(clocks, start_cluster, monkeypatch):
    file = clocks.folder / "shift"
    file.write_text("600")
    monkeypatch.setenv("SHIFTED_CLOCK_FILE", str(file))
    cluster = start_cluster(brokers=1, settings=QUICK)
    stamped = Topic(cluster, config={"message.timestamp.type": "LogAppendTime"})
    wait_until(lambda: any(it.stat().st_size for it in cluster.dir.rglob("time")), "the time to be noted")
    clocks.restart_shifted(cluster.brokers, 0)
    producer, dates = stamped.producer(), []

    def is_dated_right():
        producer.produce(stamped.name, b"", on_delivery=lambda error, it: error or dates.append(it.timestamp()[1] / 1000))
        producer.flush(30)
        return dates and abs(dates[-1] - time.time()) < 120

    wait_until(is_dated_right, "a record that is dated by the right time")


@pytest.mark.parametrize(("brokers", "behind", "is_shared"), [(1, 600, False), (3, 600, False), (1, DAY, True)])
def test_clocks_that_were_wrongly_set_back_in_a_stop_make_nothing_expire_early(clocks, start_cluster, brokers, behind, is_shared):
    cluster = start_cluster(brokers=brokers, shards=1, settings=QUICK)
    stamped = Topic(cluster, config={"retention.ms": "300000", "message.timestamp.type": "LogAppendTime"})
    witness = Topic(cluster, "witness", 1, config={"retention.ms": "300000"})
    wait_until(lambda: sum(it.stat().st_size > 0 for it in cluster.dir.rglob("time")) == brokers, "the time to be noted")
    wrong = [*cluster.brokers, *([cluster.bucket] if is_shared else [])]
    clocks.restart_shifted(wrong, -behind)
    probe = Topic(cluster, "probe", 1, config={"message.timestamp.type": "LogAppendTime"})
    wait_until(lambda: leads_of_dates(probe)[0] < 120 - behind, "a record that is dated by the clock")
    stamped.write(100)
    assert "so records and deleted topics are kept that much longer" in weir("status", f"--dir={cluster.dir}")
    cluster.wait_sealed()

    # The brokers have not doubted the stop for long, so retention goes by about the right time again.
    clocks.restart_shifted(wrong, 0)
    assert not send_batch(witness, [int((time.time() - behind - 3600) * 1000)])
    wait_until(lambda: witness.bounds(0) == (1, 1), "retention to take an old record")
    assert_nothing_is_lost(cluster, stamped)


@pytest.mark.parametrize("brokers", [1, 3])
def test_clocks_that_were_set_back_by_less_than_their_stop_make_nothing_expire_early(clocks, start_cluster, tmp_path, brokers):
    cluster = start_cluster(brokers=brokers, shards=1, settings=QUICK)
    stamped = Topic(cluster, config={"retention.ms": "300000", "message.timestamp.type": "LogAppendTime"})
    witness = Topic(cluster, "witness", 1, config={"retention.ms": "300000"})
    wait_until(lambda: sum(it.stat().st_size > 0 for it in cluster.dir.rglob("time")) == brokers, "the time to be noted")

    # By the bucket's clock the stop takes a day, and by the brokers' ten minutes less.
    clocks.restart_shifted(cluster.brokers, DAY - 600)
    (tmp_path / "of-the-bucket").mkdir()
    Clocks(tmp_path / "of-the-bucket").restart_shifted([cluster.bucket], DAY)
    stamped.write(100)
    cluster.wait_sealed()
    wait_until(lambda: cluster.status()["clock_step_back_ms"] > 590_000, "the clocks to be found behind")

    # Without that file, the brokers believe their corrected clocks at once, and not after an hour.
    for broker in cluster.brokers:
        broker.kill()
    for file in list(cluster.dir.rglob("time")):
        file.unlink()
    clocks.shift_restarted(DAY)
    for broker in cluster.brokers:
        broker.restart()
    assert not send_batch(witness, [int((time.time() + DAY - 1200) * 1000)])
    wait_until(lambda: witness.bounds(0) == (1, 1), "retention to take an old record")
    assert_nothing_is_lost(cluster, stamped)


def leads_of_dates(topic, producer=None):
    """Writes a record to each partition. Returns how many seconds ahead of the true time each was dated."""
    producer, reports = producer or topic.producer(), []
    for partition in topic.partitions:
        producer.produce(topic.name, b"", partition=partition, on_delivery=lambda *it: reports.append((*it, time.time())))
    assert producer.flush(120) == 0 and not any(error for error, _, _ in reports)
    return [message.timestamp()[1] / 1000 - now for _, message, now in reports]


def assert_dated_right_until(topic, is_over, producer=None):
    producer = producer or topic.producer()

    def write():
        # A retry's date is as old as its first attempt.
        began, leads = time.time(), leads_of_dates(topic, producer)
        assert began - time.time() - 120 < min(leads) and max(leads) < 120, leads
        return is_over()

    wait_until(write, "the end of the writing")


def after(seconds):
    end = time.monotonic() + seconds
    return lambda: time.monotonic() > end


def test_one_clock_that_started_behind_and_jumped_dates_nothing_back_once_it_is_set_right(clocks, start_cluster):
    cluster = start_cluster(shards=3, settings=QUICK)
    stamped = Topic(cluster, partitions=3, config={"message.timestamp.type": "LogAppendTime"})
    clocks.restart_shifted(cluster.brokers[:1], -600)
    cluster.wait_for_trouble("10 min behind")
    wait_until(lambda: any(it["leader"] == 0 for it in cluster.status()["shards"]), "that broker to lead")
    # The moment after the correction matters, so it is connected by then.
    producer = stamped.producer()
    leads_of_dates(stamped, producer)
    clocks.shift_restarted(7200)
    cluster.wait_for_trouble("120 min ahead")
    time.sleep(5)  # Its next look at the bucket is refused. By the time that the status says so, it leads nothing.
    clocks.shift_restarted(0)
    assert_dated_right_until(stamped, after(8), producer)
    assert cluster.status()["clock_step_back_ms"] < 60_000


@pytest.mark.parametrize("shift", [600, -600, 3 * DAY, -3 * DAY])
def test_one_wrong_clock_dates_nothing_and_stops_no_producer_in_a_rolling_restart(clocks, start_cluster, shift):
    cluster = start_cluster(shards=3, settings=QUICK)
    stamped = Topic(cluster, partitions=3, config={"message.timestamp.type": "LogAppendTime"})
    ordinary = Topic(cluster, "ordinary", 3)
    wait_until(lambda: sum(it.stat().st_size > 0 for it in cluster.dir.rglob("time")) == 3, "the time to be noted")
    wrong, other, _ = cluster.brokers
    with ordinary.writing(per_second=200):
        clocks.restart_shifted([wrong], shift)
        assert_dated_right_until(stamped, after(6))
        cluster.wait_in_sync()
        other.kill()
        assert_dated_right_until(stamped, after(6))
        ordinary.wait_for_progress()
        future = int((time.time() + 3600 + 300) * 1000)
        assert send_batch(ordinary, [future]) == {KafkaError.INVALID_TIMESTAMP}

        # Now only the memory of the one broker that has run all along says which clock is right.
        wrong.kill()
        wrong.restart()
        assert_dated_right_until(stamped, after(3))
        ordinary.wait_for_progress()
        other.restart()
    assert cluster.status()["clock_step_back_ms"] < 60_000


@pytest.fixture
def set_right_with_its_bucket(clocks, start_cluster, monkeypatch):
    """A single broker that shares its bucket's clock, which ran two hours ahead until both were stopped."""
    file = clocks.folder / "shift"
    file.write_text("7200")
    monkeypatch.setenv("SHIFTED_CLOCK_FILE", str(file))
    cluster = start_cluster(brokers=1, settings=QUICK)
    wait_until(lambda: any(it.stat().st_size for it in cluster.dir.rglob("time")), "the time to be noted")
    clocks.restart_shifted([*cluster.brokers, cluster.bucket], 0)
    cluster.wait_in_sync()
    return cluster


def test_a_rightly_dated_record_is_taken_after_a_shared_clock_was_set_right_in_a_stop(set_right_with_its_bucket):
    strict = Topic(set_right_with_its_bucket, config={"message.timestamp.before.max.ms": "3600000"})
    producer, codes = strict.producer(), []
    for age in 0, 5400:
        date = int((time.time() - age) * 1000)
        producer.produce(strict.name, b"", timestamp=date, on_delivery=lambda error, _: codes.append(error and error.code()))
        producer.flush(120)
    assert codes == [None, KafkaError.INVALID_TIMESTAMP]


def test_records_are_dated_by_a_shared_clock_that_was_set_right_in_a_stop(set_right_with_its_bucket):
    stamped = Topic(set_right_with_its_bucket, config={"message.timestamp.type": "LogAppendTime"})
    stamped.write(10)
    set_right_with_its_bucket.wait_sealed()
    time.sleep(3)  # Its check of the bucket has been answered too.

    producer, dates = stamped.producer(), []
    producer.produce(stamped.name, b"", on_delivery=lambda error, it: error or dates.append(it.timestamp()[1] / 1000))
    producer.flush(120)
    assert dates[0] < time.time() + 120, "it is dated two hours ahead"


def test_a_clock_that_was_ahead_at_a_deletion_holds_up_no_purge(clocks, start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"undelete.window": "3s"})
    Topic(cluster)
    cluster.wait_in_sync()
    down, wrong, _ = cluster.brokers
    down.kill()
    clocks.shift(wrong, 840)
    cluster.wait_for_trouble("its time of day is")
    weir("topic", "delete", "scans", "--yes", f"--dir={cluster.dir}")
    time.sleep(3)  # The deletion would be dated.
    clocks.shift(wrong, 0)
    down.restart()

    wait_until(lambda: "scans" not in weir("topic", "list", "--deleted", f"--dir={cluster.dir}"), "its purge")


def test_the_status_names_a_clock_that_is_far_from_the_others(clocks, start_cluster):
    cluster = start_cluster(settings=QUICK)
    clocks.shift(cluster.brokers[1], -300)
    cluster.wait_for_trouble("its time of day is 5 min behind the other brokers'")


def test_a_clock_that_is_behind_gets_no_record_blamed_for_being_ahead(clocks, start_cluster):
    cluster = start_cluster(settings=QUICK)
    topic = Topic(cluster, config={"retention.ms": "3600000"})
    topic.write(100)
    cluster.wait_sealed()
    cluster.wait_in_sync()
    leader = cluster.status()["catalog"]["leader"]
    cluster.brokers[(leader + 1) % 3].kill()
    clocks.shift(cluster.brokers[(leader + 2) % 3], -DAY)

    # This takes five seconds, and so many turns of retention.
    cluster.wait_for_trouble("its time of day is")

    assert not [it for it in cluster.status()["troubles"] if "hours ahead" in it]


# --- One wrong clock among the producers must cost no record, and must not stop retention without a word.

HOUR = 3_600_000
YEAR_2099 = 4_070_908_800_000
YEAR_2010 = 1_262_304_000_000
YEAR_2020 = 1_577_836_800_000
NO_LIMIT = str(2**63 - 1)


def send_batch(topic, timestamps, codec="none"):
    """The errors of one batch of records with these timestamps."""
    errors = set()
    producer = topic.producer(**{"compression.type": codec, "linger.ms": 60_000})
    producer.list_topics(topic.name, timeout=60)
    for timestamp in timestamps:
        note = lambda error, _: errors.add(error and error.code())  # noqa: E731
        producer.produce(topic.name, bytes(1000), partition=0, timestamp=timestamp, on_delivery=note)
    assert producer.flush(120) == 0
    return errors - {None}


def described(topic):
    resource, admin = ConfigResource("topic", topic.name), topic.admin()
    settings = admin.describe_configs([resource])[resource].result()
    return [settings[f"message.timestamp.{side}.max.ms"].value for side in ("before", "after")]


@pytest.mark.parametrize("codec", ["none", "zstd"])
def test_a_batch_with_one_record_too_far_from_the_brokers_clock_is_refused(start_cluster, codec):
    cluster = start_cluster(brokers=1, settings=QUICK)
    now, refused = int(time.time() * 1000), {KafkaError.INVALID_TIMESTAMP}

    usual = Topic(cluster, "usual", partitions=1)
    assert send_batch(usual, [now, YEAR_2099, now], codec) == refused
    assert send_batch(usual, [now, now + 2 * HOUR], codec) == refused
    assert not send_batch(usual, [1, now, now + HOUR // 2], codec)
    assert usual.bounds(0) == (0, 3)
    assert described(usual) == [NO_LIMIT, str(HOUR)]

    strict = Topic(cluster, "strict", 1, config={"message.timestamp.before.max.ms": str(HOUR)})
    assert send_batch(strict, [now, now - 2 * HOUR, now], codec) == refused
    assert not send_batch(strict, [now - HOUR // 2, now], codec)
    assert described(strict) == [str(HOUR), str(HOUR)]

    stamped = Topic(cluster, "stamped", 1, config={"message.timestamp.type": "LogAppendTime"})
    assert not send_batch(stamped, [YEAR_2099], codec)


def test_a_record_from_the_future_that_holds_up_retention_is_a_trouble_with_a_cure(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    lax = {"retention.ms": str(HOUR), "message.timestamp.after.max.ms": NO_LIMIT}
    topic = Topic(cluster, partitions=1, config=lax)
    expired = int(time.time() * 1000) - 2 * HOUR
    assert not send_batch(topic, [expired] * 5 + [YEAR_2099] + [expired] * 4)

    cluster.wait_for_trouble("partition 0 of scans .* offset 5.*kafka-delete-records.* offset 6")
    assert topic.bounds(0) == (0, 10), "its whole batch stays"

    admin = topic.admin()
    (deleted,) = admin.delete_records([TopicPartition(topic.name, 0, 6)]).values()
    deleted.result()
    wait_until(lambda: topic.bounds(0) == (10, 10), "retention to go on")
    wait_until(lambda: "scans" not in troubles(cluster), "the trouble to end")


@pytest.mark.parametrize("codec", ["none", "zstd"])
@pytest.mark.parametrize(
    "dates", [[1000, 2000], [1000, YEAR_2020], [YEAR_2020, 1000, YEAR_2020], [YEAR_2010]], ids=["all", "first", "inner", "2010"]
)
def test_a_record_dated_before_2011_ages_from_its_arrival(start_cluster, dates, codec):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1, config={"retention.ms": str(HOUR)})
    # So the batches share an extent, and their arrival is read back from the log.
    cluster.bucket.set_faults(down=True)
    for batch in [[YEAR_2020] * 3, dates, [YEAR_2020]]:
        assert not send_batch(topic, batch, codec)
    cluster.stop()
    cluster.start()
    cluster.wait_sealed()
    end = 4 + len(dates)
    wait_until(lambda: topic.bounds(0)[0], "the expired batch to go")
    time.sleep(1)  # Five more turns of retention.
    assert topic.bounds(0) == (3, end)

    weir("topic", "alter", topic.name, "--set=retention.ms=1000", "--bootstrap", cluster.bootstrap)
    wait_until(lambda: topic.bounds(0) == (end, end), "the rest to expire")


def troubles(cluster):
    said = subprocess.getoutput(f"{WEIR} status --dir={cluster.dir}").splitlines()
    return "\n".join(line for line in said if line.startswith("! "))
