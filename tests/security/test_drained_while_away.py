"""A broker that was drained while it was away, and then comes back by itself."""

import contextlib
import struct
import subprocess
import time

import pytest
from confluent_kafka import admin

import raw_kafka as kafka
from cluster import WEIR, wait_until
from kits.operating import comes_true, operate
from secured import Secured

SMALL = {"log.capacity": "64MiB"}
DELETE_TOPICS = 20


def test_a_broker_that_was_drained_while_away_does_not_say_that_all_is_well(start_cluster):
    """`weir status --check` exits with 1 while anything is wrong."""
    cluster = start_cluster(brokers=4, settings=SMALL)
    first, drained = cluster.brokers[0], cluster.brokers[1]
    operate(first, "status", "--wait")
    drained.kill()
    assert "retired" in operate(first, "drain", f"--broker={drained.id}")
    drained.restart()
    wait_until(lambda: any("retired" in it for it in first.status()["troubles"]), "its return")
    time.sleep(10)

    check = [WEIR, "status", "--check", f"--admin={drained.admin}"]
    said = subprocess.run(check, capture_output=True, text=True)
    assert said.returncode == 1, said.stdout


# A pause stands for a frozen machine, or a broken link.
@pytest.mark.parametrize("go, come", [("kill", "restart"), ("pause", "resume")])
def test_a_deleted_user_cannot_delete_a_topic_through_a_broker_that_was_drained_while_away(tmp_path, go, come):
    """A broker keeps old rules only while it hears of no newer ones."""
    with Secured(tmp_path, brokers=4, **SMALL).start() as cluster:
        topic = cluster.create_topic()
        delete = (admin.AclOperation.DELETE, admin.ResourceType.TOPIC, topic)
        leaver = cluster.add_user(delete)

        first, drained = cluster.brokers[0], cluster.brokers[1]
        getattr(drained, go)()
        operate(first, "drain", f"--broker={drained.id}", *cluster.secret_flags)

        client, user = cluster.client(bootstrap=first.kafka), leaver["user"]
        for mechanism in (admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512):
            gone = admin.UserScramCredentialDeletion(user, mechanism)
            client.alter_user_scram_credentials([gone])[user].result()
        everything = admin.AclBindingFilter(
            admin.ResourceType.ANY, None, admin.ResourcePatternType.ANY, f"User:{user}", None,
            admin.AclOperation.ANY, admin.AclPermissionType.ANY,
        )  # fmt: skip
        assert client.delete_acls([everything])[everything].result()

        def logs_in(broker):
            with contextlib.suppress(OSError):
                return cluster.logged_in(broker.kafka, leaver)

        wait_until(lambda: not logs_in(first), "the user to be turned away")
        getattr(drained, come)()
        wait_until(lambda: any("retired" in it for it in first.status()["troubles"]), "its return")
        # It is connected to every broker, and the catalog has a leader.
        time.sleep(10)
        assert first.status()["catalog"]["leader"] is not None

        if link := logs_in(drained):
            with link, contextlib.suppress(OSError):
                body = struct.pack(">i", 1) + kafka.string(topic) + struct.pack(">i", 5000)
                link.sendall(kafka.frame(DELETE_TOPICS, 1, body))
                kafka.receive(link.makefile("rb"))
        is_gone = lambda: topic not in client.list_topics(timeout=30).topics
        assert not comes_true(is_gone, 5), "a user who no longer exists has deleted a topic"
        assert not link, "a user who no longer exists has logged in"
