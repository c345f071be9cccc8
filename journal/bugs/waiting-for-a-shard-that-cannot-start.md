# Names and retirements waited for shards that could not start

**How it showed.** It was found by reading, and then by tests. After `weir add-shards` with the bucket down, no deleted topic could be created again, and no drain ended.

**Cause.** Both wait for the word of every shard's leader, and a new shard starts only once the archive knows of it.

**Fix.** Such a shard is not asked. It has no log, and no catalog up to the present one lets it take a record, so it cannot take any for the deleted topic. Its members are its first voters, which the catalog names.

**Test.** `test_a_deleted_name_can_be_used_again_while_added_shards_wait_for_the_bucket` and `a_shard_that_waits_for_the_bucket_holds_up_the_retirement_of_its_own_brokers_alone`.

**Cost.** None. The drain of one of that shard's own first voters still waits for the bucket, as it does for any shard that has no leader. So do names while a revival of the catalog has not ended.
