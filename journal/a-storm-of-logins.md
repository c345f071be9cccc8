# A storm of logins admitted nobody

**How it showed.** After an outage, 4,444 vans with TLS and SCRAM over a round trip of 600 ms got no login in 30 s. The broker used half a core.

**Cause.** Logins had a sixteenth of the clients' files, which is about 1,100 under a limit of 20,000. When those were taken, a newcomer put out the oldest login that was 1.1 s old.
A login takes four round trips, so each was put out before it ended, and came back.

**Options.**

| | by arithmetic | |
|---|---|---|
| Judge a login by its last byte. | A client that trickles bytes keeps its place until the deadline. | not built |
| Judge it by its last whole step. | Nobody honest is put out. But 1,100 places for 2.4 s each admit 460 a second, so 13,000 take 28 s, and those in the kernel's queue outlast Java's 10 s. | built |
| Keep more files for logins. | They are lost to clients for good. | not built |
| Let logins use the files that clients leave. | In a storm those are free, since their clients are the ones who log in. 4,096 places admit 1,700 a second. | built |

The last needs no rule for giving files back. A connection holds one file from its first byte to its last, so only accepting needs a new one, and only a login is put out for it.

**Measured** with `tests/security/storm.py`: 13,000 vans at one broker, on 16 cores of a busy machine, with Java's timeouts and backoff. The two changes were not timed apart.

| | vans in | failed attempts | a light producer's ack p99, ms: before, during |
|---|---|---|---|
| before | 4, in 30 s | 27,656 | 3.0, 4.2 |
| after | all, in 27.0 s | 10,144 | 3.8, 5.9 |
| after, again | all, in 23.7 s | 8,987 | 1.5, 2.0 |

The time is the generator's. Each of its five Python processes needed 11 to 17 s of processor, and three quarters of the failures were its own timeouts.

**What is left.** The grace is 1 ms for each login under way. A broker whose clients hold all their files has a sixteenth for logins, so under a limit of 10,000 files a storm over such links could still put itself out. [That has been fixed](bugs/a-storm-of-logins-with-few-files.md).
