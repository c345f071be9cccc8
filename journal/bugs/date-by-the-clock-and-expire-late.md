# Date by the clock, and expire late

**The problem.** The rules for wrong clocks had been patched many times, and five faults were open.

| fault | how it was known |
|---|---|
| A clock that started behind, jumped and was set right dated records 10 minutes back, and they expired early. | The independent checker of the promises lost 10 or 11 records in 3 of 3 runs. |
| A clock that was ahead dated records as its broker started, and while another was down. | The same checker saw at least 588 of 591 records misdated. |
| A lone clock that was set back in a stop made records expire early. | A test was expected to fail. |
| A shared clock that was set right in a stop left dates ahead for an hour. | Likewise. |
| Beside a wrong clock, dates from the future were accepted. | It was listed, without a test. |

There were two causes. The time was worked out afresh from the clocks that were heard, so two that disagreed could only be guessed between.
And one decision, whether to believe a step back, settled both dating and expiry. The third and fourth faults are the same input, and need opposite answers to it.

**The rule** is in `node/clocks/mod.rs`. Brokers remember the last agreed time and pass it on. Dates follow a step back, and expiry subtracts it.
One inequality carries the proof: no date is earlier than the time reached less the noted step, and expiry is never later than that.

**Options.** Only the chosen one was built.

| option | why not |
|---|---|
| Date nothing while two clocks disagree. | A rolling restart beside a wrong clock would stop `LogAppendTime` topics. |
| Date by one's own clock if the bucket accepts it. | A clock that is 10 minutes off is accepted. |
| Keep the highest time in the catalog. | An idle cluster would write to its archive for ever. The file `time` has it already. |
| Forget the step once the clocks step forward again. | A stop looks like that step, and would use up the protection before the real correction came. |
| Store a time of arrival with every batch. | It changes the log and the index, and the arrival needs a clock too. |
| Keep the old rules until the upgrade is finished. | No replica judges a date, and they lose records. Version 6 runs the new rule without the two new fields. |

**Wrong guesses,** all caught by reasoning before they ran.

- The step back was first the middle time reached less the middle vote. An old heartbeat beside a wrong clock would then have noted a step for good. It is now the middle of each broker's own difference.
- To lower a broker's time reached to the middle one would have lost a heartbeat's delay on every round.
- The bucket's last answer was taken for a verdict on the present clock. A lone clock that stepped a day back would have had that day noted.

**What failed.** The agreed time first followed any step back of under a second at once. In seed 184 of `--wild clocks`, a leader that had stuttered read old heartbeats, and a topic was purged 70 ms early.
Now every earlier time must stand for 5 s, and a deletion is dated as a record is.
Expiry first went by the votes alone. The simulator also moves monotonic clocks, and two that had jumped ahead made it early in seed 348, and in 325 and 337 with transactions. It now takes the earlier of each vote and its clock.

**What it meets.** A restore keeps the step, since it is in the catalog, and a catalog's revival repeats the command. Undeletion's window is longer by it.
A transaction's marker cannot wait, so without an agreed time it gets the time reached. A slow or absent bucket only delays a step back.

**Tests.** `node/clocks/random_tests.rs` steps, stops and starts clocks at random, for 60 seeds of 3,000 turns in each of two tests. `tests/history/test_wrong_clocks.py` has each fault on real processes.
`test_a_bucket_that_shares_a_clock_which_was_set_back_gets_no_record_dated_by_it` demanded the opposite of the fourth fault's test. Its successor checks that such records do not expire early.

**Cost.** Expiry is late by the largest step, for good, and no command resets it. S3 bounds that by 30 minutes, but a bucket that shares the clock does not.
A stop of the whole cluster hides as much of a step as it is long, from any broker.

## The bucket's clock shows what a stop hides

A stop of S with a step back of B shows as a stop of S − B. Nothing is early while the clocks stay wrong. Once they are set right, what they dated is early by the smaller of B and S.

| option | verdict |
|---|---|
| **Compare the agreed time with the `Date` of the bucket's answers** | Chosen. To be behind it is noted as a step back, by the same command, so no format changes. It also catches clocks that were behind from the start, or that drift together. |
| `Last-Modified` | It is the same clock, and says only when an old object was written. |
| Note a later step forward | It misses a correction in a second stop. And a suspended machine looks the same to its monotonic clock, so retention would be late for good by the longest suspension. Not built. |
| Never believe a stop | Retention would be late by the sum of all stops. |
| Always expire 15 minutes late | It needs no witness but S3's refusals. But a retention of a minute would last sixteen in every sound cluster. |

The `Date` is rounded down and arrives late, so a right clock never seems behind, however slow the bucket. For the same reason, up to two seconds and the answer's delay go unnoticed.
A bucket whose clock is ahead delays retention, by 15 minutes at most, and expires nothing. The leader's roll call already asks every 4 s, so there is no new request.

`test_clocks_that_were_set_back_by_less_than_their_stop_make_nothing_expire_early` holds it on real processes. The simulator's bucket dates no answer, so its seeds do not exercise the rule.

**What is left.** The bucket shares the wrong clock, or is down until that is set right. Take two histories with a second stop, in which the clocks are corrected:

| history | first stop | clocks after it | second stop | a record from between them is |
|---|---|---|---|---|
| sound | S − B | right | T + B | T + B old |
| wrong | S | B behind | T | T old |

Every clock, file and answer is the same in both, and B can be as long as the first stop. So a rule that is never early in the second must be late in the first, by the length of every stop.
`a_step_back_that_a_stop_hides_makes_nothing_expire_early_if_the_bucket_shares_it` is expected to fail. It corrects the clock while the broker runs, which only the rejected rule about steps forward would cure.
