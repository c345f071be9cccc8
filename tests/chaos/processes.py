"""A broker or the bucket as a process, which says in the history if it ever ends unasked."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
from http.client import HTTPException

from chaos.check_status import ACCUSATIONS
from chaos.plan import rack_of
from cluster import http


class Process:
    seconds_to_stop = 60

    def __init__(self, name, command, log, recorder):
        self.name, self.command, self.log, self.recorder = name, command, log, recorder
        self.child, self.environment = None, {}
        self.lock = threading.RLock()

    def start(self):
        with self.lock, open(self.log, "ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, env=os.environ | self.environment)

    def stop(self, how=signal.SIGKILL):
        with self.dying(how):
            pass

    @contextlib.contextmanager
    def dying(self, how=signal.SIGKILL):
        """It is stopped after the block, during which it may already end by itself."""
        with self.lock:
            self.revive_if_dead()
            child, self.child = self.child, None
        yield
        if child:
            child.send_signal(how)
            try:
                child.wait(self.seconds_to_stop)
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
                self.start()


class Broker(Process):
    """Its `place` is the machine that it runs on. That is its id, unless it replaces another."""

    def __init__(self, place, folder, network, recorder, zones=0):
        super().__init__(f"broker {place}", None, folder / f"broker-{place}.log", recorder)
        self.id = self.place = place
        self.zones = zones
        self.config, self.disk = folder / f"broker-{place}.toml", folder / f"disk-{place}"
        self.data_dir, self.mark_dir = self.disk / "log", folder / f"marks-{place}"
        self.old_copy, self.log_read_to = folder / f"broker-{place}-old", 0
        self.disk.mkdir()
        self.mark_dir.mkdir()
        self.addresses, self.wrapper, self.login, self.tls = network.add(self), network.on(place), {}, None
        self.kafka, self.admin = self.addresses["kafka.listen"], f"http://{self.addresses['admin.listen']}"
        self.host, self.generation, self.settings = self.kafka.split(":")[0], 0, {}
        self.clock_shift, self.is_paused = folder / f"clock-{place}", False
        self.peer = self.addresses.get("peer.advertise", self.addresses["peer.listen"])

    def install(self, binary):
        """Like `configure`, it takes effect at the next start."""
        self.binary = binary
        self.command = [*self.wrapper, binary, "broker", "--config", self.config]

    def configure(self, settings):
        own = {"id": self.id, "rack": rack_of(self.id, self.zones), "data_dir": str(self.data_dir), "log.mark_dir": str(self.mark_dir)}
        self.settings = {**own, **self.addresses, **settings}
        self.config.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()))

    def shift_clock(self, seconds):
        """Of its machine, so also of its later starts. `Stage.loosen_clocks` must come first."""
        draft = self.clock_shift.with_suffix(".draft")
        draft.write_text(str(seconds))
        draft.rename(self.clock_shift)

    @contextlib.contextmanager
    def paused(self):
        start = self.recorder.now()
        self.child.send_signal(signal.SIGSTOP)
        self.is_paused = True
        yield
        self.is_paused = False
        if self.child:  # It may have been killed as it stood.
            self.child.send_signal(signal.SIGCONT)
        self.recorder.record("silence", start, broker=self.id, host=self.host)

    def record_alarms(self):
        """A broker logs each trouble of its status as it begins. Those that blame something go to the history."""
        with contextlib.suppress(FileNotFoundError), open(self.log, "rb") as log:
            log.seek(self.log_read_to)
            whole_lines = b"".join(log.read().rpartition(b"\n")[:2])
            self.log_read_to += len(whole_lines)
            for line in whole_lines.decode(errors="replace").splitlines():
                if "no longer so" not in line and any(words in line for words in ACCUSATIONS):
                    self.recorder.record("alarm", process=self.name, said=line, generation=self.generation)

    def lose_marks(self):
        """What a reboot does to memory that outlives a process."""
        for mark in self.mark_dir.iterdir():
            mark.unlink()

    def wipe(self):
        shutil.rmtree(self.data_dir, ignore_errors=True)

    def status(self, timeout=10):
        # It may be killed in the middle of its answer.
        with contextlib.suppress(OSError, HTTPException):
            # From another machine, the admin port takes a password only over TLS.
            admin = self.admin.replace("http:", "https:") if self.tls else self.admin
            return json.loads(http(f"{admin}/v1/status", headers=self.login, timeout=timeout, tls=self.tls))

    def ready(self):
        with contextlib.suppress(OSError):
            http(f"{self.admin}/readyz")
            return True

    def disk_use(self):
        with contextlib.suppress(OSError):
            return sum(path.stat().st_size for path in self.data_dir.rglob("*"))
