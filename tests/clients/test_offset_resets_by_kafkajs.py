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
