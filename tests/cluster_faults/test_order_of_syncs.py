"""The order of writes, syncs and acknowledgements, as strace sees them on real brokers (P1).

It needs no root and no mount, and fails if any one sync is taken out of the log, a founding or the bucket.
"""

import re
import shutil
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

import raw_kafka
from cluster import WEIR, Cluster, wait_until
from kits.file_systems import acknowledged_at
from traffic import Topic

CALLS = "openat,fallocate,fsync,fdatasync,fadvise64,pwrite64,unlink,mkdir,rename,renameat,renameat2,sendto,writev"
RECORDS = 200
# A record may lie some KB into its write, behind bytes that are being relocated.
STRACE = ["strace", "-D", "-f", "-qq", "-y", "-xx", "-s16384", f"--trace={CALLS}", "-o"]

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="this needs strace")


@dataclass
class Call:
    thread: int
    name: str
    text: str
    began: int
    ended: int = 1 << 60
    succeeded: bool = False

    def __post_init__(self):
        found = re.findall(r'([<"])((?:\\x..)+)[>"]', self.text)
        decoded = [(kind, bytes.fromhex(text.replace("\\x", ""))) for kind, text in found]
        self.strings = [text for kind, text in decoded if kind == '"']
        by_name = self.name in ("openat", "unlink", "mkdir") or self.name.startswith("rename")
        self.paths = [Path(text.decode()) for kind, text in decoded if (kind == '"') == by_name]
        self.path = self.paths[0] if self.paths else Path()


def calls_in(trace):
    calls, unfinished = [], {}
    for number, line in enumerate(trace.read_text().splitlines()):
        thread, rest = line.split(None, 1)
        if rest.startswith("<..."):
            call = unfinished.pop(thread, None)
        elif match := re.match(r"(\w+)\(", rest):
            calls.append(call := Call(int(thread), match[1], rest.split(") = ")[0], number))
            unfinished[thread] = call
        else:
            continue
        if call and "<unfinished" not in rest:
            call.ended, call.succeeded = number, bool(re.search(r"\) += \d", rest))
    return [call for call in calls if call.succeeded]


def is_of_the_log(path):
    return path.name.startswith(("segment-", "identity"))


def check_files(calls, root):
    """Returns how many of each kind of step it has checked."""
    seen = dict.fromkeys(["opened", "made", "removed", "renamed", "folders", "starts"], 0)
    by_thread = {}
    for call in calls:
        if call.name not in ("sendto", "writev"):
            by_thread.setdefault(call.thread, []).append(call)
    for own in by_thread.values():
        steps = [call for call in own if call.name != "openat" or is_of_the_log(call.path)]
        for place, call in enumerate(steps):
            following = [(it.name, it.path) for it in steps[place + 1 : place + 4]]

            def expect(*wanted):
                # A process may be killed at any point.
                assert following[: len(wanted)] == list(wanted)[: len(following)], call.paths

            if call.name == "openat":
                seen["opened"] += 1
                assert re.search("O_D?SYNC", call.text), call.path
                if "O_CREAT" in call.text:
                    seen["made"] += 1
                    expect(("fallocate", call.path), ("fsync", call.path), ("fsync", call.path.parent))
                else:
                    # Pages whose write has failed must not be read from the cache.
                    expect(("fsync", call.path), ("fadvise64", call.path))
                if call.path.name == "identity":
                    seen["starts"] += 1
                    folders = [call.path.parent, *call.path.parent.parents]
                    before = [it.path for it in steps[:place] if it.name == "fsync"]
                    assert before[-len(folders) :] == folders, "a start syncs its folders"
            elif call.name == "unlink" and is_of_the_log(call.path):
                seen["removed"] += 1
                expect(("fsync", call.path.parent))
            elif call.name.startswith("rename") and call.paths[1].name != "cluster.json":
                seen["renamed"] += 1
                assert any(it.name == "fsync" and it.path == call.path for it in steps[:place]), call.paths
                expect(("fsync", call.paths[1].parent))
            elif call.name == "mkdir" and root / "bucket/weir" in call.path.parents:
                seen["folders"] += 1
                expect(("fsync", call.path.parent))
    return seen


def value(number):
    return f"Qz7-kV2_{number:04}_mW4".encode()


def record(number):
    """One in twenty is so large that the log writes it from where it lies, in pieces."""
    return value(number) * (13_000 if number % 20 == 19 else 1)


def number_in_a_mark(write):
    """The start and the count in the header of its first frame, as protobuf encodes them."""
    start, count = struct.unpack_from("<4xIQ", write.strings[0])
    encoded = bytes([0x10, start, 0x18])
    while count >= 0x80:
        encoded, count = encoded + bytes([count & 0x7F | 0x80]), count >> 7
    return encoded + bytes([count])


def check_acknowledgements(calls):
    """Each leaves only after two brokers' synced writes have returned, and their marks have advanced."""
    head = struct.pack(">ii", 1, 1) + raw_kafka.string("traced") + struct.pack(">iih", 1, 0, 0)
    sent = [call for call in calls if call.name in ("sendto", "writev")]
    answers = [call for call in sent if head in b"".join(call.strings)]
    assert len(answers) == RECORDS
    # A mark that lies on a disk has a witness, which is written on either side of it.
    in_pieces = [it for it in calls if it.name == "writev" and is_of_the_log(it.path)]
    assert any(b"Qz7-kV2" in b"".join(it.strings) for it in in_pieces)
    writes = [it for it in calls if it.name == "pwrite64" and not it.path.name.startswith("weir-witness-")]
    writes = sorted(writes + in_pieces, key=lambda it: it.began)
    log_of = {it.thread: it.path.parent for it in writes if is_of_the_log(it.path)}
    marks = {}
    for mark in (it for it in writes if it.path.suffix == ".mark"):
        if named := re.match(rb"(?s).{29}(\x10.\x18[\x80-\xff]*.)", mark.strings[0]):
            marks.setdefault((log_of[mark.thread], named[1]), mark)
    for number, answer in enumerate(answers):
        durable = set()
        for write in writes:
            if is_of_the_log(write.path) and value(number) in b"".join(write.strings):
                mark = marks.get((write.path.parent, number_in_a_mark(write)))
                if mark and write.ended < mark.began and mark.ended < answer.began:
                    durable.add(write.path.parent)
        assert len(durable) >= 2, f"record {number} was acknowledged when it was on {durable}"


def test_every_step_is_synced_before_anything_counts_on_it(tmp_path):
    settings = {"log.capacity": "64MiB", "seal.interval": "300ms", "log.compress": "false"}
    with Cluster(tmp_path / "weir", shards=1, settings=settings) as cluster:
        cluster.wrapper = [*STRACE, tmp_path / "first"]
        cluster.start()
        Topic(cluster, "traced", partitions=1)
        cluster.wait_in_sync()
        for number in range(RECORDS):
            wait_until(lambda: acknowledged_at(cluster.leader(), "traced", record(number)) is not None, "it")
        cluster.bucket.set_faults(down=True)
        Topic(cluster, "bulk").write(16_000, **{"batch.size": 50_000})
        cluster.bucket.set_faults()
        cluster.wait_sealed()
        cluster.stop()

        # A lower capacity has the logs give segments up.
        cluster.wrapper = [*STRACE, tmp_path / "second"]
        cluster.start("--set=log.capacity=16MiB")
        wait_until(lambda: all(it.disk_bytes() <= 16 << 20 for it in cluster.brokers), "smaller logs")

    first, second = calls_in(tmp_path / "first"), calls_in(tmp_path / "second")
    check_acknowledgements(first)
    seen = check_files(first, cluster.dir), check_files(second, cluster.dir)
    assert all(seen[0][kind] + seen[1][kind] for kind in seen[0]), seen


def test_the_progress_of_a_check_is_synced_before_it_replaces_the_last(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1)
    cluster.brokers[0].kill()
    cluster.bucket.set_faults(down=True)
    progress, trace = tmp_path / "progress.json", tmp_path / "trace"
    verify = [WEIR, "verify", f"--config={cluster.dir}/broker-0.toml", f"--progress-file={progress}"]
    with subprocess.Popen([*STRACE, trace, *verify], stderr=subprocess.PIPE, text=True) as stopped:
        assert stopped.stderr.readline() == "reading the archive\n"
        stopped.terminate()
        # This ends only once strace has, too.
        stopped.stderr.read()
    steps = [it.name[:5] for it in calls_in(trace) if it.path.name == "progress.json.draft"]
    assert steps[-2:] == ["fsync", "renam"]
