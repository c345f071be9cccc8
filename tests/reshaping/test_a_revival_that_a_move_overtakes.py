"""P3 before cluster version 4, if a `Revive` is held up on its way while a partition is handed over to that shard."""

import json
import time

import pytest

from cluster import http, wait_until, weir
from kits.late_commands import Operator, finish, relays_between
from survivors import replace_disks
from test_retries_after_a_move import offset_of
from test_retries_after_an_early_move import BATCHES, SETTINGS
from traffic import Topic

BEGUN_LATER = pytest.mark.xfail(
    # No status says when a hand-over is archived. A `Revive` that comes sooner is rejected.
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="^the retry was stored again"),
    reason="before version 4 a Revive drops the move, and does not say which moves its survivor knew of",
)


@pytest.mark.parametrize("begun", ["before", pytest.param("afterwards", marks=BEGUN_LATER)])
def test_a_retry_is_stored_once_if_its_move_overtakes_a_revival(start_cluster, ports, begun):
    cluster = start_cluster("--set=tuning.newest_version=3", brokers=6, shards=2, settings=SETTINGS)
    with relays_between(cluster, ports) as network:
        topic, status = Topic(cluster, partitions=1), cluster.status()
        head = cluster.brokers[status["catalog"]["leader"]]
        source, target = sorted(status["shards"], key=lambda shard: head.id not in shard["replicas"])
        # A broker that has no copy has nothing to seal, so its first command is the `Revive`.
        reviver = next(cluster.brokers[id] for id in reversed(source["replicas"]) if id not in (head.id, source["leader"]))
        lost = sorted(set(target["replicas"]) - set(source["replicas"]), key=lambda id: id in status["catalog"]["replicas"])[:2]
        assert len(lost) == 2 and reviver.id not in target["replicas"], status
        shard = lambda: json.loads(http(f"{head.admin}/v1/topics/{topic.name}/shards?current"))[0]
        move = lambda to, *flags: weir("move", f"--topic={topic.name}", "--partition=0", f"--to={to['id']}", f"--admin={head.admin}", *flags)
        if shard() != source["id"]:
            move(source)
        cluster.wait_for_all(lambda status: not status["moves"], "that move to end")
        assert [offset_of(cluster, topic, batch) for batch in BATCHES] == [0, 1]

        replace_disks(*(cluster.brokers[id] for id in lost))
        wait_until(lambda: f"revive --shard {target['id']}" in str(reviver.status()["troubles"]), "the advice")
        cluster.wait_for_all(lambda status: len(status["catalog"]["in_sync"]) == len(status["catalog"]["replicas"]), "the voters")
        # No partition is handed over while the bucket is down.
        cluster.bucket.set_faults(down=True)
        if begun == "before":
            move(target, "--no-wait")
            wait_until(lambda: reviver.status()["moves"], "that broker to hear of the move")
        with network.cut((reviver.id, it.id) for it in cluster.brokers if it is not reviver):
            revival = Operator(reviver).begin(f"revive --shard {target['id']} --from {reviver.id} --accept-data-loss")
            wait_until(lambda: reviver.status()["shards"][target["id"]]["is_being_revived"], "the revival to begin")
            if begun == "afterwards":
                move(target, "--no-wait")
            cluster.bucket.set_faults()
            wait_until(lambda: shard() == target["id"], "the hand-over")
            time.sleep(3)  # It is archived meanwhile.
        code, said = finish(revival, 90)
        assert code == 0, said
        assert offset_of(cluster, topic, BATCHES[1]) == 1, "the retry was stored again"
