# Certificates with a byte order mark

**Found by** the customer.

**How it showed.** A PEM file that began with one stopped the broker, with a message about something else.

**Cause.** Certificates and keys were read as bytes, unlike every other text file.

**Fix.** The broker and `--tls-ca` read them as text, by the same function as the settings.

**Cost.** None.

**Test.** `test_a_certificate_and_a_key_may_be_saved_on_windows`.
