# The chart wrote a setting twice

**Who found it.** The independent tester of outside services, on 9356b53c.

**How it showed.** With `log.capacity` among the values, as docs/settings.md spells it, no broker could read its file.

**Cause.** The chart merged the values with its nested defaults before it flattened them.

**Fix.** It flattens first.

**Test.** `test_a_setting_under_its_documented_name_replaces_a_default`.
