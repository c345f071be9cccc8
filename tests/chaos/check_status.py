"""The claim that the status raises no false alarm."""

from chaos.facts import claim

REPLACEMENTS = {"replaced_broker_returns", "replaced_broker_tempts", "twin"}
DAMAGE = {"damage", "damage_two", "damage_recent_segments"}
LOST_WRITES = {"wipe", "roll_back", "tempt_stale_majority", "interrupt_copying", *DAMAGE, *REPLACEMENTS}
# These lose writes too, but leave nothing that could pass for damage.
SWAPPED_DISKS = {"wipe_and_start", "wipe_again_and_again", "old_disk", "unmounted"}
# What a broker may blame, and the faults that can make it true. A disaster can make any of a disk true.
OF_DISKS = {
    "old copies": set(),
    "without this disk": LOST_WRITES | SWAPPED_DISKS,
    "superseded": LOST_WRITES | SWAPPED_DISKS,
    "have lost writes": LOST_WRITES | SWAPPED_DISKS,
    "its log is damaged in": LOST_WRITES,
}
ACCUSATIONS = {
    **OF_DISKS,
    "is missing from the bucket": {"wrong_bucket"},
    "failed its checksum": {"sicken_bucket", "bucket_lies"},
    "no replica has a good copy": DAMAGE,
    "does not continue the shard's": DAMAGE,
    "duplicate broker id": REPLACEMENTS,
    "its time of day": {"far_clock", "wrong_clock", "clock_a_year_ahead"},
}


@claim
def no_alarm_is_false(history):
    # An earlier build may still raise some.
    upgrades = [event["end"] for event in history.of("fault") if event["name"] in ("upgrade", "downgrade")]
    finished = [event["end"] for event in history.of("step") if event["what"] == "finish the upgrade"]
    for alarm in history.of("alarm"):
        if upgrades and not any(at < alarm["end"] for at in finished):
            continue
        # A cluster that was restored from is right to miss what its successor has deleted.
        if "is missing from the bucket" in alarm["said"] and any(
            (it.get("generation") or 0) > alarm.get("generation", 0) and it["start"] < alarm["end"] for it in history.of("disaster")
        ):
            continue
        faults = {event["name"] for event in history.of("fault") if event["start"] < alarm["end"]}
        had_disaster = any(event["start"] < alarm["end"] for event in history.of("disaster"))
        for words, causes in ACCUSATIONS.items():
            if words in alarm["said"] and not causes & faults and not (had_disaster and words in OF_DISKS):
                yield f"{alarm['process']} said {words!r}, and no fault had made that true", [alarm]
