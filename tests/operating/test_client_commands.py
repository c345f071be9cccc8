"""`weir topic`, `group`, `produce` and `consume`, checked against a stock client."""

import json
import os
import pty
import signal
import socket
import subprocess
import threading
import time
import uuid
from datetime import UTC, datetime, timedelta, timezone

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

import raw_kafka as kafka
from cluster import ROOT, SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire
from kits.restores import lose_every_disk_and_restore


class Commands:
    def __init__(self, cluster):
        self.cluster = cluster
        self.bootstrap = f"--bootstrap={cluster.bootstrap}"

    def __call__(self, line, *more, **options):
        return weir(*line.split(), *more, self.bootstrap, **options)

    def refused(self, line, **options):
        return self(line, succeeds=False, **options)

    def json(self, line):
        return json.loads(self(line, "--json"))

    def records(self, line):
        return [json.loads(record) for record in self(f"consume {line} --json").splitlines()]

    def topic(self, partitions=1, *settings):
        name = f"scans-{uuid.uuid4().hex[:8]}"
        self(f"topic create {name} --partitions {partitions}", *(f"--set={it}" for it in settings))
        return name

    def stock(self, kind, **settings):
        settings = {name.replace("_", "."): value for name, value in settings.items()}
        return kind({"bootstrap.servers": self.cluster.bootstrap, "log_level": 0, **settings})


@pytest.fixture
def run(shared_cluster):
    return Commands(shared_cluster)


def lines(values):
    return "".join(f"{value}\n" for value in values)


def test_a_topic_is_created_changed_trimmed_and_deleted(run):
    name = run.topic(2, "retention.ms=86400000")
    assert "weir topic alter" in run.refused(f"topic create {name}")
    run(f"topic create {name} --partitions 9 --if-not-exists")
    assert {"name": name, "partitions": 2, "without_leader": 0} in run.json("topic list")
    assert "cannot lose any" in run.refused(f"topic alter {name} --partitions 1")
    assert "retention.ms" in run.refused(f"topic alter {name} --set retention.ms=soon")

    run(f"topic alter {name} --partitions 3 --unset retention.ms --set max.message.bytes=999")
    run(f"produce {name} --partition 2", input=lines(range(10)))
    assert "max.message.bytes" in run.refused(f"produce {name}", input="x" * 1000)
    run(f"topic trim {name} --partition 2 --before 4")
    described = run.json(f"topic describe {name}")
    assert [(it["start"], it["end"]) for it in described["partitions"]] == [(0, 0), (0, 0), (4, 10)]
    assert [it["name"] for it in described["settings"] if not it["is_default"]] == ["max.message.bytes"]
    assert run(f"topic describe {name}").splitlines()[-1].split()[-2:] == ["4", "10"]
    assert run(f"consume {name} --from 1 --partition 2") == lines(range(4, 10))

    run(f"topic delete {name}")
    for command in "topic describe", "topic delete", "consume":
        assert f"there is no topic {name}" in run.refused(f"{command} {name}")


def test_a_file_that_was_saved_on_windows_gives_the_same_records_or_is_refused(run):
    topic = run.topic()
    run(f"produce {topic}", input="\ufeffone\r\ntwo\r\n")
    run(f"produce {topic} --from-json", input='\ufeff{"value": "three"}\r\n')
    assert "UTF-16" in run.refused(f"produce {topic}", input="\xff\xfea\0\n\0", encoding="latin-1")
    assert [record["value"] for record in run.records(topic)] == ["one", "two", "three"]


def test_a_list_of_brokers_may_have_spaces_but_no_protocol(run):
    topic, brokers = run.topic(), run.cluster.bootstrap
    assert topic in weir("topic", "list", f"--bootstrap= {brokers.replace(',', ', ')},")
    assert "protocol" in weir("topic", "list", f"--bootstrap=SSL://{brokers}", succeeds=False)


def test_a_trim_that_some_partition_cannot_take_deletes_nothing(run):
    name = run.topic(6)
    for partition in range(5):
        run(f"produce {name} --partition {partition}", input=lines(range(10)))
    refusal = run.refused(f"topic trim {name} --before 4")
    assert [it["start"] for it in run.json(f"topic describe {name}")["partitions"]] == [0] * 6
    assert f"{name}/5 ends at offset 0" in refusal


@pytest.mark.parametrize("zero", ["0\r", " 0", "0 "], ids=["carriage return", "space before", "space after"])
def test_an_offset_with_space_around_it_deletes_and_skips_no_more_than_a_clean_one(run, zero):
    name = run.topic()
    run(f"produce {name}", input=lines(range(10)))
    run(f"topic trim {name}", f"--before={zero}")
    run(f"group advance {name} --topic={name}", f"--to={zero}")
    assert run(f"consume {name} --group={name}") == lines(range(10))


def test_the_last_0_records_are_none(run):
    name = run.topic()
    run(f"produce {name}", input=lines(range(4)))
    assert [run(f"consume {name} --from=-{count}") for count in (0, 1)] == ["", "3\n"]


@pytest.mark.parametrize("line", ['["van-17"]', '{"value": "x", "headers": [{"key": "hub", "Value": "van-17"}]}'])
def test_a_line_of_json_that_would_lose_a_part_is_refused(run, line):
    name = run.topic()
    run.refused(f"produce {name} --from-json", input=line)
    assert run(f"consume {name}") == ""


def test_a_group_is_advanced_in_partitions_that_have_no_commit_too(run):
    name = run.topic(2)
    for partition in 0, 1:
        run(f"produce {name} -p{partition}", input=lines(range(10)))
    run(f"consume {name} --group={name} -p0 --count=3")
    run(f"group advance {name} --to=end")
    assert run(f"consume {name} --group={name}") == ""


def test_a_variable_turns_off_the_tls_of_a_profile(run, tmp_path):
    (tmp_path / "profile.toml").write_text("tls = true\n")
    listing = f"topic list --profile={tmp_path}/profile.toml"
    run.refused(listing)
    run(listing, env=os.environ | {"WEIR_TLS": "false"})
    run.refused(f"{listing} --tls", env=os.environ | {"WEIR_TLS": "false"})


def test_a_command_goes_on_to_the_next_broker_if_the_first_dies_after_its_greeting(run):
    name, sound = run.topic(), run.cluster.brokers[0].kafka
    with socket.create_server(("127.0.0.1", 0)) as dying:

        def greet():
            with dying.accept()[0] as client, client.makefile("rb") as requests:
                dying.close()
                client.sendall(kafka.sized(kafka.exchange(sound, kafka.sized(kafka.receive(requests)))))

        bootstrap = f"--bootstrap=127.0.0.1:{dying.getsockname()[1]},{sound}"
        threading.Thread(target=greet, daemon=True).start()
        assert name in weir("topic", "describe", name, bootstrap)


def test_a_follower_waits_out_the_bucket(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    Commands(cluster)("produce scans", input="sealed")
    cluster.wait_sealed()
    cluster.stop()
    cluster.start()
    cluster.bucket.kill()
    command = [WEIR, "consume", "scans", f"--bootstrap={cluster.bootstrap}", "--timeout=5s", "--follow", "--count=1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                follower.wait(15)
            cluster.bucket.restart()
            assert follower.communicate(timeout=120)[0] == "sealed\n"
        finally:
            follower.kill()


def test_the_status_names_two_brokers_that_advertise_one_address(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    first, _, last = cluster.brokers
    last.kill()
    last.command.append(f"--set=kafka.advertise={first.kafka}")
    last.restart()
    cluster.wait_for_trouble("brokers 0 and 2 both advertise")


def test_a_single_broker_without_its_bucket_is_not_told_to_start_others(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    (broker,) = cluster.brokers
    Commands(cluster)("produce scans", input="a scan")
    broker.kill(signal.SIGTERM)
    cluster.bucket.kill()
    broker.restart()
    cluster.wait_for_trouble("shard 0: it cannot prove")
    assert "start the other brokers" not in str(cluster.status()["troubles"])


def test_verify_with_saved_progress_checks_the_topic_that_now_has_the_name(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "200ms"})
    run = Commands(cluster)
    verify = [WEIR, "verify", f"--config={cluster.dir}/broker-0.toml", "--topic=scans", f"--progress-file={tmp_path}/progress"]
    for _ in range(2):
        run("topic create scans")
        run("produce scans", input="a scan")
        cluster.wait_sealed()
        for file in wait_until(cluster.bucket.files, "its object"):
            file.unlink()
        assert subprocess.run(verify, timeout=120).returncode == 1
        run("topic delete scans")
        run("topic purge scans")


def test_an_alter_that_is_refused_changes_nothing(run):
    name = run.topic(1, "retention.ms=86400000")
    assert "partitions" in run.refused(f"topic alter {name} --set=retention.ms=1000 --partitions=20000")
    assert "86400000" in run(f"topic describe {name}")
    assert "retention.ms" in run.refused(f"topic alter {name} --set=retention.ms=soon --partitions=2")
    assert len(run.json(f"topic describe {name}")["partitions"]) == 1


def test_a_follower_reads_partitions_that_are_added_from_their_start(run):
    name = run.topic()
    run(f"produce {name}", input="old")
    command = [WEIR, "consume", name, run.bootstrap, "--follow", "--from=-1", "--count=3"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
        try:
            assert reader.stdout.readline() == "old\n"
            run(f"topic alter {name} --partitions 2")
            run(f"produce {name} --partition 1", input=lines(["first", "second"]))
            assert reader.communicate(timeout=60)[0] == "first\nsecond\n"
        finally:
            reader.kill()


def test_a_read_of_records_that_the_bucket_does_not_give_ends_and_says_so(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    Commands(cluster)("produce scans", input="sealed")
    cluster.wait_sealed()
    cluster.stop()
    cluster.start()
    cluster.bucket.set_faults(down=True)
    command = [WEIR, "consume", "scans", f"--bootstrap={cluster.bootstrap}", "--timeout=2s"]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ran.returncode == 1 and "weir status" in ran.stderr


def test_on_a_terminal_a_deletion_is_asked_about_first(run):
    name, (keyboard, terminal) = run.topic(), pty.openpty()
    with open(keyboard, "w", buffering=1) as keyboard, open(terminal) as terminal:
        keyboard.write("\n")
        assert "nothing was changed" in run.refused(f"topic delete {name}", stdin=terminal)
        keyboard.write("y\n")
        assert "was deleted" in run(f"topic delete {name}", stdin=terminal)


@pytest.mark.parametrize("codec", ["none", "gzip", "snappy", "lz4", "zstd"])
def test_a_stock_client_and_the_commands_agree_on_records_and_their_partitions(run, codec):
    ours, theirs = run.topic(7), run.topic(7)
    keys = ["k" * length + "é" * (length % 3) for length in range(1, 30)]
    flags = f"--compression {codec} --key-separator :: -H hop=1 -H hop=2"
    run(f"produce {ours} {flags}", input=lines(f"{key}::{key * 9}" for key in keys))
    producer = run.stock(Producer, partitioner="murmur2", compression_type=codec, linger_ms=100)
    for key in keys:
        producer.produce(theirs, key * 9, key, headers=[("hop", "1"), ("hop", "2")])
    assert producer.flush(60) == 0

    def contents(topic):
        fields = "partition", "offset", "key", "value", "headers"
        return sorted([record[field] for field in fields] for record in run.records(topic))

    assert contents(ours) == contents(theirs) and len(contents(ours)) == len(keys)
    consumer = run.stock(Consumer, group_id=ours, auto_offset_reset="earliest", check_crcs=True)
    consumer.subscribe([ours])
    read = {(it.key().decode(), it.value().decode()) for it in consumer.consume(len(keys), 60)}
    consumer.close()
    assert read == {(key, key * 9) for key in keys}


def test_json_copies_any_record_and_a_stretch_is_named_by_offset_or_time(run):
    first, second = run.topic(), run.topic()
    values = ["plain", {"base64": "/wAK"}, None, "\x1b[31m\n"]
    given = [{"timestamp": 1_700_000_000_000 + 1000 * at, "value": it} for at, it in enumerate(values)]
    run(f"topic alter {first} --set retention.ms=-1")
    run(f"topic alter {second} --set retention.ms=-1")
    acknowledged = run(f"produce {first} --from-json --json", input=lines(map(json.dumps, given)))
    assert [json.loads(line)["offset"] for line in acknowledged.splitlines()] == [0, 1, 2, 3]
    run(f"produce {second} --from-json", input=run(f"consume {first} --json"))
    assert [{field: it[field] for field in given[0]} for it in run.records(second)] == given

    for stretch, offsets in {
        "--from -1": [3],
        "--from 1 --count 2": [1, 2],
        "--until 2": [0, 1],
        "--from 2023-11-14T22:13:21Z --until 2023-11-14T22:13:23Z": [1, 2],
        "--from 1h": [],
    }.items():
        assert [it["offset"] for it in run.records(f"{second} {stretch}")] == offsets, stretch


def test_a_groups_lag_in_time_is_the_age_of_its_first_unread_record(run, shared_cluster):
    topic, group, hour = run.topic(3), f"billing-{uuid.uuid4().hex[:8]}", 3_600_000
    producer = Producer({"bootstrap.servers": shared_cluster.bootstrap, "enable.idempotence": True})
    for partition, hours in (0, 9), (0, 5), (0, 1), (1, 8), (1, 2), (2, 7):
        producer.produce(topic, "scan", partition=partition, timestamp=int(time.time() * 1000) - hours * hour)
    assert producer.flush(120) == 0
    run(f"group advance {group} --topic {topic} --to 1")
    assert [it["lag_ms"] // hour for it in run.json(f"group describe {group} --ages")["partitions"]] == [5, 2, 0]
    assert "oldest unread record was written 5h" in run(f"group describe {group} --ages")
    assert "lag_ms" not in run.json(f"group describe {group}")["partitions"][0]


def test_a_group_shows_its_lag_and_only_ever_advances(run):
    topic, group = run.topic(2), f"billing-{uuid.uuid4().hex[:8]}"
    for partition in range(2):
        run(f"produce {topic} --partition {partition}", input=lines(range(10)))

    def lags():
        return [it["lag"] for it in run.json(f"group describe {group}")["partitions"]]

    assert "there is no group" in run.refused(f"group describe {group}")
    assert run(f"consume {topic} --partition 0 --group {group} --count 3") == lines(range(3))
    assert run(f"consume {topic} --partition 0 --group {group} --count 1") == "3\n"
    assert lags() == [6]
    run(f"group advance {group} --topic {topic} --to -2 --dry-run")
    assert lags() == [6]
    run(f"group advance {group} --topic {topic} --to -2")
    assert "never goes back" in run.refused(f"group advance {group} --to start")
    assert "ends at offset 10" in run.refused(f"group advance {group} --to 11")
    assert lags() == [2, 2] and "a lag of 4" in run(f"group describe {group}")

    run(f"group delete {group} --topic {topic}")
    assert run(f"consume {topic} --partition 0 --group {group} --count 1") == "0\n"
    run(f"group delete {group}")
    assert group not in run("group list")


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_a_group_shows_its_members_and_is_not_changed_under_them(run, protocol):
    topic, group = run.topic(2), f"billing-\x1b{uuid.uuid4().hex[:8]}"
    run(f"produce {topic} --partition 1", input=lines(range(5)))
    consumer = run.stock(
        Consumer, group_id=group, group_protocol=protocol, client_id="till", enable_auto_commit=False
    )
    consumer.subscribe([topic])
    wait_until(lambda: consumer.poll(0.1) or len(consumer.assignment()) == 2, "an assignment")

    described = run.json(f"group describe {group}")
    (member,) = described["members"]
    assert (described["protocol"], member["client"]) == (protocol, "till")
    assert [(it["lag"], it["member"]) for it in described["partitions"]] == [(0, member["id"]), (5, member["id"])]
    assert (group, protocol) in [(it["name"], it["protocol"]) for it in run.json("group list")]
    assert group.replace("\x1b", "\\u{1b}") in run("group list")
    for command in "group delete", f"group advance --topic {topic} --to end", f"consume {topic} --group":
        assert "has members" in run.refused(f"{command} {group}")

    consumer.commit(offsets=[TopicPartition(topic, 1, 1)], asynchronous=False)
    consumer.close()
    wait_until(lambda: not run.json(f"group describe {group}")["members"], "it to leave")
    run(f"group advance {group} --to -2")
    assert run(f"consume {topic} --group {group}") == "3\n4\n"
    run(f"group delete {group}")


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_a_stopped_group_is_rewound_and_reads_again_after_its_coordinator_dies(start_cluster, protocol):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    run = Commands(cluster)
    topic = run.topic(2)
    for partition in range(2):
        run(f"produce {topic} --partition {partition}", input=lines(range(10)))

    def offsets():
        return [it["committed"] for it in run.json("group describe billing")["partitions"]]

    assert "no offsets" in run.refused(f"group rewind billing --topic {topic} --to start")
    run(f"group advance billing --topic {topic} --to 8")
    assert "weir group advance" in run.refused("group rewind billing --to end")
    run("group rewind billing --to 3 --dry-run")
    assert offsets() == [8, 8]
    run("group rewind billing --to 3")
    leader = cluster.leader()
    leader.kill()
    leader.restart()
    cluster.wait_in_sync()
    assert offsets() == [3, 3]

    consumer = run.stock(Consumer, group_id="billing", group_protocol=protocol, enable_auto_commit=False)
    consumer.subscribe([topic])
    assert sorted(it.offset() for it in consumer.consume(14, 60)) == sorted([*range(3, 10)] * 2)
    assert "has members" in run.refused("group rewind billing --to start")
    consumer.close()
    assert offsets() == [3, 3]


def test_a_rewind_gives_no_offset_to_a_partition_that_had_none(run):
    topic = group = run.topic(2)
    for partition in range(2):
        run(f"produce {topic} --partition {partition}", input=lines(range(10)))
    run(f"group advance {group} --topic {topic} --partition 0 --to 8")
    assert "no offsets there" in run.refused(f"group rewind {group} --topic {topic} --partition 1 --to 3")
    run(f"group rewind {group} --topic {topic} --to 3")
    assert [it["committed"] for it in run.json(f"group describe {group}")["partitions"]] == [3]


def test_lines_are_written_once_and_followed_in_order_while_leaders_die(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, settings=SMALL_LOG)
    run = Commands(cluster)
    topic, sent = run.topic(), [f"{number:0100}" for number in range(60_000)]
    flags = [topic, run.bootstrap, "--timeout=2m"]
    with open(tmp_path / "read", "w") as read:
        reader = subprocess.Popen([WEIR, "consume", *flags, "--follow", f"--count={len(sent)}"], stdout=read)
    writer = subprocess.Popen([WEIR, "produce", *flags], stdin=subprocess.PIPE, text=True)
    try:
        for part in sent[:20_000], sent[20_000:40_000]:
            leader = cluster.leader()
            # The pipe is small, so the last of these are still on their way.
            writer.stdin.write(lines(part))
            leader.kill()
            leader.restart()
            cluster.wait_in_sync()
        writer.communicate(lines(sent[40_000:]), timeout=300)
        assert (writer.returncode, reader.wait(300)) == (0, 0)
    finally:
        writer.kill()
        reader.kill()
    assert (tmp_path / "read").read_text() == lines(sent)

    cluster.brokers[0].pause()
    cluster.wait_for_all(lambda status: status["shards"][0]["leader"] not in (None, 0), "a leader")
    assert run(f"consume {topic}") == lines(sent)


def test_a_shell_completes_commands_and_every_one_has_an_example():
    script = weir("completions", "bash") + 'COMP_WORDS=(weir group adv) COMP_CWORD=2; _weir weir adv group; echo "${COMPREPLY[@]}"'
    assert subprocess.check_output(["bash"], input=script, text=True) == "advance\n"
    for command in "topic", "group", "user", "acl":
        listed = weir(command, "--help").split("Commands:\n")[1].split("\n\n")[0].splitlines()
        for name in {line.split()[0] for line in listed} - {"help"}:
            assert f"\n  weir {command} {name}" in weir(command, name, "--help")


def test_produce_writes_small_records_to_a_topic_with_a_low_limit(start_cluster):
    """`weir produce` keeps its batches within the topic's limit."""
    at = f"--dir={start_cluster(brokers=1, settings=SMALL_LOG).dir}"
    weir("topic", "create", "scans", "--partitions=1", "--set=max.message.bytes=65536", at)
    lines = "".join(f"{number:0100}\n" for number in range(50_000))
    ran = subprocess.run([WEIR, "produce", "scans", at], input=lines, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, f"no record is over 100 bytes, and yet: {ran.stderr}"
    assert weir("consume", "scans", at).split() == lines.split()


def test_a_copy_of_a_record_is_compressed_if_only_that_makes_it_fit(start_cluster):
    at = f"--dir={start_cluster(brokers=1, settings=SMALL_LOG).dir}"
    weir("topic", "create", "scans", "--partitions=1", "--set=max.message.bytes=65536", at)
    values = ["first", "x" * 200_000, "next"]
    weir("produce", "scans", "--from-json", at, input="\n".join(json.dumps({"value": it}) for it in values))
    assert weir("consume", "scans", at).split() == values
    noise = json.dumps({"value": os.urandom(100_000).hex()})
    assert "max.message.bytes" in weir("produce", "scans", "--from-json", at, input=noise, succeeds=False)


@pytest.mark.parametrize("before_a_hole", [False, True])
def test_consume_prints_the_keys_of_a_table_that_were_updated_and_compacted_while_it_ran(start_cluster, before_a_hole):
    quick = {"log.capacity": "128MiB", "seal.interval": "300ms", "tuning.chore_interval": "500ms"}
    cluster = start_cluster(brokers=1, shards=1, settings=quick)
    at, keys = f"--dir={cluster.dir}", 4000
    weir("topic", "create", "parcels", "--partitions=1", "--set=cleanup.policy=compact", "--set=max.compaction.lag.ms=1000", at)
    produce, consume = ([verb, "parcels", "--key-separator=:", at] for verb in ["produce", "consume"])
    weir(*produce, input="".join(f"{key}:{'a' * 1000}\n" for key in range(keys - 1)))
    if before_a_hole:
        wait_until(lambda: cluster.verify()["records"] == keys - 1, "a seal")
        lose_every_disk_and_restore(cluster)
        weir("resume", at)
    weir(*produce, input=f"{keys - 1}:last")
    with subprocess.Popen([WEIR, *consume], stdout=subprocess.PIPE, text=True) as dump:
        # The full pipe holds it back, as a slow copy would.
        first = dump.stdout.readline()
        weir(*produce, input="".join(f"{key}:{'b' * 1000}\n" for key in range(keys // 2, keys - 1)))
        wait_until(lambda: len(weir(*consume).splitlines()) == keys, "a round of compaction", every=1)
        assert len({line.partition(":")[0] for line in [first, *dump.stdout]}) == keys
    assert dump.returncode == 0
    cut_off = subprocess.run([WEIR, *consume, f"--until={keys - 1}"], capture_output=True, text=True, check=True)
    assert len(cut_off.stdout.splitlines()) == keys // 2 and "some keys may have only later records" in cut_off.stderr


# --- `weir consume --follow --group` commits only what it has printed, also if its topic is created again.


def test_consume_skips_nothing_of_a_topic_that_took_the_place_of_its_own(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    at, address, printed = f"--dir={cluster.dir}", cluster.brokers[0].kafka, tmp_path / "printed"
    weir("topic", "create", "scans", "--partitions=1", at)
    weir("produce", "scans", at, input="".join(f"old-{number}\n" for number in range(100)))
    with printed.open("w") as out:
        reader = subprocess.Popen([WEIR, "consume", "scans", "--follow", "--group=billing", at], stdout=out)
    try:
        wait_until(lambda: wire.committed(address, "billing", "scans", 0) == 100, "the old topic to be read")
        # As when whatever it prints to is slow. Its last fetch is answered before the deletion.
        os.kill(reader.pid, signal.SIGSTOP)
        time.sleep(1)
        weir("topic", "delete", "scans", at)
        weir("topic", "create", "scans", "--partitions=1", at)
        weir("produce", "scans", at, input="".join(f"new-{number}\n" for number in range(150)))
        os.kill(reader.pid, signal.SIGCONT)

        def is_done():
            # It may also end, with an error.
            return reader.poll() is not None or wire.committed(address, "billing", "scans", 0) == 100 + 150

        wait_until(is_done, "the new topic to be read")
    finally:
        reader.kill()
        reader.wait()
    read = printed.read_text().split() + weir("consume", "scans", "--group=billing", at).split()
    skipped = [number for number in range(150) if f"new-{number}" not in read]
    assert not skipped, f"the group is past {len(skipped)} records that were never printed"


def test_consume_commits_nothing_in_a_topic_that_took_the_place_of_its_own(start_cluster):
    at = f"--dir={start_cluster(brokers=1, settings=SMALL_LOG).dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    weir("produce", "scans", at, input=f"{'old' * 1000}\n" * 100)
    command = [WEIR, "consume", "scans", "--count=100", "--group=billing", at]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as reader:
        # What it has fetched does not fit in the pipe, so its commit waits.
        reader.stdout.read(1)
        weir("topic", "delete", "scans", at)
        weir("topic", "create", "scans", "--partitions=1", at)
        new = [f"new-{number}" for number in range(150)]
        weir("produce", "scans", at, input="\n".join(new))
        _, complaint = reader.communicate(timeout=60)
    assert weir("consume", "scans", "--group=billing", at).split() == new
    assert b"deleted and created again" in complaint


# --- A command that is given a time honours its zone.


def hourly_scans(cluster):
    """One record for each of the last six hours. Returns where to connect, and the time of record 2."""
    at = f"--dir={cluster.dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    first = datetime.now(UTC).replace(microsecond=0) - timedelta(hours=6)
    times = [first + timedelta(hours=hour) for hour in range(6)]
    lines = [json.dumps({"value": str(n), "timestamp": int(it.timestamp() * 1000)}) for n, it in enumerate(times)]
    weir("produce", "scans", "--from-json", at, input="\n".join(lines))
    # As Python, Java and Go print a time two hours east of Greenwich: 2027-01-31T10:00:00.000+02:00.
    return at, times[2].astimezone(timezone(timedelta(hours=2))).isoformat(timespec="milliseconds")


def test_trim_deletes_nothing_from_the_given_time_on_whatever_its_zone(start_cluster):
    at, time_of_record_2 = hourly_scans(start_cluster(brokers=1, settings=SMALL_LOG))
    # It may refuse the time, as it does without the milliseconds.
    subprocess.run([WEIR, "topic", "trim", "scans", "--before", time_of_record_2, at], check=False)
    kept = weir("consume", "scans", at).split()
    assert {"2", "3", "4", "5"} <= set(kept), f"--before {time_of_record_2} deleted later records"


def test_advance_skips_nothing_from_the_given_time_on_whatever_its_zone(start_cluster):
    at, time_of_record_2 = hourly_scans(start_cluster(brokers=1, settings=SMALL_LOG))
    subprocess.run([WEIR, "group", "advance", "billing", "-t", "scans", "--to", time_of_record_2, at], check=False)
    read = weir("consume", "scans", "--group=billing", at).split()
    assert {"2", "3", "4", "5"} <= set(read), f"--to {time_of_record_2} skipped later records, for good"


# --- What Kafka's tools ask on an operator's behalf.


def test_a_healthy_topic_of_one_replica_is_not_under_its_minimum(run):
    address, name = run.cluster.brokers[0].kafka, f"scans-{uuid.uuid4().hex[:8]}"
    new = {"Name": name, "NumPartitions": 1, "ReplicationFactor": 1}
    asked = {"ResourceType": 2, "ResourceName": name, "ConfigurationKeys": ["min.insync.replicas"]}

    def described():
        wire.ask(address, "CreateTopics", 7, Topics=[new], timeoutMs=20_000)
        return wire.ask(address, "DescribeConfigs", 4, Resources=[asked])["Results"][0]["Configs"]

    assert [it["Value"] for it in wait_until(described, "the topic")] == ["1"]


def test_users_are_described_where_nobody_logs_in(run):
    describe = [ROOT / "scripts/kafka", "tool", "configs", "--bootstrap-server", run.cluster.bootstrap]
    describe += ["--describe", "--entity-type", "users"]
    assert subprocess.run(describe, timeout=300).returncode == 0


def test_a_group_that_consumed_from_the_end_goes_on_from_there_though_it_got_nothing(start_cluster):
    at, _ = hourly_scans(start_cluster(brokers=1, settings=SMALL_LOG))
    consume = ["consume", "scans", "--group=billing", "--from=end", at]
    assert weir(*consume) == ""
    weir("produce", "scans", at, input="later\n")
    assert weir(*consume) == "later\n"
