# The README's first command warned of a variable that nobody had set

**How it showed.** In a fresh clone, `cargo run --release -- dev` printed "WEIR_BUILT_FROM is ignored".

**Cause.** The build script passed the commit to the compiler in that variable, and `cargo run` passes such variables on to the program. Weir warns of every `WEIR_*` variable that nothing reads.

**Fix.** The variable is now `BUILT_FROM`.

**Test.** `the_build_sets_no_variable_that_looks_like_a_setting`.

**Cost.** None.
