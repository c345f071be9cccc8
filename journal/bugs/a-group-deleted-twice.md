# A group that was deleted twice

**How it showed.** The answer to `weir group delete` was lost. A consumer committed an offset, and the command's retry deleted that.

**Cause.** `weir` repeated any request that got no answer, and groups have no id by which a broker could tell.

**Fix.** `weir` sends a deletion again only after a refusal. Otherwise it looks, and says that the outcome is unknown if the group is there. Comparing offsets would not do, since a consumer that starts over soon commits the same ones.
A coordinator that loses its lead with a deletion under way answers 7 and not 16, which clients would retry. A deletion that has waited in a broker is refused.

**Test.** `test_weir_group_delete_does_not_delete_twice`.

**Cost.** A deletion can fail when its coordinator changes, and must then be asked for again.
