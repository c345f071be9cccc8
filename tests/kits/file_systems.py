"""What the tests of durability share: real file systems, and drives whose power can be cut.

They need root, loop devices, and for `Drives` FUSE. The mounts are in a namespace of the test's own.
"""

import contextlib
import ctypes
import errno
import functools
import json
import os
import select
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

import raw_kafka
from cluster import Cluster, wait_until

# Nothing is sealed, so that the bucket cannot make up for what the logs lose.
LOGS_ALONE = {"log.capacity": "64MiB", "seal.interval": "1h"}
LIBC = ctypes.CDLL(None, use_errno=True)
MKFS = {
    "ext4": ["-q", "-b4096", "-m0", "-Elazy_itable_init=0,lazy_journal_init=0,nodiscard"],
    "ext3": ["-q", "-b4096", "-m0", "-Elazy_itable_init=0,lazy_journal_init=0,nodiscard"],
    "xfs": ["-q", "-K"],
    "btrfs": ["-q", "-K"],
}


def run(*command):
    ran = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    assert ran.returncode == 0, f"{command}: {ran.stdout}{ran.stderr}"


@functools.cache
def keep_mounts_private():
    new_mount_namespace = 0x20000
    if LIBC.unshare(new_mount_namespace) != 0:
        pytest.skip("this needs the right to mount")
    run("mount", "--make-rprivate", "/")


def has_loop_devices():
    found = subprocess.run(["losetup", "--find"], capture_output=True, text=True)
    return found.returncode == 0 and os.access(found.stdout.strip(), os.W_OK)


class FileSystem:
    """One of ext4, ext3, xfs, btrfs and tmpfs."""

    def __init__(self, path, kind, mebibytes, options="", mkfs=()):
        keep_mounts_private()
        self.path, self.kind, self.is_mounted = Path(path), kind, False
        self.path.mkdir(parents=True)
        self.image = self.source = self.path.with_name(self.path.name + ".image")
        self.options = ",".join(filter(None, ["loop", options]))
        if kind == "tmpfs":
            self.options = ",".join(filter(None, [f"size={mebibytes}m", options]))
            return
        if not shutil.which(f"mkfs.{kind}"):
            pytest.skip(f"this needs mkfs.{kind}")
        if not has_loop_devices():
            pytest.skip("this needs a loop device")
        with open(self.image, "wb") as image:
            image.truncate(mebibytes << 20)
        run(f"mkfs.{kind}", *MKFS[kind], *mkfs, self.image)

    def mount(self):
        mounted = subprocess.run(["mount", "-t", self.kind, "-o", self.options, self.source, self.path], capture_output=True, text=True)
        if "unknown filesystem type" in mounted.stderr:
            pytest.skip(f"this needs a kernel with {self.kind}")
        assert mounted.returncode == 0, mounted.stderr
        self.is_mounted = True
        return self

    def unmount(self):
        def is_unmounted():
            return subprocess.run(["umount", self.path], capture_output=True).returncode == 0

        if self.is_mounted:
            wait_until(is_unmounted, "the file system to be unused", 30)
        self.is_mounted = False

    def __enter__(self):
        return self.mount()

    def __exit__(self, *_):
        self.unmount()
        self.image.unlink(missing_ok=True)

    def free_bytes(self):
        told = os.statvfs(self.path)
        return told.f_bavail * told.f_frsize

    def fill(self):
        """Takes all the free space, as another process might."""
        with open(self.path / "filler", "w+b", buffering=0) as file:
            step = 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError as error:
                    assert error.errno == errno.ENOSPC
                    step //= 4

    def resize(self, size):
        run("mount", "-o", f"remount,size={size}", self.path)

    def unfill(self):
        (self.path / "filler").unlink()
        folder = os.open(self.path, os.O_RDONLY)
        LIBC.syncfs(folder)
        os.close(folder)


class Drives:
    """File systems on drives that have a volatile cache, and one switch for the power of all."""

    def __init__(self, folder, kind, count, mebibytes=320, options=""):
        self.folder = Path(folder) / "drives"
        make = lambda number: FileSystem(folder / f"disk-{number}", kind, mebibytes, options)
        self.disks = [make(number) for number in range(count)]
        self.folder.mkdir()
        try:
            device = os.open("/dev/fuse", os.O_RDWR)
        except OSError:
            pytest.skip("this needs FUSE")
        how = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if LIBC.mount(b"drives", bytes(self.folder), b"fuse", 0, how) != 0:
            pytest.skip("this needs FUSE")
        program = Path(__file__).with_name("drives.py")
        command = [sys.executable, program, str(device), *(disk.image for disk in self.disks)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self.server = subprocess.Popen(command, pass_fds=[device], **pipes)
        os.close(device)
        for number, disk in enumerate(self.disks):
            disk.source = self.folder / str(number)

    def __enter__(self):
        for disk in self.disks:
            disk.mount()
        return self

    def __exit__(self, *_):
        try:
            for disk in self.disks:
                disk.__exit__()
        finally:
            self.server.stdin.close()
            self.server.wait()
            subprocess.run(["umount", "-l", self.folder])

    def tell(self, *command):
        self.server.stdin.write(json.dumps(command).encode() + b"\n")

    def hear(self):
        return json.loads(self.server.stdout.readline())

    def fail(self, drive, **faults):
        """An errno for `read`, `write` or `flush`. None at all ends the faults."""
        self.tell("fail", drive, faults)
        assert self.hear() == "failing"

    def cut(self, pids, after=0, drives=None, meanwhile=lambda: None, within=3):
        """Cuts the power at that write or flush from now, and kills `pids()`.

        `meanwhile` must not touch the drives. Returns whether that many requests came in time.
        """
        self.tell("cut after", after, drives)
        meanwhile()
        came = bool(select.select([self.server.stdout], [], [], within if after else 0)[0])
        if not came:
            self.tell("cut now")
        assert self.hear() == "cut"
        try:
            for pid in pids():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        finally:
            self.tell("killed")
        return came

    def power_on(self, seed):
        """Returns how many sectors were lost."""
        for disk in self.disks:
            disk.unmount()
        self.tell("power on", seed)
        lost = self.hear()
        for disk in self.disks:
            disk.mount()
        return lost


@contextlib.contextmanager
def cluster_on(directory, disks, bucket=None, **options):
    """Broker i keeps its log on `disks[i]`. The cluster is not yet started."""
    with Cluster(directory / "weir", brokers=len(disks), **options) as cluster:
        cluster.dir.mkdir()
        places = [(f"broker-{id}", disk) for id, disk in enumerate(disks)]
        for name, disk in [*places, *([("bucket", bucket)] if bucket else [])]:
            (disk.path / name).mkdir()
            (cluster.dir / name).symlink_to(disk.path / name)
            run("sync", "--file-system", disk.path)
        try:
            yield cluster
        finally:
            forget_if_ended(*cluster.brokers)
            print(cluster.logs())


def family_of(pid):
    """The process, and those that it has started."""
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True)
    return [pid, *map(int, children.stdout.split())]


def forget_if_ended(*processes):
    for process in processes:
        if process.pid and not process.running():
            if process.child:
                process.child.wait()
            process.pid = process.child = None


def said_by(cluster, broker):
    logs = [cluster.dir / f"broker-{broker.id}.log", broker.log]
    return "".join(log.read_text(errors="replace") for log in logs if log.exists())


def last_words(cluster, broker, lines=2):
    return " / ".join(said_by(cluster, broker).splitlines()[-lines:])


def troubles_of(broker):
    with contextlib.suppress(OSError):
        return broker.status()["troubles"]


def acknowledged_at(broker, topic, value):
    """The offset that the broker gives one record, or None if it does not acknowledge it."""
    request = raw_kafka.produce_frame(topic, 0, raw_kafka.batch(raw_kafka.record(value)))
    with contextlib.suppress(OSError):
        if answer := raw_kafka.exchange(broker.kafka, request):
            error, offset = struct.unpack_from(">hq", answer, 16 + len(raw_kafka.string(topic)))
            return offset if error == 0 else None


def takes_a_record(brokers, topic, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        if any(acknowledged_at(broker, topic, b"a probe") is not None for broker in brokers):
            return True
        time.sleep(0.1)
    return False


class FaultyDisks:
    """The switches of log_faults.c, which every process that is started from now on has loaded."""

    def __init__(self, folder, monkeypatch):
        self.folder, library = folder, folder / "log_faults.so"
        run("cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("log_faults.c"))
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("DISK_FAULTS", str(folder))

    def switch(self, name, broker):
        return self.folder / f"{name}-{broker.pid}"
