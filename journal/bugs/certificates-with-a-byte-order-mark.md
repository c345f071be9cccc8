# Certificates with a byte order mark

**Found by** the customer.

**How it showed.** A PEM file that began with one stopped the broker, with a message about something else.

**Cause.** Certificates and keys were read as bytes, unlike every other text file.

**Fix.** The broker and `--tls-ca` read them by lines, as `weir produce` does. A first cure read them as UTF-8, and the independent tester of that change found that a comment in another encoding then stopped the broker.

**Cost.** None.

**Test.** `test_a_certificate_and_a_key_may_be_saved_on_windows`.
