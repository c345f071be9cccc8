"""Creates the topics that tests work on."""

from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, NewTopic

from cluster import wait_until


def create(admin: AdminClient, topic: NewTopic) -> None:
    """Asks again if the connection breaks, since a broker may hang up on its clients after an election."""
    was_unanswered = False

    def is_created() -> bool:
        nonlocal was_unanswered
        failure = admin.create_topics([topic])[topic.topic].exception()
        code = failure and failure.args[0].code()
        if code == KafkaError._TRANSPORT:
            was_unanswered = True
            return False
        if failure and not (was_unanswered and code == KafkaError.TOPIC_ALREADY_EXISTS):
            raise failure
        return True

    wait_until(is_created, f"an answer to the creation of {topic.topic}")
