"""A real file system that is small: a tmpfs in a user namespace, which needs no root."""

import contextlib
import errno
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster


class SmallDisk:
    def __init__(self, holder, mount):
        # Only processes in the holder's namespaces see the mount.
        self.wrapper = ["nsenter", "-U", "-m", "--preserve-credentials", f"--target={holder.pid}"]
        self.from_outside = Path(f"/proc/{holder.pid}/root{mount}")
        self.filler = self.from_outside / "filler"

    def free_bytes(self):
        told = os.statvfs(self.from_outside)
        return told.f_bavail * told.f_frsize

    def fill(self):
        """Takes all the free space, nearly all of it in one step."""
        with open(self.filler, "ab", buffering=0) as file:
            while free := self.free_bytes():
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, free)
                except OSError as error:
                    assert error.errno == errno.ENOSPC

    @contextlib.contextmanager
    def kept_full(self):
        """Takes whatever is freed meanwhile, too."""
        is_over = threading.Event()

        def refill():
            while not is_over.wait(0.1):
                self.fill()

        with ThreadPoolExecutor(1) as pool:
            refilling = pool.submit(refill)
            try:
                yield
            finally:
                is_over.set()
            refilling.result()

    def unfill(self):
        self.filler.unlink()


@contextlib.contextmanager
def cluster_on_small_disk(directory, mebibytes, **options):
    """Three brokers share the disk, as under `weir dev`. The bucket is elsewhere."""
    mount = directory / "disk"
    mount.mkdir()
    script = f"mount -t tmpfs -o size={mebibytes}m weir {mount} && echo mounted && exec cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "-Urm", "sh", "-c", script], **pipes) as holder:
        if not holder.stdout.readline():
            pytest.skip("this system allows no user namespaces")
        disk = SmallDisk(holder, mount)
        with Cluster(directory / "weir", **options) as cluster:
            cluster.dir.mkdir()
            for name in ["broker-0", "broker-1", "broker-2"]:
                (disk.from_outside / name).mkdir()
                (cluster.dir / name).symlink_to(mount / name)
            cluster.wrapper = disk.wrapper
            try:
                yield cluster.start(), disk
            finally:
                print(cluster.logs())
