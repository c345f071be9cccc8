# Two faults of the recipe for MirrorMaker

**Found by** the independent tester of clients.

**How they showed.** Records of aborted transactions arrived in Weir as ordinary ones. A group that was younger than MirrorMaker had no offsets after the documented wait, and so skipped its backlog.

**Cause.** MirrorMaker reads uncommitted records by default, and looks for new groups every ten minutes.

**Fix.** The recipe sets both, and has the operator see a group's offsets before starting it. The test now reads its settings from the document.

**Cost.** The source's topics and groups are listed every ten seconds.

**Test.** `test_mirror_maker_copies_records_settings_and_group_offsets_from_kafka`.
