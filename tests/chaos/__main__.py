"""Hurts a cluster under load, records what its clients see, and checks that against the promises.

scripts/chaos --minutes 10 --seed 7 --brokers 5
scripts/chaos load --addresses a:9092,b:9092,c:9092 --minutes 10 HISTORY
scripts/chaos check HISTORY
"""

import argparse
import contextlib
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from chaos.faults import FAULTS
from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.probe import Target
from chaos.report import report
from chaos.run import Stuck, run
from cluster import claim_ports


def setting(text):
    key, value = text.split("=", 1)
    return key, int(value) if value.isdigit() else value


def parse():
    parser = argparse.ArgumentParser(
        "scripts/chaos", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)

    whole = commands.add_parser("run", help="start a cluster, hurt it and check it (the default)")
    whole.set_defaults(command=run_command)
    whole.add_argument("--minutes", type=float, default=5)
    whole.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    whole.add_argument("--brokers", type=int, default=3)
    whole.add_argument("--fault", action="append", choices=FAULTS, help="only this one; repeatable")
    whole.add_argument("--set", action="append", type=setting, default=[], metavar="KEY=VALUE")
    whole.add_argument("--secure", action="store_true", help="with SASL, and TLS everywhere")
    whole.add_argument("--java", action="store_true", help="with Kafka's Java clients too")
    whole.add_argument("--dir", type=Path, help="a new folder for the run, which is then kept")
    whole.add_argument("--port", type=int, help="the first of 101 free ports")

    alone = commands.add_parser("load", help="load a new cluster that something else hurts")
    alone.set_defaults(command=load_command)
    alone.add_argument("history", type=Path)
    alone.add_argument("--addresses", required=True, help="of every broker, in order of id from 0")
    alone.add_argument("--minutes", type=float, default=5, help="heal the cluster by then")
    alone.add_argument("--client", action="append", type=setting, default=[], metavar="KEY=VALUE")

    offline = commands.add_parser("check", help="check a history")
    offline.set_defaults(command=lambda options: report(options.history))
    offline.add_argument("history", type=Path)

    named = sys.argv[1:] and sys.argv[1] in [*commands.choices, "-h", "--help"]
    return parser.parse_args(sys.argv[1:] if named else ["run", *sys.argv[1:]])


def run_command(options):
    folder = (options.dir or Path(tempfile.mkdtemp(prefix="weir-chaos-"))).resolve()
    claim, port = (contextlib.nullcontext(), options.port) if options.port else claim_ports()
    print(f"seed {options.seed}, {options.brokers} brokers, in {folder}", flush=True)
    how = {"brokers": options.brokers, "settings": dict(options.set), "faults": options.fault}
    how |= {"secure": options.secure, "java": options.java}
    with claim, contextlib.suppress(Stuck):
        run(folder, port, options.minutes * 60, options.seed, **how)
    held = report(folder / "history")
    if held and not options.dir:
        shutil.rmtree(folder)
    return held


def load_command(options):
    target = Target(options.addresses.split(","), dict(options.client))
    recorder = Recorder(options.history, "load")
    with load(target, recorder):
        time.sleep(options.minutes * 60)
    sweep(target, recorder)
    return True


if __name__ == "__main__":
    # So that the brokers are stopped on the way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options = parse()
    sys.exit(0 if options.command(options) else 1)
