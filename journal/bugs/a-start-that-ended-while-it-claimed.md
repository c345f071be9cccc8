# A start that ended while it claimed its proof had spent it

**Who found it.** The independent tester of the core.

**How it showed.** One broker of three was down. Another was restarted cleanly, and was stopped or killed again within seconds. It then waited for the missing broker, and so did every producer.

**Cause.** The claim in the bucket named a boot, and the next boot could not know that this was its own predecessor.

**Fix.** While a proof is unclaimed, the mark names the claimant. A start whose disk is level with the mark claims in that name. No copy of the disk has the mark, and a disk that went back is not level with it.

**Cost.** The mark has a new field, so this needs cluster version 6. A machine that loses its mark in those seconds still rejoins.

**Test.** `test_a_broker_that_ends_while_it_claims_its_proof_needs_only_a_majority`.

## A clean stop in those seconds

**Who found it.** The independent tester of the operator's tools.

**How it showed.** The broker was told to stop after its claim had landed, and its machine was then rebooted. The proof was spent, the mark was gone, and two brokers of three served nobody.

**Cause.** A stop left no new proof while the old one seemed unclaimed, and did not wait for the claim.

**Fix.** A broker that is stopping begins no claim. It waits for one that is under way, and then publishes a new proof.

**Test.** `test_a_broker_that_is_rebooted_cleanly_while_it_claims_its_proof_needs_only_a_majority`.

**Cost.** Such a stop may take 9 s. A claim and a proof take five requests, so over a bucket that takes 2 s for each, a stop at the very start of a claim still leaves things as a crash does.

A tester of that fix showed that a claim whose answer was lost was not tried again. A stop was then made to finish any claim that had begun.
The next tester showed that this spent an intact proof, too late to leave a new one, if the bucket came back during the stop. An outage is likelier than a lost answer, so that was undone, and the test's case `[lost]` is expected to fail.
A third patch would only move the window. The claimant's name would have to outlast a reboot.
