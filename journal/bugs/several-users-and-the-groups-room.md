# Several users together took the groups' room

**Found by** the review of what the journal admitted.

**How it showed.** After twenty users had each committed all that they could, another user could not begin a group on that shard.

**Cause.** A user may hold three quarters of what the others have left, so eight users leave one part in 65,536.

**Fix.** Of the last eighth of the room, a user gets only a sixteenth of what is left. Twenty such users now leave about 4% of it. The same rule holds for the number of groups, and for the members in a coordinator's memory.

**Test.** `twenty_users_who_take_all_they_can_leave_room_for_another`.

**Cost.** The rule for what is stored waits for cluster version 6. Beside a user who holds three quarters, the next gets an eighth where it had three sixteenths.
No rule holds against any number of users. Offsets that return with an undeleted topic still go by the old rule, since running consumers need them.
