# Lines of JSON that became nulls

**Found by** the independent tester of upgrades.

**How it showed.** `weir produce --from-json` stored an empty record for an array, and a null for a header with a misspelt field.

**Cause.** serde reads an array as a struct's fields, and only the outer struct refused unknown ones.

**Fix.** Both are refused, and so is an unknown field beside `base64`.

**Cost.** None.

**Test.** `test_a_line_of_json_that_would_lose_a_part_is_refused`.
