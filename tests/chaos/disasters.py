"""How a run ends: disks are lost for good, with acknowledged records on them that were not sealed.

Invariant: those that no survivor holds are `doomed` in the history, and all others are sealed first or
on a survivor. So everything else must come back, committed offsets too, and each hole is known to the offset.
"""

import contextlib
import itertools
import math
import threading
import time

from chaos import starts, van
from chaos.faults.catalogue import down
from chaos.faults.runbooks import follow_the_status, see_all_well
from chaos.load import PATIENCE_SECONDS, create_topic, sweep
from chaos.plan import CONSUMER_GROUPS, LEDGERS, PARTITIONS, SCANS, TOPICS, TRIMMED
from chaos.probe import Router, new_records

# Far more partitions than a run has shards.
EVERYWHERE = [f"everywhere/{index}" for index in range(32)]


def lose_every_broker(stage, while_read_only, era=0):
    """With an era, the bucket is restored as a copy would be."""
    if not (ends := seal_everything(stage)):
        return
    write_doomed(stage)
    destroy(stage)
    stage.verify()
    stage.recorder.record("disaster", how="restore", sealed_ends=ends, era=era)
    stage.start("restore", era=era)
    sweep(stage.target, stage.recorder, "restored")
    while_read_only()
    with Router(stage.target, stage.recorder, "restored") as router:
        for probe in router.probes.values():
            probe.produce(SCANS[0], new_records(1, 9), op="too_soon")
    stage.administer(0, "resume", "--exactly-once-apps-stopped", seconds=PATIENCE_SECONDS)
    carry_on(stage, "resumed")
    if stage.settle(unsealed_bytes=0):
        see_all_well(stage, stage.brokers[0], "the restore")


def lose_a_majority(stage, random, interrupted=False):
    """Two replicas of a shard lose their disks, while freight flows. The operator does what the status says.

    Each shard that had both is revived, and no other is touched. So is the catalog, if they were most of its voters.
    """
    deadline = time.monotonic() + PATIENCE_SECONDS
    with Router(stage.target, stage.recorder, "disaster") as router:
        create_topic(router, "everywhere", len(EVERYWHERE))
    status = stage.brokers[0].status()
    shards_of = lambda pair: [s["id"] for s in status["shards"] if set(pair) <= set(s["replicas"])]
    pairs = list(itertools.permutations(range(len(stage.brokers)), 2))
    random.shuffle(pairs)
    lost = max(pairs, key=lambda pair: len(shards_of(pair)))
    first, second = (stage.brokers[id] for id in lost)

    # Once a shard has taken a write without the first, its third replica has all that was ever acknowledged.
    stage.set_bucket_faults(down=True)
    first.stop()
    with Router(stage.target, stage.recorder, "disaster", [it.id for it in stage.brokers if it is not first]) as router:
        write(router, EVERYWHERE, deadline, op="chaff")
        write(router, PARTITIONS, deadline)
        placed = router.any().placement(TOPICS)
        touched = [p for p, (_, replicas) in placed.items() if set(lost) <= set(replicas)]
        time.sleep(2)  # For it to note on its disk that they are committed.
        touched = latest_offsets(router, touched, deadline)
    # A survivor that has restarted knows only what is on its disk.
    stopped = random.choice([[first, second], stage.brokers])
    for broker in second, *stopped:
        broker.stop()
    stage.set_bucket_faults()
    stage.recorder.record("disaster", how="revive", sealed_ends=touched, shards=shards_of(lost), brokers=lost, stopped=len(stopped))
    for broker in first, second:
        broker.wipe()
        broker.lose_marks()
    for broker in stopped:
        broker.start()
    follow_the_status(stage, stage.brokers, replaced=set(lost), interrupt=interruptions(stage, random) if interrupted else None)
    carry_on(stage, "revived")
    stage.settle(unsealed_bytes=math.inf)


def interruptions(stage, random):
    """Brokers crash at some moment of the first three revivals, and keep their disks. The operator tries again."""
    turns = itertools.count()

    def crash(victims):
        with down(victims):
            stage.recorder.record("fault", name="interrupt_revival", brokers=[it.id for it in victims])

    @contextlib.contextmanager
    def interrupt(asked):
        victims = random.choice([[asked], [asked], stage.brokers, random.sample(stage.brokers, 1)])
        timer = threading.Timer(random.choice([0.03, 0.2, 1.5]) * random.random(), crash, [victims])
        if is_due := next(turns) < 3:
            timer.start()
        yield
        if is_due:
            timer.join()

    return interrupt


def seal_everything(stage):
    """Returns where each partition ends, or None if sealing did not catch up.

    `unsealed_bytes` does not count commits, so a record follows them into every shard.
    """
    deadline = time.monotonic() + PATIENCE_SECONDS
    with Router(stage.target, stage.recorder, "disaster") as router:
        create_topic(router, "everywhere", len(EVERYWHERE))
        write(router, EVERYWHERE, deadline, op="chaff")
        time.sleep(2)  # That figure may lag a moment.
        if not stage.settle(unsealed_bytes=0):
            return None
        # The advice of a false alarm can lose data, and the restore would hide that one stood.
        see_all_well(stage, stage.brokers[0], "the last fault")
        return latest_offsets(router, PARTITIONS, deadline)


def latest_offsets(router, partitions, deadline):
    latest = lambda at: router.at_leader(at, lambda p: p.list_offset(at), deadline)["offset"]
    return {partition: latest(partition) for partition in partitions}


def write_doomed(stage):
    stage.set_bucket_faults(down=True)
    with Router(stage.target, stage.recorder, "disaster") as router:
        write(router, PARTITIONS, time.monotonic() + PATIENCE_SECONDS, op="doomed")


def destroy(stage):
    """Every broker stops before the bucket is back, so that none seals the last records."""
    for broker in stage.brokers:
        broker.stop()
        broker.wipe()
        broker.lose_marks()
    stage.set_bucket_faults()


def carry_on(stage, name):
    """Asks for everything that must have come back, and for what must not be handed out again."""
    start, deadline = stage.recorder.now(), time.monotonic() + 60
    commits = [*itertools.product(LEDGERS, SCANS[:1]), *itertools.product(CONSUMER_GROUPS, SCANS)]
    with Router(stage.target, stage.recorder, "disaster") as router:
        write(router, PARTITIONS, deadline)
        for partition in PARTITIONS:
            router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            router.any().producer_id()
        for group, partition in commits:
            router.at_coordinator(group, lambda p: p.committed(group, partition), deadline)
        starts.earliest(router, TRIMMED, 60)
    groups = LEDGERS + CONSUMER_GROUPS
    stage.recorder.record("progress", start, partitions=PARTITIONS, groups=groups)
    if stage.secret:
        with Router(van.logged_in(stage.target), stage.recorder, "van") as router:
            start = stage.recorder.now()
            write(router, SCANS[:1], time.monotonic() + 60)
            router.at_leader(SCANS[0], lambda p: p.list_offset(SCANS[0]), time.monotonic() + 60)
            stage.recorder.record("progress", start, partitions=SCANS[:1], groups=[])
            for probe in router.probes.values():
                probe.fetch(SCANS[0], 0, op="forbidden")
    sweep(stage.target, stage.recorder, name)


def write(router, partitions, deadline, op="produce"):
    for partition in partitions:
        send = lambda probe: probe.produce(partition, new_records(1, 9), op=op)
        router.at_leader(partition, send, deadline)
