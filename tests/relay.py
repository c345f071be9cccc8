"""A relay before one port, whose connections a test can cut, slow down or hold up.

`Relay` accepts the connections and carries their bytes. For a new fault, a subclass overrides
`carry_requests`, or `serve` if it needs both directions. The links between brokers are in chaos/network.py.
"""

import contextlib
import re
import socket
import threading
import time
from collections.abc import Callable
from typing import BinaryIO, Self
from urllib.parse import urlsplit

Socket = socket.socket
Hook = Callable[[int, str], object]


class Relay:
    """Carries TCP connections to `target`, which is an address or a URL."""

    def __init__(self, target: str, port: int = 0) -> None:
        self.target = host_and_port(target)
        self.listener = socket.create_server(("127.0.0.1", port), backlog=512)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.url = f"http://{self.address}"
        self.lock, self.is_cut = threading.Lock(), False
        self.sockets: list[Socket] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def cut(self) -> None:
        """Ends every connection, and each new one until `mend`."""
        with self.lock:
            self.is_cut = True
            while self.sockets:
                hang_up(self.sockets.pop())

    def mend(self) -> None:
        self.is_cut = False

    def admit(self, end: Socket) -> bool:
        with self.lock:
            if self.is_cut:
                end.close()
                return False
            self.sockets.append(end)
            return True

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                if self.admit(near := self.listener.accept()[0]):
                    threading.Thread(target=self.serve, args=[near], daemon=True).start()

    def serve(self, near: Socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(self.target) as far:
            if not self.admit(far):
                return
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answers = threading.Thread(target=until_closed, args=[carry, far, near], daemon=True)
            answers.start()
            until_closed(self.carry_requests, near, far)
            answers.join()

    def carry_requests(self, source: Socket, sink: Socket) -> None:
        """The connection ends when this returns."""
        carry(source, sink)

    def stop_listening(self) -> None:
        hang_up(self.listener)
        self.listener.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_listening()
        self.cut()


class SlowUplink(Relay):
    """Each connection sends at `bytes_per_s`. Nothing is lost or reordered, and answers are not held up."""

    bytes_per_s: int | None = None

    def carry_requests(self, source: Socket, sink: Socket) -> None:
        while data := source.recv(8192):
            if self.bytes_per_s:
                time.sleep(len(data) / self.bytes_per_s)
            sink.sendall(data)


class ForgetfulBucket(Relay):
    """Takes the next requests whose first line matches, and neither passes them on nor answers them."""

    pattern, left = b"", 0

    def __init__(self, url: str) -> None:
        self.swallowed: list[dict[str, object]] = []
        super().__init__(url)

    def swallow(self, pattern: str, count: int = 1) -> None:
        self.pattern, self.left = pattern.encode(), count

    def carry_requests(self, source: Socket, sink: Socket) -> None:
        while data := source.recv(1 << 16):
            line, began = data[:2000].split(b"\r\n")[0], time.monotonic()
            with self.lock:
                if is_swallowed := self.left > 0 and line.endswith(b" HTTP/1.1") and re.match(self.pattern, line):
                    self.left -= 1
                    self.swallowed.append(request := {"line": line.decode(), "at": began})
            if is_swallowed:
                while source.recv(1 << 16):
                    pass
                request["given_up_after"] = time.monotonic() - began
                return
            sink.sendall(data)


class Tap(Relay):
    """Carries whole HTTP requests. `before` and `after` are called around each request, and may hold it up.

    Each is given the request's number and first line. If it returns true, the connection is closed.
    With several `urls`, it is a load balancer, and `choose` picks one by the request's number.
    """

    def __init__(self, *urls: str, before: Hook | None = None, after: Hook | None = None, choose: Callable[[int], int] = lambda _: 0) -> None:
        self.targets = [host_and_port(url) for url in urls]
        self.before, self.after, self.choose = before, after, choose
        self.seen: list[str] = []
        # Takes the place of `deliver`: it is given each request whole, and returns the answer.
        self.handle: Callable[[bytes], bytes] | None = None
        super().__init__(urls[0])
        self.flag = f"--set=bucket.endpoint={self.url}"

    def deliver(self, request: bytes, target: int = 0) -> bytes:
        with socket.create_connection(self.targets[target]) as far, far.makefile("rb") as answers:
            far.sendall(request)
            return read_message(answers)

    def serve(self, near: Socket) -> None:
        with contextlib.suppress(OSError), near, near.makefile("rb") as requests:
            while request := read_message(requests):
                line = request.split(b"\r\n", 1)[0].decode()
                self.seen.append(line)
                number = len(self.seen)
                if self.before and self.before(number, line):
                    break
                answer = self.handle(request) if self.handle else self.deliver(request, self.choose(number))
                if (self.after and self.after(number, line)) or not answer:
                    break
                near.sendall(answer)

    def __exit__(self, *_: object) -> None:
        """A request that is still held up gets its answer."""
        self.stop_listening()


def host_and_port(address: str) -> tuple[str, int]:
    host, port = urlsplit(address if "//" in address else f"//{address}").netloc.split(":")
    return host, int(port)


def carry(source: Socket, sink: Socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


def until_closed(carrier: Callable[[Socket, Socket], None], source: Socket, sink: Socket) -> None:
    with contextlib.suppress(OSError):
        carrier(source, sink)
    hang_up(sink)


def hang_up(end: Socket) -> None:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


def read_message(stream: BinaryIO) -> bytes:
    """One HTTP request or answer. Empty at the end of the stream."""
    head = b""
    while (line := stream.readline()) not in (b"", b"\r\n"):
        head += line
    assert b"transfer-encoding: chunked" not in head.lower()
    length = re.search(rb"(?im)^content-length: *(\d+)", head)
    return head and head + b"\r\n" + stream.read(int(length[1]) if length else 0)
