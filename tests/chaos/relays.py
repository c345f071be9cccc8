"""Brokers side by side on loopback, with relays between them. It needs no privilege, and carries little load."""

import contextlib
import random
from functools import partial

from chaos.network import BUCKET, Network, owner

LIMPS = {"bytes_per_s": 100_000, "loss": 0.05, "mtu": 1400}


class Relays(Network):
    """It takes 101 ports, from `port` on."""

    are_machines = False

    def __init__(self, port, recorder):
        super().__init__()
        self.port, self.recorder, self.brokers = port, recorder, []
        self.bucket = f"127.0.0.1:{port + 100}"

    def add(self, broker):
        """Returns its addresses, as settings."""
        self.brokers.append(broker)
        kafka, admin, peer, peer_relay, bucket_relay = range(self.port + broker.place, self.port + 100, 20)
        self.relay(peer_relay, peer, broker.place, partial(self.caller, peer_relay))
        self.relay(bucket_relay, self.port + 100, BUCKET, lambda _: broker.place)
        return {
            "kafka.listen": f"127.0.0.1:{kafka}",
            "admin.listen": f"127.0.0.1:{admin}",
            "peer.listen": f"127.0.0.1:{peer}",
            "peer.advertise": f"127.0.0.1:{peer_relay}",
            "bucket.endpoint": f"http://127.0.0.1:{bucket_relay}",
        }

    def on(self, place):
        return []

    def caller(self, relay_port, port):
        pids = {broker.place: child.pid for broker in self.brokers if (child := broker.child)}
        start, name = self.recorder.now(), owner(port, relay_port, pids)
        # The kernel's table grows with the whole machine's sockets. A slow look delays a connection.
        if self.recorder.now() - start > 0.5:
            self.recorder.record("slow_relay", start)
        return name

    @contextlib.contextmanager
    def limping(self, place, how):
        """Only what it sends to other brokers and the bucket suffers."""
        table, limp = (self.delays, random.uniform(0.05, 0.6)) if how == "delay" else (self.limps, {how: LIMPS[how]})
        table[place] = limp
        yield
        table.pop(place, None)
