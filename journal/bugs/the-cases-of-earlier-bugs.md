# Fifty cases of earlier bugs failed on cluster version 5

**The question.** Of 256 reproductions of bugs that 6cdd8af5 had, 50 failed on 3e6cb107. Any of them could have been a regression.

**Method.** They ran against 4419f1ec on the tests' kit of b988c235. A wrapper gave `weir revive` the plan that its dry run printed, and `weir restore` its `--original` or `--era`.

| cases | outcome |
|---|---|
| 28 | They pass with the wrapper. |
| 2 | They waited 20 s for an object's deletion, and pass if they wait 90. The alarm that they look for is not raised. |
| 1 | It passes once it accepts a response that leaves a partition out. |
| 7 | They grow a single broker while it runs, or revive one into a sole voter that takes writes. Version 5 allows neither. |
| 4 | They write, or delete a user, while a revived log has fewer than three voters. |
| 4 | They need producers to be evicted, which now wait instead. |
| 2 | They run at cluster version 3. |
| 2 | They revive a shard from a broker that has no copy, and wait for the status to say that this has begun. It did not, and why was not worked out. |

None showed its bug. The last nineteen do not reach their question, so they show nothing either way.
