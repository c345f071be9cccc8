"""kcat, which is the older librdkafka that Debian ships. It stamps records with its own clock."""

import json
import re
import subprocess
import sys
import threading
import time

from contract import emit, job, watch_input

KCAT = ["kcat", "-b", job.bootstrap]


def old_format():
    release = ["-X", "api.version.request=false", "-X", "broker.version.fallback=0.9.0"]
    sys.exit(subprocess.run([*KCAT, "-P", "-t", job.topic, *release], input=b"scan").returncode)


def produce():
    for line in sys.stdin:
        records = json.loads(line)
        flags = ["-P", "-t", job.topic, "-z", job.codec or "none", "-K", "\t"]
        flags += ["-H", f"origin={records[0]['header']}"]
        flags += ["-X", "enable.idempotence=true"] if job.idempotent else []
        lines = "".join(f"{record['key']}\t{record['value']}\n" for record in records)
        subprocess.run(KCAT + flags, input=lines.encode(), check=True)
        for record in records:
            emit("acked", key=record["key"])


def consume():
    flags = [] if job.default_reset else ["-X", "auto.offset.reset=earliest"]
    if job.instance:
        flags += ["-X", f"group.instance.id={job.instance}"]
    if job.assignor == "cooperative":
        flags += ["-X", "partition.assignment.strategy=cooperative-sticky"]
    read(*flags, "-G", job.group, job.topic)


def seek():
    read("-C", "-t", job.topic, "-p", str(job.partition), "-o", f"s@{job.timestamp}")


def read(*flags):
    pipe = subprocess.PIPE
    kcat = subprocess.Popen([*KCAT, "-J", "-u", *flags], stdout=pipe, stderr=pipe, text=True)

    def relay_records():
        for r in map(json.loads, kcat.stdout):
            place = {"partition": r["partition"], "offset": r["offset"], "timestamp": r["ts"]}
            emit("record", **place, key=r["key"], value=r["payload"], header=r["headers"][1])

    def relay_notices():
        for line in kcat.stderr:
            sys.stderr.write(line)
            if re.search(r"rebalanced.*(revoked:|incremental revoke)", line):
                for partition in re.findall(r"\[(\d+)\]", line):
                    emit("revoked", partition=int(partition))

    for relay in relay_records, relay_notices:
        threading.Thread(target=relay).start()
    input_open = watch_input()
    while input_open() and kcat.poll() is None:
        time.sleep(0.1)
    kcat.terminate()
    sys.exit(kcat.wait())


globals()[job.mode]()
