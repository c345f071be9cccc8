# `weir consume` trusted a broker that knew its catalog to be old

**Found by** the independent tester of the promises.

**How it showed.** A topic grew while a broker was stopped, and the broker started with its link to the catalog's leader cut. For eight seconds `weir consume` printed only the old partitions there, and succeeded.

**Cause.** A broker waits only so long for the catalog before it serves, since its shards may need it. Stock clients ask for metadata again and again, but a command asks once.

**Fix.** The command marks its requests for metadata. The broker then waits up to a second for the newest catalog that any peer has told of, or else hangs up, and the command asks again.

**Test.** `test_consume_leaves_out_no_partition_that_a_restarted_broker_cannot_learn_of`

**Cost.** A command waits if the only broker that it knows is behind. A broker that hears nobody cannot know that it is.
