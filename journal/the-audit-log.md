# The audit log

Nothing recorded who had deleted a topic, or whose requests were refused. Denials arise on the threads that acknowledge, and anybody can fail a login, so the log must cost little and be bounded.

## Where it goes

| option | verdict, by reasoning |
|---|---|
| a file of its own | It needs rotation and a writable folder, and could fill the disk that the records need. |
| the catalog, or a topic | A change and its entry would be atomic. But strangers could then write to a replicated log, and it needs a new format. |
| **standard error** | It is already collected and rotated, and already has a thread that writes it. |

An ordinary message waits up to 100 ms for its write. Audit entries never wait, and have 16 MiB of the queue to themselves. The price is that a broker which crashes between a commit and its entry loses that entry.

Entries are made at the few places that every request passes: `Wire::deny`, `Call::ask_catalog`, `Call::ask_group`, and a layer around the admin port's routes.
A change whose client hangs up is written as `unknown` when its future is dropped. A claimed user name is written only if that user exists, because people type passwords into that field.

## Floods

One limit for all failures would let one user's flood hide everybody else's. So each source gets 20 different entries of each kind in a minute, and the rest are counted. A flood from over 100 sources does hide later ones, except as a count.
That bounds failures at about 400 lines a minute of each kind. Changes that may have been made are never thinned, since they need a right and a commit.

Three secured brokers carried a fiftieth of `peak` on one shard, for 10 s, in a release build on 16 cores of a crowded machine. Eight connections sent its leader produces to 100 forbidden topics each, and 32 more failed to log in.

| | ack p99 of each run, ms | denials in a run, millions | lines about failures |
|---|---|---|---|
| no flood | 15.7, 16.8 | 0 | 0 |
| a flood, with the auditing of failures patched out | 17.7, 14.4, 14.3, 13.1 | 6.0 to 7.7 | 0 |
| a flood, audited | 14.0, 17.0, 14.4, 15.5 | 5.9 to 6.3 | 21, which took 3 kB |

Each flood also had about 3,400 failed logins. The runs differ more among themselves than between the rows.

## The length of an entry

An entry's details are cut off at 8 KiB.
