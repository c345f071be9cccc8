"""A pytest plugin that keeps the workers of a parallel run out of each other's way.

Linux shares busy processors among sessions first, and only then among threads. In a session of its own,
a worker's cluster weighs as much as any other cluster or stock client, however many threads those run.
In a network of its own, no other test's client can reach its ports. `--crowded` does without both.
"""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess

import pytest

CLONE_NEWNET, SIOCSIFFLAGS, SIOCSIFADDR, IFF_UP = 0x40000000, 0x8914, 0x8916, 1


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--crowded", action="store_true", help="run all workers in one session and on one network")


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput") and not config.getoption("--crowded"):
        enter_own_session()
        if "KAFKA_BOOTSTRAP" not in os.environ:
            enter_own_network()


def enter_own_session() -> None:
    """Ctrl-C then reaches only the controller, which ends its workers. What a worker leaves running is killed."""
    os.setsid()
    has_ended, is_alive = os.pipe()
    # The pipe closes when this process ends, however it ends. `kill 0` reaches only the group that has just been made.
    subprocess.run(["sh", "-c", "exec 3<&0; { read _ <&3; kill -KILL 0; } >/dev/null 2>&1 &"], stdin=has_ended, check=True)
    os.close(has_ended)
    os.register_at_fork(after_in_child=open(is_alive, "wb").close)


def enter_own_network() -> None:
    """It has only a loopback. Whoever may not make one stays on the machine's, where `claim_ports` keeps tests apart."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        with socket.socket() as any_socket:
            fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
            # librdkafka resolves `localhost` with AI_ADDRCONFIG, for which 127.0.0.1 alone does not count as having IPv4.
            second = struct.pack("16sH2x4s16x", b"lo:1", socket.AF_INET, socket.inet_aton("127.0.0.2"))
            fcntl.ioctl(any_socket, SIOCSIFADDR, second)
