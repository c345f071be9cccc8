"""Consumers that seek, backward or past the end, in groups that allow rewinds and in those that do not."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import threading

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from cluster import ROOT, SMALL_LOG, http, wait_until, weir
from raw_groups import COMMIT, FETCH_OFFSETS
from raw_kafka import receive, sized
from relay import Relay, carry
from stock import JAVA_CLIENT, KAFKAJS, LIBRDKAFKA, each_client
from topic import Topic, check_read_once, records_of, tool


def ends_of(stored):
    return {record.partition: record.offset + 1 for record in stored}


def wait_for_the_error(program, stderr, words):
    wait_until(lambda: program.process.poll() is not None, f"{program.name} to get an error", 60)
    assert program.exit_code() != 0 and words in stderr.read_text()


@each_client(able_to="replay")
def test_a_member_that_seeks_back_and_commits_reads_it_all_again(topic, client):
    stored = topic.produce(LIBRDKAFKA)
    replaying = topic.start(client, "replay", count=len(stored))
    check_read_once(stored, replaying)
    replaying.finish()
    topic.wait_committed(stored)


@pytest.mark.weir_only
def test_kafkajs_gets_an_error_where_a_seek_back_would_skip_records(topic, tmp_path):
    topic.produce(LIBRDKAFKA)
    with open(tmp_path / "stderr", "w") as stderr:
        retrying = topic.start(KAFKAJS, "retry", stderr)
    wait_for_the_error(retrying, tmp_path / "stderr", "POLICY_VIOLATION")


@pytest.mark.weir_only
def test_kafkajs_resets_a_group_to_the_latest_offsets(topic):
    read = topic.produce(LIBRDKAFKA)
    first = topic.start(KAFKAJS, "consume")
    topic.wait_committed(read)
    first.finish()
    skipped = topic.produce(LIBRDKAFKA)

    topic.start(KAFKAJS, "reset", earliest=False).finish()
    assert topic.committed() == ends_of(skipped)
    later = set(topic.produce(LIBRDKAFKA)) - set(skipped)
    check_read_once(later, topic.start(KAFKAJS, "consume"))


@pytest.mark.weir_only
def test_a_seek_past_the_end_does_not_leave_a_kafkajs_group_stuck(topic, tmp_path):
    stored = topic.produce(LIBRDKAFKA)
    with open(tmp_path / "stderr", "w") as stderr:
        jumping = topic.start(KAFKAJS, "jump", stderr, partition=0, offset=1_000_000)
    wait_for_the_error(jumping, tmp_path / "stderr", "OFFSET_OUT_OF_RANGE")
    assert 0 not in topic.committed()

    again = topic.start(KAFKAJS, "consume")
    first = {record for record in stored if record.partition == 0}
    wait_until(lambda: first <= set(records_of(again)), "the partition to be read")


@pytest.mark.weir_only
def test_a_members_commit_beyond_the_end_is_refused_and_the_group_skips_nothing(topic):
    stored = topic.produce(LIBRDKAFKA)
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": topic.group}
    member = Consumer(settings | {"enable.auto.commit": False})
    member.subscribe([topic.name])
    wait_until(lambda: member.poll(0.1) is None and member.assignment(), "an assignment")
    for partition, end in ends_of(stored).items():
        with pytest.raises(KafkaException) as refusal:
            member.commit(offsets=[TopicPartition(topic.name, partition, end + 1)], asynchronous=False)
        assert refusal.value.args[0].code() == KafkaError.OFFSET_OUT_OF_RANGE
    member.close()
    check_read_once(stored, topic.start(LIBRDKAFKA, "consume"))


# --- A group that allows rewinds behaves as on Kafka.


def group_command(topic, command, *flags):
    return weir("group", command, topic.group, *flags, f"--bootstrap={topic.bootstrap}")


@pytest.mark.weir_only
def test_kafkas_tools_allow_a_group_to_rewind_reset_it_and_forbid_that_again(topic):
    stored = topic.produce(LIBRDKAFKA)
    configs = "configs --entity-type groups --entity-name GROUP"
    reset = "consumer-groups --reset-offsets --group GROUP --topic TOPIC --execute --to-offset"
    assert "must be true or false" in tool(topic, f"{configs} --alter --add-config allow.rewind=1", succeeds=False)
    tool(topic, f"{configs} --alter --add-config allow.rewind=True")
    group_command(topic, "advance", f"--topic={topic.name}", "--to=end")
    assert "allow.rewind=true" in tool(topic, f"{configs} --describe")
    tool(topic, f"{reset} 1")
    assert topic.committed() == dict.fromkeys(ends_of(stored), 1)

    tool(topic, f"{configs} --alter --delete-config allow.rewind")
    assert "PolicyViolation" in tool(topic, f"{reset} 0", succeeds=None)
    assert topic.committed() == dict.fromkeys(ends_of(stored), 1)


@pytest.mark.weir_only
@pytest.mark.parametrize("is_allowed", [True, False])
def test_a_seek_back_survives_a_restart_or_is_shown_as_ignored(topic, is_allowed):
    stored = topic.produce(LIBRDKAFKA)
    group_command(topic, "alter", "--allow-rewind" if is_allowed else "--no-allow-rewind")
    group_command(topic, "advance", f"--topic={topic.name}", "--to=end")
    settings = {"bootstrap.servers": topic.bootstrap, "group.id": topic.group, "enable.auto.commit": False}
    with contextlib.closing(Consumer(settings)) as member:
        member.subscribe([topic.name])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "an assignment")
        member.commit(offsets=[TopicPartition(topic.name, it, 0) for it in ends_of(stored)], asynchronous=False)
    group = json.loads(group_command(topic, "describe", "--json"))
    assert (group["allows_rewind"], group["ignored_lower_commits"] == 0) == (is_allowed, is_allowed)
    if is_allowed:
        check_read_once(stored, topic.start(JAVA_CLIENT, "consume"))
    else:
        assert group["lag"] == 0 and "--allow-rewind" in group_command(topic, "describe")


@pytest.mark.weir_only
def test_the_operator_allows_rewinds_for_every_group_that_does_not_forbid_them(start_cluster):
    with Topic(start_cluster(brokers=1, settings=SMALL_LOG).bootstrap).create() as topic:
        stored = topic.produce(LIBRDKAFKA)
        group_command(topic, "advance", f"--topic={topic.name}", "--to=end")
        configs = "configs --entity-type brokers --entity-default"
        reset = "consumer-groups --reset-offsets --group GROUP --topic TOPIC --execute --to-offset"
        tool(topic, f"{configs} --alter --add-config group.allow.rewind=true")
        assert "group.allow.rewind=true" in tool(topic, f"{configs} --describe")
        tool(topic, f"{reset} 1")
        assert topic.committed() == dict.fromkeys(ends_of(stored), 1)

        group_command(topic, "alter", "--no-allow-rewind")
        assert "PolicyViolation" in tool(topic, f"{reset} 0", succeeds=None)
        assert topic.committed() == dict.fromkeys(ends_of(stored), 1)
        group_command(topic, "alter", "--reset")
        assert json.loads(group_command(topic, "describe", "--json"))["allows_rewind"]
        weir("group", "alter", "--default", "--reset", f"--bootstrap={topic.bootstrap}")
        assert not json.loads(group_command(topic, "describe", "--json"))["allows_rewind"]


@pytest.mark.weir_only
def test_kafkajs_seeks_back_and_resets_in_a_group_that_allows_rewinds(topic):
    stored = topic.produce(LIBRDKAFKA)
    group_command(topic, "alter", "--allow-rewind")
    retrying = topic.start(KAFKAJS, "retry")
    wait_until(lambda: set(records_of(retrying)) == set(stored), "every record, the retried ones too")
    topic.wait_committed(stored)
    retrying.finish()

    topic.start(KAFKAJS, "reset", earliest=True).finish()
    partitions = json.loads(group_command(topic, "describe", "--json"))["partitions"]
    assert {it["partition"]: it["committed"] for it in partitions} == dict.fromkeys(ends_of(stored), 0)


# --- KafkaJS commits backward by itself.

# The first answer with the record "tardy" is held until the record after it is committed. An election can prevent that.
# Given the brokers' pids, it kills its coordinator once the backward commit is answered, and says when it has joined again.
LATE_ANSWER = """
const { Kafka, logLevel } = require("kafkajs");
const OFFSET_COMMIT = 8, pids = JSON.parse(process.argv[2]);
let deliver, isDelivered, coordinator, hasKilled, hasJoined;
const release = () => isDelivered || ((isDelivered = true), deliver(), console.log("released"));
function socketFactory({ host, port, onConnect }) {
  const socket = require("net").connect({ host, port }, onConnect), emit = socket.emit.bind(socket), write = socket.write.bind(socket);
  socket.write = (request, ...rest) => {
    if (request.readInt16BE(4) === OFFSET_COMMIT) coordinator = `${host}:${port}`;
    return write(request, ...rest);
  };
  socket.emit = (event, ...rest) => {
    if (event !== "data" || deliver || !rest[0].includes("tardy")) return emit(event, ...rest);
    deliver = () => emit(event, ...rest);
    setTimeout(release, 25000);
    console.log(`${host}:${port}`);
  };
  return socket;
}
const kafka = new Kafka({ brokers: process.argv[1].split(","), socketFactory, logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId: "billing", metadataMaxAge: 200, maxWaitTimeInMs: 200 });
const finish = (how) => (console.log(how), process.exit(0));
consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || finish(String(payload.error)));
consumer.on(consumer.events.COMMIT_OFFSETS, ({ payload }) => payload.topics[0].partitions[0].offset === "1" || release());
const kill = () => hasKilled || ((hasKilled = true), process.kill(pids[coordinator], "SIGKILL"));
if (pids) consumer.on(consumer.events.COMMIT_OFFSETS, ({ payload }) => {
  if (isDelivered) payload.topics[0].partitions[0].offset === "1" ? kill() : setTimeout(kill, 5000);
});
consumer.on(consumer.events.GROUP_JOIN, () => hasKilled && (hasJoined || ((hasJoined = true), console.log("joined"))));
const eachMessage = async ({ message }) => String(message.value) === "last" && setTimeout(finish, 500, "carries on");
consumer.connect().then(() => consumer.subscribe({ topic: "scans", fromBeginning: true })).then(() => consumer.run({ eachMessage }));
setTimeout(finish, 240000, "hangs");
"""


@pytest.mark.weir_only
@pytest.mark.parametrize("coordinator", ["lives", "dies"])
def test_kafkajs_carries_on_when_the_old_leaders_records_come_after_the_new_leaders(start_cluster, coordinator):
    """If the coordinator dies, the next one sees just what it would after a seek back."""

    def run(line, **options):
        return weir(*line.split(), f"--dir={cluster.dir}", **options)

    def led_by_another_than(address):
        return [shard for shard in range(3) if cluster.leader(shard).kafka != address]

    cluster = start_cluster(shards=3, settings=SMALL_LOG | {"seal.interval": "1s"})
    cluster.wait_in_sync()
    run("topic create scans --partitions=1")
    run("produce scans", input="tardy")
    pids = {broker.kafka: broker.pid for broker in cluster.brokers} if coordinator == "dies" else None
    command, folder = ["node", "-e", LATE_ANSWER, cluster.bootstrap, json.dumps(pids)], ROOT / "tests/clients/programs/node"
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as consumer, contextlib.ExitStack() as stack:
        stack.callback(consumer.kill)
        old = consumer.stdout.readline().strip()
        shards = wait_until(lambda: led_by_another_than(old), "another broker to lead a shard")
        if json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/scans/shards"))[0] not in shards:
            run(f"move --topic=scans --partition=0 --to={shards[0]}")
        run("produce scans", input="prompt")
        assert consumer.stdout.readline().strip() == "released"
        if pids:
            assert consumer.stdout.readline().strip() == "joined"
            (killed,) = [broker for broker in cluster.brokers if not broker.running()]
            killed.restart()
        run("produce scans", input="last")
        assert consumer.stdout.readline().strip() == "carries on"


# --- KafkaJS seeks back, and its connection breaks just then.

# The second record fails once, and is to be tried again. Every connection goes through the proxy.
CONSUMER = """
const { Kafka, logLevel } = require("kafkajs");
const [port, topic] = process.argv.slice(1);
const socketFactory = ({ onConnect }) => require("net").connect({ host: "127.0.0.1", port }, onConnect);
const kafka = new Kafka({ brokers: [`127.0.0.1:${port}`], socketFactory, logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId: topic });
const [handled, errors] = [[], []];
const finish = () => (console.log(JSON.stringify({ handled, errors })), process.exit(0));
let hasFailed = false;
async function eachBatch({ batch: { partition, messages } }) {
  for (const { offset } of messages) {
    if (offset === "1" && !hasFailed) {
      hasFailed = true;
      return consumer.seek({ topic, partition, offset });
    }
    if (handled.push(Number(offset)) === 15 || offset === "15") finish();
  }
}
consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || (errors.push(String(payload.error)), finish()));
consumer.connect().then(() => consumer.subscribe({ topic, fromBeginning: true })).then(() => consumer.run({ eachBatch }));
setTimeout(finish, 40000);
"""


def is_the_question(api, request, has_committed):
    return api == FETCH_OFFSETS and has_committed


def is_the_seeks_commit(api, request, has_committed):
    """It ends with offset 1, and no metadata."""
    return api == COMMIT and request.endswith(struct.pack(">qh", 1, -1))


class OneCut(Relay):
    """Cuts a connection once, and drops the request that `cut_at` picks. A client does not hear that the broker has gone."""

    def __init__(self, address, port, cut_at, meanwhile):
        self.cut_at, self.meanwhile, self.has_cut = cut_at, meanwhile, threading.Event()
        super().__init__(address, port)

    def serve(self, client):
        with contextlib.suppress(OSError), client, client.makefile("rb") as stream:
            broker, has_committed = socket.create_connection(self.target, timeout=60), False
            threading.Thread(target=carry, args=[broker, client], daemon=True).start()
            while request := receive(stream):
                (api,) = struct.unpack_from(">h", request)
                has_committed |= api == COMMIT
                if self.cut_at(api, request, has_committed) and not self.has_cut.is_set():
                    self.has_cut.set()
                    self.meanwhile()
                    break
                broker.sendall(sized(request))
            broker.shutdown(socket.SHUT_RDWR)
            client.shutdown(socket.SHUT_RDWR)


@pytest.mark.weir_only
def test_a_seek_back_is_done_or_fails_though_the_connection_breaks(start_cluster, ports):
    seek_back(start_cluster(brokers=1, settings=SMALL_LOG).bootstrap, ports)


IS_LOST = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="skipped in silence"),
    reason="it looks just like a late commit, whose consumer must carry on",
)


@pytest.mark.weir_only
@pytest.mark.parametrize("setting", [pytest.param("--no-allow-rewind", marks=IS_LOST), "--allow-rewind"])
def test_a_seek_back_is_done_or_fails_though_the_coordinator_dies(start_cluster, ports, setting):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    weir("group", "alter", "--default", setting, f"--bootstrap={cluster.bootstrap}")

    def restart(topic):
        cluster.brokers[0].kill()
        cluster.brokers[0].restart()
        cluster.wait_in_sync()
        weir("produce", topic, f"--bootstrap={cluster.bootstrap}", input="the end\n")

    seek_back(cluster.bootstrap, ports, restart)


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="skipped in silence"),
    reason="no broker hears of the seek, and KafkaJS does not repeat it",
)
def test_a_seek_back_is_done_or_fails_though_its_commit_never_arrives(start_cluster, ports):
    address = start_cluster(brokers=1, settings=SMALL_LOG).bootstrap

    def end(topic):
        weir("produce", topic, f"--bootstrap={address}", input="the end\n")

    seek_back(address, ports, end, is_the_seeks_commit)


def seek_back(address, ports, meanwhile=lambda topic: None, cut_at=is_the_question):
    topic, port = f"scans-{os.urandom(4).hex()}", next(ports)
    weir("topic", "create", topic, "--partitions=1", f"--bootstrap={address}")
    weir("produce", topic, f"--bootstrap={address}", input="scan\n" * 15)
    with OneCut(address, port, cut_at, lambda: meanwhile(topic)):
        command = ["node", "-e", CONSUMER, str(port), topic]
        outcome = json.loads(subprocess.check_output(command, cwd=ROOT / "tests/clients/programs/node"))
    assert outcome["errors"] or set(outcome["handled"]) == set(range(15)), f"skipped in silence: {outcome}"


# --- KafkaJS's admin calls must not report success for a move of a group's offsets that did not happen.
#
# KafkaJS runs one fetcher for each broker, and resolves when any of them ends a round.

RESET = """
const { Kafka, logLevel } = require("kafkajs");
const [bootstrap, call, count] = process.argv.slice(1);
const kafka = new Kafka({ brokers: bootstrap.split(","), logLevel: logLevel.NOTHING });
const topic = `scans-${call}-${count}`, groupId = topic;
const numbers = [...Array(Number(count)).keys()];
const all = (offset) => numbers.map((partition) => ({ partition, offset }));

async function asAdmin(work) {
  const admin = kafka.admin();
  await admin.connect();
  return work(admin);
}
const offsets = () =>
  asAdmin(async (admin) => {
    const [{ partitions }] = await admin.fetchOffsets({ groupId, topics: [topic] });
    return partitions.sort((a, b) => a.partition - b.partition).map((it) => Number(it.offset));
  });

(async () => {
  await asAdmin((admin) => admin.createTopics({ topics: [{ topic, numPartitions: numbers.length }] }));
  const producer = kafka.producer();
  await producer.connect();
  for (const partition of numbers)
    await producer.send({ topic, messages: Array(10).fill({ partition, value: "scan" }) });
  await asAdmin((admin) => admin.setOffsets({ groupId, topic, partitions: all("8") }));
  const before = await offsets();

  const calls = {
    earliest: (admin) => admin.resetOffsets({ groupId, topic, earliest: true }),
    back: (admin) => admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset: "2" }] }),
    beyond: (admin) => admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset: "50" }] }),
  };
  const outcome = await Promise.race([
    asAdmin(calls[call]).then(() => "resolved", () => "rejected"),
    new Promise((done) => setTimeout(done, 30000, "unsettled")),
  ]);
  console.log(JSON.stringify({ before, outcome, after: await offsets() }));
  process.exit(0);
})();
"""


@pytest.mark.weir_only
@pytest.mark.parametrize("call, partitions", [("earliest", 1)])
def test_kafkajs_is_not_told_that_offsets_moved_which_did_not(start_cluster, call, partitions):
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    ran = subprocess.run(
        ["node", "-e", RESET, cluster.bootstrap, call, str(partitions)],
        cwd=ROOT / "tests/clients/programs/node",
        capture_output=True,
        text=True,
        timeout=110,
    )
    assert ran.returncode == 0, ran.stderr
    seen = json.loads(ran.stdout.splitlines()[-1])
    assert seen["before"] == [8] * partitions
    moved = seen["after"] != seen["before"]
    assert moved or seen["outcome"] != "resolved", f"success was reported, and nothing moved: {seen}"


def run_node(program, cluster):
    folder = ROOT / "tests/clients/programs/node"
    return subprocess.run(["node", "-e", PRELUDE + program, cluster.bootstrap], cwd=folder, capture_output=True, text=True, timeout=110)


# Ten records, of which the group has committed eight.
PRELUDE = """
const { Kafka, logLevel } = require("kafkajs");
const kafka = new Kafka({ brokers: process.argv[1].split(","), logLevel: logLevel.NOTHING });
const [topic, groupId, admin, producer] = ["scans", "billing", kafka.admin(), kafka.producer()];
const say = (what) => (console.log(what), process.exit(0));
async function prepare() {
  await Promise.all([admin.connect(), producer.connect()]);
  await admin.createTopics({ topics: [{ topic, numPartitions: 1 }] });
  await producer.send({ topic, messages: Array(10).fill({ value: "scan" }) });
  await admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset: "8" }] });
}
"""


def test_a_consumer_that_has_described_its_group_keeps_its_seek(start_cluster):
    """Up to its first question, it sends just what those calls do."""
    program = """
    prepare().then(async () => {
      const consumer = kafka.consumer({ groupId });
      await consumer.connect();
      await consumer.subscribe({ topic });
      await consumer.describeGroup();
      consumer.run({ autoCommit: false, eachMessage: async ({ message }) => say(message.offset) });
      consumer.seek({ topic, partition: 0, offset: "2" });
    });
    """
    ran = run_node(program, start_cluster(brokers=1, settings=SMALL_LOG))
    assert ran.stdout.split() == ["2"], ran


@pytest.mark.weir_only
def test_a_reset_resolves_where_rewinds_are_allowed(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    weir("group", "alter", "--default", "--allow-rewind", f"--bootstrap={cluster.bootstrap}")
    program = """
    prepare().then(() => admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset: "2" }] }))
      .then(() => admin.resetOffsets({ groupId, topic, earliest: true }))
      .then(() => admin.fetchOffsets({ groupId, topics: [topic] }))
      .then(([{ partitions }]) => say(partitions[0].offset));
    """
    ran = run_node(program, cluster)
    assert ran.stdout.split() == ["0"], ran


@pytest.mark.weir_only
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="never settled"),
    reason="KafkaJS only logs its consumer's errors",
)
def test_a_reset_that_is_refused_rejects_its_promise(start_cluster):
    program = """
    prepare().then(() => {
      admin.resetOffsets({ groupId, topic, earliest: true }).then(() => say("resolved"), () => say("rejected"));
      setTimeout(say, 8000, "unsettled");
    });
    """
    ran = run_node(program, start_cluster(brokers=1, settings=SMALL_LOG))
    assert ran.stdout.split() in (["rejected"], ["unsettled"]), ran
    assert ran.stdout.split() == ["rejected"], "it was never settled"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the monitor was refused"),
    reason="it is taken for that member's next connection",
)
def test_a_monitor_is_answered_just_after_a_member_that_replayed_was_killed(start_cluster):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    member = """
    prepare().then(async () => {
      const consumer = kafka.consumer({ groupId });
      await consumer.connect();
      await consumer.subscribe({ topic });
      const eachMessage = () => consumer.commitOffsets([{ topic, partition: 0, offset: "3" }]).then(() => say("killed"));
      consumer.run({ autoCommit: false, eachMessage });
      consumer.seek({ topic, partition: 0, offset: "2" });
    });
    """
    assert run_node(member, cluster).stdout.split() == ["killed"]
    monitor = """
    admin.connect().then(() => admin.fetchOffsets({ groupId, topics: [topic] })).then(() => say("answered"), (it) => say(it.type));
    """
    ran = run_node(monitor, cluster)
    assert ran.stdout.split() in (["answered"], ["POLICY_VIOLATION"]), ran
    assert ran.stdout.split() == ["answered"], "the monitor was refused"


STALLED_RESET = """
const { Kafka, logLevel } = require("kafkajs");
const OFFSET_FETCH = 9;
const settings = { brokers: process.argv[1].split(","), logLevel: logLevel.NOTHING };
const say = (what) => (console.log(what), process.exit(0));

// What follows the first question is held up, as by a broker that stalls or a packet that is lost.
function socketFactory({ host, port, onConnect }) {
  const socket = require("net").connect({ host, port }, onConnect), write = socket.write.bind(socket);
  let stall;
  socket.write = (request) => {
    if (stall) return stall.then(() => write(request));
    if (request.readInt16BE(4) === OFFSET_FETCH) stall = new Promise((done) => setTimeout(done, 2000));
    write(request);
  };
  return socket;
}

(async () => {
  const [topic, groupId, kafka] = ["scans", "billing", new Kafka(settings)];
  const [admin, producer, stalled] = [kafka.admin(), kafka.producer(), new Kafka({ ...settings, socketFactory }).admin()];
  await Promise.all([admin.connect(), producer.connect()]);
  await admin.createTopics({ topics: [{ topic, numPartitions: 6 }] });
  const [{ partitions }] = (await admin.fetchTopicMetadata({ topics: [topic] })).topics;
  // Its fetcher is the last to start.
  const partition = partitions.sort((a, b) => b.leader - a.leader)[0].partitionId;
  await producer.send({ topic, messages: Array(10).fill({ partition, value: "scan" }) });
  await admin.setOffsets({ groupId, topic, partitions: [{ partition, offset: "8" }] });
  await stalled.connect();
  setTimeout(say, 11000, "unsettled");
  stalled.setOffsets({ groupId, topic, partitions: [{ partition, offset: "2" }] }).then(() => say("resolved"), () => say("rejected"));
})();
"""


@pytest.mark.weir_only
def test_a_refused_move_does_not_resolve_after_a_stall(start_cluster):
    """KafkaJS's `setOffsets` must not resolve after a refused move, however late its requests are read."""
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    folder = ROOT / "tests/clients/programs/node"
    ran = subprocess.run(["node", "-e", STALLED_RESET, cluster.bootstrap], cwd=folder, capture_output=True, text=True, timeout=110)
    assert ran.stdout.split() in (["rejected"], ["unsettled"]), ran
