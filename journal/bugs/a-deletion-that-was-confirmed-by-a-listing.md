# `weir group delete` was confirmed by a listing

**Found by** the independent tester of the record of requests.

**How it showed.** The coordinator died while the command waited for the bucket. The command succeeded, and after a restore the offsets were back.

**Cause.** A deletion is never sent twice, since it could take later commits. With no answer, the command looked whether the offsets were gone, which says nothing of the bucket.

**Fix.** It then deletes an empty list of offsets, which changes nothing and is answered once the shard has sealed. If that times out, it says that a restore may still undo the deletion.

**Test.** `test_a_restore_keeps_what_a_command_has_confirmed_though_its_coordinator_died`.
