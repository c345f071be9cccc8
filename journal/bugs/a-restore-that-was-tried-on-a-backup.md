# A restore that was tried on a backup hid all that was copied there later

**Who found it.** The independent tester of the operator's tools.

**How it showed.** `weir restore --era 1` was run once on a backup. The real cluster went on, and was copied over that backup by a tool that deletes nothing.
The real restore, with `--era 2`, gave the state of the day of the rehearsal. It said that nothing was missing, and the later records became orphans.

**Cause.** A restore read only the highest era. That is right if the earlier era's further segments are late ones of a lost cluster, and wrong if the highest was a rehearsal.

| option, weighed by reading | result |
|---|---|
| Pass over an era that was never resumed. | A rehearsal may be resumed. And a real era's resumption may not have reached the copy, which would let late segments into its successor. |
| Take whichever era sealed last. | An old cluster that lives on would replace a restored one that really ran. |
| Refuse whenever an era goes on beyond its claim. | One late segment would put the question to every later restore, for good. |
| Refuse unless the later era has sealed since, and let the operator choose. | Chosen. No clock ever chooses the earlier history. |

**Fix.** `archive/fork.rs` finds the eras that no claim ends. The restore refuses, and gives each one's last seal, until `--from-era` names one.
If a later era has outlived the others, it takes the last and prints the same facts. The claim still goes to the very end of the archive, so it fences a rehearsal that runs. No format changes.

**Cost.** A flag. A restore with an era makes two more requests, and from a bucket that has had one, a listing of the segments and a GET for each era.
If a restore with `--from-era` is repeated before its cluster has sealed a record, it asks again.

**Test.** `test_a_restore_that_was_tried_on_a_backup_hides_nothing_that_is_copied_there_later`.
