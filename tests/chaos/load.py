"""The workload: stock clients and probes, busy until told to stop. It knows nothing of faults."""

import contextlib
import itertools
import multiprocessing
import random
import threading
import time
import traceback

from chaos import java, probing, starts, stock, van
from chaos.history import Recorder
from chaos.plan import CONSUMER_GROUPS, PARTITIONS, SCANS, TOPICS, split
from chaos.probe import Router

PATIENCE_SECONDS = 120
TOPIC_ALREADY_EXISTS = 36


def run_clients(module_clients, name, target, folder, stop):
    """One process: a thread for each client. A client that raises is a failure of the run."""
    recorder = Recorder(folder, name)

    def guarded(client):
        try:
            client()
        except Exception:
            recorder.record("client_failed", why=traceback.format_exc())

    clients = module_clients(target, recorder, stop)
    threads = [threading.Thread(target=guarded, args=[client]) for client in clients]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        start = recorder.now()
        time.sleep(0.1)
        # A starved client must not blame the broker for a late answer.
        if recorder.now() - start > 1:
            recorder.record("silence", start, broker=None)


def create_topic(router, topic, *how):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while router.any().create_topic(topic, *how)["error"] not in (0, TOPIC_ALREADY_EXISTS):
        assert time.monotonic() < deadline, f"could not create the topic {topic}"
        time.sleep(0.2)


def create_topics(router):
    for topic, partitions in TOPICS.items():
        create_topic(router, topic, partitions)
    for partition, settings in starts.SETTINGS.items():
        create_topic(router, split(partition)[0], 1, settings)
    deadline = time.monotonic() + PATIENCE_SECONDS
    for partition in PARTITIONS:
        router.at_leader(partition, lambda probe: probe.list_offset(partition), deadline)


@contextlib.contextmanager
def load(target, recorder, with_java=False, more_writers=None):
    """Offers load during the block. The cluster should be healed by its end: clients then finish.

    Yields a function to call once the cluster speaks KIP-848's protocol, which starts those groups.
    """
    with Router(target, recorder, "setup") as router:
        create_topics(router)
    if target.plain_token():
        van.enrol(target)
    spawn = multiprocessing.get_context("spawn")
    stop_writing, stop_reading = spawn.Event(), spawn.Event()
    writers = {"probes": probing.clients, "starts": starts.clients, "producers": stock.producers}
    writers |= more_writers or {}
    readers, later = {"consumers": stock.consumers}, {"kip-848": stock.kip_848_consumers}
    if with_java:
        writers["java-producers"], readers["java-consumers"] = java.producers, java.consumers
        later["java-kip-848"] = java.kip_848_consumers
    processes = {
        name: spawn.Process(target=run_clients, args=(clients, name, target, recorder.folder, stop), daemon=True)
        for side, stop in [(writers, stop_writing), (readers | later, stop_reading)]
        for name, clients in side.items()
    }

    def finish(names):
        for name in names:
            processes[name].join(PATIENCE_SECONDS)
            if processes[name].exitcode != 0:
                recorder.record("client_failed", why=f"the {name} did not finish")

    def start(names):
        for name in names:
            processes[name].start()

    try:
        start(writers | readers)
        yield lambda: start(later)
        stop_writing.set()
        finish(writers)
        let_groups_finish(target, recorder)
        stop_reading.set()
        finish(readers | later)
    finally:
        for process in processes.values():
            if process.pid:
                process.kill()


def let_groups_finish(target, recorder):
    start, deadline = recorder.now(), time.monotonic() + PATIENCE_SECONDS
    with Router(target, recorder, "finish") as router:
        for group, partition in itertools.product(CONSUMER_GROUPS, SCANS):
            latest = router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            ask = lambda probe: probe.committed(group, partition)
            while latest and (at := router.at_coordinator(group, ask, deadline)):
                if at["offset"] >= latest["offset"]:
                    break
                time.sleep(0.2)
    recorder.record("groups_finished", start, groups=CONSUMER_GROUPS, partitions=SCANS)


def sweep(target, recorder, name="sweep"):
    """Reads every partition from its start to its end. The checker expects nothing to be missing."""
    start, deadline = recorder.now(), time.monotonic() + PATIENCE_SECONDS
    with Router(target, recorder, name) as router:
        for partition in PARTITIONS:
            latest = router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
            offset = 0
            while latest and offset < latest["offset"]:
                max_bytes = random.choice([1 << 18, 1 << 22])
                read = lambda probe: probe.fetch(partition, offset, max_bytes, wait_ms=1000)
                if not (fetched := router.at_leader(partition, read, deadline)):
                    break
                if fetched["records"] and fetched["records"][-1][0] >= offset:
                    offset = fetched["records"][-1][0] + 1
                    deadline = time.monotonic() + PATIENCE_SECONDS
    recorder.record("sweep", start, client=name, partitions=PARTITIONS)
