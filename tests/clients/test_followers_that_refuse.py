"""A consumer whose follower refuses it gets on at the leader (docs/racks.md), whichever stock client it is."""

import contextlib
import os
import subprocess
import threading
import time
from pathlib import Path

import pytest

from chaos.plan import rack_of
from cluster import ROOT, wait_until
from kits import record_requests as wire
from test_racks import a_follower, served, stage  # noqa: F401

HERE = Path(__file__).parent
MODULES = os.environ.get("NODE_PATH", ROOT / "tests/clients/programs/node/node_modules")
CLIENTS = {
    "kafkajs": ["node", HERE / "programs/node/rack_consumer.js"],
}
# The clients in docs/racks.md need 0.4 to 2.5 s.
PATIENCE = int(os.environ.get("PATIENCE", 45))


@contextlib.contextmanager
def consumer(client, bootstrap, rack):
    environment = os.environ | {"NODE_PATH": str(MODULES)}
    command = [*CLIENTS[client], bootstrap, "scans", rack]
    process, heard = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment), []
    threading.Thread(target=lambda: [heard.append(line.strip()) for line in process.stdout], daemon=True).start()
    try:
        yield heard
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def writing(address):
    """Yields the offsets that have been acknowledged."""
    connection, offsets, stop = wire.Connection(address), [], threading.Event()

    def write():
        while not stop.wait(0.05):
            offsets.append(connection.produce("scans", 0, wire.batch(wire.record(b"a scan"))).base)

    thread = threading.Thread(target=write)
    thread.start()
    try:
        yield offsets
    finally:
        stop.set()
        thread.join()


@pytest.mark.weir_only
@pytest.mark.parametrize("client", ["kafkajs"])
def test_a_consumer_leaves_a_follower_that_is_cut_off(stage, client):  # noqa: F811
    follower, bootstrap = a_follower(stage), ",".join(stage.target.addresses)
    leader = wire.create_topic(bootstrap, "scans")[0]
    links = [(follower.id, broker.id) for broker in stage.brokers if broker is not follower]
    with writing(leader) as offsets, consumer(client, bootstrap, rack_of(follower.id)) as heard:
        # KafkaJS may be kept at the leader: it has then read for 15 s without being sent on.
        is_kept = lambda: client == "kafkajs" and len(heard) > 300
        wait_until(lambda: served(follower, "same") > 3000 or is_kept(), "the consumer to read from the follower")
        with stage.network.cut([*links, *(link[::-1] for link in links)]):
            time.sleep(1)
            expected, began, joins = str(max(offsets)), time.monotonic(), heard.count("joined")
            while expected not in heard and time.monotonic() - began < PATIENCE:
                time.sleep(0.1)
            took, joins = time.monotonic() - began, heard.count("joined") - joins
    print(f"{client}: {took:.1f} s; it joined its group again {joins} times")
    assert expected in heard and took < PATIENCE, f"it has read nothing in {PATIENCE} s, and rejoined {joins} times"
