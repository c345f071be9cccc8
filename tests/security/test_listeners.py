"""Vans outside and services inside come in by ports of their own, each with its address and security."""

import signal
import types

import pytest
from confluent_kafka import KafkaException, admin

from cluster import claim_ports, wait_until
from secured import Secured, make_secrets
from traffic import Topic


def through(bootstrap, security):
    """What a `Topic` needs of a cluster, for the clients of one listener."""
    return types.SimpleNamespace(bootstrap=bootstrap, client_security=lambda: security)


def addresses_told(topic):
    return {f"{it.host}:{it.port}" for it in topic.admin().list_topics(timeout=60).brokers.values()}


def test_each_listener_has_its_own_addresses_certificate_and_logins(tmp_path):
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
