# Searching petabytes for orphaned objects

**Problem.** Ninety days of peak are about 350 million objects. At a page of 1,000 keys a second, a pass took four days by arithmetic, and it began again at
each change of the catalog's leader. So the end of the bucket might never be searched.

All options were reasoned about. Only the last was built.

| option | why not |
|---|---|
| List only the newest ranges | A paused leader can finish an upload days later, so a full pass is needed as well. That is two mechanisms. |
| Sixteen searches, one for each directory | Keys are spread over the directories by a hash, so each search reads the whole index: about 100 GETs a second, for ever. |
| Spread keys by shard instead | A replay of one shard would meet S3's limit for one prefix. |
| **List the sixteen side by side, and merge them by range** | Each index object is read about once in a pass, and one name is the position in all sixteen. |

The position goes into the catalog every 10 s. A bucket of under 1,000 objects still takes one request, and writes nothing.

A test in virtual time, with 240,000 keys and 300 ms a request, holds the rate above the 4,100 a second that make a pass shorter than a day. Its keys
need no reads of the index. Nothing was run at full size.

## Its pace

An upload that is never recorded is an *orphan*, and so is an object that erasure or regrouping has replaced. The catalog's leader lists the bucket for them without end, about 16,000 keys at a step,
with a second's rest between steps. In virtual time, at 300 ms a request, that is over 4,100 keys a second, so under a day for the 350 million objects of
2.3 PB. Reads of the index are not in that figure; they should add about eight GETs a step. A new leader goes on from the last one's position.
