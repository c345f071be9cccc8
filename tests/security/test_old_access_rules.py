"""A broker that is behind or retired lets nobody in by users and ACLs that it can know to be old (P9)."""

import contextlib
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import admin

import raw_kafka
from cluster import wait_until, weir
from kits.old_disks import LOGS_ALONE, holds_within
from secured import Secured
from traffic import Topic

DELETE_TOPICS = 20
DELETE = (admin.AclOperation.DELETE, admin.ResourceType.TOPIC, "scans")
WRITE = (admin.AclOperation.WRITE, admin.ResourceType.TOPIC, "scans")


def writes(cluster, broker, login, partitions):
    """Whether the user can log in at this broker, and have a record acknowledged."""
    with contextlib.suppress(OSError), cluster.logged_in(broker.kafka, login) as link:
        answers = link.makefile("rb")
        for partition in partitions:
            records = raw_kafka.batch(raw_kafka.record(b"by a user who was deleted"))
            link.sendall(raw_kafka.produce_frame("scans", partition, records))
            answer = raw_kafka.receive(answers)
            if answer and raw_kafka.produce_error("scans", answer) == 0:
                return True


def logs_in(cluster, broker, login):
    with contextlib.suppress(OSError), cluster.logged_in(broker.kafka, login):
        return True
    return False


def delete_user(cluster, login):
    client, user = cluster.client(), login["user"]
    for mechanism in admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512:
        deletion = admin.UserScramCredentialDeletion(user, mechanism)
        client.alter_user_scram_credentials([deletion])[user].result()


def test_a_user_who_was_deleted_meanwhile_gets_nothing_from_a_restarted_broker(tmp_path):
    with Secured(tmp_path, brokers=5, shards=5, **LOGS_ALONE) as cluster:
        cluster.start()
        topic = Topic(cluster, partitions=10)
        login = cluster.add_user(WRITE)
        cluster.wait_in_sync()
        status = cluster.status()
        voters = status["catalog"]["replicas"]
        # A shard that keeps its majority without two of the catalog's voters.
        shard = next(
            it for it in status["shards"] if len(set(it["replicas"]) & set(voters)) == 1
        )
        (witness,) = set(shard["replicas"]) & set(voters)
        restarted = cluster.brokers[next(id for id in shard["replicas"] if id != witness)]
        topic.keep_to_shard(shard)

        restarted.kill(signal.SIGTERM)
        delete_user(cluster, login)
        up = [broker for broker in cluster.brokers if broker.pid]
        is_refused = lambda broker: not logs_in(cluster, broker, login)
        wait_until(lambda: all(map(is_refused, up)), "every running broker to know")

        for id in set(voters) - {witness}:
            cluster.brokers[id].kill()
        is_leaderless = lambda: cluster.brokers[witness].status()["catalog"]["leader"] is None
        wait_until(is_leaderless, "the catalog to lose its leader")
        restarted.restart()
        until, logged_in, wrote = time.monotonic() + 20, False, False
        while time.monotonic() < until and not wrote:
            logged_in |= logs_in(cluster, restarted, login)
            wrote = writes(cluster, restarted, login, topic.partitions)
            time.sleep(0.2)
        assert not logged_in, f"the deleted user logged in; its record was acknowledged: {bool(wrote)}"


def test_a_deleted_user_deletes_no_topic_as_a_broker_starts_in_a_healthy_cluster(tmp_path):
    with Secured(tmp_path, shards=1, **LOGS_ALONE) as cluster:
        cluster.start()
        Topic(cluster).write(100)
        *others, restarted = cluster.brokers
        body = struct.pack(">i", 1) + raw_kafka.string("scans") + struct.pack(">i", 5000)

        def knock(login, until):
            while time.monotonic() < until:
                with contextlib.suppress(OSError), cluster.logged_in(restarted.kafka, login) as link:
                    link.sendall(raw_kafka.frame(DELETE_TOPICS, 1, body))
                    return raw_kafka.receive(link.makefile("rb"))
                time.sleep(0.002)

        for restart in range(1, 13):
            login = cluster.add_user(DELETE)
            cluster.wait_in_sync()
            restarted.kill(signal.SIGTERM)
            delete_user(cluster, login)
            wait_until(lambda: not any(logs_in(cluster, it, login) for it in others), "the deletion")
            with ThreadPoolExecutor() as knockers:
                for _ in range(3):
                    knockers.submit(knock, login, time.monotonic() + 3)
                restarted.restart()
            topics = cluster.client(bootstrap=others[0].kafka).list_topics(timeout=30).topics
            assert "scans" in topics, f"at restart {restart}, a deleted user deleted the topic"


def test_a_deleted_user_deletes_no_topic_through_a_retired_broker(tmp_path):
    with Secured(tmp_path, brokers=4, shards=2, **LOGS_ALONE) as cluster:
        cluster.start()
        topic = Topic(cluster)
        topic.write(100)
        login = cluster.add_user(DELETE)
        *staying, retired = cluster.brokers
        said = weir("drain", f"--broker={retired.id}", f"--admin={staying[0].admin}", *cluster.secret_flags)
        assert "retired" in said
        wait_until(lambda: not retired.status()["caught_up"], "it to say that it serves no client")
        cluster.bootstrap = ",".join(broker.kafka for broker in staying)

        client, user = cluster.client(), login["user"]
        for mechanism in admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512:
            deletion = admin.UserScramCredentialDeletion(user, mechanism)
            client.alter_user_scram_credentials([deletion])[user].result()
        is_refused = lambda broker: not logs_in(cluster, broker, login)
        wait_until(lambda: all(map(is_refused, staying)), "the others to refuse the user")
        holds_within(5, lambda: is_refused(retired))

        logged_in = False
        with contextlib.suppress(OSError), cluster.logged_in(retired.kafka, login) as link:
            logged_in = True
            body = struct.pack(">i", 1) + raw_kafka.string("scans") + struct.pack(">i", 5000)
            link.sendall(raw_kafka.frame(DELETE_TOPICS, 1, body))
            raw_kafka.receive(link.makefile("rb"))
        is_gone = holds_within(3, lambda: "scans" not in client.list_topics(timeout=30).topics)
        assert not is_gone, "a user who had been deleted has deleted the topic, with its 100 records"
        assert not logged_in, "a user who had been deleted has logged in"
