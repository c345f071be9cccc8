"""Java, librdkafka and franz-go get in with the right password, and only as far as their ACLs say."""

import json
import os
import subprocess

import pytest
from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition, admin

import raw_kafka
from cluster import ROOT, SMALL_LOG, wait_until, weir
from logins import RECORDS, each_client, outcomes, wait_for_complaint, writes_and_reads
from secured import Secured, make_secrets
from stock import SMALL_JVM

each_mechanism = pytest.mark.parametrize("mechanism", ["SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"])


@each_client
@each_mechanism
def test_the_right_password_and_acls_let_a_client_write_and_read(cluster, run, client, mechanism):
    topic = cluster.create_topic()
    van = cluster.add_user(("WRITE", "TOPIC", topic))
    clerk = cluster.add_user(("READ", "TOPIC", topic), ("READ", "GROUP", topic))
    writes_and_reads(run, client, topic, van | {"mechanism": mechanism}, clerk | {"mechanism": mechanism})


@each_client
@each_mechanism
def test_a_wrong_password_is_refused(cluster, run, client, mechanism):
    login = cluster.login("admin", "guess", mechanism)
    wait_for_complaint(run(client, "create", "break-in", login), "wrong user name or password")
    assert "break-in" not in cluster.client().list_topics(timeout=60).topics


@each_client
def test_a_client_refuses_a_certificate_that_it_does_not_trust(cluster, run, client, tmp_path):
    other = make_secrets(tmp_path / "other")["tls.certificate"]
    login = cluster.login("admin", cluster.admin_password) | {"ca": other}
    refusals = "pkix path", "certificate verify failed", "unknown authority"
    wait_for_complaint(run(client, "create", "misled", login), *refusals)
    assert "misled" not in cluster.client().list_topics(timeout=60).topics


@each_client
def test_a_van_reads_nothing_and_writes_no_other_topic(cluster, run, client):
    own, other = cluster.create_topic(), cluster.create_topic()
    van = cluster.add_user(("WRITE", "TOPIC", own), ("READ", "GROUP", own))
    assert outcomes(run(client, "produce", own, van), RECORDS[:1]) == {"acked"}
    assert outcomes(run(client, "produce", other, van), RECORDS[:1]) == {"failed"}
    consumer = run(client, "consume", own, van)
    wait_for_complaint(consumer, "authoriz")
    assert not [event for event in consumer.heard if event["event"] == "record"]
    wait_for_complaint(run(client, "delete", own, van), "authoriz")
    assert cluster.client(van).list_topics(timeout=60).topics.keys() == {own}


def test_an_old_librdkafka_logs_in_with_scram(cluster):
    settings = ["security.protocol=SASL_SSL", f"ssl.ca.location={cluster.certificate}"]
    settings += ["sasl.mechanism=SCRAM-SHA-512", "sasl.username=admin", f"sasl.password={cluster.admin_password}"]
    subprocess.run(["kcat", "-L", "-m60", "-b", cluster.bootstrap, *(f"-X{s}" for s in settings)], check=True)


def test_a_user_with_no_acl_is_told_so_by_every_admin_call(cluster):
    topic = cluster.create_topic()
    login = cluster.add_user()
    client, place = cluster.client(login), TopicPartition(topic, 0, 0)
    acl = admin.AclBinding("TOPIC", "*", "LITERAL", f"User:{login['user']}", "*", "ALL", "ALLOW")
    every_acl = admin.AclBindingFilter("ANY", None, "ANY", None, None, "ANY", "ANY")
    offsets = [ConsumerGroupTopicPartitions("billing", [place])]
    deletion = admin.UserScramCredentialDeletion(login["user"], admin.ScramMechanism.SCRAM_SHA_256)
    # Kafka's tools try the two that describe: this client hides one refusal and crashes on the other.
    for call in [
        lambda: client.create_topics([admin.NewTopic("mine", 1)]),
        lambda: client.create_partitions([admin.NewPartitions(topic, 9)]),
        lambda: client.delete_topics([topic]),
        lambda: client.describe_configs([admin.ConfigResource("TOPIC", topic)]),
        lambda: client.describe_consumer_groups(["billing"]),
        lambda: client.delete_consumer_groups(["billing"]),
        lambda: client.list_consumer_group_offsets([ConsumerGroupTopicPartitions("billing")]),
        lambda: client.alter_consumer_group_offsets(offsets),
        lambda: client.create_acls([acl]),
        lambda: client.delete_acls([every_acl]),
        lambda: client.alter_user_scram_credentials([deletion]),
    ]:
        [(what, future)] = call().items()
        with pytest.raises(KafkaException, match="AUTHORIZATION_FAILED"):
            print(what, future.result())


def test_only_a_super_user_sets_or_deletes_a_super_users_password(tmp_path):
    def outcome(client, alteration):
        error = client.alter_user_scram_credentials([alteration])[alteration.user].exception()
        return error and error.args[0].name()

    def setting(user):
        return admin.UserScramCredentialUpsertion(user, admin.ScramCredentialInfo(sha256, 4096), b"a-new-password")

    sha256 = admin.ScramMechanism.SCRAM_SHA_256
    with Secured(tmp_path, 1, **{"auth.super_users": "ops"}, **SMALL_LOG) as cluster:
        ci = cluster.client(cluster.start().add_user(("ALTER", "BROKER", "kafka-cluster")))
        assert outcome(ci, setting("van")) is None
        assert outcome(ci, setting("ops")) == "CLUSTER_AUTHORIZATION_FAILED"
        assert outcome(cluster.client(), setting("ops")) is None
        for alteration in setting("ops"), admin.UserScramCredentialDeletion("ops", sha256):
            assert outcome(ci, alteration) == "CLUSTER_AUTHORIZATION_FAILED"


def test_a_filter_that_names_no_user_deletes_everybodys_acls_and_no_others(cluster):
    topic, other = cluster.create_topic(), cluster.create_topic()
    client = cluster.client()
    on = [(name, f"User:hub-{number}") for name in (topic, other) for number in range(100)]
    acls = [admin.AclBinding("TOPIC", name, "LITERAL", user, "*", "READ", "ALLOW") for name, user in on]
    for created in client.create_acls(acls).values():
        created.result()

    for name, expected in [(topic, acls[:100]), (other, acls[100:]), (topic, [])]:
        everybodys = admin.AclBindingFilter("TOPIC", name, "LITERAL", None, None, "ANY", "ANY")
        assert sorted(client.delete_acls([everybodys])[everybodys].result()) == sorted(expected)


def test_kafkas_own_tools_manage_users_and_acls(cluster, tmp_path):
    as_admin, as_lorry = cluster.secrets / "admin.properties", tmp_path / "lorry.properties"
    logins = as_admin.read_text().replace('"admin"', '"lorry"').replace(cluster.admin_password, "diesel")
    as_lorry.write_text(logins.replace("SHA-256", "SHA-512"))

    def tool(line, properties=as_admin):
        name, *flags = line.split()
        flags += ["--bootstrap-server", cluster.bootstrap, "--command-config", properties]
        environment = os.environ | {"JAVA_TOOL_OPTIONS": SMALL_JVM}
        done = subprocess.run([ROOT / "scripts/kafka", "tool", name, *flags], capture_output=True, text=True, env=environment)
        assert (done.returncode == 0) == (properties == as_admin), done.stdout + done.stderr
        cluster.settle()
        return done.stdout + done.stderr

    topic, user = cluster.create_topic(), "configs --entity-type users --entity-name lorry"
    lorry = cluster.login("lorry", "diesel", "SCRAM-SHA-512")
    tool(f"{user} --alter --add-config SCRAM-SHA-512=[iterations=8192,password=diesel]")
    assert "SCRAM-SHA-512=iterations=8192" in tool(f"{user} --describe")
    assert not cluster.client(lorry).list_topics(timeout=60).topics
    for line in ["acls --list", f"{user} --describe"]:
        assert "ClusterAuthorizationException" in tool(line, as_lorry)

    acl = "--allow-principal User:lorry --producer --topic scans- --resource-pattern-type prefixed"
    tool(f"acls --add {acl}")
    assert topic in cluster.client(lorry).list_topics(timeout=60).topics
    listed = tool(f"acls --list --topic {topic} --resource-pattern-type match")
    assert "principal=User:lorry, host=*, operation=WRITE, permissionType=ALLOW" in listed
    tool(f"acls --remove --force {acl}")
    assert "lorry" not in tool("acls --list")
    assert not cluster.client(lorry).list_topics(timeout=60).topics

    tool(f"{user} --alter --delete-config SCRAM-SHA-512")
    assert not cluster.admits(lorry)


@pytest.mark.parametrize("changed", ["SCRAM_SHA_256", "SCRAM_SHA_512"])
def test_plain_takes_a_password_that_was_changed_for_one_mechanism(cluster, changed):
    user, client = cluster.add_user()["user"], cluster.client()
    new = admin.UserScramCredentialUpsertion(user, admin.ScramCredentialInfo(admin.ScramMechanism[changed], 4096), b"petrol")
    client.alter_user_scram_credentials([new])[user].result()
    cluster.settle()

    cluster.logged_in(cluster.brokers[0].kafka, cluster.login(user, "petrol")).close()
    with pytest.raises(ConnectionError):
        cluster.logged_in(cluster.brokers[0].kafka, cluster.login(user, "diesel"))


# --- `weir user` and `weir acl`, and how the commands are told to log in.


def test_a_user_that_the_commands_make_may_do_just_what_they_allow(cluster, tmp_path):
    def admin(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    (tmp_path / "password").write_text("diesel\n")
    profile = f'bootstrap = "{cluster.bootstrap}"\ntls_ca = "{cluster.certificate}"\n'
    (tmp_path / "van.toml").write_text(f'{profile}user = "van,=7"\npassword_file = "password"')

    def van(line, succeeds=True, **variables):
        cluster.settle()
        variables = {**os.environ, "WEIR_PROFILE": str(tmp_path / "van.toml"), **variables}
        return weir(*line.split(), env=variables, input="parcel", succeeds=succeeds)

    topic = cluster.create_topic()
    admin("user create van,=7", input="diesel\n")
    assert "set-password" in admin("user create van,=7", input="petrol", succeeds=False)
    assert "SCRAM-SHA-256,SCRAM-SHA-512" in admin("user list")
    assert cluster.admits(cluster.login("van,=7", "diesel", "SCRAM-SHA-512"))
    assert "no ACL allows" in van(f"produce {topic}", succeeds=False)

    admin(f"acl create van,=7 --operation write,read --topic {topic[:-2]} --prefixed")
    admin(f"acl create User:van,=7 --operation Read --topic {topic} --deny --host 127.0.0.1")
    for mechanism in "SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN":
        van(f"produce {topic} --mechanism {mechanism}")
    assert "no ACL allows" in van(f"consume {topic}", succeeds=False)
    assert "no ACL allows" in van("user list", succeeds=False)
    denial = {"user": "van,=7", "resource": "topic", "name": topic, "prefixed": False}
    denial |= {"operation": "read", "allow": False, "host": "127.0.0.1"}
    assert json.loads(admin("acl delete van,=7 --deny --json")) == [denial]
    assert van(f"consume {topic}") == "parcel\n" * 3

    admin("user set-password van,=7", input="petrol")
    assert "cannot log in" in van("topic list", succeeds=False)
    assert topic in van("topic list", WEIR_PASSWORD="petrol")
    assert topic in van(f"topic list --user admin --password-file {cluster.secrets}/admin-password", WEIR_PASSWORD="x", WEIR_USER="y")
    admin("user delete van,=7")
    assert "cannot log in" in van("topic list", succeeds=False, WEIR_PASSWORD="petrol")
    assert len(json.loads(admin("acl list van,=7 --json"))) == 2


def test_a_certificate_and_a_key_may_be_saved_on_windows(tmp_path):
    cluster = Secured(tmp_path, brokers=1)
    for file in cluster.secrets.glob("*.pem"):
        file.write_text(file.read_text(), encoding="utf-8-sig", newline="\r\n")
        file.write_bytes(file.read_bytes() + "friendlyName: Müller".encode("cp1252"))
    with cluster:
        cluster.start()
        weir("topic", "create", "scans", f"--dir={cluster.dir}")
        assert "scans" in weir("topic", "list", f"--dir={cluster.dir}")


def test_a_user_may_be_written_as_in_kafka_and_its_password_saved_on_windows(tmp_path):
    with Secured(tmp_path, **{"auth.super_users": "User:ops"}) as cluster:
        cluster.start()
        weir("user", "create", "User:ops", f"--dir={cluster.dir}", input="\ufeffdiesel\r\n")
        cluster.settle()
        variables = {**os.environ, "WEIR_PASSWORD": "diesel\n"}
        assert "created" in weir("topic", "create", "scans", "--user=ops", f"--dir={cluster.dir}", env=variables)


def test_undeleting_takes_the_rights_to_delete_and_create_and_a_new_name_the_right_to_read(cluster):
    def admin(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    def clerk(line, succeeds=True):
        cluster.settle()
        login = [f"--bootstrap={cluster.bootstrap}", f"--tls-ca={cluster.certificate}", "--user=clerk"]
        return weir(*line.split(), *login, env={**os.environ, "WEIR_PASSWORD": "ink"}, succeeds=succeeds)

    def delete_with(kind, right):
        """Rights count only if they are older than the deletion."""
        admin(f"{kind} undelete {name}")
        admin(f"acl create clerk --operation {right}")
        cluster.settle()
        admin(f"{kind} delete {name}")

    def needs(line, *rights):
        for right in rights:
            assert "no ACL allows" in clerk(line, succeeds=False), right
            delete_with(line.split()[0], right)
        clerk(line)

    name = cluster.create_topic()
    admin("user create clerk", input="ink")
    admin(f"group advance {name} --topic {name} --to end")
    for kind, line, rights in (
        ("group", f"group undelete {name}", [f"delete --group {name}", f"read --group {name}"]),
        ("topic", f"topic undelete {name} --as {name}-own", [f"delete --topic {name}", f"create --topic {name}-own", f"read --topic {name}"]),
    ):
        admin(f"{kind} delete {name}")
        assert name not in clerk(f"{kind} list --deleted")
        delete_with(kind, f"describe --{kind} {name}")
        assert name in clerk(f"{kind} list --deleted")
        assert "no ACL allows" in clerk(f"{kind} purge {name}", succeeds=False)
        needs(line, *rights)


@pytest.mark.parametrize("kind, forbidden", [("topic", 29), ("group", 30)])
def test_rights_that_are_granted_after_a_deletion_do_not_reach_what_was_deleted(cluster, kind, forbidden):
    def admin(line):
        return weir(*line.split(), f"--dir={cluster.dir}")

    def ask(broker, asked):
        with cluster.logged_in(broker.kafka, login) as connection:
            connection.sendall(raw_kafka.undelete_frame(asked))
            answer = raw_kafka.receive(connection.makefile("rb"))
        return json.loads(answer[answer.index(b'{"') :])

    name = cluster.create_topic()
    admin(f"group advance {name} --topic {name} --to end")
    admin(f"{kind} delete {name}")
    (deletion,) = [it["id"] for it in json.loads(admin(f"{kind} list --deleted --json")) if it["name"] == name]
    login = cluster.add_user(("ALL", kind.upper(), name))
    named = {"id": deletion, "name": name}
    for asked in {f"undelete_{kind}": named}, {f"purge_{kind}": named if kind == "group" else {"id": deletion}}:
        final = wait_until(lambda: {ask(it, asked)["error_code"] for it in cluster.brokers} & {0, forbidden}, "an answer")
        assert final == {forbidden}
    assert not any(name in str(ask(it, f"list_{kind}s")) for it in cluster.brokers)
    admin(f"{kind} undelete {name}")


def test_an_open_connection_has_no_rights_in_a_topic_that_is_back_under_another_name(cluster):
    name, forbidden = cluster.create_topic(), 29
    login = cluster.add_user(("WRITE", "TOPIC", name))
    with cluster.logged_in(cluster.brokers[0].kafka, login) as connection:
        stream = connection.makefile("rb")

        def write(topic):
            connection.sendall(raw_kafka.produce_frame(topic, 0, raw_kafka.batch(raw_kafka.record(b"scan"))))
            return raw_kafka.produce_error(topic, raw_kafka.receive(stream))

        assert write(name) != forbidden
        weir("topic", "delete", name, f"--dir={cluster.dir}")
        weir("topic", "undelete", name, f"--as=audit-{name}", f"--dir={cluster.dir}")
        cluster.settle()
        wait_until(lambda: write(f"audit-{name}") == forbidden, "a refusal")


@pytest.mark.parametrize("rights", [("read", "delete"), ("delete", "read")])
def test_rewinding_a_group_takes_the_rights_to_read_and_to_delete_it(cluster, rights):
    def admin(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    def rewind(succeeds):
        cluster.settle()
        login = [f"--bootstrap={cluster.bootstrap}", f"--tls-ca={cluster.certificate}", f"--user={name}"]
        return weir("group", "rewind", name, "--to=1", *login, env={**os.environ, "WEIR_PASSWORD": "ink"}, succeeds=succeeds)

    name = cluster.create_topic()
    admin(f"user create {name}", input="ink")
    admin(f"produce {name} --partition 0", input="a\nb\nc\n")
    admin(f"group advance {name} --topic {name} --partition 0 --to end")
    admin(f"acl create {name} --operation read --topic {name}")
    for right in rights:
        assert "no ACL allows" in rewind(succeeds=False)
        admin(f"acl create {name} --operation {right} --group {name}")
    rewind(succeeds=True)
    assert admin(f"consume {name} --partition 0 --group {name}") == "b\nc\n"


def test_a_groups_readers_cannot_allow_it_to_rewind(cluster):
    def admin(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    def allow(succeeds):
        cluster.settle()
        login = [f"--bootstrap={cluster.bootstrap}", f"--tls-ca={cluster.certificate}", f"--user={name}"]
        return weir("group", "alter", name, "--allow-rewind", *login, env={**os.environ, "WEIR_PASSWORD": "ink"}, succeeds=succeeds)

    name = cluster.create_topic()
    admin(f"user create {name}", input="ink")
    admin(f"acl create {name} --operation read --group {name}")
    assert "no ACL allows this user AlterConfigs" in allow(succeeds=False)
    admin(f"acl create {name} --operation alter-configs --group {name}")
    allow(succeeds=True)


def test_a_command_that_lacks_tls_or_a_login_says_which(cluster):
    def complaint(*flags):
        return weir("topic", "list", f"--bootstrap={cluster.bootstrap}", *flags, succeeds=False)

    assert "--tls-ca" in complaint()
    without_a_login = complaint(f"--tls-ca={cluster.certificate}")
    assert "--password-file" in without_a_login and "rustls" not in without_a_login, without_a_login
    assert "certificate" in complaint("--tls")
