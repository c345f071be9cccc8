# New passwords took the room that lets producers start

**How it showed.** With the bucket down, a super user changed passwords until the backlog took no more. No block of producer ids could then be reserved, so no new producer could have started.

**Cause.** [Revocations were given room](putting-off-a-revocation.md) up to 14 MiB, and producer ids have it up to 12. That assumed that ids come first. A new password counts as a revocation, and a fleet's fill all of it.

**Fix.** The backlog counts blocks of ids as one more share. Revocations may fill it to 9 MiB, or 10 for a super user, plus what those blocks take, up to 4 MiB.

**Tests.** `new_passwords_for_a_whole_fleet_leave_room_for_producers_to_start`, `producers_do_not_take_the_room_for_revocations`.

**Cost.** In one outage there is room for 10 MiB of revocations, where there were 14. After those, 2 MiB are left for ids, where before revocations had room there were 4.
