# Survivors of two incarnations

**How it showed.** A revived catalog had lengthened a retention, and archived nothing yet. A survivor of the old one then carried its own changes over that claim, and ended before it made another. The next revival, from the newer survivor, kept the short retention.

**Cause.** The archive and the survivor were of one incarnation, so the survivor's commands were matched with the archive's by version. Those were other commands.

**Fix.** If the segment after the survivor's own claim was carried over by somebody else, its changes are carried over too.

**Test.** `survivors_of_two_incarnations_both_have_their_changes_carried_over`.

**Cost.** One GET in a revival.
