# A quota held a deletion until long after its client had given up

**Who found it.** The independent tester of [the change that spared old versions a refusal](mutations-that-were-charged-too-late.md).

**How it showed.** With 80 s of debt on `controller_mutation_rate`, KafkaJS's `deleteTopics` timed out after 30 s. The topic took acknowledged records for 50 s more, and was then deleted.

**Cause.** A request from before KIP-599 waited without a bound, and its deadline then moved. KafkaJS gives up a request without hanging up.

**Fix.** A deletion is refused a second before its timeout, in every version.

**Cost.** An old client takes THROTTLING_QUOTA_EXCEEDED for final, so its program must ask again. Creations in old versions still wait, and may take effect late. They delete nothing.

**Test.** `a_quota_holds_no_deletion_beyond_its_timeout_in_any_version`.
