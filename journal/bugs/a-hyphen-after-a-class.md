# A mapping rule with a hyphen after a class was refused

**Found by** a review of the rules that Kafka takes.

**How it showed.** A broker did not start with `RULE:^CN=([\w-.]+)$/$1/`.

**Cause.** Java reads that hyphen as itself, and the library as a range, which it refuses.

**Fix.** The hyphen is escaped before the pattern is compiled.

**Test.** `a_hyphen_after_a_class_is_a_hyphen_as_in_java`.

**Cost.** None.
