# Turning off a profile's TLS

**Found by** the independent tester of upgrades.

**How it showed.** `WEIR_TLS=false` did not override `tls = true` in a profile.

**Cause.** The flag could not tell false from unset.

**Fix.** It can, and false also sets aside the profile's `tls_ca`, which implies TLS.

**Cost.** None.

**Test.** `test_a_variable_turns_off_the_tls_of_a_profile`.
