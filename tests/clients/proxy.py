"""A proxy before one broker that can lose Produce requests or their answers, as a bad link or a pause would."""

import collections
import contextlib
import socket
import struct
import threading

from cluster import wait_until
from raw_kafka import METADATA, PRODUCE, connect, receive, sized
from relay import Relay


class Proxy(Relay):
    def __init__(self, broker):
        self.broker = broker
        self.mutes = False
        self.muted_api = PRODUCE
        self.swallows = False
        # What follows a lost request or answer on its connection still gets through.
        self.passes_the_rest = False
        # Is given each request's API key, and may keep the request waiting.
        self.before_request = lambda api: None
        self.edit = lambda request: request
        # Is given the client's id and each answer, and returns the pieces to send in its place.
        self.pieces = lambda client_id, answer: [answer]
        # By client id.
        self.metadata_answers = collections.Counter()
        # These clients hear nothing more, not even that the broker has gone.
        self.muted = []
        super().__init__(broker.kafka)

    def hang_up(self):
        """What the client's own timeout would do, only sooner."""
        self.mutes = self.swallows = False
        while self.muted:
            self.muted.pop().shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def closed(self):
        """Sends its clients to other brokers for a while."""
        self.cut()
        yield
        self.mend()

    def serve(self, client):
        asked = {}
        with contextlib.suppress(OSError):
            broker = connect(self.broker.kafka)
            broker.settimeout(None)
            threading.Thread(target=self.forward, args=[client, broker, asked], daemon=True).start()
            answers = broker.makefile("rb")
            while answer := receive(answers):
                api, client_id = asked.pop(answer[:4])
                if api == self.muted_api and self.mutes:
                    self.muted.append(client)
                    if self.passes_the_rest:
                        continue
                    return
                for piece in self.pieces(client_id, sized(answer)):
                    client.sendall(piece)
                self.metadata_answers[client_id] += api == METADATA
        if client not in self.muted:
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def forward(self, client, broker, asked):
        with broker, contextlib.suppress(OSError):
            requests = client.makefile("rb")
            while request := receive(requests):
                api, _, correlation, size = struct.unpack_from(">hh4sh", request)
                if api == PRODUCE and self.swallows:
                    self.muted.append(client)
                    if self.passes_the_rest:
                        continue
                    return
                self.before_request(api)
                asked[correlation] = api, request[10 : 10 + size].decode()
                broker.sendall(sized(self.edit(request)))
            broker.shutdown(socket.SHUT_RDWR)


def put_proxies_before(cluster):
    """Restarts each broker so that it tells clients to use its proxy. Returns those by broker."""
    proxies = {broker: Proxy(broker) for broker in cluster.brokers}
    for broker, proxy in proxies.items():
        broker.kill()
        broker.command.append(f"--set=kafka.advertise={proxy.address}")
        broker.restart()
    cluster.wait_in_sync()
    # A broker can be in sync a moment before it opens its port.
    wait_until(lambda: all(map(takes_connections, cluster.brokers)), "every broker's port for clients")
    return proxies


def takes_connections(broker):
    with contextlib.suppress(ConnectionRefusedError), connect(broker.kafka):
        return True
