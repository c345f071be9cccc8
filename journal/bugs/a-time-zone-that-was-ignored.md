# Commands ignored a time's zone

**How it showed.** `weir topic trim --before 2027-01-01T22:00:52.000+02:00` deleted two hours too many. `weir group advance` skipped as many.

**Cause.** `humantime` stops reading at a zone that follows a fraction of a second, and reports success.

**Fix.** `chrono`, which the bucket's client already needs, reads the whole text or refuses it. A time before 1970 counts as 1970, since Kafka takes -1 for a partition's end.

**Tests.** `tests/operating/test_client_commands.py`, and `a_time_is_read_in_its_zone_or_refused`. It cost nothing.
