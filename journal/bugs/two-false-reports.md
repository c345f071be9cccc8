# Erasure reported a missing object that was not, and `weir verify` counted gaps as records

**Who found them.** The testers of aging and of the operator's tools.

**Erasure.** With `backup.window=0s`, the status said "erasure: no such object" 19 times in eight minutes. Regrouping had taken the step's number, and the search for orphans had rightly deleted its uploads before it looked for them.
A step that has been overtaken now begins again at once, as regrouping's does. The test is `a_step_whose_uploads_were_deleted_for_a_rivals_raises_no_alarm`.

**The count.** `weir verify` reported 1,002 records of a linked topic that had one, since it added up the offsets in the index. It now counts the records of every object that it reads, markers included.
One that it only lists still counts by its offsets. `every_rewrite_of_any_history_removes_what_its_policy_allows_and_nothing_else` checks that number.
