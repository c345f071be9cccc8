# A topic that could not rejoin its twin

**Found by** the independent tester of operators' tools.

**How it showed.** `van.scans` and `van_scans` were both made at version 4. At version 6, one that was deleted could not be brought back under its own name.

**Cause.** An earlier fix refused every undeletion beside a name that differs only in `.` and `_`.

**Fix.** A deleted topic notes when another is given such a name, and is refused only then. Comparing ids was rejected, since either twin may be the older.

**Tests.** `a_topic_comes_back_beside_its_twin_from_version_4_but_not_beside_a_later_one`.

**Cost.** The catalog stores one more field at version 6. Creating a topic with `.` or `_` in its name looks at every deleted topic.
