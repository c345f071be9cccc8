"""A cluster with everything turned on, and the means to be its administrator."""

import contextlib
import functools
import os
import socket
import ssl
import subprocess
import tomllib
import uuid
from collections.abc import Iterator
from pathlib import Path

from confluent_kafka import KafkaException, admin

import raw_kafka as kafka
from cluster import ROOT, WEIR, Cluster, basic_login, wait_until
from kits.topics import create

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
MECHANISMS = [admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512]


def make_secrets(directory):
    """Returns the settings that secure a cluster with them."""
    flags = subprocess.check_output([ROOT / "scripts/secrets", directory], text=True).split()
    return dict(flag.removeprefix("--set=").split("=") for flag in flags)


def weir(*arguments):
    return subprocess.run([WEIR, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def refusal_to_start(directory: Path, ports: Iterator[int], settings: dict[str, object], *more: str) -> str:
    """What a broker says of these settings, and then of `more`, which are written `KEY=VALUE`."""
    own = {f"{port}.listen": f"127.0.0.1:{next(ports)}" for port in ("kafka", "peer", "admin")}
    own |= {"data_dir": f"{directory}/data", "log.capacity": "16MiB", "log.mark_dir": str(directory)}
    own |= {"bucket.name": "weir", "bucket.endpoint": f"http://127.0.0.1:{next(ports)}"}
    own |= {"bucket.access_key": "weir", "bucket.secret_key": "weir"}
    assignments = [*(f"{key}={value}" for key, value in (own | settings).items()), *more]
    ended = weir("broker", *(f"--set={it}" for it in assignments))
    assert ended.returncode == 1, ended.stderr
    return str(ended.stderr)


def connect(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=60)


def is_listening(address: str) -> bool:
    with contextlib.suppress(ConnectionRefusedError), connect(address):
        return True
    return False


def read_to_end(connection):
    """All that a broker says before it hangs up."""
    heard = b""
    try:
        while more := connection.recv(4096):
            heard += more
    except ConnectionError:
        pass
    return heard


class Secured(Cluster):
    def __init__(self, directory, brokers=3, shards=None, **settings):
        self.secrets = directory / "secrets"
        super().__init__(directory / "weir", brokers, shards, make_secrets(self.secrets) | settings)
        self.certificate = self.secrets / "certificate.pem"
        self.admin_password = (self.secrets / "admin-password").read_text().strip()
        self.secret_flags = [f"--secret-file={self.secrets / 'secret'}"]

    def start(self, *more_flags):
        for broker in super().start(*more_flags).brokers:
            broker.login = basic_login("admin", self.admin_password)
        return self

    def login(self, user, password, mechanism="SCRAM-SHA-256"):
        """In the words of the programs in tests/clients."""
        return {"user": user, "password": password, "mechanism": mechanism, "ca": str(self.certificate)}

    def client_security(self, login=None):
        login = login or self.login("admin", self.admin_password)
        if own := login.get("certificate"):
            files = {"ssl.ca.location": login["ca"], "ssl.certificate.location": own, "ssl.key.location": own}
            return {"security.protocol": "SSL"} | files
        return {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": login["ca"],
            "sasl.mechanism": login["mechanism"],
            "sasl.username": login["user"],
            "sasl.password": login["password"],
        }

    def client(self, login=None, bootstrap=None):
        where = {"bootstrap.servers": bootstrap or self.bootstrap, "log_level": 0}
        return admin.AdminClient(where | self.client_security(login))

    def settle(self):
        """Waits until every broker has heard of all changes so far. They hear of them in order."""
        marker = self.create_topic()
        for broker in self.brokers:
            # Only its first question is sure to go to the broker that a client was given.
            def knows():
                return marker in self.client(bootstrap=broker.kafka).list_topics(timeout=60).topics

            wait_until(knows, f"broker {broker.id} to catch up")

    def create_topic(self, partitions=3):
        name, client = f"scans-{uuid.uuid4().hex[:8]}", self.client()
        create(client, admin.NewTopic(name, partitions))
        return name

    def add_user(self, *grants, salt=None):
        """Each grant is an operation, a kind of resource and its name. Returns a login."""
        user, password, client = f"van-{uuid.uuid4().hex[:8]}", os.urandom(9).hex(), self.client()
        for mechanism in MECHANISMS:
            how = admin.ScramCredentialInfo(mechanism, 4096)
            new = admin.UserScramCredentialUpsertion(user, how, password.encode(), salt)
            client.alter_user_scram_credentials([new])[user].result()
        self.allow(user, *grants)
        return self.login(user, password)

    def allow(self, user: str, *grants: tuple[str, str, str]) -> None:
        client = self.client()
        for operation, kind, name in grants:
            acl = admin.AclBinding(kind, name, "LITERAL", f"User:{user}", "*", operation, "ALLOW")
            client.create_acls([acl])[acl].result()
        self.settle()

    def tls(self, address):
        return self.tls_context.wrap_socket(connect(address), server_hostname="127.0.0.1")

    @functools.cached_property
    def tls_context(self):
        return ssl.create_default_context(cafile=self.certificate)

    def logged_in(self, address, login):
        """A socket on which to speak Kafka's protocol by hand."""
        with contextlib.ExitStack() as on_failure:
            link = on_failure.enter_context(self.tls(address))
            token = kafka.sized(f"\0{login['user']}\0{login['password']}".encode())
            link.sendall(kafka.frame(SASL_HANDSHAKE, 1, kafka.string("PLAIN")))
            link.sendall(kafka.frame(SASL_AUTHENTICATE, 0, token))
            with link.makefile("rb") as answers:
                if any((kafka.receive(answers) or b"")[4:6] != b"\0\0" for _ in range(2)):
                    raise ConnectionError("the login failed")
            on_failure.pop_all()
            return link

    def admits(self, login):
        try:
            return bool(self.client(login).list_topics(timeout=10).brokers)
        except KafkaException:
            return False

    def peer_address(self, broker):
        return tomllib.loads((self.dir / f"broker-{broker.id}.toml").read_text())["peer"]["listen"]
