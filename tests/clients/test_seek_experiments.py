"""An experiment: how often is a new monitor refused on three brokers?"""

import collections

from cluster import SMALL_LOG
from test_rewinds import run_node


def test_monitors_on_three_brokers(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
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
    seen = collections.Counter(run_node(monitor, cluster).stdout.strip() for _ in range(30))
    assert seen == {"answered": 30}
