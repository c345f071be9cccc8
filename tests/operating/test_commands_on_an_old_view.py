"""A `weir` command that looks first, and then acts, does not act on what is no longer so."""

import os
import pty
import subprocess
import time

import pytest

from cluster import WEIR
from kits.late_commands import QUICK, Operator, finish, head_and_bystander, log_in, relays_between, secured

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
    operator.run("acl create van --topic scans --operation read")
    with lagging(network, head, broker, view):
        operator.run("acl create van --topic payroll --operation read")
        time.sleep(0.1)
        command = Operator(broker).begin("acl delete van")
        time.sleep(0.5)
    code, said = finish(command)
    assert code != 0 or operator.acls() == [], said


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
