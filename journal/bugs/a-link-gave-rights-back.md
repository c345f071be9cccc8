# A link gave back a right that was revoked on Weir

**Found by** the independent testers of security and of links.

**How it showed.** The operator deleted an ACL on Weir, and within 20 s a link had created it again. A denial that the source had lifted stayed without a word, and so did any ACL for an IPv6 address.

**Cause.** A link created whatever Weir lacked. It counted only allowances as surplus, and compared hosts as text.

**Options.** Copying nothing for promoted topics misses groups, prefixes and `*`. A memory in the link is lost at a restart, and a promotion copies ACLs too. So the catalog remembers.

**Fix.** From cluster version 8, in a cluster with a linked or promoted topic, the catalog keeps a hash of each ACL that anybody but a link has removed, and refuses it from a link. A running link also asks only once, which is all that version 7 has. Denials count as surplus, hosts are parsed, and an ACL that cannot be copied holds up a promotion.

**Tests.** `test_a_right_that_was_revoked_on_weir_is_never_copied_again`, `test_a_denial_that_the_source_has_lifted_holds_up_the_promotion` and `no_link_brings_back_an_acl_that_somebody_else_has_removed`. `test_a_secured_kafka_is_copied_with_its_gaps_settings_acls_and_quotas` has an IPv6 address.

**Cost.** The catalog remembers 4,096 removals. After more, it takes no ACL from a link, and the link notes each.
