"""What the tests of restores share."""

from cluster import weir

QUICK = {"log.capacity": "128MiB", "seal.interval": "300ms", "tuning.chore_interval": "200ms"}
HOLE = 1 << 32


def ends(topic):
    return {partition: max(topic.acknowledged[partition]) + 1 for partition in topic.partitions}


def lose_every_disk_and_restore(cluster):
    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    assert "--restore" in weir("dev", *cluster.flags, succeeds=False)
    cluster.start("--restore")


def assert_continues_past(seen, topic):
    before = ends(topic)
    topic.write(400)
    for partition in topic.partitions:
        first = min(offset for offset in topic.acknowledged[partition] if offset >= before[partition])
        assert first >= max(seen[partition], before[partition] + HOLE)
