"""A bucket that is damaged, wrongly set up or not really S3 gives an alarm, never wrong data."""

import os
import socket
import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from traffic import Topic

QUICK = {"log.capacity": "128MiB", "seal.interval": "200ms"}


def restart_brokers(cluster, *flags):
    """This also empties their caches."""
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.command = [*broker.command[:4], *flags]
        broker.restart()
    cluster.wait_in_sync()


def flip_a_bit(file):
    with open(file, "r+b") as opened:
        at = file.stat().st_size // 2
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 1]), at)


@pytest.mark.parametrize("harm", [flip_a_bit, os.remove], ids=["damaged", "missing"])
def test_a_bad_object_is_named_and_stops_readers_until_it_is_put_back(start_cluster, harm):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster, partitions=1)
    for _ in range(3):
        topic.write(1000)
        cluster.wait_sealed()
    files = cluster.bucket.files()
    victim = files[len(files) // 2]
    whole = victim.read_bytes()
    cluster.bucket.kill()
    harm(victim)
    assert victim.name in weir("verify", f"--dir={cluster.dir}", succeeds=False)
    cluster.bucket.restart()
    restart_brokers(cluster)

    found = wait_until(lambda: topic.read(seconds=4)[0], "the records before the bad object")
    assert len(found) < 3000 and list(found.items()) == list(topic.acknowledged[0].items())[: len(found)]
    cluster.wait_for_trouble(victim.name)

    cluster.bucket.kill()
    victim.parent.mkdir(parents=True, exist_ok=True)
    victim.write_bytes(whole)
    cluster.bucket.restart()
    topic.check()
    assert cluster.verify()["records"] == 3000


def test_corrupt_and_failing_gets_never_become_wrong_data(start_cluster):
    cluster = start_cluster(settings=QUICK | {"seal.size": "256KiB"})
    topic = Topic(cluster, partitions=12)
    topic.write(10_000)
    cluster.wait_sealed()
    restart_brokers(cluster)
    cluster.bucket.set_faults(corrupt_get_rate=0.3, error_rate=0.1)
    topic.check()
    assert cluster.bucket.stats()["get_bytes"] > 10_000 * topic.record_size


OUTAGES = {
    "503": {"down": True},
    "500": {"error_rate": 1.0},
    "silence": {"latency_ms": {"p50": 50_000, "p99": 60_000}},
}


@pytest.mark.parametrize("outage", OUTAGES)
def test_brokers_start_and_serve_the_tail_while_the_bucket_fails(start_cluster, outage):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster)
    cluster.bucket.set_faults(**OUTAGES[outage])
    topic.write(500)
    restart_brokers(cluster)
    topic.write(500)
    topic.check()
    assert cluster.bucket.stats()["put_bytes"] < 500 * topic.record_size


MISTAKES = {
    "bucket.secret_key=wrong": "check the access key and secret key",
    "bucket.name=absent": "bucket absent does not exist; create it",
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_wrong_bucket_setting_is_explained_and_loses_nothing(start_cluster, tmp_path, mistake):
    cluster, advice = start_cluster(shards=1, settings=QUICK), MISTAKES[mistake]
    config = [f"--config={cluster.dir}/broker-0.toml", f"--set={mistake}"]
    elsewhere = [f"--set=data_dir={tmp_path}/new"]
    for command in [["verify"], ["found", *elsewhere], ["restore", *elsewhere]]:
        assert advice in weir(*command, *config, succeeds=False)

    topic = Topic(cluster)
    restart_brokers(cluster, f"--set={mistake}")
    cluster.wait_for_trouble(advice)
    wait_until(lambda: advice in cluster.logs(), "the advice to be logged")
    topic.write(1000)
    topic.check()

    restart_brokers(cluster)
    cluster.wait_sealed()
    assert cluster.verify()["records"] == 1000


def test_a_bucket_that_ignores_create_only_is_not_sealed_to(start_cluster, tmp_path, moto):
    cluster = start_cluster(shards=1, settings=QUICK | moto.settings)
    topic = Topic(cluster)
    moto.honours_create_only = False
    restart_brokers(cluster)
    topic.write(1000)
    cluster.wait_for_trouble("not safe to seal to")
    wait_until(lambda: (cluster.status()["shards"][0]["unsealed_ms"] or 0) > 3000, "the range to be overdue")
    topic.check()

    found = ["found", f"--config={cluster.dir}/broker-0.toml", f"--set=data_dir={tmp_path}/new"]
    assert "If-None-Match" in weir(*found, "--set=bucket.prefix=other", succeeds=False)


@pytest.mark.parametrize("seconds", [0, 2], ids=["quick bucket", "slow bucket"])
def test_a_bucket_that_begins_to_ignore_create_only_is_named_and_not_sealed_to(start_cluster, moto, seconds):
    """Ceph's gateway does that from the moment at which a bucket's versioning is turned on."""
    cluster = start_cluster(shards=1, settings=QUICK | moto.settings)
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_sealed()
    moto.honours_create_only, moto.seconds_per_request = False, seconds
    topic.write(100)
    cluster.wait_for_trouble("If-None-Match.*versioning")
    topic.write(100)
    wait_until(lambda: (cluster.status()["shards"][0]["unsealed_ms"] or 0) > 3000, "the range to be overdue")

    moto.honours_create_only, moto.seconds_per_request = True, 0
    cluster.wait_sealed()
    wait_until(lambda: "If-None-Match" not in " ".join(cluster.status()["troubles"]), "the trouble to end")
    topic.check()


def test_the_region_comes_from_the_environment_though_the_keys_are_in_the_settings():
    with socket.create_server(("127.0.0.1", 0)) as store:
        endpoint = f"http://127.0.0.1:{store.getsockname()[1]}"
        settings = [f"endpoint={endpoint}", "name=weir", "access_key=a", "secret_key=b"]
        command = [WEIR, "verify", *(f"--set=bucket.{setting}" for setting in settings)]
        environment = {"AWS_REGION": "eu-north-1", "AWS_SESSION_TOKEN": "not-for-these-keys"}
        with subprocess.Popen(command, env=environment) as verify:
            store.settimeout(120)
            request = store.accept()[0].recv(1 << 16).decode()
            verify.kill()
    assert "/eu-north-1/s3/" in request and "not-for-these-keys" not in request


def answer_oddly(cluster, answer, to):
    """Until the faults are set again. Gives a function that waits for so many of those answers."""
    before = cluster.bucket.stats()["odd_answers"]
    cluster.bucket.set_faults(odd_answer_rate=1, odd_answer=answer, odd_answers_to=to)
    return lambda count: wait_until(lambda: cluster.bucket.stats()["odd_answers"] >= before + count, f"answers to {to}")


@pytest.mark.parametrize("answer", ["redirect", "no_checksum", "wrong_checksum"])
def test_records_whose_put_stored_nothing_stay_unsealed_and_raise_a_trouble(start_cluster, answer):
    cluster = start_cluster(shards=1, settings=QUICK)
    topic = Topic(cluster)
    answer_oddly(cluster, answer, to="PUT /weir/objects/")
    topic.write(1000)
    cluster.wait_for_trouble("cannot seal")
    assert cluster.status()["shards"][0]["unsealed_bytes"] > 0

    cluster.bucket.set_faults()
    cluster.wait_sealed()
    assert cluster.verify()["records"] == 1000


@pytest.mark.parametrize("answer", ["error_body", "cut_listing"])
def test_a_failed_listing_with_status_200_is_not_taken_for_an_empty_bucket(start_cluster, answer):
    cluster = start_cluster(brokers=1, settings=QUICK)
    answer_oddly(cluster, answer, to="list-type=2")
    assert "the whole listing" in weir("verify", f"--dir={cluster.dir}", succeeds=False)


def test_brokers_outlive_a_deletions_answer_that_names_a_stray_key(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK | {"tuning.chore_interval": "200ms"})
    topic = Topic(cluster)
    wait_for_answers = answer_oddly(cluster, "stray_key", to="?delete")
    # Each seal leaves the checkpoint before it to be deleted.
    with topic.writing(per_second=100):
        wait_for_answers(3)
    deleted = cluster.bucket.stats()["deletes"]
    cluster.bucket.set_faults()
    wait_until(lambda: cluster.bucket.stats()["deletes"] > deleted, "the deletion to be repeated")
    cluster.wait_in_sync()
    topic.check()
