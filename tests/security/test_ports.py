"""What a stranger gets on each port, and what is left lying about."""

import base64
import contextlib
import hashlib
import hmac
import json
import os
import re
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time
import types
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import KafkaException, admin

import raw_groups
import raw_kafka as kafka
from cluster import SMALL_LOG, WEIR, basic_login, claim_ports, http, wait_until
from raw_kafka import frame, receive, sized, string
from relay import Relay, until_closed
from secured import SASL_AUTHENTICATE, Secured, connect, make_secrets, read_to_end, weir
from traffic import MB, Topic

API_VERSIONS, SASL_HANDSHAKE = 18, 17
TLS_ALERT = b"\x15\3\3\0\2\2\x32"


def tls(cluster, ca=None):
    context = ssl.create_default_context(cafile=ca or cluster.certificate)
    return context.wrap_socket(connect(cluster.brokers[0].kafka), server_hostname="127.0.0.1")


def request(key, version):
    return struct.pack(">ihhih", 10, key, version, 1, 0)


def test_a_client_that_has_not_logged_in_is_told_the_versions_and_nothing_else(cluster):
    with tls(cluster) as connection, connection.makefile("rb") as stream:
        connection.sendall(request(API_VERSIONS, 0))
        ranges = stream.read(int.from_bytes(stream.read(4), "big"))[10:]
    for key, _, version in struct.iter_unpack(">hhh", ranges):
        if key not in (API_VERSIONS, SASL_HANDSHAKE):
            with tls(cluster) as connection:
                connection.sendall(request(key, version))
                assert read_to_end(connection) == b"", f"API {key}"


def test_a_silent_stranger_is_cut_off(cluster):
    broker = cluster.brokers[0]
    for connection in [connect(broker.kafka), tls(cluster), connect(cluster.peer_address(broker))]:
        with connection:
            read_to_end(connection)


def test_a_stranger_on_the_peer_port_hears_nothing_of_the_cluster(cluster):
    address = cluster.peer_address(cluster.brokers[0])
    for opening in [b"WEIR\0\0\0\5hello", b"WEIS\0" + os.urandom(64), os.urandom(4096)]:
        with connect(address) as connection:
            connection.sendall(opening)
            assert len(read_to_end(connection)) <= len(TLS_ALERT)
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    with connect(address) as connection, contextlib.suppress(ssl.SSLError, ConnectionError):
        assert trusting.wrap_socket(connection).recv(1) == b""


def test_a_listener_on_a_stopped_brokers_port_gains_nothing_by_relaying_the_handshake(tmp_path):
    with Secured(tmp_path, **{"auth.encrypt_peers": "false"}) as cluster:
        _, stopped, other = cluster.start().brokers
        stopped.kill()
        host, port = cluster.peer_address(stopped).split(":")
        overheard = b""
        with socket.create_server((host, int(port))) as impostor:
            for _ in range(6):
                with impostor.accept()[0] as caller, connect(cluster.peer_address(other)) as callee:
                    overheard += relay(caller, callee)
            # Their greetings would name every broker's address. And whoever can read them can write one.
            assert len(overheard) > 6 * 64 and host.encode() not in overheard
            cluster.wait_for_all(lambda status: not status["brokers"][1]["up"], "it to be down")


def relay(one, other):
    """Passes bytes both ways until they stop, and returns them."""
    passed = b""
    with contextlib.suppress(ConnectionError):
        while ready := select.select([one, other], [], [], 2)[0]:
            if not (more := ready[0].recv(4096)):
                break
            passed += more
            (other if ready[0] is one else one).sendall(more)
    return passed


@pytest.mark.parametrize("has_a_secret", [True, False])
def test_a_broker_without_the_clusters_secret_cannot_join(own_cluster, tmp_path, has_a_secret):
    cluster, port = own_cluster, own_cluster.port
    settings = make_secrets(tmp_path / "other") if has_a_secret else {}
    settings |= {"id": 7, "data_dir": tmp_path / "intruder", "bucket.name": "none"}
    settings |= {"join": cluster.peer_address(cluster.brokers[0])}
    settings |= {f"{name}.listen": f"127.0.0.1:{port + 90 + n}" for n, name in enumerate(["kafka", "peer", "admin"])}
    intruder = subprocess.Popen([WEIR, "broker", *(f"--set={key}={value}" for key, value in settings.items())])
    try:
        wait_until(lambda: "does not hold this cluster's secret" in cluster.logs(), "the warning")
        assert [broker["id"] for broker in cluster.status()["brokers"]] == [0, 1, 2]
    finally:
        intruder.kill()
        intruder.wait()


def test_brokers_that_differ_in_encrypt_peers_still_meet(tmp_path):
    with Secured(tmp_path, **{"auth.encrypt_peers": "false"}) as cluster:
        broker = cluster.start().brokers[1]
        broker.kill()
        topic = cluster.create_topic()
        broker.command += ["--set=auth.encrypt_peers=true"]
        broker.restart()
        cluster.wait_in_sync()
        cluster.settle()
        assert topic in cluster.client(bootstrap=broker.kafka).list_topics(timeout=60).topics


def test_an_admin_call_that_changes_something_needs_the_secret(cluster, tmp_path):
    admin = cluster.brokers[0].admin
    for call in ["resume", "revive", "vouch"]:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            http(f"{admin}/v1/{call}", "POST", {})
    vouch = ["vouch", "--admin", admin, "--broker", 1]
    assert "--secret-file" in weir(*vouch).stderr
    assert weir(*vouch, "--secret-file", make_secrets(tmp_path)["auth.secret_file"]).returncode == 1
    assert weir(*vouch, "--secret-file", cluster.secrets / "secret").returncode == 0


@pytest.mark.parametrize("listener", ["kafka", "peer", "admin"])
def test_an_open_broker_does_not_listen_beyond_loopback_unless_told_that_it_is_insecure(tmp_path, ports, listener):
    # The address is reserved for documentation, so the broker gets no further than trying it.
    broker = ["broker", f"--set=data_dir={tmp_path}", "--set=log.capacity=16MiB"]
    broker += [f"--set={name}.listen=127.0.0.1:{next(ports)}" for name in ["kafka", "peer", "admin"]]
    broker += [f"--set={listener}.listen=192.0.2.1:9092"]
    assert "`insecure = true`" in weir(*broker).stderr
    assert "cannot listen on 192.0.2.1" in weir(*broker, "--set=insecure=true").stderr


def test_a_new_certificate_is_served_without_a_restart_and_half_of_one_is_not(own_cluster, tmp_path):
    cluster, old = own_cluster, shutil.copy(own_cluster.certificate, tmp_path / "old.pem")
    new = make_secrets(tmp_path / "new")
    shutil.copy(new["tls.certificate"], cluster.certificate)
    wait_until(lambda: "still serving the old one" in str(cluster.brokers[0].status()), "the alarm")
    tls(cluster, old).close()

    shutil.copy(new["tls.key"], cluster.secrets / "key.pem")
    wait_until(lambda: "still serving the old one" not in str(cluster.status()), "the alarm to end")
    tls(cluster).close()
    with pytest.raises(ssl.SSLCertVerificationError):
        tls(cluster, old)


def certify(cluster, from_days, to_days):
    """Replaces the certificate with one that is valid between those days from now."""
    folder = cluster.secrets
    (folder / "issued").write_text("")
    (folder / "ca.cnf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=issued\nnew_certs_dir=.\nrand_serial=yes\n"
        "default_md=sha256\npolicy=any\nx509_extensions=v3\n"
        "[any]\ncommonName=supplied\n[v3]\nsubjectAltName=IP:127.0.0.1\n"
    )
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + days * 86400)) for days in (from_days, to_days))
    for command in [
        "req -new -key key.pem -subj /CN=weir -out asked.pem",
        f"ca -batch -notext -config ca.cnf -selfsign -keyfile key.pem -in asked.pem -startdate {start} -enddate {end} -out new.pem",
    ]:
        subprocess.run(["openssl", *command.split()], cwd=folder, capture_output=True, check=True)
    (folder / "new.pem").replace(cluster.certificate)


def test_a_certificate_that_has_expired_or_soon_will_is_a_trouble(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        certify(cluster, -365, -1)
        cluster.start().wait_for_trouble("certificate: it expired at 2")
        certify(cluster, -360, 5)
        cluster.wait_for_trouble("certificate: it expires at 2.*replace tls.certificate")
        # One that is renewed every day is always about to expire.
        certify(cluster, -0.1, 0.9)
        cluster.wait_for_all(lambda status: "certificate" not in str(status["troubles"]), "it to end")


def challenge(cluster, user, mechanism):
    with tls(cluster) as link, link.makefile("rb") as answers:
        link.sendall(kafka.frame(SASL_HANDSHAKE, 1, kafka.string(mechanism)))
        link.sendall(kafka.frame(36, 0, kafka.sized(f"n,,n={user},r=nonce".encode())))
        *_, said = (kafka.receive(answers) for _ in range(2))
    salt, iterations = re.search(rb",s=(.*),i=(\d+)", said).groups()
    return base64.b64decode(salt), iterations


def test_a_scram_challenge_does_not_tell_whether_its_user_exists(tmp_path):
    def form(salt, iterations):
        return len(salt), salt.isalnum(), iterations

    with Secured(tmp_path, brokers=1) as cluster:
        # As Kafka's own tools make them.
        real = cluster.start().add_user(salt=b"1x8kq0zzmw3n5ty7uv2c4ehj6r")["user"]
        salts = set()
        for mechanism in ["SCRAM-SHA-256", "SCRAM-SHA-512"]:
            for guess in ["nobody", "van-17"]:
                assert form(*challenge(cluster, guess, mechanism)) == form(*challenge(cluster, real, mechanism))
                assert challenge(cluster, guess, mechanism) == challenge(cluster, guess, mechanism)
                salts.add(challenge(cluster, guess, mechanism))
        assert len(salts) == 4


def test_a_change_of_the_secret_does_not_tell_which_users_exist(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        names = [cluster.start().add_user()["user"], "nobody"]
        before = [challenge(cluster, name, "SCRAM-SHA-256") for name in names]
        (tmp_path / "new").write_text(os.urandom(32).hex())
        (broker,) = cluster.brokers
        broker.kill(signal.SIGTERM)
        broker.command += [f"--set=auth.secret_file={tmp_path}/new", f"--set=auth.old_secret_file={cluster.secrets}/secret"]
        broker.restart()
        wait_until(lambda: cluster.admits(None), "it to serve")
        assert [challenge(cluster, name, "SCRAM-SHA-256") for name in names] == before


def test_users_and_acls_survive_a_restore_from_a_bucket_that_holds_no_secret(own_cluster):
    cluster, salt = own_cluster, b"a salt that is no secret"
    topic = cluster.create_topic()
    van = cluster.add_user(("WRITE", "TOPIC", topic), salt=salt)
    assert not cluster.admits(van | {"password": "mistyped-password"})
    marker = cluster.create_topic().encode()

    def contents(directory):
        return [path.read_bytes() for path in directory.rglob("*") if path.is_file()]

    wait_until(lambda: any(marker in file for file in contents(cluster.bucket.dir)), "the archive")
    secrets = [(cluster.secrets / "secret").read_text().strip(), cluster.admin_password, van["password"]]
    secrets = [secret.encode() for secret in [*secrets, "mistyped-password"]]
    for digest in ["sha256", "sha512"]:
        salted = hashlib.pbkdf2_hmac(digest, van["password"].encode(), salt, 4096)
        client_key, server_key = (hmac.digest(salted, key, digest) for key in [b"Client Key", b"Server Key"])
        secrets += [salted, client_key, server_key, hashlib.new(digest, client_key).digest()]
    shown = [str(cluster.statuses()).encode()]
    brokers = cluster.brokers
    cluster.stop()
    # The bucket, the brokers' disks, their logs, settings and command lines.
    left_about = contents(cluster.dir) + shown
    assert any(salt in file for file in left_about), "this search would find nothing"
    assert not [secret for secret in secrets for file in left_about if secret in file]

    for broker in brokers:
        shutil.rmtree(broker.data_dir)
    cluster.start("--restore")
    assert cluster.client(van).list_topics(timeout=60).topics.keys() == {topic}
    resume = ["resume", f"--admin={cluster.brokers[0].admin}"]
    assert weir(*resume).returncode == 1
    assert weir(*resume, "--secret-file", cluster.secrets / "secret").returncode == 0


def bench(cluster, bootstrap, *flags):
    login = ["--tls-ca", cluster.certificate, "--password-file", cluster.secrets / "admin-password"]
    small = ["--scale=0.01", "--warmup=0", "--duration=3", "--set=producers.*.count=10"]
    return weir("bench", "peak", "--bootstrap", bootstrap, *small, *login, *flags)


@pytest.mark.parametrize("flags", [[], ["--mechanism=scram-sha-256"]], ids=["plain", "scram"])
def test_the_load_generator_checks_a_secured_cluster(cluster, flags):
    done = bench(cluster, cluster.bootstrap, *flags)
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_load_generator_holds_a_certificate_against_the_name_that_it_was_given(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        for_a_name_alone = """openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=weir
            -addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE
            -keyout key.pem -out certificate.pem"""
        subprocess.run(for_a_name_alone.split(), cwd=cluster.secrets, capture_output=True, check=True)
        named = f"localhost:{cluster.port}"
        cluster.start(f"--set=kafka.advertise={named}")

        done = bench(cluster, named)
        assert done.returncode == 0, done.stdout + done.stderr
        assert "not valid for name" in bench(cluster, f"127.0.0.1:{cluster.port}").stderr


def through(bootstrap, security):
    """What a `Topic` needs of a cluster, for the clients of one listener."""
    return types.SimpleNamespace(bootstrap=bootstrap, client_security=lambda: security)


def addresses_told(topic):
    return {f"{it.host}:{it.port}" for it in topic.admin().list_topics(timeout=60).brokers.values()}


def test_each_listener_has_its_own_addresses_certificate_and_logins(tmp_path):
    """Vans outside and services inside come in by ports of their own, each with its address and security."""
    claim, port = claim_ports()
    public = make_secrets(tmp_path / "public")
    with claim, Secured(tmp_path) as cluster:
        cluster.start()
        vans = [f"localhost:{port + broker.id}" for broker in cluster.brokers]
        inside = [f"127.0.0.1:{port + 3 + broker.id}" for broker in cluster.brokers]
        for broker in cluster.brokers:
            settings = {
                "vans.listen": f"127.0.0.1:{port + broker.id}",
                "vans.advertise": vans[broker.id],
                "vans.certificate": public["tls.certificate"],
                "vans.key": public["tls.key"],
                "inside.listen": inside[broker.id],
                "inside.tls": "false",
                "inside.logins": "false",
            }
            broker.kill(signal.SIGTERM)
            broker.command += [f"--set=listeners.{key}={value}" for key, value in settings.items()]
            broker.restart()
            cluster.wait_in_sync()

        usual = Topic(cluster)
        van = cluster.add_user(("WRITE", "TOPIC", usual.name)) | {"ca": public["tls.certificate"]}
        security = cluster.client_security(van) | {"broker.address.family": "v4"}
        outside = Topic(through(vans[0], security), exists=True)
        wait_until(lambda: addresses_told(outside) == set(vans), "the vans' addresses")
        assert addresses_told(usual) == {broker.kafka for broker in cluster.brokers}
        with outside.writing(per_second=200):
            # Refusals name the new leader, and must do so by the vans' addresses too.
            cluster.leader().kill(signal.SIGTERM)
            outside.wait_for_progress()

        anonymous = admin.AdminClient({"bootstrap.servers": ",".join(inside), "log_level": 0})
        assert not anonymous.list_topics(timeout=60).topics
        with pytest.raises(KafkaException, match="AUTHORIZATION_FAILED"):
            anonymous.delete_topics([usual.name])[usual.name].result()
        client = cluster.client()
        for kind in ("TOPIC", "GROUP"):
            acl = admin.AclBinding(kind, "*", "LITERAL", "User:ANONYMOUS", "*", "READ", "ALLOW")
            client.create_acls([acl])[acl].result()
        outside.cluster = through(",".join(inside), {})
        wait_until(lambda: outside.admin().list_topics(timeout=60).topics, "the ACLs to spread")
        assert addresses_told(outside) <= set(inside)
        outside.check()
        outside.commit("auditors", 1)


SOFTWARE = b"apache-kafka-java"
GREETING = sized(struct.pack(">hhi", 18, 3, 1) + string("raw") + b"\0" + bytes([len(SOFTWARE) + 1]) + SOFTWARE + b"\x021\0")
DELETE = frame(20, 1, struct.pack(">i", 1) + string("scans") + struct.pack(">i", 20_000))


def ask(link, request):
    """Returns the answer's last two bytes, which are a deletion's code."""
    link.sendall(request)
    with link.makefile("rb") as answers:
        return int.from_bytes(receive(answers)[-2:], "big")


def close_without_reading(link):
    """As Java and Go do. OpenSSL would read on after its close_notify, so it writes that to another socket."""
    near, far = socket.socketpair()
    with near, far, socket.socket(fileno=os.dup(link.fileno())) as real:
        os.dup2(near.fileno(), link.fileno())
        link.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            link.unwrap()
        real.sendall(far.recv(1024))


def test_a_deletion_that_is_repeated_after_tls_ended_with_its_answer_unread_is_refused(tmp_path):
    """TLS says goodbye even where an answer lies unread. That must not count as having heard it (P1)."""
    with Secured(tmp_path, brokers=1) as cluster:
        cluster.start().settle()
        connect = lambda: cluster.logged_in(cluster.brokers[0].kafka, cluster.login("admin", cluster.admin_password))
        client = cluster.client()
        create = lambda: client.create_topics([admin.NewTopic("scans", 1)])["scans"].result()
        with connect() as unheard, connect() as again:
            for link in unheard, again:
                ask(link, GREETING)
            create()
            unheard.sendall(DELETE)
            assert select.select([unheard], [], [], 30)[0]
            close_without_reading(unheard)
            time.sleep(0.2)
            create()
            assert [ask(again, DELETE), ask(again, DELETE)] == [7, 0]


# --- Who may use the admin port, from where, and for how long.

OFFSET_COMMIT = 8
OPEN = ["/healthz", "/readyz", "/metrics"]
GUARDED = ["/", "/page/overview", "/reading/groups", "/reading/ends", "/v1/status", "/v1/topics/a/shards"]
GUARDED += [f"/page/{it}" for it in ["topics", "topic", "partitions", "groups", "group"]] + ["/reading/membership?name=a"]


def code(url, method="GET", **headers):
    try:
        http(url, method, {"broker": 0} if method == "POST" else None, headers)
        return 200
    except urllib.error.HTTPError as refusal:
        return refusal.code


def test_all_but_health_and_metrics_needs_a_login(cluster):
    admin = cluster.brokers[0].admin
    assert [code(admin + path) for path in OPEN] == [200] * len(OPEN)
    assert [code(admin + path) for path in GUARDED] == [401] * len(GUARDED)


def test_a_scrape_names_topics_and_groups_only_to_whoever_has_logged_in(cluster):
    topic, group, login = cluster.create_topic(1), "a-group-of-the-scrape", basic_login("admin", cluster.admin_password)
    scrape = lambda **headers: "".join(http(f"{it.admin}/metrics", headers=headers) for it in cluster.brokers)

    def has_both():
        for broker in cluster.brokers:
            with cluster.logged_in(broker.kafka, cluster.login("admin", cluster.admin_password)) as link:
                ask(link, kafka.produce_frame(topic, 0, kafka.batch(kafka.record(b"a scan"))))
                ask(link, raw_groups.commit(group, topic, [(0, 0, "")]))
        told = scrape(**login)
        return f'topic="{topic}"' in told and f'group="{group}"' in told

    wait_until(has_both, "the names")
    told = scrape()
    assert "weir_ack_seconds" in told and not [it for it in ['topic="', 'group="', 'user="'] if it in told]
    assert code(f"{cluster.brokers[0].admin}/metrics", **basic_login("admin", "a guess")) == 401


def test_a_password_lets_a_user_look_if_it_may_describe_the_cluster_and_never_change(cluster):
    admin = cluster.brokers[0].admin
    viewer, van = cluster.add_user(("DESCRIBE", "BROKER", "kafka-cluster")), cluster.add_user()
    as_viewer = basic_login(viewer["user"], viewer["password"])
    assert code(f"{admin}/", **as_viewer) == 200
    assert code(f"{admin}/", **basic_login(van["user"], van["password"])) == 401
    assert code(f"{admin}/", **basic_login(viewer["user"], "a guess")) == 401
    assert code(f"{admin}/v1/vouch", "POST", **basic_login("admin", cluster.admin_password)) == 401

    def brokers_heard():
        return len(json.loads(http(f"{admin}/page/overview", headers=as_viewer))["totals"])

    wait_until(lambda: brokers_heard() == 3, "the brokers to let each other look")


def test_a_password_can_reach_the_admin_port_over_tls(cluster):
    address = cluster.brokers[0].admin.removeprefix("http://")
    login = basic_login("admin", cluster.admin_password)["Authorization"]
    with cluster.tls(address) as link:
        link.sendall(f"GET /v1/status HTTP/1.1\r\nHost: {address}\r\nAuthorization: {login}\r\n\r\n".encode())
        assert link.recv(4096).startswith(b"HTTP/1.1 200")


def test_guesses_on_many_connections_are_slowed_down_and_lock_nobody_out(own_cluster):
    address, van = own_cluster.brokers[0].kafka, own_cluster.add_user()
    as_admin = own_cluster.login("admin", own_cluster.admin_password)
    own_cluster.logged_in(address, as_admin).close()

    def is_refused(user):
        with contextlib.suppress(OSError), own_cluster.tls(address) as link:
            link.sendall(frame(SASL_HANDSHAKE, 1, string("PLAIN")) + frame(SASL_AUTHENTICATE, 0, sized(b"\0%s\0guess" % user)))
            return b"wrong user name or password" in read_to_end(link)
        return False

    began = time.monotonic()
    with ThreadPoolExecutor(20) as guessers:
        refusals = guessers.map(is_refused, [b"ops", b"admin"] * 300)
        for login in [van, as_admin] * 20:
            own_cluster.logged_in(address, login).close()
        assert 0 < sum(list(refusals)[::2]) <= 51 + 10 * (time.monotonic() - began)


def is_guess_refused(cluster, user):
    with contextlib.suppress(OSError), cluster.tls(cluster.brokers[0].kafka) as link:
        link.sendall(frame(SASL_HANDSHAKE, 1, string("PLAIN")) + frame(SASL_AUTHENTICATE, 0, sized(b"\0%s\0guess" % user)))
        return b"wrong user name or password" in read_to_end(link)
    return False


def test_more_connections_make_no_more_guesses(own_cluster):
    began = time.monotonic()
    with ThreadPoolExecutor(100) as guessers:
        refused = sum(guessers.map(lambda user: is_guess_refused(own_cluster, user), [b"ops"] * 600))
    seconds = time.monotonic() - began
    assert 0 < refused <= 51 + 10 * seconds, f"too many guesses: {refused} in {seconds:.0f} s"


def test_weir_status_needs_the_secret_and_says_so_instead_of_waiting(cluster, tmp_path):
    assert "All is well" in weir("status", "--wait", f"--dir={cluster.dir}").stdout
    status = ["status", "--wait", f"--admin={cluster.brokers[0].admin}"]
    assert "All is well" in weir(*status, *cluster.secret_flags).stdout
    wrong = make_secrets(tmp_path)["auth.secret_file"]
    for flags, cause in ([], "this cluster is secured"), (["--secret-file", wrong], f"{wrong} is not this cluster's"):
        refused = weir(*status, *flags)
        assert refused.returncode == 1 and "--secret-file" in refused.stderr and cause in refused.stderr


def test_another_sites_page_can_neither_read_nor_change_an_open_cluster(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"kafka.advertise": "weir-0.example.org:9092"})
    admin = cluster.brokers[0].admin
    status, vouch = f"{admin}/v1/status", f"{admin}/v1/vouch"
    own = ["localhost", socket.gethostname(), "Weir-0.Example.org."]
    # As behind port forwarding, the port is not the broker's.
    for host in [*own, "10.1.2.3", "[2001:db8::1]"]:
        assert code(status, Host=host) == code(status, Host=f"{host}:8080") == 200, host
        assert code(vouch, "POST", Host=f"{host}:8080", Origin=f"http://{host}:8080") == 200, host
    for host in ["evil.example", "localhost.evil.example", "127.0.0.1.evil.example:9142"]:
        assert code(status, Host=host) == code(f"{admin}/metrics", Host=host) == 403, host
        assert code(f"{admin}/healthz", Host=host) == 200
    for origin in ["http://evil.example", "http://127.0.0.1:1", "null"]:
        assert code(vouch, "POST", Origin=origin) == 403, origin


def test_a_name_that_the_broker_cannot_know_is_refused_until_it_is_listed(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"admin_hosts": '["weir.example.org"]'})
    status = f"{cluster.brokers[0].admin}/v1/status"
    assert (code(status, Host="weir.example.org"), code(status, Host="www.example.org")) == (200, 403)


def test_a_request_that_is_slow_or_too_large_is_cut_off(cluster):
    address = cluster.brokers[0].admin.removeprefix("http://")
    head = b"POST /v1/vouch HTTP/1.1\r\nHost: localhost\r\n"
    with contextlib.ExitStack() as stack:
        openings = [b"", head, head + b"Content-Length: 9\r\n\r\n{", head + b"X: " + b"x" * 100_000]
        links = [stack.enter_context(connect(address)) for _ in openings]
        for link, opening in zip(links, openings):
            with contextlib.suppress(ConnectionError):
                link.sendall(opening)
        for link in links:
            assert b" 200 " not in read_to_end(link)


@pytest.mark.flood
def test_pages_that_nobody_reads_take_bounded_memory(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (broker,), topic, partitions = cluster.brokers, Topic(cluster, partitions=2000), 2000
    offsets = b"".join(struct.pack(">iqh", partition, 0, 0) for partition in range(partitions))
    offsets = struct.pack(">i", 1) + kafka.string(topic.name) + struct.pack(">i", partitions) + offsets
    for group in range(100):
        commit = kafka.frame(OFFSET_COMMIT, 2, kafka.string(str(group)) + struct.pack(">ihq", -1, 0, -1) + offsets)
        wait_until(lambda: kafka.exchange(broker.kafka, commit).endswith(b"\0\0"), "a commit")
    wait_until(lambda: len(http(f"{broker.admin}/reading/groups")) > 5 * MB, "a large page")

    before, files_before = broker.peak_memory(), broker.open_files()
    with contextlib.ExitStack() as unread:
        for _ in range(100):
            link = unread.enter_context(connect(broker.admin.removeprefix("http://")))
            link.sendall(b"GET /reading/groups HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert link.recv(1)
        assert broker.peak_memory() - before < 200 * MB
        assert broker.status()["shards"] and "weir_" in http(f"{broker.admin}/metrics")
        wait_until(lambda: broker.open_files() <= files_before + 5, "them to time out")


class Wiretap(Relay):
    """It keeps all that passes, in both directions."""

    def __init__(self, target):
        self.heard = []
        super().__init__(target)

    def serve(self, near):
        def copy(source, sink):
            while data := source.recv(1 << 16):
                self.heard.append(data)
                sink.sendall(data)

        with near, socket.create_connection(self.target) as far, ThreadPoolExecutor(1) as back:
            back.submit(until_closed, copy, far, near)
            until_closed(copy, near, far)


def test_what_brokers_ask_each_other_on_the_admin_port_cannot_be_overheard(tmp_path):
    with Secured(tmp_path, **SMALL_LOG) as cluster:
        asking, tapped, _ = cluster.start().brokers
        tap = Wiretap(tapped.admin)
        tapped.kill(signal.SIGTERM)
        tapped.command.append(f"--set=admin.advertise={tap.address}")
        tapped.restart()
        cluster.wait_in_sync()

        def has_heard_from_all():
            overview = json.loads(http(f"{asking.admin}/page/overview", headers=basic_login("admin", cluster.admin_password)))
            return tap.heard and len(overview["totals"]) == 3

        wait_until(has_heard_from_all, "the page to have every broker's reading")
        assert b"HTTP/1.1" not in b"".join(tap.heard)


def test_no_other_local_user_can_read_a_brokers_records(cluster):
    modes = {it.stat().st_mode & 0o777 for it in cluster.brokers[0].data_dir.glob("segment-*")}
    assert modes == {0o600}
