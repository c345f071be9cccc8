"""The cluster under test: brokers and a bucket of our own, set up as an operator would.

It also watches what clients cannot see: a process that exits unasked, and a log that outgrows its
capacity.
"""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time
from functools import partial

from chaos.network import BUCKET, Network, owner
from chaos.plan import rack_of
from chaos.probe import Target
from cluster import ROOT, WEIR, basic_login, http, wait_until

LOG_CAPACITY = 64_000_000
# Small and quick, so that sealing, truncation and cold reads never rest.
SETTINGS = {
    "log.capacity": "64MB",
    "seal.interval": "1s",
    "cold.memory": "64MiB",
    "tuning.client_threads": 2,
    "bucket.name": "weir",
    "bucket.access_key": "weir",
    "bucket.secret_key": "weir-local",
}


def make_secrets(folder):
    """The settings of a secured cluster, and those of its clients."""
    flags = subprocess.check_output([ROOT / "scripts/secrets", folder], text=True).split()
    settings = dict(flag.removeprefix("--set=").split("=", 1) for flag in flags)
    login = {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": settings["tls.certificate"],
        "sasl.mechanism": "PLAIN",
        "sasl.username": "admin",
        "sasl.password": (folder / "admin-password").read_text().strip(),
    }
    return settings, login


class Process:
    def __init__(self, name, command, log, recorder):
        self.name, self.command, self.log, self.recorder = name, command, log, recorder
        self.child = None
        self.lock = threading.Lock()

    def start(self):
        with self.lock, open(self.log, "ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)

    def stop(self, how=signal.SIGKILL):
        self.revive_if_dead()
        with self.lock:
            child, self.child = self.child, None
        if child:
            child.send_signal(how)
            try:
                child.wait(60)
            except subprocess.TimeoutExpired:
                self.recorder.record("exit", process=self.name, why=f"ignored {how.name}")
                child.kill()
                child.wait()

    def revive_if_dead(self):
        """Reports an exit that nobody asked for, and lets the run go on."""
        with self.lock:
            if self.child and self.child.poll() is not None:
                why = self.log.read_text(errors="replace").splitlines()[-5:]
                self.recorder.record("exit", process=self.name, code=self.child.returncode, why=why)
                with open(self.log, "ab") as log:
                    self.child = subprocess.Popen(self.command, stdout=log, stderr=log)


class Broker(Process):
    def __init__(self, id, folder, ports, recorder):
        self.id = id
        self.config = folder / f"broker-{id}.toml"
        self.data_dir, self.mark_dir = folder / f"broker-{id}", folder / f"marks-{id}"
        self.login = {}
        self.old_copy = folder / f"broker-{id}-old"
        self.kafka, self.admin, self.peer, self.peer_relay, self.bucket_relay = ports
        command = [WEIR, "broker", "--config", self.config]
        super().__init__(f"broker {id}", command, folder / f"broker-{id}.log", recorder)

    def configure(self, brokers, settings):
        own = {
            "id": self.id,
            "rack": rack_of(self.id),
            "data_dir": str(self.data_dir),
            "log.mark_dir": str(self.mark_dir),
            "join": [f"127.0.0.1:{broker.peer_relay}" for broker in brokers],
            "kafka.listen": f"127.0.0.1:{self.kafka}",
            "admin.listen": f"127.0.0.1:{self.admin}",
            "peer.listen": f"127.0.0.1:{self.peer}",
            "peer.advertise": f"127.0.0.1:{self.peer_relay}",
            "bucket.endpoint": f"http://127.0.0.1:{self.bucket_relay}",
        }
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in {**own, **settings}.items()]
        self.config.write_text("".join(lines))
        self.mark_dir.mkdir()

    @contextlib.contextmanager
    def paused(self):
        start = self.recorder.now()
        self.child.send_signal(signal.SIGSTOP)
        yield
        self.child.send_signal(signal.SIGCONT)
        self.recorder.record("silence", start, broker=self.id)

    def lose_marks(self):
        """What a reboot does to memory that outlives a process."""
        for mark in self.mark_dir.iterdir():
            mark.unlink()

    def wipe(self):
        shutil.rmtree(self.data_dir, ignore_errors=True)

    def status(self):
        with contextlib.suppress(OSError):
            return json.loads(http(f"http://127.0.0.1:{self.admin}/v1/status", headers=self.login))

    def ready(self):
        with contextlib.suppress(OSError):
            http(f"http://127.0.0.1:{self.admin}/readyz")
            return True

    def disk_use(self):
        with contextlib.suppress(OSError):
            return sum(path.stat().st_size for path in self.data_dir.rglob("*"))


class Stage(contextlib.AbstractContextManager):
    def __init__(self, folder, port, count, recorder, settings, secure):
        self.recorder = recorder
        secured, login = make_secrets(folder / "secrets") if secure else ({}, {})
        self.secret = [f"--secret-file={secured['auth.secret_file']}"] if secure else []
        self.network = Network()
        self.brokers = [
            Broker(id, folder, range(port + id, port + 100, 20), recorder) for id in range(count)
        ]
        bucket_port = port + 100
        self.bucket_url = f"http://127.0.0.1:{bucket_port}"
        command = [
            WEIR,
            "bucket",
            f"--dir={folder / 'bucket'}",
            f"--listen=127.0.0.1:{bucket_port}",
        ]
        self.bucket = Process("the bucket", command, folder / "bucket.log", recorder)
        self.target = Target([f"127.0.0.1:{broker.kafka}" for broker in self.brokers], login)
        for broker in self.brokers:
            broker.login = basic_login("admin", login["sasl.password"]) if secure else {}
            broker.configure(self.brokers, {**SETTINGS, **secured, **settings})
            caller = partial(self.caller, broker.peer_relay)
            self.network.relay(broker.peer_relay, broker.peer, broker.id, caller)
            self.network.relay(broker.bucket_relay, bucket_port, BUCKET, lambda _, b=broker: b.id)
        self.over = threading.Event()
        self.watcher = threading.Thread(target=self.watch)
        self.watcher.start()

    def caller(self, relay_port, port):
        pids = {broker.id: child.pid for broker in self.brokers if (child := broker.child)}
        start, name = self.recorder.now(), owner(port, relay_port, pids)
        # The kernel's table grows with the whole machine's sockets. A slow look delays a connection.
        if self.recorder.now() - start > 0.5:
            self.recorder.record("slow_relay", start)
        return name

    def start(self, how="found", count=None):
        """`how` is the command that begins the cluster, with `count` brokers: found or restore."""
        brokers = self.brokers[:count]
        if not self.bucket.child:
            self.start_bucket()
        flags = [f"--config={brokers[0].config}", f"--brokers={len(brokers)}"]
        done = self.weir(how, *flags, *(["--accept-data-loss"] if how == "restore" else []))
        assert done.returncode == 0, f"weir {how} failed: {done.stderr}"
        for broker in brokers:
            broker.start()

    def start_bucket(self):
        self.bucket.start()
        wait_until(self.bucket_stats, "the bucket to start")

    def __exit__(self, *_):
        self.over.set()
        self.watcher.join()
        for process in [*self.brokers, self.bucket]:
            process.stop()
        self.network.close()

    def watch(self):
        most = 0
        while not self.over.wait(0.5):
            self.bucket.revive_if_dead()
            for broker in self.brokers:
                broker.revive_if_dead()
                if (used := broker.disk_use() or 0) > most:
                    most = used
                    self.recorder.record("disk", bytes=used, capacity=LOG_CAPACITY, of=broker.id)

    def weir(self, *arguments, seconds=600):
        return subprocess.run([WEIR, *arguments], capture_output=True, text=True, timeout=seconds)

    def administer(self, broker, *command, seconds):
        """Returns whether the command is known to have worked."""
        start, worked, said = self.recorder.now(), False, "no answer"
        admin = f"--admin=http://127.0.0.1:{self.brokers[broker].admin}"
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = self.weir(*command, admin, *self.secret, seconds=seconds)
            worked, said = done.returncode == 0, done.stdout + done.stderr
        self.recorder.record("command", start, command=command, worked=worked, said=said)
        return worked

    def set_bucket_faults(self, **faults):
        http(f"{self.bucket_url}/_weir/faults", "PUT", faults)

    def bucket_stats(self):
        with contextlib.suppress(OSError):
            return json.loads(http(f"{self.bucket_url}/_weir/stats"))

    def record_bucket(self):
        self.recorder.record("bucket", **self.bucket_stats())

    def verify(self):
        done = self.weir("verify", f"--config={self.brokers[0].config}", "--json")
        self.recorder.record(
            "verify", code=done.returncode, said=(done.stdout + done.stderr)[-2000:]
        )

    def settle(self, unsealed_bytes, seconds=120):
        """Waits until all brokers see all replicas in sync, no change going on, and little unsealed."""

        def whole(log):
            return log["leader"] is not None and set(log["in_sync"]) >= set(log["replicas"])

        def settled(status):
            return (
                status
                and status["caught_up"]
                and not status["changes"]
                and all(map(whole, [status["catalog"], *status["shards"]]))
                and all(shard["unsealed_bytes"] <= unsealed_bytes for shard in status["shards"])
            )

        start = self.recorder.now()
        while not all(map(settled, seen := [broker.status() for broker in self.brokers])):
            if self.recorder.now() - start > seconds:
                self.recorder.record("settle", start, settled=False, statuses=seen)
                return False
            time.sleep(0.2)
        self.recorder.record("settle", start, settled=True)
        return True
