# Patterns that were read in the wrong syntax

**How it showed.** `scans[\w-.]+` got INVALID_REGULAR_EXPRESSION, and `[--a]` and `[&&a]` matched other topics than on Kafka.

**Cause.** Patterns are RE2's, and the parser reads Rust's. They differ in classes, in braces and in escapes.

**Fix.** `groups/re2.rs` finds each literal by RE2's rules, and escapes it for the parser.
A group of flags is written after the repetitions that follow it, since in `a(?i)*` it is the `a` that repeats. 30,000 random patterns that Kafka's RE2/J takes, none with `\p{Ll}`, then matched the same names.

Under `(?i)`, RE2/J 1.8 takes `\p{Ll}` to match `K` and `S`, but no other capital, and Weir took it to match every letter. `groups/lower_case.rs` now does as RE2/J does.
Of 22 classes that were compared on every character that a name may have, no other is folded oddly.

**Test.** `tests/groups/test_members.py`, and `a_pattern_matches_whole_names_as_re2_would`.

**Cost.** A pattern that relied on Rust's nested classes now means what it does on Kafka.
