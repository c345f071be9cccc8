# A draining follower read replaced entries

**How it showed.** A follower with a stalled disk and a full log began to seal what it held, and panicked: "a range ends in its cut". With entries of the same shape it could have sealed the wrong ones.

**Cause.** A follower applies entries before its disk has them. The drain read the range from the disk, which still had the entries that those replaced.

**Fix.** A tail reads a range back only once the disk holds the log to its end, whoever owns the tail. That goes by range: a full replica may never persist its last cut, and must still seal the earlier ones.

**Cost.** None.

**Test.** `a_range_is_read_back_only_once_the_disk_holds_all_of_it` and `test_a_follower_that_drains_behind_a_stalled_disk_stays_up`.
