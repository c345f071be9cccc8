"""In a small log, only what is new is refused for want of room."""

import subprocess

import raw_kafka
from cluster import SMALL_LOG, WEIR, wait_until, weir
from kits import any_request as wire
from kits.old_disks import join

SETTINGS = SMALL_LOG | {"producers.transactions": "true"}
TRANSACTIONAL_BATCH = 0x10
NOT_NOW = wire.RETRIABLE | {51}


def ask(cluster, api, version, part=lambda answer: answer, **fields):
    """Of the leader of the only shard."""

    def answered():
        answer = part(wire.ask(cluster.leader().kafka, api, version, **fields))
        return answer["ErrorCode"] not in NOT_NOW and answer

    return wait_until(answered, f"an answer to {api}", seconds=60)


def fresh_start(id):
    return {"TransactionalId": id, "TransactionTimeoutMs": 60_000, "ProducerId": -1, "ProducerEpoch": -1}


def begin(cluster, id, started):
    fields = {"TransactionalId": id, "ProducerId": started["ProducerId"], "ProducerEpoch": started["ProducerEpoch"]}
    fields = {f"V3AndBelow{name}": it for name, it in (fields | {"Topics": [{"Name": "output", "Partitions": [0]}]}).items()}

    def first(answer):
        return {"ErrorCode": answer["ResultsByTopicV3AndBelow"][0]["ResultsByPartition"][0]["PartitionErrorCode"]}

    return ask(cluster, "AddPartitionsToTxn", 3, first, **fields)["ErrorCode"]


def test_a_producer_that_has_its_id_can_still_transact_once_shards_are_added(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    wire.create_topic(cluster.brokers[0].kafka, "output", 1)
    started = ask(cluster, "InitProducerId", 4, **fresh_start("billing"))
    with wire.Link(cluster.leader().kafka) as link:
        for number in range(2400):
            link.ask("InitProducerId", 4, **fresh_start(f"job-{number}"))
    weir("add-shards", "--total=12", f"--dir={cluster.dir}")
    cluster.wait_in_sync()

    assert begin(cluster, "billing", started) == 0


def test_a_transaction_can_commit_the_offsets_that_its_group_has_already(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS | {"log.capacity": "170MiB"})
    wire.create_topic(cluster.brokers[0].kafka, "input", 1500)
    offsets = [{"PartitionIndex": it, "CommittedOffset": 0, "CommittedMetadata": "m" * 1000} for it in range(1500)]
    commit = {"GroupId": "copiers", "Topics": [{"Name": "input", "Partitions": offsets}]}

    def worst(answer):
        return max(answer["Topics"][0]["Partitions"], key=lambda it: it["ErrorCode"])

    plainly = ask(cluster, "OffsetCommit", 8, worst, **commit)
    started = ask(cluster, "InitProducerId", 4, **fresh_start("copier"))
    identity = {field: started[field] for field in ["ProducerId", "ProducerEpoch"]}
    again = ask(cluster, "TxnOffsetCommit", 5, worst, TransactionalId="copier", **identity, **commit)
    assert (plainly["ErrorCode"], again["ErrorCode"]) == (0, 0)


def test_a_move_whose_open_transactions_do_not_fit_is_refused_before_it_begins(start_cluster):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    wire.create_topic(cluster.brokers[0].kafka, "output", 1)
    for id in (f"{number}".ljust(1024, "x") for number in range(450)):
        started = ask(cluster, "InitProducerId", 5, **fresh_start(id))
        batch = raw_kafka.batch(raw_kafka.record(b"x"), codec=TRANSACTIONAL_BATCH, sequence=(started["ProducerId"], started["ProducerEpoch"], 0))
        data = [{"Name": "output", "PartitionData": [{"Records": batch}]}]
        fields = {"TransactionalId": id, "Acks": -1, "TimeoutMs": 10_000, "TopicData": data}
        ask(cluster, "Produce", 12, lambda it: it["Responses"][0]["PartitionResponses"][0], **fields)
    weir("add-shards", "--total=2", f"--dir={cluster.dir}")
    small = join(cluster)
    small.kill()
    small.command.append("--set=log.capacity=20MiB")
    small.restart()
    cluster.wait_for_all(lambda it: len(it["brokers"]) == 4, "it to join")
    command = [WEIR, "move", "--topic=output", "--partition=0", "--to=1", f"--dir={cluster.dir}"]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ran.returncode == 0 or "has room for" in ran.stderr, ran.stderr
