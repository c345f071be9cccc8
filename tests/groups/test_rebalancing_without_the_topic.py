"""A group reads a topic that is created again, also if it rebalanced while the topic was gone (F9)."""

from confluent_kafka import Consumer

from kits.late_commands import QUICK, Operator, within


def test_a_librdkafka_group_that_rebalanced_while_its_topic_was_gone_reads_the_next(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator, read = Operator(cluster.brokers[0]), []
    for topic in "scans", "routes":
        operator.run(f"topic create {topic}")
    settings = {"bootstrap.servers": cluster.brokers[0].kafka, "group.id": "billing", "auto.offset.reset": "earliest"}
    leader, newcomer = (Consumer(settings | {"heartbeat.interval.ms": 100, "topic.metadata.refresh.interval.ms": 3000}) for _ in range(2))

    def poll():
        read.extend(it.value() for member in (leader, newcomer) for it in member.consume(10, 0.02) if not it.error())
        return True

    def delete_as_it_rejoins(*_):
        if "scans" in operator.topics() and not read:
            operator.run("topic delete scans")
            read.append(b"")

    try:
        leader.subscribe(["scans"], on_revoke=delete_as_it_rejoins)
        assert within(30, lambda: poll() and leader.assignment())
        newcomer.subscribe(["routes"])
        assert within(30, lambda: poll() and newcomer.assignment())
        operator.run("topic create scans")
        operator.write("scans", 1)
        assert within(30, lambda: poll() and any(read)), "the group reads nothing"
    finally:
        leader.close()
        newcomer.close()


def test_a_group_reads_a_recreated_topic_that_its_leader_does_not_subscribe_to(start_cluster):
    cluster = start_cluster(brokers=1, settings=QUICK)
    operator, read = Operator(cluster.brokers[0]), []
    for topic in "scans", "routes", "vans":
        operator.run(f"topic create {topic}")
    settings = {"bootstrap.servers": cluster.brokers[0].kafka, "group.id": "billing", "auto.offset.reset": "earliest"}
    members = [Consumer(settings | {"heartbeat.interval.ms": 100, "topic.metadata.refresh.interval.ms": 3000}) for _ in range(3)]
    leader, reader, newcomer = members

    def poll():
        read.extend(it.value() for member in members for it in member.consume(10, 0.02) if not it.error())
        return True

    def delete_as_it_rejoins(*_):
        if "scans" in operator.topics() and not read:
            operator.run("topic delete scans")
            read.append(b"")

    try:
        leader.subscribe(["routes"])
        assert within(30, lambda: poll() and leader.assignment())
        reader.subscribe(["scans"], on_revoke=delete_as_it_rejoins)
        assert within(30, lambda: poll() and reader.assignment())
        newcomer.subscribe(["vans"])
        assert within(30, lambda: poll() and newcomer.assignment())
        operator.run("topic create scans")
        operator.write("scans", 1)
        assert within(30, lambda: poll() and any(read)), "the group reads nothing"
    finally:
        for member in members:
            member.close()
