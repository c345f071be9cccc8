# A change that was given up within a second

**How it showed.** A broker was paused for a moment with a change of retention in its socket. The client gave up, stayed connected, and had a longer retention set elsewhere. The broker woke, and set the shorter one again.

**Cause.** There were two. The catalog did reject the command, but its broker took a request under a second old for one that was still wanted, and proposed it again on the newer catalog.
With that taken out, 5 of 150 tries still failed: the broker had applied the later change before it read the request, and so dated the request after it.

**Fix.** A deletion of a topic or of records, or a shorter retention, is judged by the catalog as it was when the request came, however young that is.
The kernel says when that was (`TCP_INFO`), and the broker remembers since when it has had each version. None of 300 tries then failed, with pauses of 50 ms.

**Tests.** `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`, and `only_some_changes_would_delete_records`.

**Cost.** Such a change gets 41 if the topic's name or settings changed while it was on its way, or just before it came to a broker that had yet to hear of that. It waits for cluster version 4.
A client that shortened a retention 900 times without a pause, each time at the next broker, had about 30% refused.

**In a long request.** A change was dated anew whenever one before it on its connection went through. So the 33rd topic of a request, which waits for the first, still undid a later change.
One that deletes now keeps the date of its request: `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.
So it is also refused if its own client's earlier request, which it did not wait for, changes the topic. And so is the rest of a request once the catalog has had 4,096 changes since it came, of which each deletion by Java, franz-go or sarama is two.

**Within 30 ms.** `TCP_INFO` is that coarse, so a client that gave up at once could still be dated after its own later change: `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.
Clients' sockets are now read with `recvmsg`, which says exactly when the bytes came (`SO_TIMESTAMPNS`): `bytes_are_dated_between_two_versions_however_close_those_are`.
That is a time of day, so it counts only where the coarse clock agrees. It costs a look at the clock for each packet that the machine receives, and was not measured.
That test failed in 4 of 12 runs before, and in none of 12 after.
Both clocks date the last bytes, so in a pause of under a second a request still takes the date of whatever its client sent after it on that connection.

**A change that deletes nothing** is judged in the same way if it has lain in its socket for over 20 ms, which shows that its broker stood still: `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.
On a starved machine an honest one can then get 41, but only if its subject changed meanwhile. Whoever loses a race to create a topic still hears that it exists: `test_a_creation_that_has_lain_unread_is_told_that_the_topic_exists`.
It was not so judged if any other request had lain ahead of it. Now only another change excuses its wait: `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.

**With another request behind it.** The kernel dates only the last bytes, so a change looked new if its client sent more in the pause's last 20 ms.
The broker now looks at the clock every 10 ms, and so notices a pause of over 40 ms. For 100 ms after one, a change that has bytes behind it counts as having lain unread. So does one of over 4 KB, which is read only to its end.
`test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`, `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.
It costs a hundred wakings a second, which were not measured. On a starved machine such a change can get 41, but only if its subject changed after its bytes came, or just before and through another broker.
With each of three brokers stopped for 50 ms about three times a second, one client changed a setting at each broker in turn. Of its requests of over 4 KB, 162 of 2,885 got 41 before this rule, and 323 of 3,162 with it. Of its small ones 5% did, before and after.
Of two changes of one topic that were sent together, the second got 41 about 8% of the time, before and after. Large creations, large changes at one broker, and changes of two topics that were sent together were never refused.
On two cores that the brokers shared with 48 busy loops, 2 of about 2,000 tries of all those kinds got 41 before, and 1 of about 1,600 after.

**What stays,** as known issues.

- *A request that the network holds:* `test_a_config_change_delayed_in_the_network_does_not_undo_a_newer_change`. A client sends A, gives up, and has B made; then A arrives. Or it has B made, and then sends A. Every broker gets the same bytes at the same times in both.
  In the second A must be made, or no setting could ever be changed twice. So no fix exists for a client that sends neither a time nor a version.
- *A change that deletes nothing, and that its broker read within 20 ms:* `test_a_change_that_was_given_up_within_a_second_does_not_undo_a_later_one`.
  Its broker finds that the subject has changed since the request came. So it does when two clients ask at once, or when one client's last change was answered by a broker that is a moment ahead.
  We tried to refuse all three. On three brokers without a fault, that gave 41 to 192 of 600 changes that one client made in turn, each at the next broker, and to 399 of 600 that three clients made at once to different settings of a topic.
  With the present rule none of either was refused. Many tools do not ask again, and a user could keep its own revocation outdated, so that was taken out.
  Then we tried it with answers that wait until every broker has the change. The test passed in 3 runs of 3, and none of 90 changes in turn was refused, though each took 400 ms instead of 7 on a busy machine.
  But of 100 changes that two librdkafka admin clients made at once to one setting, 47 failed with 41, which that client hands to its caller. With the present rule none did. So that was not kept either.
  A subject for each setting would not spare those: a broker gets the same bytes at the same times from two clients that race as from one that gives up at once and asks elsewhere.
  Nor may it acknowledge such a change and drop it as overwritten. At a broker that lags, the other change may have been acknowledged before this one was sent.
  We tried that too. The test passed. But of 100 changes that each followed an acknowledged one at another broker, 12 were acknowledged and never made. With the present rule none was.
  A change with more behind it is in this case for 40 ms. [One that would delete no longer is](a-change-at-a-stalled-thread.md).

**One rule for both was tried.** A client is known to be waiting only as of the last answer on its connection. So every change was judged by the catalog as it was at that answer, with no threshold.
Both tests passed, but stock clients failed on three brokers without a fault:

| two librdkafka admin clients | got 41 | with the present rule |
|---|---|---|
| take turns to change a setting | 300 of 600 | none |
| one creates a topic, and then the other deletes it | 100 of 100 | none |

That is the argument above in numbers: the second client's request is what a held one looks like. And whatever a broker does about the milliseconds in its own socket, the network can hold a request for as long unseen.
