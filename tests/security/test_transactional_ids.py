"""ACLs on transactional ids, and transactions whose producer ids have owners."""

import contextlib
import json

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

from cluster import SMALL_LOG, weir
from secured import Secured


def test_only_who_may_write_with_an_id_can_use_it_and_the_operator_can_abort_it(tmp_path):
    with Secured(tmp_path, **SMALL_LOG, **{"producers.transactions": "true"}) as cluster:
        topic = cluster.start().create_topic(1)
        owner, stranger = (cluster.add_user(("WRITE", "TOPIC", topic)) for _ in range(2))
        (tmp_path / "password").write_text(cluster.admin_password)
        as_admin = [f"--bootstrap={cluster.bootstrap}", f"--tls-ca={cluster.certificate}", "--user=admin"]
        as_admin += [f"--password-file={tmp_path / 'password'}", "--json"]
        weir("acl", "create", owner["user"], "--operation=write", "--transactional-id=billing-", "--prefixed", *as_admin)
        cluster.settle()

        def start(login, name):
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": name} | cluster.client_security(login))
            producer.init_transactions(60)
            return producer

        def write(producer, value):
            producer.begin_transaction()
            producer.produce(topic, value)
            assert producer.flush(60) == 0
            return producer

        for login, name in [(stranger, "billing-1"), (owner, "payroll-1")]:
            with pytest.raises(KafkaException, match="TRANSACTIONAL_ID_AUTHORIZATION_FAILED"):
                start(login, name)
        producer = start(owner, "billing-1")
        write(producer, "aborted").abort_transaction(60)
        write(producer, "stuck")
        assert json.loads(weir("transaction", "abort", "billing-1", *as_admin))["result"] == "fenced"
        with pytest.raises(KafkaException):
            producer.commit_transaction(60)
        write(start(owner, "billing-1"), "committed").commit_transaction(60)

        reader = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "none"} | cluster.client_security())
        with contextlib.closing(reader):
            reader.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
            assert reader.poll(60).value() == b"committed"
