# The way back made Kafka delete 83 of 90 days

**Found by** the independent tester of links.

**How it showed.** With the guide's recipe, Kafka deleted every copied record that was over 7 days old.

**Cause.** MirrorMaker copies no default, and Weir's default retention is 90 days.

**Fix.** The recipe asks for the source's defaults. Those include names that only Kafka 4.4 has, so it also limits the settings to those that say what a topic keeps and takes. That was run only against Kafka 4.4.

**Test.** `test_mirror_maker_copies_them_back_to_kafka` reads the recipe from the guide, and compares the retention.

**Cost.** Other settings that the operator gave, such as the bounds on timestamps, are no longer copied.
