"""`weir found` is safe to run again, also if the bucket stores late. A restore has all that was sealed."""

import json
import threading

import pytest

from cluster import wait_until, weir
from kits.founding_by_hand import Site, Tap, comes_true
from traffic import Topic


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


def test_a_founding_that_was_killed_at_its_very_end_is_done(tmp_path):
    with Site(tmp_path, brokers=1) as site:
        cluster = site.found().status()["cluster"]
        wait_until(lambda: len(site.bucket.files("slots/*")) > 1, "more than the claim")
        site.brokers[0].kill()
        note = site.brokers[0].data_dir / "founding.json"
        note.write_text(json.dumps([{"claiming": cluster}, json.loads(note.read_text())[1]]))
        assert "already belongs" in site.run("found")
