"""Shows where the time of a run on separate machines went.

usage: table.py FOLDER      which machine.py has gathered
"""

import collections
import json
import re
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Buckets = dict[float, float]
HISTOGRAMS = {
    "in the broker": "ack_seconds",
    " socket and client thread": "ack_read_seconds",
    " shard's queue": "ack_intake_seconds",
    " commit": "ack_commit_seconds",
    "  one disk's write": "log_write_seconds",
    "cut to uploaded": "seal_upload_seconds",
    " a PUT": 'bucket_request_seconds{operation="put"',
    "a fetch of the tail": 'fetch_seconds{source="tail"',
    "a fetch of history": 'fetch_seconds{source="cold"',
    " a GET": 'bucket_request_seconds{operation="get"',
}


class Machine:
    """What one machine saw between two moments."""

    def __init__(self, folder: Path, began: float, ended: float) -> None:
        self.name, self.folder = folder.name, folder
        self.seen = {
            name: [it for it in lines(folder / name) if began <= it["at"] <= ended]
            for name in ("totals", "round-trips", "stalls")
        }
        totals = self.seen["totals"]
        totals = [it for it in totals if it["metrics"]] or totals
        # A broker that has started again counts from zero, so only its last life is shown.
        writes = [it["metrics"].get("log_write_seconds_count", 0) for it in totals]
        began_again = [place for place in range(1, len(writes) - 1) if writes[place] < writes[place - 1]]
        self.first, self.last = totals[max(began_again, default=0)], totals[-1]
        self.seconds = self.last["at"] - self.first["at"]

    def rate(self, kind: str, name: str) -> float:
        return float(self.last[kind].get(name, 0) - self.first[kind].get(name, 0)) / self.seconds

    def link(self, what: str) -> float:
        """Of the device that carries most, since a tunnel's bytes pass through two."""
        names = [it for it in self.last["machine"] if it.endswith(what) and not it.startswith("lo ")]
        return max((self.rate("machine", it) for it in names), default=0)

    def threads(self) -> dict[str, list[list[float]]]:
        """By kind: each thread's cores in the program, in the kernel, and waiting for a processor."""
        kinds = collections.defaultdict(list)
        for name, now in self.last["threads"].items():
            then = self.first["threads"].get(name, [0, 0, 0])
            program, thread, *_ = name.split("/")
            kind = f"{program}/{thread.rstrip('-0123456789')}" if program == "broker" else program
            kinds[kind].append([(a - b) / self.seconds for a, b in zip(now, then)])
        return kinds

    def cores(self, program: str) -> float:
        return sum(it[0] + it[1] for kind, each in self.threads().items() if kind.startswith(program) for it in each)

    def histogram(self, series: str) -> tuple[Buckets, float]:
        """Cumulative counts by their bound in milliseconds, and the sum of all milliseconds."""
        name, _, label = series.partition("{")
        prefix = f"{name}_bucket{{{label}"
        keys = [it for it in self.last["metrics"] if it.startswith(prefix)]
        buckets = {float(it.rpartition("le=")[2].strip('"}')) * 1e3: self.rate("metrics", it) for it in keys}
        return buckets, self.rate("metrics", f"{name}_sum" + f"{{{label}}}" * bool(label)) * 1e3

    def times(self, name: str) -> list[float]:
        return sorted(ms for it in self.seen[name] for ms in it["ms"])

    def gauge(self, prefix: str) -> list[float]:
        return [value for it in self.seen["totals"] for name, value in it["metrics"].items() if name.startswith(prefix)]


def lines(path: Path) -> Iterable[Any]:
    return (json.loads(it) for it in path.read_text().splitlines() if it.startswith("{") and it.endswith("}"))


def at(ascending: Sequence[float], share: float) -> float:
    return ascending[round((len(ascending) - 1) * share)] if ascending else float("nan")


def quantile(buckets: Buckets, share: float) -> float:
    """As Prometheus does it: on a straight line between two bounds."""
    wanted, low, below = share * max(buckets.values()), 0.0, 0.0
    for bound, count in sorted(buckets.items()):
        if count >= wanted:
            return low if bound == float("inf") else low + (bound - low) * (wanted - below) / (count - below)
        low, below = bound, count
    raise AssertionError("the last bucket counts everything")


def phase(name: str, p50: float, p99: float, by_machine: dict[str, float], mean: float | None = None) -> None:
    p99s, last = sorted(by_machine.values()), max(by_machine, key=by_machine.__getitem__)
    figures = "".join(f"{it:9.2f}" for it in (p50, p99, at(p99s, 0.5), at(p99s, 0.9), p99s[-1]))
    print(f"{name:28}{'' if mean is None else f'{mean:.2f}':>8}{figures}  {last}")


def show_phases(report: Any, machines: dict[str, list[Machine]]) -> None:
    print(f"{'ms':28}{'mean':>8}{'p50':>9}{'p99':>9}{'median':>9}{'90%':>9}{'last':>9}  machine, by p99")
    parts = {it.name: json.loads((it.folder / "report").read_text()) for it in machines["generator"]}
    for name in "ack_ms", "unsent_ms", "lag_ms", "round_trip_ms", "end_to_end_ms":
        whole, *each = (it.get(name) or it["generator"].get(name) for it in [report, *parts.values()])
        if whole:
            phase(name[:-3], whole["p50"], whole["p99"], {part: it["p99"] for part, it in zip(parts, each) if it})
    for title, series in HISTOGRAMS.items():
        seen = {it.name: it.histogram(series) for it in machines["broker"]}
        used = {name: buckets for name, (buckets, _) in seen.items() if any(buckets.values())}
        if used:
            whole = {bound: sum(it[bound] for it in used.values()) for bound in next(iter(used.values()))}
            mean = sum(total for _, total in seen.values()) / max(whole.values())
            p99s = {name: quantile(it, 0.99) for name, it in used.items()}
            phase(title, quantile(whole, 0.5), quantile(whole, 0.99), p99s, mean)
    for role in "broker", "generator":
        for name in "round-trips", "stalls":
            times = {it.name: it.times(name) for it in machines[role]}
            if all_times := sorted(ms for it in times.values() for ms in it):
                p99s = {machine: at(it, 0.99) for machine, it in times.items() if it}
                phase(f"{role}s' bare {name}", at(all_times, 0.5), at(all_times, 0.99), p99s, sum(all_times) / len(all_times))


def show_brokers(report: Any, brokers: list[Machine]) -> None:
    print("broker leads  MB/s: produced tail cold link-in link-out disk  kpackets-out resent  cores: weir busy stolen"
          "  p99: client's ack commit write ping stall")  # fmt: skip
    for it in brokers:
        id = it.name.rpartition("-")[2]
        leads = sum(name.startswith("shard_unsealed_bytes") for name in it.last["metrics"])
        served = ["produced_bytes_total", 'fetched_bytes_total{source="tail"}', 'fetched_bytes_total{source="cold"}']
        rates = [*(it.rate("metrics", name) for name in served), it.link("bytes in"), it.link("bytes out")]
        rates.append(it.rate("machine", "disk bytes"))
        seen = [it.histogram(name)[0] for name in ("ack_seconds", "ack_commit_seconds", "log_write_seconds")]
        p99s = [(report.get("round_trip_ms_by_broker", {}).get(id) or {"p99": 0})["p99"]]
        p99s += [quantile(buckets, 0.99) if any(buckets.values()) else 0 for buckets in seen]
        p99s += [at(it.times("round-trips"), 0.99), at(it.times("stalls"), 0.99)]
        print(
            f"{id:>4} {leads:4}    ", *(f"{rate / 1e6:6.0f}" for rate in rates),
            f"{it.link('packets out') / 1e3:9.0f} {it.rate('machine', 'retransmits'):8.0f}",
            f"{it.cores('broker'):9.2f} {busy(it):5.2f} {it.rate('machine', 'stolen'):5.2f}   ",
            *(f"{ms:6.1f}" for ms in p99s),
        )  # fmt: skip


def busy(machine: Machine) -> float:
    return sum(machine.rate("machine", it) for it in ("user", "nice", "system", "irq", "softirq"))


def show_threads(role: str, machines: list[Machine]) -> None:
    def mean_and_most(values: list[float]) -> str:
        return f"{sum(values) / len(values):.2f} (most {max(values):.2f})"

    use = {name: [it.rate("machine", name) for it in machines] for name in ("stolen", "idle", "disk busy")}
    use["busy"] = [busy(it) for it in machines]
    use |= {f"MB/s {way}": [it.link(f"bytes {way}") / 1e6 for it in machines] for way in ("in", "out")}
    print(f"each {role}:", ", ".join(f"{name} {mean_and_most(values)}" for name, values in use.items()))
    kinds: dict[str, list[list[float]]] = collections.defaultdict(list)
    for machine in machines:
        for kind, each in machine.threads().items():
            kinds[kind] += each
    for kind, each in sorted(kinds.items()):
        user, kernel, waiting = (sum(it) / len(machines) for it in zip(*each))
        if user + kernel >= 0.03:
            busiest = max(it[0] + it[1] for it in each)
            print(f"  {kind:24} {user:.2f} own + {kernel:.2f} kernel, {waiting:.2f} queued; busiest thread {busiest:.2f}")


def show_totals(report: Any, brokers: list[Machine]) -> None:
    cores = sum(it.cores("broker") for it in brokers)
    print(
        f"{report['run_id']}: {report['acked_mb_per_s']:.0f} of {report['offered_mb_per_s']:.0f} MB/s acked,",
        f"{report['read_mb_per_s']:.0f} read, replay {report['replay']}, on {cores:.1f} cores;",
        *(f"{report[f'{it}_per_s']:.0f} {it}/s," for it in ("produce_requests", "batches", "fetch_requests")),
        f"ack {report['ack_ms']}, longest gap {report['longest_gap_ms']:.0f} ms, shed {report['shed_records']}",
    )
    print("retries", report["retries"], "errors", report["errors"], "check", str(report["check"])[:400])
    ages = sorted(age for it in brokers for age in it.gauge("shard_unsealed_age_seconds"))
    rates = {
        f"{way} {what}": sum(it.rate("metrics", f'bucket_{what}_total{{operation="{way}"}}') for it in brokers)
        for way in ("put", "get")
        for what in ("requests", "bytes")
    }
    elections = sum(it.rate("metrics", "elections_total") * it.seconds for it in brokers)
    print(f"oldest unsealed record: p50 {at(ages, 0.5):.0f} s, most {at(ages, 1):.0f} s; {elections:.0f} elections;", end=" ")
    print("each second", ", ".join(f"{rate:.0f} {name}" for name, rate in rates.items()))
    for name in "ack", "end_to_end":
        seconds = (it[f"{name}_ms"] for it in report["seconds"])
        print(f"the worst part's {name} p99, by second:", *(f"{it['p99']:.0f}" if it else "-" for it in seconds))
    gaps = {second: round(it["longest_gap_ms"]) for second, it in enumerate(report["seconds"]) if it["longest_gap_ms"] > 400}
    print("gaps over 400 ms, by the second in which they ended:", gaps)


def show(folder: Path) -> None:
    report = json.loads((folder / "report").read_text())
    logs = [it.read_text() for it in folder.glob("generator-*/bench.log")]
    ended = min(float(re.findall(r"^(\S+) +\d+s run ", log, re.M)[-1]) for log in logs)
    began = ended - report["duration_s"]
    machines = {
        role: [Machine(folder / f"{role}-{n}", began, ended) for n in range(len(list(folder.glob(f"{role}-*"))))]
        for role in ("broker", "store", "generator")
    }
    show_totals(report, machines["broker"])
    show_phases(report, machines)
    show_brokers(report, machines["broker"])
    for role, each in machines.items():
        show_threads(role, each)


if __name__ == "__main__":
    show(Path(sys.argv[1])) if len(sys.argv) == 2 else sys.exit(__doc__)
