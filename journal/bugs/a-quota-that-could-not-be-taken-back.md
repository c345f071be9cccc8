# A request quota that was far too low could not be taken back

**Who found it.** The independent tester who read other brokers' bug reports.

**How it showed.** After `request_percentage=0.01` for each user, `weir quota delete` timed out in 15 tries of 15.

**Cause.** AlterClientQuotas is exempt, but the ApiVersions and Metadata that come first waited behind a debt without a bound.

**Fix.** [The debt is a second at most](a-pause-charged-to-a-quota.md).

**Cost.** None beyond that fix's.

**Test.** `a_quota_on_time_holds_a_request_for_a_second_at_most_at_any_broker`.
