"""A real cluster for a test: `weir dev`, and the means to hurt it and to look inside.

It uses only what an operator has: cluster.json, signals and the admin ports.
"""

import base64
import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
import weakref
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WEIR = os.path.abspath(os.environ.get("WEIR_BIN", ROOT / "target/release/weir"))

# A log lays out its first segments ahead of need: over 700 MB a cluster at the default capacity.
SMALL_LOG = {"log.capacity": "512MiB"}
# The faults of the slowest bucket over which everything must work.
SLOWEST_BUCKET = {"latency_ms": {"p50": 2000, "p99": 2000}}

PORTS_PER_CLUSTER = 101
# Linux hands 32768 to 60999 to outgoing connections, one of which could take the port of a broker that
# is down. Browsers refuse 10080. 24000 to 27999 are left for clusters that are started by hand.
PORT_RANGES = [(10164, 24000), (28000, 32768), (61000, 65536)]
PORT_BLOCKS = [port for low, high in PORT_RANGES for port in range(low, high - PORTS_PER_CLUSTER, PORTS_PER_CLUSTER + 1)]


def wait_until(condition, what, seconds=120, every=0.1):
    """Returns the first true value of `condition()`. The limit is for hangs, so it is generous."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(every)
    return value


def basic_login(user, password):
    """The header with which a browser logs in to an admin port."""
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}


def http(url, method="GET", body=None, headers=None, timeout=10, tls=None):
    data = None if body is None else json.dumps(body).encode()
    headers = {"Content-Type": "application/json", **(headers or {})}
    request = urllib.request.Request(url, data, headers, method=method)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), *([urllib.request.HTTPSHandler(context=tls)] if tls else []))
    with direct.open(request, timeout=timeout) as answer:
        return answer.read().decode()


def weir(*arguments, succeeds=True, **options):
    """Runs a command, and returns its output, with its complaint if it is meant to fail."""
    command = [WEIR, *map(str, arguments)]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert ran.returncode in ([0] if succeeds else [1, 2]), f"{command}\n{ran.stdout}{ran.stderr}"
    return ran.stdout if succeeds else ran.stdout + ran.stderr


def take_away(*arguments: object) -> None:
    """Runs a command that deletes or changes something while the archive is stalled. It then gets a timeout, but is in force."""
    ran = subprocess.run([WEIR, *map(str, arguments)], capture_output=True, text=True)
    assert ran.returncode == 0 or "may be in force" in ran.stderr, ran.stderr


def claim_ports():
    """Returns a socket, and the first of a block of free ports that are ours while it is open."""
    for port in random.sample(PORT_BLOCKS, len(PORT_BLOCKS)):
        with contextlib.suppress(OSError):
            claim = socket.create_server(("127.0.0.1", port))
            for other in range(port + 1, port + 1 + PORTS_PER_CLUSTER):
                socket.create_server(("127.0.0.1", other)).close()
            return claim, port + 1
    raise RuntimeError(f"all {len(PORT_BLOCKS)} blocks of ports are in use")


class Process:
    """A broker or the bucket, as cluster.json describes it."""

    def __init__(self, description, log):
        self.pid = description["pid"]
        self.command = description["command"]
        self.log = log
        self.paused = False
        self.child = None

    def running(self):
        # Not by `ps`, which reads every thread of the machine: half a second of processor time in a full run.
        try:
            status = dict(line.split(":\t", 1) for line in Path(f"/proc/{self.pid}/status").read_text().splitlines() if ":\t" in line)
        except (FileNotFoundError, ProcessLookupError):
            return False
        # A dead process stays until its parent collects it. It holds its ports until its last thread has ended.
        has_ended = status["State"][0] in "ZX" and int(status["Threads"]) <= 1
        # Its number may have passed to a thread of another process.
        return int(status["Tgid"]) == self.pid and not has_ended

    def has_stopped(self):
        states = set()
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
        return states <= set("TtZX")

    def kill(self, how=signal.SIGKILL):
        os.kill(self.pid, how)
        wait_until(lambda: not self.running(), f"process {self.pid} to end")
        if self.child:
            self.child.wait()
        self.pid, self.child, self.paused = None, None, False

    def pause(self):
        pause_all([self])

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)
        self.paused = False

    def restart(self):
        assert not self.running(), "kill it first"
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid


def pause_all(processes):
    """Pauses them at the same moment, and returns once each has stopped."""
    processes = list(processes)
    for process in processes:
        os.kill(process.pid, signal.SIGSTOP)
        process.paused = True
    # One thread takes the signal and then stops the others, which on busy cores go on answering meanwhile.
    for process in processes:
        wait_until(process.has_stopped, f"process {process.pid} to stop", every=0.001)


class Broker(Process):
    def __init__(self, description, log):
        super().__init__(description, log)
        self.id = description["id"]
        self.kafka = description["kafka"]
        self.admin = description["admin"]
        self.data_dir = Path(description["data_dir"])
        self.login = {}

    def status(self):
        return json.loads(http(f"{self.admin}/v1/status", headers=self.login))

    def let_its_port_open(self):
        """That happens a moment after it has caught up, unless the test has moved the port."""
        host, port = self.kafka.rsplit(":", 1)
        for _ in range(100):
            with contextlib.suppress(ConnectionRefusedError):
                return socket.create_connection((host, int(port))).close()
            time.sleep(0.02)

    def wipe(self):
        shutil.rmtree(self.data_dir)

    def disk_bytes(self):
        total = 0
        # Unlike a listing, a walk does not mind that the disk has just been wiped.
        for folder, _, names in os.walk(self.data_dir):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    total += Path(folder, name).stat().st_size
        return total

    def open_files(self):
        return len(os.listdir(f"/proc/{self.pid}/fd"))

    def peak_memory(self):
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


class Bucket(Process):
    def __init__(self, description, log):
        super().__init__(description, log)
        self.url = description["url"]
        self.dir = Path(description["dir"])

    def set_faults(self, **faults):
        """Replaces the faults, so none at all clears them."""
        http(f"{self.url}/_weir/faults", "PUT", faults)

    def stats(self):
        return json.loads(http(f"{self.url}/_weir/stats"))

    def files(self, pattern="*.data-*"):
        """The files of the objects whose keys end so, oldest range first."""
        # Unlike a glob, a walk does not mind a folder that is deleted under it.
        files = [Path(folder, name) for folder, _, names in os.walk(self.dir) for name in names]
        return sorted((file for file in files if file.match(pattern)), key=lambda file: file.name)


class Cluster:
    """`weir dev` in `directory`. It keeps its ports from `stop` to the next `start`."""

    started = weakref.WeakSet()

    def __init__(self, directory, brokers=3, shards=None, settings=None, binary=WEIR):
        self.dir, self.binary = Path(directory), binary
        self.claim, self.port = claim_ports()
        self.flags = [f"--dir={self.dir}", f"--port={self.port}", f"--brokers={brokers}"]
        self.flags += [f"--shards={shards}"] if shards else []
        # Not in /dev/shm, where they would outlive the test.
        self.marks = self.dir / "marks"
        settings = {"log.mark_dir": self.marks, **(settings or {})}
        self.flags += [f"--set={key}={value}" for key, value in settings.items()]
        self.dev, self.bootstrap, self.bucket, self.brokers = None, None, None, []
        # What every process of the cluster is run under.
        self.wrapper = []

    def start(self, *more_flags):
        self.marks.mkdir(parents=True, exist_ok=True)
        described = self.dir / "cluster.json"
        described.unlink(missing_ok=True)
        with open(self.dir / "dev.log", "ab") as log:
            command = [*self.wrapper, self.binary, "dev", *self.flags, *more_flags]
            self.dev = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        wait_until(lambda: described.exists() or self.dev.poll() is not None, "weir dev to start")
        assert self.dev.poll() is None, f"weir dev has exited\n{self.logs()}"

        cluster = json.loads(described.read_text())
        self.bootstrap = cluster["bootstrap"]
        self.bucket = Bucket(cluster["bucket"], self.dir / "restarted-bucket.log")
        self.brokers = [
            Broker(broker, self.dir / f"restarted-{broker['id']}.log")
            for broker in sorted(cluster["brokers"], key=lambda broker: broker["id"])
        ]
        for process in [self.bucket, *self.brokers]:
            process.command = [*self.wrapper, *process.command]
        Cluster.started.add(self)
        return self

    def stop(self):
        """Ends every process, and fails if one of them had died by itself."""
        processes = [process for process in [*self.brokers, self.bucket] if process and process.pid]
        crashed = [process.command for process in processes if not process.running()]
        for process in processes:
            if process.running():
                process.kill()
        if self.dev:
            self.dev.terminate()
            self.dev.wait()
        self.dev, self.bucket, self.brokers = None, None, []
        assert not crashed, f"died unasked: {crashed}\n{self.logs()}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.claim:
            self.stop()
        # A later broker would remove them, but only after an hour.
        for mark in self.marks.glob("weir-*.mark"):
            for witness in Path("/dev/shm").glob(f"weir-witness-*-{mark.stem}"):
                witness.unlink(missing_ok=True)

    def client_security(self):
        """What librdkafka needs in order to be let in."""
        return {}

    def logs(self, lines=40):
        """The end of every log, for the report of a failure."""
        paths = sorted([*self.dir.glob("*.log"), *self.dir.glob("*/*.log")])
        return "\n".join(
            f"{path.relative_to(self.dir)}: {line}"
            for path in paths
            for line in path.read_text(errors="replace").splitlines()[-lines:]
        )

    def statuses(self):
        """The cluster as each broker that ought to answer sees it; None if one does not."""
        with contextlib.suppress(OSError):
            return [broker.status() for broker in self.brokers if broker.pid and not broker.paused]

    def status(self):
        return wait_until(self.statuses, "the brokers to report their status")[0]

    def leader(self, shard=0):
        def known():
            # A broker that has just started may not have read its catalog yet.
            shards = self.status()["shards"]
            leader = shards[shard]["leader"] if shard < len(shards) else None
            return leader is not None and self.brokers[leader].pid and self.brokers[leader]

        return wait_until(known, f"shard {shard} to have a leader")

    def wait_for_trouble(self, pattern):
        """Waits until `weir status` tells the operator something that matches."""

        def is_told():
            said = subprocess.run([WEIR, "status", f"--dir={self.dir}"], capture_output=True)
            return re.search(f"^! .*{pattern}", said.stdout.decode(), re.MULTILINE)

        wait_until(is_told, f"weir status to say {pattern!r}")

    def verify(self):
        return json.loads(weir("verify", "--json", f"--dir={self.dir}"))

    def peer_port(self, broker):
        config = (self.dir / f"broker-{broker.id}.toml").read_text()
        return int(tomllib.loads(config)["peer"]["listen"].split(":")[1])

    def lose_marks(self, *brokers):
        """What a reboot does."""
        for broker in brokers:
            (mark,) = self.marks.glob(f"weir-{broker.id}-*")
            mark.unlink()

    def wait_for_all(self, condition, what):
        """Waits until `condition(status)` holds on every broker that is up."""
        wait_until(lambda: (seen := self.statuses()) and all(map(condition, seen)), what)

    def wait_in_sync(self):
        def in_sync(status):
            return status["caught_up"] and status["catalog"]["leader"] is not None and all(
                shard["leader"] is not None and set(shard["in_sync"]) == set(shard["replicas"])
                for shard in status["shards"]
            )

        self.wait_for_all(in_sync, "every broker to serve, every shard to have a leader and every replica to be in sync")
        for broker in self.brokers:
            if broker.child and not broker.paused:
                broker.let_its_port_open()

    def wait_sealed(self):
        """Waits until all that has been acknowledged is in the bucket."""

        def sealed(status):
            return all(shard["unsealed_bytes"] == 0 for shard in status["shards"])

        self.wait_for_all(sealed, "everything to be sealed")
