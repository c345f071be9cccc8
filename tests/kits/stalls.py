"""What `--stalls` does: it stops brokers for a moment, as a busy machine does, which is enough for an election."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Iterator

from cluster import Broker, Cluster

# Each wait is twice as long on average, since leads come to rest only among brokers that have been well for a while.
FIRST_MEAN_WAIT = 2
SHORTEST, LONGEST = 0.5, 0.8


def stall(broker: Broker) -> None:
    if (pid := broker.pid) is None:
        return
    # The test may end the broker at any moment, and its number may then pass to another process.
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb", buffering=0) as process:
        print(f"{time.strftime('%T')}: stalling broker {broker.id}")
        signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)
        time.sleep(random.uniform(SHORTEST, LONGEST))
        if not broker.paused:
            signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)


@contextlib.contextmanager
def stalling() -> Iterator[None]:
    """Meanwhile, stalls one broker at a time of the clusters that this process runs."""
    is_over = threading.Event()

    def run() -> None:
        mean_wait = FIRST_MEAN_WAIT
        while not is_over.wait(random.uniform(0, 2 * mean_wait)):
            mean_wait *= 2
            brokers = [broker for cluster in list(Cluster.started) for broker in cluster.brokers if not broker.paused]
            if brokers:
                stall(random.choice(brokers))

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
