"""Who uses what shows in `weir top`, the status and the metrics, and a flood is put down to its user."""

import json
import random
import re
import struct
import urllib.error

import pytest

import raw_kafka
from cluster import basic_login, http, wait_until, weir
from security.secured import Secured
from traffic import Topic

HOSTILE = 'van"\x1b[2J\n'


def top(cluster, *flags):
    return weir("top", f"--dir={cluster.dir}", *flags)


def totals(cluster):
    return {user["name"]: user["total"] for user in json.loads(top(cluster, "--json", "--rows=100"))["users"]}


def produce_as(client_id, broker, topic, batch):
    body = struct.pack(">hhii", -1, -1, 30_000, 1) + raw_kafka.string(topic) + struct.pack(">ii", 1, 0)
    header = struct.pack(">hhi", 0, 3, 1) + raw_kafka.string(client_id)
    answer = raw_kafka.exchange(broker.kafka, raw_kafka.sized(header + body + raw_kafka.sized(batch)))
    return raw_kafka.produce_error(topic, answer)


def test_top_adds_up_what_each_client_has_sent_and_read_at_every_broker(start_cluster):
    cluster = start_cluster()
    topic = Topic(cluster, partitions=6)
    topic.write(3000, **{"client.id": "hubs"})
    topic.check()
    cluster.wait_sealed()

    def summed(series):
        pattern = rf"^{re.escape(series)} (\S+)$"
        return sum(float(it) for broker in cluster.brokers for it in re.findall(pattern, http(f"{broker.admin}/metrics"), re.M))

    # A batch that is refused and sent again counts twice for its client.
    wait_until(lambda: totals(cluster)["hubs"]["bytes_in"] >= summed("weir_produced_bytes_total") > 0, "the bytes in")
    wait_until(lambda: summed('weir_user_produced_bytes_total{user="hubs"}') == totals(cluster)["hubs"]["bytes_in"], "the metrics")
    sources = [f'weir_fetched_bytes_total{{source="{it}"}}' for it in ["tail", "cold"]]
    wait_until(lambda: totals(cluster)["rdkafka"]["bytes_out"] == sum(map(summed, sources)), "the bytes out")
    wait_until(lambda: re.search(r"^scans .* [1-9][\d.]* [kM]B$", top(cluster), re.M), "the topic's size")


def test_clients_cannot_lengthen_the_lists_without_end_or_write_to_the_terminal(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    wait_until(lambda: produce_as(HOSTILE, broker, topic.name, raw_kafka.batch(raw_kafka.record(b"scan"))) == 0, "an ack")
    wait_until(lambda: HOSTILE in totals(cluster), "the client")
    assert "\x1b" not in top(cluster, "--rows=100")
    for number in range(150):
        produce_as(f"van-{number}", broker, topic.name, raw_kafka.batch(raw_kafka.record(b"scan")))
    wait_until(lambda: len(totals(cluster)) == 100, "a full list")
    assert http(f"{broker.admin}/metrics").count("\nweir_client_requests_total{") == 100


def test_only_whoever_has_logged_in_is_told_which_users_there_are(tmp_path):
    with Secured(tmp_path, brokers=1) as cluster:
        (broker,), topic = cluster.start().brokers, cluster.create_topic()
        van = cluster.add_user()
        with cluster.logged_in(broker.kafka, van) as link:
            link.sendall(raw_kafka.produce_frame(topic, 0, raw_kafka.batch(raw_kafka.record(b"scan"))))
            login = basic_login("admin", cluster.admin_password)
            wait_until(lambda: f'user="{van["user"]}"' in http(f"{broker.admin}/metrics/users", headers=login), "the user")
        assert van["user"] not in http(f"{broker.admin}/metrics")
        for path in ["metrics/users", "v1/top", "v1/slowdowns"]:
            with pytest.raises(urllib.error.HTTPError, match="401"):
                http(f"{broker.admin}/{path}")


@pytest.mark.flood
def test_a_light_user_still_writes_when_a_flood_has_filled_the_log_in_an_outage(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings={"log.capacity": "100MB"})
    (broker,), topic = cluster.brokers, Topic(cluster, partitions=1)
    small = raw_kafka.batch(raw_kafka.record(b"scan"))
    wait_until(lambda: produce_as("van", broker, topic.name, small) == 0, "an acknowledgement")
    cluster.bucket.set_faults(down=True)
    flood = topic.producer(**{"client.id": "backfill"})
    noise = random.Random(1)
    for _ in range(1000):
        flood.produce(topic.name, noise.randbytes(100_000))
    wait_until(lambda: 'weir_refusals_total{reason="log_full"} 0\n' not in http(f"{broker.admin}/metrics"), "refusals")

    assert [produce_as("van", broker, topic.name, small) for _ in range(100)] == [0] * 100
    wait_until(lambda: re.search(r'^~ .* full.*"backfill"', weir("status", f"--dir={cluster.dir}"), re.M), "the cause")
    wait_until(lambda: re.search(r"producers are slowed.* full.*backfill", cluster.logs(lines=10_000)), "its line in the log")
    flood.purge()


@pytest.mark.flood
def test_the_benchmark_of_neighbours_measures_both_users_alone_and_together(start_cluster):
    flags = ["--scale=0.001", "--warmup=1s", "--duration=1s", "--json", f"--cluster={start_cluster(shards=1).dir}"]
    report = json.loads(weir("bench", "neighbours", "flood", *flags))
    assert all(report[f"{who}_{how}"]["ack_ms"]["p99"] > 0 for who in ["light", "heavy"] for how in ["alone", "beside"])
