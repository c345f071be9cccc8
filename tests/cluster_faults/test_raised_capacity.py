"""Raising `log.capacity`, as the runbook for a full log says, must not end the brokers (P8).

"The broker must push back on producers rather than truncate unsealed data or run out of disk."
"""

import contextlib
import signal
import time

import raw_kafka
from cluster import Cluster, wait_until
from kits.old_disks import forget_if_ended
from traffic import Topic

# A broker keeps half of these from its clients, as it keeps 2,048 of a larger limit.
OPEN_FILES = 1024


def test_a_log_whose_capacity_was_raised_fills_without_ending_a_broker(tmp_path):
    settings = {"log.capacity": "32MiB", "seal.interval": "1s"}
    with Cluster(tmp_path / "weir", shards=1, settings=settings) as cluster:
        cluster.wrapper = ["prlimit", f"--nofile={OPEN_FILES}:{OPEN_FILES}"]
        cluster.start()
        topic = Topic(cluster, record_size=50_000)
        topic.write(100)
        cluster.bucket.set_faults(down=True)
        for broker in cluster.brokers:
            broker.kill(signal.SIGTERM)
            broker.command = [*broker.command, "--set=log.capacity=448MiB"]
            broker.restart()
            wait_until(cluster.statuses, "the broker to start")
            cluster.wait_in_sync()

        with contextlib.ExitStack() as clients:
            # Within what the brokers allow their clients.
            for broker in cluster.brokers:
                for _ in range(OPEN_FILES // 2 - 64):
                    link = clients.enter_context(raw_kafka.connect(broker.kafka))
                    link.sendall(raw_kafka.frame(18, 0, b""))
                    link.recv(4096)
            producer = topic.producer()
            topic.send(producer, 5600)
            until = time.monotonic() + 45
            while producer.flush(0.5) and time.monotonic() < until:
                if not all(broker.running() for broker in cluster.brokers):
                    break
            producer.purge()
        ended = [broker for broker in cluster.brokers if not broker.running()]
        forget_if_ended(*ended)
        last_words = [broker.log.read_text().splitlines()[-1] for broker in ended]
        assert not ended, f"{len(ended)} of 3 brokers ended: {last_words}"
