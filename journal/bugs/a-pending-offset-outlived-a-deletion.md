# A pending offset that outlived a deletion

**Found by** the independent testers of reports and of leads.

**How it showed.** A group was deleted while a transaction held an offset for it, and came back at the commit. An offset in a purged topic left a group behind likewise.

**Cause.** Pending offsets lie with their transaction, where no deletion looked.

**Fix.** The leader refuses to delete a group or an offset while one is pending. Dropping it, as Kafka does, was rejected, because a repeated deletion could then take a later offset with no way to bring it back.
From version 6, a topic's purge drops the offsets that are pending in it.

**Tests.** `an_offset_cannot_be_deleted_while_a_transaction_would_bring_it_back`, and `a_pending_offset_goes_when_its_topic_is_purged`.

**Cost.** A deletion may have to wait for a transaction's timeout, or for `weir transaction abort`.
