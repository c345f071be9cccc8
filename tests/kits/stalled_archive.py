"""A bucket that answers, but stores no part of the catalog's archive."""

import contextlib
import re
from collections.abc import Iterator

from cluster import Cluster
from relay import Tap


@contextlib.contextmanager
def stalled_archive(cluster: Cluster) -> Iterator[Tap]:
    """It restarts the cluster's only broker. To end the stall, set the tap's `handle` to `None`."""
    with Tap(cluster.bucket.url) as tap:
        (broker,) = cluster.brokers
        broker.kill()
        broker.command.append(tap.flag)
        broker.restart()
        cluster.wait_in_sync()
        cluster.wait_sealed()
        refusal = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n"
        tap.handle = lambda request: refusal if re.match(rb"PUT \S*/archive/slots/", request) else tap.deliver(request)
        yield tap
