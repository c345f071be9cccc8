"""A change that is asked for once is made once, also if the broker that took it hears of the outcome late."""

import time

import pytest

from cluster import SMALL_LOG, pause_all, wait_until
from kits import any_request as wire
from kits.late_commands import PATIENCE, QUICK, Operator, finish, head_and_bystander, log_in, relays_between, secured, sleep_until
from kits.undone_changes import CHANGES

# How long the cut goes on once the change has taken effect. By the second, `weir` has asked another broker.
LATE = {"after_3s": PATIENCE + 0.3, "after_its_client_has_asked_again": 8}
NOT_CONTROLLER = 41


@pytest.fixture
def scene(start_cluster, tmp_path, ports, monkeypatch):
    settings = secured(tmp_path, monkeypatch) | {"auth.super_users": "ANONYMOUS"}
    cluster = start_cluster(shards=1, settings=QUICK | settings)
    log_in(cluster, settings)
    # A listener without logins, so that a request can be made by hand.
    for broker in cluster.brokers:
        broker.inside = f"127.0.0.1:{next(ports)}"
        broker.command += [f"--set=listeners.inside.listen={broker.inside}", "--set=listeners.inside.logins=false"]
    with relays_between(cluster, ports) as network:
        yield network, *head_and_bystander(cluster)


@pytest.mark.parametrize("name, outcome", [*(("retention", it) for it in LATE), ("grant", "after_3s")])
def test_a_change_is_not_made_again_after_it_was_undone(scene, name, outcome):
    (network, head, broker), change = scene, CHANGES[name]
    operator = Operator(head)
    for step in change.before:
        operator.run(*step)

    with network.cut([(head.id, broker.id)]):
        first = Operator(broker).begin(*change.first)
        wait_until(lambda: change.look(operator) == change.after_first, "the change to take effect", 10)
        seen = time.monotonic()
        for step in change.later:
            operator.run(*step)
        assert change.look(operator) == change.after_later
        sleep_until(seen + LATE[outcome])
    finish(first)

    # Long enough for a seal and for retention.
    time.sleep(4)
    assert change.look(operator) == change.after_later


def create(link):
    topics = [{"Name": "routes", "NumPartitions": 3, "ReplicationFactor": -1}]
    link.send("CreateTopics", 7, Topics=topics, timeoutMs=25_000)
    return "Topics"


def grow(link):
    link.send("CreatePartitions", 3, Topics=[{"Name": "scans", "Count": 8, "Assignments": None}], TimeoutMs=25_000)
    return "Results"


@pytest.mark.parametrize("change", [create, grow])
def test_a_change_that_took_effect_is_not_refused_for_good(start_cluster, change):
    cluster = start_cluster(settings=SMALL_LOG)
    wire.create_topic(cluster.brokers[0].kafka, "scans", 4)
    cluster.wait_in_sync()
    leader = cluster.brokers[cluster.status()["catalog"]["leader"]]
    others = [broker for broker in cluster.brokers if broker is not leader]
    with wire.Link(leader.kafka) as link:
        # The catalog has no majority for five seconds, from the moment of the one and only request.
        pause_all(others)
        field = change(link)
        time.sleep(5)
        for broker in others:
            broker.resume()
        (result,) = link.receive()[field]
    assert result["ErrorCode"] in (0, NOT_CONTROLLER), f"nobody else has made this change, and yet: {result}"
