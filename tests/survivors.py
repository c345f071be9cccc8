"""An operator who has lost disks, and does what the status advises."""

import re
import shlex

from cluster import wait_until, weir

HOLE = 1 << 32


def replace_disks(*brokers):
    for broker in brokers:
        if broker.pid:
            broker.kill()
    for broker in brokers:
        broker.wipe()
        broker.restart()


def revival_command(asked, *which):
    """The words of the command that revives these logs."""
    return ["revive", *which, "--accept-data-loss", f"--admin={asked.admin}"]


def revive(asked, *which):
    return weir(*revival_command(asked, *which))


def follow_the_advice(asked):
    """Runs each revival that the status names, until every log has a leader. Returns them."""
    commands = []

    def is_mended():
        status = asked.status()
        if advised := re.search("`weir (revive .*?) --dry-run`", "\n".join(status["troubles"])):
            command = [*shlex.split(advised[1]), f"--admin={asked.admin}"]
            assert "gives up" in weir(*command, "--dry-run")
            assert "--accept-data-loss" in weir(*command, succeeds=False)
            try:
                weir(*command, "--accept-data-loss")
            except AssertionError as refusal:
                # Brokers that die together are missed one by one, so the advice may since name more.
                if "for good, give --gone" in str(refusal) and advised[0] not in str(asked.status()["troubles"]):
                    return False
                raise
            commands.append(advised[1].partition(" --gone")[0])
        assert "`weir restore`" not in str(status["troubles"]), "that would lose the survivors"
        return all(log["leader"] is not None for log in [status["catalog"], *status["shards"]])

    wait_until(lambda: asked.status()["catalog"]["leader"] is None, "the catalog to stop")
    wait_until(is_mended, "every log to have a leader")
    return commands


def assert_keeps(topic, expected):
    """Each is read once, in order, at its own offset or just a hole further on."""
    for partition, found in topic.read().items():
        assert [(at % HOLE, it) for at, it in found.items()] == sorted(expected[partition].items())
        topic.acknowledged[partition] = found
