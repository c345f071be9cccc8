# A producer outlived its test, and created a topic in another

**How it showed.** A test got `TOPIC_ALREADY_EXISTS` for the first topic that it asked for, in a new cluster.

**Cause.** When a test fails, even as expected, its traceback keeps its variables until Python next collects cycles. A producer among them goes on calling its brokers' ports.
Those are one of 78 blocks, which a later cluster may claim, and `weir dev` creates any topic that a producer asks about.

**Fix.** Before a test's fixtures are torn down, its traceback is dropped and cycles are collected.

**Cost.** One collection for each test.

**Test.** `test_a_test_that_fails_leaves_no_producer_behind`.
