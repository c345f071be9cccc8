"""The scenarios: each is a choice of faults, played against the load of `batches`. README.md describes them."""

import contextlib
import dataclasses
import multiprocessing
import os
import random
import shutil
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

from chaos import machines, ordeals
from chaos.batches import applications, doctor, roles, wire
from chaos.batches.client import Client, Shared
from chaos.batches.plan import APPLICATIONS_PARTITIONS, APPLICATIONS_TOPIC, COMMITTED, GROWING_TOPIC, OUTSIDERS_GROUPS
from chaos.batches.plan import PARTITIONS, SESSION_SECONDS, TOPICS, topic_of
from chaos.check import violations
from chaos.facts import History
from chaos.faults.catalogue import comes_true
from chaos.fleet import Fleet
from chaos.history import Recorder, read
from chaos.load import run_clients
from chaos.report import report
from chaos.tempest import Tempest
from cluster import WEIR

SPAWN = multiprocessing.get_context("spawn")
NEVER = "600s"

# Alone, each of these leaves every shard its majority.
HARMLESS = """
    kill shut_down kill_while_stopping reboot pause wipe_and_start isolate_one cut_one_link cut_from_the_catalogs_leader
    cut_from_bucket bucket_down bucket_slow bucket_throttled bucket_lies
""".split()
OF_DISKS = "wipe_and_start wipe_again_and_again old_disk unmounted damage_recent_segments twin".split()
SEVERE = """
    falter restart_again_and_again kill_two blackout shut_down_all silence_the_catalog
    cut_one_way isolate cut_a_third_of_the_links stale_successor bucket_frozen
""".split()
MOVES = ["move_or_cancel"] * 3
RESHAPING = [*MOVES, *MOVES, "drain", "drain", "add_another_shard"]
MISTAKES = ["delete_the_wrong_topic", "delete_the_wrong_group"]
EVERYDAY = sorted({*HARMLESS, *OF_DISKS, *SEVERE, *RESHAPING})
DISASTERS = ordeals.restore, ordeals.restore_from_a_copy, ordeals.revive


def notices_every_doctoring(history: Path) -> bool:
    holds, missed = report(history), doctor.unnoticed(history)
    print(f"of {len(doctor.DOCTORS)} doctored histories, these passed: {missed or 'none'}")
    return holds and not missed


def notices_the_loss(history: Path) -> bool:
    missed = {"no_batch_is_lost", "an_offset_holds_one_batch", "no_group_offset_falls", "no_end_is_stale"} - set(violations(History(read(history))))
    print(f"of the claims that a false vouch must break, these held: {missed or 'none'}")
    return not missed


@dataclasses.dataclass
class Scenario:
    """The seed draws one value from each sequence."""

    faults: list[str]
    brokers: Sequence[int] = (3, 5, 5)
    # A round is the ordeal, if there is one, and then storms. After each of the two the cluster must get well.
    ordeal: Callable[[Tempest], bool] | None = None
    storms: Sequence[int] = (1, 2, 3)
    faults_in_a_storm: Sequence[int] = (1, 2, 3, 5, 7)
    # Instead of storms there is one fault, during which every partition must take a write.
    is_gentle: bool = False
    share_of_leader: float = 0.3
    seconds: int | None = None
    seal_interval: Sequence[str] = ("200ms", "1s", "1s", "5s")
    repair_after: Sequence[str] = ("5m", "5m", "6s")
    settings: dict[str, object] = dataclasses.field(default_factory=dict)
    # librdkafka would not follow a restored cluster to its new addresses, nor outwait a full table of producers.
    has_applications: bool = True
    has_many_producers: bool = False
    passes: Callable[[Path], bool] = report


SCENARIOS = {
    "storms": Scenario(EVERYDAY + MOVES),
    "reshaping": Scenario(EVERYDAY + RESHAPING * 3, (4, 5, 7), repair_after=["3s"]),
    "growing": Scenario(EVERYDAY + RESHAPING + ["add_broker"] * 8, (1, 1, 3), ordeals.grow),
    "disks": Scenario(EVERYDAY + OF_DISKS * 5 + ["unmounted"] * 10, storms=[1], faults_in_a_storm=(2, 3, 4)),
    "lone": Scenario([*HARMLESS, "wrong_clock"], is_gentle=True),
    "stale": Scenario(
        ["stale_successor"] * 8 + ["cut_from_the_catalogs_leader", "kill", "shut_down", *MOVES[:2]], (5, 6), faults_in_a_storm=(1, 1, 2)
    ),
    "full": Scenario(EVERYDAY, ordeal=ordeals.fill_the_logs, storms=[0], settings={"log.capacity": "128MiB"}),
    "clocks": Scenario(EVERYDAY + ["wrong_clock"] * 25),
    "producers": Scenario(EVERYDAY + MOVES, has_many_producers=True),
    "full-table": Scenario(EVERYDAY + MOVES, settings={"tuning.max_producers": 100}, has_applications=False),
    "mistakes": Scenario(EVERYDAY + MISTAKES * 8, faults_in_a_storm=(3, 5, 7)),
    "proxy": Scenario(EVERYDAY + ["bucket_answers_oddly"] * 15),
    "upgrade": Scenario(EVERYDAY, ordeal=ordeals.finish_the_upgrade),
    "copies": Scenario(
        EVERYDAY, (3, 5), ordeals.restore_from_a_copy, storms=[1], repair_after=["5m"], settings={"backup.window": "60s"}, has_applications=False
    ),
    "restores": Scenario(EVERYDAY, ordeal=ordeals.restore, storms=[1], has_applications=False),
    "revivals": Scenario(EVERYDAY, (3, 4, 5), ordeals.revive, storms=[1], repair_after=["5m"]),
    "folds": Scenario([*MOVES, *MOVES, "kill", "pause", "bucket_lies", "isolate_one", "shut_down"], [3], seal_interval=["20ms"]),
    "no-bucket": Scenario(["stay_without_the_bucket"], [3], is_gentle=True, seconds=1, seal_interval=["1s"]),
    "far-clock": Scenario(["clock_a_year_ahead"], [3], is_gentle=True, share_of_leader=1, seconds=1, seal_interval=["1s"]),
    "doctored": Scenario([], [3], storms=[0], seconds=18, seal_interval=["1s"], passes=notices_every_doctoring),
    "control": Scenario([], [3], ordeals.vouch_falsely, storms=[0], seconds=1, seal_interval=[NEVER], passes=notices_the_loss),
}


def play_and_check(name: str, seed: int, seconds: int, folder: Path) -> bool:
    machines.enter()
    folder = folder.resolve()
    scenario, draw, recorder = SCENARIOS[name], random.Random(seed), Recorder(folder / "history", "nemesis")
    size, settings = draw.choice(scenario.brokers), settings_for(scenario, draw)
    print(f"{name}, seed {seed}: {size} brokers, seal.interval {settings['seal.interval']}", flush=True)
    builds = [os.environ["WEIR_PREVIOUS_BIN"], WEIR] if scenario.ordeal == ordeals.finish_the_upgrade else [WEIR]
    recorder.record("scenario", name=name, settings=settings)
    with Fleet(folder, size, recorder, settings, builds, draw) as stage:
        if any("clock" in fault for fault in scenario.faults):
            stage.loosen_clocks()
        client = Client(Shared(stage.address_book, SPAWN.Event(), scenario.ordeal in DISASTERS, scenario.has_many_producers), recorder)
        try:
            play(scenario, Tempest(stage, seed, scenario.faults, client, scenario.share_of_leader), scenario.seconds or seconds)
        except Exception:
            recorder.record("run_failed", why=traceback.format_exc())
    for large in [*folder.glob("disk-*"), *folder.glob("*-old"), *folder.glob("bucket")]:
        shutil.rmtree(large)
    return scenario.passes(recorder.folder)


def settings_for(scenario: Scenario, draw: random.Random) -> dict[str, object]:
    return {
        "log.capacity": "192MiB",
        "memory": "512MiB",
        "cold.memory": draw.choice(["32MiB", "128MiB"]),
        "cold.threads": 2,
        "seal.interval": draw.choice(scenario.seal_interval),
        "repair.after": draw.choice(scenario.repair_after),
        "groups.session_timeout": f"{SESSION_SECONDS}s",
        "tuning.chore_interval": "1s",
        "tuning.client_threads": draw.choice([1, 2]),
        "tuning.shard_threads": draw.choice([1, 2]),
        # So that objects are deleted within the run.
        **({} if scenario.ordeal == ordeals.finish_the_upgrade else {"backup.window": draw.choice(["0s", "5s"])}),
        **scenario.settings,
    }


def play(scenario: Scenario, tempest: Tempest, seconds: int) -> None:
    stage, client = tempest.stage, tempest.client
    stage.start()
    assert tempest.settle(), "the cluster did not start"
    for topic, how in {**TOPICS, APPLICATIONS_TOPIC: (APPLICATIONS_PARTITIONS, {}), GROWING_TOPIC: (1, {})}.items():
        create = lambda: client.ask(client.anyone(), wire.create_topic, topic, *how, timeout=10)[1] in (0, roles.TOPIC_ALREADY_EXISTS)
        assert comes_true(create, 120), f"could not create the topic {topic}"

    is_well = True
    with load(client, scenario.has_applications, is_well=lambda: is_well):
        time.sleep(3)
        deadline = time.monotonic() + seconds
        while is_well and time.monotonic() < deadline:
            is_well = play_a_round(scenario, tempest)
    for broker in stage.brokers:
        broker.shift_clock(0)
    # A cluster that is stuck has broken a claim already. What it still serves shows whether it broke more.
    read_everything_back(stage, client, is_well)
    if is_well:
        read_the_catalog_back(stage, client)
    stage.verify()
    stage.record_bucket()


def play_a_round(scenario: Scenario, tempest: Tempest) -> bool:
    draw = tempest.random.choice
    if scenario.ordeal and not (scenario.ordeal(tempest) and tempest.settle()):
        return False
    if scenario.is_gentle:
        tempest.strike(draw(scenario.faults), draw([1, 4, 8]), expects_progress=True)
    for _ in range(0 if scenario.is_gentle else draw(scenario.storms)):
        tempest.storm_of(draw(scenario.faults_in_a_storm))
    return tempest.settle()


@contextlib.contextmanager
def load(client: Client, with_applications: bool, is_well: Callable[[], bool]) -> Iterator[None]:
    stop, casts = SPAWN.Event(), [partial(roles.clients, False), partial(roles.clients, True), applications.clients]
    processes = [
        SPAWN.Process(target=run_clients, args=(cast, f"clients-{number}", client.shared, client.recorder.folder, stop), daemon=True)
        for number, cast in enumerate(casts if with_applications else casts[:-1])
    ]
    with contextlib.ExitStack() as running:
        for process in processes:
            process.start()
            running.callback(process.kill)
        yield
        stop.set()
        for process in processes:
            process.join(240 if is_well() else 50)
            if process.exitcode != 0:
                client.recorder.record("client_failed", why="the clients did not finish")


def read_everything_back(stage: Fleet, client: Client, is_well: bool) -> None:
    client.topics.append(GROWING_TOPIC)
    for _ in range(20):
        client.refresh()
    partitions = PARTITIONS + [partition for partition in client.leaders if topic_of(partition) == GROWING_TOPIC]
    if unwritten := client.write_to(partitions, 60 if is_well else 5):
        stage.record_stall(f"{len(unwritten)} partitions take no write after healing, such as {sorted(unwritten)[:5]}")
    if unread := client.sweep(partitions, 150 if is_well else 20):
        stage.record_stall(f"{len(unread)} partitions cannot be read to their ends, such as {list(unread.items())[:5]}")
    for group in OUTSIDERS_GROUPS:
        if not comes_true(lambda: client.read_commits(client.coordinator(group), group, COMMITTED), 60 * is_well) and is_well:
            return stage.record_stall(f"nobody tells the offsets of {group} after healing")
    is_sealed = lambda: all(shard["unsealed_bytes"] == 0 for shard in stage.last_status["shards"])
    if is_well and stage.settings["seal.interval"] != NEVER and not comes_true(is_sealed, 90):
        stage.record_stall("records stay unsealed after healing")


def read_the_catalog_back(stage: Fleet, client: Client) -> None:
    link = client.connect(host := client.anyone(), 30)
    topics = {
        topic: (len(leaders), wire.read_setting(link, topic, roles.MARKED_SETTING[0]))
        for topic, (error, leaders) in wire.metadata(link, None).topics.items()
        if error == 0
    }
    client.record("topics", stage.recorder.now(), host, topics=topics)
