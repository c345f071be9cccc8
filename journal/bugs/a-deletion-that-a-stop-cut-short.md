# A deletion that a stop cut short

**Found by** one run of `test_a_clean_reboot_needs_only_a_majority_also_on_another_machine`, which counted five keys of proofs where four are promised.

**Cause.** A stop deletes old proofs while it writes the new one, and dropped the deletion as soon as that write was answered. The bucket had then deleted one key of two.

**Fix.** The stop gives the deletion half a second more.

**Cost.** A stop takes that much longer if the bucket is slow to delete.
