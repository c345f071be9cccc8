"""The admin port speaks TLS beside plain HTTP, and can demand it for all that needs a login."""

import json
import os
import ssl
from http.client import HTTPConnection, HTTPSConnection

from authority import Authority
from secured import Secured

from cluster import SMALL_LOG, basic_login, wait_until, weir

REQUIRED = SMALL_LOG | {"admin_requires_tls": "true"}


def get(broker, path, tls=None, login=None):
    address = broker.admin.removeprefix("http://")
    link = HTTPSConnection(address, context=tls, timeout=60) if tls else HTTPConnection(address, timeout=60)
    link.request("GET", path, headers=login or {})
    with link.getresponse() as answer:
        return answer.status, answer.read().decode()


def test_the_admin_port_takes_https_beside_http_and_checks_the_login_on_both(cluster):
    broker = cluster.brokers[0]
    old_tls = ssl.create_default_context(cafile=cluster.certificate)
    old_tls.maximum_version = ssl.TLSVersion.TLSv1_2
    for tls in None, cluster.tls_context, old_tls:
        logins = [broker.login, basic_login("admin", "wrong"), None]
        assert [get(broker, "/v1/status", tls, login)[0] for login in logins] == [200, 401, 401]
    assert "BROKER" in weir("status", f"--admin={broker.admin.replace('http', 'https')}", *cluster.secret_flags)


def test_where_tls_is_required_no_login_works_without_it_and_commands_brokers_and_probes_still_work(tmp_path):
    with Secured(tmp_path, **REQUIRED) as cluster:
        broker, tls = cluster.start().brokers[0], cluster.tls_context
        code, advice = get(broker, "/v1/status", login=broker.login)
        assert code == 426 and "https://" in advice
        wait_until(lambda: "sent without TLS" in (cluster.dir / "broker-0.log").read_text(), "the audit log")

        flags = [f"--admin={broker.admin}", *cluster.secret_flags]
        assert broker.admin.replace("http", "https") in weir("status", "--wait", *flags)
        weir("vouch", "--broker=2", *flags)
        for path in "/healthz", "/readyz", "/metrics":
            wait_until(lambda: get(broker, path)[0] == get(broker, path, tls)[0] == 200, path)

        def heard():
            return json.loads(get(broker, "/page/overview", tls, broker.login)[1])["totals"]

        wait_until(lambda: len(heard()) == 3, "the other brokers' figures")


def test_a_command_that_cannot_use_the_admin_ports_tls_names_the_cause(tmp_path):
    with Secured(tmp_path, brokers=1, **REQUIRED) as cluster:
        status = ["status", "--wait", f"--admin={cluster.start().brokers[0].admin}"]
        (tmp_path / "other").write_text("s" * 64)
        for secret in [], [f"--secret-file={tmp_path / 'other'}"]:
            assert "is not trusted" in (said := weir(*status, *secret, succeeds=False)) and "--secret-file" in said
            trusting = os.environ | {"SSL_CERT_FILE": str(cluster.certificate)}
            assert "is secured; give --secret-file" in weir(*status, *secret, succeeds=False, env=trusting)
    refusal = weir("dev", f"--dir={tmp_path / 'open'}", f"--port={cluster.port}", "--set=admin_requires_tls=true", succeeds=False)
    assert "needs auth.secret_file" in refusal


def test_a_browser_needs_no_certificate_though_kafka_clients_do(tmp_path):
    settings = {"auth.methods": "certificate", "client_certificates.ca": Authority(tmp_path / "ca").certificate}
    with Secured(tmp_path, brokers=1, **REQUIRED, **settings) as cluster:
        broker = cluster.start().brokers[0]
        assert get(broker, "/v1/status", cluster.tls_context, broker.login)[0] == 200
