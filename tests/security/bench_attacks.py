"""The others' latency, with and without a neighbour who runs every attack at once.

usage: scripts/test python tests/security/bench_attacks.py [--rounds N] [--only ATTACK]...

Three secured brokers carry a fiftieth of `peak`, all in one shard, whose leader is attacked. The goal
is an ack p99 of at most twice what it is alone. It needs about twelve idle cores.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
from pathlib import Path

from attacks import ATTACKS, HOARDING, Target, attacking
from secured import Secured, weir


def measure(attacks, seconds):
    with tempfile.TemporaryDirectory() as folder, Secured(Path(folder), shards=1) as cluster:
        target = Target(cluster.start())
        term = cluster.status()["shards"][0]["term"]
        flags = ["--scale=0.02", "--warmup=3s", f"--duration={seconds}s", "--json"]
        flags += ["--tls-ca", cluster.certificate, "--password-file", cluster.secrets / "admin-password"]
        with attacking(target, attacks) if attacks else contextlib.nullcontext():
            done = weir("bench", "peak", "--bootstrap", cluster.bootstrap, *flags)
        assert done.stdout, done.stderr
        report = json.loads(done.stdout)
        ack, lag = report["ack_ms"], report["generator"]["lag_ms"]
        print(
            f"{'attacked' if attacks else 'alone':9}ack p50 {ack['p50']:.1f} ms, p99 {ack['p99']:.1f} ms;",
            f"end to end p99 {(report['end_to_end_ms'] or {}).get('p99', 0):.1f} ms; generator's lag p99 {lag['p99']:.1f} ms;",
            f"{cluster.status()['shards'][0]['term'] - term} elections;",
            f"peak memory {target.broker.peak_memory() >> 20} MB;",
            "every record checked" if done.returncode == 0 else "THE BENCHMARK FAILED",
            flush=True,
        )
        return ack["p99"]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--only", action="append", choices=[attack.__name__ for attack in ATTACKS | HOARDING])
    options = parser.parse_args()
    every = (ATTACKS | HOARDING if options.only else ATTACKS).items()
    chosen = {it: count for it, count in every if not options.only or it.__name__ in options.only}
    rounds = [[measure(attacks, options.seconds) for attacks in ({}, chosen)] for _ in range(options.rounds)]
    alone, attacked = map(statistics.median, zip(*rounds))
    print(f"median ack p99: {alone:.1f} ms alone, {attacked:.1f} ms attacked: {attacked / alone:.1f} times")
