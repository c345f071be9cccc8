# A retry that names no member took its group past lost output

**Who found it.** The tester of [the fix for members past lost output](a-member-past-lost-output.md).

**How it showed.** The transactions of KafkaJS, sarama and aiokafka name no member. After a disaster the first is refused, and the old members are put out. A retry of that batch got through in two cases, and its offset skipped the input whose output was lost.

## Beside another member

**Cause.** A member learns that it is out only from its next heartbeat. Until then such commits were refused only if the group was empty, so the first member to come back opened the way for the others' retries.

**Fix.** They are refused until the group has as many members as before, or a session has passed.

**Cost.** If a member never comes back, the others' transactions are refused for up to its session.

**Tests.** `a_commit_that_names_no_member_is_still_refused_beside_a_member_that_came_later`, `a_commit_that_names_no_member_is_refused_until_all_are_back_or_a_session_has_passed`.
On real processes it was shown, before and after, with two librdkafka members and a producer that named neither. The three clients themselves were not run.

## After its member has joined again

No broker can cure this and still let a copier go on. Let the group be back at offset 5, and let a copier hold the record at 8. Its commit of 9 is refused.
Its consumer joins again, is told 5, and fetches 5 to 8. Now a transaction writes some output and commits 9.

- A right application has dropped its old batch, and has processed 5 to 8.
- A wrong one has retried its old batch, and has processed only 8.

Both send the same requests on the same connections. Only the output differs, and a broker cannot know what that should be. Any rule refuses both, or neither.
The tests show the same: `a_member_is_put_out_by_its_next_transaction_but_not_by_a_plain_commit` demands that this commit passes, and `a_commit_that_names_no_member_is_still_refused_after_its_member_has_joined_again` that it does not.

Three rules were weighed, and none was built:

| rule | why not |
|---|---|
| Refuse for a whole session, whoever is back. | Every right copier stalls, and a patient wrong one passes afterwards. |
| Refuse the very offset that was refused before. | A right copier whose batch reaches the partition's end commits that offset too, and is stuck until more input comes. |
| Accept only after a fetch from the group's offset. | The consumer fetches in the background, whatever its application does. |

So the second test stays expected to fail. The application must drop its batch when its offsets are refused.

**What else remains.** The count of members is only in the coordinator's memory, and a stranger that joins is taken for one who is back. A retry also passes once the session is over, when it looks like that of a copier that assigns itself partitions.
