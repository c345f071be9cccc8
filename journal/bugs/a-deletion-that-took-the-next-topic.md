# A deletion that took the next topic of its name

**How it showed.** A topic was deleted, created again and written to. Then the first deletion arrived, from a link, a paused broker's socket or `weir`'s own retry, and took the new topic.

**Cause.** The command had only a name, which was looked up when it was applied.

**Fix.** It is rejected if the name has changed hands since [its request came](a-late-change-that-undid-a-later-one.md). What a broker reads after a pause counts as having come before it. A change is not begun if its client has already hung up. `weir topic delete` looks the id up once, and sends only that.
Looking the id up in the broker would not do: one that wakes and catches up finds the new id.

**Test.** `tests/cluster_faults/test_late_deletions.py`.

**Cost.** Each client thread wakes four times a second, to notice pauses. A stock client can also [send a deletion again](a-deletion-that-its-client-repeated.md) by itself.
