"""Plays one machine's part in a benchmark on separate machines. Start it on all of them, with the same arguments.

It ends the programs of the run before, and deletes their data. On a broker's or a store's machine it then returns,
and leaves its programs running. The first generator gathers what all machines saw, and prints the table.
The machines must have a network to themselves: the run's logs and measurements are served to anybody who asks.

example: machine.py --host 10.0.0.7 --run a1 --brokers 10.0.0.1,... --stores ... --generators ... \\
             --folder /tmp/weir --data /data/weir --secrets SECRETS --weir ./weir -- company --scale 0.3
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import table

HERE = Path(__file__).parent
FILES_PORT = 9300


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine's IP address")
    parser.add_argument("--run", required=True, help="a name that no earlier run had")
    for role in "brokers", "stores", "generators":
        parser.add_argument(f"--{role}", required=True, type=lambda it: it.split(","), metavar="IP,...")
    parser.add_argument("--folder", required=True, type=Path, help="for measurements, messages and the bucket")
    parser.add_argument("--data", required=True, type=Path, help="for a broker's log")
    parser.add_argument("--secrets", type=Path, help="from scripts/secrets, with every broker's address; turns TLS on")
    parser.add_argument("--weir", required=True, help="the brokers' binary")
    parser.add_argument("--tools", help="the binary of the generators and the bucket [the brokers']")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every broker")
    parser.add_argument("--latency-ms", default="50,200", help="the bucket's p50 and p99")
    parser.add_argument("--again", action="store_true", help="only start this machine's programs again, on their data")
    parser.add_argument("bench", nargs="*", help="the arguments for weir bench")
    args = parser.parse_args()
    args.tools = args.tools or args.weir
    return args


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.files = args, args.folder / "files" / args.run
        self.pids, self.bucket, self.marks = args.folder / "pids", args.folder / "bucket", Path(f"/dev/shm/weir-{args.host}")
        self.everyone = [*args.brokers, *args.stores, *args.generators]

    def start(self, name: str, *command: object) -> None:
        with (self.files / name).open("a") as output, self.pids.open("a") as pids:
            words = [str(it) for it in command]
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
            print(process.pid, started_at(process.pid), file=pids)

    def end_earlier_programs(self) -> None:
        for line in self.pids.read_text().splitlines() if self.pids.exists() else []:
            pid, started = map(int, line.split())
            while started_at(pid) == started:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                time.sleep(0.02)
        self.pids.unlink(missing_ok=True)

    def watch(self) -> None:
        args, watch = self.args, (sys.executable, HERE / "watch.py")
        is_broker = args.host in args.brokers
        peer = args.brokers[(self.everyone.index(args.host) + 1) % len(args.brokers)]
        self.start("files.log", sys.executable, "-m", "http.server", "-d", self.files.parent, FILES_PORT)
        self.start("echo.log", sys.executable, HERE / "limits.py", "serve")
        self.start("totals", *watch, "totals", *[f"http://{args.host}:9142"] * is_broker)
        self.start("round-trips", *watch, "round-trips", peer)
        self.start("stalls", *watch, "stalls")

    def fetch(self, host: str, name: str, patience: float = 60) -> bytes:
        give_up = time.monotonic() + patience
        while True:
            try:
                with urllib.request.urlopen(f"http://{host}:{FILES_PORT}/{self.args.run}/{name}", timeout=30) as it:
                    return bytes(it.read())
            except OSError as error:
                if time.monotonic() > give_up:
                    sys.exit(f"{host} has no {name}: {error}")
                time.sleep(0.2)

    def be_a_store(self) -> None:
        latency = "--latency-ms", self.args.latency_ms
        self.start("store.log", self.args.tools, "bucket", "--dir", self.bucket, "--listen", "0.0.0.0:9000", *latency)

    def be_a_broker(self) -> None:
        args, id = self.args, self.args.brokers.index(self.args.host)
        self.start("gateway.log", args.tools, "bucket-gateway", "--stores", ",".join(f"{it}:9000" for it in args.stores))
        settings = [f"id={id}", f"rack=rack-{id % 3}", f"data_dir={args.data}", f"log.mark_dir={self.marks}"]
        settings += [f"{name}.listen={args.host}:{port}" for name, port in [("kafka", 9092), ("peer", 9117), ("admin", 9142)]]
        settings += ["join=" + json.dumps([f"{it}:9117" for it in args.brokers[:3]])]
        settings += ["bucket.endpoint=http://127.0.0.1:9000", "bucket.name=weir"]
        os.environ.update(WEIR_BUCKET_ACCESS_KEY="weir", WEIR_BUCKET_SECRET_KEY="weir-local")
        files = {"auth.secret_file": "secret", "auth.admin_password_file": "admin-password"}
        files |= {"tls.certificate": "certificate.pem", "tls.key": "key.pem"}
        settings += [f"{key}={args.secrets / name}" for key, name in files.items()] if args.secrets else ["insecure=true"]
        flags = [f"--set={it}" for it in settings + args.set]
        if id == 0 and not args.again:
            time.sleep(1)  # For the stores and the gateway to listen.
            subprocess.run([args.weir, "found", *flags, "--brokers", str(len(args.brokers))], check=True, stdout=subprocess.DEVNULL)
        self.start("broker.log", args.weir, "broker", *flags)

    def be_a_generator(self) -> None:
        args, part = self.args, self.args.generators.index(self.args.host)
        wait = [args.weir, "status", "--wait", "--admin", f"http://{args.brokers[0]}:9142"]
        bench = [args.tools, "bench", *args.bench, "--run-id", args.run, "--part", f"{part}/{len(args.generators)}"]
        bench += ["--bootstrap", ",".join(f"{it}:9092" for it in args.brokers), "--json", "--save", self.files / "outcome"]
        if args.secrets:
            wait += ["--secret-file", args.secrets / "secret"]
            bench += ["--tls-ca", args.secrets / "certificate.pem", "--password-file", args.secrets / "admin-password"]
        give_up = time.monotonic() + 60
        while subprocess.run([*wait, "--timeout", "10s"], capture_output=True).returncode:
            if time.monotonic() > give_up:
                sys.exit("the cluster did not become ready")
            time.sleep(0.5)
        with (self.files / "report").open("w") as report, (self.files / "bench.log").open("w") as log:
            process = subprocess.Popen(bench, stdout=report, stderr=subprocess.PIPE, text=True)
            for line in process.stderr or []:
                print(f"{time.time():.1f} {line}", end="", file=log, flush=True)
            process.wait()
        (self.files / "done").touch()
        if not (self.files / "outcome").exists():
            sys.exit((self.files / "bench.log").read_text()[-500:])
        if part == 0:
            self.gather()

    def gather(self) -> None:
        args, gathered = self.args, self.args.folder / "gathered" / self.args.run
        for host in args.generators:
            self.fetch(host, "done", patience=180)
        roles = {"broker": args.brokers, "store": args.stores, "generator": args.generators}
        more = {"broker": ["broker.log"], "store": [], "generator": ["outcome", "report", "bench.log"]}
        for role, hosts in roles.items():
            for number, host in enumerate(hosts):
                (folder := gathered / f"{role}-{number}").mkdir(parents=True)
                for name in ["totals", "round-trips", "stalls", *more[role]]:
                    (folder / name).write_bytes(self.fetch(host, name))
        outcomes = list(gathered.glob("*/outcome"))
        with (gathered / "report").open("w") as report:
            subprocess.run([args.tools, "bench", "merge", *outcomes, "--json"], stdout=report)
        for outcome in outcomes:
            outcome.unlink()
        table.show(gathered)

    def play(self) -> None:
        args = self.args
        self.end_earlier_programs()
        # A machine that has lost its power has lost its marks.
        for folder in [self.marks] if args.again else [self.marks, self.files.parent, self.bucket, args.data]:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(parents=True)
        self.files.mkdir(exist_ok=True)
        self.watch()
        if not args.again:
            for host in self.everyone:
                self.fetch(host, "stalls")  # No program of the run before is left there.
        if args.host in args.stores:
            self.be_a_store()
        elif args.host in args.brokers:
            self.be_a_broker()
        else:
            self.be_a_generator()


def started_at(pid: int) -> int | None:
    """With its id, this names a process for good. `None` once it has ended."""
    try:
        state, *fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if state == "Z" and fields[16] == "1" else int(fields[18])


if __name__ == "__main__":
    Machine(parse()).play()
