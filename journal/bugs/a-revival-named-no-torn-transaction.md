# A revival named no torn transaction

The independent auditor and the testers of transactions and of the operator's tools found it. A revival tore a committed transaction and left a group past its input, and said nothing of either.

**Cause.** The report read only the checkpoints in the bucket. That suits a restore, but a revival also keeps what other shards and its survivor have not sealed.
It also read them one after another within five seconds, so a slow bucket gave no report. A restore's dry run passed over a missing checkpoint in silence.

**Fix.** `weir revive` also asks every broker's replicas, counts pending offsets, and asks again after each shard is revived. Checkpoints are read in parallel, for up to 90 seconds.
A restore's dry run reads the donors, and names the shards that lack their checkpoints.

**Test.** `test_a_revival_names_a_transaction_that_only_its_survivor_knows`.

**Cost.** A slow bucket delays a revival for longer. A broker of an earlier build cannot be asked, and the report says so.
