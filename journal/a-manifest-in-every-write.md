# Recovering the log from a manifest in every write

**Problem.** In a shared log whose segments are freed out of order, and whose live bytes are moved,
replaying records in the order found gives wrong answers. Entries 5 to 10 are written; 7 is
overwritten; the log is truncated at 7; the segment with the new 7 is freed; a replay now finds 8 to
10 alive again. And after damage, nobody can say whose record, perhaps a vote, was in the hole.

**Options,** all reasoned about, and only the last one built:

1. Stamp each record, keep the stamp through relocation, and replay by stamp. Overwrites, resets and
   removals become tombstones that must be kept alive, and damage casts doubt on every replica.
2. A snapshot of all replicas at the start of each segment, then replay. Damage in the newest
   segment still casts doubt on all.
3. Record each replica's terms, and accept any entry whose term and index fit. No order is needed,
   but the table grows with each election, and an entry larger than a segment needs more machinery.
4. **Strands, and a manifest in every write.** A replica's entries are a strand of bytes whose offsets
   are never used twice; an overwrite or a restart begins a new strand. Each write ends with every
   replica's vote and live ranges. A broker has a handful of replicas, so that is a few hundred bytes,
   mostly in place of padding.

With 4, recovery takes the newest whole write as the truth and looks for the bytes that it names.
Relocation is a plain copy, checkpoints and entries of any size are cut anywhere, and a replica is
damaged exactly if its own bytes are missing. It would not suit thousands of replicas to a broker,
and the manifest grows by some 25 bytes for each restart or overwrite until that part is truncated.

**The mark** names the last write (life, number, checksum), and each manifest names the write before
it. Comparing terms and positions instead would pass an image that had gone further on another
timeline. The mark does keep votes and positions, but only to tell which replicas a rollback spared.

**The atlas**, which says where the bytes are, has a row for each frame, but joins neighbours: across 8 KiB always, and across 1 MiB
once it has 750,000 rows. A test extrapolates 64 GiB of 100-byte frames from six replicas to under
1.2 million rows, about 65 MB by estimate; the memory itself was not measured.

**What cannot be told apart.** After a reboot, a flipped bit in the very last write looks like a torn
tail. The replica is then `Unproven`, not `Incomplete`; it is mute and rejoins either way.

**Checks.** The model test ran 4,000 seeds of 1,200 writes, with kills and power cuts at any disk
operation, failed syncs, flipped bits, lost files and rollbacks. Its three failures were all its own:
it left a failed sync armed across another fault, expected a mark after a kill in the middle of
erasing it, and aimed a bit flip at an empty file. A named test found that a full disk was reported
as a full log. Seven planted bugs were each caught: no sync at start, comparing write numbers alone,
keeping a damaged replica whole, believing stale frames, appending to an overwritten strand, never
releasing bytes, and not advancing the mark at start.
