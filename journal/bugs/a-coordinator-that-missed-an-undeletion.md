# A coordinator that missed an undeletion

**Found by** the independent tester of clients.

**How it showed.** A coordinator that was cut off from the catalog said "no offset" for a topic that had been brought back.

**Cause.** An unknown name was taken to have no offsets, which was true until topics could return.

**Fix.** Under the topic's own name, [the offsets that are set aside](no-offset-in-a-deleted-topic.md) make the answer retriable. But the topic may have returned under any name.
So before a group that has offsets hears -1 for an unknown name, the broker sends a barrier through the catalog's log, and answers 14 if that fails. Asking only whether it is in touch with the catalog would leave the seconds before it notices.

**Tests.** `test_a_coordinator_that_missed_an_undeletion_does_not_say_no_offset`.

**Cost.** Such a request costs one entry in the catalog's log, and waits while the catalog has no majority.

## Two more ways

The independent tester of the promises found that the barrier was left out where it seemed needless. A listing of all a group's offsets left out a topic that had come back, and a group with a member got the old topic's offset for a new one of its name.
The exceptions are gone: every answer that takes one of the group's topics for deleted now waits for the barrier. The same test shows both.
