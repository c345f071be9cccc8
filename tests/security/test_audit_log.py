"""The audit log says who did or tried what, from where, and with what result."""

import contextlib
import json
import os
import re
import signal
import ssl
import urllib.error

import pytest
from confluent_kafka import KafkaException, admin
from secured import Secured, connect

from cluster import SMALL_LOG, basic_login, http, wait_until, weir

FORGERY = 'x" result="done"\n2027-01-01T00:00:00Z  INFO audit \x1b[2J'


@pytest.fixture
def alone(tmp_path):
    with Secured(tmp_path, brokers=1, **SMALL_LOG, **{"logging.json": "true"}) as cluster:
        yield cluster.start()


def text_of(cluster):
    return (cluster.dir / "broker-0.log").read_text()


def entries(cluster, **fields):
    messages = [json.loads(line) for line in text_of(cluster).split("\n")[:-1]]
    return [it for it in messages if it["target"] == "weir::audit" and fields.items() <= it.items()]


def entry(cluster, **fields):
    [found] = wait_until(lambda: entries(cluster, **fields), f"an entry with {fields}")
    assert re.fullmatch(r"127\.0\.0\.1:\d+", found["from"])
    return found


def test_every_change_is_audited_with_its_user_and_result(alone):
    changes = [
        ("topic create scans --partitions 2 --set retention.ms=9000000", "CreateTopic", "topic:scans", "partitions=2 retention.ms=9000000"),
        ("topic alter scans --partitions 3", "CreatePartitions", "topic:scans", "partitions=3"),
        ("topic alter scans --set retention.ms=8000000", "AlterConfigs", "topic:scans", "retention.ms=8000000"),
        ("user create van", "AlterPasswords", "user:van", "Sha256=(new) Sha512=(new)"),
        ("acl create van --operation write --topic scans", "CreateAcl", "user:van", "Allow Write from * on Literal Topic scans"),
        ("acl delete van", "DeleteAcls", "user:van", "Allow Write from * on Literal Topic scans"),
        ("quota set --for-user van producer_byte_rate=1MB", "AlterQuotas", "user:van", "producer_byte_rate=1000000"),
        ("user delete van", "AlterPasswords", "user:van", "Sha256=(deleted) Sha512=(deleted)"),
        ("group advance billing --topic scans --to end",),
        ("group delete billing", "DeleteGroup", "group:billing", None),
        ("topic delete scans", "DeleteTopic", "topic:scans", None),
        ("topic undelete scans --as parcels", "UndeleteTopic", "topic:scans", "as=parcels"),
        ("topic delete parcels", "DeleteTopic", "topic:parcels", None),
        ("topic purge parcels", "PurgeTopic", "topic:parcels", None),
    ]
    for line, *_ in changes:
        weir(*line.split(), f"--dir={alone.dir}", input="diesel")
    entry(alone, action="PurgeTopic", result="done")
    done = entries(alone, event="change", user="admin", result="done")
    assert [[it["action"], it["resource"], it.get("details")] for it in done] == [rest for _, *rest in changes if rest]

    client = alone.client()
    with pytest.raises(KafkaException):
        client.delete_topics(["absent"])["absent"].result()
    assert entry(alone, resource="topic:absent")["result"].startswith("refused: ")
    weir("vouch", "--broker=0", f"--dir={alone.dir}")
    assert json.loads(entry(alone, action="POST /v1/vouch", result="done")["details"])["broker"] == 0


def test_a_deletion_of_acls_that_names_no_user_is_audited_as_nothing_else(alone):
    weir("acl", "create", "van", "--operation=write", "--topic=scans", f"--dir={alone.dir}")
    everything = admin.AclBindingFilter(
        admin.ResourceType.ANY, None, admin.ResourcePatternType.ANY, None, None, admin.AclOperation.ANY, admin.AclPermissionType.ANY
    )
    client = alone.client()
    assert client.delete_acls([everything])[everything].result()
    entry(alone, action="DeleteAcls", result="done")
    assert [it["action"] for it in entries(alone, event="change", user="admin", result="done")] == ["CreateAcl", "DeleteAcls"]


def test_failed_logins_on_each_port_are_audited_without_any_secret(alone, tmp_path):
    broker = alone.brokers[0]
    for user, password in ("admin", "wrong-diesel"), (alone.admin_password, "admin"):
        with pytest.raises(ConnectionError):
            alone.logged_in(broker.kafka, alone.login(user, password))
        with pytest.raises(urllib.error.HTTPError, match="401"):
            http(f"{broker.admin}/v1/status", headers=basic_login(user, password))
    (tmp_path / "other").write_text("s" * 64)
    weir("status", f"--admin={broker.admin}", f"--secret-file={tmp_path / 'other'}", succeeds=False)
    with pytest.raises(OSError):
        ssl.create_default_context().wrap_socket(connect(alone.peer_address(broker)), server_hostname="localhost")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        http(f"{broker.admin}/v1/resume", "POST", headers={"Origin": "http://elsewhere.example"})
    client = alone.client()
    with pytest.raises(KafkaException):
        client.create_topics([admin.NewTopic("scans", 1, config={"sasl.jaas.config": "wrong-diesel"})])["scans"].result()
    entry(alone, resource=f"topic:{alone.create_topic()}", result="done")

    entry(alone, event="failed_login", resource="port:peer")
    entry(alone, event="denial", action="POST /v1/resume")
    wait_until(lambda: {it.get("user") for it in entries(alone, resource="port:kafka")} == {"admin", None}, "both failures")
    assert [it.get("user") for it in entries(alone, event="failed_login", resource="port:admin")] == ["admin", None, None]
    for secret in "wrong-diesel", alone.admin_password, (alone.secrets / "secret").read_text().strip():
        assert secret not in text_of(alone)


@pytest.mark.parametrize("as_json", ["true", "false"])
def test_a_clients_text_forges_no_audit_entry(tmp_path, monkeypatch, as_json):
    monkeypatch.setenv("WEIR_LOG", "error")
    with Secured(tmp_path, brokers=1, **SMALL_LOG, **{"logging.json": as_json}) as cluster:
        van = cluster.start().add_user()
        login = [f"--dir={cluster.dir}", f"--user={van['user']}"]
        weir("group", "describe", FORGERY, *login, env={**os.environ, "WEIR_PASSWORD": van["password"]}, succeeds=False)
        [line] = wait_until(lambda: re.findall(r".*2027-01-01T00:00:00Z.*\n", text_of(cluster)), "the denial")
        quoted = json.dumps(f"group:{FORGERY}")
        assert (quoted if as_json == "true" else quoted.replace("u001b", "u{1b}")) in line
        assert all(f'"{word}"' in line for word in ["denial", van["user"], "Describe", "denied"])


def test_a_flood_of_denials_takes_few_entries_is_counted_and_hides_nobody_else(alone):
    hog, van = alone.add_user(), alone.add_user()
    for login, names in (hog, [f"secret-{n}" for n in range(3000)]), (van, ["payroll"]):
        client = alone.client(login)
        for creation in client.create_topics([admin.NewTopic(name, 1) for name in names]).values():
            with contextlib.suppress(KafkaException):
                creation.result()
    entry(alone, event="denial", user=van["user"], action="Create", resource="topic:payroll", result="denied")
    written = len(entries(alone, event="denial", user=hog["user"]))
    # Twenty for each minute that the flood touched.
    assert 20 <= written <= 40
    counted = f'weir_audit_left_out_total{{event="denial"}} {3000 - written}\n'
    wait_until(lambda: counted in http(f"{alone.brokers[0].admin}/metrics"), "the metric")
    alone.brokers[0].kill(signal.SIGTERM)
    assert sum(it["left_out"] for it in entries(alone, source=f"user:{hog['user']}")) == 3000 - written
