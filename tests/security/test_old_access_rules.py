"""A broker that is behind or retired lets nobody in by users and ACLs that it can know to be old (P9)."""

import contextlib
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from confluent_kafka import admin

import raw_groups
import raw_kafka
from cluster import SLOWEST_BUCKET, WEIR, basic_login, http, wait_until, weir
from kits.hostile_user import SETTINGS, ask
from kits.old_disks import LOGS_ALONE, holds_within
from kits.operating import comes_true, operate
from kits.single_links import between, catalog_leader, relays_between, take_the_catalog_from, within
from kits.stalled_archive import stalled_archive
from secured import MECHANISMS, Secured, is_listening
from traffic import Topic

FETCH = 1
DELETE_TOPICS = 20
TOPIC_AUTHORIZATION_FAILED = 29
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


# --- A broker that was drained while it was away, and then comes back by itself.

SMALL = {"log.capacity": "64MiB"}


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
                body = struct.pack(">i", 1) + raw_kafka.string(topic) + struct.pack(">i", 5000)
                link.sendall(raw_kafka.frame(DELETE_TOPICS, 1, body))
                raw_kafka.receive(link.makefile("rb"))
        is_gone = lambda: topic not in client.list_topics(timeout=30).topics
        assert not comes_true(is_gone, 5), "a user who no longer exists has deleted a topic"
        assert not link, "a user who no longer exists has logged in"


# --- A user is deleted while it has a connection to a shard's leader that does not hear the catalog's.

CREATE_ACLS, DELETE_ACLS, ALTER_CREDENTIALS = 30, 31, 51
LOOK = ("DESCRIBE", "BROKER", "kafka-cluster")


def deletion_of(leaver):
    gone = b"".join(raw_groups.compact(leaver["user"].encode()) + bytes([it, 0]) for it in [1, 2])
    return raw_kafka.frame(ALTER_CREDENTIALS, 0, b"\0" + raw_groups.compact(gone, 2) + b"\1\0")


def delete(as_admin, leaver):
    answer = ask(as_admin, deletion_of(leaver))
    assert answer[-5:] == bytes(5), "the user was not deleted"


@pytest.fixture
def deleted(tmp_path, ports):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = cluster.start().create_topic(1)
        leaver = cluster.add_user(("ALL", "TOPIC", topic), ("ALL", "GROUP", "billing"), LOOK)
        # Each is restarted for the relays, and then runs this build.
        network = stack.enter_context(relays_between(cluster, ports))
        lagging = cluster.leader()
        take_the_catalog_from(cluster, lagging)
        current = catalog_leader(cluster)
        link = stack.enter_context(cluster.logged_in(lagging.kafka, leaver))
        commit = raw_groups.commit("billing", topic, [(0, 0, "")])
        assert within(20, lambda: raw_groups.commit_errors(topic, ask(link, commit)) == [0])
        as_admin = stack.enter_context(cluster.logged_in(current.kafka, cluster.login("admin", cluster.admin_password)))

        stack.enter_context(network.cut(between(lagging, [current])))
        delete(as_admin, leaver)
        # By then the third broker's heartbeats have told of it.
        time.sleep(1.5)
        yield SimpleNamespace(link=link, topic=topic, broker=lagging, login=leaver)


def answer_to(link, request):
    with contextlib.suppress(OSError):
        return ask(link, request)


def test_a_deleted_user_deletes_no_group_at_a_lagging_broker_and_is_soon_hung_up_on(deleted):
    answer = answer_to(deleted.link, raw_kafka.frame(raw_groups.DELETE, 0, raw_groups.array([raw_kafka.string("billing")])))
    assert not answer or answer[-2:] != bytes(2), "a deleted user has deleted a group"
    metadata = raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", -1))
    assert within(20, lambda: not answer_to(deleted.link, metadata)), "a deleted user is still answered"


def assert_writes_nothing(deleted):
    answer = answer_to(deleted.link, raw_kafka.produce_frame(deleted.topic, 0, raw_kafka.batch(raw_kafka.record(b"late"))))
    error = struct.unpack_from(">h", answer, 16 + len(raw_kafka.string(deleted.topic)))[0] if answer else None
    assert error != 0, "a deleted user's record was acknowledged"


def test_a_deleted_user_writes_nothing_once_a_lagging_broker_has_heard_of_newer_rules(deleted):
    assert_writes_nothing(deleted)


def test_a_deleted_user_cannot_read_the_status_page_of_a_lagging_broker(deleted):
    with pytest.raises(OSError, match="401"):
        http(f"{deleted.broker.admin}/", headers=basic_login(deleted.login["user"], deleted.login["password"]))
    assert deleted.broker.status()


# --- Brokers that hear nothing of a revocation from the others.

EVERY_TOPIC = raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", -1))


@pytest.mark.parametrize("faults", [{}, SLOWEST_BUCKET], ids=["quick bucket", "slow bucket"])
def test_a_broker_that_hears_no_other_tells_a_deleted_user_nothing(tmp_path, ports, faults):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = cluster.start().create_topic(1)
        leaver, stayer = (cluster.add_user(("ALL", "TOPIC", topic), LOOK) for _ in range(2))
        alone, *rest = cluster.brokers
        network = stack.enter_context(relays_between(cluster, ports))
        leaving = stack.enter_context(cluster.logged_in(alone.kafka, leaver))
        is_told = lambda link: topic.encode() in (answer_to(link, EVERY_TOPIC) or b"")
        assert is_told(leaving)

        stack.enter_context(network.cut(between(alone, rest)))
        wait_until(lambda: rest[0].status()["catalog"]["leader"] in [it.id for it in rest], "the others to go on")
        cluster.bucket.set_faults(**faults)
        with cluster.logged_in(rest[0].kafka, cluster.login("admin", cluster.admin_password)) as link:
            delete(link, leaver)

        wait_until(lambda: not logs_in(cluster, alone, leaver), "the broker to read the archive", 60)
        assert not answer_to(leaving, EVERY_TOPIC), "a deleted user's open connection is told of topics"
        with pytest.raises(OSError, match="401"):
            http(f"{alone.admin}/", headers=basic_login(leaver["user"], leaver["password"]))
        assert is_listening(alone.kafka) and logs_in(cluster, alone, stayer)
        with cluster.logged_in(alone.kafka, stayer) as again:
            assert is_told(again), "a user who has lost nothing is turned away"


def test_a_shard_whose_majority_is_cut_off_serves_only_those_who_keep_their_rights(tmp_path, ports):
    with Secured(tmp_path, brokers=5, shards=5, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = Topic(cluster.start(), partitions=10)
        deleted, renewed, stayer = (cluster.add_user(WRITE) for _ in range(3))
        network = stack.enter_context(relays_between(cluster, ports))
        status = cluster.status()
        rest = [cluster.brokers[it] for it in status["catalog"]["replicas"]]
        corner = [it for it in cluster.brokers if it not in rest]
        topic.keep_to_shard(next(it for it in status["shards"] if all(broker.id in it["replicas"] for broker in corner)))
        writes_there = lambda login: any(writes(cluster, it, login, topic.partitions) for it in corner)

        stack.enter_context(network.cut([link for it in corner for link in between(it, rest)]))
        wait_until(lambda: writes_there(deleted), "the shard to go on in its corner")
        cluster.bootstrap = ",".join(it.kafka for it in rest)
        client, user = cluster.client(), renewed["user"]
        for mechanism in MECHANISMS:
            new = admin.UserScramCredentialUpsertion(user, admin.ScramCredentialInfo(mechanism, 4096), b"a new one")
            client.alter_user_scram_credentials([new])[user].result()
        delete_user(cluster, deleted)

        wait_until(lambda: not any(logs_in(cluster, it, deleted) for it in corner), "the corner to read the archive", 60)
        assert not any(logs_in(cluster, it, renewed) for it in corner), "an old password is still taken"
        for login in [stayer, renewed | {"password": "a new one"}]:
            wait_until(lambda login=login: writes_there(login), "a user who has its rights to write")


def test_a_broker_that_reaches_neither_catalog_nor_bucket_closes_its_port_until_it_reaches_one(tmp_path):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
        topic = cluster.start().create_topic(1)
        van = cluster.add_user(("ALL", "TOPIC", topic))
        cluster.wait_in_sync()
        last, *others = cluster.brokers
        with cluster.logged_in(last.kafka, van) as link:
            cluster.bucket.set_faults(down=True)
            for broker in others:
                broker.kill()
            wait_until(lambda: not is_listening(last.kafka), "the port to close")
            wait_until(lambda: not answer_to(link, EVERY_TOPIC), "the connection to end")
        has_closed = lambda: "closed its Kafka ports" in str(last.status()["troubles"])
        wait_until(has_closed, "the status to say why")
        with pytest.raises(OSError, match="503"):
            http(f"{last.admin}/readyz")
        assert "\nweir_ready 0\n" in http(f"{last.admin}/metrics", headers=basic_login(van["user"], van["password"]))

        cluster.bucket.set_faults()
        wait_until(lambda: logs_in(cluster, last, van) and not has_closed(), "the archive to open the port")

        cluster.bucket.set_faults(down=True)
        last.kill()
        last.restart()
        assert not holds_within(5, lambda: is_listening(last.kafka)), "a restart has made its rules look recent"
        others[0].restart()
        wait_until(lambda: logs_in(cluster, last, van), "the catalog's leader to open the port")


def test_without_the_bucket_a_revocation_succeeds_only_if_every_broker_has_it(tmp_path):
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster:
        cluster.start().wait_in_sync()
        first, second = cluster.add_user(), cluster.add_user()
        cluster.bucket.set_faults(down=True)
        *up, down = cluster.brokers
        with cluster.logged_in(up[0].kafka, cluster.login("admin", cluster.admin_password)) as link:
            delete(link, first)
            assert not any(logs_in(cluster, it, first) for it in cluster.brokers)

            down.kill()
            wait_until(lambda: up[0].status()["catalog"]["leader"] in [it.id for it in up], "the others to go on")
            assert b"the bucket lacks it so far" in ask(link, deletion_of(second))
        wait_until(lambda: not any(logs_in(cluster, it, second) for it in up), "it to be in force all the same")


def test_a_deletion_of_acls_says_that_the_bucket_lacks_it(tmp_path):
    with Secured(tmp_path, brokers=1, shards=1) as cluster:
        acl = "van", "--topic=scans", "--operation=read", f"--dir={cluster.start().dir}"
        weir("user", "create", "van", acl[-1], input="a long password")
        weir("acl", "create", *acl)
        with stalled_archive(cluster):
            assert "a restore would undo it" in weir("acl", "delete", *acl, succeeds=False)


def test_a_revocation_that_a_broker_may_lack_does_not_succeed_by_being_repeated(tmp_path):
    """Weir's commands and franz-go repeat a request after 10 s, and take "no such user" for success then."""
    with Secured(tmp_path, shards=1, **SETTINGS) as cluster, ThreadPoolExecutor() as pool:
        cluster.start().wait_in_sync()
        first, second = cluster.add_user(WRITE), cluster.add_user()
        cluster.bucket.set_faults(down=True)
        *up, down = cluster.brokers
        down.kill()
        wait_until(lambda: up[0].status()["catalog"]["leader"] in [it.id for it in up], "the others to go on")
        of_any_user = b"\2" + raw_kafka.string("scans") + b"\3" + struct.pack(">hh", -1, -1) + b"\1\1"
        revocations = [deletion_of(first), raw_kafka.frame(DELETE_ACLS, 1, raw_groups.array([of_any_user]))]

        def send_twice(request):
            def answer():
                with contextlib.suppress(OSError), cluster.logged_in(up[0].kafka, administrator) as link:
                    said = ask(link, request)
                    # An election can leave its fate unknown.
                    return said and not any(it in said for it in [b"may or may not", b"may yet", b"behind"]) and said

            return [wait_until(answer, "an answer") for _ in range(2)]

        administrator = cluster.login("admin", cluster.admin_password)
        command = pool.submit(weir, "user", "delete", second["user"], f"--dir={cluster.dir}", succeeds=False)
        for answers in pool.map(send_twice, revocations):
            assert all(b"the bucket lacks it so far" in it for it in answers), answers
        assert "was deleted" not in command.result()


def deny_reading(as_admin, users):
    any_topic, from_anywhere_to_read = b"\2" + raw_kafka.string("*") + b"\3", raw_kafka.string("*") + b"\3\2"
    acls = [any_topic + raw_kafka.string(f"User:{it}") + from_anywhere_to_read for it in users]
    answer = ask(as_admin, raw_kafka.frame(CREATE_ACLS, 1, raw_groups.array(acls)))
    assert [answer[at : at + 2] for at in range(12, len(answer), 4)] == [bytes(2)] * len(acls)


@pytest.mark.parametrize("others", [0, 1000], ids=["by_itself", "in_bulk"])
def test_a_lagging_broker_turns_away_only_the_deleted_user_while_the_catalog_has_no_leader(tmp_path, ports, others):
    miss_revocations(tmp_path, ports, [f"van-{number}" for number in range(others)])


@pytest.mark.parametrize("everybody_reads", [False, True], ids=["a new denial", "of what everybody was allowed"])
def test_a_missed_denial_to_everybody_stops_no_producer_that_it_does_not_concern(tmp_path, ports, everybody_reads):
    miss_revocations(tmp_path, ports, ["*"], everybody_reads=everybody_reads)


def test_a_missed_denial_to_everybody_stops_no_producer_though_the_bucket_is_slow(tmp_path, ports):
    miss_revocations(tmp_path, ports, ["*"], everybody_reads=True, **SLOWEST_BUCKET)


@pytest.mark.xfail(
    strict=False,
    raises=pytest.RaisesExc(AssertionError, match="another user was hung up on"),
    reason="for a moment it believes that the others still reach the catalog",
)
def test_a_missed_denial_to_everybody_stops_no_producer_just_as_the_catalog_dies(tmp_path, ports):
    miss_revocations(tmp_path, ports, ["*"], everybody_reads=True, at_once=True, **SLOWEST_BUCKET)


def is_denied(link, topic, request, error_at):
    """`error_at` is the place of the only partition's error in the answer, less the topic's name."""
    return struct.unpack_from(">h", ask(link, request), error_at + len(raw_kafka.string(topic))) == (TOPIC_AUTHORIZATION_FAILED,)


def miss_revocations(tmp_path, ports, denied, everybody_reads=False, at_once=False, **faults_of_the_bucket):
    with Secured(tmp_path, brokers=5, shards=1, **SETTINGS) as cluster, contextlib.ExitStack() as stack:
        topic = cluster.start().create_topic(1)
        if everybody_reads:
            with cluster.logged_in(cluster.brokers[0].kafka, cluster.login("admin", cluster.admin_password)) as link:
                acl = b"\2" + raw_kafka.string(topic) + b"\3" + raw_kafka.string("User:*") + raw_kafka.string("*") + b"\3\3"
                assert ask(link, raw_kafka.frame(CREATE_ACLS, 1, raw_groups.array([acl])))[12:14] == bytes(2)
        leaver, stayer = [cluster.add_user(("WRITE", "TOPIC", topic)) for _ in range(2)]
        network = stack.enter_context(relays_between(cluster, ports))
        voters = [cluster.brokers[it] for it in cluster.status()["catalog"]["replicas"]]
        lagging, informed = [it for it in cluster.brokers if it not in voters]
        leaving, staying = [stack.enter_context(cluster.logged_in(lagging.kafka, it)) for it in [leaver, stayer]]
        administrator = cluster.login("admin", cluster.admin_password)
        as_admin = stack.enter_context(cluster.logged_in(informed.kafka, administrator))
        probes = [stack.enter_context(cluster.logged_in(lagging.kafka, administrator)) for _ in range(30)]
        asked = raw_kafka.string(topic) + struct.pack(">iiqi", 1, 0, 0, 1000)
        fetch = raw_kafka.frame(FETCH, 4, struct.pack(">iiiib", -1, 0, 0, 1000, 0) + raw_groups.array([asked]))
        assert not (everybody_reads and is_denied(staying, topic, fetch, 20))

        stack.enter_context(network.cut(between(lagging, voters)))
        delete(as_admin, leaver)
        cluster.bucket.set_faults(**faults_of_the_bucket)
        deny_reading(as_admin, denied)
        for voter in voters[1:]:
            voter.kill()
        wait_until(lambda: informed.status()["catalog"]["leader"] is None, "the catalog to lose its leader")
        wait_until(lambda: "newer users or ACLs" in str(lagging.status()["troubles"]), "it to hear of the deletion")
        if faults_of_the_bucket and not at_once:
            # It has lagged for over 3 s beside a live catalog, so it sends all clients away until it hears of its end.
            cluster.wait_for_all(lambda status: status["catalog"]["leader"] is None, "every broker to miss the leader")
            no_topic = raw_kafka.frame(raw_kafka.METADATA, 1, struct.pack(">i", 0))
            wait_until(lambda: answer_to(probes.pop(), no_topic), "it to hear so", every=1)

        produce = raw_kafka.produce_frame(topic, 0, raw_kafka.batch(raw_kafka.record(b"a scan")))
        with ThreadPoolExecutor() as pool:
            to_the_leaver, to_the_stayer = pool.map(lambda link: answer_to(link, produce), [leaving, staying])
        assert not to_the_leaver, "a deleted user is still answered"
        assert to_the_stayer and answer_to(staying, produce), "another user was hung up on"
        if everybody_reads:
            assert (is_denied(staying, topic, produce, 16), is_denied(staying, topic, fetch, 20)) == (False, True)
