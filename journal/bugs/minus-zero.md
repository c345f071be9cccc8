# A position of -0

**Found by** the independent tester of the operator's tools.

**How it showed.** `weir consume --from=-0` printed the whole topic, and `weir group advance --to=-0` committed offset 0.

**Cause.** The sign was read from the number, and -0 has none.

**Fix.** The sign is read from the text.

**Cost.** None.

**Test.** `test_the_last_0_records_are_none`.
