"""Plays many scenarios, each as a process of its own, and sums up."""

import argparse
import itertools
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from chaos.scenarios import SCENARIOS

TESTS = Path(__file__).resolve().parent.parent


def play_apart(name: str, seed: int, seconds: int, folder: Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "chaos", "scenario", name, str(folder), f"--seed={seed}", f"--seconds={seconds}"]
    return subprocess.run(command, cwd=TESTS, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def run(options: argparse.Namespace) -> bool:
    if unknown := set(options.names) - SCENARIOS.keys():
        sys.exit(f"scripts/chaos: there is no scenario {', '.join(unknown)}; there are {', '.join(SCENARIOS)}")
    top = Path(tempfile.mkdtemp(prefix="weir-chaos-"))

    def play(name: str, seed: int) -> str:
        played = play_apart(name, seed, options.seconds, folder := top / f"{name}-{seed}")
        print(played.stdout, flush=True)
        if played.returncode == 0:
            shutil.rmtree(folder)
        else:
            folder.mkdir(exist_ok=True)
            (folder / "report.txt").write_text(played.stdout)
        return played.stdout

    with ThreadPoolExecutor(options.jobs) as pool:
        reports = list(pool.map(play, list(options.names or SCENARIOS) * options.rounds, itertools.count(options.seed)))
    faults, records = (sum(map(int, re.findall(rf"(\d+) {what}", "".join(reports)))) for what in ("faults:", "records acknowledged"))
    print(f"{len(reports)} runs, {faults} faults, {records} records acknowledged")
    if failed := sorted(folder.name for folder in top.iterdir()):
        print(f"BROKEN, and kept in {top}: {', '.join(failed)}")
    else:
        print("every claim held")
        top.rmdir()
    return not failed
