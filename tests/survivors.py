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


def printed_command(dry_run):
    """The words after `weir` of the command with which a dry run ends."""
    program, *words = shlex.split(dry_run.splitlines()[-1])
    assert program == "weir" and "--plan" in words, dry_run
    return words


def revival_command(asked, *which):
    return printed_command(weir("revive", *which, "--dry-run", f"--admin={asked.admin}"))


def revive(asked, *which):
    """Runs the dry run, and then the command that it prints."""
    command = revival_command(asked, *which)
    try:
        return weir(*command)
    except AssertionError as refusal:
        # Brokers that die together are missed one by one, so the next plan may name more.
        if "does not give up its copy" not in str(refusal):
            raise
        return weir(*revival_command(asked, *which))


def plan_that_names_nobody(shard, survivor):
    """As the admin port takes it."""
    keeps = {"term": 0, "index": 0}
    return {"shard": shard, "incarnation": 0, "from": survivor.id, "keeps": keeps, "lacks": 0, "gone": [], "despite": []}


def assert_is_not_given_up(survivor, command, asked):
    """The command was printed while `survivor` was up. It now goes to `asked`, which misses that broker."""
    said = weir(*command, f"--admin={asked.admin}", succeeds=False)
    assert "was not revived" in said and f"broker {survivor.id} is down" in said, said
    plain = command[: command.index("--plan")]
    assert "nothing was changed" in weir(*plain, "--accept-data-loss", f"--admin={asked.admin}", succeeds=False)
    status = asked.status()
    assert not any(log["is_being_revived"] for log in [status["catalog"], *status["shards"]])


def follow_the_advice(asked):
    """Runs each revival that the status names, until every log has a leader. Returns them."""
    commands = []

    def is_mended():
        status = asked.status()
        if advised := re.search("`weir (revive .*?) --dry-run`", "\n".join(status["troubles"])):
            command = [*shlex.split(advised[1]), f"--admin={asked.admin}"]
            assert "gives up" in weir(*command, "--dry-run")
            assert "--accept-data-loss" in weir(*command, succeeds=False)
            revive(asked, *advised[1].split()[1:])
            commands.append(advised[1])
        assert "`weir restore`" not in str(status["troubles"]), "that would lose the survivors"
        return all(log["leader"] is not None for log in [status["catalog"], *status["shards"]])

    wait_until(lambda: asked.status()["catalog"]["leader"] is None, "the catalog to stop")
    wait_until(is_mended, "every log to have a leader")
    if "`weir resume`" in str(asked.status()["troubles"]):
        weir("resume", f"--admin={asked.admin}")
    return commands


def assert_keeps(topic, expected):
    """Each is read once, in order, at its own offset or just a hole further on."""
    for partition, found in topic.read().items():
        assert [(at % HOLE, it) for at, it in found.items()] == sorted(expected[partition].items())
        topic.acknowledged[partition] = found
