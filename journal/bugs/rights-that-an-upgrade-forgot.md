# An upgrade or a growth took users' rights to what they had deleted

**Found by** the independent tester of the operator's tools.

**How it showed.** After `weir upgrade finish` or `weir grow`, a user whose ACLs had never changed was told that its deleted topic was not kept.

**Cause.** [Those rights](a-names-new-owner.md) go by the catalog's memory of changed ACLs. Both commands emptied it, as a disaster does, although they lose no change.

**Fix.** From cluster version 6 they keep it.

**Test.** `only_a_disaster_puts_in_doubt_whether_a_users_rights_have_changed`

**Cost.** Nothing.
