"""Who may use the admin port, from where, and for how long."""

import contextlib
import json
import socket
import struct
import urllib.error


import raw_kafka as kafka
from cluster import SMALL_LOG, basic_login, http, wait_until
from secured import connect, make_secrets, read_to_end, weir
from traffic import MB, Topic

OFFSET_COMMIT = 8
OPEN = ["/healthz", "/readyz", "/metrics"]
GUARDED = ["/", "/page/overview", "/reading/groups", "/reading/ends", "/v1/status", "/v1/topics/a/shards"]
GUARDED += [f"/page/{it}" for it in ["topics", "topic", "partitions", "groups", "group"]] + ["/reading/membership?name=a"]


def code(url, method="GET", **headers):
    try:
        http(url, method, {"broker": 0} if method == "POST" else None, headers)
        return 200
    except urllib.error.HTTPError as refusal:
        return refusal.code


def test_all_but_health_and_metrics_needs_a_login(cluster):
    admin = cluster.brokers[0].admin
    assert [code(admin + path) for path in OPEN] == [200] * len(OPEN)
    assert [code(admin + path) for path in GUARDED] == [401] * len(GUARDED)


def test_a_password_lets_a_user_look_if_it_may_describe_the_cluster_and_never_change(cluster):
    admin = cluster.brokers[0].admin
    viewer, van = cluster.add_user(("DESCRIBE", "BROKER", "kafka-cluster")), cluster.add_user()
    as_viewer = basic_login(viewer["user"], viewer["password"])
    assert code(f"{admin}/", **as_viewer) == 200
    assert code(f"{admin}/", **basic_login(van["user"], van["password"])) == 401
    assert code(f"{admin}/", **basic_login(viewer["user"], "a guess")) == 401
    assert code(f"{admin}/v1/vouch", "POST", **basic_login("admin", cluster.admin_password)) == 401

    def brokers_heard():
        return len(json.loads(http(f"{admin}/page/overview", headers=as_viewer))["totals"])

    wait_until(lambda: brokers_heard() == 3, "the brokers to let each other look")


def test_weir_status_needs_the_secret_and_says_so_instead_of_waiting(cluster, tmp_path):
    assert "All is well" in weir("status", "--wait", f"--dir={cluster.dir}").stdout
    status = ["status", "--wait", f"--admin={cluster.brokers[0].admin}"]
    assert "All is well" in weir(*status, *cluster.secret_flags).stdout
    for flags in [[], ["--secret-file", make_secrets(tmp_path)["auth.secret_file"]]]:
        refused = weir(*status, *flags)
        assert refused.returncode == 1 and "--secret-file" in refused.stderr


def test_another_sites_page_can_neither_read_nor_change_an_open_cluster(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"kafka.advertise": "weir-0.example.org:9092"})
    admin = cluster.brokers[0].admin
    status, vouch = f"{admin}/v1/status", f"{admin}/v1/vouch"
    own = ["localhost", socket.gethostname(), "Weir-0.Example.org."]
    # As behind port forwarding, the port is not the broker's.
    for host in [*own, "10.1.2.3", "[2001:db8::1]"]:
        assert code(status, Host=host) == code(status, Host=f"{host}:8080") == 200, host
        assert code(vouch, "POST", Host=f"{host}:8080", Origin=f"http://{host}:8080") == 200, host
    for host in ["evil.example", "localhost.evil.example", "127.0.0.1.evil.example:9142"]:
        assert code(status, Host=host) == code(f"{admin}/metrics", Host=host) == 403, host
        assert code(f"{admin}/healthz", Host=host) == 200
    for origin in ["http://evil.example", "http://127.0.0.1:1", "null"]:
        assert code(vouch, "POST", Origin=origin) == 403, origin


def test_a_name_that_the_broker_cannot_know_is_refused_until_it_is_listed(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"admin_hosts": '["weir.example.org"]'})
    status = f"{cluster.brokers[0].admin}/v1/status"
    assert (code(status, Host="weir.example.org"), code(status, Host="www.example.org")) == (200, 403)


def test_a_request_that_is_slow_or_too_large_is_cut_off(cluster):
    address = cluster.brokers[0].admin.removeprefix("http://")
    head = b"POST /v1/vouch HTTP/1.1\r\nHost: localhost\r\n"
    with contextlib.ExitStack() as stack:
        openings = [b"", head, head + b"Content-Length: 9\r\n\r\n{", head + b"X: " + b"x" * 100_000]
        links = [stack.enter_context(connect(address)) for _ in openings]
        for link, opening in zip(links, openings):
            with contextlib.suppress(ConnectionError):
                link.sendall(opening)
        for link in links:
            assert b" 200 " not in read_to_end(link)


def test_pages_that_nobody_reads_take_bounded_memory(start_cluster):
    cluster = start_cluster(brokers=1, shards=1)
    (broker,), topic, partitions = cluster.brokers, Topic(cluster, partitions=2000), 2000
    offsets = b"".join(struct.pack(">iqh", partition, 0, 0) for partition in range(partitions))
    offsets = struct.pack(">i", 1) + kafka.string(topic.name) + struct.pack(">i", partitions) + offsets
    for group in range(100):
        commit = kafka.frame(OFFSET_COMMIT, 2, kafka.string(str(group)) + struct.pack(">ihq", -1, 0, -1) + offsets)
        wait_until(lambda: kafka.exchange(broker.kafka, commit).endswith(b"\0\0"), "a commit")
    wait_until(lambda: len(http(f"{broker.admin}/reading/groups")) > 5 * MB, "a large page")

    before, files_before = broker.peak_memory(), broker.open_files()
    with contextlib.ExitStack() as unread:
        for _ in range(100):
            link = unread.enter_context(connect(broker.admin.removeprefix("http://")))
            link.sendall(b"GET /reading/groups HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert link.recv(1)
        assert broker.peak_memory() - before < 200 * MB
        assert broker.status()["shards"] and "weir_" in http(f"{broker.admin}/metrics")
        wait_until(lambda: broker.open_files() <= files_before + 5, "them to time out")
