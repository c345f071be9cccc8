"""Buckets that are not `weir bucket` with fixed keys: MinIO, if it is on the PATH, and each source of a role's credentials."""

import base64
import contextlib
import json
import os
import shutil
import ssl
import subprocess
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from cluster import ROOT, wait_until, weir
from kits.founding_by_hand import Site, answer
from traffic import Topic

KEY = base64.b64encode(bytes(range(32))).decode()


@pytest.fixture
def secrets(tmp_path, monkeypatch):
    """A certificate that every process trusts. No variable of the machine's own leads to a real service."""
    subprocess.run([ROOT / "scripts/secrets", tmp_path / "secrets"], check=True, stdout=subprocess.DEVNULL)
    for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "secrets/certificate.pem"))
    return tmp_path / "secrets"


@pytest.fixture
def minio(tmp_path, secrets, ports):
    if not shutil.which("minio"):
        pytest.skip("minio is not on the PATH")
    shutil.copy(secrets / "certificate.pem", secrets / "public.crt")
    shutil.copy(secrets / "key.pem", secrets / "private.key")
    (tmp_path / "minio/weir").mkdir(parents=True)
    port = next(ports)
    settings = {"ROOT_USER": "weir", "ROOT_PASSWORD": "weir-local", "KMS_SECRET_KEY": f"ours:{KEY}", "UPDATE": "off", "BROWSER": "off"}
    command = ["minio", "server", f"--address=127.0.0.1:{port}", f"--certs-dir={secrets}", tmp_path / "minio"]
    with subprocess.Popen(command, env=os.environ | {f"MINIO_{name}": value for name, value in settings.items()}) as server:
        try:
            wait_until(lambda: answer(f"https://127.0.0.1:{port}/minio/health/cluster") is not None, "MinIO to start")
            yield f"https://127.0.0.1:{port}"
        finally:
            server.kill()


@pytest.mark.parametrize("encryption", ["none", "encryption=AES256", "kms_key=ours", "encryption=sse-c"])
def test_records_are_sealed_deleted_and_restored_on_minio(tmp_path, minio, monkeypatch, encryption):
    monkeypatch.setenv("AWS_SSE_CUSTOMER_KEY_BASE64", KEY)
    settings = {"bucket.endpoint": minio, "backup.window": "0s", "undelete.window": "1s"}
    settings |= dict([f"bucket.{encryption}".split("=")] if "=" in encryption else [])
    with Site(tmp_path / "weir", settings=settings) as site:
        topic = Topic(site.found())
        topic.write(5000)
        site.wait_sealed()
        site.lose_every_disk()
        weir("verify", f"--config={site.dir}/broker-0.toml")
        site.run("restore", "--accept-data-loss")
        site.start()
        topic.check()
        stored = [it for it in (tmp_path / "minio/weir").rglob("*.data-*/**/*") if it.is_file()]
        assert stored
        is_sealed_by_minio = any(b"Server-Side-Encryption-Seal-Algorithm" in it.read_bytes() for it in stored)
        assert is_sealed_by_minio == (encryption != "none")

        weir("resume", site.admin())
        weir("topic", "delete", topic.name, f"--bootstrap={site.bootstrap}")
        wait_until(lambda: not any(it.exists() for it in stored), "the topic's objects to be deleted")


class Issuer(BaseHTTPRequestHandler):
    """Stands in for an instance's metadata, EKS's agent and STS. Each gives the local bucket's keys for the right token."""

    KEYS = {"AccessKeyId": "weir", "SecretAccessKey": "weir-local", "Token": "t", "SessionToken": "t", "Expiration": "2200-01-01T00:00:00Z"}

    def do_PUT(self):
        self.reply("session" if self.path == "/latest/api/token" else None)

    def do_GET(self):
        is_known = self.headers["X-aws-ec2-metadata-token"] == self.server.session or self.headers["Authorization"] == self.server.token
        self.reply(is_known and ("role" if self.path.endswith("security-credentials/") else json.dumps(self.KEYS)))

    def do_POST(self):
        form = urllib.parse.urlparse(self.path).query or self.rfile.read(int(self.headers["Content-Length"])).decode()
        text = "".join(f"<{name}>{value}</{name}>" for name, value in self.KEYS.items())
        for name in "Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse":
            text = f"<{name}>{text}</{name}>"
        self.reply(urllib.parse.parse_qs(form)["WebIdentityToken"] == [self.server.token] and text)

    def reply(self, text):
        self.send_response(200 if text else 403)
        self.send_header("Content-Length", str(len(text or "")))
        self.end_headers()
        self.wfile.write((text or "").encode())


@pytest.mark.parametrize("source", ["instance", "pod", "web"])
def test_a_roles_credentials_open_the_bucket_and_a_refusal_shows_no_token(tmp_path, secrets, monkeypatch, source):
    issuer = ThreadingHTTPServer(("127.0.0.1", 0), Issuer)
    address, token = f"127.0.0.1:{issuer.server_port}", secrets / "token"
    token.write_text("the-pods-token")
    variables = {
        "instance": {},
        "pod": {"CONTAINER_CREDENTIALS_FULL_URI": f"http://{address}/pod", "CONTAINER_AUTHORIZATION_TOKEN_FILE": token},
        "web": {"ENDPOINT_URL_STS": f"https://{address}", "WEB_IDENTITY_TOKEN_FILE": token, "ROLE_ARN": "weir"},
    }
    for name, value in (variables[source] | {"METADATA_ENDPOINT": f"http://{address}"}).items():
        monkeypatch.setenv(f"AWS_{name}", str(value))
    if source == "web":
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(secrets / "certificate.pem", secrets / "key.pem")
        issuer.socket = tls.wrap_socket(issuer.socket, server_side=True, do_handshake_on_connect=False)
    issuer.session, issuer.token = ("session", "") if source == "instance" else ("", "the-pods-token")
    threading.Thread(target=issuer.serve_forever, daemon=True).start()

    with issuer, contextlib.ExitStack() as afterwards, Site(tmp_path / "weir", brokers=1) as site:
        afterwards.callback(issuer.shutdown)
        config = site.dir / "broker-0.toml"
        config.write_text("".join(line for line in config.read_text().splitlines(True) if "_key =" not in line))
        Topic(site.found()).write(100)
        site.wait_sealed()
        assert site.bucket.files()

        issuer.session = issuer.token = ""
        refusal = weir("verify", f"--config={config}", succeeds=False)
        assert "no credentials were found" in refusal and "the-pods-token" not in refusal
