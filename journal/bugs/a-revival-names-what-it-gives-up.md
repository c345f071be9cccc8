# A revival names what it gives up

**Problem.** `weir revive --accept-data-loss` spoke of the disks that were missing when the operator decided, and the broker had to guess which those were.
It went by which voters had kept up, what each had when it left, and a flag on disk for damaged survivors. A voter that had been cut off knows none of that,
and gave up a survivor's acknowledged records. [Mandatory naming](a-lost-voter-that-returned.md) had been built once, and undone because tests used the plain command.

**Choice.** The operator's command carries the knowledge. The dry run prints a plan, and the survivor checks it. All the guesses are deleted.

| option | verdict |
|---|---|
| A hash of the state that the dry run saw | Any change would refuse it, and nobody can read it. |
| A mandatory `--gone` | It misses a survivor whose disk was replaced or damaged since the dry run. |
| One command for each log | A lost rack would need dozens. One command has a `--plan` for each. |
| A readable bound on what is lost | Chosen. |

- **The plan is made from the survivor's status.** Two brokers may have heard different last reports, and across a cut link they miss different brokers.
  A plan that one made and the other checked could be refused for ever.
- **A better copy that turns up is used.** To refuse would go against the rule, and to keep to the named survivor would lose what could be kept.
- **Any further broker that is down refuses the plan,** even one that was empty. It may have been brought up to date by a leader that the survivor never heard. The cost is another dry run.

A test compares the check with a plain statement of "more would be lost" for all 35,721 pairs of states of three brokers.

**What failed.** The first status had maps with brokers' ids as keys. serde cannot read those inside a flattened struct, so every shard's dry run failed. It is a list now.

**What remains.** If a broker that the plan gives up returns, takes records out of the survivor's hearing and is lost again, nobody who is up can know. The plan has named it.
