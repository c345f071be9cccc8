"""Measures what one machine's hardware can do: its link, a round trip, a synced write and its stalls.

usage: limits.py serve                  on every machine, first
       limits.py link HOST...           sends to all of those at once, in large writes
       limits.py round-trip HOST
       limits.py disk FOLDER
       limits.py stalls
"""

import mmap
import os
import socket
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

ECHO_PORT, SINK_PORT = 9301, 9302
SECONDS = 4


def serve() -> None:
    def talk(connection: socket.socket, echoes: bool) -> None:
        buffer = bytearray(1 << 20)
        with connection:
            while count := connection.recv_into(buffer):
                if echoes:
                    connection.sendall(buffer[:count])

    def accept(port: int) -> None:
        listener = socket.create_server(("", port))
        while True:
            threading.Thread(target=talk, args=(listener.accept()[0], port == ECHO_PORT), daemon=True).start()

    threading.Thread(target=accept, args=(SINK_PORT,), daemon=True).start()
    accept(ECHO_PORT)


def echo_from(host: str) -> Callable[[], object]:
    connection = socket.create_connection((host, ECHO_PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return lambda: connection.send(b"?") and connection.recv(1)


def timed(act: Callable[[], object], seconds: float, pause: float = 0) -> list[float]:
    """How many milliseconds each repetition took, in ascending order."""
    times, end = [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        act()
        times.append((time.monotonic() - began) * 1e3)
        time.sleep(pause)
    return sorted(times)


def stalls(seconds: float) -> list[float]:
    """How late a thread wakes from a sleep of 2 ms."""
    return [it - 2 for it in timed(lambda: time.sleep(0.002), seconds)]


def in_words(times: list[float]) -> str:
    return f"p50 {times[len(times) // 2]:.2f}, p99 {times[len(times) * 99 // 100]:.2f}, max {times[-1]:.2f} ms"


def busy_seconds() -> float:
    user, nice, system, _idle, _iowait, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / 100


def link(hosts: list[str]) -> None:
    megabytes: list[int] = []

    def send(host: str) -> None:
        with socket.create_connection((host, SINK_PORT)) as connection:
            megabyte = os.urandom(1_000_000)
            megabytes.append(len(timed(lambda: connection.sendall(megabyte), SECONDS)))

    senders, before = [threading.Thread(target=send, args=(host,)) for host in hosts], busy_seconds()
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    cores = (busy_seconds() - before) / SECONDS
    print(f"link to {len(hosts)}: {sum(megabytes) / SECONDS:.0f} MB/s on {cores:.2f} cores")


def disk(folder: str) -> None:
    """Direct, synced writes over blocks that the file already has, as the log makes them."""
    path, file_bytes = Path(folder) / "limits", 256 << 20
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
    path.unlink()
    block = mmap.mmap(-1, 4 << 20)
    block.write(os.urandom(len(block)))
    for offset in range(0, file_bytes, len(block)):
        os.pwrite(file, block, offset)
    for size in 4 << 10, 128 << 10, 4 << 20:
        data, offsets = memoryview(block)[:size], iter(range(0, 1 << 60, size))
        times = timed(lambda: os.pwrite(file, data, next(offsets) % file_bytes), 2)  # noqa: B023
        print(f"synced write of {size >> 10} KiB: {in_words(times)}; {len(times) * size / sum(times) / 1e3:.0f} MB/s")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve"]:
            serve()
        case ["link", *hosts]:
            link(hosts)
        case ["round-trip", host]:
            print("round trip:", in_words(timed(echo_from(host), SECONDS, 0.002)))
        case ["disk", folder]:
            disk(folder)
        case ["stalls"]:
            print("late from a sleep:", in_words(stalls(SECONDS)))
        case _:
            sys.exit(__doc__)
