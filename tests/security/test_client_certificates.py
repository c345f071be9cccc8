"""A certificate logs a client in as the user that Kafka would make of it, if the right authority vouches for it."""

import contextlib
import itertools
import shutil
import signal
import ssl
import time
import types
import uuid

import pytest
from confluent_kafka import admin

import raw_kafka as kafka
from authority import Authority
from cluster import SMALL_LOG, wait_until
from logins import RECORDS, each_client, outcomes, writes_and_reads
from secured import Secured, connect, is_listening, make_secrets, refusal_to_start

METADATA = 3
RULES = "RULE:^CN=([^,]+),OU=Vans$/$1/L,RULE:^(.*,O=Quillmark)$/$1/"


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    return Authority(tmp_path_factory.mktemp("authority") / "ca")


def taking_certificates(directory, authority, brokers):
    settings = {"ca": authority.certificate, "crl": authority.crl, "principal_mapping_rules": RULES}
    settings |= {"super_users": '["User:CN=chief,O=Quillmark"]'}
    settings = {f"client_certificates.{key}": value for key, value in settings.items()}
    settings |= {"auth.methods": "password,certificate", "auth.super_users": "ops"}
    return Secured(directory, brokers, **settings, **SMALL_LOG)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, authority):
    with taking_certificates(tmp_path_factory.mktemp("secured"), authority, 3) as cluster:
        cluster.start().wait_in_sync()
        yield cluster


def login(cluster, certificate):
    return {"certificate": certificate, "ca": str(cluster.certificate)}


def is_answered(cluster, certificate, address=None, version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile=cluster.certificate)
    context.maximum_version = version
    context.set_ciphers("DEFAULT:@SECLEVEL=0")
    if certificate:
        context.load_cert_chain(certificate)
    tcp = connect(address or cluster.brokers[0].kafka)
    try:
        with context.wrap_socket(tcp, server_hostname="127.0.0.1") as link:
            link.sendall(kafka.frame(METADATA, 1, bytes(4)))
            return bool(link.recv(4))
    except (ssl.SSLError, ConnectionError):
        return False


@each_client
def test_a_certificate_and_acls_let_a_client_write_and_read(cluster, authority, run, client):
    topic, name = cluster.create_topic(), uuid.uuid4().hex[:8]
    van = login(cluster, authority.issue(f"/OU=Vans/CN=VAN-{name}"))
    clerk = login(cluster, authority.issue(f"/O=Quillmark/CN=Müller, {name}/emailAddress=a@b", key="rsa:2048"))
    cluster.allow(f"van-{name}", ("WRITE", "TOPIC", topic))
    as_in_java = rf"1.2.840.113549.1.9.1=#1603614062,CN=Müller\, {name},O=Quillmark"
    cluster.allow(as_in_java, ("READ", "TOPIC", topic), ("READ", "GROUP", topic))
    writes_and_reads(run, client, topic, van, clerk)
    assert outcomes(run(client, "produce", cluster.create_topic(), van), RECORDS[:1]) == {"failed"}


BAD = {
    "expired": ("/OU=Vans/CN=a", "-startdate 20200101000000Z -enddate 20200102000000Z"),
    "not_yet_valid": ("/OU=Vans/CN=a", "-startdate 20990101000000Z -enddate 20990102000000Z"),
    "signed_with_sha1": ("/OU=Vans/CN=a", "-md sha1"),
    "a_servers": ("/OU=Vans/CN=a", "-extensions server"),
    "weak_key": ("/OU=Vans/CN=a", "", "rsa:1024"),
    "no_rule_matches": ("/OU=Lorries/CN=a",),
    "separator_in_a_value": ("/CN=a,OU=Vans",),
    "named_admin": ("/OU=Vans/CN=Admin",),
}


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def test_no_bad_or_foreign_client_certificate_gets_an_answer(cluster, authority, tmp_path, version):
    certificates = {name: authority.issue(*how) for name, how in BAD.items()}
    certificates["foreign"] = Authority(tmp_path / "other").issue("/OU=Vans/CN=a")
    certificates["good"] = authority.issue("/OU=Vans/CN=a")
    wait_until(lambda: is_answered(cluster, certificates["good"], version=version), "an answer")
    assert {name for name, it in certificates.items() if is_answered(cluster, it, version=version)} <= {"good"}


def test_a_certificate_makes_a_super_user_only_if_it_is_listed_for_certificates(cluster, authority):
    def create_topic(subject):
        client = cluster.client(login(cluster, authority.issue(subject)))
        return client.create_topics([admin.NewTopic("payroll", 1)])["payroll"].exception()

    assert "AUTHORIZATION_FAILED" in str(create_topic("/OU=Vans/CN=ops"))
    assert create_topic("/O=Quillmark/CN=chief") is None


def test_a_listener_for_certificates_alone_follows_its_authorities_and_their_revocations(tmp_path, ports):
    old, new = Authority(tmp_path / "old"), Authority(tmp_path / "new", "Successor")
    vans = f"127.0.0.1:{next(ports)}"
    with taking_certificates(tmp_path, old, 1) as cluster:
        [broker] = cluster.start().brokers
        broker.kill(signal.SIGTERM)
        broker.command += [f"--set=listeners.vans.listen={vans}", "--set=listeners.vans.methods=certificate"]
        broker.restart()
        stolen, kept, renewed = (by.issue("/OU=Vans/CN=a") for by in (old, old, new))
        wait_until(lambda: is_listening(vans) and is_answered(cluster, stolen, vans), "the listener")
        assert not is_answered(cluster, None, vans) and not is_answered(cluster, renewed, vans)
        with pytest.raises(OSError):
            cluster.logged_in(vans, cluster.login("admin", cluster.admin_password))

        old.revoke(stolen)
        old.certificate.write_text(old.certificate.read_text() + new.certificate.read_text())
        wait_until(lambda: is_answered(cluster, renewed, vans), "the new authority")
        assert is_answered(cluster, kept, vans) and not is_answered(cluster, stolen, vans)

        old.crl.write_text("half written")
        cluster.wait_for_trouble("client_certificates.crl")
        assert is_answered(cluster, kept, vans) and not is_answered(cluster, stolen, vans)


def test_an_authoritys_newest_revocation_list_counts_wherever_it_is_in_the_file(tmp_path):
    authority = Authority(tmp_path / "ca")
    stolen, kept = (authority.issue("/OU=Vans/CN=a") for _ in range(2))
    earlier = authority.crl.read_text()
    authority.revoke(stolen)
    authority.crl.write_text(earlier + authority.crl.read_text() + earlier)
    with taking_certificates(tmp_path, authority, 1) as cluster:
        cluster.start()
        wait_until(lambda: is_answered(cluster, kept), "an answer")
        assert not is_answered(cluster, stolen)


def test_a_list_is_never_passed_over_for_how_its_file_was_saved_or_joined(tmp_path):
    vans, depots = Authority(tmp_path / "vans"), Authority(tmp_path / "depots", "Depots")
    stolen, kept = (vans.issue("/OU=Vans/CN=a") for _ in range(2))
    vans.revoke(stolen)
    lists = [vans.crl.read_text(), depots.crl.read_text()]
    vans.certificate.write_text(vans.certificate.read_text() + depots.certificate.read_text())
    vans.crl.write_text("\ufeff" + "".join(lists).replace("\n", "\r\n"))
    with taking_certificates(tmp_path, vans, 1) as cluster:
        cluster.start()
        wait_until(lambda: is_answered(cluster, kept), "an answer")
        assert not is_answered(cluster, stolen)

        vans.crl.write_text(f"{lists[1]}\ufeff{lists[0]}")
        cluster.wait_for_trouble("client_certificates.crl.*only 1 of its 2 items")
        assert is_answered(cluster, kept) and not is_answered(cluster, stolen)


@pytest.mark.parametrize("extension", ["basicConstraints=critical,CA:FALSE", "basicConstraints=CA:TRUE -addext keyUsage=digitalSignature"])
def test_a_listed_certificate_that_is_no_authority_vouches_only_for_itself(tmp_path, extension):
    fleet, partner = Authority(tmp_path / "fleet"), Authority(tmp_path / "partner")
    partner.openssl(f"req -x509 -config /dev/null -key ca.key -subj /O=Quillmark/CN=partner -addext {extension} -out ca.pem")
    fleet.certificate.write_text(fleet.certificate.read_text() + partner.certificate.read_text())
    with taking_certificates(tmp_path, fleet, 1) as cluster:
        cluster.start()
        wait_until(lambda: is_answered(cluster, partner.own()), "an answer")
        assert not is_answered(cluster, partner.issue("/O=Quillmark/CN=chief"))
        assert is_answered(cluster, fleet.issue("/O=Quillmark/CN=chief"))


@pytest.mark.parametrize("curve", ["P-256", "P-384", "P-521"])
def test_every_curve_and_hash_that_kafka_takes_gets_in(tmp_path, curve):
    key = f"ec -pkeyopt ec_paramgen_curve:{curve}"
    authority, forger = Authority(tmp_path / "ca", key=key), Authority(tmp_path / "forger", key=key)
    with taking_certificates(tmp_path, authority, 1) as cluster:
        cluster.start()
        for version, bits in itertools.product([ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], [256, 384, 512]):
            good, forged = (it.issue("/OU=Vans/CN=a", f"-md sha{bits}", key) for it in (authority, forger))
            wait_until(lambda: is_answered(cluster, good, version=version), f"an answer with SHA-{bits} in {version.name}", 30)
            assert not is_answered(cluster, forged, version=version)


def test_a_subject_of_over_255_bytes_has_its_acls(cluster, authority):
    topic, unit, address = cluster.create_topic(), "u" * 60, "a" * 70 + "@quillmark.example"
    client = cluster.client(login(cluster, authority.issue(f"/O=Quillmark/OU={unit}/CN=billing/emailAddress={address}")))
    cluster.allow(f"1.2.840.113549.1.9.1=#16{len(address):02x}{address.encode().hex()},CN=billing,OU={unit},O=Quillmark", ("DELETE", "TOPIC", topic))
    assert client.delete_topics([topic])[topic].exception() is None


def answers(link):
    with contextlib.suppress(OSError), link.makefile("rb") as stream:
        link.sendall(kafka.frame(METADATA, 1, bytes(4)))
        return kafka.receive(stream)


def open_connection(cluster, certificate):
    def logged_in():
        context = ssl.create_default_context(cafile=cluster.certificate)
        context.load_cert_chain(certificate)
        link = context.wrap_socket(connect(cluster.brokers[0].kafka), server_hostname="127.0.0.1")
        return answers(link) and link

    return wait_until(logged_in, "a login")


def test_revoking_a_super_users_certificate_closes_its_open_connection_and_no_other(tmp_path):
    authority = Authority(tmp_path / "ca")
    with taking_certificates(tmp_path, authority, 1) as cluster:
        cluster.start()
        certificates = [authority.issue("/O=Quillmark/CN=chief") for _ in range(2)]
        stolen, kept = (open_connection(cluster, it) for it in certificates)
        authority.revoke(certificates[0])
        wait_until(lambda: not answers(stolen), "the connection to end")
        assert answers(kept)


@pytest.mark.parametrize("spoilt", ["key.pem", "ca.pem"])
def test_a_revocation_holds_though_another_file_cannot_be_used(tmp_path, spoilt):
    authority = Authority(tmp_path / "ca")
    with taking_certificates(tmp_path, authority, 1) as cluster:
        link = open_connection(cluster.start(), van := authority.issue("/OU=Vans/CN=a"))
        published = authority.crl.read_text()
        authority.revoke(van)
        revoking = authority.crl.read_text()
        authority.crl.write_text(published)
        (authority.certificate if spoilt == "ca.pem" else cluster.secrets / spoilt).write_text("half written")
        cluster.wait_for_trouble("still serving the old one")
        authority.crl.write_text(revoking)
        wait_until(lambda: not answers(link) and not is_answered(cluster, van), "the revocation", 30)


def test_a_renewed_certificate_is_served_though_the_revocation_list_cannot_be_used(tmp_path):
    def is_renewed():
        host, port = cluster.brokers[0].kafka.split(":")
        return ssl.get_server_certificate((host, int(port))) == cluster.certificate.read_text()

    authority = Authority(tmp_path / "ca")
    with taking_certificates(tmp_path, authority, 1) as cluster:
        cluster.start()
        authority.crl.write_text("")
        make_secrets(tmp_path / "next")
        for name in "certificate.pem", "key.pem":
            shutil.copy(tmp_path / "next" / name, cluster.secrets / name)
        wait_until(is_renewed, "the new certificate", 30)


def test_revoking_an_intermediate_stops_all_below_it_though_the_whole_chain_is_listed(tmp_path):
    root = Authority(tmp_path / "root", "Root")
    region, other = root.intermediate("Region"), root.intermediate("Other")
    depot = region.intermediate("Depot")
    listed = tmp_path / "listed.pem"
    listed.write_text("".join(it.certificate.read_text() for it in (depot, region, other, root)))
    with taking_certificates(tmp_path, types.SimpleNamespace(certificate=listed, crl=root.crl), 1) as cluster:
        cluster.start()
        stolen = [region.issue_with_chain("/OU=Vans/CN=a"), region.issue("/OU=Vans/CN=a"), depot.issue("/OU=Vans/CN=a")]
        links, kept = [open_connection(cluster, it) for it in stolen], open_connection(cluster, other.issue("/OU=Vans/CN=a"))
        root.revoke(str(region.certificate))
        wait_until(lambda: not any(map(answers, links)), "the connections to end", 30)
        assert answers(kept) and not any(is_answered(cluster, it) for it in stolen)


def test_removing_an_authority_closes_its_clients_connections_and_a_list_without_an_authority_is_reported(tmp_path):
    old, new = Authority(tmp_path / "old", "Old"), Authority(tmp_path / "new", "New")
    certificates = [it.issue("/OU=Vans/CN=a") for it in (old, new)]
    old.certificate.write_text(old.certificate.read_text() + new.certificate.read_text())
    with taking_certificates(tmp_path, old, 1) as cluster:
        cluster.start()
        leaked, kept = (open_connection(cluster, it) for it in certificates)
        old.certificate.write_text(new.certificate.read_text())
        wait_until(lambda: not answers(leaked), "the connection to end", 30)
        cluster.wait_for_trouble('has a list by "CN=Old", who is not in client_certificates.ca')
        assert answers(kept)


def test_a_list_with_a_bad_signature_closes_no_connection(tmp_path):
    authority, namesake = Authority(tmp_path / "ca"), Authority(tmp_path / "namesake")
    with taking_certificates(tmp_path, authority, 1) as cluster:
        link = open_connection(cluster.start(), van := authority.issue("/OU=Vans/CN=a"))
        shutil.copy(namesake.crl, authority.crl)
        wait_until(lambda: not is_answered(cluster, van), "the list to be read")
        time.sleep(4)
        assert answers(link)


def test_a_listed_certificate_can_be_revoked_though_its_authority_is_not_listed(tmp_path):
    authority, listed = Authority(tmp_path / "ca"), tmp_path / "listed.pem"
    partner = authority.issue("/OU=Vans/CN=a")
    listed.write_text(authority.openssl("x509 -in", partner))
    with taking_certificates(tmp_path, types.SimpleNamespace(certificate=listed, crl=authority.crl), 1) as cluster:
        link = open_connection(cluster.start(), partner)
        authority.revoke(partner)
        wait_until(lambda: not answers(link) and not is_answered(cluster, partner), "the revocation", 30)


def test_an_intermediate_vouches_only_if_its_key_may_sign_certificates(cluster, authority):
    good, bad = (authority.intermediate(it, it).issue_with_chain("/OU=Vans/CN=a") for it in ("signer", "no_signer"))
    wait_until(lambda: is_answered(cluster, good), "an answer")
    assert not is_answered(cluster, bad)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="Kafka lets it in"),
    reason="the library cannot check a constraint on subjects",
)
def test_an_intermediate_may_constrain_its_clients_subjects(cluster, authority):
    van = authority.intermediate("constrained", "constrained").issue_with_chain("/OU=Vans/CN=a")
    assert is_answered(cluster, van), "Kafka lets it in"


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("auth.methods=mtls", "`certificate`"),
        ("auth.methods=password", "no listener uses it"),
        ("client_certificates.ca=/dev/null", "give client_certificates.ca a PEM file"),
        ("client_certificates.crl=/nowhere", "cannot read /nowhere"),
        ("client_certificates.principal_mapping_rules=RULE:(.*)/$2/", "no such group"),
        ("client_certificates.super_users=CN=ops,O=Quillmark", "has commas of its own"),
    ],
)
def test_a_bad_setting_for_client_certificates_gets_an_error_that_names_it(tmp_path, authority, ports, setting, cause):
    settings = make_secrets(tmp_path) | {"auth.methods": "certificate", "client_certificates.ca": authority.certificate}
    assert cause in refusal_to_start(tmp_path, ports, settings, setting)
