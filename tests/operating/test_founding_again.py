"""`weir found` is safe to run again, also if the bucket stores late. A restore has all that was sealed."""

import threading

import pytest

from cluster import weir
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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="a whole cluster"),
    reason="a founding takes an earlier one's claim for its own",
)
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
