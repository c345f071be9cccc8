"""Java's transactions, which speak KIP-890: beside librdkafka's under faults, and by themselves through disasters."""

import contextlib
import itertools
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from chaos.history import Recorder
from cluster import ROOT

PATIENCE_SECONDS = 120


@contextlib.contextmanager
def at_work(target: Any, recorder: Recorder, op: str, *topics: str) -> Iterator[Callable[[], None]]:
    """Records an `op` for each transaction. Yields a function that has the sleepers add to theirs."""
    jars = subprocess.check_output([ROOT / "scripts/kafka", "classpath"], text=True).strip()
    command = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars]
    command += [str(Path(__file__).with_name("Tellers.java")), target.settings["bootstrap.servers"], *topics]
    with open(recorder.folder / "java-tellers.log", "a") as log:
        java: Any = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, bufsize=1)
    by_first_key: dict[str, dict[str, Any]] = {}
    written = threading.Semaphore(0)

    def listen() -> None:
        for line in itertools.takewhile(lambda it: it.endswith("\n"), java.stdout):
            if line == "written\n":
                written.release()
                continue
            if not line.startswith("transaction,"):
                recorder.record("java_logged", said=line)
                continue
            _, at, outcome, name, *keys = line.strip().split(",")
            transaction = by_first_key.setdefault(keys[0], {"start": int(at) / 1000, "client": name})
            transaction |= {"outcome": outcome, "keys": keys, **({"decided": int(at) / 1000} if outcome == "unknown" else {})}

    def wake_the_sleepers() -> None:
        print(file=java.stdin)
        assert written.acquire(timeout=PATIENCE_SECONDS), f"Java's sleepers could not write: see {log.name}"

    listener = threading.Thread(target=listen)
    listener.start()
    with java.stdin:
        yield wake_the_sleepers
    listener.join()
    for transaction in by_first_key.values():
        recorder.record(op, **transaction)
    assert java.wait() == 0, f"Java failed: see {log.name}"
