"""Deletions that were not meant, and that the operator takes back while other faults strike."""

from __future__ import annotations

import threading
import uuid
from typing import TYPE_CHECKING

from chaos.batches import wire
from chaos.batches.client import Client
from chaos.batches.plan import partitions_of
from chaos.faults.catalogue import Harm, Unavailable, comes_true, scenario_fault
from chaos.faults.runbooks import PATIENCE_SECONDS, step

if TYPE_CHECKING:
    from chaos.tempest import Tempest

PARTITION_COUNT = 6


def topic_with_a_group(tempest: Tempest) -> tuple[Client, str]:
    """Gives a client, and the name of both a new topic that has records and a group that has offsets in it."""
    client, name = Client(tempest.client.shared, tempest.recorder), f"precious-{uuid.uuid4().hex[:6]}"
    client.topics, partitions = [name], partitions_of(name, PARTITION_COUNT)
    if client.ask(client.anyone(), wire.create_topic, name, PARTITION_COUNT, timeout=8)[1] != 0:
        raise Unavailable
    client.write_to(partitions, 3)
    client.commit(client.coordinator(name), name, {partition: client.ends[partition] for partition in partitions}, 6)
    return client, name


def bring_back(tempest: Tempest, kind: str, name: str, *flags: str) -> None:
    """An attempt of unknown fate may have worked, and then the later ones fail. So only what can be read afterwards counts."""
    stage, attempts = tempest.stage, 0

    def is_done() -> bool:
        nonlocal attempts
        was_calm, start = not tempest.taken and stage.is_well(despite_troubles=True), stage.recorder.now()
        done = stage.weir(kind, "undelete", name, *flags, f"--bootstrap={','.join(broker.kafka for broker in stage.brokers)}")
        stage.recorder.record("command", start, command=[kind, "undelete", name], worked=done.returncode == 0, said=done.stdout + done.stderr)
        attempts += was_calm
        return done.returncode == 0 or attempts >= 3

    comes_true(is_done, PATIENCE_SECONDS, every=1)


def read_back(tempest: Tempest, client: Client, topic: str, group: str) -> None:
    partitions = partitions_of(topic, PARTITION_COUNT)
    has_offsets = comes_true(lambda: client.read_commits(client.coordinator(group), group, partitions), PATIENCE_SECONDS)
    step(tempest.stage, f"bring back {group} and read it", has_offsets and not client.sweep(partitions, PATIENCE_SECONDS))


@scenario_fault
def delete_the_wrong_topic(tempest: Tempest) -> Harm:
    """A producer writes to it all the while. Half of the time its name is then taken, and it comes back under another."""
    client, name = topic_with_a_group(tempest)
    admin, is_deleted = Client(client.shared, tempest.recorder), threading.Event()

    def keep_writing() -> None:
        while not is_deleted.wait(0.002):
            client.write_to(partitions_of(name, PARTITION_COUNT), 0.3)

    writer = threading.Thread(target=keep_writing)
    writer.start()
    _, error = admin.ask(admin.anyone(), wire.delete_topic, name, timeout=8)
    threading.Timer(tempest.moment(0.1, 2), is_deleted.set).start()
    writer.join()
    # A deletion of unknown fate could still come after the undeletion.
    if error != 0:
        raise Unavailable
    new_name = f"old-{name}" if tempest.happens(0.5) else name
    if new_name != name:
        admin.ask(admin.anyone(), wire.create_topic, name, 1, timeout=8)
    yield set()
    bring_back(tempest, "topic", name, *([f"--as={new_name}"] if new_name != name else []))
    client.topics, client.lives = [new_name], {new_name: name}
    read_back(tempest, client, new_name, group=name)


@scenario_fault
def delete_the_wrong_group(tempest: Tempest) -> Harm:
    client, name = topic_with_a_group(tempest)
    if client.ask(client.coordinator(name), wire.delete_group, name, timeout=8)[1] != 0:
        raise Unavailable
    yield set()
    bring_back(tempest, "group", name)
    read_back(tempest, client, name, group=name)
