""""A cluster that lost power starts when all the voters are back" (P9), also at new addresses.

`join` is "the peer address of any other broker", and a machine's "addresses may differ".
"""

import json
import time

from confluent_kafka.admin import NewTopic

from kits.old_disks import holds_within, kill_at_once, reboot, status_of, troubles_of
from traffic import Topic


def test_brokers_that_return_at_new_addresses_find_each_other_through_a_third(start_cluster, ports):
    cluster = start_cluster(shards=1, settings={"log.capacity": "32MiB", "seal.interval": "1h"})
    admin = Topic(cluster).admin()
    # So that the catalog has a checkpoint and entries after it, as in any cluster that is in use.
    for hundred in range(30):
        topics = [NewTopic(f"topic-{hundred}-{number}".ljust(200, "x"), 1) for number in range(100)]
        for created in admin.create_topics(topics, request_timeout=60).values():
            created.result()
    fixed, *moved = cluster.brokers
    join = "--set=join=" + json.dumps([f"127.0.0.1:{cluster.peer_port(fixed)}"])
    commands = [broker.command for broker in moved]
    all_serve = lambda: all((status_of(it) or {}).get("caught_up") for it in cluster.brokers)

    for power_cut in range(1, 4):
        cluster.wait_in_sync()
        kill_at_once(*cluster.brokers)
        reboot(cluster, *cluster.brokers)
        fixed.restart()
        for broker, command in zip(moved, commands):
            time.sleep(1)
            broker.command = [*command, join, f"--set=peer.listen=127.0.0.1:{next(ports)}"]
            broker.restart()
        assert holds_within(30, all_serve), (
            f"after power cut {power_cut} all three run, and nothing starts: {troubles_of(fixed)}"
        )
