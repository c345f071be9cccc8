"""A broker that is slow, but never silent for long enough to lose an election."""

import contextlib
import os
import signal
import threading
import time

from cluster import wait_until
from traffic import Topic


@contextlib.contextmanager
def stuttering(broker):
    is_over = threading.Event()

    def keep_stopping():
        while not is_over.wait(0.03):
            os.kill(broker.pid, signal.SIGSTOP)
            time.sleep(0.15)
            os.kill(broker.pid, signal.SIGCONT)

    stopping = threading.Thread(target=keep_stopping)
    stopping.start()
    try:
        yield
    finally:
        is_over.set()
        stopping.join()


def leaders(broker):
    status = broker.status()
    return [log["leader"] for log in [status["catalog"], *status["shards"]]]


def test_a_broker_that_limps_is_named_leads_nothing_and_leads_again_once_it_is_well(start_cluster):
    cluster = start_cluster(shards=3)
    topic = Topic(cluster, partitions=12, record_size=200)
    cluster.wait_in_sync()
    victim = cluster.brokers[cluster.status()["catalog"]["leader"]]
    witness = cluster.brokers[(victim.id + 1) % 3]
    with topic.writing(per_second=500):
        wait_until(lambda: victim.id in leaders(witness)[1:], "the victim to lead a shard")
        with stuttering(victim):
            named = f"broker {victim.id} limps: it keeps pausing"
            wait_until(lambda: any(named in it for it in witness.status()["troubles"]), named)
            wait_until(lambda: not {victim.id, None} & {*leaders(witness)}, "others to lead")
            topic.wait_for_progress()
        wait_until(lambda: victim.id in leaders(witness), "the victim to lead again")
    topic.check()
