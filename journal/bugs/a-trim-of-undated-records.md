# A trim by time deleted young records that had no date

**Found by** the independent tester of the operator's tools.

**How it showed.** Ten records with the timestamp -1 were written, and `weir topic trim --before 30d` deleted them at once. `weir group advance --to 30d` skipped them.

**Cause.** Both commands go by Kafka's search by time, and take "none found" for the end. Since that search rightly passes over undated records, it found none. Records that are dated 1970 had always gone that way.

**Fix.** The two commands ask for a search by age, in a field of Weir's own. That follows retention's rule, in which such a record is as old as its arrival, and the two share one search of the index.

**Test.** `test_trim_and_advance_take_a_record_with_no_sound_date_to_be_as_old_as_its_arrival`

**Cost.** Records that are truly from before 2011 can be trimmed only by their arrival or by offset. Arrival is known for each extent, so a trim may keep up to one extent more than it must.
