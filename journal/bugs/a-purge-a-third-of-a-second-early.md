# A deleted topic was purged a fraction of a second early

**How it showed.** Seed 9502854 of `--wild hand-overs,hurry` fails with "P1: topic 262152 was purged too soon". The topic was kept for 1.77 s, of the simulator's 2.

**Cause.** A deletion is dated by the middle of the brokers' clocks. A peer's last reading is carried on by the leader's monotonic clock, which ran a fifth slow in this run.
Three of five brokers had been silent for 1.6 s and still counted as up, so the date was 330 ms early. The error is at most the clock's drift over the seconds for which a silent peer counts, out of a day.

**Not fixed.** To take the leader's own clock whenever that is later would cure it, but one clock that is a year ahead would then keep the topic for a year. To leave out readings that are older than a heartbeat or two is untried.
The oracle is unchanged, so the seed still fails.
