"""The topics and groups of a run."""

TOPICS = {"scans": 10, "flood": 5}
SCANS = [f"scans/{index}" for index in range(TOPICS["scans"])]
FLOOD = [f"flood/{index}" for index in range(TOPICS["flood"])]
PARTITIONS = SCANS + FLOOD

# The only partition of a topic whose records expire during the run.
FLEETING, RETENTION_MS = "fleeting/0", 15_000
# One that retention by size holds to this many batches, all of one size.
CAPPED, CAPPED_BATCHES = "capped/0", 20
# One whose start only DeleteRecords moves.
TRIMMED = "trimmed/0"

# `delete.retention.ms` of the compacted topic.
TOMBSTONE_SECONDS = 20

# The topic of the high load, which freight.py records apart. A record takes about this much of a log.
FREIGHT, FREIGHT_PARTITIONS, FREIGHT_BYTES = "freight", 360, 150

CLASSIC_GROUPS, KIP_848_GROUP = ["sorters", "billing"], "tracking"
CLASSIC_SESSION_SECONDS = 10
CONSUMER_GROUPS = [*CLASSIC_GROUPS, KIP_848_GROUP]
# Groups without members, whose offsets only probes commit. Enough of them to land on every shard.
LEDGERS = [f"ledger-{index}" for index in range(10)]


def split(partition: str) -> tuple[str, int]:
    topic, index = partition.rsplit("/", 1)
    return topic, int(index)


def rack_of(broker, zones=0):
    """Without zones each broker has a rack to itself. Replicas may then go anywhere, and no leads are gathered."""
    return f"rack-{broker % zones if zones else broker}"
