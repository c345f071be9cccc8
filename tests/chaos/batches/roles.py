"""What the clients do until they are told to stop. Each role is a thread."""

import dataclasses
import itertools
import random
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing.synchronize import Event as Flag

from chaos.batches import wire
from chaos.batches.client import Batch, Client, Shared, busy_partition
from chaos.batches.encoding import Sequence
from chaos.batches.plan import COMMITTED, EARLIEST, FAR_BEYOND, GROWING_TOPIC, HANG_SECONDS, LATEST, OUTSIDERS_GROUPS
from chaos.batches.plan import PARTITIONS, SESSION_SECONDS, partitions_of, topic_of
from chaos.batches.wire import FetchOptions, Member
from chaos.history import Recorder

THINK_SECONDS = 0.04
MOST_BROKERS = 7
OFFSET_OUT_OF_RANGE, UNKNOWN_MEMBER_ID, MEMBER_ID_REQUIRED, FENCED_MEMBER_EPOCH = 1, 25, 79, 110
TOPIC_ALREADY_EXISTS, INVALID_PARTITIONS = 36, 37
WRONG_COORDINATOR = {15, 16}
MUST_REJOIN = {22, UNKNOWN_MEMBER_ID, 27}
FATAL_TO_A_PRODUCER = {45, 47, 59}
# A harmless setting, by which a changed topic can be told.
MARKED_SETTING = "segment.ms", "12345"


def clients(is_second: bool, shared: Shared, recorder: Recorder, stop: Flag) -> Iterator[Callable[[], None]]:
    """The roles of one of two processes."""

    def role(play: Callable[..., None], *arguments: object, is_loyal: bool = False) -> Callable[[], None]:
        return partial(play, Client(shared, recorder, is_loyal), stop, *arguments)

    yield from (role(produce_idempotently, is_loyal=random.random() < 0.25) for _ in range(4))
    yield from (role(produce_once, is_loyal=True), role(consume, False), role(consume, True))
    yield from (role(commit_from_outside), role(be_a_classic_member))
    yield from (role(probe, index, is_second) for index in range(MOST_BROKERS))
    yield from (role(be_a_kip_848_member, f"modern-{number}") for number in (0, 0, 1))
    if is_second:
        yield from (role(delete_records), role(administer), role(add_partitions))
    elif not shared.has_disasters:
        yield from (role(recreate_topics) for _ in range(2))


@dataclasses.dataclass
class Stream:
    """One producer's batches for one partition."""

    next_sequence: int = 0
    in_flight: list[Batch] = dataclasses.field(default_factory=list)
    last_five: list[Batch] = dataclasses.field(default_factory=list)
    has_failed: bool = False


def produce_idempotently(client: Client, stop: Flag) -> None:
    """One producer after another."""
    while not stop.is_set():
        start, answer = client.ask(client.anyone(), wire.producer_id)
        if answer:
            client.recorder.record("producer_id", start, error=answer[0], id=answer[1])
        if answer and answer[0] == 0:
            be_a_producer(client, stop, *answer[1:])
        else:
            time.sleep(0.1)


def be_a_producer(client: Client, stop: Flag, id: int, epoch: int) -> None:
    """Keeps up to five batches of each partition in flight, and retries from the oldest, as stock clients do."""
    streams: dict[str, Stream] = defaultdict(Stream)
    until = client.now() + random.choice([1, 2, 4] if client.shared.has_many_producers else [3, 20, 1000])
    while not stop.is_set() and (client.now() < until or any(stream.in_flight for stream in streams.values())):
        for partition in {busy_partition() for _ in range(random.choice([1, 1, 3, 10]))} if client.now() < until else ():
            stream = streams[partition]
            for _ in range(0 if stream.has_failed else min(random.choice([1, 1, 2, 5]), 5 - len(stream.in_flight))):
                stream.in_flight.append(client.new_batch(Sequence(id, epoch, stream.next_sequence)))
                stream.next_sequence += stream.in_flight[-1].records
        send_to_one_leader(client, streams, abandon=random.random() < 0.01)
        partition, stream = random.choice(list(streams.items()))
        if stream.last_five and not stream.in_flight and not stream.has_failed and (luck := random.random()) < 0.06:
            if client.shared.has_disasters:
                extra = stream.last_five[-1]
            elif luck < 0.055:
                extra = random.choice(stream.last_five)
            else:
                extra = client.new_batch(Sequence(id, epoch, stream.next_sequence + random.randrange(10**6, 2 * 10**6)))
                extra.is_misnumbered = True
            client.produce(client.leader(partition), [{partition: extra}], 2)
        time.sleep(random.expovariate(1 / THINK_SECONDS))


def send_to_one_leader(client: Client, streams: dict[str, Stream], abandon: bool) -> None:
    if not (waiting := [partition for partition, stream in streams.items() if stream.in_flight]):
        return
    host = client.leader(random.choice(waiting))
    led = client.led_by(host, waiting) or waiting[:1]
    queues = {partition: [batch for batch in streams[partition].in_flight if not batch.is_acknowledged] for partition in led}
    depth = max(map(len, queues.values()))
    requests = [{partition: queue[turn] for partition, queue in queues.items() if turn < len(queue)} for turn in range(depth)]
    for partition, error in client.produce(host, requests, random.choice([0.5, 1, 2, 6, 6, HANG_SECONDS]), abandon):
        if error in FATAL_TO_A_PRODUCER:
            streams[partition].has_failed, streams[partition].in_flight = True, []
    for stream in (streams[partition] for partition in led):
        while stream.in_flight and stream.in_flight[0].is_acknowledged:
            stream.last_five = [*stream.last_five[-4:], stream.in_flight.pop(0)]


def produce_once(client: Client, stop: Flag) -> None:
    """Sends each batch once, whatever becomes of it, and now and then to a broker that does not lead."""
    while not stop.is_set():
        partition = busy_partition()
        host = client.leader(partition) if random.random() < 0.9 else client.anyone()
        client.produce(host, [{partition: client.new_batch()} for _ in range(random.choice([1, 3, 12]))], random.choice([0.5, 2, 8]))
        time.sleep(random.expovariate(0.5 / THINK_SECONDS))


def probe(client: Client, stop: Flag, index: int, is_patient: bool) -> None:
    """Stays with one broker, whether or not that leads, and asks about what was acknowledged last."""
    while not stop.is_set():
        book = client.addresses()
        host, rack, _ = book[(index + MOST_BROKERS * is_patient) % len(book)]
        timeout = HANG_SECONDS if is_patient else random.choice([0.7, 1.5, 3])
        partitions = {client.shared.last_written, busy_partition(), busy_partition(), random.choice(PARTITIONS)}
        if (luck := random.random()) < 0.02:
            client.refresh()
        elif luck < 0.3:
            client.list_offsets(host, dict.fromkeys(partitions, random.choice([LATEST, LATEST, EARLIEST])), timeout)
        elif luck < 0.5:
            ago_ms = random.choice([0, 100, 2000, 10_000, 40_000, 200_000])
            times = {partition: int(client.now() * 1000 - ago_ms * random.random()) for partition in partitions}
            client.list_offsets(host, times, timeout + 10 * is_patient)
        elif luck < 0.85:
            offsets = {partition: max(0, client.ends[partition] - random.choice([0, 1, 1, 50])) for partition in partitions}
            wait_ms, size = random.choice([0, 0, 50]), random.choice([1, 5000])
            client.fetch(host, offsets, FetchOptions(wait_ms, size, rack=random.choice([rack, rack, ""]), isolation=random.randrange(2)), timeout)
        else:
            client.read_commits(host, random.choice(OUTSIDERS_GROUPS), COMMITTED, timeout)
        time.sleep(THINK_SECONDS)


def consume(client: Client, stop: Flag, replays: bool) -> None:
    """A consumer with fetch sessions, which goes where its leader sends it. One that `replays` seeks back at random."""
    rack, generation = random.choice(["", "rack-0", "rack-1", "rack-2"]), 0
    positions = dict.fromkeys(random.sample(PARTITIONS, 20), 0)
    followers: dict[str, str] = {}
    # For each host: the session's id, its epoch and its offsets.
    sessions: dict[str, tuple[int, int, dict[str, int]]] = {}
    while not stop.is_set():
        if replays and random.random() < 0.2:
            end = client.ends[partition := random.choice(list(positions))]
            positions[partition] = random.choice([0, random.randint(0, end), max(0, end - random.randrange(20_000))])
        host = followers.get(partition := random.choice(list(positions))) or client.leader(partition)
        if client.generation != generation:
            generation, followers = client.generation, {}
            continue
        wanted = {it: offset for it, offset in positions.items() if (followers.get(it) or client.leaders.get(it)) == host}
        id, epoch, known = sessions.get(host, (0, 0, {})) if host in client.links else (0, 0, {})
        sizes = random.choice([1, 3000, 200_000]), random.choice([2000, 1 << 20]), random.choice([1, 1, 20_000])
        how = FetchOptions(60, *sizes, rack, session=(id, epoch), forget=known.keys() - wanted.keys())
        session, rows = client.fetch(host, wanted, how, in_session=known) if wanted else (None, {})
        sessions[host] = (session, epoch + 1, wanted) if session else (0, 0, {})
        if session is None:
            followers = {it: follower for it, follower in followers.items() if follower != host}
        for partition, row in rows.items():
            if row.batches:
                positions[partition] = row.batches[-1].offset + row.batches[-1].span
            if row.error == OFFSET_OUT_OF_RANGE:
                positions |= {it: start.offset for it, start in client.list_offsets(host, {partition: EARLIEST}).items()}
            elif row.error:
                followers.pop(partition, None)
            elif row.preferred_replica in client.hosts:
                followers[partition] = client.hosts[row.preferred_replica]
        if session is None or any(row.error > OFFSET_OUT_OF_RANGE for row in rows.values()):
            client.refresh()
        time.sleep(THINK_SECONDS * (1 if replays else 0.3))


def commit_from_outside(client: Client, stop: Flag) -> None:
    """Commits forward, backward and beyond the end, and reads offsets back."""
    coordinators: dict[tuple[str, int], str] = {}
    while not stop.is_set():
        client.addresses()
        key = (group := random.choice(OUTSIDERS_GROUPS)), client.generation
        host = coordinators.pop(key, None) or client.coordinator(group)
        ends = {partition: client.ends[partition] for partition in random.sample(COMMITTED, 3)}
        offsets = {partition: random.choice([end] * 6 + [random.randint(0, end), end + FAR_BEYOND]) for partition, end in ends.items()}
        codes = client.commit(host, group, offsets, random.choice([1, 3, HANG_SECONDS]))
        if codes and not codes & WRONG_COORDINATOR and client.read_commits(host, group, COMMITTED):
            coordinators[key] = host
        time.sleep(THINK_SECONDS)


def be_a_classic_member(client: Client, stop: Flag) -> None:
    """The only member of one group after another. Nothing but its own silence is a reason for a rebalance."""
    while not stop.is_set():
        group, member, has_joined, host = f"classic-{uuid.uuid4().hex[:8]}", Member(), False, None
        until = client.now() + random.choice([10, 1000])
        while not stop.is_set() and client.now() < until:
            host = host or client.coordinator(group)
            if has_joined:
                start, error = client.ask(host, wire.heartbeat, group, member, timeout=1.5)
                client.record("heartbeat", start, host, member=group, error=error)
                if error in MUST_REJOIN:
                    break
                if error == 0:
                    end = client.ends[partition := random.choice(COMMITTED)]
                    client.commit(host, group, {partition: random.choice([end, end, end // 2])}, 1.5, member)
                    client.read_commits(host, group, COMMITTED, 1.5)
            else:
                error, offered = client.ask(host, wire.join, group, member, SESSION_SECONDS * 1000, "keep", timeout=15)[1] or (None, member)
                member = offered if error in (0, MEMBER_ID_REQUIRED) else Member() if error == UNKNOWN_MEMBER_ID else member
                if error == 0:
                    start, error = client.ask(host, wire.sync, group, member, partitions_of("keep"))
                    if has_joined := error == 0:
                        client.record("heartbeat", start, host, member=group, error=0)
            host = host if error in (0, MEMBER_ID_REQUIRED) else None
            time.sleep(0.2)


def be_a_kip_848_member(client: Client, stop: Flag, group: str) -> None:
    """One of several members of a group, which come and go."""
    while not stop.is_set():
        member, epoch, host, until = uuid.uuid4().hex, 0, None, client.now() + random.choice([3, 10, 60])
        owned: wire.Assignment = {}

        def note_owned(indexes: list[int]) -> None:
            client.record("owns", client.now(), host, group=group, member=member, indexes=indexes)

        while not stop.is_set():
            host = host or client.coordinator(group)
            if is_leaving := client.now() > until:
                note_owned([])
            start, answer = client.ask(host, wire.consumer_heartbeat, group, member, -1 if is_leaving else epoch, "keep", owned, timeout=1.5)
            error = answer[0] if answer else None
            if not is_leaving and (epoch or error == 0):
                client.record("heartbeat", start, host, member=member, error=error)
            if error in (UNKNOWN_MEMBER_ID, FENCED_MEMBER_EPOCH) or (is_leaving and error == 0):
                break
            if answer and error == 0:
                _, epoch, given = answer
                if given is not None:
                    owned = {id: indexes for id, indexes in given.items() if indexes}
                    note_owned(sum(owned.values(), []))
            else:
                host = None
            time.sleep(0.2)
        note_owned([])


def delete_records(client: Client, stop: Flag) -> None:
    while not stop.is_set():
        partition = random.choice(partitions_of("trim"))
        host, offset = client.leader(partition), max(0, client.ends[partition] - random.choice([0, 1, 30, 1000, 5000]))
        start, error = client.ask(host, wire.delete_records, partition, offset, timeout=random.choice([2, HANG_SECONDS + 5]))
        client.record("trim", start, host, partition=partition, offset=offset, error=error)
        if error == 0:
            client.list_offsets(host, {partition: EARLIEST})
            for other in client.addresses():
                client.fetch(other.host, {partition: max(0, offset - 1)}, FetchOptions(0, 1, rack=other.rack), 0.5)
        else:
            client.refresh()
        time.sleep(0.3)


def recreate_topics(client: Client, stop: Flag) -> None:
    """Uses a name again and again, until it is in doubt what became of a change."""
    while not stop.is_set():
        topic = f"phoenix-{uuid.uuid4().hex[:6]}"
        for life in itertools.count():
            client.topics, client.lives = [topic], {topic: f"{topic}#{life}"}
            client.leaders = {partition: host for partition, host in client.leaders.items() if topic_of(partition) == topic}
            is_sure = use_a_new_topic(client, stop, topic)
            if stop.is_set() or client.ask(client.anyone(), wire.delete_topic, topic, timeout=8)[1] != 0 or not is_sure:
                break


def use_a_new_topic(client: Client, stop: Flag, topic: str) -> bool:
    """Creates it, writes, may grow it, and reads it back. Gives whether every change was acknowledged."""
    errors: list[int | None] = []
    while not stop.is_set() and not {0, TOPIC_ALREADY_EXISTS} & set(errors):
        errors.append(client.ask(client.anyone(), wire.create_topic, topic, 4, timeout=8)[1])
    partitions, coordinator = partitions_of(topic, 4), client.coordinator("phoenix")
    client.read_commits(coordinator, "phoenix", partitions)
    for partition in partitions:
        del client.ends[partition]
        for address in client.addresses():
            client.produce(address.host, [{partition: client.new_batch()}], 0.5)
    client.write_to(partitions, 3)
    if random.random() < 0.5:
        errors.append(client.ask(client.anyone(), wire.grow_topic, topic, 7, timeout=8)[1])
        if errors[-1] == 0:
            client.write_to(partitions := partitions_of(topic, 7), 3)
    is_sure = set(errors) <= {0}
    client.commit(coordinator, "phoenix", {partition: client.ends[partition] for partition in partitions[:4] if is_sure})
    time.sleep(random.choice([0, 0, 2]))
    client.sweep(partitions, 8)
    client.read_commits(client.coordinator("phoenix"), "phoenix", partitions)
    return is_sure


def add_partitions(client: Client, stop: Flag) -> None:
    client.topics, count = [GROWING_TOPIC], 1
    while not stop.is_set():
        if count < 150 and client.ask(client.anyone(), wire.grow_topic, GROWING_TOPIC, count + 1, timeout=2)[1] in (0, INVALID_PARTITIONS):
            count += 1
        partitions = partitions_of(GROWING_TOPIC, count)
        for _ in range(4):
            client.write_to([*partitions[-3:], random.choice(partitions)], 0.3)
            time.sleep(0.15)


def administer(client: Client, stop: Flag) -> None:
    """Makes changes to the catalog, each of which can be told from the others at the end."""

    def change(request: Callable[..., int], topic: str, *arguments: object, timeout: int = HANG_SECONDS + 10) -> int | None:
        start, error = client.ask(host := client.anyone(), request, topic, *arguments, timeout=timeout)
        client.record("change", start, host, topic=topic, request=request.__name__, error=error)
        return error

    for number in itertools.count():
        if change(wire.create_topic, topic := f"note-{number}", 1, timeout=HANG_SECONDS) == 0:
            if (luck := random.random()) < 0.25:
                change(wire.grow_topic, topic, 2)
            elif luck < 0.5:
                change(wire.change_setting, topic, *MARKED_SETTING)
            else:
                change(wire.delete_topic, topic)
        time.sleep(1)
        if stop.is_set():
            return
