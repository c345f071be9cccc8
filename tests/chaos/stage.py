"""The cluster under test: brokers and a bucket of our own, set up as an operator would.

It also watches what clients cannot see: a process that exits unasked, a log that outgrows its
capacity, and the alarms that brokers raise.
"""

import collections
import contextlib
import json
import ssl
import subprocess
import threading
import time

from chaos.network import BUCKET
from chaos.probe import Target
from chaos.processes import Broker, Process
from cluster import ROOT, WEIR, basic_login, http, wait_until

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
# The slowest bucket that Weir is required to work with.
SLOW_BUCKET = {"latency_ms": {"p50": 50, "p99": 2000}, "error_rate": 0.03, "lost_reply_rate": 0.01, "late_put_rate": 0.01}
# docs/operations.md: a broker that has limped again and again waits so long before it leads.
LONGEST_QUARANTINE_SECONDS = 600


def log_capacity(settings):
    size = (SETTINGS | settings)["log.capacity"]
    unit = size.lstrip("0123456789")
    return int(size.removesuffix(unit)) * {"MB": 10**6, "GB": 10**9, "MiB": 1 << 20}[unit]


def make_secrets(folder, hosts):
    """The settings of a secured cluster, and those of its clients."""
    flags = subprocess.check_output([ROOT / "scripts/secrets", folder, *hosts], text=True).split()
    settings = dict(flag.removeprefix("--set=").split("=", 1) for flag in flags)
    login = {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": settings["tls.certificate"],
        "sasl.mechanism": "PLAIN",
        "sasl.username": "admin",
        "sasl.password": (folder / "admin-password").read_text().strip(),
    }
    return settings, login


class Stage(contextlib.AbstractContextManager):
    """`network` is `Relays` or `Machines`. One machine is spare, for a broker that replaces another."""

    def __init__(self, folder, network, count, recorder, settings, secure, binary=WEIR, zones=0):
        self.folder, self.network, self.recorder = folder, network, recorder
        self.machines = [Broker(place, folder, network, recorder, zones) for place in range(count + 1)]
        *self.brokers, self.spare = self.machines
        hosts = {broker.kafka.split(":")[0] for broker in self.machines}
        secured, login = make_secrets(folder / "secrets", hosts) if secure else ({"insecure": True}, {})
        self.settings = {**SETTINGS, "join": [broker.peer for broker in self.brokers], **secured, **settings}
        self.bucket_url = f"http://{network.bucket}"
        self.calm_bucket = {}  # What ails the bucket between its faults.
        command = [*network.on(BUCKET), WEIR, "bucket", f"--dir={folder / 'bucket'}", f"--listen={network.bucket}"]
        self.bucket = Process("the bucket", command, folder / "bucket.log", recorder)
        self.target = Target([broker.kafka for broker in self.brokers], login, zones)
        self.target.puts_clients_in_a_zone = "client_rack" in settings
        slow_disk = folder / "slow_disk.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", slow_disk, ROOT / "scripts/slow_disk.c"], check=True)
        self.environment = {"LD_PRELOAD": str(slow_disk), "BAD_DISKS": str(folder)}
        for broker in self.machines:
            if secure:
                broker.login = basic_login("admin", login["sasl.password"])
                broker.tls = ssl.create_default_context(cafile=login["ssl.ca.location"])
            self.set_environment(broker)
            broker.install(binary)
            broker.configure(self.settings)
        self.over = threading.Event()
        self.watcher = threading.Thread(target=self.watch)
        self.watcher.start()

    @property
    def secret(self):
        """The flag that lets a command in."""
        return [f"--secret-file={file}"] if (file := self.settings.get("auth.secret_file")) else []

    def loosen_clocks(self):
        """Lets `Broker.shift_clock` work, from each broker's next start. Every look at a clock then costs more."""
        library = self.folder / "shifted_clock.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, ROOT / "tests/kits/shifted_clock.c"], check=True)
        self.environment["LD_PRELOAD"] += f":{library}"
        for broker in self.machines:
            self.set_environment(broker)

    def set_environment(self, broker):
        broker.environment = self.environment | {"SHIFTED_CLOCK_FILE": str(broker.clock_shift)}

    def cut(self, directions):
        """A context in which nothing passes in those directions, between the bucket and the brokers of those ids."""
        places = {BUCKET: BUCKET} | {broker.id: broker.place for broker in self.brokers}
        return self.network.cut([(places[sender], places[receiver]) for sender, receiver in directions])

    def word_for_the_original(self, binary):
        """Earlier releases ask for none."""
        return ["--original"] if "--original" in self.weir("restore", "--help", binary=binary).stdout else []

    def start(self, how="found", count=None, era=0):
        """`how` is the command that begins the cluster, with `count` brokers: found or restore."""
        brokers = self.brokers[:count]
        if not self.bucket.child:
            self.start_bucket()
        flags = [f"--config={brokers[0].config}", f"--brokers={len(brokers)}", *([f"--era={era}", "--sole-writer"] if era else [])]
        if how == "restore" and not era:
            flags += self.word_for_the_original(brokers[0].binary)
        done = self.weir(how, *flags, *(["--accept-data-loss"] if how == "restore" else []), binary=brokers[0].binary)
        assert done.returncode == 0, f"weir {how} failed: {done.stderr}"
        for broker in brokers:
            broker.start()

    def start_bucket(self):
        self.bucket.start()
        wait_until(self.bucket_stats, "the bucket to start")
        self.set_bucket_faults()

    def __exit__(self, *_):
        self.over.set()
        self.watcher.join()
        for broker in self.machines:
            broker.record_alarms()
        for process in [*self.machines, self.bucket]:
            process.stop()
        self.network.close()

    def watch(self):
        most = collections.Counter()
        while not self.over.wait(0.5):
            self.bucket.revive_if_dead()
            for broker in self.machines:
                broker.revive_if_dead()
                broker.record_alarms()
                if (used := broker.disk_use() or 0) > most[broker]:
                    most[broker] = used
                    self.recorder.record("disk", bytes=used, capacity=log_capacity(broker.settings), of=broker.id)

    def weir(self, *arguments, seconds=600, binary=WEIR):
        return subprocess.run([binary, *arguments], capture_output=True, text=True, timeout=seconds)

    def administer(self, broker, *command, seconds):
        """Returns whether the command is known to have worked."""
        start, worked, said = self.recorder.now(), False, "no answer"
        admin = f"--admin={self.brokers[broker].admin}"
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = self.weir(*command, admin, *self.secret, seconds=seconds)
            worked, said = done.returncode == 0, done.stdout + done.stderr
        self.recorder.record("command", start, command=command, worked=worked, said=said)
        return worked

    def set_bucket_faults(self, **faults):
        http(f"{self.bucket_url}/_weir/faults", "PUT", faults or self.calm_bucket)

    def bucket_stats(self):
        with contextlib.suppress(OSError):
            return json.loads(http(f"{self.bucket_url}/_weir/stats"))

    def record_bucket(self):
        self.recorder.record("bucket", **self.bucket_stats())

    def verify(self):
        done = self.weir("verify", f"--config={self.brokers[0].config}", "--json")
        self.recorder.record("verify", code=done.returncode, said=(done.stdout + done.stderr)[-2000:])

    def settle(self, unsealed_bytes, seconds=120, brokers=None):
        """Waits until all brokers see all replicas in sync, no change going on, and little unsealed.

        If after `seconds` only a quarantine is left, that may take as long as the documents allow.
        Whatever else comes up meanwhile has `seconds` too.
        """

        def whole(log):
            return log["leader"] is not None and set(log["in_sync"]) >= set(log["replicas"])

        def settled(status, but_for_quarantine=False):
            return (
                status
                and status["caught_up"]
                and all(change.startswith("the upgrade") or (but_for_quarantine and "has limped" in change) for change in status["changes"])
                and all(map(whole, [status["catalog"], *status["shards"]]))
                and all(shard["unsealed_bytes"] is not None for shard in status["shards"])
                and all(shard["unsealed_bytes"] <= unsealed_bytes for shard in status["shards"])
            )

        start, limit = self.recorder.now(), seconds
        while not all(map(settled, seen := [broker.status() for broker in brokers or self.brokers])):
            waited = self.recorder.now() - start
            if waited > seconds and all(settled(it, but_for_quarantine=True) for it in seen):
                limit = min(waited, LONGEST_QUARANTINE_SECONDS) + seconds
            if waited > limit:
                self.recorder.record("settle", start, settled=False, statuses=seen)
                return False
            time.sleep(0.2)
        self.recorder.record("settle", start, settled=True)
        return True
