"""The topics and groups of a scenario."""

from chaos.plan import split

RETENTION_MS, RETENTION_BYTES = 12_000, 300_000
# Each one's partitions and settings.
TOPICS: dict[str, tuple[int, dict[str, int]]] = {
    "keep": (24, {"retention.ms": -1}),
    "wide": (60, {}),
    "aged": (5, {"retention.ms": RETENTION_MS}),
    "sized": (3, {"retention.bytes": RETENTION_BYTES}),
    "trim": (5, {}),
}
# It gains a partition every second or so, so that a fault always finds one that is new.
GROWING_TOPIC = "young"
APPLICATIONS_TOPIC, APPLICATIONS_PARTITIONS = "apps", 12
OUTSIDERS_GROUPS = [f"outsider-{number}" for number in range(12)]
# For members of both protocols.
SESSION_SECONDS = 20
# A broker that runs, and has not answered by then, is said to hang.
HANG_SECONDS = 30
FAR_BEYOND = 1 << 61
LATEST, EARLIEST = -1, -2
# The answers to a produce after which its batch may or may not be stored.
FATE_UNKNOWN = {7, None}
LISTENER_PORTS = 9092, 9094


def topic_of(partition: str) -> str:
    return split(partition)[0]


def partitions_of(topic: str, count: int | None = None) -> list[str]:
    return [f"{topic}/{index}" for index in range(count or TOPICS[topic][0])]


PARTITIONS = [partition for topic in TOPICS for partition in partitions_of(topic)]
# The starts of the former never move, and those of the latter do.
LASTING = partitions_of("keep") + partitions_of("wide")
SHRINKING = set(PARTITIONS) - set(LASTING)
COMMITTED = LASTING[:8]
