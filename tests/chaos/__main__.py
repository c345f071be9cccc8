"""Hurts a cluster under load, records what its clients see, and checks that against the promises.

scripts/chaos --minutes 10 --seed 7 --brokers 5
scripts/chaos scenarios [NAME]... --seconds 90 --jobs 3
scripts/chaos load --addresses a:9092,b:9092,c:9092 --minutes 10 HISTORY
scripts/chaos check HISTORY
"""

import argparse
import contextlib
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from chaos import campaign, machines, scenarios
from chaos.faults import FAULTS, OF_SCENARIOS
from chaos.history import Recorder
from chaos.load import load, sweep
from chaos.probe import Target
from chaos.report import report
from chaos.run import Options, run
from cluster import claim_ports


def setting(text):
    key, value = text.split("=", 1)
    return key, json.loads(value) if value.isdigit() or value in ("true", "false") else value


def parse():
    parser = argparse.ArgumentParser("scripts/chaos", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    whole = commands.add_parser("run", help="start a cluster, hurt it and check it (the default)")
    whole.set_defaults(command=run_command)
    whole.add_argument("--minutes", type=float, default=5)
    whole.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    whole.add_argument("--brokers", type=int, default=3)
    whole.add_argument("--fault", dest="faults", action="append", choices=sorted(FAULTS.keys() - OF_SCENARIOS), help="only this one; repeatable")
    whole.add_argument("--set", dest="settings", action="append", type=setting, default=[], metavar="KEY=VALUE")
    whole.add_argument("--secure", action="store_true", help="with SASL, and TLS everywhere")
    whole.add_argument("--java", action="store_true", help="with Kafka's Java clients too")
    whole.add_argument("--machines", action="store_true", help="a network and a file system for each broker; needs root")
    whole.add_argument("--rate", type=int, default=0, help="records a second of freight, from franz-go")
    whole.add_argument("--tour", action="store_true", help="each fault once, before the minutes begin")
    whole.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="begin with this, and upgrade under load")
    whole.add_argument("--era", type=int, default=0, help="end with a restore into this era, as from a copy")
    whole.add_argument("--harsh", action="store_true", help="far clocks, lasting faults, interrupted revivals, deleted users")
    whole.add_argument("--grow", action="store_true", help="begin with one broker; the others join under load")
    whole.add_argument("--crowded", action="store_true", help="with thousands of producers on one partition")
    whole.add_argument("--sarama", action="store_true", help="with sarama's idempotent producer too; not with --secure")
    whole.add_argument("--kafkajs", action="store_true", help="the same for KafkaJS")
    whole.add_argument("--transactions", action="store_true", help="with transactional producers, zombies and committed readers")
    whole.add_argument("--compaction", action="store_true", help="with a compacted topic, and readers that rebuild its table")
    whole.add_argument("--rows-expire", type=int, default=0, metavar="SECONDS", help="the topic of --compaction has this retention too")
    whole.add_argument("--zones", type=int, default=0, help="the brokers share so many racks, as gathering leads needs")
    whole.add_argument("--flood", action="store_true", help="with heavy writers that pipeline, one under a quota; not with --secure")
    whole.add_argument("--rewinds", action="store_true", help="with operators who rewind groups; not with --secure")
    whole.add_argument("--slow-bucket", action="store_true", help="the bucket always has a p99 of 2 s, and some errors")
    whole.add_argument("--dir", type=Path, help="a new folder for the run, which is then kept")
    whole.add_argument("--port", type=int, help="the first of 101 free ports")

    many = commands.add_parser("scenarios", help="play scenarios, several at a time; needs root")
    many.set_defaults(command=campaign.run)
    many.add_argument("names", nargs="*", metavar="NAME", help=f"of {', '.join(scenarios.SCENARIOS)} [all]")
    many.add_argument("--seconds", type=int, default=90, help="of faults, in each run")
    many.add_argument("--rounds", type=int, default=1)
    many.add_argument("--jobs", type=int, default=2, help="runs at once; each takes two cores, and up to 1.5 GB in TMPDIR")
    many.add_argument("--seed", type=int, default=random.randrange(10**6), help="that of the first run")

    one = commands.add_parser("scenario", help="play one scenario, and keep its history and logs in a new folder")
    one.set_defaults(command=lambda options: scenarios.play_and_check(options.name, options.seed, options.seconds, options.dir))
    one.add_argument("name", choices=scenarios.SCENARIOS)
    one.add_argument("dir", type=Path)
    one.add_argument("--seconds", type=int, default=90)
    one.add_argument("--seed", type=int, required=True)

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
    if options.secure and (options.sarama or options.kafkajs):
        sys.exit("scripts/chaos: the programs on sarama and KafkaJS cannot log in, so leave out --secure")
    if options.secure and (options.flood or options.rewinds):
        sys.exit("scripts/chaos: the clients of --flood and --rewinds cannot log in, so leave out --secure")
    if options.rows_expire and not options.compaction:
        sys.exit("scripts/chaos: --rows-expire needs --compaction")
    if options.machines:
        machines.enter()
    folder = (options.dir or Path(tempfile.mkdtemp(prefix="weir-chaos-"))).resolve()
    claim, port = (contextlib.nullcontext(), options.port) if options.port else claim_ports()
    print(f"seed {options.seed}, {options.brokers} brokers, in {folder}", flush=True)
    how = {key: value for key, value in vars(options).items() if key in Options.__annotations__}
    with claim:
        run(folder, port, Options(**how))
    held = report(folder / "history")
    if held and not options.dir:
        for disk in filter(Path.is_mount, folder.iterdir()):
            machines.run(f"umount {disk}")
        shutil.rmtree(folder)
    return held


def load_command(options):
    target = Target(options.addresses.split(","), dict(options.client))
    recorder = Recorder(options.history, "load")
    with load(target, recorder) as start_kip_848:
        start_kip_848()
        time.sleep(options.minutes * 60)
    sweep(target, recorder)
    return True


if __name__ == "__main__":
    # So that the brokers are stopped on the way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options = parse()
    sys.exit(0 if options.command(options) else 1)
