"""Prints a line of JSON every two seconds, with what this machine and its programs have used so far.

usage: watch.py totals [ADMIN_URL]
       watch.py round-trips HOST        to a machine that runs `limits.py serve`
       watch.py stalls
"""

import collections
import json
import re
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import limits

EVERY = 2
TICKS = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"


def threads() -> dict[str, list[float]]:
    """By program, thread and its id: seconds in the program, in the kernel, and waiting for a processor."""
    seen = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            program, command, *_ = (process / "cmdline").read_text().split("\0") + ["", ""]
            program = command if "weir" in Path(program).name else Path(program).name
            for task in (process / "task").iterdir() if program else []:
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                user, kernel = (int(it) / 100 for it in rest.split()[11:13])
                waited = int((task / "schedstat").read_text().split()[1]) / 1e9
                seen[f"{program}/{name}/{task.name}"] = [user, kernel, waited]
        except OSError:
            pass  # It has ended.
    return seen


def machine() -> dict[str, float]:
    seen: dict[str, float] = collections.defaultdict(float)
    seen.update(zip(TICKS, (int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9])))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, counts = line.split(":")
        for what, place in ("bytes in", 0), ("packets in", 1), ("bytes out", 8), ("packets out", 9):
            seen[f"{name.strip()} {what}"] = int(counts.split()[place])
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    seen["retransmits"] = int(values[names.index("RetransSegs")])
    for disk in Path("/sys/block").glob("*/device"):
        stat = [int(it) for it in (disk.parent / "stat").read_text().split()]
        seen["disk bytes"] += stat[6] * 512
        seen["disk busy"] += stat[9] / 1e3
    return seen


def metrics(admin: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(f"{admin}/metrics", timeout=1) as response:
            samples = re.findall(r"^weir_(?!topic_|group_lag|user_|client_)(.*) (\S+)$", response.read().decode(), re.M)
    except OSError:
        return {}
    return {name: float(value) for name, value in samples}


def totals(admin: list[str]) -> dict[str, object]:
    time.sleep(EVERY - time.time() % EVERY)
    return {"at": time.time(), "machine": machine(), "threads": threads(), "metrics": metrics(admin[0]) if admin else {}}


def round_trips(host: str) -> dict[str, object]:
    try:
        return timings(limits.timed(limits.echo_from(host), EVERY, 0.01))
    except OSError:
        time.sleep(EVERY)
        return timings([])


def timings(times: list[float]) -> dict[str, object]:
    return {"at": time.time(), "ms": [round(it, 2) for it in times]}


def forever(look: Callable[[], dict[str, object]]) -> None:
    while True:
        print(json.dumps(look()), flush=True)


match sys.argv[1:]:
    case ["totals", *admin]:
        forever(lambda: totals(admin))
    case ["round-trips", host]:
        forever(lambda: round_trips(host))
    case ["stalls"]:
        forever(lambda: timings(limits.stalls(EVERY)))
    case _:
        sys.exit(__doc__)
