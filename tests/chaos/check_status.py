"""The claim that the status raises no false alarm."""

from chaos.facts import claim

REPLACEMENTS = {"replaced_broker_returns", "replaced_broker_tempts"}
DAMAGE = {"damage", "damage_two"}
LOST_WRITES = {"wipe", "roll_back", "tempt_stale_majority", "interrupt_copying", *DAMAGE, *REPLACEMENTS}
# What a broker may blame, and the faults that can make it true. A disaster can make any of a disk true.
OF_DISKS = {
    "old copies": set(),
    "without this disk": LOST_WRITES,
    "superseded": LOST_WRITES,
    "have lost writes": LOST_WRITES,
    "its log is damaged in": LOST_WRITES,
}
ACCUSATIONS = {
    **OF_DISKS,
    "is missing from the bucket": {"wrong_bucket"},
    "failed its checksum": {"sicken_bucket"},
    "duplicate broker id": REPLACEMENTS,
    "its time of day": {"far_clock"},
}


@claim
def no_alarm_is_false(history):
    # An earlier build may still raise some.
    upgrades = [event["end"] for event in history.of("fault") if event["name"] in ("upgrade", "downgrade")]
    finished = [event["end"] for event in history.of("step") if event["what"] == "finish the upgrade"]
    for alarm in history.of("alarm"):
        if upgrades and not any(at < alarm["end"] for at in finished):
            continue
        faults = {event["name"] for event in history.of("fault") if event["start"] < alarm["end"]}
        had_disaster = any(event["start"] < alarm["end"] for event in history.of("disaster"))
        for words, causes in ACCUSATIONS.items():
            if words in alarm["said"] and not causes & faults and not (had_disaster and words in OF_DISKS):
                yield f"{alarm['process']} said {words!r}, and no fault had made that true", [alarm]
