# A second broker that held nothing let a cluster grow unarchived

**How it showed.** In a test of [the fix for growth](growth-that-the-archive-did-not-know-of.md). A second broker died as it joined. Two more joined while the bucket was down, and acknowledged 900 records.
The first broker's old disk then asked the second, which knew no better, and gave out their offsets again. It did so too if the second had been retired, and was taken back during the outage.

**Cause.** Only the registration that made one broker two had to be archived. To undo a drain is no registration.

**Fix.** While the catalog of such a cluster wants one voter, each broker that is added or taken back has to be archived before anybody gets the catalog.

**Test.** `test_a_second_broker_that_holds_nothing_lets_no_other_in_early`.

**Cost.** Two brokers that join at once may each wait for the archive. It is part of cluster version 4.
