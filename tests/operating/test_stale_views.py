"""Commands at a broker whose view of the cluster is old or empty.

A `weir` command that looks first, and then acts, does not act on what is no longer so.
"""

import contextlib
import http.client
import json
import os
import pty
import signal
import subprocess
import time

import pytest

from cluster import SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire
from kits.founding_by_hand import Site, answer
from kits.late_commands import QUICK, Operator, finish, head_and_bystander, log_in, secured, within
from kits.single_links import relays_between, settle
from relay import Tap
from traffic import Topic

VIEWS = ["is_behind"]


@pytest.fixture
def scene(start_cluster, tmp_path, ports, monkeypatch):
    settings = secured(tmp_path, monkeypatch)
    cluster = start_cluster(shards=1, settings=QUICK | settings)
    log_in(cluster, settings)
    with relays_between(cluster, ports) as network:
        yield network, *head_and_bystander(cluster)


def lagging(network, head, broker, view):
    """For under a second, so the broker has no reason to doubt itself."""
    time.sleep(0.5)
    return network.cut([(head.id, broker.id)] if view == "is_behind" else [])


@pytest.mark.parametrize("view", VIEWS)
def test_weir_acl_delete_leaves_none_of_the_acls_that_it_was_asked_to_delete(scene, view):
    network, head, broker = scene
    operator = Operator(head)
    term = lambda: head.status()["catalog"]["term"]
    first_term = term()
    operator.run("acl create van --topic scans --operation read")
    with lagging(network, head, broker, view):
        operator.run("acl create van --topic payroll --operation read")
        time.sleep(0.1)
        command = Operator(broker).begin("acl delete van")
        time.sleep(0.5)
    code, said = finish(command)
    # After an election, the broker that is asked may hear of the deletion a moment late.
    assert code != 0 or operator.acls() == [] or within(30, lambda: term() > first_term and operator.acls() == []), said


@pytest.mark.parametrize("view", VIEWS)
def test_weir_user_set_password_does_not_bring_back_a_deleted_user(scene, view):
    network, head, broker = scene
    operator = Operator(head)
    operator.run("user create van", "chalk")
    with lagging(network, head, broker, view):
        operator.run("user delete van")
        time.sleep(0.1)
        command = Operator(broker).begin("user set-password van", "crayon")
        time.sleep(0.5)
    _, said = finish(command)
    assert operator.passwords("van", "crayon") == [], said


def test_weir_user_create_does_not_replace_the_password_of_a_user_that_exists(scene):
    network, head, broker = scene
    operator = Operator(head)
    with lagging(network, head, broker, "is_behind"):
        operator.run("user create van", "chalk")
        time.sleep(0.1)
        command = Operator(broker).begin("user create van", "crayon")
        time.sleep(0.5)
    code, said = finish(command)
    assert code != 0 and operator.passwords("van", "chalk") == ["chalk"], said


@pytest.mark.parametrize("topic", ["is_created_again", "control"])
def test_weir_topic_trim_deletes_only_the_records_that_it_asked_about(start_cluster, topic):
    """No fault. The question is on the screen while somebody else replaces the topic. In the control they only write."""
    operator = Operator(start_cluster(shards=1, settings=QUICK).brokers[0])
    operator.run("topic create scans")
    operator.write("scans", 100, "old")

    keyboard, terminal = pty.openpty()
    command = subprocess.Popen([WEIR, *operator.arguments("topic trim scans --before end")], stdin=terminal, stderr=subprocess.PIPE)
    try:
        asked = b""
        while b"[y/N]" not in asked:
            asked += os.read(command.stderr.fileno(), 200) or pytest.fail(asked.decode())
        if topic == "is_created_again":
            operator.run("topic delete scans")
            operator.run("topic create scans")
        operator.write("scans", 150, "new")
        os.write(keyboard, b"y\n")
        command.wait(60)
    finally:
        command.kill()
        os.close(keyboard)
        os.close(terminal)
    assert operator.count("scans") == 150


APPEND, TOPIC = 2, 2
LIST = "leader.replication.throttled.replicas"


def test_two_appends_that_succeed_both_count(start_cluster):
    """APPEND and SUBTRACT change the list that a topic has, and not one that it had."""
    cluster = start_cluster(settings=SMALL_LOG)
    address = cluster.brokers[0].kafka
    wire.create_topic(address, "scans", 4)
    resource = {"ResourceType": TOPIC, "ResourceName": "scans"}
    links, items = [wire.Link(address) for _ in range(8)], {f"{number}:0" for number in range(8)}
    for link, item in zip(links, items):
        change = {"Name": LIST, "ConfigOperation": APPEND, "Value": item}
        link.send("IncrementalAlterConfigs", 1, Resources=[resource | {"Configs": [change]}])
    appended = {item for link, item in zip(links, items) if link.receive()["Responses"][0]["ErrorCode"] == 0}

    def has_all():
        answer = wire.ask(address, "DescribeConfigs", 4, Resources=[resource | {"ConfigurationKeys": [LIST]}])
        return appended <= set(answer["Results"][0]["Configs"][0]["Value"].split(","))

    wait_until(has_all, f"the list to have all of {appended}, which were answered with success", 10)


# --- `weir resume` and `weir drain` report success only if it is so.


@pytest.mark.parametrize("asked", ["before it has joined"])
def test_resume_at_a_new_broker_resumes_or_fails(tmp_path, asked):
    with Site(tmp_path) as site:
        Topic(site.found()).write(100)
        site.wait_sealed()
        site.lose_every_disk()
        site.run("restore", "--accept-data-loss")

        # The guide starts the brokers "in any order".
        founder, first, last = site.brokers
        first.restart()
        wait_until(lambda: answer(f"{first.admin}/healthz"), "its admin port")
        if asked.startswith("control"):
            site.start([founder, last])
        resume = subprocess.Popen([WEIR, "resume", site.admin(first.id)], stdout=subprocess.PIPE, text=True)
        # It may wait for the others.
        with contextlib.suppress(subprocess.TimeoutExpired):
            resume.wait(60)
        if not asked.startswith("control"):
            site.start([founder, last])
        said = resume.communicate(timeout=60)[0]

        assert resume.returncode != 0 or site.status()["writable"], f"{said}{site.status()['troubles']}"


def test_no_command_concludes_anything_from_a_broker_that_has_not_joined(tmp_path):
    """The admin ports are behind a load balancer, and the broker that is to take another's place starts."""
    with Site(tmp_path, brokers=5) as site:
        site.found(brokers=4)
        first, _, leaving, spare, new = site.brokers
        # With its only spare down, the drain cannot end.
        spare.kill()
        new.command += [f"--set=join=127.0.0.1:{site.port + 74}", f"--set=peer.listen=127.0.0.1:{site.port + 73}"]
        new.restart()
        wait_until(lambda: answer(f"{new.admin}/healthz"), "its admin port")
        assert not new.status()["writable"]

        for words in (["resume"], ["upgrade", "finish"], ["revive", "--shard=0", "--dry-run"]):
            ran = subprocess.run([WEIR, *words, site.admin(new.id)], capture_output=True, text=True, timeout=60)
            assert ran.returncode == 1 and "there is no shard" not in ran.stderr, ran

        # The drain's first look and its order reach a broker that has joined, and its next look does not.
        with Tap(first.admin, new.admin, choose=lambda number: int(number == 3)) as balancer:
            command = [WEIR, "drain", f"--broker={leaving.id}", f"--admin={balancer.url}"]
            drain = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            wait_until(lambda: drain.poll() is not None or len(balancer.seen) > 6, "the drain to look again")
            drain.kill()
        assert "switched off" not in drain.communicate()[0]


def ask_to_move(broker):
    """The answer's status, or None while the port is closed. `weir move` would start too slowly to come so early."""
    order = json.dumps({"topic": "scans", "partition": 0, "to": 0})
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(broker.admin.removeprefix("http://"))) as link:
        link.request("POST", "/v1/move", order, {"content-type": "application/json"})
        return link.getresponse().status
    return None


def test_a_broker_that_was_just_wiped_calls_no_partition_unknown(start_cluster):
    """A broker that has yet to copy the catalog does not judge a move by its empty one."""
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


def test_a_restarted_broker_opens_its_port_only_with_the_topics_that_came_meanwhile(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG | {"topics.auto_create": "false"})
    first, _, last = cluster.brokers

    def listed():
        with contextlib.suppress(ConnectionRefusedError):
            return wire.ask(last.kafka, "Metadata", 9, Topics=None)

    for name in "first", "second", "third":
        cluster.wait_in_sync()
        last.kill(signal.SIGTERM)
        weir("topic", "create", name, "--if-not-exists", f"--bootstrap={first.kafka}")
        time.sleep(3)  # The catalog's leader now tries that broker only seldom.
        term = first.status()["catalog"]["term"]
        last.restart()
        topics = wait_until(listed, "its port to open", 120, 0.001)["Topics"]
        cluster.wait_in_sync()
        # Beside a catalog that has no leader, it rightly serves with what it has.
        assert name in [it["Name"] for it in topics] or first.status()["catalog"]["term"] > term


def test_consume_leaves_out_no_partition_that_a_restarted_broker_cannot_learn_of(start_cluster, ports):
    cluster = start_cluster(settings=SMALL_LOG)
    with relays_between(cluster, ports) as network:
        head, stale = head_and_bystander(cluster)
        at = f"--bootstrap={head.kafka}"
        weir("topic", "create", "scans", "--partitions=1", "--if-not-exists", at)
        cluster.wait_in_sync()
        stale.kill(signal.SIGTERM)
        weir("topic", "alter", "scans", "--partitions=2", at)
        weir("produce", "scans", "--partition=1", at, input="parcel\n")
        with network.cut([(head.id, stale.id), (stale.id, head.id)]):
            stale.restart()

            def is_open():
                with contextlib.suppress(OSError, EOFError):
                    return wire.ask(stale.kafka, "ApiVersions", 0)

            wait_until(is_open, "its port to open")
            assert weir("consume", "scans", f"--bootstrap={stale.kafka}") == "parcel\n"
