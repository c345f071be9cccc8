# A padded 0 made a trim delete everything

**How it showed.** The independent tester of upgrades found it. Offset 0 with a carriage return was taken for the present.

**Cause.** Only the parser of ages trimmed its text, and it takes a bare 0.

**Fix.** Positions and times are trimmed first, and an age needs a unit.

**Test.** `test_an_offset_with_space_around_it_deletes_and_skips_no_more_than_a_clean_one`

**Cost.** `weir verify` needs `0s` where it took `0`.
