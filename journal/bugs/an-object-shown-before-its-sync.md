# The local bucket showed an object before its name was on disk

**How it showed.** It was found by reading. With the sync of a folder slowed to a second, a GET and a listing gave the object after 25 ms.
A new leader of the catalog takes a segment that it reads for archived, so a power cut just then could have left a hole in the archive.

**Cause.** Only the PUT's own answer waited for the sync that follows the rename.

**Fix.** The store notes which names are between the two, and a reader that has found one syncs its folder too.

**Test.** `test_an_object_is_not_shown_before_its_name_is_on_disk`.

**Cost.** A sync for a read that meets a PUT. The note does not outlive the process: if that is killed between the two steps, the name waits for the file system's own commit.
