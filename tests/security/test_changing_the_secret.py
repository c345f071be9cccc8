"""The cluster's secret is changed by rolling restarts, under load, and every password survives."""

import contextlib
import os
import signal

import pytest
from confluent_kafka import admin

import raw_kafka
from cluster import http, wait_until
from kits.previous_release import PREVIOUS, needs_previous
from secured import MECHANISMS, Secured, weir
from traffic import Topic


def start_with(broker, *secrets):
    broker.command = [word for word in broker.command if not word.startswith("--set=auth.")]
    broker.command += [f"--set=auth.{key}={file}" for key, file in zip(["secret_file", "old_secret_file"], secrets)]
    broker.restart()


def wait_until_serving(cluster, broker):
    """The status can show a broker in sync a moment before its Kafka port opens."""

    def is_listening():
        with contextlib.suppress(ConnectionRefusedError), raw_kafka.connect(broker.kafka):
            return True

    cluster.wait_in_sync()
    wait_until(is_listening, "its Kafka port to open")


def restart_with(cluster, broker, *secrets):
    broker.kill(signal.SIGTERM)
    start_with(broker, *secrets)
    wait_until_serving(cluster, broker)


def new_secret(file):
    file.write_text(os.urandom(32).hex())
    return file


def troubles(cluster):
    return " ".join(str(status["troubles"]) for status in cluster.statuses())


def assert_admitted_everywhere(cluster, logins):
    for broker in cluster.brokers:
        for login in logins:
            cluster.logged_in(broker.kafka, login).close()


def add_vans(cluster, count):
    how, client = admin.ScramCredentialInfo(MECHANISMS[0], 4096), cluster.client()
    vans = [admin.UserScramCredentialUpsertion(f"van-{number}", how, b"diesel") for number in range(count)]
    # The client hashes every password of a request within that request's timeout.
    for first in range(0, count, 100):
        for added in client.alter_user_scram_credentials(vans[first : first + 100]).values():
            added.result()
    return [cluster.login(f"van-{number}", "diesel") for number in range(0, count, 20)]


def test_the_secret_is_changed_under_load_and_passwords_survive(tmp_path):
    with Secured(tmp_path, **{"tuning.chore_interval": "200ms"}) as cluster:
        cluster.start()
        old, new = cluster.secrets / "secret", new_secret(tmp_path / "new-secret")
        logins, topic = add_vans(cluster, 200), Topic(cluster)
        with topic.writing(per_second=200):
            for secrets in [(new, old), (new,)]:
                for broker in cluster.brokers:
                    restart_with(cluster, broker, *secrets)
                    topic.wait_for_progress()
                    logins.append(cluster.add_user())
                    assert_admitted_everywhere(cluster, logins)
                wait_until(lambda: "passwords" not in troubles(cluster), "the passwords to be relocked")
        topic.check()

        for secret, is_accepted in [(new, True), (old, False)]:
            done = weir("status", f"--admin={cluster.brokers[0].admin}", f"--secret-file={secret}")
            assert ("--secret-file" not in done.stderr) == is_accepted, done.stderr


def test_a_secret_whose_change_was_abandoned_opens_no_password(tmp_path):
    with Secured(tmp_path, **{"tuning.chore_interval": "200ms"}) as cluster:
        cluster.start()
        kept, abandoned = cluster.secrets / "secret", new_secret(tmp_path / "new-secret")
        logins = add_vans(cluster, 3)
        for secrets in [(abandoned, kept), (kept, abandoned), (kept,)]:
            for broker in cluster.brokers:
                restart_with(cluster, broker, *secrets)
                assert_admitted_everywhere(cluster, logins)
            wait_until(lambda: "passwords" not in troubles(cluster), "the passwords to be relocked")

        for broker in cluster.brokers:
            broker.kill(signal.SIGTERM)
        for broker in cluster.brokers:
            start_with(broker, abandoned)
        ask = ["status", f"--admin={cluster.brokers[0].admin}", f"--secret-file={abandoned}"]
        wait_until(lambda: "locked under a secret that it lacks" in weir(*ask).stdout, "that secret to open nothing")


def test_the_status_on_both_sides_names_a_wrong_secret(tmp_path):
    with Secured(tmp_path) as cluster:
        stray, wrong = cluster.start().brokers[2], new_secret(tmp_path / "wrong-secret")
        stray.kill(signal.SIGTERM)
        start_with(stray, wrong)
        cluster.wait_for_trouble(f"{cluster.peer_address(stray)} has another secret.*auth.secret_file")
        ask = ["status", f"--admin={stray.admin}", f"--secret-file={wrong}"]
        wait_until(lambda: "has another secret" in weir(*ask).stdout, "the stray broker to say so too")
        restart_with(cluster, stray, cluster.secrets / "secret")
        wait_until(lambda: "secret" not in troubles(cluster), "the trouble to end")


def test_a_byte_order_mark_makes_no_other_secret(tmp_path):
    with Secured(tmp_path) as cluster:
        plain, marked = cluster.secrets / "secret", tmp_path / "marked-secret"
        marked.write_text("\ufeff" + plain.read_text())
        logins = [cluster.start().add_user()]
        assert weir("status", f"--admin={cluster.brokers[0].admin}", f"--secret-file={marked}").returncode == 0
        for secret in marked, plain:
            for broker in cluster.brokers:
                restart_with(cluster, broker, secret)
                logins.append(cluster.add_user())
                assert_admitted_everywhere(cluster, logins)


@needs_previous
def test_a_secret_with_a_byte_order_mark_works_through_an_upgrade_and_back(tmp_path):
    with Secured(tmp_path) as cluster:
        secret, ours, cluster.binary = cluster.secrets / "secret", cluster.binary, PREVIOUS
        secret.write_text("\ufeff" + secret.read_text())
        logins = [cluster.start().add_user()]
        for binary in ours, PREVIOUS:
            for broker in cluster.brokers:
                broker.command[0] = binary
                restart_with(cluster, broker, secret)
                logins.append(cluster.add_user())
                assert_admitted_everywhere(cluster, logins)
                assert weir("status", f"--admin={broker.admin}", f"--secret-file={secret}").returncode == 0


def test_a_rehearsal_of_a_restore_says_how_many_passwords_its_secret_does_not_open(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        cluster.start().add_user()
        new_secret(stale := tmp_path / "stale-secret")

        def rehearse(*flags):
            return weir("restore", "--dry-run", f"--config={cluster.dir}/broker-0.toml", *flags).stdout

        wait_until(lambda: "does not open 2 of the stored passwords" in rehearse(f"--set=auth.secret_file={stale}"), "the user's archiving")
        assert "password" not in rehearse()


def test_dropping_the_old_secret_too_soon_is_a_trouble_and_can_be_undone(tmp_path):
    with Secured(tmp_path, brokers=1, **{"tuning.chore_interval": "200ms"}) as cluster:
        [broker] = cluster.start().brokers
        login = cluster.add_user()
        old, new = tmp_path / "old-secret", cluster.secrets / "secret"
        new.rename(old)
        new_secret(new)

        restart_with(cluster, broker, new)
        cluster.wait_for_trouble("2 passwords are locked under a secret that it lacks.*auth.old_secret_file")
        restart_with(cluster, broker, new, old)
        assert_admitted_everywhere(cluster, [login])


@pytest.mark.parametrize("some_are_lost", [False, True])
def test_a_broker_is_ready_only_once_no_password_needs_the_old_secret(tmp_path, some_are_lost):
    def is_ready():
        with contextlib.suppress(OSError):
            return http(f"{broker.admin}/readyz")

    with Secured(tmp_path, brokers=1, **{"tuning.chore_interval": "200ms"}) as cluster:
        [broker] = cluster.start().brokers
        old, new = new_secret(tmp_path / "old-secret"), cluster.secrets / "secret"
        restart_with(cluster, broker, new_secret(tmp_path / "lost-secret"))
        if some_are_lost:
            cluster.add_user()
        restart_with(cluster, broker, old)
        logins = add_vans(cluster, 2000)

        broker.kill(signal.SIGTERM)
        start_with(broker, new, old)
        # Without a pause, so as to drop the old secret at the first moment at which it says so.
        wait_until(lambda: any(is_ready() for _ in range(1000)), "it to be ready")
        broker.kill()
        start_with(broker, new)
        wait_until_serving(cluster, broker)
        assert_admitted_everywhere(cluster, logins)
