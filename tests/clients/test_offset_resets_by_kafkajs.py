"""KafkaJS's admin calls must not report success for a move of a group's offsets that did not happen.

KafkaJS runs one fetcher for each broker, and resolves when any of them ends a round.
"""

import json
import subprocess

import pytest

from cluster import ROOT, SMALL_LOG

PROGRAM = """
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
        ["node", "-e", PROGRAM, cluster.bootstrap, call, str(partitions)],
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
