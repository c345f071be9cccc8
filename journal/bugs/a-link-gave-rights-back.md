# A link gave back a right that was revoked on Weir

**Found by** the independent testers of security and of links.

**How it showed.** The operator deleted an ACL on Weir, and within 20 s a link had created it again. A denial that the source had lifted stayed without a word, and so did any ACL for an IPv6 address.

**Cause.** A link created whatever Weir lacked. It counted only allowances as surplus, and compared hosts as text.

**Options.** Copying nothing for promoted topics misses groups, prefixes and `*`. A memory in the link is lost at a restart, and a promotion copies ACLs too. So the catalog remembers.

**Fix.** From cluster version 8, in a cluster with a linked or promoted topic, the catalog keeps a hash of each allowance that anybody but a link has removed, and refuses it from a link. A running link also asks only once. At version 7 the broker knows only whose ACLs were lately removed, and takes no allowance for such a user from a link. Denials count as surplus, hosts are parsed, and an ACL that cannot be copied holds up a promotion.

**Tests.** `test_a_right_that_was_revoked_on_weir_is_never_copied_again`, `test_a_denial_that_the_source_has_lifted_holds_up_the_promotion` and `no_link_brings_back_an_acl_that_somebody_else_has_removed`. `test_a_secured_kafka_is_copied_with_its_gaps_settings_acls_and_quotas` has an IPv6 address.

**What the tester of this fix found.** The first form remembered denials too, so a promotion passed without a denial that the source had given again. It also gave one answer for "was removed" and "may have been", so after 4,096 removals a promotion passed with no ACL at all. Denials now always come back, and a doubt holds the promotion up (`a_link_may_always_deny_and_is_told_when_too_many_removals_leave_an_allowance_in_doubt`).

**Not cured.** A removal at version 7 is forgotten with the upgrade. Only a running link remembers that a quota was deleted on Weir.

**Cost.** After 4,096 removals of allowances, the operator must create the source's new ones. So too at version 7, for a user who has lost an ACL, even through the link.
