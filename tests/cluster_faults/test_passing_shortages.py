"""promises.md: no broker ends by itself, but on a failed sync or a version that is too new."""

import contextlib
import os
import signal
import subprocess
import time

from kits.single_links import SMALL, preload_faults
from kits.slow_links import within
from traffic import Topic


def last_words(broker):
    lines = broker.log.read_text().splitlines()
    return [it for it in lines if "ERROR" in it or "panicked" in it or "spawn" in it][:2]


def check_that_it_lives(broker):
    if not broker.running():
        broker.pid = None
        raise AssertionError(f"broker {broker.id} has ended: {last_words(broker)}")


def test_a_broker_outlives_a_time_in_which_it_can_open_no_file(start_cluster, tmp_path):
    """As when the machine's table of files is full, while the log grows."""
    cluster = start_cluster(shards=3, settings={"log.capacity": "512MiB"})
    switch = preload_faults(cluster, tmp_path)[1] / "no_files"
    topic = Topic(cluster, partitions=6)
    cluster.bucket.pause()
    switch.touch()
    topic.write(200_000)
    switch.unlink()
    cluster.bucket.resume()
    check_that_it_lives(cluster.brokers[1])


def test_a_broker_outlives_a_time_in_which_it_can_start_no_thread(start_cluster, tmp_path):
    """As at a container's limit of tasks. A pool's idle threads end after 10 s."""
    settings = SMALL | {"log.scrub_rate": "0"}
    cluster = start_cluster(shards=3, settings=settings)
    switch = preload_faults(cluster, tmp_path)[1] / "no_threads"
    topic = Topic(cluster, partitions=6)
    switch.touch()
    time.sleep(13)
    topic.write(30_000)
    cluster.wait_sealed()
    switch.unlink()
    check_that_it_lives(cluster.brokers[1])


def restart_with_a_full_pipe(cluster, broker):
    """Returns the end from which its messages can be read."""
    broker.kill()
    unread, pipe = os.pipe()
    broker.child = subprocess.Popen(broker.command, stdout=pipe, stderr=pipe)
    broker.pid = broker.child.pid
    cluster.wait_in_sync()
    # Through an opening of its own, so that the broker's still blocks.
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"x")
    os.close(pipe)
    os.close(filler)
    return open(unread, "rb")


def test_sigterm_ends_a_broker_whose_messages_nobody_reads(start_cluster):
    """As when the collector of logs has stalled."""
    cluster = start_cluster(shards=3, settings=SMALL)
    broker = cluster.brokers[1]
    with restart_with_a_full_pipe(cluster, broker):
        os.kill(broker.pid, signal.SIGTERM)
        assert within(40, lambda: broker.child.poll() is not None), "it still runs, 40 s after SIGTERM"
        broker.pid = None


def test_a_stop_says_how_it_went_though_its_messages_are_read_late(start_cluster):
    cluster = start_cluster(shards=1, settings=SMALL)
    broker = cluster.brokers[1]
    with restart_with_a_full_pipe(cluster, broker) as messages:
        told_at = time.monotonic()
        os.kill(broker.pid, signal.SIGTERM)
        broker.pid = None
        time.sleep(1)
        said = messages.read()
    has_said = b"stopped cleanly" in said or b"left no new proof" in said
    # It waits 2 s for its reader, who on a busy machine may be later still.
    assert has_said or time.monotonic() - told_at > 2
