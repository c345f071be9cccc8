"""A container's first process gets only the signals that it has a handler for."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import SMALL_LOG, WEIR, wait_until, weir

CONTAINER = ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--pid", "--fork", "--kill-child"]


@contextlib.contextmanager
def first_process(command, **options):
    if subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("this user may not make a PID namespace")
    with subprocess.Popen([*CONTAINER, *command], **options) as container:
        try:
            yield container
        finally:
            container.kill()


def send(container, number):
    os.kill(int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()), number)


@contextlib.contextmanager
def opening_held_up(folder):
    """Leases the folder's files, so that whoever opens one waits. Gives a function that says whether anybody does."""
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in Path(folder).rglob("*") if path.is_file()]
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The default, SIGIO, would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files)


def test_a_broker_that_is_a_containers_first_process_ends_on_sigterm_while_it_opens_its_log(start_cluster):
    (broker,) = start_cluster(brokers=1, settings=SMALL_LOG).brokers
    broker.kill()
    with contextlib.ExitStack() as running:
        with opening_held_up(broker.data_dir) as is_opening:
            container = running.enter_context(first_process(broker.command))
            wait_until(is_opening, "the broker to open its log")
            send(container, signal.SIGTERM)
        assert container.wait(20) == 128 + signal.SIGTERM


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT], ids=lambda it: it.name)
def test_a_command_that_is_a_containers_first_process_ends_on_a_signal(start_cluster, number):
    bootstrap = f"--bootstrap={start_cluster(brokers=1, settings=SMALL_LOG).bootstrap}"
    weir("topic", "create", "scans", bootstrap)
    weir("produce", "scans", bootstrap, input="one")
    with first_process([WEIR, "consume", "scans", "--follow", bootstrap], stdout=subprocess.PIPE) as container:
        assert container.stdout.readline() == b"one\n"
        send(container, number)
        assert container.wait(20) == 128 + number
