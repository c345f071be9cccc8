"""Stock clients as light users, alone and beside each heavy user of `weir bench neighbours`.

usage: scripts/test python tests/clients/beside.py backfill|flood|tiny|replays|fan-out...

Run `scripts/test clients` once before, to build the clients. Times include the pipes to and from each program.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator

from cluster import WEIR, Cluster, wait_until
from stock import NEW_PROTOCOL_CLIENTS, Client, Program
from topic import Topic, check_read_once

RECORDS_PER_S = 100


class LightUser:
    """A producer that sends each record at once, and a consumer of its topic."""

    def __init__(self, topic: Topic, client: Client) -> None:
        self.topic, self.client = topic.create(), client
        self.producer = topic.start(client, "produce", idempotent=True)
        self.consumer = topic.start(client, "consume")
        self.sent_at: dict[str, float] = {}

    def send_one(self) -> None:
        records = self.topic.new_records(1)
        self.sent_at[records[0]["key"]] = time.monotonic()
        self.producer.tell(records)

    def take_p99s(self) -> tuple[float, float]:
        """To the acknowledgement and to the consumer, in milliseconds, of all that was sent since the last call."""

        def p99(program: Program, *kinds: str) -> float:
            wait_until(lambda: len(program.events(*kinds)) >= len(self.topic.given), program.name)
            assert not program.events("failed")
            timed = [it for it in program.events(*kinds) if it["key"] in sent_at]
            return sorted(it["heard_at"] - sent_at[it["key"]] for it in timed)[len(timed) * 99 // 100] * 1000

        sent_at, self.sent_at = self.sent_at, {}
        return p99(self.producer, "acked", "failed"), p99(self.consumer, "record")

    def check(self) -> None:
        """Each record is stored once, in order and where it was acknowledged, and was read so."""
        self.topic.acks = self.producer.events("acked")
        check_read_once(self.topic.check_stored(self.client), self.consumer)


@contextlib.contextmanager
def light_users(cluster: Cluster) -> Iterator[list[LightUser]]:
    """They have all connected. Their records are checked at the end."""
    with contextlib.ExitStack() as stack:
        users = [LightUser(stack.enter_context(Topic(cluster.bootstrap)), it) for it in NEW_PROTOCOL_CLIENTS]
        send_until(users, lambda: True)
        yield users
        for user in users:
            user.check()


def send_until(users: list[LightUser], is_over: Callable[[], bool]) -> list[tuple[float, float]]:
    while True:
        for user in users:
            user.send_one()
            time.sleep(1 / RECORDS_PER_S / len(users))
        if is_over():
            return [user.take_p99s() for user in users]


def send_for(users: list[LightUser], seconds: float) -> list[tuple[float, float]]:
    end = time.monotonic() + seconds
    return send_until(users, lambda: time.monotonic() > end)


@contextlib.contextmanager
def heavy_user(cluster: Cluster, name: str, *flags: str) -> Iterator[None]:
    """Its warm-up is over. At the end, its run must finish and pass its own checks."""
    command = [WEIR, "bench", f"neighbours/{name}", f"--client-id={name}", f"--cluster={cluster.dir}", *flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        try:
            assert run.stderr and any(line.split()[1:2] == ["run"] for line in run.stderr), f"{name} did not start"
            yield
            _, progress = run.communicate()
            assert run.returncode == 0, progress
        finally:
            run.kill()


def compare(name: str, seconds: int = 6) -> None:
    settings = {"log.capacity": "1GB", "seal.interval": "2s"}
    with tempfile.TemporaryDirectory() as folder, Cluster(folder, shards=1, settings=settings) as cluster:
        cluster.start()
        if name == "flood":
            cluster.bucket.set_faults(put_mb_per_s=50)
        with light_users(cluster) as users:
            send_for(users, 1)
            alone = send_for(users, seconds / 2)
            with heavy_user(cluster, name, f"--duration={seconds + 2}s"):
                beside = send_for(users, seconds)
            for user, (ack, whole), (ack_alone, whole_alone) in zip(users, beside, alone, strict=True):
                print(
                    f"{name:<9} {user.client.name:<16} ack p99 {ack:.1f} ms ({ack_alone:.1f} alone),"
                    f" end to end {whole:.1f} ms ({whole_alone:.1f} alone)"
                )


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    for heavy in sys.argv[1:]:
        compare(heavy)
