# A stale member epoch passed once its partition was back

**How it showed.** The independent tester of transactions found it. A record was copied twice.

**Cause.** An old epoch passed for whatever the member owned at present.

**Fix.** The coordinator remembers since when the member's hold is unbroken. A group that has no offsets still forgets its epochs when it empties.

**Test.** `a_transactions_offsets_from_before_its_member_lost_a_partition_are_refused`

**Cost.** A transaction can be aborted needlessly if its member gains another partition meanwhile.
