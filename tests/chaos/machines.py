"""A machine for each broker, made of a network namespace and a file system of its own. Needs root.

The kernel carries every byte, so the load can be as high as the processors allow. A disk really fills up, and a
power cut really loses what was not synced. It has the methods of `Relays`, and `enter` must come first.
"""

import collections
import contextlib
import fcntl
import os
import struct
import subprocess
import sys
import threading

from chaos.network import BUCKET
from cluster import wait_until

EXT4_SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2
# Not every kernel has netem, so each is a token bucket. It drops what its queue or its burst cannot hold.
LIMPS = {
    "delay": "rate 100mbit burst 64k latency 600ms",
    "bytes_per_s": "rate 800kbit burst 16k latency 50ms",
    "loss": "rate 20mbit burst 4k limit 8k",
    "mtu": "rate 10gbit burst 1400 limit 1m",
}


def enter():
    """Runs this program again in namespaces of its own, so that no link, mount or process outlives it."""
    if os.getpid() != 1:
        flags = "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"
        os.execvp("unshare", ["unshare", *flags, *sys.orig_argv])


def run(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def subnet(place):
    return f"10.0.{255 if place == BUCKET else place}"


class Machines:
    """This process, and so every client, is on the router between them."""

    are_machines = True
    # Two faults that cut one link at the same moment must add one rule, since only one is taken away.
    lock = threading.Lock()

    def __init__(self, disk_bytes):
        """With `disk_bytes` of None, a disk is only a folder, which cannot fill up or lose power."""
        self.disk_bytes, self.cuts = disk_bytes, collections.Counter()
        os.makedirs("/run/netns", exist_ok=True)
        run("mount -t tmpfs tmpfs /run/netns", "ip link set lo up")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
            forwarding.write("1")
        self.plug_in(BUCKET)
        self.bucket = f"{subnet(BUCKET)}.2:9000"

    def add(self, broker):
        """Returns its addresses, as settings."""
        self.plug_in(broker.place)
        if self.disk_bytes:
            with open(f"{broker.disk}.img", "wb") as image:
                image.truncate(self.disk_bytes)
            run(f"mkfs.ext4 -q -m 0 {broker.disk}.img", f"mount -o loop {broker.disk}.img {broker.disk}")
        ports = {"kafka": 9092, "peer": 9117, "admin": 9142}
        addresses = {f"{name}.listen": f"{subnet(broker.place)}.2:{port}" for name, port in ports.items()}
        return {**addresses, "bucket.endpoint": f"http://{self.bucket}"}

    def on(self, place):
        """What goes before a command that is to run there."""
        return ["nsenter", f"--net=/run/netns/{place}"]

    def plug_in(self, place):
        run(
            f"ip netns add {place}",
            f"ip link add to-{place} up type veth peer name eth0 netns {place}",
            f"ip address add {subnet(place)}.1/24 dev to-{place}",
            f"ip -n {place} address add {subnet(place)}.2/24 dev eth0",
            f"ip -n {place} link set eth0 up",
            f"ip -n {place} link set lo up",
            f"ip -n {place} route add default via {subnet(place)}.1",
        )

    @contextlib.contextmanager
    def without_power(self, brokers):
        """No connection is closed, and each disk keeps only what had been synced."""
        with contextlib.ExitStack() as dying:
            # From here on a broker may end by itself, as one does that is starting and finds its address gone.
            for broker in brokers:
                dying.enter_context(broker.dying())
            for broker in brokers:
                run(f"ip -n {broker.place} route del default", f"ip -n {broker.place} address flush dev eth0")
            for broker in brokers:
                disk = os.open(broker.disk, os.O_RDONLY)
                fcntl.ioctl(disk, EXT4_SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
                os.close(disk)
        yield
        for broker in brokers:
            wait_until(lambda: subprocess.run(["umount", broker.disk], capture_output=True).returncode == 0, "an idle disk")
            run(f"mount -o loop {broker.disk}.img {broker.disk}")
            run(f"ip link del to-{broker.place}", f"ip netns del {broker.place}")
            self.plug_in(broker.place)

    @contextlib.contextmanager
    def cut(self, directions):
        """The router drops those packets in silence."""
        directions = collections.Counter(directions)
        with self.lock:
            self.route("add", directions.keys() - (+self.cuts).keys())
            self.cuts.update(directions)
        yield
        with self.lock:
            self.cuts.subtract(directions)
            self.route("del", directions.keys() - (+self.cuts).keys())

    def route(self, verb, directions):
        rules = (f"rule {verb} from {subnet(a)}.2 to {subnet(b)}.2 blackhole\n" for a, b in directions)
        subprocess.run(["ip", "-batch", "-"], input="".join(rules), text=True, check=True)

    def reset(self, end):
        """Only a relay can close a connection from the middle."""

    @contextlib.contextmanager
    def limping(self, place, how):
        """Clients share the link. A power cut meanwhile mends it."""
        run(f"tc -n {place} qdisc replace dev eth0 root tbf {LIMPS[how]}")
        yield
        subprocess.run(f"tc -n {place} qdisc del dev eth0 root".split(), capture_output=True)

    def close(self):
        pass
