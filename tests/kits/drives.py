"""Drives with a volatile cache. Each is a file that this process serves over FUSE, for a loop device.

A loop device turns the kernel's flush into an fsync of its file. So what is written here since the last
fsync is just what a real drive may lose: data, the file system's journal and directory entries alike.

It is run by `file_systems.Drives`, and takes one command on each line of its standard input.
"""

import errno
import json
import mmap
import os
import random
import select
import struct
import sys

LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC = 1, 2, 3, 14, 15, 16, 17, 18, 20
FLUSH, INIT, INTERRUPT, BATCH_FORGET = 25, 26, 36, 42
SECTOR, LARGEST = 4096, 1 << 20


class Drive:
    def __init__(self, path):
        with open(path, "r+b") as file:
            self.bytes = mmap.mmap(file.fileno(), 0)
        # Each is (place, old bytes, new bytes). The first `before_the_cut` came while there was power.
        self.cached, self.before_the_cut = [], None
        # An errno for "read", "write" or "flush".
        self.faults = {}

    def write(self, at, new):
        self.cached.append((at, self.bytes[at : at + len(new)], new))
        self.bytes[at : at + len(new)] = new

    def flush(self):
        if self.before_the_cut is None:
            self.cached.clear()

    def power_on(self, dice):
        """Of the cache it keeps nothing, some sectors, or all. Returns how many sectors it lost."""
        for at, old, _ in reversed(self.cached):
            self.bytes[at : at + len(old)] = old
        share, lost = dice.choice([0, 0, 0.5, 0.9, 1]), 0
        for at, _, new in self.cached[: self.before_the_cut]:
            edges = [at, *range(at // SECTOR * SECTOR + SECTOR, at + len(new), SECTOR), at + len(new)]
            for start, end in zip(edges, edges[1:]):
                if dice.random() < share:
                    self.bytes[start:end] = new[start - at : end - at]
                else:
                    lost += 1
        self.cached, self.before_the_cut = [], None
        return lost


class Server:
    def __init__(self, device, paths):
        self.device, self.drives = device, [Drive(path) for path in paths]
        self.commands = open(0, "rb", buffering=0)
        self.left, self.counted = None, None

    def run(self):
        while True:
            ready, _, _ = select.select([self.device, self.commands], [], [])
            if self.commands in ready:
                self.obey()
            else:
                self.serve()

    def next_command(self):
        return json.loads(self.commands.readline() or sys.exit())

    def say(self, answer):
        print(json.dumps(answer), flush=True)

    def obey(self):
        match self.next_command():
            case ["cut after", requests, drives]:
                self.left, self.counted = requests, drives
            case ["cut now"]:
                self.cut()
            case ["power on", seed]:
                dice = random.Random(seed)
                self.say(sum(drive.power_on(dice) for drive in self.drives))
            case ["fail", drive, faults]:
                self.drives[drive].faults = faults
                self.say("failing")

    def cut(self):
        """Answers no request until every process has been killed, so none hears of a later write."""
        self.left = None
        for drive in self.drives:
            drive.before_the_cut = len(drive.cached)
        self.say("cut")
        while self.next_command() != ["killed"]:
            pass

    def count(self, node):
        if self.left is not None and (self.counted is None or node - 2 in self.counted):
            self.left -= 1
            if self.left <= 0:
                self.cut()

    def attributes(self, node):
        size, mode = (0, 0o40700) if node == 1 else (len(self.drives[node - 2].bytes), 0o100600)
        return struct.pack("6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def serve(self):
        request = os.read(self.device, LARGEST + 8192)
        _, operation, unique, node = struct.unpack_from("IIQQ", request)
        if operation not in (FORGET, BATCH_FORGET, INTERRUPT):
            answer = self.answer(operation, node, request[40:])
            error, body = (answer, b"") if isinstance(answer, int) else (0, answer)
            os.writev(self.device, [struct.pack("IiQ", 16 + len(body), -error, unique), body])

    def answer(self, operation, node, body):
        drive = self.drives[node - 2] if node >= 2 else None
        if operation == WRITE:
            if "write" in drive.faults:
                return drive.faults["write"]
            _, at, size = struct.unpack_from("QQI", body)
            drive.write(at, body[40 : 40 + size])
            self.count(node)
            return struct.pack("II", size, 0)
        if operation == FSYNC:
            if "flush" in drive.faults:
                return drive.faults["flush"]
            self.count(node)
            drive.flush()
            return b""
        if operation == READ:
            _, at, size = struct.unpack_from("QQI", body)
            return drive.faults.get("read") or drive.bytes[at : at + size]
        if operation == INIT:
            big_writes, max_pages = 1 << 5, 1 << 22
            told = 7, 31, 0, big_writes | max_pages, 16, 12, LARGEST, 1, LARGEST // 4096, 0
            return struct.pack("4I2H2I2H32x", *told)
        if operation == LOOKUP:
            found = int(body.rstrip(b"\0")) + 2
            return struct.pack("4Q2I", found, 0, 3600, 3600, 0, 0) + self.attributes(found)
        if operation == GETATTR:
            return struct.pack("Q2I", 3600, 0, 0) + self.attributes(node)
        if operation == OPEN:
            direct_io = 1
            return struct.pack("Q2I", 0, direct_io, 0)
        if operation == STATFS:
            return struct.pack("5Q4I24x", 0, 0, 0, 0, 0, 4096, 255, 4096, 0)
        return b"" if operation in (RELEASE, FLUSH) else errno.ENOSYS


if __name__ == "__main__":
    try:
        Server(int(sys.argv[1]), sys.argv[2:]).run()
    except OSError as error:
        assert error.errno == errno.ENODEV, error
    finally:
        os.close(int(sys.argv[1]))
