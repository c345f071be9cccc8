# A change that was made twice

**How it showed.** A broker that heard nothing from the catalog for 3 s made its client's change again, after somebody had undone it. An old retention deleted records, and a revoked ACL came back.

**Cause.** The broker gave its proposal up after 3 s, and made a new one under a new id. A checkpoint that hid the first had the same effect.

**Fix.** A client's proposal now lasts until the request's deadline, and is withdrawn if the client hangs up. After an unknown fate the broker answers 41, and never proposes again. `weir` does ask again, but names the version of the catalog that it first saw, so its second request cannot undo anything.

**Test.** `test_a_change_is_not_made_again_after_it_was_undone`, in `tests/cluster_faults/test_late_changes.py`.

**Cost.** A broker that catches up by a checkpoint answers 41 where it used to try again. If an answer to `weir user set-password` is lost, it may have to say that the outcome is unknown.
