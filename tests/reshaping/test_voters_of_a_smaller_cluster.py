"""The number of the catalog's voters, as a cluster shrinks."""

import time

from cluster import wait_until
from kits.operating import comes_true, operate

SMALL = {"log.capacity": "64MiB"}


def test_a_cluster_that_has_shrunk_still_survives_the_loss_of_a_zone(start_cluster):
    """promises.md: the catalog "has three voters, or five from seven brokers"."""
    cluster = start_cluster("--racks=3", brokers=7, shards=4, settings=SMALL)
    operate(cluster.brokers[1], "status", "--wait")
    for leaving in (6, 5, 4):
        assert "retired" in operate(cluster.brokers[1], "drain", f"--broker={leaving}")
        cluster.brokers[leaving].kill()
    # Brokers 0 and 3 are in rack-0, 1 in rack-1 and 2 in rack-2.
    comes_true(lambda: len(cluster.status()["catalog"]["replicas"]) == 3, 20)
    before = operate(cluster.brokers[1], "status", "--wait")
    assert "All is well" in before

    cluster.brokers[0].kill()
    cluster.brokers[3].kill()
    time.sleep(3)
    is_led = lambda log: log["leader"] in (1, 2)
    wait_until(lambda: all(map(is_led, cluster.status()["shards"])), "every shard to carry on")
    assert comes_true(lambda: is_led(cluster.status()["catalog"]), 30), (
        f"one zone of three took the catalog with it\n{before}\n{operate(cluster.brokers[1], 'status')}"
    )


def test_the_dead_brokers_of_a_lost_zone_can_be_drained(start_cluster):
    """operations.md: "To remove one for good, even a dead one, drain it"."""
    cluster = start_cluster("--racks=3", brokers=7, settings=SMALL | {"repair.after": "3s"})
    operate(cluster.brokers[1], "status", "--wait")
    zone = [it["id"] for it in cluster.status()["brokers"] if it["rack"] == "rack-0"]
    assert zone == [0, 3, 6]
    for dead in zone:
        cluster.brokers[dead].kill()

    def shards_are_rebuilt(status):
        return status["catalog"]["leader"] is not None and all(
            set(shard["in_sync"]) == set(shard["replicas"]) == set(shard["members"])
            for shard in status["shards"]
        )

    cluster.wait_for_all(shards_are_rebuilt, "every shard to have three live replicas again")
    for dead in zone:
        assert "Accepted" in operate(cluster.brokers[1], "drain", f"--broker={dead}", "--no-wait")

    is_done = comes_true(lambda: len(cluster.status()["brokers"]) == 4, 60)
    assert is_done, "the drains never end:\n" + operate(cluster.brokers[1], "status")
