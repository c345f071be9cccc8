"""A machine that loses power closes no connection, so its broker resets them when it is back."""

import contextlib
import os
import select
import subprocess
import sys
from pathlib import Path

import pytest

from chaos.machines import Machines, enter, run, subnet
from cluster import ROOT, WEIR, wait_until
from raw_kafka import Connection

API_VERSIONS = 18


@pytest.mark.weir_only
def test_a_client_that_only_waits_learns_of_a_power_cut_when_its_broker_is_back(tmp_path):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        pytest.skip("this needs the right to make namespaces")
    subprocess.run([sys.executable, __file__, tmp_path], env=os.environ | {"PYTHONPATH": str(ROOT / "tests")}, check=True)


def try_to_connect(address):
    with contextlib.suppress(OSError):
        return Connection(address)


def lose_power_beside_a_waiting_client(folder):
    """Its programs end with this process, which is the first in its namespace."""
    machines, host = Machines(disk_bytes=None), f"{subnet(0)}.2"
    machines.plug_in(0)
    store = f"{subnet(0)}.1:9000"
    subprocess.Popen([WEIR, "bucket", "--dir", folder / "bucket", "--listen", "0.0.0.0:9000"])
    wait_until(lambda: try_to_connect(store), "the bucket").close()
    (folder / "marks").mkdir()
    settings = {"data_dir": folder / "disk", "log.mark_dir": folder / "marks", "log.capacity": "64MiB", "insecure": "true"}
    settings |= {"kafka.listen": f"{host}:9092", "bucket.endpoint": f"http://{store}", "bucket.name": "weir"}
    os.environ.update(WEIR_BUCKET_ACCESS_KEY="weir", WEIR_BUCKET_SECRET_KEY="weir-local")
    flags = [f"--set={key}={value}" for key, value in settings.items()]
    subprocess.run([WEIR, "found", "--brokers", "1", *flags], check=True)
    command = [*machines.on(0), WEIR, "broker", *flags]
    broker = subprocess.Popen(command)

    with wait_until(lambda: try_to_connect(f"{host}:9092"), "the broker") as client:
        client.send_body(API_VERSIONS, 0, b"")
        client.receive_body()
        ends, notes = f"{host}:9092 {subnet(0)}.1:{client.socket.getsockname()[1]}\n", folder / "disk/connections"
        wait_until(lambda: notes.exists() and notes.read_text().endswith(ends), "the connection to be noted")
        run("ip link del to-0", "ip netns del 0")
        broker.kill()
        broker.wait()
        machines.plug_in(0)
        assert not select.select([client.socket], [], [], 0)[0], "the client has heard of the power cut"

        subprocess.Popen(command)
        with pytest.raises(ConnectionResetError):
            client.socket.recv(1)


if __name__ == "__main__":
    enter()
    lose_power_beside_a_waiting_client(Path(sys.argv[1]))
