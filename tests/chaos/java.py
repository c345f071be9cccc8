"""Applications on Kafka's Java client, which holds a broker to its leader epochs as no other does.

Events are timed here: from before Java is asked until after it has answered.
"""

import contextlib
import itertools
import random
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

from chaos.history import fingerprint
from chaos.plan import SCANS, rack_of, split
from chaos.probe import Router, new_records
from chaos.stock import RECORDS_A_SECOND
from cluster import ROOT


def producers(target, recorder, stop):
    return [partial(produce, target, recorder, stop)]


def consumers(target, recorder, stop):
    return [partial(consume, target, recorder, stop, "classic")]


def kip_848_consumers(target, recorder, stop):
    return [partial(consume, target, recorder, stop, "consumer", f"client.rack={rack_of(2, target.zones)}")]


def login(target):
    """Unlike the other clients, by SCRAM."""
    if not target.plain_token():
        return []
    user, password = (target.settings[f"sasl.{key}"] for key in ("username", "password"))
    return [
        "security.protocol=SASL_SSL",
        "ssl.truststore.type=PEM",
        f"ssl.truststore.location={target.settings['ssl.ca.location']}",
        "sasl.mechanism=SCRAM-SHA-256",
        f'sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="{user}" password="{password}";',
    ]


@contextlib.contextmanager
def application(target, recorder, mode, hear, *settings):
    """Yields its input. `hear` gets the words of each line of its output."""
    jars = subprocess.check_output([ROOT / "scripts/kafka", "classpath"], text=True).strip()
    command = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars]
    command += [Path(__file__).with_name("Applications.java"), mode, "scans", *settings]
    command += [f"bootstrap.servers={target.settings['bootstrap.servers']}", *login(target)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with open(recorder.folder / f"java-{mode}.log", "a") as log:
        java = subprocess.Popen(command, stderr=log, **pipes)
    listener = threading.Thread(target=lambda: [hear(*line.split()) for line in java.stdout])
    listener.start()
    with java.stdin:
        yield java.stdin
    listener.join()
    assert java.wait() == 0, f"Java failed: see {log.name}"


def produce(target, recorder, stop):
    waiting = {}

    def delivered(key, *said):
        start, asked = waiting.pop(key)
        acknowledged = said[0].isdigit()
        got = {"error": 0, "offset": int(said[0])} if acknowledged else {"error": None}
        recorder.record("produce", start, client="producer-java", **asked, **got)
        if not acknowledged:
            recorder.record("client_failed", client="producer-java", why=" ".join(said))

    with application(target, recorder, "produce", delivered, "compression.type=gzip") as java:
        for number in itertools.count():
            partition, [(key, value, timestamp)] = random.choice(SCANS), new_records(1, 150)
            sent = [fingerprint(key, value, timestamp)]
            asked = {"number": number, "partition": partition, "sent": sent}
            waiting[key.decode()] = recorder.now(), asked
            print(split(partition)[1], timestamp, key.decode(), value.hex(), file=java)
            if stop.wait(random.expovariate(RECORDS_A_SECOND)):
                break
    assert not waiting, f"Java never reported on {len(waiting)} records"


def consume(target, recorder, stop, protocol, *settings):
    group, positions, reached = f"java-{protocol}", {}, dict.fromkeys(SCANS, 0)

    def read(index, offset=None, timestamp=None, key=None, value=""):
        if index == "assigned":
            return positions.clear()
        partition, offset = SCANS[int(index)], int(offset)
        record = [offset, *fingerprint(key.encode(), bytes.fromhex(value), int(timestamp))]
        who = {"client": group, "group": group, "partition": partition}
        recorder.record("consume", offset=positions.get(partition), records=[record], **who)
        positions[partition] = reached[partition] = offset + 1

    settings += f"group.id={group}", f"group.protocol={protocol}", "auto.offset.reset=earliest"
    with application(target, recorder, "consume", read, *settings):
        stop.wait()
        start, deadline = recorder.now(), time.monotonic() + 90
        with Router(target, recorder, "finish") as router:
            for partition in SCANS:
                latest = router.at_leader(partition, lambda p: p.list_offset(partition), deadline)
                while time.monotonic() < deadline and reached[partition] < latest["offset"]:
                    time.sleep(0.2)
    recorder.record("groups_finished", start, groups=[group], partitions=SCANS)
