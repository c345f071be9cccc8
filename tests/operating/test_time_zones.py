"""A command that is given a time honours its zone."""

import json
import subprocess
from datetime import UTC, datetime, timedelta, timezone

from cluster import SMALL_LOG, WEIR, weir


def hourly_scans(cluster):
    """One record for each of the last six hours. Returns where to connect, and the time of record 2."""
    at = f"--dir={cluster.dir}"
    weir("topic", "create", "scans", "--partitions=1", at)
    first = datetime.now(UTC).replace(microsecond=0) - timedelta(hours=6)
    times = [first + timedelta(hours=hour) for hour in range(6)]
    lines = [json.dumps({"value": str(n), "timestamp": int(it.timestamp() * 1000)}) for n, it in enumerate(times)]
    weir("produce", "scans", "--from-json", at, input="\n".join(lines))
    # As Python, Java and Go print a time two hours east of Greenwich: 2027-01-31T10:00:00.000+02:00.
    return at, times[2].astimezone(timezone(timedelta(hours=2))).isoformat(timespec="milliseconds")


def test_trim_deletes_nothing_from_the_given_time_on_whatever_its_zone(start_cluster):
    at, time_of_record_2 = hourly_scans(start_cluster(brokers=1, settings=SMALL_LOG))
    # It may refuse the time, as it does without the milliseconds.
    subprocess.run([WEIR, "topic", "trim", "scans", "--before", time_of_record_2, at], check=False)
    kept = weir("consume", "scans", at).split()
    assert {"2", "3", "4", "5"} <= set(kept), f"--before {time_of_record_2} deleted later records"


def test_advance_skips_nothing_from_the_given_time_on_whatever_its_zone(start_cluster):
    at, time_of_record_2 = hourly_scans(start_cluster(brokers=1, settings=SMALL_LOG))
    subprocess.run([WEIR, "group", "advance", "billing", "-t", "scans", "--to", time_of_record_2, at], check=False)
    read = weir("consume", "scans", "--group=billing", at).split()
    assert {"2", "3", "4", "5"} <= set(read), f"--to {time_of_record_2} skipped later records, for good"
