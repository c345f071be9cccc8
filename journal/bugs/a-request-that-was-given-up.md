# A request that its client had given up undid what came later

**Who found it.** The independent testers of late requests and of the record, on 9356b53c.

**How it showed.** A broker's machine was cut off for 15 s, just as a request went there. The client closed that connection and repeated the request elsewhere. Half a minute later:

- EndTxn ended the producer's next transaction, so a successful commit lost a record, or an uncommitted one was read.
- A trim to the end deleted records that were acknowledged after the trim had succeeded.
- A revoked right or a deleted user came back, a new topic was deleted, or a retention was shortened again.
- A rewind was undone, or a group's later commits were deleted.
- A committed transaction's offsets replaced the next one's.
- A running producer or member was fenced.
- On the admin port, a late `weir drain` overruled the `--undo` that followed it.

**Cause.** TCP delivers what a closed socket has left, and the end of the stream only after that. The broker took the copy for a prompt request.

**Fix.** [One rule](../late-requests.md) in the connection: a request that changes state begins only once its client is known to be there. Behind a proxy, a classic EndTxn on a connection of an earlier term must come again.
Under KIP-848, a copy of a join that changes nothing now leaves its member's epoch valid. No format changes.

**Tests.** `tests/cluster_faults/test_given_up_requests.py`, in which six cases fail on 9356b53c, one of them over TLS. Also `a_classic_ending_on_a_connection_of_an_earlier_term_must_come_again_on_a_new_one` and `a_late_copy_of_a_join_does_not_fence_its_member`.

**Cost.** A round trip for the first change after a second's silence. A client that closes its connection without waiting for an answer, as some do after a leave, may now have that request dropped where it used to win the race.
