"""A catalog of as many partitions as are allowed can be copied to a broker that lost its disk.

Each round seals a record in every partition, which adds about 5 MB while nothing is folded. The
suite runs a few. `WEIR_CATALOG_ROUNDS=130` makes it over 512 MiB, and takes minutes and 10 GB.
"""

import contextlib
import os
import struct
import threading
import time

import raw_kafka
from cluster import http, wait_until
from confluent_kafka.admin import NewTopic
from traffic import Topic

ROUNDS = int(os.environ.get("WEIR_CATALOG_ROUNDS", 4))
TOPICS, PARTITIONS = [f"wide-{number}" for number in range(20)], 9_999
SETTINGS = {
    "log.capacity": "8GB" if ROUNDS > 20 else "512MiB",
    "seal.interval": "500ms",
    "tuning.chore_interval": "1h",
    "balance.partitions": "false",
}


def write_to_every_partition(cluster):
    """Every broker is sent all of them, and takes those that it leads."""
    batch = raw_kafka.sized(raw_kafka.batch(raw_kafka.record(b"x")))
    batches = b"".join(struct.pack(">i", index) + batch for index in range(PARTITIONS))
    for broker in cluster.brokers:
        with raw_kafka.connect(broker.kafka) as link:
            answers = link.makefile("rb")
            for name in TOPICS:
                head = struct.pack(">hhii", -1, -1, 30_000, 1) + raw_kafka.string(name)
                link.sendall(raw_kafka.frame(0, 3, head + struct.pack(">i", PARTITIONS) + batches))
                raw_kafka.receive(answers)


def is_ready(broker):
    with contextlib.suppress(OSError):
        return http(f"{broker.admin}/readyz")


@contextlib.contextmanager
def timing_acknowledgements(cluster, topic):
    """For whoever runs it with -s. No test may depend on speed."""
    waits, stop, batch = [], threading.Event(), raw_kafka.batch(raw_kafka.record(b"x"))

    def run():
        while not stop.wait(0.01):
            for broker in cluster.brokers:
                began = time.monotonic()
                with contextlib.suppress(OSError):
                    if raw_kafka.produce(broker, topic, 0, batch) == 0:
                        waits.append(time.monotonic() - began)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    yield
    stop.set()
    thread.join()
    print(f"{len(waits)} acknowledgements, the slowest in {max(waits, default=0):.3f} s")


def test_a_broker_that_lost_its_disk_gets_a_catalog_of_200_000_partitions(start_cluster):
    cluster = start_cluster(shards=6, settings=SETTINGS)
    topic, _ = Topic(cluster), Topic(cluster, "probed", partitions=1)
    topic.write(100)
    admin = topic.admin()
    for name in TOPICS:
        admin.create_topics([NewTopic(name, PARTITIONS)], request_timeout=60)[name].result()
    del admin
    for _ in range(ROUNDS):
        write_to_every_partition(cluster)
        cluster.wait_sealed()

    catalog_leader = cluster.status()["catalog"]["leader"]
    lost = next(broker for broker in cluster.brokers if broker.id != catalog_leader)
    lost.kill()
    lost.wipe()
    cluster.wait_for_all(lambda it: all(s["leader"] not in (None, lost.id) for s in it["shards"]), "leaders")
    began = time.monotonic()
    with timing_acknowledgements(cluster, "probed"):
        lost.restart()
        wait_until(lambda: is_ready(lost), "the broker to be ready")
    print(f"it took {time.monotonic() - began:.1f} s, and {lost.disk_bytes() >> 20} MiB of disk")

    # What it was sent is on its disk, and is enough to go on from.
    cluster.brokers[catalog_leader].kill()
    lost.kill()
    lost.restart()
    wait_until(lambda: is_ready(lost), "the broker to be ready again")
    topic.write(100)
    cluster.wait_sealed()
    topic.check()
