# A kafka-python member that seeks was put out four times for each partition

**Found by** the independent tester of [the fix for its kept positions](positions-that-outlived-a-membership.md), of which this was a regression.

**How it showed.** A member sought in its listener, and committed 16 partitions one at a time. After its topic was recreated, it was put out 64 times, and repeated 11,000 to 24,000 records. One that sought to the end missed 330 to 395 of 800 live records.

**Cause.** A member that never asks for offsets is believed after four refusals. They were counted only for the partitions that a commit named.

**Fix.** A refusal that the client heeds drops all its positions, so it now counts for every position in that old topic.
In two runs of the tester's script, each seeking member was refused four times. That program repeated 886 and 946 records, and the one that seeks to the end missed 34 and 24 live ones.

**Cost.** A refusal walks the connection's notes, of which there are at most 1,024. The four rebalances remain, and a program that seeks to the end passes over what arrives during them.

**Test.** `a_member_that_commits_one_partition_at_a_time_is_refused_four_times_in_all`
