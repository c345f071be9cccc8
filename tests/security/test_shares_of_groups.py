"""One user's groups cannot lock the others' out."""

import contextlib
import itertools

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition, admin

from secured import Secured


def test_a_user_who_has_made_all_the_groups_it_can_leaves_room_for_the_others(tmp_path):
    with Secured(tmp_path, brokers=1, **{"log.capacity": "32MiB"}) as cluster:
        topic, read = cluster.start().create_topic(), admin.AclOperation.READ
        grants = (read, admin.ResourceType.TOPIC, topic), (read, admin.ResourceType.GROUP, "*")
        mallory, alice = cluster.add_user(*grants), cluster.add_user(*grants)

        def commits(login, group):
            offsets = [TopicPartition(topic, index, 0, "m" * 4000) for index in range(3)]
            settings = {
                "bootstrap.servers": cluster.bootstrap,
                "group.id": group,
                "security.protocol": "SASL_SSL",
                "ssl.ca.location": login["ca"],
                "sasl.mechanism": login["mechanism"],
                "sasl.username": login["user"],
                "sasl.password": login["password"],
                "log_level": 0,
            }
            with contextlib.closing(Consumer(settings)) as consumer:
                try:
                    return not any(it.error for it in consumer.commit(offsets=offsets, asynchronous=False))
                except KafkaException as refusal:
                    assert refusal.args[0].code() == KafkaError.GROUP_MAX_SIZE_REACHED
                    return False

        taken = list(itertools.takewhile(lambda n: commits(mallory, f"hog-{n}"), range(100)))
        assert 0 < len(taken) < 100
        assert commits(alice, "billing")
        assert not commits(mallory, "one-more")
