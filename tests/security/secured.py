"""A cluster with everything turned on, and the means to be its administrator."""

import os
import socket
import subprocess
import tomllib
import uuid

from confluent_kafka import KafkaException, admin

from cluster import ROOT, WEIR, Cluster, wait_until

MECHANISMS = [admin.ScramMechanism.SCRAM_SHA_256, admin.ScramMechanism.SCRAM_SHA_512]


def make_secrets(directory):
    """Returns the settings that secure a cluster with them."""
    flags = subprocess.check_output([ROOT / "scripts/secrets", directory], text=True).split()
    return dict(flag.removeprefix("--set=").split("=") for flag in flags)


def weir(*arguments):
    return subprocess.run([WEIR, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def connect(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=60)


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
    def __init__(self, directory, brokers=3, **settings):
        self.secrets = directory / "secrets"
        super().__init__(directory / "weir", brokers, settings=make_secrets(self.secrets) | settings)
        self.certificate = self.secrets / "certificate.pem"
        self.admin_password = (self.secrets / "admin-password").read_text().strip()

    def login(self, user, password, mechanism="SCRAM-SHA-256"):
        """In the words of the programs in tests/clients."""
        return {"user": user, "password": password, "mechanism": mechanism, "ca": str(self.certificate)}

    def client(self, login=None, bootstrap=None):
        login = login or self.login("admin", self.admin_password)
        return admin.AdminClient({
            "bootstrap.servers": bootstrap or self.bootstrap,
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": login["ca"],
            "sasl.mechanism": login["mechanism"],
            "sasl.username": login["user"],
            "sasl.password": login["password"],
            "log_level": 0,
        })

    def settle(self):
        """Waits until every broker has heard of all changes so far. They hear of them in order."""
        marker = self.create_topic()
        for broker in self.brokers:
            # Only its first question is sure to go to the broker that a client was given.
            def knows():
                return marker in self.client(bootstrap=broker.kafka).list_topics(timeout=60).topics

            wait_until(knows, f"broker {broker.id} to catch up")

    def create_topic(self):
        name, client = f"scans-{uuid.uuid4().hex[:8]}", self.client()
        client.create_topics([admin.NewTopic(name, 3)])[name].result()
        return name

    def add_user(self, *grants, salt=None):
        """Each grant is an operation, a kind of resource and its name. Returns a login."""
        user, password, client = f"van-{uuid.uuid4().hex[:8]}", os.urandom(9).hex(), self.client()
        for mechanism in MECHANISMS:
            how = admin.ScramCredentialInfo(mechanism, 4096)
            new = admin.UserScramCredentialUpsertion(user, how, password.encode(), salt)
            client.alter_user_scram_credentials([new])[user].result()
        for operation, kind, name in grants:
            acl = admin.AclBinding(kind, name, "LITERAL", f"User:{user}", "*", operation, "ALLOW")
            client.create_acls([acl])[acl].result()
        self.settle()
        return self.login(user, password)

    def admits(self, login):
        try:
            return bool(self.client(login).list_topics(timeout=10).brokers)
        except KafkaException:
            return False

    def peer_address(self, broker):
        return tomllib.loads((self.dir / f"broker-{broker.id}.toml").read_text())["peer"]["listen"]
