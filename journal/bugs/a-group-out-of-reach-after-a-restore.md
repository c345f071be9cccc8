# A restore from a copy left a group where no request reached it

**How it showed.** A group was deleted between two `weir add-shards`, and began again after the second. `weir restore --skip-missing` gave the second up. The group was then listed, but had no offsets, and they came back with the next `weir add-shards`.
The command also said only whose offsets each shard takes, though the groups that began on a shard which it gave up had lost theirs.

**Cause.** The first split kept the name on shard 0, and the second passed it on to shard 1. The restored catalog went by the first, but [shard 1's stand-in](a-stand-in-without-groups.md) had the group.

**Fix.** A stand-in that forgets its split also leaves out each group whose name the catalog's splits keep on an earlier shard. A name that was passed on never comes back, so such a group began after the restore's times.
The command now says that added shards are given up, and that a group which began after those times may have no offsets.

**Test.** `test_a_split_that_is_given_up_leaves_no_group_that_is_listed_and_out_of_reach`.

**Cost.** Such a group's offsets are gone for good, as those on the shards that are given up are. No format changes.
