"""Idempotent producers on sarama and KafkaJS, which Weir recognises and treats apart. The programs are those of tests/clients.

Each sends one record with a key, and waits for its outcome, as docs/clients.md advises. Both give up after a few
retries, so a failure only leaves that record's fate open. Events are timed here.
"""

import itertools
import json
import os
import random
import subprocess
from functools import partial

from chaos.history import fingerprint
from chaos.plan import SCANS
from chaos.probe import new_records
from cluster import ROOT


def sarama(target, recorder, stop):
    return [partial(produce, "sarama", [ROOT / "target/clients/go-clients", "sarama"], target, recorder, stop)]


def kafkajs(target, recorder, stop):
    program = ROOT / "tests/clients/programs/node/with_kafkajs.js"
    return [partial(produce, "kafkajs", ["node", program], target, recorder, stop)]


def produce(name, command, target, recorder, stop):
    job = {"mode": "produce", "bootstrap": target.settings["bootstrap.servers"], "topic": "scans", "idempotent": True}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    # A new producer now and then, since it is recognised by how it begins. One that cannot begin exits.
    for life in itertools.count():
        with open(recorder.folder / f"{name}.log", "a") as log:
            with subprocess.Popen([*command, json.dumps(job)], stderr=log, **pipes) as program:
                for number in range(random.randint(200, 1000)):
                    if stop.wait(0.02) or not send(program, recorder, client=f"producer-{name}-{life}", number=number):
                        break
                program.kill()
        if stop.wait(0.5):
            return


def send(program, recorder, **who):
    """Returns whether the program still runs."""
    start, [(key, value, timestamp)] = recorder.now(), new_records(1, 50)
    record = {"key": key.decode(), "value": value.hex(), "header": "", "timestamp": timestamp}
    sent = [fingerprint(key, value.hex().encode(), timestamp)]
    try:
        os.write(program.stdin.fileno(), json.dumps([record]).encode() + b"\n")
    except BrokenPipeError:
        return False
    outcome = json.loads(program.stdout.readline() or "{}")
    if outcome.get("event") == "acked":
        partition = SCANS[outcome["partition"]]
        recorder.record("produce", start, partition=partition, sent=sent, error=0, offset=outcome["offset"], **who)
    else:
        # The client chose the partition, and does not say which.
        for partition in SCANS:
            recorder.record("produce", start, partition=partition, sent=sent, error=None, why=outcome.get("error"), **who)
    return bool(outcome)
