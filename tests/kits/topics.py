"""Creates the topics that tests work on."""

from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, NewTopic


def create(admin: AdminClient, topic: NewTopic) -> None:
    """Asks once more if the connection breaks, since a broker may hang up on its clients after an election."""
    failure = admin.create_topics([topic])[topic.topic].exception()
    if failure and failure.args[0].code() == KafkaError._TRANSPORT:
        failure = admin.create_topics([topic])[topic.topic].exception()
        if failure and failure.args[0].code() == KafkaError.TOPIC_ALREADY_EXISTS:
            return
    if failure:
        raise failure
