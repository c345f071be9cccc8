# One check of the promises

**The problem.** Two programs hurt a cluster under load and checked what clients saw. Each had its own machines, faults, history and command, and one was outside the repository, so no change to Weir kept it working.
The outer one overlapped its faults, and struck with disasters under load. The inner one had TLS, real power cuts, more clients and a far higher rate.

| option | verdict |
|---|---|
| Copy the outer one in beside the other. | Every changed command would have to be followed twice. |
| Put every claim on one load. | The inner claims know each hole to the offset, because the load stops before a disaster. The outer ones excuse what a disaster may take. One set would have had to be the weaker of the two. |
| **One stage, nemesis, catalogue of faults, history, report and command, with two loads.** | Chosen. The freight already was a second load with claims of its own. |

Faults that did the same are now one. Those that differ in a step, such as a wipe after which the broker starts at once, stay apart, and only scenarios draw them. So every existing seed draws what it drew.
One limit moved: a broker without the bucket now has the inner check's 110 s to be relieved of its sealing, where the outer gave 90 s.

**Two false alarms are gone,** and each has a test that the excuse goes no further.

- A clock could be left ten minutes wrong, and the status was then expected to show no trouble. That complaint is excused only while a clock is wrong.
- A cluster that has been restored from refuses changes with code 44. That is excused only for such a cluster, and only after the restore began.

A third showed later. The status tells of a failed checksum for a minute, and a revival has only 30 s to get well. That complaint is excused for a minute after the bucket was made to corrupt its answers.

**It can still fail.** Each claim about batches is shown a doctored history, and a false vouch breaks four of them on real brokers.
On a build that still let a lone survivor take writes, the claim about three voters found 8,725 such acknowledgements in 8 s.
