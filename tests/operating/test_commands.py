"""The commands, files and ports that scripts rely on."""

import contextlib
import fcntl
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
import types
from pathlib import Path

import pytest

from cluster import SMALL_LOG, WEIR, Cluster, Process, claim_ports, http, wait_until, weir
from kits.file_systems import LOGS_ALONE, Drives, family_of, run
from kits.founding_by_hand import Site, comes_true
from relay import Tap
from traffic import Topic

SMALL = {"log.capacity": "64MiB", "seal.interval": "1s"}
PROMISED = {"dev", "broker", "bucket", "status", "bench", "verify", "restore", "resume"}


def test_every_command_has_help_with_an_example():
    commands = set(re.findall(r"^  ([a-z-]+)  ", weir("--help"), re.MULTILINE)) - {"help"}
    assert commands >= PROMISED
    for command in commands:
        assert re.search(rf"Examples?:\n +weir {command}", weir(command, "--help")), command


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        ("broker --config=absent.toml", "give --config"),
        ("broker", "set data_dir"),
        ("broker --set=log.capcity=1GB", "did you mean log.capacity?"),
        ("broker --set=seal.interval=soon", "seal.interval"),
        ("broker --set=data_dir=log --set=log.mark_dir=.", "bucket.name"),
        ("dev --set=cold.memroy=1GB", "did you mean cold.memory?"),
        ("broker --set=kafka.listen=SASL_SSL://127.0.0.1:9", "begins with a protocol"),
        ("broker --set=listeners.vans.listen=:9", "write IP:PORT"),
        ("dev --set=log.capacity=1kB", "set log.capacity to"),
        ("dev --shards=0 --set=log.mark_dir=.", "shard"),
        ("dev --restore --set=log.mark_dir=.", "holds no archive"),
        ("bucket --dir=bucket --listen=192.0.2.1:9", "--listen"),
        ("status --admin=127.0.0.1:9", "give --admin"),
        ("resume --admin=127.0.0.1:9", "give --admin"),
        ("vouch --admin=127.0.0.1:9", "give --admin"),
        ("revive --shard=0 --admin=127.0.0.1:9", "give --admin"),
        ("topic list --bootstrap=127.0.0.1:9", "check --bootstrap"),
        ("topic list --dir=absent", "check --dir"),
        ("consume scans --from=yesterday", "2027-01-31"),
        ("status --wait --timeout=1s --admin=127.0.0.1:9", "give --admin"),
        ("verify", "give --config or --dir"),
        ("restore", "set data_dir"),
        ("found", "set data_dir"),
        ("bench peak", "--bootstrap"),
        ("bench nonsense --bootstrap=127.0.0.1:9", "peak"),
    ],
)
def test_a_command_that_fails_says_what_to_do(tmp_path, arguments, advice):
    claim, port = claim_ports()
    with claim:
        ports = [f"--port={port}"] if arguments.startswith("dev") else []
        assert advice in weir(*arguments.split(), *ports, succeeds=False, cwd=tmp_path)


def test_a_command_whose_reader_has_gone_ends_quietly_with_its_own_status(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    admin, folder = f"--admin={cluster.brokers[0].admin}", f"--dir={cluster.dir}"
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as gone:
        for command in ["settings"], ["status", admin], ["status", "--json", admin], ["verify", folder]:
            ran = subprocess.run([WEIR, *command], stdout=gone, stderr=subprocess.PIPE, timeout=60)
            assert (ran.returncode, ran.stderr) == (0, b""), command
        assert subprocess.run([WEIR, "broker"], stdout=gone, stderr=gone, timeout=60).returncode == 1


def test_set_overrides_a_variable_which_overrides_the_file(tmp_path):
    def complaint(text, *flags, **variables):
        (tmp_path / "broker.toml").write_text(f'data_dir = "log"\n{text}')
        options = {"succeeds": False, "cwd": tmp_path, "env": variables}
        return weir("broker", "--config=broker.toml", *flags, **options)

    # Settings are checked in order, so the complaint shows whether the first was overridden.
    both_wrong = 'log.capacity = "1kB"\ncold.memory = "1kB"'
    assert "set log.capacity" in complaint(both_wrong)
    assert "set cold.memory" in complaint(both_wrong, WEIR_LOG_CAPACITY="1GB")
    assert "set log.capacity" in complaint(
        both_wrong, "--set=log.capacity=1kB", WEIR_LOG_CAPACITY="1GB"
    )
    assert "WEIR_SEAL_INTERVAL" in complaint(both_wrong, WEIR_SEAL_INTERVAL="soon")
    assert "did you mean WEIR_LOG_CAPACITY?" in complaint(both_wrong, WEIR_LOG_CAPCITY="1GB")
    assert "ignored" not in complaint(both_wrong, WEIR_LOG="info", WEIR_BOOTSTRAP="b:1", WEIR_ID="1")
    assert "listeners.my_vans.listen" in complaint(both_wrong, WEIR_LISTENERS_MY_VANS_LISTEN="nowhere")
    assert "mean WEIR_LISTENERS_VANS_TLS?" in complaint(both_wrong, WEIR_LISTENERS_VANS_TSL="false")
    assert "did you mean seal.size?" in complaint('[seal]\nsiez = "1MB"')


@pytest.mark.parametrize("brokers", [1, 3, 5])
def test_dev_describes_a_cluster_that_is_ready(start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, shards=4, settings=SMALL)
    ids, port = list(range(brokers)), cluster.port
    assert cluster.bootstrap == ",".join(f"127.0.0.1:{port + id}" for id in ids)
    assert len({process.pid for process in [cluster.bucket, *cluster.brokers]}) == brokers + 1
    for url in [cluster.bucket.url, *(broker.admin for broker in cluster.brokers)]:
        assert port < int(url.rsplit(":", 1)[1]) <= port + 100
    wait_until(lambda: "Ctrl-C" in cluster.logs(), "lines to paste")
    pasted = re.findall(r"^  (?:produce|consume) +(.*)", (cluster.dir / "dev.log").read_text(), re.MULTILINE)
    script = f'weir() {{ {WEIR} "$@"; }}; ' + " && ".join(pasted)
    assert subprocess.check_output(["bash", "-c", script], text=True).endswith("\nhello\n")

    for broker in cluster.brokers:
        status = broker.status()
        assert status["catalog"]["leader"] in status["catalog"]["in_sync"]
        assert [(seen["id"], seen["up"]) for seen in status["brokers"]] == [
            (id, True) for id in ids
        ]
        assert [shard["id"] for shard in status["shards"]] == [0, 1, 2, 3]
        for shard in status["shards"]:
            assert shard["leader"] in shard["replicas"] and shard["term"] > 0
            assert sorted(shard["replicas"]) == shard["in_sync"] and len(shard["in_sync"]) == min(
                brokers, 3
            )
        assert http(f"{broker.admin}/healthz") and http(f"{broker.admin}/readyz")

    topic = Topic(cluster, "labels", partitions=8)
    topic.write(2000)
    cluster.wait_sealed()
    topic.check()
    stats = cluster.bucket.stats()
    assert {"objects", "bytes", "puts", "gets", "put_bytes", "get_bytes", "overwrites"} <= set(
        stats
    )
    status = ["status", f"--admin={cluster.brokers[0].admin}"]
    assert "All is well" in wait_until(lambda: " limps: " not in (said := weir(*status)) and said, "no broker to be stalled")
    assert len(json.loads(weir("status", "--json", f"--dir={cluster.dir}"))["shards"]) == 4


def test_unsealed_bytes_counts_an_acknowledged_record_until_it_is_sealed(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL)
    topic = Topic(cluster)
    cluster.bucket.set_faults(down=True)
    topic.write(1000)
    cluster.wait_for_all(
        lambda status: 1_000_000 <= (status["shards"][0]["unsealed_bytes"] or 0) < 1_100_000,
        "the count",
    )
    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == 1000


@pytest.mark.parametrize("brokers", [1, 3])
@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT], ids=lambda how: how.name)
def test_dev_stops_all_its_children_and_reuses_its_data(start_cluster, how, brokers):
    cluster = start_cluster(brokers=brokers, settings=SMALL)
    topic = Topic(cluster)
    topic.write(1000)
    assert "--port" in weir("dev", *cluster.flags, succeeds=False)
    assert (cluster.dir / "cluster.json").exists()

    cluster.dev.send_signal(how)
    assert cluster.dev.wait() == 0
    assert not any(process.running() for process in [cluster.bucket, *cluster.brokers])
    cluster.start()
    topic.write(1000)
    topic.check()


def test_a_second_dev_in_the_same_folder_changes_nothing_there(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)

    def files():
        return [(cluster.dir / name).read_text() for name in ("cluster.json", "broker-0.toml")]

    before = files()
    claim, port = claim_ports()
    with claim:
        said = weir("dev", f"--dir={cluster.dir}", f"--port={port}", succeeds=False)
    assert files() == before
    assert "already runs" in said


def test_dev_neither_restarts_a_child_nor_exits_with_it(start_cluster):
    cluster = start_cluster(settings=SMALL)
    for process in [cluster.brokers[0], cluster.bucket]:
        process.kill()
    cluster.wait_for_all(lambda status: not status["brokers"][0]["up"], "the death to be noticed")
    cluster.wait_for_all(
        lambda status: all(0 not in shard["in_sync"] for shard in status["shards"]), "the same"
    )
    time.sleep(1)
    assert cluster.dev.poll() is None
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", cluster.port))


def test_a_command_needs_no_environment_and_never_founds_a_cluster(start_cluster):
    cluster = start_cluster(settings=SMALL)
    topic = Topic(cluster)
    topic.write(1000)
    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
        process.command = ["env", "--ignore-environment", "--chdir=/", *process.command]
    cluster.brokers[0].wipe()
    for process in [cluster.bucket, *cluster.brokers]:
        process.restart()
    cluster.wait_in_sync()
    topic.check()

    for broker in cluster.brokers:
        broker.kill()
        broker.wipe()
    for broker in cluster.brokers:
        broker.restart()
    time.sleep(2)
    for status in wait_until(cluster.statuses, "the brokers to start"):
        assert status["catalog"]["leader"] is None and not status["shards"]
    cluster.wait_for_trouble("has no log")


def test_a_broker_refuses_a_data_dir_that_is_not_its_own(start_cluster):
    cluster = start_cluster(settings=SMALL)
    first, second, _ = cluster.brokers
    second.kill()
    mistaken = [*second.command[1:], f"--set=data_dir={first.data_dir}"]
    assert "in use by another process" in weir(*mistaken, succeeds=False)
    first.kill()
    before = {file: file.read_bytes() for file in first.data_dir.iterdir()}
    assert "belongs to broker 0, but this is broker 1" in weir(*mistaken, succeeds=False)
    assert before == {file: file.read_bytes() for file in first.data_dir.iterdir()}


def test_brokers_of_a_cluster_that_was_never_founded_say_how_to_found_it(tmp_path):
    with Site(tmp_path) as site:
        for broker in site.brokers:
            broker.restart()
        wait_until(site.statuses, "the brokers to answer")
        wait_until(lambda: "`weir found`" in weir("status", site.admin()), "the advice")
        site.brokers[0].kill(signal.SIGTERM)
        site.run("found", "--brokers=3")
        assert "`weir found`" not in weir("status", site.start(site.brokers[:1]).admin())


def test_a_cluster_is_founded_by_hand_once(start_cluster, tmp_path):
    lender = start_cluster(brokers=1, settings=SMALL)
    claim, port = claim_ports()
    lent = tomllib.loads((lender.dir / "broker-0.toml").read_text())["bucket"]
    bucket = "\n".join(f'{key} = "{value}"' for key, value in lent.items())
    configs = [tmp_path / f"{id}.toml" for id in range(3)]
    for id, config in enumerate(configs):
        config.write_text(f"""
            id = {id}
            data_dir = "{tmp_path}/{id}"
            join = ["127.0.0.1:{port + 10}"]
            kafka.listen = "127.0.0.1:{port + id}"
            peer.listen = "127.0.0.1:{port + 10 + id}"
            admin.listen = "127.0.0.1:{port + 20 + id}"
            log = {{ capacity = "64MiB", mark_dir = "{tmp_path}" }}
            [bucket]
            {bucket}
            prefix = "by-hand"
        """)
    weir("found", f"--config={configs[0]}", "--brokers=3", "--shards=2")
    assert "already belongs" in weir("found", f"--config={configs[0]}")

    commands = [[WEIR, "broker", f"--config={config}"] for config in configs]
    brokers = [
        Process({"pid": None, "command": command}, lender.dir / "by-hand.log")
        for command in commands
    ]
    with claim, contextlib.ExitStack() as stack:
        for broker in reversed(brokers):
            broker.restart()
            stack.callback(broker.kill)
        topic = Topic(types.SimpleNamespace(bootstrap=f"127.0.0.1:{port + 2}", client_security=dict))
        topic.write(1000)
        topic.check()
        # Production creates no topic on first use.
        assert topic.admin().list_topics("unasked", timeout=30).topics["unasked"].error
        again = ["found", f"--config={configs[1]}", f"--set=data_dir={tmp_path}/again"]
        assert "the bucket is in use" in weir(*again, succeeds=False)
        assert "already belongs" in weir("found", f"--config={configs[0]}")


@pytest.mark.parametrize("brokers", [1, 3, 5])
def test_dev_starts_again_after_a_reboot_and_on_other_ports(start_cluster, brokers):
    cluster = start_cluster(brokers=brokers, settings=SMALL)
    topic = Topic(cluster, partitions=8)
    topic.write(1000)
    before = cluster.brokers
    cluster.stop()
    cluster.lose_marks(*before)

    with Cluster(cluster.dir, brokers=brokers) as moved:
        topic.cluster = moved.start()
        topic.write(1000)
        topic.check()


def test_dev_restores_from_a_folder_that_holds_only_its_bucket(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL)
    topic = Topic(cluster)
    topic.write(1000)
    cluster.wait_sealed()
    cluster.stop()
    shutil.copytree(cluster.dir / "bucket", tmp_path / "copy/bucket")

    with Cluster(tmp_path / "copy", brokers=1, settings=SMALL) as restored:
        topic.cluster = restored.start("--restore")
        topic.check()
        weir("resume", f"--admin={restored.brokers[0].admin}")
        topic.write(1000)
        topic.check(dense=False)


def test_status_check_fails_while_no_broker_reaches_the_bucket_though_no_seal_has_failed(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1h"})
    admin = f"--admin={cluster.brokers[0].admin}"
    weir("status", "--wait", "--check", admin)
    cluster.bucket.set_faults(down=True)
    wait_until(lambda: not cluster.status()["brokers"][0]["reaches_bucket"], "the outage to be known")
    said = weir("status", "--check", admin, succeeds=False)
    assert "bucket" in said and "All is well" not in said
    cluster.bucket.set_faults()
    weir("status", "--wait", "--check", admin)


def test_status_check_fails_while_anything_is_wrong(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    admin = f"--admin={cluster.brokers[0].admin}"
    weir("status", "--wait", "--check", admin)
    cluster.brokers[2].kill()
    cluster.wait_for_trouble("broker 2 is down")
    assert "broker 2 is down" in weir("status", "--check", admin, succeeds=False)
    plain = subprocess.run([WEIR, "status", admin], capture_output=True, text=True, check=True)
    assert "broker 2 is down" in plain.stdout and "--check" in plain.stderr
    # Off a terminal too, it says what it waits for.
    said = weir("status", "--wait", "--timeout=4s", admin, succeeds=False)
    assert "waiting: " in said and "not all is well after 4s" in said


@pytest.mark.parametrize("folder", ["as it left it"])
def test_weir_dev_starts_after_a_power_cut(tmp_path, folder):
    """A cluster that lost power starts again by itself (P9), also that of `weir dev`."""
    with Drives(tmp_path, "ext4", 1) as drives:
        with Cluster(drives.disks[0].path / "weir", shards=1, settings=LOGS_ALONE) as cluster:
            cluster.dir.mkdir()
            cluster.marks = tmp_path / "marks"
            cluster.flags += [f"--set=log.mark_dir={cluster.marks}"]
            cluster.start()
            topic = Topic(cluster, partitions=1)
            topic.write(100)
            if folder != "as it left it":
                run("sync", "--file-system", cluster.dir)
            processes = family_of(cluster.dev.pid)
            drives.cut(lambda: processes)
            cluster.dev.wait()
            cluster.dev, cluster.bucket, cluster.brokers = None, None, []
            drives.power_on(0)
            for mark in cluster.marks.iterdir():
                mark.unlink()
            print({file.name: file.stat().st_size for file in cluster.dir.glob("*.toml")})

            cluster.start()
            topic.check()


# --- `weir found` is safe to run again, also if the bucket stores late. A restore has all that was sealed.


def found_twice(site, first, second):
    """The first is killed while its claim is on the way. That arrives just before the second's."""
    sent, go_on, stored = threading.Event(), threading.Event(), threading.Event()
    is_claim = lambda line: line.startswith("PUT") and "archive/" in line

    def hold(_, line):
        if is_claim(line) and not sent.is_set():
            sent.set()
            go_on.wait(30)
        elif is_claim(line):
            go_on.set()
            stored.wait(30)

    def note(_, line):
        if is_claim(line):
            stored.set()

    with Tap(site.bucket.url, before=hold, after=note) as tap:
        found = site.begin("found", tap.flag, *first)
        assert sent.wait(30)
        found.kill()
        found.wait()
        print(site.run("found", tap.flag, *second))


@pytest.mark.parametrize("shards", [3])
def test_a_founding_that_is_run_again_can_be_restored(tmp_path, shards):
    with Site(tmp_path) as site:
        found_twice(site, ["--brokers=3", f"--shards={shards}"], ["--brokers=3", "--shards=6"])
        topic = Topic(site.start(), partitions=6)
        topic.write(600)
        is_sealed = lambda: all(shard["unsealed_bytes"] == 0 for shard in site.status()["shards"])
        assert comes_true(is_sealed, 30), weir("status", site.admin())
        site.wait_sealed()

        site.lose_every_disk()
        print(site.run("restore", "--accept-data-loss"))
        site.start()
        weir("resume", site.admin())
        assert sum(map(len, topic.read(20).values())) == 600


def test_the_loser_of_two_foundings_at_once_succeeds_with_if_unused(tmp_path):
    sent, go_on = threading.Event(), threading.Event()

    def hold(_, line):
        if line.startswith("PUT") and "archive/" in line:
            sent.set()
            go_on.wait(60)

    with Site(tmp_path, brokers=2) as site, Tap(site.bucket.url, before=hold) as tap:
        loser = site.begin("found", "--if-unused", tap.flag, on=1)
        assert sent.wait(60)
        assert "Founded" in site.run("found", "--if-unused")
        go_on.set()
        said = loser.communicate(timeout=60)[0]
        assert loser.returncode == 0 and "none was founded" in said, said


def test_a_stray_object_is_not_taken_for_a_cluster(tmp_path):
    with Site(tmp_path, brokers=1) as site:
        stray = site.bucket.dir / "weir/archive/2019.tar"
        stray.parent.mkdir(parents=True)
        stray.write_text("not Weir's")
        refused = site.begin("found", "--if-unused")
        said = refused.communicate(timeout=120)[0]
        assert refused.returncode == 1 and "archive/2019.tar" in said, said
        stray.unlink()
        assert "Founded" in site.run("found", "--if-unused")


def test_a_founding_that_was_killed_at_its_very_end_is_done(tmp_path):
    with Site(tmp_path, brokers=1) as site:
        cluster = site.found().status()["cluster"]
        wait_until(lambda: len(site.bucket.files("slots/*")) > 1, "more than the claim")
        site.brokers[0].kill()
        note = site.brokers[0].data_dir / "founding.json"
        note.write_text(json.dumps([{"claiming": cluster}, json.loads(note.read_text())[1]]))
        assert "already belongs" in site.run("found")


# --- A container's first process gets only the signals that it has a handler for.

CONTAINER = ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--pid", "--fork", "--kill-child"]


@contextlib.contextmanager
def first_process(command, **options):
    if subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("this user may not make a PID namespace")
    with subprocess.Popen([*CONTAINER, *command], **options) as container:
        try:
            yield container
        finally:
            container.kill()


def send(container, number):
    os.kill(int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()), number)


@contextlib.contextmanager
def opening_held_up(folder):
    """Leases the folder's files, so that whoever opens one waits. Gives a function that says whether anybody does."""
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in Path(folder).rglob("*") if path.is_file()]
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The default, SIGIO, would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files)


def test_a_broker_that_is_a_containers_first_process_ends_on_sigterm_while_it_opens_its_log(start_cluster):
    (broker,) = start_cluster(brokers=1, settings=SMALL_LOG).brokers
    broker.kill()
    with contextlib.ExitStack() as running:
        with opening_held_up(broker.data_dir) as is_opening:
            container = running.enter_context(first_process(broker.command))
            wait_until(is_opening, "the broker to open its log")
            send(container, signal.SIGTERM)
        assert container.wait(20) == 128 + signal.SIGTERM


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT], ids=lambda it: it.name)
def test_a_command_that_is_a_containers_first_process_ends_on_a_signal(start_cluster, number):
    bootstrap = f"--bootstrap={start_cluster(brokers=1, settings=SMALL_LOG).bootstrap}"
    weir("topic", "create", "scans", bootstrap)
    weir("produce", "scans", bootstrap, input="one")
    with first_process([WEIR, "consume", "scans", "--follow", bootstrap], stdout=subprocess.PIPE) as container:
        assert container.stdout.readline() == b"one\n"
        send(container, number)
        assert container.wait(20) == 128 + number
