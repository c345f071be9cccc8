"""A proxy before one broker that can lose its answers to Produce, as a bad link or a pause would."""

import contextlib
import socket
import struct
import threading

from raw_kafka import METADATA, PRODUCE, connect, receive, sized


class Proxy:
    def __init__(self, broker):
        self.broker = broker
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.mutes = False
        self.metadata_answers = 0
        # These clients hear nothing more, not even that the broker has gone.
        self.muted = []
        threading.Thread(target=self.accept, daemon=True).start()

    def hang_up(self):
        """What the client's own timeout would do, only sooner."""
        self.mutes = False
        while self.muted:
            self.muted.pop().shutdown(socket.SHUT_RDWR)

    def accept(self):
        while True:
            client, _ = self.listener.accept()
            threading.Thread(target=self.serve, args=[client], daemon=True).start()

    def serve(self, client):
        apis = {}
        with contextlib.suppress(OSError):
            broker = connect(self.broker.kafka)
            broker.settimeout(None)
            threading.Thread(target=self.forward, args=[client, broker, apis], daemon=True).start()
            answers = broker.makefile("rb")
            while answer := receive(answers):
                api = apis.pop(answer[:4])
                if api == PRODUCE and self.mutes:
                    return self.muted.append(client)
                client.sendall(sized(answer))
                self.metadata_answers += api == METADATA
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)

    def forward(self, client, broker, apis):
        with broker, contextlib.suppress(OSError):
            requests = client.makefile("rb")
            while request := receive(requests):
                (apis[request[4:8]],) = struct.unpack_from(">h", request)
                broker.sendall(sized(request))
            broker.shutdown(socket.SHUT_RDWR)


def put_proxies_before(cluster):
    """Restarts each broker so that it tells clients to use its proxy. Returns those by broker."""
    proxies = {broker: Proxy(broker) for broker in cluster.brokers}
    for broker, proxy in proxies.items():
        broker.kill()
        broker.command.append(f"--set=kafka.advertise={proxy.address}")
        broker.restart()
    cluster.wait_in_sync()
    return proxies
