"""What the tests of restores share."""

import shlex

from cluster import weir

QUICK = {"log.capacity": "128MiB", "seal.interval": "300ms", "tuning.chore_interval": "200ms"}
HOLE = 1 << 32


def from_a_copy(era: int = 1) -> list[str]:
    """The flags that every restore from a copy needs, beside `--accept-data-loss`."""
    return [f"--era={era}", "--sole-writer"]


def offered_command(said: str) -> list[str]:
    """The arguments of the last command that a refusal or a dry run printed."""
    *_, line = (it for it in said.splitlines() if it.startswith("  weir restore "))
    return shlex.split(line)[1:]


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
