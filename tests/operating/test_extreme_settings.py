"""A setting works or is refused by name. None is misread, and none aborts a broker."""

import re
import subprocess

import pytest

from cluster import WEIR, weir
from kits.slow_links import within
from traffic import Topic


@pytest.mark.parametrize("interval", ["584000000000y", "100y"])
def test_a_long_seal_interval_is_refused_or_works(start_cluster, interval):
    cluster = start_cluster(brokers=1, settings={"log.capacity": "64MiB"})
    (broker,) = cluster.brokers
    broker.kill()
    broker.command.append(f"--set=seal.interval={interval}")
    broker.restart()
    if within(5, lambda: not broker.running()):
        code, broker.pid = broker.child.wait(), None
        assert code == 1, f"it ended with {code}: " + re.search("panicked.*\n.*", broker.log.read_text())[0]


@pytest.mark.parametrize("never", ["999y", "1000000000y"])
def test_a_duration_that_is_meant_as_never_works(start_cluster, never):
    """Earlier builds ran with these, so to refuse them would stop an upgrade."""
    names = ["seal.interval", "repair.after", "balance.after", "groups.retention"]
    cluster = start_cluster(shards=2, settings={"log.capacity": "32MiB"} | dict.fromkeys(names, never))
    topic = Topic(cluster)
    # More than the logs hold, so ranges are sealed for their size.
    topic.write(40_000)
    topic.commit("billing", 7)
    cluster.brokers[0].kill()
    topic.write(100)
    assert topic.committed("billing") == 7


@pytest.mark.parametrize(
    "name, value",
    [
        ("cold.bandwidth", "0"),
        ("kafka.advertise", "h" * 40_000 + ":9092"),
        ("kafka.advertise", "0.0.0.0:9092"),
        ("kafka.advertise", "PLAINTEXT://localhost:9092"),
        ("peer.advertise", "localhost:1,localhost:2"),
        ("admin.advertise", ":9142"),
        ("kafka.listen", "127.0.0.1:0"),
        ("auth.super_users", "User:ops;User:ci"),
        ("log.mark_dir", "~/marks"),
        ("rack", ""),
        ("rack", "r" * 40_000),
        ("repair.after", "584000000000y"),
        ("tuning.fetch_pace", "584000000000y"),
    ],
    ids=lambda it: it[:20],
)
def test_a_setting_that_cannot_work_is_refused_by_name(tmp_path, name, value):
    # No broker gets as far as its log, since that is given a file for its folder.
    (tmp_path / "file").touch()
    said = weir("broker", f"--set=data_dir={tmp_path / 'file'}", f"--set={name}={value}", succeeds=False)
    assert f"set {name} to" in said


@pytest.mark.parametrize(
    "name, value, cause",
    [
        ("seal.interval", "1M", "minutes or months"),
        ("groups.retention", "60", "unit"),
        ("join", "localhost", "no port"),
        ("join", '["localhost:1,localhost:2"]', "is a list"),
        ("admin_hosts", "http://localhost", "neither a host's name"),
    ],
)
def test_a_setting_that_could_be_misread_is_refused_with_the_cause(name, value, cause):
    said = weir("broker", f"--set={name}={value}", succeeds=False)
    assert name in said and cause in said


def test_more_shards_than_the_brokers_can_carry_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(shards=3)
    done = subprocess.run([WEIR, "add-shards", "--total=1024", "--no-wait", f"--dir={cluster.dir}"], capture_output=True, text=True)
    assert done.returncode == 1 and "at most 512 shards" in done.stderr, done
    assert len(cluster.status()["shards"]) == 3

    settings = [f"data_dir={tmp_path / 'other'}", f"bucket.endpoint={cluster.bucket.url}", "bucket.prefix=other"]
    flags = cluster.brokers[0].command[2:] + [f"--set={it}" for it in settings]
    done = subprocess.run([WEIR, "found", "--shards=1024", *flags], capture_output=True, text=True)
    assert done.returncode == 1 and "at most 512 shards" in done.stderr, done
