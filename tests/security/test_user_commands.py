"""`weir user` and `weir acl`, and how the commands are told to log in."""

import json
import os

from secured import Secured

from cluster import weir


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

    def needs(line, *rights):
        for right in rights:
            assert "no ACL allows" in clerk(line, succeeds=False), right
            admin(f"acl create clerk --operation {right}")
        clerk(line)

    name = cluster.create_topic()
    admin("user create clerk", input="ink")
    admin(f"group advance {name} --topic {name} --to end")
    for kind in "group", "topic":
        admin(f"{kind} delete {name}")
        assert name not in clerk(f"{kind} list --deleted")
        admin(f"acl create clerk --operation describe --{kind} {name}")
        assert name in clerk(f"{kind} list --deleted")
        assert "no ACL allows" in clerk(f"{kind} purge {name}", succeeds=False)
    needs(f"topic undelete {name} --as {name}-own", f"delete --topic {name}", f"create --topic {name}-own", f"read --topic {name}")
    needs(f"group undelete {name}", f"delete --group {name}", f"read --group {name}")


def test_a_command_that_lacks_tls_or_a_login_says_which(cluster):
    def complaint(*flags):
        return weir("topic", "list", f"--bootstrap={cluster.bootstrap}", *flags, succeeds=False)

    assert "--tls-ca" in complaint()
    assert "--password-file" in complaint(f"--tls-ca={cluster.certificate}")
    assert "certificate" in complaint("--tls")
