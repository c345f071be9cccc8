"""The operator, who knows only the guides in docs/, what `weir status` says, and what became of each disk.

A `step` in the history is something that those promise will work.
"""

import contextlib
import math
import re
import secrets
import signal
import subprocess
import time

from chaos.faults.catalogue import Unavailable, both_ways, down, fault
from cluster import WEIR

from survivors import printed_command
PATIENCE_SECONDS = 120


def step(stage, what, worked, **more):
    stage.recorder.record("step", what=what, worked=bool(worked), **more)
    return worked


def troubles(stage, broker):
    with contextlib.suppress(subprocess.TimeoutExpired):
        said = stage.weir("status", f"--admin={broker.admin}", *stage.secret, seconds=10).stdout
        return re.findall(r"^! (.*)", said, re.MULTILINE)
    return []


def plan_revival(stage, asked, *dry_run):
    """The command that this dry run prints, or None if it fails."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        ran = stage.weir(*dry_run, f"--admin={asked.admin}", *stage.secret, seconds=60)
        stage.recorder.record("advice", said=ran.stdout + ran.stderr)
        return printed_command(ran.stdout) if ran.returncode == 0 else None


def follow_the_status(stage, brokers, replaced, interrupt=None):
    """Runs each command that the status gives, until every log has a leader. Only `brokers` can be had.

    The disks of `replaced` are gone for good, and the others are as their brokers left them.
    `interrupt(asked)` is a context in which each revival runs.
    """
    asked = next(broker for broker in brokers if broker.id not in replaced)
    deadline, said = time.monotonic() + PATIENCE_SECONDS, []
    while time.monotonic() < deadline:
        time.sleep(2)
        if (status := asked.status()) and all(log["leader"] in [it.id for it in brokers] for log in [status["catalog"], *status["shards"]]):
            if "`weir resume`" in str(status["troubles"]) and not stage.administer(asked.id, "resume", seconds=60):
                continue
            return step(stage, "mend the cluster as the status says", True)
        said, commands = troubles(stage, asked), {}
        for line in said:
            if (disks := re.search(r"disks? of brokers? ([\d, ]+).*`weir vouch --broker N`", line)) and not replaced:
                commands |= {("vouch", f"--broker={id}"): line for id in re.findall(r"\d+", disks[1])}
            if (revive := re.search(r"`weir (revive .*?) --dry-run`", line)) and replaced:
                commands[*revive[1].split(), "--dry-run"] = line
        for command, line in commands.items():
            stage.recorder.record("advice", said=line)
            if "--dry-run" in command and not (command := plan_revival(stage, asked, *command)):
                continue
            with interrupt(asked) if interrupt and "--accept-data-loss" in command else contextlib.nullcontext():
                stage.administer(asked.id, *command, seconds=60)
    return step(stage, "mend the cluster as the status says", False, said=said)


def grow(stage):
    """docs/operations.md. The single broker has had some load, and then waits for the others."""
    first = stage.brokers[0]
    time.sleep(5)
    stage.recorder.record("fault", name="grow", brokers=[first.id])
    with down([first], signal.SIGTERM):
        grown = stage.weir("grow", f"--config={first.config}", f"--brokers={len(stage.brokers)}")
    return step(stage, "grow the single broker", grown.returncode == 0, said=grown.stderr)


def see_three_replicas(stage):
    """In a cluster that has grown. Until then no disk may be lost."""

    def have_grown():
        status = stage.brokers[0].status()
        logs = [status["catalog"], *status["shards"]] if status else []
        return logs and all(len(log["in_sync"]) >= min(len(stage.brokers), 3) for log in logs)

    grown = any(have_grown() or time.sleep(1) for _ in range(PATIENCE_SECONDS))
    return step(stage, "see every log grow to three replicas", grown)


def restart(stage, broker, how=signal.SIGTERM):
    """One step of a rolling restart, with whatever was installed and configured meanwhile."""
    with down([broker], how):
        pass
    return see_all_well(stage, broker, f"restarting {broker.name}")


def see_all_well(stage, broker, after):
    wait = "status", "--wait", "--check", f"--timeout={PATIENCE_SECONDS}s"
    return step(stage, f"see all well after {after}", stage.administer(broker.id, *wait, seconds=2 * PATIENCE_SECONDS))


def upgrade(nemesis, old):
    """docs/upgrades.md. One broker is rolled back and forward again, and each mixture of builds meets a fault."""
    stage = nemesis.stage
    stage.spare.install(WEIR)
    turns = [(broker, WEIR) for broker in nemesis.random.sample(stage.brokers, len(stage.brokers))]
    for broker, binary in [*turns, (turns[0][0], old), turns[0]]:
        if not nemesis.recover():
            return False
        broker.install(binary)
        stage.recorder.record("fault", name="upgrade" if binary == WEIR else "downgrade", brokers=[broker.id])
        if not restart(stage, broker):
            return False
        nemesis.lone_fault([nemesis.random.choice(["kill", "pause", "wipe", "isolate"])])
    if not nemesis.recover() or not step(stage, "finish the upgrade", stage.administer(0, "upgrade", "finish", seconds=60)):
        return False
    return nemesis.recover()


@fault(alone=True)
def change_secret(nemesis):
    """docs/security.md. Some brokers crash where they should have been stopped."""
    stage = nemesis.stage
    if not stage.secret:
        raise Unavailable
    old, new = stage.settings["auth.secret_file"], stage.folder / "secrets" / f"secret-{time.time_ns()}"
    new.write_text(secrets.token_hex(32))
    stage.settings["auth.secret_file"] = str(new)
    with nemesis.take(len(stage.brokers)) as brokers:
        for meanwhile in {"auth.old_secret_file": old}, {}:
            for broker in brokers:
                broker.configure(stage.settings | meanwhile)
                restart(stage, broker, nemesis.random.choice([signal.SIGTERM, signal.SIGKILL]))
    for broker in brokers:
        tried = stage.weir("status", f"--admin={broker.admin}", f"--secret-file={old}")
        stage.recorder.record("old_secret", worked=tried.returncode == 0)
    yield set()


@fault(alone=True)
def wait_for_advice(nemesis):
    """One broker stays away, and another reboots. Their shards stop until the operator has done as the status says."""
    with nemesis.take(2, among=nemesis.a_shard()) as [missing, rebooted], down([missing]):
        with down([rebooted]):
            rebooted.lose_marks()
        others = [broker for broker in nemesis.stage.brokers if broker is not missing]
        nemesis.random.shuffle(others)
        follow_the_status(nemesis.stage, others, replaced=set())
        yield {missing.id}


@contextlib.contextmanager
def replaced(nemesis, old, gone):
    """A new machine takes the id of `old` while `gone`, a context, keeps that away. Yields what ends `gone`.

    Afterwards the new machine is scrapped, and the old one has to catch up.
    """
    stage, spare = nemesis.stage, nemesis.stage.spare
    with contextlib.ExitStack() as away:
        away.enter_context(gone)
        spare.id = old.id
        spare.wipe()
        spare.lose_marks()
        spare.configure(stage.settings)
        spare.start()
        stage.settle(math.inf, brokers=[spare if broker is old else broker for broker in stage.brokers])
        yield away.close
    spare.stop()


def cut_off(nemesis, broker):
    others = [it.place for it in nemesis.stage.machines if it is not broker]
    return nemesis.stage.network.cut(both_ways([broker.place], others))


@fault(2, alone=True)
def replaced_broker_returns(nemesis):
    """It had never stopped. Both run until the status names the one too many."""
    stage = nemesis.stage
    with nemesis.take(2, destroy=True) as [old, asked], replaced(nemesis, old, cut_off(nemesis, old)) as bring_back:
        bring_back()
        is_named = lambda: any(f"duplicate broker id {old.id}" in line for line in troubles(stage, asked))
        step(stage, "find a duplicate id in the status", any(is_named() or time.sleep(1) for _ in range(60)))
        yield None  # Probes know only the old machine, and the new one may lead.


@fault(2, alone=True)
def replaced_broker_tempts(nemesis):
    """A and the new B commit while C is cut off. They die, and C meets the old B: those two must wait for A."""
    with nemesis.take(3, among=nemesis.a_shard(), destroy=True) as [a, b, c]:
        gone = nemesis.random.choice([cut_off(nemesis, b), down([b])])
        with replaced(nemesis, b, gone) as bring_back:
            with cut_off(nemesis, c):
                time.sleep(3)
                a.stop()
                nemesis.stage.spare.stop()
                nemesis.stage.network.reset(c.id)
            bring_back()
            time.sleep(3)
            yield None
        a.start()
