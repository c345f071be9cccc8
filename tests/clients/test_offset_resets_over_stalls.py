"""KafkaJS's `setOffsets` must not resolve after a refused move, however late its requests are read."""

import subprocess

import pytest

from cluster import ROOT, SMALL_LOG

PROGRAM = """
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
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    folder = ROOT / "tests/clients/programs/node"
    ran = subprocess.run(["node", "-e", PROGRAM, cluster.bootstrap], cwd=folder, capture_output=True, text=True, timeout=110)
    assert ran.stdout.split() in (["rejected"], ["unsettled"]), ran
