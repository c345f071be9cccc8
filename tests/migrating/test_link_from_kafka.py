"""`weir link` from Apache Kafka. A Kafka takes long to start, so most here serve many checks."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic

from cluster import ROOT, SMALL_LOG, wait_until, weir
from estate import KAFKA, PARTITIONS, PATIENCE_S, Broker, apache_kafka, java
from kits.linking import Link, contents
from kits.topics import create

QUICK = SMALL_LOG | {"seal.interval": "1s"}
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]


@contextlib.contextmanager
def meanwhile(step):
    stop, failures = threading.Event(), []

    def repeat():
        try:
            while not stop.wait(0.05):
                step()
        except BaseException as failure:
            failures.append(failure)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    assert not failures


@contextlib.contextmanager
def killed(directory, node):
    pid = int((directory / f"{node}.pid").read_text())
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    os.kill(pid, signal.SIGKILL)
    time.sleep(3)
    yield
    with open(directory / f"{node}.log", "ab") as log:
        (directory / f"{node}.pid").write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))


def test_a_live_kafka_moves_exactly_while_the_link_and_the_leaders_of_both_are_killed(start_cluster, tmp_path):
    cluster, now = start_cluster(settings=QUICK), int(time.time() * 1000)
    target, serials, billed = Broker(cluster.bootstrap), itertools.count(), []
    sent = lambda broker: sorted((index, it[0]) for index, (records, _) in contents(broker.bootstrap, "scans").items() for it in records)

    def streams(broker, run):
        settings = ["processing.guarantee=exactly_once_v2", "statestore.cache.max.bytes=0", "session.timeout.ms=6000"]
        settings += ["repartition.purge.interval.ms=500"]
        return java(Path(__file__).with_name("ScanCounts.java"), broker.bootstrap, tmp_path / f"state-{run}", *settings)

    @contextlib.contextmanager
    def scanning(broker):
        producer, failed = Producer(broker.settings | {"enable.idempotence": True, "compression.type": "lz4"}), []

        def scan():
            for n in itertools.islice(serials, 10):
                producer.produce("scans", f"hub {n % 10}", f"parcel {n}", timestamp=now, on_delivery=lambda error, _: failed.append(error))

        with meanwhile(scan):
            yield
        assert producer.flush(PATIENCE_S) == 0 and not any(failed)

    @contextlib.contextmanager
    def billing(broker, at_once):
        """It never rebalances, and commits all that it has read before it leaves."""
        reader = Consumer(broker.settings | {"group.id": "billing", "auto.offset.reset": "earliest", "auto.commit.interval.ms": 200})
        with contextlib.closing(reader):
            reader.subscribe(["scans"])
            with meanwhile(lambda: billed.extend((it.partition(), it.offset()) for it in reader.consume(at_once, 0.1) if not it.error())):
                yield
            reader.commit(offsets=[TopicPartition("scans", index, offset + 1) for index, offset in dict(billed).items()], asynchronous=False)

    def counts(broker):
        return sorted((hub, int(count)) for records in broker.read("counts").values() for hub, count, _ in records)

    def is_the_same(topic):
        here, there = contents(cluster.bootstrap, topic), contents(kafka.bootstrap, topic)
        if not topic.endswith("-changelog"):
            return here == there
        # Weir compacts it sooner.
        latest = lambda records: {it[2]: it for it in records}
        return all(here[index][1] == end and latest(here[index][0]) == latest(records) for index, (records, end) in there.items())

    def is_back(node):
        with contextlib.suppress(OSError), socket.create_connection(kafka.bootstrap.split(",")[node].split(":")):
            topics = kafka.admin.list_topics(timeout=60).topics.values()
            return all(len(it.isrs) == 3 for topic in topics for it in topic.partitions.values())

    quick_failover = "broker.session.timeout.ms=4000\nbroker.heartbeat.interval.ms=500\n"
    quick_failover += "offsets.topic.num.partitions=3\ntransaction.state.log.num.partitions=3"
    with apache_kafka(tmp_path / "kafka", 3, quick_failover) as kafka:
        link = Link(kafka.bootstrap, cluster.bootstrap)
        copied = lambda: sum(it["copied"] or 0 for it in link.status()["partitions"])
        kafka.create("scans")
        kafka.create("counts")
        with scanning(kafka), billing(kafka, 1):
            with streams(kafka, 1):
                wait_until(lambda: kafka.committed("scan-counts", "scans") and billed, "the first commits", PATIENCE_S)
                for node, broker in enumerate(cluster.brokers):
                    with link.running(), link.running():
                        so_far = copied()
                        wait_until(lambda: copied() > so_far, "the links to begin", PATIENCE_S)
                        broker.kill()
                        with killed(tmp_path / "kafka", node):
                            pass
                        broker.restart()
                        cluster.wait_in_sync()
                        wait_until(lambda: is_back(node), "Kafka's replicas", PATIENCE_S, every=0.5)
                        so_far = copied()
                        wait_until(lambda: copied() > so_far, "the links to go on", PATIENCE_S)
                assert "nothing was promoted" in link.command("promote", succeeds=False)
            # The application has yet to count these, and the link to copy them.
            time.sleep(1)

        is_ready = lambda: subprocess.run([cluster.binary, "link", "promote", "--dry-run", "--quiet-for=0s", *link.flags]).returncode == 0
        wait_until(is_ready, "Kafka's groups to be empty", PATIENCE_S, every=1)
        began = time.monotonic()
        topics = json.loads(link.command("promote", "--json"))["promoted"]
        print(f"the promotion took {time.monotonic() - began:.1f} s")
        assert len(topics) == 4 and len(billed) < len(sent(kafka)) > len(counts(kafka))
        for topic in topics:
            # Streams has trimmed its repartition topic, and Weir may not have followed yet.
            wait_until(lambda: is_the_same(topic), f"the same records in {topic}")

    with streams(target, 2), billing(target, 1000):
        with scanning(target):
            time.sleep(1)
        total = next(serials)
        wait_until(lambda: len(counts(target)) >= total and len(billed) >= total, "the last counts", PATIENCE_S)
    assert counts(target) == [(f"hub {n}".encode(), count + 1) for n in range(10) for count in range(total // 10)]
    assert sorted(billed) == sent(target) and len(billed) == total


def test_a_truncation_is_found_though_kafka_has_a_marker_at_that_offset_again(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=QUICK)
    with apache_kafka(tmp_path / "kafka", 1, "offsets.topic.num.partitions=1\ntransaction.state.log.num.partitions=1") as kafka:

        def commit(value):
            producer = Producer(kafka.settings | {"transactional.id": value})
            producer.init_transactions(PATIENCE_S)
            producer.begin_transaction()
            producer.produce("scans", value, partition=0)
            producer.commit_transaction(PATIENCE_S)
            wait_until(lambda: contents(kafka.bootstrap, "scans")[0][1] == 2, "the marker")

        link = Link(kafka.bootstrap, cluster.bootstrap)
        kafka.create("scans")
        commit("lost")
        with link.running():
            link.wait_caught_up("scans")
        with killed(tmp_path / "kafka", 0):
            (segment,) = (tmp_path / "kafka").glob("**/scans-0/*.log")
            segment.write_bytes(b"")
        commit("in its place")
        assert "has another record at offset 1" in link.why_stopped("scans")


def test_what_weir_cannot_take_from_kafka_is_told(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=QUICK)
    with apache_kafka(tmp_path / "kafka") as kafka:
        link, here = Link(kafka.bootstrap, cluster.bootstrap), Broker(cluster.bootstrap)
        kafka.create("scans", **{"max.message.bytes": str(10 << 20)})
        with link.running():
            link.wait_caught_up("scans")
        assert here.settings_of("scans")["max.message.bytes"] == str(8 << 20)
        weir("topic", "alter", "scans", f"--set=max.message.bytes={4 << 20}", f"--dir={cluster.dir}")

        producer = Producer(kafka.settings | {"message.max.bytes": 10 << 20})
        for size in 1 << 20, 9 << 20:
            producer.produce("scans", bytes(size), partition=0)
            assert producer.flush(PATIENCE_S) == 0
        assert "refuses the source's batch at offset 1" in link.command("promote", "--dry-run", "--quiet-for=0s", succeeds=False)
        with link.running():
            assert "refuses the source's batch at offset 1" in link.why_stopped("scans")
        link.command("status", "--check", succeeds=False)
        assert here.settings_of("scans")["max.message.bytes"] == str(4 << 20)

        assert kafka.committed("g" * 2000, "scans") == {}
        with contextlib.closing(Consumer(kafka.settings | {"group.id": "g" * 2000})) as member:
            member.commit(offsets=[TopicPartition("scans", 1, 0)], asynchronous=False)
        assert "a longer id" in link.command("status")


def test_no_topic_is_promoted_while_kafka_cannot_list_some_groups(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=QUICK)
    with apache_kafka(tmp_path / "kafka", 2, "offsets.topic.num.partitions=2\noffsets.topic.replication.factor=1") as kafka:
        has_brokers = lambda count: len(kafka.admin.list_topics(timeout=PATIENCE_S).brokers) == count
        wait_until(lambda: has_brokers(2), "both brokers", PATIENCE_S)
        create(kafka.admin, NewTopic("scans", 1, replica_assignment=[[0]]))
        # That makes Kafka create its topic of offsets.
        assert kafka.committed("billing", "scans") == {}
        link = Link(kafka.bootstrap, cluster.bootstrap)
        with link.running():
            link.wait_caught_up("scans")
        os.kill(int((tmp_path / "kafka/1.pid").read_text()), signal.SIGTERM)
        wait_until(lambda: has_brokers(1), "a broker to leave", PATIENCE_S)
        assert "some groups have no coordinator" in link.command("promote", "--quiet-for=0s", "--timeout=15s", succeeds=False)
        assert "the groups cannot be compared" in link.command("status", "--timeout=15s")


def test_a_link_goes_on_under_a_quota_at_its_source(start_cluster, tmp_path):
    cluster = start_cluster(brokers=1, settings=QUICK)
    with apache_kafka(tmp_path / "kafka", 1, "quota.window.num=3") as kafka:
        create(kafka.admin, NewTopic("scans", 100))
        producer = Producer(kafka.settings | {"batch.size": 16384})
        for index, _ in itertools.product(range(100), range(80)):
            producer.produce("scans", bytes(1000), partition=index)
        assert producer.flush(PATIENCE_S) == 0
        for at, rate in (kafka, "1MB"), (cluster, "1GB"):
            weir("quota", "set", "--for-client=weir-link", f"consumer_byte_rate={rate}", f"--bootstrap={at.bootstrap}")
        with Link(kafka.bootstrap, cluster.bootstrap).running():
            wait_until(lambda: sum(map(len, Broker(cluster.bootstrap).read("scans").values())) == 8000, "every record", every=1)


SECURED = """
listeners=PLAINTEXT://127.0.0.1:{port},SASL_SSL://127.0.0.1:{port1},SSL://127.0.0.1:{port2},CONTROLLER://127.0.0.1:{controller}
advertised.listeners=PLAINTEXT://127.0.0.1:{port},SASL_SSL://localhost:{port1},SSL://localhost:{port2}
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,SSL:SSL,CONTROLLER:PLAINTEXT
sasl.enabled.mechanisms=SCRAM-SHA-512
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
ssl.keystore.location=KEYS/broker.p12
ssl.keystore.password=changeit
ssl.truststore.location=KEYS/trust.jks
listener.name.ssl.ssl.client.auth=required
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:ANONYMOUS;User:CN=mover
log.cleaner.backoff.ms=100
log.retention.hours=100
offsets.topic.num.partitions=1
transaction.state.log.num.partitions=1
"""

MAKE_KEYS = """
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=authority -keyout ca.key -out ca.pem
for name in localhost mover; do
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=$name -keyout $name.key -out $name.pem \
    -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:false
done
openssl pkcs12 -export -in localhost.pem -inkey localhost.key -out broker.p12 -passout pass:changeit
openssl pkcs12 -export -in mover.pem -inkey mover.key -certfile ca.pem -name mover -out mover.p12 -passout pass:changeit
openssl pkcs8 -topk8 -in mover.key -out locked.key -passout pass:another
keytool -importcert -noprompt -file ca.pem -keystore trust.jks -storetype JKS -storepass changeit
keytool -importcert -noprompt -file ca.pem -keystore trust.p12 -storepass changeit
keytool -importkeystore -srckeystore mover.p12 -srcstorepass changeit -srcalias mover \
  -destkeystore mover.jks -deststoretype JKS -deststorepass changeit -destkeypass another
"""


def test_a_secured_kafka_is_copied_with_its_gaps_settings_acls_and_quotas(start_cluster, tmp_path):
    keys = tmp_path / "keys"
    keys.mkdir()
    subprocess.run(["sh", "-ec", MAKE_KEYS], cwd=keys, check=True)
    secrets = subprocess.check_output([ROOT / "scripts/secrets", tmp_path / "secrets"], text=True).split()
    cluster = start_cluster(*secrets, settings=QUICK)
    with apache_kafka(tmp_path / "kafka", 1, SECURED.replace("KEYS", str(keys))) as kafka:
        port = int(kafka.bootstrap.split(":")[1])

        def link_with(listener, text):
            file = keys / f"{abs(hash(text))}.properties"
            file.write_text(text.replace("KEYS", str(keys)))
            return Link(f"localhost:{port + listener}", cluster.bootstrap, f"--from-config={file}", f"--dir={cluster.dir}")

        def tool(name, *flags):
            subprocess.run([KAFKA, "tool", name, f"--bootstrap-server={kafka.bootstrap}", *flags], check=True)

        tool("configs", "--alter", "--entity-type=users", "--entity-name=mover", "--add-config=SCRAM-SHA-512=[password=pencil#1]")
        # Just the rights that docs/migration.md asks for.
        mover = [f"--bootstrap={kafka.bootstrap}", "create", "mover"]
        weir("acl", *mover, "--operation=read", "--operation=describe-configs", "--topic=*")
        weir("acl", *mover, "--operation=describe", "--group=*")
        weir("acl", *mover, "--operation=describe", "--operation=describe-configs", "--cluster")
        scram = (
            "security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-512\nssl.truststore.location=KEYS/trust.jks\n"
            'sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required \\\n  username="mover" \\\n  password="pencil#1";\n'
        )
        check_properties(link_with, scram, keys)
        link = link_with(1, scram)
        check_records(kafka, cluster, link, tmp_path / "secrets")

        tool(
            "acls",
            "--add",
            "--allow-principal=User:van",
            "--producer",
            "--topic=scans-",
            "--resource-pattern-type=prefixed",
            "--transactional-id=van-",
        )
        denial = "--deny-principal=User:van", "--deny-host=2001:db8:0:0:0:0:0:17"
        tool("acls", "--add", *denial, "--allow-principal=Group:vans", "--operation=All", "--group=billing")
        weir("quota", "set", f"--bootstrap={kafka.bootstrap}", "--for-user=van", "producer_byte_rate=1MB")
        listed = lambda what: json.loads(weir(what, "list", "--json", f"--dir={cluster.dir}"))
        with link.running():
            wait_until(lambda: len(listed("acl")) == 11 and listed("quota"), "the ACLs and the quota")
        assert listed("quota") == [{"entity": {"user": "van"}, "rates": {"producer_byte_rate": 1e6}}]
        notes = "\n".join(link.status()["notes"])
        assert "Group:vans" in notes and "password of mover" in notes and "min.insync.replicas" in notes and "so far" not in notes


def check_properties(link_with, scram, keys):
    inline = lambda name: (keys / name).read_text().strip().replace("\n", " \\\n  ")
    ssl = "security.protocol = SSL\nssl.truststore.location = KEYS/trust.p12\nssl.truststore.password = changeit\n"
    jks = ssl + "ssl.keystore.location=KEYS/mover.jks\nssl.keystore.password=changeit\nssl.key.password=another\n"
    pem = f"security.protocol=SSL\nssl.truststore.type=PEM\nssl.truststore.certificates={inline('ca.pem')}\nssl.keystore.type=PEM\n"
    pem += f"ssl.keystore.certificate.chain={inline('mover.pem')}\nssl.keystore.key={inline('locked.key')}\nssl.key.password=another\n"
    pkcs12 = ssl + "ssl.keystore.location=KEYS/mover.p12\nssl.keystore.password=changeit\nssl.truststore.location=KEYS/ca.pem\n"
    for listener, text in [(1, scram), (2, jks), (2, pem), (2, pkcs12)]:
        assert link_with(listener, text).status()["partitions"] == []
    for listener, text, cause in [
        (1, scram.replace("pencil", "crayon"), "mover cannot log in with SCRAM-SHA-512; check sasl.jaas.config"),
        (1, scram.replace("SHA-512", "SHA-256"), "give sasl.mechanism=SCRAM-SHA-512"),
        (1, scram.replace("trust.jks", "mover.pem"), "UnknownIssuer"),
        (1, "", "security.protocol"),
        (2, ssl, "cannot use the source"),
        (2, jks.replace("another", "crayon"), "check ssl.key.password"),
        (2, pem.replace("another", "crayon"), "check ssl.key.password"),
        (2, jks.replace("=changeit", "=crayon"), "mover.jks: the store's password is wrong"),
        (2, pkcs12.replace("=changeit", "=crayon"), "mover.p12: the store's password is wrong"),
    ]:
        said = link_with(listener, text).command("run", succeeds=False)
        assert cause in said and "crayon" not in said, said

    by_address = link_with(1, scram)
    by_address.flags[0] = by_address.flags[0].replace("localhost", "127.0.0.1")
    assert "not valid for name" in by_address.command("status", succeeds=False)
    by_address.flags[2] = link_with(1, scram + "ssl.endpoint.identification.algorithm=\n").flags[2]
    assert by_address.status()["partitions"] == []


def check_records(kafka, cluster, link, secrets):
    login = {"security.protocol": "SASL_SSL", "ssl.ca.location": str(secrets / "certificate.pem"), "sasl.mechanism": "SCRAM-SHA-256"}
    login |= {"sasl.username": "admin", "sasl.password": (secrets / "admin-password").read_text().strip()}
    topics = {
        "compacted": {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"},
        "trimmed": {"min.insync.replicas": "3"},
        "dated": {"message.timestamp.type": "LogAppendTime", "segment.ms": "3600000"},
    }
    for topic, settings in topics.items():
        kafka.create(topic, **settings)

    def write(keys):
        for codec in CODECS:
            producer = Producer(kafka.settings | {"compression.type": codec, "transactional.id": "van", "linger.ms": 50})
            producer.init_transactions(PATIENCE_S)
            for end in [producer.commit_transaction, producer.abort_transaction]:
                producer.begin_transaction()
                for topic, key in itertools.product(topics, keys):
                    value = None if key % 7 == 0 else f"{end.__name__} " * 20
                    producer.produce(topic, value, f"{codec} {key}", key % PARTITIONS, headers={"origin": codec, "empty": None})
                assert producer.flush(PATIENCE_S) == 0
                end(PATIENCE_S)

    def is_compacted():
        kafka.write("compacted", [("roll", "on")] * 30, partition=0)
        return len(contents(kafka.bootstrap, "compacted")[0][0]) < 5 * 20 + 70

    write(range(60))
    write(range(0, 60, 2))
    wait_until(is_compacted, "Kafka to compact", PATIENCE_S, every=0.5)
    # Neither cluster compacts any further, so that the two can be compared.
    lag = ConfigEntry("min.compaction.lag.ms", "86400000", incremental_operation=AlterConfigOpType.SET)
    alter = lambda topic, entry: [
        it.result() for it in kafka.admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])]).values()
    ]
    alter("compacted", lag)
    weir("topic", "trim", "trimmed", "--before=13", f"--bootstrap={kafka.bootstrap}")
    before = contents(kafka.bootstrap, "compacted")

    def is_the_same(topic):
        here, there = contents(cluster.bootstrap, topic, login), contents(kafka.bootstrap, topic)
        # Kafka may yet end a round of compaction that it had begun.
        gone = lambda index, it: topic == "compacted" and it in before[index][0] and it not in there[index][0]
        return there == {index: ([it for it in records if not gone(index, it)], end) for index, (records, end) in here.items()}

    with link.running():
        link.wait_caught_up(*topics)
        kafka.admin.create_partitions([NewPartitions("dated", PARTITIONS + 1)])["dated"].result()
        alter("dated", ConfigEntry("segment.ms", None, incremental_operation=AlterConfigOpType.DELETE))
        alter("dated", ConfigEntry("retention.bytes", "99000000", incremental_operation=AlterConfigOpType.SET))
        write(range(5))
        for topic in topics:
            wait_until(lambda: is_the_same(topic), f"the same records in {topic}")
        link.command("status", "--compare-keys", "--check")

        def given():
            described = json.loads(weir("topic", "describe", "dated", "--json", f"--dir={cluster.dir}"))
            return {it["name"]: it["value"] for it in described["settings"] if not it["is_default"] and it["name"] != "weir.link.source"}

        wanted = {"message.timestamp.type": "LogAppendTime", "retention.bytes": "99000000", "retention.ms": "360000000"}
        wait_until(lambda: given() == wanted, "the settings")
