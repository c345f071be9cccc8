"""A broker that has yet to copy the catalog does not judge a move by its empty one."""

import contextlib
import http.client
import json
import time

from kits.late_commands import QUICK, Operator, head_and_bystander, settle


def ask_to_move(broker):
    """The answer's status, or None while the port is closed. `weir move` would start too slowly to come so early."""
    order = json.dumps({"topic": "scans", "partition": 0, "to": 0})
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(broker.admin.removeprefix("http://"))) as link:
        link.request("POST", "/v1/move", order, {"content-type": "application/json"})
        return link.getresponse().status
    return None


def test_a_broker_that_was_just_wiped_calls_no_partition_unknown(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK)
    settle(cluster)
    head, broker = head_and_bystander(cluster)
    Operator(head).run("topic create scans")
    for _ in range(3):
        broker.kill()
        broker.wipe()
        broker.restart()
        deadline = time.monotonic() + 60
        while (status := ask_to_move(broker)) != 200:
            assert status != 404 and time.monotonic() < deadline
            time.sleep(0.001)
        cluster.wait_in_sync()
