# A static member that changed its protocol

**Found by** the independent tester of clients.

**How it showed.** A static consumer that was stopped, and started with `group.protocol=consumer` as the manual says, ended with a fatal GROUP_ID_NOT_FOUND.

**Cause.** A static member does not leave when it stops, so its successor was refused on its account.

**Fix.** In either direction a successor takes out the holder of its instance id, and is told to ask again while only such members remain.

**Tests.** `static_members_that_were_stopped_start_with_the_other_protocol`.

**Cost.** A KIP-848 consumer that joins running classic members by mistake waits instead of failing, if all of those are static.
