"""Bad input gets an error or a closed connection. It takes no memory and writes nothing."""

import contextlib
import random
import socket
import struct
import tomllib
import zlib

import raw_kafka as kafka
from raw_kafka import batch, frame, record, sized, string
from raw_peers import greeting_of_an_empty_broker
from traffic import MB, Topic

SMALL = {"log.capacity": "64MiB"}
HUGE = struct.pack(">i", 0x7FFF_FFFF)


@contextlib.contextmanager
def unharmed(cluster):
    topic = Topic(cluster, partitions=1)
    before = [broker.peak_memory() for broker in cluster.brokers]
    yield topic
    for broker, peak in zip(cluster.brokers, before):
        assert broker.peak_memory() - peak < 200 * MB
    topic.write(10)
    assert topic.bounds(0) == (0, 10)
    topic.check()
    assert "panicked" not in cluster.logs(lines=10_000)


def is_closed_after(address, data, hang_up=False):
    with kafka.connect(address) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(data)
        if hang_up:
            connection.shutdown(socket.SHUT_WR)
        while connection.recv(1 << 16):
            pass
    return True


def bomb():
    """One record of a GB of zeros, in a MB."""
    size, gzip = 1000 << 20, zlib.compressobj(9, wbits=31)
    head = b"\0\0\0" + kafka.varint(-1) + kafka.varint(size)
    start = gzip.compress(kafka.varint(len(head) + size + 1) + head) + gzip.flush(zlib.Z_FULL_FLUSH)
    zeros = gzip.compress(bytes(50 << 20)) + gzip.flush(zlib.Z_FULL_FLUSH)
    return start + zeros * 20


def test_a_bad_frame_closes_its_connection(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    address = cluster.bootstrap
    with unharmed(cluster) as topic:
        good = kafka.produce_frame(topic.name, 0, batch(record(b"never whole")))
        frames = {
            "empty": sized(b""),
            "shorter than a header": sized(b"\0\0\0"),
            "of a negative size": struct.pack(">i", -5),
            "oversized": HUGE + bytes(1000),
            "shorter than its body": sized(good[4:-5]),
            "of an unknown API": frame(999, 0, b""),
            "of an unknown version": frame(kafka.FETCH, 99, b""),
            "with too many topics": frame(kafka.PRODUCE, 3, struct.pack(">hhi", -1, -1, 0) + HUGE),
            "with too many names": frame(kafka.METADATA, 1, HUGE + string("a")),
            "with too many partitions": frame(
                kafka.FETCH, 4, bytes(17) + struct.pack(">i", 1) + string("a") + HUGE
            ),
            "of HTTP": b"GET / HTTP/1.1\r\n\r\n",
        }
        for name, data in frames.items():
            assert kafka.exchange(address, data) is None, name
        assert is_closed_after(address, good[:-1], hang_up=True)

        noise = random.Random(1)
        for _ in range(3000):
            body = bytes(noise.choices([0, 0, 0, 1, 2, 0x7F, 0x80, 0xFF], k=noise.randrange(60)))
            is_closed_after(
                address, frame(noise.randrange(50), noise.randrange(13), body), hang_up=True
            )


def test_a_bad_batch_is_refused_for_good(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    one, invalid = record(b"one"), {kafka.CORRUPT_MESSAGE, kafka.INVALID_RECORD}
    batches = {
        "with a wrong checksum": (batch(one)[:-2] + b"X\0", {kafka.CORRUPT_MESSAGE}),
        "cut short": (batch(one)[:-2], invalid),
        "with fewer records than it says": (batch(one, count=2), invalid),
        "with more records than it says": (batch(one + record(b"two", 1)), invalid),
        "with a gap in its offsets": (batch(one + record(b"two", 2), count=2), invalid),
        "that is not the gzip it says": (batch(one, codec=1), invalid),
        "too large": (batch(record(bytes(1_100_000))), {kafka.MESSAGE_TOO_LARGE}),
        "that is a bomb": (batch(bomb(), codec=1), invalid | {kafka.MESSAGE_TOO_LARGE}),
    }
    assert len(batches["that is a bomb"][0]) < 1 << 20
    with unharmed(cluster) as topic:
        for name, (data, codes) in batches.items():
            assert kafka.produce(cluster.brokers[0], topic.name, 0, data) in codes, name
        assert kafka.produce(cluster.brokers[0], Topic(cluster, "good").name, 0, batch(one)) == 0


def test_bad_input_on_the_peer_port_closes_its_connection(start_cluster):
    cluster = start_cluster(settings=SMALL)
    address = tomllib.loads((cluster.dir / "broker-0.toml").read_text())["peer"]["listen"]
    greeting = greeting_of_an_empty_broker(77)

    def message(body):
        return struct.pack("<II", len(body), kafka.crc32c(body)) + body

    with unharmed(cluster):
        for data in [
            b"GET / HTTP/1.1\r\n\r\n",
            b"WEIR" + HUGE,
            b"WEIR" + sized(b"\xff" * 99),
            b"WE",
        ]:
            assert is_closed_after(address, data)
        for data in [b"\xff" * 8, message(b"\xff" * 50), message(b"abc")[:-1] + b"x"]:
            assert is_closed_after(address, greeting + data)
        assert "corrupted on its way" in cluster.logs(), "the greeting was not accepted"

        with contextlib.ExitStack() as stack:
            for _ in range(50):
                liar = stack.enter_context(kafka.connect(address))
                liar.sendall(greeting + struct.pack("<II", 500 << 20, 0) + b"a little")
        noise = random.Random(1)
        for _ in range(3000):
            body = bytes(noise.choices([0, 0, 1, 1, 2, 3, 5, 0x7F, 0xFF], k=noise.randrange(40)))
            is_closed_after(address, greeting + message(body), hang_up=True)


def test_fetches_whose_clients_hang_up_do_not_pile_up(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL)
    wide = Topic(cluster, "wide", partitions=2000)
    partitions = b"".join(struct.pack(">iqi", index, 0, 1000) for index in wide.partitions)
    head = struct.pack(">iiiibi", -1, 30_000, 1, 1000, 0, 1) + string(wide.name)
    fetch = frame(kafka.FETCH, 4, head + struct.pack(">i", len(wide.partitions)) + partitions)
    with unharmed(cluster):
        for _ in range(3000):
            assert is_closed_after(cluster.bootstrap, fetch, hang_up=True)
