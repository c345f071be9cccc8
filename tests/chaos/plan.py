"""The topics and groups of a run."""

TOPICS = {"scans": 10, "flood": 5}
SCANS = [f"scans/{index}" for index in range(TOPICS["scans"])]
FLOOD = [f"flood/{index}" for index in range(TOPICS["flood"])]
PARTITIONS = SCANS + FLOOD

# The only partition of a topic whose records expire during the run.
FLEETING, RETENTION_MS = "fleeting/0", 15_000

CONSUMER_GROUPS = ["sorters", "billing"]
# Groups without members, whose offsets only probes commit. Enough of them to land on every shard.
LEDGERS = [f"ledger-{index}" for index in range(10)]
