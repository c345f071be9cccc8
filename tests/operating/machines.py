"""Machines that are each a folder and a loopback address, and a bucket for them all."""

import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
from pathlib import Path

from cluster import WEIR, Bucket, Process, claim_ports, http, wait_until

SYSTEM_PATHS = re.compile(r"/etc/weir|/var/lib/weir|/usr/local/bin|/etc/systemd/system")
# What makes a cluster that is sized for production fit in a test.
SMALL = {
    "WEIR_LOG_CAPACITY": "128MiB",
    "WEIR_SEAL_INTERVAL": "1s",
    "WEIR_TUNING_CLIENT_THREADS": "1",
    "WEIR_TUNING_SHARD_THREADS": "1",
    "WEIR_COLD_THREADS": "2",
}


def write_script(path, body):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/bash\n{body}\n")
    path.chmod(0o755)


class Site(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.folder, self.hosts, self.machines = folder, {}, []
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.addresses = (f"{network}.{last}" for last in itertools.count(1))
        source = Path(__file__).with_name("machine.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "machine.so", source], check=True)

        claim, port = claim_ports()
        self.enter_context(claim)
        command = [WEIR, "bucket", f"--dir={folder}/bucket", f"--listen=127.0.0.1:{port}"]
        described = {"pid": None, "command": command, "url": f"http://127.0.0.1:{port}", "dir": folder / "bucket"}
        self.bucket = Bucket(described, folder / "bucket.log")
        self.bucket.restart()
        self.callback(self.bucket.kill)
        self.callback(self.switch_off)
        wait_until(lambda: answer(f"{self.bucket.url}/_weir/stats"), "the bucket to start")

    def switch_off(self):
        for machine in self.machines:
            machine.kill()
            # pytest shows what was printed only if the test fails.
            print(machine.root.name, *machine.log().splitlines()[-15:], sep="\n")


def answer(url):
    with contextlib.suppress(OSError):
        return http(url)


class Machine:
    def __init__(self, site, *names):
        self.site, self.names, self.root = site, names, site.folder / names[0]
        for folder in "root", "shm", "usr/local/bin", "etc/systemd/system":
            (self.root / folder).mkdir(parents=True)
        self.variables = SMALL | {
            "HOME": self.root / "root",
            "PATH": f"{self.root}/usr/local/bin:{site.folder}/bin:{os.environ['PATH']}",
            "LD_PRELOAD": site.folder / "machine.so",
            "MACHINE_HOSTS": site.folder / "hosts",
            "MACHINE_ROOT": self.root,
            "WEIR_LOG_MARK_DIR": self.root / "shm",
            "WEIR_BUCKET_ENDPOINT": site.bucket.url,
            "WEIR_BUCKET_NAME": "weir",
            "AWS_ACCESS_KEY_ID": "weir",
            "AWS_SECRET_ACCESS_KEY": "weir-local",
        }
        site.machines.append(self)
        self.take_new_address()

    def take_new_address(self):
        self.address = self.variables["MACHINE_ADDRESS"] = next(self.site.addresses)
        self.site.hosts |= dict.fromkeys(self.names, self.address)
        draft = self.site.folder / "hosts.draft"
        draft.write_text("".join(f"{name} {address}\n" for name, address in self.site.hosts.items()))
        draft.replace(self.site.folder / "hosts")

    def here(self, text):
        """With the system's paths moved into this machine's folder."""
        return SYSTEM_PATHS.sub(lambda path: f"{self.root}{path[0]}", text)

    def run(self, script, succeeds=True, cwd=None, **options):
        """In one shell that is never closed, as far as exported variables go."""
        exports = self.root / "exports"
        exports.touch()
        whole = f"set -eo pipefail; . {exports}; (\n{self.here(script)}\nexport -p | grep -E ' (WEIR_|PATH=)' > {exports}\n)"
        options = options or {"stdin": subprocess.DEVNULL}
        ran = subprocess.run(
            ["bash", "-c", whole], env=self.variables, cwd=cwd or self.root / "root",
            capture_output=True, text=True, timeout=300, **options,
        )
        assert (ran.returncode == 0) == succeeds, f"{script}\n{ran.stdout}{ran.stderr}"
        return ran.stdout if succeeds else ran.stderr

    def log(self):
        log = self.root / "log"
        return log.read_text(errors="replace") if log.exists() else ""

    def kill(self, how=signal.SIGKILL):
        """Its broker, if one runs."""
        file = self.root / "pid"
        if file.exists():
            process = Process({"pid": int(file.read_text()), "command": None}, None)
            if process.running():
                process.kill(how)
            file.unlink()

    def reboot(self):
        self.kill()
        for mark in (self.root / "shm").iterdir():
            mark.unlink()

    def lose_disk(self):
        self.reboot()
        shutil.rmtree(self.root / "var/lib/weir")
