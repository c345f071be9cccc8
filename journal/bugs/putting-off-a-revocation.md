# A user put off its own revocation

**How it showed.** With the bucket down, a user with AlterConfigs on one topic made 2,075 padded changes in 8 s. Its deletion then got 41, as did every other change, and it went on writing.

**Cause.** All changes shared the 8 MiB that may wait for the archive. Two more ways lay in the check for [late changes](a-late-change-that-undid-a-later-one.md), with the bucket up.
Any 4,096 changes outdated a revocation that `weir` had asked a question about. And a user who may alter passwords outdated its deletion by changing its own.

**Fix.** From cluster version 4:

- A user may hold seven times what is left of the 8 MiB, so one alone gets 7. Super users have no share.
- A deletion, a new password for a user that exists, a denial and a removal of ACLs may fill the backlog to 13 MiB, and a super user's to 14. So made-up revocations cannot keep out real ones. The whole stays within the 16 MiB from which a restore works out its skips.
- Changes to users and ACLs are remembered apart from the others. That also makes it useless to name a topic so that its hash is a user's.
- What a user does to its own passwords does not outdate its deletion by another.

**Tests.** `test_a_user_cannot_put_off_its_own_deletion_while_the_bucket_is_down`, and `crates/core/catalog/tests/catalog/revocations.rs`.

**Cost.** Two fields in the catalog. In an outage, one user who is no super user gets an eighth fewer changes. Revocations can leave the commands of a recovery 2 MiB, where they had 4.

A user with Alter on the cluster can still make other users faster than they are deleted, as on Kafka. [Deny that operation to `User:*`](putting-off-a-lockout.md) first.
The limits of 13 and 14 MiB [were later made to leave room for producers](revocations-took-the-producers-room.md).
