# A shard was never sealed beside a cut link and a broker without the bucket

**Who found it.** The independent tester who checked a record of clients against the promises.

**How it showed.** The link between two of three brokers was cut, and the third lost the bucket. One end of the cut led the catalog. The other kept its shard, sealed nothing, and refused all writes once its log was full.

**Cause.** That leader offered its lead to the only voter in reach. But a broker without the bucket avoids leading, and so is no transferee.

**Fix.** Once the cut has lasted, the lead goes to that broker all the same, if it reaches a voter beyond the cut. It then passes the lead on, as it always did.

**Test.** `test_every_shard_seals_beside_a_cut_link_though_the_third_broker_has_lost_the_bucket`.

**Cost.** Two changes of leader. If the voter beyond the cut cannot lead either, the lead stays at a broker that can serve no history.
