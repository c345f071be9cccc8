"""P1: a broker of an earlier restore cannot join the cluster of a later one, or harm it.

Two restores of one archive, one of them from a copy of the bucket, get the same cluster id and generation.
"""

import contextlib
import itertools
import shutil
import time

import pytest

from cluster import weir
from kits.founding_by_hand import Site, comes_true
from traffic import Topic

EARLIER = ["from a copy of the bucket"]
REHEARSED = 10**6


@contextlib.contextmanager
def copy_of_the_bucket(site):
    site.bucket.kill()
    shutil.copytree(site.bucket.dir, site.dir / "copy")
    site.bucket.restart()
    copy = site.start_bucket(site.dir / "copy", site.port + 76)
    try:
        yield copy
    finally:
        copy.kill()


def cut_the_power(site):
    for broker in site.brokers:
        if broker.pid:
            broker.kill()
    for mark in site.marks.iterdir():
        mark.unlink()


def rehearse(site, bucket, has_a_power_cut):
    """A restore on all four machines. It is restarted, takes some records, and is switched off."""
    flag = f"--set=bucket.endpoint={bucket.url}"
    site.run("restore", "--accept-data-loss", "--brokers=4", flag)
    for broker in site.brokers:
        broker.command.append(flag)
    for _ in range(3):
        site.start()
        for broker in site.brokers:
            broker.kill()
        if has_a_power_cut:
            cut_the_power(site)
    site.start()
    weir("resume", site.admin())
    topic = Topic(site, exists=True)
    topic.serials, producer = itertools.count(REHEARSED), topic.producer()
    for _ in range(60):
        topic.send(producer, 8)
        topic.settle(producer)
    site.wait_sealed()
    time.sleep(1)
    for broker in site.brokers:
        broker.kill()
        broker.command.remove(flag)


def restore_twice(site, earlier, has_a_power_cut):
    """Returns the topic of a healthy cluster of three. The fourth machine is off, and still has its disk."""
    topic = Topic(site.found())
    topic.write(400)
    site.wait_sealed()
    site.lose_every_disk()
    with copy_of_the_bucket(site) as copy:
        rehearse(site, site.bucket if earlier.startswith("control") else copy, has_a_power_cut)

    for broker in site.brokers[:3]:
        broker.wipe()
        broker.command.append("--set=seal.interval=1m")
    print(site.run("restore", "--accept-data-loss", "--brokers=3"))
    site.start(site.brokers[:3])
    weir("resume", site.admin())
    topic.write(400)
    return topic


def serves(broker):
    status = broker.status()
    return status["caught_up"] and all(log["leader"] is not None for log in [status["catalog"], *status["shards"]])


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_machine_of_an_earlier_restore_is_switched_on_and_stops_nobody(tmp_path, earlier):
    with Site(tmp_path, brokers=4) as site:
        topic = restore_twice(site, earlier, has_a_power_cut=True)
        site.brokers[3].restart()
        time.sleep(5)
        site.brokers[3].kill()

        assert comes_true(lambda: serves(site.brokers[0]), 20), weir("status", site.admin())
        topic.write(400)
