# Refusing to restore over a running cluster

**Problem.** `weir restore` with the wrong configuration file ended a healthy cluster for good, without a question. The victim's status then advised
`weir resume`. A restore must refuse that. It must also refuse a cluster that has only just stopped, as in a power cut: its disks are whole, and hold
more than the bucket. Yet `weir dev --restore` must restore a cluster that died a second ago, with no flag, because scripts do just that.

## Options

All were reasoned about. The last two were built.

| option | misses | costs |
|---|---|---|
| The age of the archive's last slot | an idle cluster, which writes nothing | It refuses a cluster that has just died, and it trusts two clocks. |
| Call the brokers at their archived addresses | brokers behind a firewall | It refuses a *copy* of a running cluster's bucket, which is how a restore is practised. |
| The keeper writes a heartbeat | a cluster whose catalog has no majority, which is when operators reach for a restore | a PUT and a DELETE every few seconds, for ever |
| **Every broker writes one, once a minute** | brokers that are cut off from the bucket; a clock that is 15 minutes behind | a PUT, a listing and a DELETE a minute from each broker. It refuses a fresh copy of the bucket too. |
| **A roll call: the restore leaves a question, and any broker answers** | brokers that are cut off, stopped or paused | a GET every 4 s from each broker; 15 s for each restore of a dead cluster |

The first version had only the roll call, and wrote down what it missed as a limit. But a cluster whose credentials have expired is the very one that has most
unsealed, and that an operator wants to restore. So after a silent roll call the restore also calls the admin ports, and refuses if a broker says that
it cannot reach its bucket. One that can, and did not answer, has another bucket, so a copy can still be restored from.

That still ended a cluster whose brokers were all rebooting. We had reasoned that scripts need a dead cluster to be restored at once, so that "lately"
could be no reason to refuse. But only `weir dev` needs that, and it has seen for itself that the disks are gone. So `weir restore` looks for heartbeats first.
The times of the last seals would not do in their place: a cluster that was idle until a minute ago has no recent seal, and has records to lose.
A read-only cluster leaves no heartbeat, since it has nothing to lose and must delete nothing. So a restore that went wrong can be repeated at once.

All this only spares a mistake. What makes a restore safe is still its claim. `weir dev --restore` skips the roll call when the bucket is its own,
since it has only just started that. `--dry-run` writes nothing, so it cannot call the roll. It reads the heartbeats, and asks the admin ports how much is unsealed.

## Until when

To send lost records again, a producer needs a time before which nothing is lost. Records' own timestamps are the clients', and can be anything.
The time of the upload is too late by as long as the backlog was. So a seal carries the time at which its cut was *proposed*: whatever was acknowledged
by then is ahead of the cut in the log. The time at which it was applied would not do, since a paused leader applies late.

A leader does not know that time for the ranges that it inherits, or for a cut that a move made. They leave the shard's time as it was, which is
early but true. An idle shard's time is that of its last cut, for the same reason.

## Deleting while read-only

The runbook said that a restored cluster deletes nothing, and only retention had that check. The search for orphans began after 60 s, and took the uploads
that the lost cluster had never archived, which may be the only copy of those records. Now the chores that delete do not start until the cluster is writable.

## A test that raced

The test of a surviving cluster needed it to take 1,000 writes before it noticed the restore, and once it noticed in 0.35 s. Now the survivor reaches the bucket
through a relay that the test cuts. So it cannot notice until the test lets it.
