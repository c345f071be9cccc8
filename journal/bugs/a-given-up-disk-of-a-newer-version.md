# A given-up disk of a newer version ended the brokers that were rolled back

**Who found it.** The independent tester of the operator's tools.

**How it showed.** A revival lost `weir upgrade finish`, and the cluster was rolled back to the old build. One of the given-up disks returned on the new build, and every other broker exited.

**Cause.** A broker ends when a known peer speaks a version that it does not know. The released build does so too, so only the sender can prevent it.

**Fix.** A greeting says which version its broker knows. A broker that has not caught up with its cluster hangs up on a peer that does not know its disk's version, and its status says so.
A given-up disk never catches up. A cluster that really was upgraded does, and then ends an old build as before.

**Test.** `test_a_given_up_disk_of_a_newer_version_ends_no_broker_that_was_rolled_back`.

**Cost.** An old build that returns while the upgraded cluster has no majority runs on until it has one. If some broker of the rolled-back cluster runs the new build, that one hears the version, and the upgrade is finished again.
