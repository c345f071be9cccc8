# Closing the gaps in transactions

Transactions were built, and off. A review held the core against the promises, and closed the gaps that were known.
The choices here were reasoned about, and not measured.

## A revived coordinator aborted what another shard had committed

The coordinator's log can lose a decision after one participant has had its marker. The other participants were then told to abort.

| option | verdict |
|---|---|
| The revived coordinator collects every shard's commits before it answers anything. | It needs a new state in the ledger, and entries in clusters that have no transactions. |
| Every shard broadcasts its last commits when it hears of a revival. | Ids times shards, and only a timer says when they have all come. |
| **A part that its coordinator disowns asks every shard.** | Three notes, and no cost until a disaster. |

A shard already kept the ids that had lately committed there. It now keeps their last two numbers too. That alone would not do: under KIP-890 any number of later transactions could complete around one that was stuck.
So a transaction now opens only when all but the one before it are complete. Kafka is stricter still.

A silent shard gets 30 s, and a shard that hears of a loss forgets nothing for as long. Waiting for ever would let one dead shard stop readers on all the others.

## A restore aborted a commit that was more than eight runs old

An id kept eight runs of commits. It now keeps each until every shard has sealed its markers, which the fallbacks' round of questions already finds out.
At first the runs counted toward the user's share of ids. The simulator, whose logs are tiny, showed that this could end a producer for good.
They now have a share of their own. During a long outage of the bucket, an application that aborts very often must wait in the end, and no commit is forgotten.

## A new id for every transaction

| option | verdict |
|---|---|
| Forget the user's idlest id. | It fences a long-lived producer that is only quiet, and needs an index by time. |
| **Shorten the life of ids that have had exactly one transaction, as their user's room fills.** | The leader's scan does it, with no new state. The idlest still go first. |

Its test found that the scan need never come round. It went on from the last id that it had seen, and ids that count upward always gave it one more. So no id on that shard expired meanwhile.

## What the review found besides

- A revival's report read only checkpoints. A transaction after the live shards' last seals was in none, so its id and its group went unnamed. The report now asks every replica that is up.
- A group whose offset was only pending was not named either, although its commit could still arrive.
- Every Java consumer asks for stable offsets, and that cost two confirmed reads of the shard. It is now one, unless an offset is pending.
