# Patterns that were read in the wrong syntax

**How it showed.** `scans[\w-.]+` got INVALID_REGULAR_EXPRESSION, and `[--a]` and `[&&a]` matched other topics than on Kafka.

**Cause.** Patterns are RE2's, and the parser reads Rust's. They differ in classes, in braces and in escapes.

**Fix.** `groups/re2.rs` finds each literal by RE2's rules, and escapes it for the parser.
Of 30,000 random patterns that Kafka's RE2/J takes, all but 35 now match the same names. 34 repeat a group of flags, as in `a(?i)*`, and are refused. One negates a Unicode class of one case while it ignores case.

**Test.** `tests/groups/test_syntax_of_patterns.py`, and `a_pattern_matches_whole_names_as_re2_would`.

**Cost.** A pattern that relied on Rust's nested classes now means what it does on Kafka.
