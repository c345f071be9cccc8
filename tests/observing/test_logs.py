"""A broker's log is quiet, and says each trouble once when it begins and once when it ends."""

import json
import re
import signal
import time

from cluster import pause_all, wait_until, weir
from traffic import Topic


def test_a_trouble_is_logged_once_as_it_comes_and_once_as_it_goes(start_cluster):
    cluster = start_cluster(shards=1, settings={"logging.json": "true", "seal.interval": "1s"})
    topic = Topic(cluster)
    leader = cluster.status()["shards"][0]["leader"]
    follower = cluster.brokers[leader - 1]

    def lines():
        whole = (cluster.dir / f"broker-{leader}.log").read_text().split("\n")[:-1]
        return [json.loads(line) for line in whole]

    def levels(words):
        return [line["level"] for line in lines() if words in line["message"]]

    with topic.writing(per_second=200):
        cluster.bucket.set_faults(down=True)
        wait_until(lambda: levels("cannot seal"), "the warning")
        time.sleep(5)
        cluster.bucket.set_faults()
        wait_until(lambda: "INFO" in levels("cannot seal"), "the all-clear")
    assert levels("cannot seal") == ["WARN", "INFO"]
    assert levels("(503 Service Unavailable: injected fault: down)"), "the cause is not readable"

    gone = f"broker {follower.id} is down"
    follower.kill()
    wait_until(lambda: levels(gone), "the warning")
    time.sleep(3)
    follower.restart()
    assert "All is well" in weir("status", "--wait", f"--admin={follower.admin}")
    wait_until(lambda: "INFO" in levels(gone), "the all-clear")
    assert levels(gone) == ["WARN", "INFO"]


def test_a_working_broker_says_nothing(start_cluster):
    cluster = start_cluster(brokers=1, settings={"seal.interval": "1s"})
    topic, log = Topic(cluster), cluster.dir / "broker-0.log"
    topic.write(10)
    time.sleep(2)  # For the all-clear after a slow start.
    before = log.read_text()
    with topic.writing(per_second=200):
        time.sleep(3)
    topic.check()
    topic.commit("auditors", 5)
    cluster.wait_sealed()
    assert log.read_text() == before


def test_an_election_can_be_explained_from_the_logs(start_cluster):
    cluster = start_cluster(shards=1, settings={"logging.json": "true", "seal.interval": "1s"})
    topic = Topic(cluster)
    topic.write(100)
    cluster.wait_in_sync()

    def said(broker, pattern):
        logs = [cluster.dir / f"broker-{broker.id}.log", broker.log]
        lines = [line for log in logs if log.exists() for line in log.read_text().split("\n")[:-1]]
        lines = [line for line in map(json.loads, lines) if line.get("log") == "shard-0.0"]
        return [line for line in lines if re.match(pattern, line["message"])]

    def expect(brokers, pattern):
        return wait_until(lambda: [line for b in brokers for line in said(b, pattern)], repr(pattern))

    old = cluster.leader()
    others = [broker for broker in cluster.brokers if broker is not old]
    pause_all(others)
    expect([old], f"steps down: it has lost its quorum, as broker {others[0].id}, {others[1].id}")
    old.kill()
    old.wipe()
    for broker in others:
        broker.resume()

    new = cluster.leader()
    (voter,) = (broker for broker in others if broker is not new)
    expect(others, f"asks for pre-votes: .*its leader, broker {old.id}, has (gone silent|closed)")
    term = expect([new], "is elected")[-1]["term"]
    for broker, words in [
        (new, "campaigns: "),
        (voter, f"votes for broker {new.id}"),
        (voter, f"follows broker {new.id}"),
    ]:
        wait_until(lambda: term in [line["term"] for line in said(broker, words)], repr(words))

    old.restart()
    expect([old], "is mute until it has rejoined: its disk has no such log")
    expect([old], r"installs a snapshot through entry \d+ from broker")
    expect([old], "has rejoined")
    cluster.wait_in_sync()
    last = cluster.leader()
    last.kill(signal.SIGTERM)
    expect(cluster.brokers, r"transfers leadership to broker \d: this broker is stopping")
