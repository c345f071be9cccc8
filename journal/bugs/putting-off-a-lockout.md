# A user with Alter on the cluster could put off the ACL that stops it

**How it showed.** Such a user can make accomplices faster than they are deleted, as on Kafka. The remedy is a lockout: to deny Alter on the cluster to `User:*`. But the user could have that refused, in two ways.

**Cause.** Any removal of ACLs for `User:*` outdated the lockout, even one that found nothing. And the user could fill the 4,096 ACLs that `User:*` may have.

**Fix.** From cluster version 4, a super user's lockout is outdated only by a super user's removal. Nobody else could have removed it, so a late one undoes nobody else's undoing. And a lockout is added even if the ACLs are at their limit.

**Tests.** `only_a_super_users_removal_outdates_a_super_users_lockout`, `a_lockout_needs_no_room_among_the_acls`.

**Cost.** One ACL beyond the limit.
