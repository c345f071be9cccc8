"""Without --accept-data-loss, a restore refuses a cluster that runs, also one that starts while the restore is at work."""

import threading

import pytest

import raw_kafka
from cluster import wait_until
from kits.founding_by_hand import Site, Tap
from traffic import Topic


def long_dead_cluster(site):
    """Returns its topic, all sealed. It stopped over 15 minutes ago, as far as the bucket shows."""
    topic = Topic(site.found())
    topic.write(400)
    site.wait_sealed()
    for broker in site.brokers:
        broker.kill()
    site.bucket.kill()
    for file in site.bucket.files("*"):
        if "heartbeats" in str(file):
            file.unlink()
    site.bucket.restart()
    wait_until(lambda: not site.begin("restore", "--dry-run").wait(), "the bucket")
    return topic


def assert_it_was_spared(site, topic, restore):
    said = restore.communicate(timeout=90)[0]
    print(said)
    if restore.returncode == 0:
        # A cluster finds the claim when it next archives, and a record gives it cause to.
        for broker in site.brokers:
            raw_kafka.probe(broker, topic)
        site.wait_for_all(lambda status: not status["writable"], "the cluster to notice")
    answers = [raw_kafka.probe(broker, topic) for broker in site.brokers]
    assert restore.returncode != 0 and 0 in answers, f"{answers}: {site.status()['troubles'][:1]}"
    assert "running" in said


@pytest.mark.parametrize("back", ["while it reads the archive"])
def test_a_restore_spares_a_cluster_that_comes_back_before_the_claim(tmp_path, back):
    """The restore sees the archive grow under it, which only a running cluster can cause."""
    reached, go_on = threading.Event(), threading.Event()

    def hold(_, line):
        is_called_off = any("POST" in it or "DELETE" in it for it in tap.seen)
        is_the_moment = "question" in line if back.startswith("control") else is_called_off and "probe" in line
        if is_the_moment:
            reached.set()
            go_on.wait(25)

    with Site(tmp_path / "a") as site, Site(tmp_path / "b", brokers=1, bucket=site.bucket) as other:
        topic = long_dead_cluster(site)
        with Tap(site.bucket.url, before=hold) as tap:
            restore = other.begin("restore", tap.flag)
            assert reached.wait(60)
            site.start()
            topic.write(400)
            site.wait_sealed()
            go_on.set()
            assert_it_was_spared(site, topic, restore)
