"""Makes a shard forget its producers, which it does only to those that are past their retry window."""

import re

from cluster import Cluster, http, wait_until
from kits import record_requests as wire

# The crowd fills the table far enough for it to drop all that it may, and is within one user's share.
CROWD = 400
FORGETFUL = {"tuning.max_producers": 600, "producers.retry_window": "2s"}


def producer_rows(cluster: Cluster, shard: int = 0) -> int | None:
    metrics = http(f"{cluster.leader(shard).admin}/metrics")
    found = re.search(rf'^weir_shard_producer_rows{{shard="{shard}"}} (\d+)', metrics, re.M)
    return int(found[1]) if found else None


def forget_everybody(cluster: Cluster, topic: str, first_id: int = 10**9, but_for: int = 0) -> None:
    """A crowd of invented producers writes to the topic. Those who came before it are forgotten no later,
    `but_for` so many that go on writing."""
    record = wire.record(b"an invention")
    parts = [(topic, 0, wire.batch(record, sequence=(id, 0, 0))) for id in range(first_id, first_id + CROWD)]

    def is_taken() -> bool:
        connection = wire.Connection(cluster.leader().kafka)
        connection.send_produce(parts)
        # A refusal is held for longer than the retry window. The others, if sent again, would rightly be stored again.
        parts[:] = [part for part, answer in zip(parts, connection.receive_produce(), strict=True) if answer.error]
        connection.close()
        return not parts

    wait_until(is_taken, "the crowd to be taken")
    wait_until(lambda: producer_rows(cluster) in range(but_for + 1), "every producer to be forgotten")
