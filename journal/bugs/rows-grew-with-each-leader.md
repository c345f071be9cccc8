# Rows grew with each leader

The independent tester of producers found it. With a small log and a large table of producers, a dozen restarts of the leader within ten minutes stopped the shard.

**Cause.** Admission bounds the number of rows. But each row kept five batches for each of up to 32 earlier leaders, so the checkpoint could outgrow the log.

**A first fix, which was undone.** The leader logged how many earlier leaders a row keeps, which fell from 32 to 3 as the table filled. That broke the promise that a retry gets its offset.

**Fix.** Rows keep 32 leaders again. From cluster version 6 they keep each batch once, where a slow producer's were kept under five leaders. That makes the tester's case a third as heavy.
At any version the leader weighs what all rows keep of earlier leaders. At the limit, which is about a third of the log's quota, it holds back a batch that would add more. Users with few rows have the last eighth.
From half of the limit, rows that are past their window are forgotten, since an idle row never drops its earlier leaders.

The offsets of 32 leaders' batches cannot be kept in the room of three. So the other choices were to admit a twentieth as many producers, or to search the log and the bucket for each stale batch. Neither was built.

**Tests.** `a_full_table_forgets_no_leaders_batches_and_its_heaviest_user_waits_before_it_outgrows_the_log`, `a_row_keeps_a_batch_once_however_many_leaders_it_was_among_the_last_five_under`.

**Cost.** Known producers can wait for up to the retry window. By arithmetic that takes four changes of leader in ten minutes if the table is full and every row gets five batches under each, and a dozen if each gets one.

**A second reader** looked for a way to end that wait, and found none within a bounded table. A leader cannot know which answers of its predecessor arrived, since Java goes on without them. So any row may need any leader's five offsets.
To forget them gives the retry error 45, at which Java starts a new epoch and stores the batch twice. To answer 46 gives no offset, and acknowledges other records under the same numbers.
Either trades a wait for a wrong answer. Only the search of the log and the bucket would do, and it is still not built. The status no longer says that only new producers wait.
