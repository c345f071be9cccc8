"""A revival of the catalog that is called off must leave a catalog that works (P8).

"If the log finds a leader meanwhile, its revival is called off", and "to call that off, restart it".
The bucket "may be slow, fail, lose replies, store late" (promises.md, What is assumed).
"""

import subprocess

from confluent_kafka.admin import NewTopic

from cluster import WEIR, wait_until, weir
from kits.old_disks import QUICK_SEALS, holds_within, troubles_of
from traffic import Topic

from survivors import revival_command

def archive(cluster):
    return [file for file in cluster.bucket.files("*") if "slots" in str(file)]


def test_the_catalog_works_when_its_voters_return_during_a_revival(start_cluster):
    cluster = start_cluster(shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster)
    topic.write(200)
    cluster.wait_in_sync()
    cluster.wait_sealed()
    *away, survivor = cluster.brokers
    for broker in away:
        broker.kill()
    wait_until(lambda: "weir revive --catalog" in troubles_of(survivor), "the advice to revive")

    # The bucket has a bad minute: it fails each PUT, and stores it all the same.
    before = len(archive(cluster))
    cluster.bucket.set_faults(late_put_rate=1.0)
    command = [WEIR, *revival_command(survivor, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as revive:
        holds_within(20, lambda: len(archive(cluster)) > before)
        # Meanwhile the operator gets the two machines back, which is the first thing advised.
        for broker in away:
            broker.restart()
        print(revive.communicate(timeout=90)[0].decode())
    holds_within(30, lambda: "reviv" not in troubles_of(survivor).replace("was revived", ""))
    cluster.bucket.set_faults()
    cluster.wait_in_sync()

    # Every broker is up on its own disk, and the bucket is well.
    topic.write(200)
    is_sealed = lambda: all(it["unsealed_bytes"] == 0 for it in cluster.status()["shards"])
    sealed = holds_within(30, is_sealed)
    admin = topic.admin()
    created = admin.create_topics([NewTopic("newer", 1)], request_timeout=10)["newer"]
    again = subprocess.run([*command], capture_output=True, text=True).stderr if not sealed else ""
    assert sealed and not created.exception(), (
        f"sealed: {bool(sealed)}; CreateTopics: {created.exception()}; weir revive: {again}\n"
        + weir("status", f"--dir={cluster.dir}")
    )
