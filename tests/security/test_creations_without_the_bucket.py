"""What a client sends costs "in proportion to what was sent" (docs/security.md).

Every assignment describes every topic whose creation is not yet archived, and each creation brings every shard a
new assignment. Were it whole each time, a request of 50 bytes would write all those topics to every shard's log again.
"""

import struct

import pytest
from confluent_kafka import admin

import raw_groups
import raw_kafka as kafka
from kits.hostile_user import SETTINGS, Secured, ask

CREATE_TOPICS = 19
LONG_SETTINGS = [(f"{role}.replication.throttled.replicas", "0:1," * 240) for role in ["leader", "follower"]]


def create_frame(names, settings=()):
    settings = raw_groups.array([kafka.string(name) + kafka.string(value) for name, value in settings])
    topics = [kafka.string(name) + struct.pack(">ihi", 1, -1, 0) + settings for name in names]
    return kafka.frame(CREATE_TOPICS, 2, raw_groups.array(topics) + struct.pack(">i?", 5000, False))


@pytest.mark.parametrize("is_down", [True])
def test_a_megabyte_of_creations_fills_nobodys_log(tmp_path, is_down):
    def codes():
        def at(broker):
            with cluster.logged_in(broker.kafka, van) as link:
                request = kafka.produce_frame(ours, 0, kafka.batch(kafka.record(b"a scan")))
                return kafka.produce_error(ours, ask(link, request))

        return [at(broker) for broker in cluster.brokers]

    with Secured(tmp_path, shards=3, **SETTINGS) as cluster:
        ours, client = cluster.start().create_topic(1), cluster.client()
        thief = cluster.add_user()
        acl = admin.AclBinding("TOPIC", "own-", "PREFIXED", f"User:{thief['user']}", "*", "CREATE", "ALLOW")
        client.create_acls([acl])[acl].result()
        van = cluster.add_user(("WRITE", "TOPIC", ours))
        cluster.wait_in_sync()

        cluster.bucket.set_faults(down=is_down)
        requests = [create_frame([f"own-long-{number}" for number in range(450)], LONG_SETTINGS)]
        requests += [create_frame([f"own-{number}"]) for number in range(400)]
        with cluster.logged_in(cluster.brokers[0].kafka, thief) as link:
            for request in requests:
                ask(link, request)

        answers, shards = codes(), [(it["fullness"], it["term"]) for it in cluster.status()["shards"]]
        print(f"after {sum(map(len, requests))} bytes: fullness and term {shards}; a produce gets {answers}")
        assert 0 in answers, "a user who may only create topics filled the logs"
